#include "bench/report/cluster_load.h"

#include <algorithm>
#include <cmath>

namespace canopy {

void ClusterLoad::add_amount(CounterSeries& series, int64_t begin_us, int64_t end_us,
                             uint64_t amount) const {
  begin_us = std::max<int64_t>(begin_us, 0);
  end_us = std::max(end_us, begin_us + 1);
  series.resize(std::max<size_t>(series.size(), (end_us - 1) / interval_us + 1));
  while (begin_us < end_us) {
    const int64_t index = begin_us / interval_us;
    const int64_t overlap_us = std::min(end_us, (index + 1) * interval_us) - begin_us;
    const double fraction = static_cast<double>(overlap_us) / (end_us - begin_us);
    const uint64_t share = std::llround(amount * fraction);
    series[index] += share;
    amount -= share;
    begin_us += overlap_us;
  }
}

uint64_t ClusterLoad::sum_amounts(const CounterSeries& series, int64_t begin_us,
                                  int64_t end_us) const {
  uint64_t sum = 0;
  for (int64_t index = begin_us / interval_us;
       index < std::ssize(series) && index * interval_us < end_us; ++index) {
    sum += series[index];
  }
  return sum;
}

}  // namespace canopy
