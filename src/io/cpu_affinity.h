// CPU affinity and scheduling of the processes of a local cluster and of its benchmarks.
#pragma once

#include <cstdint>
#include <istream>
#include <optional>

namespace canopy {

// The cores that this process may run on.
uint32_t get_core_count();

// The CPU that has handled most block device interrupts, given the text of /proc/softirqs, or
// std::nullopt if none has handled more than half of them.
std::optional<int> find_disk_interrupt_cpu(std::istream& softirqs);

// Removes that CPU from the calling thread's affinity if it allows at least eight. When many
// servers sync to one single-queue disk, interrupts take most of that CPU, yet the scheduler leaves
// a busy event loop on it. See journal/burst-latency.md.
void avoid_disk_interrupt_cpu();

// Gives the calling thread and its later children the policy SCHED_BATCH, if `server_count` exceeds
// the cores. Otherwise each lightly loaded server's wake-up preempts the one that has a backlog.
// See journal/full-load-on-one-machine.md.
void disable_preemption_if_oversubscribed(uint32_t server_count);

}  // namespace canopy
