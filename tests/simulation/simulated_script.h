// Support for a sequence of blocking calls that runs on one of the SimulatedThreads.
#pragma once

#include "simulation/simulated_cluster.h"
#include "simulation/simulated_threads.h"

namespace canopy::simulation {

// Not a std::exception, so that no production code handles it.
struct ScriptCancellation {};

// Its calls suspend the calling thread, and throw ScriptCancellation once `is_cancelled` is true.
BlockingClient make_script_client(SimulatedClient& client, SimulatedThreads& threads,
                                  std::function<bool()> is_cancelled);

// Runs `script` on a new thread. Stores its exception in `failure`, unless that has one.
void start_script(SimulatedThreads& threads, std::function<void()> script, std::string& failure);

// Throws SimulationFailure unless `condition` is true.
template <typename... Arguments>
void require_condition(bool condition, fmt::format_string<Arguments...> format,
                       Arguments&&... arguments) {
  if (!condition)
    throw SimulationFailure(fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace canopy::simulation
