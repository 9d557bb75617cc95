// The value of a controller's ServerStatus::problem that does not prevent a failover.
#pragma once

namespace canopy {

inline constexpr const char* kSlowEtcdProblem =
    "etcd is so slow that a failover takes seconds; check its disks and its load";

}  // namespace canopy
