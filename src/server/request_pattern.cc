#include "server/request_pattern.h"

#include <absl/algorithm/container.h>

namespace canopy {

void RequestPattern::record_input(NodeId sender) {
  ++input_count_;
  if (sender.kind != NodeKind::kClient) return;
  ++request_count_;
  if (clients_.size() <= kMaxFrequentClientCount && !absl::c_linear_search(clients_, sender))
    clients_.push_back(sender);
}

void RequestPattern::finish_turn(Nanoseconds now_ns) {
  const Nanoseconds duration_ns = now_ns - start_ns_;
  if (duration_ns < kWindowNs) return;
  input_interval_ns_ = duration_ns / std::max<int64_t>(input_count_, 1);
  const auto client_count = static_cast<int64_t>(clients_.size());
  has_frequent_clients_ = client_count > 0 && clients_.size() <= kMaxFrequentClientCount &&
                          request_count_ * kWindowNs / client_count >= 2 * duration_ns;
  start_ns_ = now_ns;
  input_count_ = request_count_ = 0;
  clients_.clear();
}

}  // namespace canopy
