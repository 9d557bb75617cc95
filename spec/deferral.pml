/* Handoffs that defer the entries of files: the importer owns the range at once, and each listed
 * slot arrives later. Follows src/migration/slice.cc, deferred_sender.cc, importer.cc and
 * src/channel/missing_slots.cc.
 *
 * The slots belong to one directory, and sets of them are bit masks. A turn is atomic and durable,
 * and a failover loses the volatile state. A lock stands for every record that keeps a slot from
 * being deferred: also a sharer set, a separate inode, a link record or a trash entry. */
#include "common.pml"

#ifndef SHARD_COUNT
#define SHARD_COUNT 2
#endif
#define SLOT_COUNT 3
#define ALL_SLOTS (BIT(SLOT_COUNT) - 1)
#define self shards[shard]
#define CHANNEL(sender, receiver) channels[(sender) * SHARD_COUNT + (receiver)]
#define MAX_MESSAGE_COUNT 2
#define WITHOUT(set, removed) ((set) & (ALL_SLOTS ^ (removed)))

typedef Message {
  byte range;   /* Of a Handoff; 0 for DeferredEntries. */
  byte entries, locks, deferred_slots;
  byte directory_time;
}

typedef Channel {
  byte count;
  Message messages[MAX_MESSAGE_COUNT];
}

typedef Shard {
  byte rows, entries, locks, directory_time;
  byte missing_slots[SHARD_COUNT];   /* By exporter. */
  byte deferred_ranges[SHARD_COUNT]; /* By importer. They also cover slots without an entry. */
  byte requested_slots;              /* Volatile. A message waits for each. */
}

Shard shards[SHARD_COUNT];
Channel channels[SHARD_COUNT * SHARD_COUNT];
byte decided_entries, decided_time; /* The sequential specification. */
byte move_count, call_count, failover_count;

hidden byte has_one_owner, read_is_current, unlock_matches_lock, entry_is_expected, cut_is_complete;
hidden byte everything_finishes;
hidden byte member, position, other, missing, deferred, seen, owned, found, max_time;

inline collect_missing_slots() {
  missing = 0;
  FOR_EACH(member, SHARD_COUNT) missing = missing | self.missing_slots[member] END_FOR
}

inline add_once(total, part, property) {
  CHECK(property, (total & (part)) == 0);
  total = total | (part)
}

/* ProtocolState: what fsck, a backup and a repair see in a cut, which may be taken in any state. */
inline check_cut() {
  seen = 0; owned = 0; missing = 0; found = 0; max_time = 0;
  FOR_EACH(other, SHARD_COUNT)
    add_once(owned, shards[other].rows, has_one_owner);
    add_once(seen, shards[other].entries, cut_is_complete);
    found = found | WITHOUT(shards[other].entries, shards[other].rows);
    WHEN(shards[other].rows != 0) max_time = MAX(max_time, shards[other].directory_time) END_WHEN;
    FOR_EACH(member, SHARD_COUNT)
      add_once(missing, shards[other].missing_slots[member], has_one_owner);
      FOR_EACH(position, CHANNEL(other, member).count)
#define queued CHANNEL(other, member).messages[position]
        add_once(owned, queued.range, has_one_owner);
        add_once(missing, queued.deferred_slots, has_one_owner);
        add_once(seen, queued.entries, cut_is_complete);
        WHEN(queued.range == 0) found = found | queued.entries END_WHEN;
        max_time = MAX(max_time, queued.directory_time)
      END_FOR
    END_FOR
  END_FOR;
  CHECK(has_one_owner, owned == ALL_SLOTS);
  CHECK(cut_is_complete, seen == decided_entries && found == missing && max_time == decided_time)
}

#define outgoing CHANNEL(shard, peer).messages[CHANNEL(shard, peer).count]
#define incoming CHANNEL(peer, shard).messages[0]
#define MAY_SEND (CHANNEL(shard, peer).count < MAX_MESSAGE_COUNT)

/* Exporter::send_handoff. It stops before a missing slot, and requests that. */
inline export_range(slots, defers_entries) {
  collect_missing_slots();
  if
#ifndef NO_EXPORT_WAIT
  :: (missing & (slots)) != 0 -> self.requested_slots = self.requested_slots | (missing & (slots))
#else
  :: false
#endif
  :: else ->
     move_count++;
     deferred = (defers_entries -> self.entries & (slots) : 0);
#ifndef NO_LOCK_EXCEPTION
     deferred = WITHOUT(deferred, self.locks);
#endif
     outgoing.range = slots;
     outgoing.entries = WITHOUT(self.entries & (slots), deferred);
     outgoing.locks = self.locks & (slots);
     outgoing.deferred_slots = deferred;
     outgoing.directory_time = self.directory_time;
     self.entries = WITHOUT(self.entries, outgoing.entries);
     self.locks = WITHOUT(self.locks, slots);
     self.rows = WITHOUT(self.rows, slots);
     WHEN(deferred != 0) self.deferred_ranges[peer] = self.deferred_ranges[peer] | (slots) END_WHEN;
     CHANNEL(shard, peer).count++;
     check_cut()
  fi
}

/* DeferredSender: the entries that the deferred ranges of `peer` hold in `slots`. */
inline send_entries(slots) {
  deferred = self.entries & self.deferred_ranges[peer] & (slots);
  WHEN(deferred != 0)
    outgoing.entries = deferred;
    self.entries = WITHOUT(self.entries, deferred);
    CHANNEL(shard, peer).count++
  END_WHEN;
  check_cut()
}

/* import_handoff and import_deferred_entries. */
inline receive_message() {
  if
  :: incoming.range != 0 ->
     self.rows = self.rows | incoming.range;
     self.locks = self.locks | incoming.locks;
     self.missing_slots[peer] = self.missing_slots[peer] | incoming.deferred_slots;
     self.directory_time = MAX(self.directory_time, incoming.directory_time);
#ifndef NO_RANGE_RECLAIM
     FOR_EACH(member, SHARD_COUNT)
       self.deferred_ranges[member] = WITHOUT(self.deferred_ranges[member], incoming.range)
     END_FOR
#endif
  :: else ->
     CHECK(entry_is_expected, IS_SUBSET(incoming.entries, self.missing_slots[peer] & self.rows));
     self.missing_slots[peer] = WITHOUT(self.missing_slots[peer], incoming.entries);
     self.requested_slots = WITHOUT(self.requested_slots, incoming.entries)
  fi;
  self.entries = self.entries | incoming.entries;
  CHANNEL(peer, shard).count--;
#define second CHANNEL(peer, shard).messages[1]
  incoming.range = second.range; second.range = 0;
  incoming.entries = second.entries; second.entries = 0;
  incoming.locks = second.locks; second.locks = 0;
  incoming.deferred_slots = second.deferred_slots; second.deferred_slots = 0;
  incoming.directory_time = second.directory_time; second.directory_time = 0;
  check_cut()
}

/* A create or an unlink. */
inline write_slot() {
  self.entries = self.entries ^ BIT(slot);
  decided_entries = decided_entries ^ BIT(slot);
  decided_time++;
  self.directory_time = decided_time;
  check_cut()
}

/* RangeOwnership::owns_key and KeyRouter::forward_message. */
inline access_slot(takes_lock) {
  collect_missing_slots();
  if
#ifndef NO_SLOT_WAIT
  :: CONTAINS(missing, slot) -> self.requested_slots = self.requested_slots | BIT(slot)
#else
  :: false
#endif
  :: else ->
     call_count++;
     CHECK(read_is_current, CONTAINS(self.entries, slot) == CONTAINS(decided_entries, slot));
     if
     :: takes_lock -> self.locks = self.locks | BIT(slot)
     :: else -> write_slot()
     fi
  fi
}

/* OwnedRecords::handle_unlock, with redo. The sweepers of a shard rely on the same property. */
inline apply_redo() {
  collect_missing_slots();
  CHECK(unlock_matches_lock, !CONTAINS(missing, slot));
  self.locks = WITHOUT(self.locks, BIT(slot));
  write_slot()
}

/* ProbeResponder and the scans of Execution: a listing, the check of rmdir, or a recount. */
inline read_segment() {
  collect_missing_slots();
  if
#ifndef NO_SCAN_WAIT
  :: missing != 0 -> self.requested_slots = self.requested_slots | missing
#else
  :: false
#endif
  :: else -> CHECK(read_is_current, (self.entries & self.rows) == (decided_entries & self.rows))
  fi
}

proctype run_shard(byte shard) {
  do
  :: d_step { self.rows != 0 && call_count < CALL_COUNT -> call_count++; read_segment() }
  :: d_step { failover_count < FAILOVER_COUNT && self.requested_slots != 0 -> failover_count++; self.requested_slots = 0 }
  od
}

proctype run_slot(byte shard; byte slot) {
  do
#define MAY_ACCESS (call_count < CALL_COUNT && CONTAINS(WITHOUT(self.rows, self.locks), slot))
  :: d_step { MAY_ACCESS -> access_slot(false) }
  :: d_step { MAY_ACCESS -> access_slot(true) }
  :: d_step { CONTAINS(self.locks, slot) -> apply_redo() }
  od
}

proctype run_range(byte shard; byte peer; byte slots) {
  do
#define MAY_EXPORT (move_count < MOVE_COUNT && IS_SUBSET(slots, self.rows) && MAY_SEND)
  :: d_step { MAY_EXPORT -> export_range(slots, false) }
  :: d_step { MAY_EXPORT -> export_range(slots, true) }
  /* A request may be late, repeated, or from a deposed primary, so any slot can be requested. */
  :: d_step { !HAS_TWO(slots) && MAY_SEND && (self.entries & self.deferred_ranges[peer] & slots) != 0 -> send_entries(slots) }
  od
}

proctype run_link(byte shard; byte peer) {
  byte first_slot;
  do
  :: d_step { CHANNEL(peer, shard).count > 0 -> receive_message() }
  :: d_step {
       self.deferred_ranges[peer] != 0 && MAY_SEND ->
       first_slot = self.deferred_ranges[peer] ^ (self.deferred_ranges[peer] & (self.deferred_ranges[peer] - 1));
       send_entries(first_slot);
       self.deferred_ranges[peer] = self.deferred_ranges[peer] ^ first_slot;
       first_slot = 0
     }
  od
}

#define IS_IDLE(shard) (shards[shard].requested_slots == 0 && IS_SUBSET(shards[shard].entries, shards[shard].rows))

init {
  byte shard, peer, slot, slots;
  atomic {
    select(slots : 0 .. ALL_SLOTS);
    decided_entries = slots;
    shards[0].entries = slots;
    shards[0].rows = ALL_SLOTS;
    FOR_EACH(shard, SHARD_COUNT)
      run run_shard(shard);
      FOR_EACH(slot, SLOT_COUNT) run run_slot(shard, slot) END_FOR;
      FOR_EACH(peer, SHARD_COUNT)
        WHEN(peer != shard)
          run run_link(shard, peer);
          FOR_EACH(slots, ALL_SLOTS + 1)
            WHEN(slots != 0 && slots != 5) run run_range(shard, peer, slots) END_WHEN /* 5 is no range. */
          END_FOR
        END_WHEN
      END_FOR
    END_FOR
  }
  timeout;
  d_step {
    FOR_EACH(shard, SHARD_COUNT)
      collect_missing_slots();
      CHECK(everything_finishes, missing == 0 && IS_IDLE(shard))
    END_FOR
  }
}
