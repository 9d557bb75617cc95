/* Mounts that change one object, a reader and the reclaimer. Follows
 * src/namespace/operations/capabilities.cc, and file_writer*.cc, takeover.cc and file_object.cc in
 * src/fuse, on local storage.
 *
 * Each mount adds one bit to the contents. Under the exclusive capability it reads and rewrites all
 * of them, as an append or a page's write-back does. There is no lease: a session may end at any
 * step, unnoticed by its mount. A mount may stall at any step, which includes its crash. A call is
 * atomic. */
#include "common.pml"

#ifndef RESTORE_COUNT
#define RESTORE_COUNT 0
#endif
#define GENERATION_COUNT (EXPIRY_COUNT + 2)
#define NONE 0
#define SHARED 1
#define EXCLUSIVE 2

/* FileState. The last three are sets of mounts. */
byte generation, issued_generation, shared_holders, exclusive_holders, expired_holders;
/* The data directory. A descriptor keeps the contents of a deleted generation. */
bool exists[GENERATION_COUNT], is_marked[GENERATION_COUNT];
byte contents[GENERATION_COUNT];

byte confirmed_writes, expiry_count;
bool is_restored;

hidden byte write_is_kept, read_is_current, object_exists, other;

#define OWN_BIT BIT(id)
#define IS_PENDING (issued_generation > generation)
#define NEEDS_FENCING (IS_PENDING || expired_holders)
/* The mounts of the original cluster have stopped before a restore. Only the last one follows it. */
#define IS_RUNNING (RESTORE_COUNT == 0 || is_restored == (id == MOUNT_COUNT - 1))

inline find_latest_generation(first, result) {
  result = first;
  FOR_EACH(other, GENERATION_COUNT)
    result = (exists[other] && other > result -> other : result)
  END_FOR
}

inline adopt_generation(candidate) {
  if
#ifdef NO_ISSUE_ORDER
  :: candidate > generation ->
#else
  :: candidate > generation && candidate >= issued_generation ->
#endif
     generation = candidate;
     issued_generation = candidate;
     expired_holders = 0
  :: else
  fi
}

inline release_capability() {
  shared_holders = shared_holders & ~OWN_BIT;
  exclusive_holders = exclusive_holders & ~OWN_BIT;
  expired_holders = expired_holders & ~OWN_BIT
}

inline grant_capability() {
  release_capability();
  shared_holders = shared_holders | (held == SHARED -> OWN_BIT : 0);
  exclusive_holders = exclusive_holders | (held == EXCLUSIVE -> OWN_BIT : 0)
}

/* AcquisitionMode::kResume. */
inline confirm_capability() {
  if
#ifdef NO_RESUMPTION_CHECK
  :: true -> grant_capability()
#else
  :: !IS_PENDING && ((shared_holders | exclusive_holders | expired_holders) & OWN_BIT) ->
     grant_capability()
  :: else -> held = NONE
#endif
  fi
}

inline acquire_capability(requested) {
  d_step {
    IS_RUNNING && !exclusive_holders &&
        (!shared_holders || (requested == SHARED && !NEEDS_FENCING)) &&
        (!NEEDS_FENCING || issued_generation < GENERATION_COUNT - 1);
    held = requested;
    object = generation;
#ifndef NO_FENCING
    if
    :: NEEDS_FENCING ->
       held = EXCLUSIVE;
       issued_generation = (IS_PENDING -> issued_generation : generation) + 1;
       pending = issued_generation;
       expired_holders = 0
    :: else
    fi;
#endif
    grant_capability()
  }
}

proctype run_mount(byte id) {
  byte held, object, pending, source, bytes;
acquisition:
  skip;
  if
  :: acquire_capability(SHARED)
  :: acquire_capability(EXCLUSIVE)
  fi;
  if
  :: pending ->
     d_step {
       IS_RUNNING;
#ifdef NO_LATEST_SOURCE
       source = object
#else
       find_latest_generation(object, source)
#endif
     };
     if
     :: source < pending ->
#ifndef NO_MARK_BEFORE_COPY
        d_step { IS_RUNNING && exists[source]; is_marked[source] = true };
#endif
        d_step { IS_RUNNING; bytes = contents[source] };
        d_step {
          IS_RUNNING;
          is_marked[source] = true;
          contents[pending] = (exists[pending] -> contents[pending] : bytes);
          exists[pending] = true;
          find_latest_generation(source, source)
        }
     :: else
     fi;
     d_step { IS_RUNNING; adopt_generation(source); pending = 0; source = 0; bytes = 0 };
     d_step { IS_RUNNING; confirm_capability(); object = generation }
  :: else
  fi;
  /* FileObject::open_for_writing. */
  d_step {
    IS_RUNNING;
    if
    :: held != NONE && (!exists[object] || is_marked[object]) ->
       find_latest_generation(object, source);
       adopt_generation(source);
       CHECK(object_exists, exists[source]);
       held = (source == object -> held : NONE);
       source = 0
    :: else
    fi;
    if
    :: held == NONE -> release_capability()
    :: else -> bytes = contents[object]
    fi
  };
  if
  :: held == NONE -> goto acquisition
  :: else
  fi;
  d_step {
    IS_RUNNING;
    contents[object] = (held == EXCLUSIVE -> bytes : contents[object]) | OWN_BIT;
    bytes = 0
  };
#ifndef NO_MARK_CHECK
  if
  :: IS_RUNNING && is_marked[object] -> d_step { IS_RUNNING; confirm_capability() }
  :: IS_RUNNING && !is_marked[object]
  fi;
#endif
  d_step { IS_RUNNING; confirmed_writes = confirmed_writes | (held != NONE -> OWN_BIT : 0) };
  d_step { IS_RUNNING; release_capability(); held = NONE; object = 0 }
}

/* EvictSession. */
proctype expire_sessions() {
  byte id;
  do
  :: atomic {
       expiry_count < EXPIRY_COUNT && (shared_holders | exclusive_holders);
       select(id : 0 .. MOUNT_COUNT - 1);
       if
       :: (shared_holders | exclusive_holders) & OWN_BIT ->
          expiry_count++;
          release_capability();
          expired_holders = expired_holders | (IS_PENDING -> 0 : OWN_BIT)
       :: else
       fi;
       id = 0
     }
  od
}

proctype reclaim_objects() {
  do
  :: d_step {
#ifdef NO_REFERENCE_CHECK
       exists[issued_generation];
       FOR_EACH(other, GENERATION_COUNT)
         exists[other] = exists[other] && other == issued_generation
       END_FOR
#else
       exists[generation];
       FOR_EACH(other, GENERATION_COUNT)
         exists[other] = exists[other] && other >= generation
       END_FOR
#endif
     }
  od
}

/* One read through a descriptor that may have been opened long before. */
proctype read_object() {
  byte object, latest, expected, bytes;
  bool is_adopted = true;
  d_step { RESTORE_COUNT == 0 || is_restored; object = generation };
  expected = confirmed_writes;
  do
  :: bytes = contents[object];
     d_step {
       latest = object;
       if
       :: is_marked[object] || !exists[object] || !is_adopted ->
          find_latest_generation(object, latest)
       :: else
       fi
     };
     if
     :: latest == object -> break
     :: else ->
        d_step { adopt_generation(latest); object = latest; is_adopted = object == generation }
     fi
  od;
  skip;
  d_step { CHECK(read_is_current, IS_SUBSET(expected, bytes)) }
}

/* The backup is of any earlier time, and the data directory is current. */
proctype restore_cluster() {
  byte saved_generation, saved_issued_generation, saved_holders;
  d_step {
    saved_generation = generation;
    saved_issued_generation = issued_generation;
    saved_holders = (IS_PENDING -> 0 : shared_holders | exclusive_holders | expired_holders)
  };
  d_step {
    is_restored = true;
    generation = saved_generation;
    issued_generation = saved_issued_generation;
    shared_holders = 0;
    exclusive_holders = 0;
    expired_holders = saved_holders
  }
}

/* After a restore, the cluster's generation counts once a write has been confirmed in it. */
proctype check_contents() {
  d_step {
    !is_restored || (confirmed_writes & BIT(MOUNT_COUNT - 1));
    CHECK(object_exists, exists[generation]);
    CHECK(write_is_kept, IS_SUBSET(confirmed_writes, contents[generation]))
  }
}

init {
  byte id;
  atomic {
    exists[0] = true;
    for (id : 0 .. MOUNT_COUNT - 1) { run run_mount(id) };
    run expire_sessions();
    run reclaim_objects();
    run check_contents();
#if RESTORE_COUNT > 0
    run restore_cluster();
#endif
#ifdef READER
    run read_object()
#endif
  }
}
