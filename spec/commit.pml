/* Commit with grants. Key K starts on shard K, and stands for a directory's inode or an entry.
 * Define one of the scenarios ANCESTOR, PAIR and RING. */
#ifdef ANCESTOR
#define KEY_COUNT 2
#else
#define KEY_COUNT 3
#endif
#ifdef PAIR
#define REQUEST_COUNT 2
#else
#define REQUEST_COUNT 3
#endif
#define SHARD_COUNT KEY_COUNT
#include "shard/state.pml"

inline define_scenario() {
#if defined(ANCESTOR)
  /* Directory 0 is renamed while one client creates and then removes entry 1 below it. */
  add_write(0, 0);
  add_shared_read(1, 0); add_write(1, 1);
  add_shared_read(2, 0); add_write(2, 1);
  requests[2].request_stream = 1
#elif defined(PAIR)
  /* Two renames move directories 0 and 1 into each other. Both also need entry 2, and the first
   * waits there for a grant while it holds a lock. */
  add_write(0, 0); add_write(0, 2); add_shared_read(0, 1);
  add_write(1, 1); add_shared_read(1, 0); add_write(1, 2)
#elif defined(RING)
  /* Each rename moves one directory into the next. Stale reads would close a cycle. */
  add_write(0, 0); add_shared_read(0, 1);
  add_write(1, 1); add_shared_read(1, 2);
  add_write(2, 2); add_shared_read(2, 0)
#else
#error Define ANCESTOR, PAIR or RING.
#endif
}

#include "shard/events.pml"
