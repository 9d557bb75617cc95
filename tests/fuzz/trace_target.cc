// Reads the files of a workload and of its history, and checks that history.
#include "bench/checker/trace_checker.h"
#include "fuzz/fuzz_target.h"
#include "support/temporary_directory.h"

namespace canopy::fuzz {
namespace {

struct TraceFiles {
  std::string tree;
  std::string operations;
  std::string history;
};
CANOPY_FIELDS(TraceFiles, tree, operations, history)

std::vector<std::string> make_corpus() {
  TraceFiles files{"d\t/a\nf\t/a/f%25\n"};
  std::string stat_value;
  append_stat_value(stat_value, {'f', 9, 2, 5, 0600});
  const std::vector<std::tuple<TraceCall, std::string, std::string, std::string>> calls = {
      {TraceCall::kMkdir, "/b", "-", "-"},       {TraceCall::kCreate, "/b/g", "-", "-"},
      {TraceCall::kLink, "/b/g", "/h", "-"},     {TraceCall::kTruncate, "/h", "5", "-"},
      {TraceCall::kChmod, "/h", "600", "-"},     {TraceCall::kStat, "/b/g", "-", stat_value},
      {TraceCall::kSymlink, "/s", "a", "-"},     {TraceCall::kReadlink, "/s", "-", "a"},
      {TraceCall::kRename, "/b/g", "/a/g", "-"}, {TraceCall::kReaddir, "/a", "-", "2"},
      {TraceCall::kUnlink, "/h", "-", "-"},      {TraceCall::kRmdir, "/b", "-", "-"}};
  for (uint32_t index = 0; index < calls.size(); ++index) {
    const auto& [call, path, argument, value] = calls[index];
    append_operation_line(files.operations, {index, index % 3, call, path, argument}, "OK|ENOENT",
                          kBackgroundTag);
    append_history_line(files.history, {index, index, index + 2, 0, value});
  }
  return {encode(files)};
}

bool run_files(const TraceFiles& files) try {
  const TemporaryDirectory directory;
  const std::filesystem::path tree_file = directory.write_file("tree.tsv", files.tree);
  read_final_file(tree_file);
  const TreeListing setup = read_setup_file(tree_file);
  const OperationTrace trace =
      read_operations_file(directory.write_file("ops.tsv", files.operations));
  const HistoryListing history = read_history_file(
      directory.write_file("history.tsv", files.history), trace.operations.size());
  checker::check_trace(setup.entries, trace.operations, history.rows, {.work_limit = 100'000});
  return true;
} catch (const TraceError&) {
  return false;
}

}  // namespace

const FuzzTarget kTraceTarget{"trace", make_corpus, &Mutator::mutate_encoded<TraceFiles>,
                              run_decoded<TraceFiles, run_files>, 2000};

}  // namespace canopy::fuzz
