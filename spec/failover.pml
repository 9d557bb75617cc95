/* One shard's replication: fencing, commit, restart eligibility and membership change.
 * Follows src/replication and src/controller/shard_planner.cc.
 *
 * A log is a set of entries. Each epoch has ENTRY_COUNT bits, its marker first, and later epochs have
 * higher bits, so the more recent of two logs is the greater number.
 *
 * Messages are implicit. A backup may receive an epoch's entries at any time, even after their
 * primary has crashed, and an acknowledgement counts from the moment that it can be sent. */
#include "common.pml"

#ifndef SERVER_COUNT
#define SERVER_COUNT 3 /* With 4, the controller also replaces members. */
#endif

#define ENTRY_COUNT (1 + WRITE_COUNT)
#define NO_SERVER 255
#define MARKER(epoch) BIT((epoch) * ENTRY_COUNT)
#define LOWEST_BIT(set) ((set) & -(set))
#define self replicas[server]
#define current epochs[self.epoch]
#define IS_SERVING(epoch) (epochs[epoch].committed != 0)

mtype = {BACKUP, CANDIDATE, PRIMARY, OLD_DISK, EMPTY_DISK};

typedef Replica {
  mtype role = BACKUP;
  byte epoch;
  short log;
  short disk;
  bool is_intact;
  bool is_eligible;
  short catch_up_log; /* Backup::catch_up_index_. */
  byte promises;      /* These three are a candidate's sets of members. */
  byte eligible_promises;
  byte intact_promises;
  mtype fault; /* Not visible to the protocol. Lasts until the replica is eligible. */
}

typedef Epoch {
  byte primary = NO_SERVER; /* NO_SERVER once that incarnation has ended or moved on. */
  byte fenced_members;      /* The replicas to fence. */
  byte members;             /* Differs from `voters` until a member change has ended. */
  byte voters;
  short log; /* The primary's, from the moment that it appended its marker. */
  short acknowledged[SERVER_COUNT];
  short majority_log;        /* On a majority of the voters. */
  short member_majority_log; /* On a majority of `members`. */
  short committed;
}

Replica replicas[SERVER_COUNT];
Epoch epochs[EPOCH_COUNT];
byte map_epoch;
byte map_members = 7;
byte write_count, restart_count, disk_fault_count;

hidden int first, second, entries, faults, each_epoch, has_served;
hidden byte commit_is_preserved, read_is_current;

inline end_epoch() {
  WHEN(current.primary == server) current.primary = NO_SERVER END_WHEN;
  self.role = BACKUP;
  self.catch_up_log = 0;
  clear_promises()
}

inline clear_promises() {
  self.promises = 0;
  self.eligible_promises = 0;
  self.intact_promises = 0
}

/* Candidate::handle_fence_reply. */
inline collect_promise(member) {
  self.log = MAX(self.log, replicas[member].log);
  self.promises = self.promises | BIT(member);
  self.eligible_promises = self.eligible_promises | (replicas[member].is_eligible << member);
  self.intact_promises = self.intact_promises | (replicas[member].is_intact << member)
}

/* Candidate::has_fenced_epochs. */
#ifdef NO_INTACT_QUORUM
#define HAS_INTACT_QUORUM true
#else
#define HAS_INTACT_QUORUM HAS_TWO(self.intact_promises)
#endif
#define IS_FENCED \
  (HAS_TWO(self.eligible_promises) || (self.promises == current.fenced_members && HAS_INTACT_QUORUM))

/* Merges states that differ only in an epoch that every replica has left. */
inline forget_finished_epoch(previous) {
  second = 0;
  FOR_EACH(first, SERVER_COUNT) second = second + (replicas[first].epoch <= previous) END_FOR;
  WHEN(second == 0)
    FOR_EACH(first, SERVER_COUNT) epochs[previous].acknowledged[first] = 0 END_FOR;
    epochs[previous].log = 0
  END_WHEN
}

inline append_entry(entry) {
  self.log = self.log | entry;
  current.log = self.log
}

inline become_primary() {
  self.role = PRIMARY;
  clear_promises();
  append_entry(MARKER(self.epoch))
}

/* Replica::apply_entry and Replica::handle_message. */
inline begin_next_epoch() {
  has_served = self.role == PRIMARY && IS_SERVING(self.epoch);
  end_epoch();
#ifdef NO_CONSECUTIVE_EPOCH
  WHEN(self.epoch + 1 < map_epoch) self.epoch++ END_WHEN;
#endif
  self.epoch++;
  forget_finished_epoch(self.epoch - 1);
  WHEN(current.primary == server)
    self.role = CANDIDATE;
    collect_promise(server);
    /* The serving primary of the previous epoch needs no other promise. */
    WHEN(has_served) become_primary() END_WHEN
  END_WHEN
}

/* Backup::send_replies and Primary::advance_commit. */
inline advance_commit() {
#ifdef NO_SYNC
  entries = self.log & current.log;
#else
  entries = self.log & self.disk & current.log;
#endif
#ifndef NO_MARKER_RULE
  WHEN(entries < MARKER(self.epoch)) entries = 0 END_WHEN;
#endif
  FOR_EACH(first, SERVER_COUNT)
    WHEN(first != server && CONTAINS(current.voters, server) && CONTAINS(current.voters, first))
      current.majority_log = current.majority_log | (entries & current.acknowledged[first])
    END_WHEN;
    WHEN(first != server && CONTAINS(current.members, server) && CONTAINS(current.members, first))
      current.member_majority_log = current.member_majority_log | (entries & current.acknowledged[first])
    END_WHEN
  END_FOR;
  WHEN(CONTAINS(current.voters | current.members, server))
    current.acknowledged[server] = current.acknowledged[server] | entries
  END_WHEN;
#ifdef NO_JOINT_QUORUM
  entries = current.majority_log;
#else
  entries = current.majority_log & current.member_majority_log;
#endif
  current.committed = current.committed | entries;
  /* It no longer matters who acknowledged these, and forgetting it merges states. */
  FOR_EACH(first, SERVER_COUNT)
    current.acknowledged[first] =
        current.acknowledged[first] & ~(current.majority_log & current.member_majority_log)
  END_FOR
}

#if defined(NO_CONFIRMATION)
#define IS_CONFIRMED(backups) true
#elif defined(NO_JOINT_QUORUM)
#define IS_CONFIRMED(backups) ((backups & epochs[each_epoch].voters) != 0)
#else
#define IS_CONFIRMED(backups) \
  ((backups & epochs[each_epoch].voters) != 0 && (backups & epochs[each_epoch].members) != 0)
#endif

inline check_properties() {
  entries = 0;
  FOR_EACH(first, EPOCH_COUNT)
    CHECK(commit_is_preserved, epochs[first].log == 0 || IS_SUBSET(entries, epochs[first].log));
    entries = entries | epochs[first].committed
  END_FOR;
  /* A primary that lacks a committed entry must be unable to confirm its epoch. */
  FOR_EACH(each_epoch, EPOCH_COUNT)
    second = 0;
    FOR_EACH(first, SERVER_COUNT)
      WHEN(replicas[first].epoch == each_epoch && replicas[first].is_eligible &&
           epochs[each_epoch].primary != first)
        second = second | BIT(first)
      END_WHEN
    END_FOR;
    WHEN(IS_SERVING(each_epoch) && epochs[each_epoch].primary != NO_SERVER && IS_CONFIRMED(second))
      CHECK(read_is_current, IS_SUBSET(entries, epochs[each_epoch].log))
    END_WHEN
  END_FOR
}

/* Any number of disks may be empty. A disk that is undetectably old must be the only faulty one. */
inline damage_disk(kind, retained) {
  faults = 0;
#ifndef NO_FAULT_LIMIT
  FOR_EACH(first, SERVER_COUNT)
    WHEN(first != server && replicas[first].fault != 0 &&
         (kind == OLD_DISK || replicas[first].fault == OLD_DISK))
      faults++
    END_WHEN
  END_FOR;
#endif
  WHEN(disk_fault_count < DISK_FAULT_COUNT && faults == 0 && !IS_SUBSET(self.disk, retained))
    disk_fault_count++;
    self.fault = kind;
    self.disk = self.disk & (retained);
    self.is_intact = kind == OLD_DISK
  END_WHEN
}

inline restart_process() {
  restart_count++;
  end_epoch();
  FOR_EACH(first, EPOCH_COUNT)
    WHEN(epochs[first].primary == server) epochs[first].primary = NO_SERVER END_WHEN
  END_FOR;
  self.log = self.disk;
#ifndef NO_ELIGIBILITY
  self.is_eligible = false;
#endif
#ifdef NO_EPOCH_READ
  self.epoch = 0
#else
  self.epoch = map_epoch;
  FOR_EACH(each_epoch, map_epoch) forget_finished_epoch(each_epoch) END_FOR
#endif
}

#define STEP(guard, action) d_step { (guard) -> action; advance_commit(); check_properties() }
#define NEXT_ENTRY LOWEST_BIT(~self.log & -MARKER(self.epoch))
#define CAN_PROMISE(member) \
  (self.role == CANDIDATE && member != server && CONTAINS(current.fenced_members, member) && \
   replicas[member].epoch == self.epoch)
/* A server without a vote may be catching up to join in a later epoch. */
#define HAS_STREAM \
  (CONTAINS(current.voters | current.members, server) || \
   (IS_SERVING(self.epoch) && self.epoch + 1 < EPOCH_COUNT))
#ifdef NO_CATCH_UP_TO_APPENDED
#define CATCH_UP_LOG current.committed
#else
#define CATCH_UP_LOG current.log
#endif

proctype run_server(byte server) {
  byte choice;
end:
  do
  :: STEP(self.epoch < map_epoch, begin_next_epoch())
  :: STEP(CAN_PROMISE(0), collect_promise(0))
  :: STEP(CAN_PROMISE(1), collect_promise(1))
  :: STEP(CAN_PROMISE(2), collect_promise(2))
#if SERVER_COUNT == 4
  :: STEP(CAN_PROMISE(3), collect_promise(3))
#endif
  :: STEP(self.role == CANDIDATE && IS_FENCED, become_primary())
  :: STEP(self.role == PRIMARY && IS_SERVING(self.epoch) && write_count < WRITE_COUNT,
          write_count++; append_entry(NEXT_ENTRY))
  /* ReplicaStore::merge_excerpt, for one entry. */
  :: STEP(self.role == BACKUP && HAS_STREAM && !IS_SUBSET(current.log, self.log),
          self.log = (self.log & current.log) | LOWEST_BIT(current.log & ~self.log))
  :: STEP(self.disk != self.log, self.disk = self.log)
  /* The session id proves that a running primary sent this after the restart. */
  :: STEP(!self.is_eligible && self.catch_up_log == 0 && HAS_STREAM && IS_SERVING(self.epoch) &&
          current.primary != NO_SERVER,
          self.catch_up_log = (self.role == PRIMARY -> MARKER(self.epoch) : CATCH_UP_LOG))
  /* ReplicaStore::try_become_eligible. */
  :: STEP(self.catch_up_log != 0 && IS_SUBSET(self.catch_up_log, self.log & self.disk),
          self.is_eligible = true; self.is_intact = true; self.catch_up_log = 0; self.fault = 0)
  :: STEP(restart_count < RESTART_COUNT, restart_process())
  :: STEP(restart_count < RESTART_COUNT, damage_disk(EMPTY_DISK, 0); restart_process())
  :: atomic {
       restart_count < RESTART_COUNT;
       select (choice : 1 .. ((map_epoch + 1) * ENTRY_COUNT - 1));
       STEP(true, damage_disk(OLD_DISK, BIT(choice) - 1); choice = 0; restart_process())
     }
  od
}

/* ShardPlanner::raise_epoch. The controller may choose any member at any time. */
inline raise_epoch() {
  select (primary : 0 .. (SERVER_COUNT - 1));
  select (omitted : 0 .. (SERVER_COUNT - 1));
  d_step {
    second = (SERVER_COUNT == 3 -> map_members : 15 & ~BIT(omitted));
    /* Servers 1 and 2 are symmetric in epoch 0. */
    WHEN(CONTAINS(map_members & second, primary) && !(map_epoch == 0 && primary == 2))
      map_epoch++;
      epochs[map_epoch].primary = primary;
      epochs[map_epoch].members = map_members;
      epochs[map_epoch].fenced_members = map_members;
      epochs[map_epoch].voters = second
    END_WHEN;
    primary = 0;
    omitted = 0
  }
}

#ifdef NO_MARKER_BEFORE_ACTIVATION
#define IS_MARKER_DURABLE (epochs[map_epoch].log != 0)
#else
#define IS_MARKER_DURABLE (epochs[map_epoch].majority_log != 0)
#endif

/* The controller. Epoch 0 serves on servers 0 to 2. */
init {
  byte primary, omitted;
  atomic {
    d_step {
      epochs[0].primary = 0;
      epochs[0].voters = map_members;
      epochs[0].members = map_members;
      epochs[0].member_majority_log = MARKER(0);
      epochs[0].log = MARKER(0);
      epochs[0].majority_log = MARKER(0);
      epochs[0].committed = MARKER(0);
      replicas[0].role = PRIMARY;
      FOR_EACH(first, 3)
        replicas[first].log = MARKER(0);
        replicas[first].disk = MARKER(0);
        replicas[first].is_intact = true;
        replicas[first].is_eligible = true
      END_FOR
    };
    FOR_EACH(primary, SERVER_COUNT) run run_server(primary) END_FOR;
    primary = 0
  };
end:
  do
  :: atomic { map_epoch + 1 < EPOCH_COUNT -> raise_epoch() }
  :: d_step {
       epochs[map_epoch].voters != map_members && IS_MARKER_DURABLE;
       map_members = epochs[map_epoch].voters;
       epochs[map_epoch].members = map_members;
       epochs[map_epoch].member_majority_log = epochs[map_epoch].majority_log
     }
  /* The joining server loses its vote. */
  :: d_step {
       epochs[map_epoch].voters != map_members;
       epochs[map_epoch].voters = map_members;
       epochs[map_epoch].majority_log = epochs[map_epoch].member_majority_log
     }
  od
}
