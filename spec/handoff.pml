/* Handoffs of keys with locks, parked transactions and retry records, during two opposite renames.
 * With ONE_REQUEST_STREAM, the second rename is the next request of the first one's request stream. */
#ifndef SHARD_COUNT
#define SHARD_COUNT 2
#endif
#define KEY_COUNT 2
#define REQUEST_COUNT 2
#include "shard/state.pml"

inline define_scenario() {
  add_write(0, 0);
  add_write(0, 1);
  add_write(1, 1);
  add_write(1, 0);
#ifdef ONE_REQUEST_STREAM
  requests[1].request_stream = 0
#endif
}

#include "shard/events.pml"
