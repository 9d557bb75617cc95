// The work of one shard on the range map of 1,000 full shards. See journal/large-cluster-costs.md.
#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include "model/range_map.h"

namespace canopy {
namespace {

constexpr uint32_t kShardCount = 1000;
constexpr uint32_t kRowCount = 128 * kShardCount;
constexpr ShardId kIndexedShard = 1;

RangeMap load_map(bool appends) {
  RangeMap map({0, 1}, kIndexedShard);
  for (uint32_t index = 1; index < kRowCount; ++index) {
    const std::string begin = fmt::format("{:024}", index);
    const Ownership ownership{index % kShardCount, 1};
    if (appends) {
      map.append_row(begin, ownership);
    } else {
      map.assign_row({{begin, std::string(kKeySpaceEnd)}, ownership});
    }
  }
  return map;
}

void measure_load(benchmark::State& state) {
  while (state.KeepRunning()) benchmark::DoNotOptimize(load_map(state.range(0) != 0));
}
BENCHMARK(measure_load)->ArgName("appends")->Arg(0)->Arg(1)->Unit(benchmark::kMillisecond);

void measure_shard_rows(benchmark::State& state) {
  const RangeMap map = load_map(/*appends=*/true);
  const ShardId shard = state.range(0) != 0 ? kIndexedShard : kIndexedShard + 1;
  while (state.KeepRunning())
    map.visit_shard_rows(shard, {}, kKeySpaceEnd, [](const RangeRowView&) { return true; });
}
BENCHMARK(measure_shard_rows)->ArgName("indexed")->Arg(0)->Arg(1)->Unit(benchmark::kMicrosecond);

}  // namespace
}  // namespace canopy
