// Detects the intervals in which a CPU runs nothing, as when a hypervisor deschedules it.
#pragma once

namespace canopy {

// Until the process is killed, prints the line "CPU BEGIN_US END_US", in Unix time, whenever a
// real-time thread on that CPU wakes at least 3 ms late. Throws std::system_error if the process
// may not use real-time scheduling.
void monitor_pauses();

}  // namespace canopy
