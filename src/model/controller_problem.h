// The texts of problems that clients recognize.
#pragma once

namespace canopy {

// The value of a controller's ServerStatus::problem that does not prevent a failover.
inline constexpr const char* kSlowEtcdProblem =
    "etcd is so slow that a failover takes seconds; check its disks and its load";

// The ReplicaStatus::problem of a primary that only the cold-start barrier holds back.
inline constexpr const char* kBarrierProblem =
    "all members have restarted, so it waits until every shard has shown its last commits";

}  // namespace canopy
