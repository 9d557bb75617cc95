#include "simulation/simulated_script.h"

namespace canopy::simulation {

BlockingClient make_script_client(SimulatedClient& client, SimulatedThreads& threads,
                                  std::function<bool()> is_cancelled) {
  const auto run_until = [&host = client.get_host(), &threads,
                          is_cancelled = std::move(is_cancelled)](
                             const std::function<bool()>& is_done, Nanoseconds deadline_ns) {
    host.post_task(0, [] {});  // Flushes the requests that were submitted outside a turn.
    Nanoseconds interval_ns = 400 * kMicrosecond;
    do {
      if (is_cancelled()) throw ScriptCancellation{};
      threads.sleep_for(interval_ns);
      interval_ns = std::min(2 * interval_ns, 50 * kMillisecond);
    } while (!is_done() && host.get_monotonic_ns() < deadline_ns);
  };
  return {client.get_core(), client.get_host(), run_until};
}

void start_script(SimulatedThreads& threads, std::function<void()> script, std::string& failure) {
  threads.start_thread([script = std::move(script), &failure] {
    try {
      script();
    } catch (const ScriptCancellation&) {
      return;
    } catch (const std::exception& error) {
      if (failure.empty()) failure = error.what();
    }
  });
}

}  // namespace canopy::simulation
