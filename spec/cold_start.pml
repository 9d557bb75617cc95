/* The cold-start barrier for two shards. Follows src/controller/cold_start_barrier.cc and
 * src/replication/candidate.cc.
 *
 * Each shard has committed one write, which one member may lack, and all servers have stopped. They
 * start in any order: those of OLD_SERVERS on copies from before the writes, and those of
 * EMPTY_SERVERS on empty disks. After a refusal, the operator restarts the refused servers on their
 * current disks, one at a time. Those of LOST_SERVERS never start, and are declared absent.
 *
 * Shard 0 is on servers 0 to 2. The map records its write, or with WITNESSED only the entry of
 * shard 1 does. Nothing records the write of shard 1. The controller's reports can have any age. */
#include "common.pml"

#ifndef SECOND_SHARD_START
#define SECOND_SHARD_START 1 /* The first of the three servers of shard 1. */
#endif
#ifndef OLD_SERVERS
#define OLD_SERVERS 0
#endif
#ifndef EMPTY_SERVERS
#define EMPTY_SERVERS 0
#endif
#ifndef LOST_SERVERS
#define LOST_SERVERS 0
#endif

#define SERVER_COUNT (SECOND_SHARD_START + 3)
#define MEMBERS(shard) (7 << ((shard) * SECOND_SHARD_START))
#define PRIMARY(shard) ((shard) * (SERVER_COUNT - 1))
#define self shards[shard]

/* Each byte is a set of servers. */
typedef Shard {
  byte current_logs; /* Their current disks have the write. */
  byte logs;         /* Their present disks have it. */
  byte reported_logs;
  byte reported_warm; /* Reports from before the stop. */
  byte promises;
  bool has_reported_fence;
  bool is_waiting;
  bool is_admitted;
  bool is_recorded; /* The controller knows of the write. */
  bool has_later_commit;
}

Shard shards[2];
byte running, intact, reported_intact, refused, absent;
byte current_reports; /* Those of BarrierPlanner::min_version_. */

hidden int each, present, is_open, is_short;
hidden byte commit_is_preserved, refusal_is_true;

#define IS_FENCED(index) \
  (CONTAINS(running, PRIMARY(index)) && IS_SUBSET(MEMBERS(index), shards[index].promises | absent) && \
   HAS_TWO(shards[index].promises & intact))

/* A registration, with the new epoch of a restarted primary. */
inline start_server(has_current_disk) {
  running = running | BIT(server);
  refused = refused & ~BIT(server);
  intact = intact | BIT(server);
  WHEN(!(has_current_disk) && CONTAINS(EMPTY_SERVERS, server)) intact = intact & ~BIT(server) END_WHEN;
#ifndef NO_CURRENT_REPORTS
  current_reports = 0;
#endif
  FOR_EACH(each, 2)
    shards[each].logs = shards[each].logs & ~BIT(server);
    WHEN(has_current_disk)
      shards[each].logs = shards[each].logs | (shards[each].current_logs & BIT(server))
    END_WHEN;
    WHEN(server == PRIMARY(each))
      shards[each].promises = 0;
      shards[each].has_reported_fence = false;
      shards[each].is_waiting = false
    END_WHEN
  END_FOR
}

#define COPY_BIT(target, source) target = (target & ~BIT(server)) | (source & BIT(server))

inline send_report() {
  current_reports = current_reports | BIT(server);
  COPY_BIT(reported_intact, intact);
  FOR_EACH(each, 2)
    COPY_BIT(shards[each].reported_logs, shards[each].logs);
    COPY_BIT(shards[each].reported_warm, (shards[each].has_later_commit -> 255 : 0));
    WHEN(server == PRIMARY(each)) shards[each].has_reported_fence = IS_FENCED(each) END_WHEN
  END_FOR;
#if defined(WITNESSED) && !defined(NO_WITNESS)
  WHEN(CONTAINS(shards[1].logs, server)) shards[0].is_recorded = true END_WHEN
#endif
}

/* Candidate::handle_fence_reply. */
inline collect_promise(shard) {
  self.promises = self.promises | BIT(server);
  WHEN(CONTAINS(self.logs, server)) self.logs = self.logs | BIT(PRIMARY(shard)) END_WHEN
}

#define CAN_PROMISE(index) \
  (CONTAINS(running & MEMBERS(index), server) && CONTAINS(running, PRIMARY(index)) && \
   !shards[index].is_admitted)

proctype run_server(byte server) {
end:
  do
  :: d_step {
       !CONTAINS(running | LOST_SERVERS, server) ->
       start_server(!CONTAINS(OLD_SERVERS | EMPTY_SERVERS, server))
     }
  :: d_step { CONTAINS(refused, server) -> start_server(true) }
  :: d_step {
       CONTAINS(LOST_SERVERS & ~absent, server) ->
       absent = absent | BIT(server);
       current_reports = 0
     }
  :: d_step { CONTAINS(running, server) -> send_report() }
  :: d_step { CAN_PROMISE(0) -> collect_promise(0) }
  :: d_step { CAN_PROMISE(1) -> collect_promise(1) }
  od
}

#define HAS_ALL_REPORTS(index) IS_SUBSET(MEMBERS(index), current_reports | absent)

/* BarrierPlanner::verify_shard. */
inline verify_shard(shard) {
  present = MEMBERS(shard) & current_reports;
  is_short = (self.is_waiting || (self.reported_warm & present) == 0) &&
             (self.has_later_commit || (self.is_recorded && (self.reported_logs & present) == 0));
  if
  :: !HAS_TWO(present & reported_intact) ->
#ifndef NO_AWAITED_SERVERS
     is_open = is_open && HAS_ALL_REPORTS(shard);
#endif
     skip
  :: HAS_TWO(present & reported_intact) && is_short ->
     is_open = false;
#ifdef NO_WAITING_CONDITION
     WHEN(HAS_ALL_REPORTS(shard))
#else
     WHEN(self.is_waiting && self.has_reported_fence && HAS_ALL_REPORTS(shard))
#endif
       CHECK(refusal_is_true, OLD_SERVERS != 0);
       refused = refused | (MEMBERS(shard) & ~absent)
     END_WHEN
  :: else
  fi
}

#ifdef NO_MEMBER_COMPARISON
#define HAS_MOST_RECENT_LOG(index) true
#else
#define HAS_MOST_RECENT_LOG(index) \
  (CONTAINS(shards[index].reported_logs, PRIMARY(index)) || \
   (shards[index].reported_logs & MEMBERS(index) & current_reports) == 0)
#endif

/* BarrierPlanner::admit_shard. The candidate uses the admission only for the log that it reported. */
inline admit_shard(shard) {
  WHEN(self.is_waiting && self.has_reported_fence && HAS_ALL_REPORTS(shard) && HAS_MOST_RECENT_LOG(shard))
    self.is_waiting = false;
    self.is_admitted = true;
    CHECK(commit_is_preserved, CONTAINS(self.reported_logs, PRIMARY(shard)))
  END_WHEN
}

#define HAS_ARRIVED(index) \
  (shards[index].has_reported_fence && !shards[index].is_waiting && !shards[index].is_admitted)

inline enter_barrier(shard) {
  self.is_waiting = true;
#ifndef NO_CURRENT_REPORTS
  current_reports = 0
#endif
}

init {
  byte lagging;
  atomic {
    select (lagging : 0 .. 8);
    d_step {
      shards[0].current_logs = MEMBERS(0) & ~BIT(lagging % 3);
      shards[1].current_logs = MEMBERS(1) & ~BIT(SECOND_SHARD_START + lagging / 3);
      FOR_EACH(each, 2) shards[each].reported_warm = MEMBERS(each) END_FOR;
      current_reports = (BIT(SERVER_COUNT) - 1) & ~LOST_SERVERS;
      reported_intact = current_reports;
#ifndef WITNESSED
      shards[0].is_recorded = true
#endif
    };
    FOR_EACH(lagging, SERVER_COUNT) run run_server(lagging) END_FOR;
    lagging = 0
  };
end:
  do
  :: d_step { HAS_ARRIVED(0) -> enter_barrier(0) }
  :: d_step { HAS_ARRIVED(1) -> enter_barrier(1) }
  :: d_step { shards[0].is_admitted -> shards[0].has_later_commit = true }
  :: d_step {
       shards[0].is_waiting || shards[1].is_waiting ->
       is_open = true;
       verify_shard(0);
       verify_shard(1);
#ifndef NO_AWAITED_RESTARTS
       is_open = is_open && refused == 0;
#endif
       WHEN(is_open) admit_shard(0); admit_shard(1) END_WHEN
     }
  od
}
