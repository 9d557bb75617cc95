// The input of the linearizability search.
#pragma once

#include <absl/container/inlined_vector.h>

#include "bench/checker/observation.h"

namespace canopy::checker {

// Stands for a part of the file system's state. Variables are small integers.
using Variable = uint32_t;

// An upper bound, valid in every order of a history's calls, on what one observation accesses.
struct Footprint {
  // Whether the observation agrees with the model, and its effect, depend only on these.
  absl::InlinedVector<Variable, 24> reads;
  // Writes to a variable must commute unless the writers also read it.
  absl::InlinedVector<Variable, 6> writes;
  // Set if the observation has an inode number. One of `reads`, shared by all observations that may
  // have the same inode or the same number.
  std::optional<Variable> binding;
};

inline constexpr int64_t kNeverEnds = INT64_MAX;

struct Interval {
  int64_t start = 0;
  int64_t end = 0;  // kNeverEnds for an unknown outcome.
};

// Implementations may build observations on demand, which keeps long histories small.
class History {
 public:
  virtual ~History() = default;

  virtual uint32_t get_size() const = 0;
  virtual Variable get_variable_count() const = 0;
  virtual Interval get_interval(uint32_t index) const = 0;
  // The search does not append a call with an unknown outcome after this time. Any other value than
  // kNeverEnds therefore excludes valid orders, and makes Verdict::kViolation meaningless.
  virtual int64_t get_expiry_time(uint32_t /*index*/) const { return kNeverEnds; }
  virtual Footprint get_footprint(uint32_t index) const = 0;
  // The reference is valid until the next call.
  virtual const Observation& get_observation(uint32_t index) const = 0;
  // One line for an explanation.
  virtual std::string describe_observation(uint32_t index) const = 0;
};

}  // namespace canopy::checker
