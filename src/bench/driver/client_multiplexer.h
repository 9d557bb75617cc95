// Runs the event loops of many clients on one thread.
#pragma once

#include <deque>

#include "bench/driver/bench_client.h"

namespace canopy {

void run_clients_until(std::deque<BenchClient>& clients, const std::function<bool()>& is_done);

}  // namespace canopy
