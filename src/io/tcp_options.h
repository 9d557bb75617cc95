// TCP settings that shorten the stalls of a burst (journal/burst-handoff.md), and TCP's
// measurements.
#pragma once

#include "base/ids.h"

namespace canopy {

// The shortest round trip that the kernel has measured on the connection so far.
Nanoseconds read_min_round_trip_ns(int descriptor);

// Whether the connection has data that the peer has room for, and has received no acknowledgement
// for `duration_ns`.
bool is_connection_stalled(int descriptor, Nanoseconds duration_ns);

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
