/* One read of one record from a primary that is replaced at any time: the bypass of the commit, and
 * the relay through a backup.
 * Follows src/replication/primary.cc and held_reads.cc.
 *
 * The primary never learns of the next epoch, in which backup 0 fences backup 1. A link holds one
 * message in each direction, which a later one replaces. */
#include "common.pml"

#define BACKUP_COUNT 2
#define self backups[backup]

mtype = {IDLE, AWAITS_COMMIT, AWAITS_CONFIRMATION, FINISHED, CANDIDATE, FENCED, HAS_WRITTEN};

typedef Message {
  bool is_in_flight;
  byte index;
  byte round;
  bool has_read_reply;
}

typedef Backup {
  bool is_in_next_epoch;
  Message append;
  Message reply;
}

Backup backups[BACKUP_COUNT];

/* The primary. */
byte last_index, committed_index, round, read_round, requested_round, confirmed_round;
byte record_index; /* Of the last entry that wrote the record. */
byte earlier_read_count;

mtype successor = CANDIDATE;

mtype read_state = IDLE;
byte reply_index, reply_round;
bool is_reply_stale;

hidden byte read_is_current, read_is_committed;

inline clear_message(message) {
  message.is_in_flight = false;
  message.index = 0;
  message.round = 0;
  message.has_read_reply = false
}

inline send_read_reply() {
  CHECK(read_is_current, !is_reply_stale);
  CHECK(read_is_committed, reply_index <= committed_index);
  read_state = FINISHED
}

#ifdef NO_READ_DEPENDENCY
#define CAN_BYPASS true
#else
#define CAN_BYPASS (record_index <= committed_index)
#endif

/* Primary::append_turn. */
inline execute_read() {
#ifndef NO_READ_ROUND
  round++;
#endif
  read_round = round;
  reply_round = round;
  reply_index = record_index;
  is_reply_stale = successor == HAS_WRITTEN;
  read_state = (CAN_BYPASS -> AWAITS_CONFIRMATION : AWAITS_COMMIT)
}

/* Primary::request_confirmation. */
inline request_confirmation() {
  round++;
  requested_round = round
}

inline send_append(is_relay) {
  self.append.is_in_flight = true;
  self.append.index = last_index;
  self.append.round = round;
  self.append.has_read_reply = is_relay
}

/* Replica::handle_message and Backup::handle_append. */
inline handle_append() {
#ifdef NO_RELAY_EPOCH
  WHEN(self.append.has_read_reply) send_read_reply() END_WHEN;
#endif
  WHEN(!self.is_in_next_epoch)
    WHEN(self.append.has_read_reply) send_read_reply() END_WHEN;
    self.reply.is_in_flight = true;
    self.reply.index = self.append.index;
    self.reply.round = self.append.round
  END_WHEN;
  clear_message(self.append)
}

/* Primary::handle_message and Primary::confirm_round. */
inline handle_append_reply() {
  committed_index = MAX(committed_index, self.reply.index);
  confirmed_round = MAX(confirmed_round, self.reply.round);
  clear_message(self.reply)
}

active [BACKUP_COUNT] proctype run_link() {
  byte backup = _pid;
  do
  :: d_step { send_append(false) }
  :: d_step { read_state == AWAITS_CONFIRMATION -> send_append(true) }
  :: d_step { self.append.is_in_flight -> handle_append() }
  :: d_step { self.reply.is_in_flight -> handle_append_reply() }
  :: self.is_in_next_epoch = true
  od
}

init {
  do
  :: d_step { last_index < WRITE_COUNT -> last_index++; round++; record_index = last_index }
  :: d_step { last_index < WRITE_COUNT -> last_index++; round++ }
  /* A read of another record. */
  :: d_step { earlier_read_count == 0 -> earlier_read_count++; round++; read_round = round }
  :: d_step { read_state == IDLE -> execute_read() }
  :: d_step { read_round > confirmed_round && requested_round <= confirmed_round -> request_confirmation() }
  /* HeldReads::release_replies and OutputQueue::release_messages. */
  :: d_step { read_state == AWAITS_CONFIRMATION && reply_round <= confirmed_round -> send_read_reply() }
  :: d_step {
       read_state == AWAITS_COMMIT && reply_round <= confirmed_round && reply_index <= committed_index;
       send_read_reply()
     }
  :: d_step { successor == CANDIDATE && backups[0].is_in_next_epoch && backups[1].is_in_next_epoch -> successor = FENCED }
  :: d_step { successor == FENCED -> successor = HAS_WRITTEN }
  od
}
