/* The cut of one snapshot on two shards, with two coordinators, failovers and timeouts of the hold.
 * Follows src/shard/snapshot_participant.cc, snapshot_coordinator.cc and src/transaction/driver.cc.
 *
 * A client writes on shard 0, and after the reply on shard 1. A transaction locks a record of shard
 * 0, is decided on shard 1, and sends its redo back. A message that is exempt from output commit
 * can arrive at any later time, any number of times, also at a later primary. */
#include "common.pml"

#define SHARD_COUNT 2
#define self shards[shard]
#define attempt attempts[coordinator]

typedef Shard {
  bool era, committed_era, is_holding;
  byte epoch = 1;
  byte releasing_attempt; /* The coordinator plus 1. */
  bool has_sent_era, has_sent_era_with_hold;
}

typedef Attempt {
  byte epochs[SHARD_COUNT]; /* Of the answers to the cut; 0 before them. */
  byte confirmed_shards;
}

Shard shards[SHARD_COUNT];
Attempt attempts[COORDINATOR_COUNT];
byte failover_count;

mtype = {UNSENT, DECIDED, FINISHED};
mtype first_write = UNSENT, second_write = UNSENT, transaction = UNSENT;
bool first_era, second_era, decision_era, redo_era;
/* Of a write on shard 0 that the transaction has read under its lock. */
bool is_locked, read_era;

hidden byte cut_respects_real_time, cut_is_consistent;

inline raise_era(holds_replies) {
  WHEN(!self.era)
    self.era = true;
#ifndef NO_REPLY_HOLD
    self.is_holding = holds_replies
#endif
  END_WHEN
}

inline commit_log() { self.committed_era = self.era }

active [SHARD_COUNT] proctype run_shard() {
  byte shard = _pid;
  do
  :: d_step { self.era != self.committed_era -> commit_log() }
  :: d_step { self.is_holding -> self.is_holding = false }
  :: d_step { self.era && self.is_holding -> self.has_sent_era_with_hold = true }
  :: d_step { self.era && !self.is_holding -> self.has_sent_era = true }
  :: d_step { shards[1 - shard].has_sent_era_with_hold -> raise_era(true) }
  :: d_step { shards[1 - shard].has_sent_era -> raise_era(false) }
  :: d_step {
    failover_count < FAILOVER_COUNT ->
    failover_count++;
    self.epoch++;
    self.era = self.committed_era;
    self.is_holding = false;
    self.releasing_attempt = 0
  }
  od
}

active [COORDINATOR_COUNT * SHARD_COUNT] proctype run_commands() {
  byte coordinator = (_pid - SHARD_COUNT) / SHARD_COUNT;
  byte shard = _pid % SHARD_COUNT;
  do
  :: d_step { raise_era(true) }
  :: d_step {
#ifdef NO_REPLY_HOLD
    self.era && attempt.epochs[shard] == 0 ->
#else
    self.is_holding && attempt.epochs[shard] == 0 ->
#endif
    attempt.epochs[shard] = self.epoch
  }
  :: d_step {
    attempt.epochs[0] != 0 && attempt.epochs[1] != 0 && self.era ->
#if defined(NO_HOLD_CHECK) || defined(NO_REPLY_HOLD)
    WHEN(attempt.epochs[shard] == self.epoch)
#elif defined(NO_EPOCH_CHECK)
    WHEN(self.is_holding)
#else
    WHEN(self.is_holding && attempt.epochs[shard] == self.epoch)
#endif
      self.releasing_attempt = coordinator + 1
    END_WHEN;
    self.is_holding = false
  }
  :: d_step {
#ifdef NO_ATTEMPT_CHECK
    attempt.epochs[0] != 0 && attempt.epochs[1] != 0 && self.releasing_attempt != 0 ->
#else
    self.releasing_attempt == coordinator + 1 ->
#endif
#ifndef NO_RELEASE_COMMIT
    commit_log();
#endif
    attempt.confirmed_shards = attempt.confirmed_shards | BIT(shard)
  }
  od
}

/* Only the writes that commit matter. */
active proctype run_client() {
  byte shard = 0;
  d_step { first_era = self.era; commit_log(); first_write = DECIDED };
  d_step { !self.is_holding -> first_write = FINISHED; shard = 1 };
  d_step { second_era = self.era; commit_log(); second_write = DECIDED }
}

active proctype run_transaction() {
  byte shard = 0;
  d_step { read_era = self.era; commit_log(); shard = 1 };
  d_step {
#ifndef NO_ERA_IN_MESSAGES
    WHEN(read_era) raise_era(shards[0].is_holding) END_WHEN;
#endif
    decision_era = self.era;
    commit_log();
    shard = 0
  };
  d_step {
    WHEN(decision_era) raise_era(shards[1].is_holding) END_WHEN;
#ifdef NO_ERA_IN_REDO
    redo_era = self.era;
#else
    redo_era = decision_era;
#endif
    commit_log();
    transaction = FINISHED
  }
}

active [COORDINATOR_COUNT] proctype check_shard_dumps() {
  byte coordinator = _pid % COORDINATOR_COUNT;
  d_step {
    attempt.confirmed_shards == BIT(SHARD_COUNT) - 1 ->
    CHECK(cut_respects_real_time, second_write == UNSENT || first_era <= second_era);
    CHECK(cut_is_consistent,
          transaction != FINISHED || (read_era <= decision_era && redo_era == decision_era))
  }
}
