// Text for calls and for failed searches.
#pragma once

#include "bench/checker/history.h"

namespace canopy::checker {

struct Failure {
  uint32_t blocked_index = 0;  // The observation that no explored order got past.
  Response prediction;         // The model's response to it in the first order tried.
  Verdict verdict = Verdict::kViolation;
  std::vector<uint32_t> conflict_indexes;  // The other observations that the search reordered.
};

std::string explain_failure(const History& history, const Failure& failure);
std::string format_observation(const Observation& observation);

}  // namespace canopy::checker
