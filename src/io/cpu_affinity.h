// CPU affinity of the processes of a local cluster and of its benchmarks.
#pragma once

#include <istream>
#include <optional>

namespace canopy {

// The CPU that has handled most block device interrupts, given the text of /proc/softirqs, or
// std::nullopt if none has handled more than half of them.
std::optional<int> find_disk_interrupt_cpu(std::istream& softirqs);

// Removes that CPU from the calling thread's affinity if it allows at least eight. When many
// servers sync to one single-queue disk, interrupts take most of that CPU, yet the scheduler leaves
// a busy event loop on it. See journal/burst-latency.md.
void avoid_disk_interrupt_cpu();

}  // namespace canopy
