/* The names and trash entries of one separate inode on two shards. Follows src/namespace/links.cc,
 * and link.cc, remove.cc, rename.cc, trash_entries.cc and orphans.cc in src/namespace/operations.
 *
 * Slot N of at most 3 holds one name and one trash key, on shard N % 2. The inode and its links are on shard 0.
 * Each operation is move_link(source, destination). A transaction locks what it has read before it
 * leaves a shard, and sends its writes for the other shard with the unlock. One that meets a lock
 * ends, since commit.pml covers waits and repetitions. A crash keeps only what is logged. */
#include "common.pml"

#define CLIENT_COUNT 2
#define KEY_COUNT (2 * SLOT_COUNT)
#define TRASH(slot) (SLOT_COUNT + (slot))
#define INODE KEY_COUNT
#define NONE (INODE + 1)
#define IS_TRASH(key) ((key) >= SLOT_COUNT)
#define GET_SHARD(key) ((key) == INODE -> 0 : (key) % SLOT_COUNT % 2)
#define IS_ON(key, owner) ((key) != NONE && GET_SHARD(key) == (owner))
#define COUNT_BITS(set) (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2))
#define self transactions[_pid]
/* A new name is read first, and the inode last. */
#define NEXT_KEY (self.read_count == 0 -> self.destination : (self.read_count == 1 -> self.source : INODE))
#ifdef NO_TRASH_COUNT
#define IS_UNUSED (link_count == 0)
#else
#define IS_UNUSED (link_count == 0 && trash_count == 0)
#endif

mtype = {READING, UNLOCKING};

typedef Transaction {
  mtype state;
  byte source, destination, shard, read_count, read_keys, link_id;
  bool is_link, has_failed, has_redo;
  byte removal; /* Of an expiry: the one that its sweep has found. Of an unlink: the new one. */
}

Transaction transactions[CLIENT_COUNT];
byte entry_link_id[KEY_COUNT], entry_removal[KEY_COUNT]; /* The link id 0 marks an absent record. */
byte lock_owner[INODE + 1];                              /* A process id plus 1. */
byte link_key[KEY_COUNT + 1] = NONE;                     /* By link id. */
byte link_count, trash_count;
bool has_object, is_listed_as_orphan;
/* What the decided transactions have left. A set of keys, and the removal of each trash key. */
byte expected_keys, expected_removal[KEY_COUNT];
byte operation_count, crash_count;
hidden byte key_index, key;
hidden short difference;
bool read_is_current = true, links_match_names = true, removal_is_kept = true, object_exists = true;

inline write_entries(owner) {
  WHEN(IS_ON(self.source, owner) && !self.is_link)
    entry_link_id[self.source] = 0;
    entry_removal[self.source] = 0
  END_WHEN;
  WHEN(IS_ON(self.destination, owner))
    entry_link_id[self.destination] = self.link_id;
    entry_removal[self.destination] = self.removal
  END_WHEN
}

inline move_link() {
  if
  :: self.is_link ->
     self.link_id = 1;
     do
     :: link_key[self.link_id] != NONE -> self.link_id++
     :: else -> break
     od;
     skip
  :: !self.is_link && IS_TRASH(self.source) -> trash_count--
  :: else -> link_count--
  fi;
#ifdef NO_LINK_UPDATE
  WHEN(self.is_link || self.destination == NONE) link_key[self.link_id] = self.destination END_WHEN;
#else
  link_key[self.link_id] = self.destination;
#endif
  if
  :: self.destination == NONE
  :: self.destination != NONE && IS_TRASH(self.destination) -> trash_count++
  :: else -> link_count++
  fi
}

inline decide_transaction() {
  CHECK(read_is_current, CONTAINS(expected_keys, self.source) && !CONTAINS(expected_keys, self.destination));
  CHECK(removal_is_kept, self.destination != NONE || self.removal == 0 ||
                         self.removal == expected_removal[self.source]);
  WHEN(!self.is_link)
    expected_keys = expected_keys & ~BIT(self.source);
    expected_removal[self.source] = 0
  END_WHEN;
  WHEN(self.destination != NONE)
    expected_keys = expected_keys | BIT(self.destination);
    expected_removal[self.destination] = self.removal
  END_WHEN;
  move_link();
  write_entries(0);
  self.has_redo = true
}

inline lock_read_keys() {
  FOR_EACH(key_index, KEY_COUNT)
#ifdef NO_TRASH_LOCK
    WHEN(CONTAINS(self.read_keys, key_index) && IS_ON(key_index, self.shard) && !IS_TRASH(key_index))
#else
    WHEN(CONTAINS(self.read_keys, key_index) && IS_ON(key_index, self.shard))
#endif
      lock_owner[key_index] = _pid + 1
    END_WHEN
  END_FOR
}

inline release_locks(owner) {
  FOR_EACH(key_index, KEY_COUNT)
    WHEN(lock_owner[key_index] == _pid + 1 && IS_ON(key_index, owner)) lock_owner[key_index] = 0 END_WHEN
  END_FOR
}

/* One turn of a shard. */
inline run_transaction() {
  do
  :: self.state != READING -> break
  :: else ->
     key = NEXT_KEY;
     if
     :: key == NONE -> self.read_count++
     :: key != NONE && !IS_ON(key, self.shard) -> lock_read_keys(); self.shard = 1 - self.shard; break
     :: else ->
        if
        :: lock_owner[key] != 0 -> self.has_failed = true
        :: else ->
           if
           :: key == INODE -> decide_transaction()
           :: key == self.destination -> self.has_failed = entry_link_id[key] != 0
           :: key == self.source ->
              self.link_id = entry_link_id[key];
              self.has_failed = self.link_id == 0;
#ifndef NO_REMOVAL_CHECK
              WHEN(IS_TRASH(key) && self.removal != 0 && self.removal != entry_removal[key])
                self.has_failed = true
              END_WHEN
#endif
           fi
        fi;
        self.read_keys = self.read_keys | BIT(key);
        self.read_count++;
        WHEN(self.has_failed || key == INODE)
          release_locks(self.shard);
          self.shard = 1 - self.shard;
          self.state = UNLOCKING
        END_WHEN
     fi
  od;
  skip
}

active [CLIENT_COUNT] proctype run_client() {
  byte slot;
  atomic {
    WHEN(!has_object && operation_count == 0)
      entry_link_id[1] = 1; link_key[1] = 1; link_count = 1; expected_keys = BIT(1); has_object = true
    END_WHEN
  }
  do
  :: atomic { self.state == 0 && operation_count < OPERATION_COUNT ->
       operation_count++;
       select (slot : 0 .. SLOT_COUNT - 1);
       self.source = slot;
       select (slot : 0 .. SLOT_COUNT - 1);
       self.destination = slot;
       slot = 0;
       if
       :: self.destination != self.source -> self.is_link = true
       :: self.destination != self.source /* A rename. */
       :: self.source = TRASH(self.source) /* A restore. */
       :: self.destination == self.source ->
          if
          :: self.destination = NONE /* An unlink outside a trash. */
          :: self.destination = TRASH(self.source); self.removal = operation_count
          :: self.destination = NONE; self.source = TRASH(self.source) /* A purge. */
          :: entry_removal[TRASH(self.source)] != 0 -> /* An expiry. */
             self.destination = NONE; self.source = TRASH(self.source);
             self.removal = entry_removal[self.source]
          fi
       fi;
       self.shard = GET_SHARD((self.destination == NONE -> self.source : self.destination));
       self.state = READING }
  :: d_step { self.state == READING -> run_transaction() }
  :: d_step { self.state == UNLOCKING ->
       WHEN(self.has_redo) write_entries(self.shard) END_WHEN;
       release_locks(self.shard);
       self.state = 0; self.source = 0; self.destination = 0; self.shard = 0; self.read_count = 0;
       self.read_keys = 0; self.link_id = 0; self.removal = 0;
       self.is_link = false; self.has_failed = false; self.has_redo = false }
  od
}

active proctype run_environment() {
  do
  /* A mount's reclaimer deletes the object some time after its scan. */
  :: d_step { has_object && !is_listed_as_orphan && IS_UNUSED -> is_listed_as_orphan = true }
  :: d_step { has_object && is_listed_as_orphan ->
       has_object = false;
       CHECK(object_exists, expected_keys == 0) }
  :: d_step { crash_count < CRASH_COUNT -> /* Of shard 0, which has the redo in its outbox. */
       crash_count++;
#ifdef NO_LOGGED_REDO
       transactions[0].has_redo = false
#endif
     }
  :: d_step { crash_count < CRASH_COUNT -> /* Of shard 1. */
       crash_count++;
#ifdef NO_LOGGED_LOCK
       lock_owner[1] = 0; lock_owner[TRASH(1)] = 0
#endif
     }
  /* What fsck checks. */
  :: d_step { has_object && transactions[0].state == 0 && transactions[1].state == 0 ->
       difference = 0;
       FOR_EACH(key_index, KEY_COUNT)
         CHECK(links_match_names, (entry_link_id[key_index] != 0) == CONTAINS(expected_keys, key_index) &&
                                  (entry_link_id[key_index] == 0 || link_key[entry_link_id[key_index]] == key_index) &&
                                  lock_owner[key_index] == 0);
         difference = difference + (entry_link_id[key_index] != 0) - (link_key[key_index + 1] != NONE)
       END_FOR;
       CHECK(links_match_names, difference == 0 && link_count == COUNT_BITS(expected_keys % BIT(SLOT_COUNT)) &&
                                trash_count == COUNT_BITS(expected_keys / BIT(SLOT_COUNT))) }
  od
}
