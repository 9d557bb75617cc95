// The reference to a suspended task.
#pragma once

#include <absl/functional/function_ref.h>

#include "transaction/transaction.h"

namespace canopy {

// Names one suspension of a task. A task can wait for several events under one id. The first one
// resumes it, which makes the other waiters stale.
using WaitId = uint64_t;

struct Waiter {
  TransactionId priority;
  WaitId wait_id = 0;

  auto operator<=>(const Waiter&) const = default;
};
using WaiterPredicate = absl::FunctionRef<bool(const Waiter&)>;

}  // namespace canopy
