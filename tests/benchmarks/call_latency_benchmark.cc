// Times the single calls of one sequential client, with several pauses between them.
// Usage: call_latency_benchmark CALL_COUNT, with CANOPY_CONFIG naming an idle cluster.
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "canopy/client.h"

namespace canopy {
namespace {

using Microseconds = std::chrono::duration<double, std::micro>;

// Prints the median and the 99th percentile.
void measure_calls(std::string_view name, size_t call_count, Microseconds pause,
                   const std::function<Response(size_t)>& run_call) {
  std::vector<Microseconds> durations;
  for (size_t index = 0; index < call_count; ++index) {
    std::this_thread::sleep_for(pause);
    const auto start = std::chrono::steady_clock::now();
    const int error = run_call(index).error;
    durations.emplace_back(std::chrono::steady_clock::now() - start);
    CHECK_INVARIANT(error == 0, "{} failed: error={}", name, error);
  }
  std::ranges::sort(durations);
  fmt::print(" {}_us={:.0f}/{:.0f}", name, durations[call_count / 2].count(),
             durations[call_count * 99 / 100].count());
}

void run_benchmark(const char* configuration_file, size_t call_count) {
  ClusterConnection connection(configuration_file);
  Client client = connection.make_client();
  for (const int pause_us : {0, 200, 5000}) {
    const std::string directory = fmt::format("/latency-{}-{}", getpid(), pause_us);
    CHECK_INVARIANT(client.make_directory(directory).error == 0, "cannot create {}", directory);
    const auto make_path = [&](size_t index) { return fmt::format("{}/{}", directory, index); };
    const size_t count = pause_us < 1000 ? call_count : call_count / 10 + 1;
    fmt::print("pause_us={}", pause_us);
    measure_calls("create", count, Microseconds(pause_us),
                  [&](size_t index) { return client.create_file(make_path(index)); });
    measure_calls("stat", count, Microseconds(pause_us),
                  [&](size_t index) { return client.get_attributes(make_path(index)); });
    fmt::print("\n");
  }
}

}  // namespace
}  // namespace canopy

int main(int argument_count, char** arguments) {
  const char* configuration_file = std::getenv("CANOPY_CONFIG");
  const int call_count = argument_count == 2 ? std::atoi(arguments[1]) : 0;
  if (call_count <= 0 || configuration_file == nullptr) {
    std::fputs("usage: CANOPY_CONFIG=FILE call_latency_benchmark CALL_COUNT\n", stderr);
    return 2;
  }
  canopy::run_benchmark(configuration_file, call_count);
}
