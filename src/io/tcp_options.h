// TCP settings that shorten the stalls of a burst (journal/burst-handoff.md), and TCP's
// measurements.
#pragma once

#include <chrono>

#include "base/ids.h"

namespace canopy {

// The shortest round trip that the kernel has measured on the connection so far.
Nanoseconds read_min_round_trip_ns(int descriptor);

// What the calls of is_connection_stalled have observed on one connection.
struct SendProgress {
  uint64_t acknowledged_bytes = 0;
  std::chrono::steady_clock::time_point check_time;     // Of the last call.
  std::chrono::steady_clock::time_point progress_time;  // `acknowledged_bytes` has grown since.
};

// Whether the connection has data that the peer has room for, and has received no acknowledgement
// for `duration_ns`. A peer that misses only large packets repeats an old acknowledgement, so a
// connection that retransmits is stalled too, unless `progress` shows a new one in that time.
bool is_connection_stalled(int descriptor, Nanoseconds duration_ns, SendProgress& progress);

// Lowers the minimum retransmission timeout from 200 ms to 50 ms; before Linux 6.15 it does
// nothing. Call it early, because the timeout decays slowly. Accepted sockets inherit the value.
void lower_retransmit_timeout(int descriptor);

// While a handshake waits for the peer, it has no unacknowledged data that would reveal a power
// loss. Probes the peer each second, so that its restarted host resets the connection.
void enable_handshake_keepalive(int descriptor);
// For an established link, whose keepalive only frees the idle connections of dead hosts.
void enable_idle_keepalive(int descriptor);

// Lets the receive window grow before the first large message, which otherwise takes a round trip
// per 64 KiB. Unlike SO_RCVBUF, it leaves automatic tuning on.
void enlarge_receive_buffer(int descriptor);

}  // namespace canopy
