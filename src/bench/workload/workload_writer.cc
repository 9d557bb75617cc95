#include "bench/workload/workload_writer.h"

namespace canopy {
namespace {

void rename_subtree(absl::btree_map<std::string, char>& types_by_path, const std::string& source,
                    const std::string& destination) {
  std::vector<std::pair<std::string, char>> renamed = {{destination, types_by_path.at(source)}};
  types_by_path.erase(source);
  const std::string prefix = source + '/';
  auto entry = types_by_path.lower_bound(prefix);
  while (entry != types_by_path.end() && entry->first.starts_with(prefix)) {
    renamed.emplace_back(destination + entry->first.substr(source.size()), entry->second);
    entry = types_by_path.erase(entry);
  }
  types_by_path.insert(renamed.begin(), renamed.end());
}

}  // namespace

WorkloadWriter::WorkloadWriter(const std::filesystem::path& directory)
    : final_file_(directory / "final.tsv"),
      setup_writer_(directory / "setup.tsv"),
      operations_writer_(directory / "ops.tsv") {
  std::filesystem::remove(final_file_);
}

void WorkloadWriter::add_setup_entry(char type, const std::string& path) {
  append_tree_line(setup_writer_.get_buffer(), {type, path});
  types_by_path_.emplace(path, type);
  ++size_.setup_entry_count;
}

void WorkloadWriter::add_operation(int64_t time_us, uint32_t client, const TaskStep& step,
                                   std::string_view tag) {
  append_operation_line(operations_writer_.get_buffer(),
                        {time_us, client, step.call, step.path, step.argument}, step.expected, tag);
  ++size_.operation_count;
  size_.duration_us = time_us;
  if (!is_write(step.call)) return;
  if (step.expected.starts_with("OK|")) size_.has_final_tree = false;
  if (size_.has_final_tree && step.expected == "OK") apply_write(step);
}

void WorkloadWriter::apply_write(const TaskStep& step) {
  switch (step.call) {
    case TraceCall::kCreate:
      types_by_path_.emplace(step.path, 'f');
      break;
    case TraceCall::kMkdir:
      types_by_path_.emplace(step.path, 'd');
      break;
    case TraceCall::kSymlink:
      types_by_path_.emplace(step.path, 'l');
      break;
    case TraceCall::kLink:
      types_by_path_.insert({step.argument, types_by_path_.at(step.path)});
      break;
    case TraceCall::kUnlink:
    case TraceCall::kRmdir:
      types_by_path_.erase(step.path);
      break;
    case TraceCall::kRename:
      rename_subtree(types_by_path_, step.path, step.argument);
      break;
    default:
      break;
  }
}

WorkloadSize WorkloadWriter::finish() {
  setup_writer_.flush();
  operations_writer_.flush();
  if (size_.has_final_tree) {
    TsvWriter final_writer(final_file_);
    for (const auto& [path, type] : types_by_path_) {
      append_tree_line(final_writer.get_buffer(), {type, path});
    }
    final_writer.flush();
  }
  return size_;
}

}  // namespace canopy
