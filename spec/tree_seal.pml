/* Concurrent seal and unseal commands, a writer, and a mount that caches the tree. Follows
 * src/client/tree_sealer.cc, src/namespace/operations/tree_seals.cc and src/fuse/sealed_cache.cc.
 *
 * The top directory has one subdirectory, in which the writer creates, changes and removes one
 * file. A call is atomic. A command may stall at any step, which includes its crash. */
#include "common.pml"

#define DIRECTORY 0
#define FILE_INODE 1

mtype = {UNSEALED, MARKING, SEALED, REVOKING, UNMARKING}; /* TreeSealState. */
mtype = {RELEASED, ACTIVE, DROPPED};                      /* SealedCache::Hold::State. */
mtype = {ABSENT, CURRENT, STALE};                         /* A copy of the file's entry. */

mtype state = UNSEALED;
byte version, last_version;
bool is_marked[2];
bool file_exists;
bool has_holder, has_session_ended;

mtype hold = RELEASED;
mtype response = ABSENT, mount_copy = ABSENT, kernel_copy = ABSENT;
bool was_held_at_request; /* The current hold was active when `response` was requested. */
bool has_lease = true;

hidden byte sealed_tree_is_fixed, cache_is_current, no_mark_remains;

#define IS_VALID_TRANSITION(next) \
  ((next == UNSEALED && (state == UNMARKING || state == UNSEALED)) || \
   (next == MARKING && state != SEALED) || \
   (next == SEALED && state == MARKING) || (next == REVOKING && state != UNSEALED) || \
   (next == UNMARKING && state == REVOKING))

#ifdef NO_STATE_VERSION
#define CAN_SET_STATE true
#else
#define CAN_SET_STATE (version == expected_version)
#endif
#ifdef NO_MARK_VERSION
#define CAN_UPDATE_MARK true
#else
#define CAN_UPDATE_MARK (version == expected_version)
#endif
#ifdef NO_HOLDER_WAIT
#define CAN_UNMARK true
#else
#define CAN_UNMARK (!has_holder)
#endif

/* SetTreeSealState. A call that would fail blocks its command. */
inline set_state(next) {
  d_step {
    CAN_SET_STATE && IS_VALID_TRANSITION(next) && (next != UNMARKING || CAN_UNMARK);
    state = next;
    last_version++;
    version = last_version;
    expected_version = version;
    CHECK(no_mark_remains, state != UNSEALED || !(is_marked[DIRECTORY] || is_marked[FILE_INODE]))
  }
}

/* UpdateSealMark. */
inline update_mark(inode) {
  d_step {
    CAN_UPDATE_MARK && (state == MARKING || state == UNMARKING) &&
        (inode == DIRECTORY || (is_marked[DIRECTORY] && file_exists));
    is_marked[inode] = state == MARKING
  }
}

inline seal_tree() {
  set_state(MARKING);
#ifdef NO_MARK_BEFORE_LISTING
  has_file = file_exists;
  update_mark(DIRECTORY);
#else
  update_mark(DIRECTORY);
  has_file = file_exists;
#endif
  WHEN(has_file) update_mark(FILE_INODE) END_WHEN;
  set_state(SEALED)
}

inline unseal_tree() {
  set_state(REVOKING);
  set_state(UNMARKING);
  WHEN(is_marked[DIRECTORY])
    has_file = is_marked[FILE_INODE];
#ifdef NO_UPWARD_UNMARKING
    update_mark(DIRECTORY);
#endif
    WHEN(has_file) update_mark(FILE_INODE) END_WHEN;
    update_mark(DIRECTORY)
  END_WHEN;
  set_state(UNSEALED)
}

proctype run_command() {
  byte expected_version = version;
  bool has_file;
  if
  :: seal_tree()
  :: unseal_tree()
  :: state == UNSEALED -> set_state(UNSEALED) /* TreeSealer::cancel_pending_seal. */
  fi
}

#define INVALIDATE(copy) copy = (copy == ABSENT -> ABSENT : STALE)

inline write_file(exists) {
  CHECK(sealed_tree_is_fixed, state != SEALED);
  file_exists = exists;
  INVALIDATE(response);
  INVALIDATE(mount_copy);
  INVALIDATE(kernel_copy)
}

inline drop_tree() {
  hold = DROPPED;
  mount_copy = ABSENT;
  was_held_at_request = false
}

#ifdef NO_HOLD_STATE
#define CAN_HOLD (state != UNSEALED)
#else
#define CAN_HOLD (state == SEALED)
#endif
#ifdef NO_ACTIVATION_NUMBER
#define CAN_STORE (hold == ACTIVE)
#else
#define CAN_STORE was_held_at_request
#endif
#ifdef NO_KERNEL_WAIT
#define CAN_RELEASE true
#else
#define CAN_RELEASE (kernel_copy == ABSENT)
#endif
#ifdef NO_SESSION_LEASE
#define CAN_ANSWER true
#else
#define CAN_ANSWER has_lease
#endif

active proctype run_mount() {
  do
  /* HoldSealedTree, and its repetition as a poll. An idle tree is dropped at any time. */
  :: d_step { hold == RELEASED && has_lease && CAN_HOLD -> has_holder = true; hold = ACTIVE }
  :: d_step { hold == ACTIVE -> drop_tree() }
  :: d_step { hold == DROPPED && CAN_RELEASE -> has_holder = false; hold = RELEASED }
  /* SealedCache::execute_request. */
  :: d_step { response == ABSENT -> response = CURRENT; was_held_at_request = hold == ACTIVE }
  :: d_step {
       response != ABSENT;
       WHEN(CAN_STORE) mount_copy = response END_WHEN;
       response = ABSENT;
       was_held_at_request = false
     }
  /* SealedCache::send_with_timeout. */
  :: d_step { mount_copy != ABSENT && CAN_ANSWER -> kernel_copy = mount_copy }
  :: d_step { kernel_copy != ABSENT -> CHECK(cache_is_current, kernel_copy == CURRENT); kernel_copy = ABSENT }
  :: has_lease = false
  /* The lease and the kernel's timeout expire before the session does. */
  :: d_step { !has_lease && kernel_copy == ABSENT -> has_session_ended = true }
  /* TreeSealer::release_ended_holders. */
  :: d_step { has_session_ended -> has_holder = false }
  od
}

init {
  byte command_count;
  do
  :: atomic { command_count < COMMAND_COUNT -> command_count++; run run_command() }
  :: d_step { !is_marked[DIRECTORY] && !is_marked[FILE_INODE] -> write_file(!file_exists) }
  :: d_step { file_exists && !is_marked[FILE_INODE] -> write_file(true) }
  od
}
