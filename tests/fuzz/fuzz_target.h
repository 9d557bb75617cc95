// The decoders under test, shared by fuzz_test and canopy_fuzzer. See docs/testing.md.
#pragma once

#include "fuzz/mutator.h"

namespace canopy::fuzz {

struct FuzzTarget {
  std::string_view name;
  std::vector<std::string> (*make_corpus)();  // Valid inputs.
  void (Mutator::*mutate_input)(std::string& input);
  // Returns false if the product rejects `input` with its documented error. Any other exception,
  // an abort or a sanitizer report is a bug.
  bool (*run_input)(std::string_view input);
  int test_input_count;  // In fuzz_test.
};

extern const FuzzTarget kServerTarget;
extern const FuzzTarget kFrameTarget;
extern const FuzzTarget kLogTarget;
extern const FuzzTarget kBatchTarget;
extern const FuzzTarget kRecordTarget;
extern const FuzzTarget kHandleTarget;
extern const FuzzTarget kTraceTarget;
extern const FuzzTarget kCallTarget;
extern const FuzzTarget kQuotaTarget;
extern const FuzzTarget kMessageTarget;
extern const FuzzTarget kChannelTarget;
extern const FuzzTarget kQueryTarget;
extern const FuzzTarget kSliceTarget;
extern const FuzzTarget kFilterTarget;
extern const FuzzTarget kSnapshotTarget;
extern const FuzzTarget kVersionTarget;
inline constexpr std::array kFuzzTargets = {
    &kServerTarget, &kFrameTarget,   &kLogTarget,      &kBatchTarget,
    &kRecordTarget, &kHandleTarget,  &kTraceTarget,    &kCallTarget,
    &kQuotaTarget,  &kMessageTarget, &kChannelTarget,  &kQueryTarget,
    &kSliceTarget,  &kFilterTarget,  &kSnapshotTarget, &kVersionTarget};

// FuzzTarget::run_input for a target whose input is an encoded `Input`.
template <typename Input, bool (*kRun)(const Input&)>
bool run_decoded(std::string_view bytes) {
  Input input;
  try {
    decode_into(bytes, input);
  } catch (const DecodeError&) {
    return false;
  }
  return kRun(input);
}

}  // namespace canopy::fuzz
