// Measures the size of a replica's next checkpoint, by a scan that writes nothing.
#pragma once

#include "storage/state_scanner.h"

namespace canopy {

// The size of the records does not determine it, because consecutive keys share their prefixes.
class CheckpointSizer {
 public:
  // Whether a scan has finished recently, and the state then had about `namespace_bytes`.
  bool is_current(uint64_t namespace_bytes, Nanoseconds now_ns) const {
    return scanner_.is_finished() && now_ns - finished_ns_ < kMaxAgeNs &&
           std::max(namespace_bytes, namespace_bytes_) -
                   std::min(namespace_bytes, namespace_bytes_) <=
               namespace_bytes_ / kSizePerTolerance;
  }
  // Continues the scan, or starts another one. `state` may change between the calls.
  void measure_slice(const StateStore& state, Nanoseconds now_ns) {
    if (scanner_.is_finished()) *this = {};
    scanned_bytes_ += scanner_.read_batch(state, kSliceBytes).size();
    namespace_bytes_ = state.get_namespace_bytes();
    finished_ns_ = now_ns;
  }
  // With a margin for the framing and for the growth that is_current tolerates.
  uint64_t get_size() const { return scanned_bytes_ + 2 * scanned_bytes_ / kSizePerTolerance; }

 private:
  static constexpr Nanoseconds kMaxAgeNs = 60 * kSecond;
  static constexpr uint64_t kSizePerTolerance = 64;
  static constexpr size_t kSliceBytes = 64 << 10;

  StateScanner scanner_;
  uint64_t scanned_bytes_ = 0;
  uint64_t namespace_bytes_ = 0;
  Nanoseconds finished_ns_ = 0;
};

}  // namespace canopy
