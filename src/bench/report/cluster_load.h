// The servers' counters over the course of a run.
#pragma once

#include <vector>

#include "base/ids.h"

namespace canopy {

// The increase of a counter in each interval of a run.
using CounterSeries = std::vector<uint64_t>;

struct ClusterLoad {
  int64_t interval_us = 0;                       // 0: the servers were not sampled.
  std::vector<CounterSeries> server_operations;  // Indexed by ServerId.
  CounterSeries operations;
  CounterSeries cross_shard_operations;
  CounterSeries forwards;
  CounterSeries migrations;
  CounterSeries migrated_records;
  CounterSeries cpu_ns;
  CounterSeries syncs;

  // Spreads `amount` evenly over [begin_us, end_us).
  void add_amount(CounterSeries& series, int64_t begin_us, int64_t end_us, uint64_t amount) const;
  // The sum over the intervals that overlap [begin_us, end_us).
  uint64_t sum_amounts(const CounterSeries& series, int64_t begin_us, int64_t end_us) const;
};
CANOPY_FIELDS(ClusterLoad, interval_us, server_operations, operations, cross_shard_operations,
              forwards, migrations, migrated_records, cpu_ns, syncs)

}  // namespace canopy
