/* The range map row of one key, whose exports are announced before they commit, and one durable
 * message to that key. Follows src/channel/range_ownership.cc, urgent_hints.cc and key_router.cc.
 *
 * A commit covers all turns of its shard so far, and a failover undoes all later ones. Every shard
 * can learn every row that was ever announced or committed, at any time and in any order. */
#include "common.pml"

#define SHARD_COUNT 3
#define self shards[shard]

#if defined(NO_GENERATION_RAISE)
#define GENERATION_RAISE 0
#elif defined(NO_DOUBLE_RAISE)
#define GENERATION_RAISE 1
#else
#define GENERATION_RAISE 2
#endif

#if 1 + MOVE_COUNT + 3 * FAILOVER_COUNT > 14
#error "a generation exceeds the size of hinted_generations"
#endif

mtype = {UNSENT, QUEUED, PARKED, EXECUTED};

typedef Shard {
  byte owner, generation; /* The row, with the uncommitted turns. */
  byte committed_owner, committed_generation;
  bool has_uncommitted_acquisition;
  bool has_uncommitted_import;
  /* Of the Handoff that waits for this shard's commit; the generation is 0 if there is none. */
  byte export_importer, export_generation;
  /* Of the Handoff in a redo channel to this shard. It remains until the import has committed. */
  byte handoff_generation;
}

Shard shards[SHARD_COUNT];
short hinted_generations[SHARD_COUNT]; /* For each shard, a set of the rows that name it. */

mtype message_state = UNSENT;
byte message_shard, message_generation;
byte move_count, failover_count;

hidden byte handoff_is_importable, hints_name_the_owner, everything_finishes;

#define IS_ROUTABLE (self.owner == shard || self.generation > message_generation)
#define HAS_UNCOMMITTED_TURN (self.generation != self.committed_generation || self.has_uncommitted_acquisition)

inline publish_row() {
  hinted_generations[self.owner] = hinted_generations[self.owner] | BIT(self.generation)
}

/* KeyRouter::release_held_messages. */
inline release_message() {
  WHEN(message_state == PARKED && message_shard == shard) message_state = QUEUED END_WHEN
}

/* OutputQueue::release_messages, and RangeGossip. */
inline commit_turns() {
  self.committed_owner = self.owner;
  self.committed_generation = self.generation;
  WHEN(self.has_uncommitted_import) self.handoff_generation = 0 END_WHEN;
  WHEN(self.export_generation > 0)
    shards[self.export_importer].handoff_generation = self.export_generation
  END_WHEN;
  discard_uncommitted_output();
  publish_row()
}

inline discard_uncommitted_output() {
  self.has_uncommitted_acquisition = false;
  self.has_uncommitted_import = false;
  self.export_importer = 0;
  self.export_generation = 0
}

/* Exporter::send_handoff and UrgentHintBroadcaster::finish_turn. */
inline export_row() {
  move_count++;
  self.owner = peer;
  self.generation++;
  self.export_importer = peer;
  self.export_generation = self.generation;
#ifdef NO_ACQUISITION_WAIT
  publish_row()
#else
  WHEN(!self.has_uncommitted_acquisition) publish_row() END_WHEN
#endif
}

/* import_handoff. */
inline import_row() {
  CHECK(handoff_is_importable, self.owner != shard && self.generation < self.handoff_generation);
  self.owner = shard;
  self.generation = self.handoff_generation;
  self.has_uncommitted_import = true;
  self.has_uncommitted_acquisition = true;
  release_message()
}

/* RangeOwnership::learn_hint, for the oldest row that names `peer` and is news. */
inline learn_hint() {
  self.owner = peer;
  do
  :: self.generation++;
     WHEN(CONTAINS(hinted_generations[peer], self.generation)) break END_WHEN
  od;
#ifndef NO_RELEASE_BY_HINT
  release_message();
#endif
  skip
}

/* The constructors of RangeOwnership and KeyRouter. The raise starts from the highest generation of
 * all rows, which exceeds that of this row by `other_row_lead`. */
inline replace_primary(other_row_lead) {
  failover_count++;
  self.owner = self.committed_owner;
  self.generation = self.committed_generation;
  discard_uncommitted_output();
  WHEN(self.owner == shard)
    self.generation = self.generation + GENERATION_RAISE + other_row_lead;
    self.has_uncommitted_acquisition = true
  END_WHEN;
  WHEN(IS_ROUTABLE) release_message() END_WHEN
}

/* KeyRouter::forward_message. If its turn is undone, the redo channel repeats the message, so only
 * the turn that commits is modelled. */
inline route_message() {
  commit_turns();
  if
  :: self.owner == shard -> message_state = EXECUTED; message_shard = 0; message_generation = 0
  :: self.owner != shard && IS_ROUTABLE ->
     message_state = QUEUED;
     message_shard = self.owner;
     message_generation = self.generation
  :: else -> message_state = PARKED
  fi
}

proctype run_shard(byte shard) {
  do
  :: d_step { HAS_UNCOMMITTED_TURN -> commit_turns() }
  :: d_step { self.handoff_generation > 0 && !self.has_uncommitted_import -> import_row() }
  :: d_step { failover_count < FAILOVER_COUNT -> replace_primary(0) }
  :: d_step { failover_count < FAILOVER_COUNT -> replace_primary(1) }
  :: d_step { message_state == UNSENT || (message_state == QUEUED && message_shard == shard) -> route_message() }
  od
}

proctype run_link(byte shard; byte peer) {
  do
  :: d_step { self.owner == shard && move_count < MOVE_COUNT -> export_row() }
  :: d_step { self.owner != shard && (hinted_generations[peer] >> (self.generation + 1)) != 0 -> learn_hint() }
  od
}

init {
  byte shard, peer;
  atomic {
    FOR_EACH(shard, SHARD_COUNT)
      self.generation = 1;
      self.committed_generation = 1;
      run run_shard(shard);
      FOR_EACH(peer, SHARD_COUNT)
        WHEN(peer != shard) run run_link(shard, peer) END_WHEN
      END_FOR
    END_FOR
  }
  timeout;
  d_step {
    FOR_EACH(shard, SHARD_COUNT)
      CHECK(hints_name_the_owner, self.owner == shards[0].owner)
    END_FOR;
    CHECK(everything_finishes, message_state == EXECUTED)
  }
}
