// canopy_fuzzer TARGET CORPUS_DIRECTORY [libFuzzer options]: a coverage-guided run of one target.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "fuzz/fuzz_target.h"

namespace {

const canopy::fuzz::FuzzTarget* selected_target = nullptr;

}  // namespace

// NOLINTBEGIN(readability-identifier-naming): libFuzzer defines these names.

extern "C" int LLVMFuzzerInitialize(int* argc, char*** argv) {
  std::string names;
  for (const auto* target : canopy::fuzz::kFuzzTargets) {
    names += fmt::format(" {}", target->name);
    if (*argc > 2 && target->name == (*argv)[1]) selected_target = target;
  }
  if (selected_target == nullptr) {
    fmt::print(
        stderr,
        "usage: canopy_fuzzer TARGET CORPUS_DIRECTORY|INPUT_FILE [-option=value...]\ntargets:{}\n",
        names);
    std::exit(2);
  }
  if (const std::filesystem::path corpus = (*argv)[2]; !std::filesystem::is_regular_file(corpus)) {
    std::filesystem::create_directories(corpus);
    for (int index = 0; const std::string& input : selected_target->make_corpus()) {
      std::ofstream(corpus / fmt::format("seed{}", index++)) << input;
    }
  }
  std::shift_left(*argv + 1, *argv + 1 + (*argc)--, 1);
  return 0;
}

extern "C" size_t LLVMFuzzerCustomMutator(char* data, size_t size, size_t max_size, unsigned seed) {
  std::string input(data, size);
  (canopy::fuzz::Mutator(seed).*selected_target->mutate_input)(input);
  return input.copy(data, max_size);
}

extern "C" int LLVMFuzzerTestOneInput(const char* data, size_t size) {
  selected_target->run_input({data, size});
  return 0;
}

// NOLINTEND(readability-identifier-naming)
