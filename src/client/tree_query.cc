#include "client/tree_query.h"

#include <fmt/core.h>

#include "client/path.h"
#include "client/slice_reader.h"
#include "model/record.h"

namespace canopy {
namespace {

// These bound the work that a query queues at a server, ahead of the requests of other clients.
constexpr size_t kMaxSliceCountPerShard = 3;
constexpr size_t kMaxOutstandingCost = 1024;
constexpr size_t kBatchedLookupsPerCost = 8;
// Slices wait while more is queued, which bounds the memory.
constexpr size_t kMaxQueuedCost = 4096;
// An interval that is a part of a directory, and is at least this wide, is divided for an idle
// shard.
constexpr uint64_t kMinDividedWidth = uint64_t{1} << 62;

// The entry has changed or gone since it was found, or the directory is not empty.
bool is_skipped_removal(int error) {
  return error == kConditionFailed || error == ENOENT || error == ESTALE || error == ENOTEMPTY ||
         error == EISDIR || error == ENOTDIR;
}

}  // namespace

void check_filter(const EntryFilter& filter) {
  std::ignore = Glob(filter.name_glob);
  if (filter.older_than_ns.value_or(0) < 0)
    throw std::invalid_argument(fmt::format("older_than_ns={} is negative", *filter.older_than_ns));
}

TreeQuery::TreeQuery(QueryTransport transport, std::string path, const FindOptions& options,
                     std::optional<UsageGrouping> grouping, QueryObserver observer)
    : transport_(std::move(transport)),
      path_(std::move(path)),
      normalized_path_(normalize_path(path_)),
      observer_(std::move(observer)),
      glob_(options.filter.name_glob),
      older_than_ns_(options.filter.older_than_ns),
      removes_matches_(options.removes_matches) {
  const EntryFilter& filter = options.filter;
  check_filter(filter);
  if (grouping > UsageGrouping::kDirectory)
    throw std::invalid_argument(fmt::format("grouping={} is unknown", static_cast<int>(*grouping)));
  // handle_response(StartTask) turns the age into a time.
  query_ = {.condition = {filter.uid, filter.gid, filter.type_mask, filter.larger_than_bytes,
                          filter.older_than_ns, filter.changed_since_ns},
            .name_glob = filter.name_glob,
            .includes_attributes = options.includes_attributes,
            .includes_handles = removes_matches_,
            .grouping = grouping};
  queue_entry_task(StartTask{});
}

bool TreeQuery::run_step() {
  if (has_timed_out_) return false;
  submit_tasks();
  if (outstanding_tasks_.empty()) return false;
  for (const auto& [id, response] : transport_.wait_for_completions()) {
    const auto node = outstanding_tasks_.extract(id);
    outstanding_cost_ -= get_cost(node.mapped());
    std::visit([&, &response = response](const auto& task) { handle_response(task, response); },
               node.mapped());
  }
  return true;
}

TreeUsage TreeQuery::take_usage() {
  TreeUsage report = usage_.take_usage();
  if (query_.grouping == UsageGrouping::kNone) report.rows.clear();
  if (query_.grouping != UsageGrouping::kDirectory) return report;
  for (UsageRow& row : report.rows)
    row.path = row.path.empty() ? normalized_path_ : join_path(normalized_path_, row.path);
  return report;
}

size_t TreeQuery::get_cost(const Task& task) {
  if (const auto* batch = std::get_if<BatchTask>(&task))
    return 1 + batch->lookups.size() / kBatchedLookupsPerCost;
  return std::holds_alternative<SliceTask>(task) ? 0 : 1;
}

void TreeQuery::queue_entry_task(Task task) {
  queued_cost_ += get_cost(task);
  entry_tasks_.push_back(std::move(task));
}

void TreeQuery::submit_tasks() {
  if (queued_cost_ < kMaxQueuedCost) {
    for (auto& [shard, queue] : shard_queues_) submit_slices(queue);
  }
  // A directory is removed after everything below it.
  if (outstanding_tasks_.empty() && entry_tasks_.empty() && !directory_removals_.empty()) {
    const auto deepest = directory_removals_.extract(--directory_removals_.end());
    for (Task& task : deepest.mapped()) queue_entry_task(std::move(task));
  }
  for (; !entry_tasks_.empty() && outstanding_cost_ < kMaxOutstandingCost;
       entry_tasks_.pop_back()) {
    const size_t cost = get_cost(entry_tasks_.back());
    queued_cost_ -= cost;
    outstanding_cost_ += cost;
    submit_task(std::move(entry_tasks_.back()));
  }
}

void TreeQuery::submit_slices(ShardQueue& queue) {
  while (!queue.tasks.empty() && queue.outstanding_count < kMaxSliceCountPerShard) {
    SliceTask task = std::move(queue.tasks.back());
    queue.tasks.pop_back();
    const uint64_t width = task.last_hash - task.first_hash;
    if (++queue.outstanding_count < kMaxSliceCountPerShard && queue.tasks.empty() &&
        task.first_hash > 0 && width >= kMinDividedWidth) {
      queue.tasks.push_back(task);
      task.last_hash = task.first_hash + width / 2;
      queue.tasks.back().first_hash = task.last_hash + 1;
    }
    submit_task(std::move(task));
  }
}

void TreeQuery::submit_task(Task task) {
  transport_.submit_request(
      ++last_task_id_,
      std::visit([this](const auto& body) { return this->make_request(body); }, task));
  outstanding_tasks_.emplace(last_task_id_, std::move(task));
}

Request TreeQuery::make_request(const StartTask& /*task*/) const {
  return {.location = {{}, path_},
          .flags = kIsTreeQuery | (query_.needs_times() ? 0U : kSkipDirectoryTimes)};
}

Request TreeQuery::make_request(const SliceTask& task) const {
  const QueryDirectory& directory = *task.directory;
  const bool sums_each_subdirectory =
      query_.grouping == UsageGrouping::kDirectory && directory.is_top();
  return {
      .operation = Operation::kReaddir,
      .location = {directory.handle, {}},
      .destination = *directory.guard_base,
      .flags = kIsTreeQuery,
      .value = encode(ScanSlice{query_, directory.guard, task.last_hash, sums_each_subdirectory}),
      .cookie = task.first_hash};
}

Request TreeQuery::make_request(const LookupTask& task) const {
  return {.location = {task.entry.handle, {}},
          .flags = task.entry.may_match && query_.needs_times() ? 0U : kSkipDirectoryTimes};
}

Request TreeQuery::make_request(const BatchTask& task) {
  std::vector<std::string_view> handles;
  handles.reserve(task.lookups.size());
  for (const LookupTask& lookup : task.lookups) handles.push_back(lookup.entry.handle);
  return {.location = {task.lookups.front().entry.handle, {}},
          .flags = kIsTreeQuery,
          .value = encode(handles)};
}

Request TreeQuery::make_request(const RemovalTask& task) const {
  Request request{
      .operation = S_ISDIR(task.attributes.mode) ? Operation::kRmdir : Operation::kUnlink,
      .location = {{}, task.name},
      .flags = kIsTreeQuery};
  RemovalCondition removal{task.attributes.inode_number, query_.condition};
  if (task.directory) {
    request.location.base = task.directory->handle;
    request.destination = *task.directory->guard_base;
    removal.guard = task.directory->guard;
    if (!task.directory->is_guarded_from_top()) removal.guard.top_inode_number = top_inode_number_;
  }
  request.value = encode(removal);
  return request;
}

void TreeQuery::handle_response(const StartTask& /*task*/, const Response& response) {
  if (response.error != 0) return report_error(normalized_path_, response.error);
  query_.now_ns = decode<Nanoseconds>(response.value);
  if (older_than_ns_) query_.condition.modified_before_ns = query_.now_ns - *older_than_ns_;
  const Attributes& attributes = response.attributes;
  top_inode_number_ = attributes.inode_number;
  const auto top = std::make_shared<QueryDirectory>(path_, response);
  if (S_ISDIR(attributes.mode)) {
    shard_queues_[0].tasks.push_back({top});
    if (query_.grouping || removes_matches_) return;
  }
  uint64_t step_count = 0;
  if (!glob_.matches_name(get_final_name(normalized_path_), step_count) ||
      !query_.condition.matches_attributes(attributes)) {
    return;
  }
  if (query_.grouping) return count_inode(*top, {}, attributes);
  if (removes_matches_) return queue_removal({nullptr, path_, attributes});
  observer_.on_match(normalized_path_, attributes);
}

void TreeQuery::handle_response(const SliceTask& task, const Response& response) {
  --shard_queues_[task.shard].outstanding_count;
  if (response.error != 0) return handle_slice_error(*task.directory, response.error);
  const SliceReader slice(response.value);
  const SliceResult& result = slice.get_result();
  examined_count_ += result.examined_count;
  handle_matches(task.directory, slice);
  handle_sums(*task.directory, slice);
  for (size_t index = 1; index <= result.directories.size(); ++index) {
    if (const int error = slice.get_directory(index).error) {
      const std::string path = task.directory->build_prefix() + slice.build_relative_path(index);
      report_error(std::string(trim_trailing_slashes(path)), error);
    }
  }
  queue_unfinished_parts(task.directory, slice);
}

// A directory that has been removed or renamed is skipped.
void TreeQuery::handle_slice_error(const QueryDirectory& directory, int error) {
  if (error == ESTALE && is_snapshot_handle(directory.handle)) {
    report_lost_top();
  } else if (error != ESTALE && error != ENOENT) {
    report_error(directory.path.build_string(), error);
  } else if (error == ENOENT && directory.is_guarded_from_top()) {
    report_lost_top();
  }
}

// The top has been renamed, or its snapshot deleted.
void TreeQuery::report_lost_top() {
  if (!std::exchange(has_reported_top_, true)) report_error(normalized_path_, ENOENT);
}

void TreeQuery::handle_matches(const Directory& directory, const SliceReader& slice) {
  if (slice.get_result().matches.empty()) return;
  std::string path = query_.grouping || removes_matches_ ? "" : directory->build_prefix();
  const size_t prefix_size = path.size();
  std::optional<uint32_t> index;
  size_t directory_size = 0;
  Directory parent;
  slice.visit_matches(
      has_match_attributes(query_), [&](const SliceMatch& match, const Attributes& attributes) {
        if (std::exchange(index, match.directory_index) != match.directory_index) {
          path.resize(prefix_size);
          slice.append_relative_path(match.directory_index, path);
          directory_size = path.size();
          parent = !removes_matches_ || match.directory_index == 0
                       ? directory
                       : std::make_shared<QueryDirectory>(
                             *directory, path, slice.get_directory(match.directory_index).handle);
        }
        if (query_.grouping) return count_inode(*directory, path, attributes);
        if (removes_matches_) return queue_removal({parent, std::string(match.name), attributes});
        path.resize(directory_size);
        observer_.on_match(path.append(match.name), attributes);
      });
}

void TreeQuery::handle_sums(const QueryDirectory& directory, const SliceReader& slice) {
  const bool has_indexes = query_.grouping == UsageGrouping::kDirectory && directory.is_top();
  for (const SliceSum& sum : slice.get_result().sums) {
    usage_.add_usage(
        make_row_key(directory, has_indexes ? slice.build_relative_path(sum.key) : "", sum.key),
        sum.usage);
  }
}

void TreeQuery::queue_unfinished_parts(const Directory& directory, const SliceReader& slice) {
  const SliceResult& result = slice.get_result();
  // The deepest remainder comes first, and must end on top of the stack.
  for (auto remainder = result.remainders.rbegin(); remainder != result.remainders.rend();
       ++remainder) {
    const uint32_t index = remainder->directory_index;
    shard_queues_[remainder->shard].tasks.push_back(
        {index == 0 ? directory
                    : std::make_shared<QueryDirectory>(*directory, slice.build_relative_path(index),
                                                       slice.get_directory(index).handle),
         remainder->first_hash, remainder->last_hash, remainder->shard});
  }
  absl::btree_map<ShardId, BatchTask> batches;
  for (const UnresolvedEntry& entry : result.unresolved_entries) {
    const uint32_t index = entry.directory_index;
    LookupTask lookup{directory, slice.build_relative_path(index),
                      index == 0 ? Handle() : slice.get_directory(index).handle, entry};
    if (!entry.is_batchable) {
      queue_entry_task(std::move(lookup));
      continue;
    }
    BatchTask& batch = batches[entry.shard];
    if (batch.lookups.size() == kMaxFileBatchSize) queue_entry_task(std::exchange(batch, {}));
    batch.lookups.push_back(std::move(lookup));
  }
  for (auto& [shard, batch] : batches) queue_entry_task(std::move(batch));
}

void TreeQuery::handle_response(const LookupTask& task, const Response& response) {
  const QueryDirectory& ancestor = *task.slice_directory;
  const std::string relative_path = task.relative_path + task.entry.name;
  if (response.error != 0 && response.error != ESTALE)
    report_error(ancestor.build_prefix() + relative_path, response.error);
  if (response.error == ESTALE && is_snapshot_handle(task.entry.handle)) report_lost_top();
  if (response.error != 0) return;
  if (S_ISDIR(response.attributes.mode)) {
    const auto directory =
        std::make_shared<QueryDirectory>(ancestor, relative_path + '/', response.handle);
    shard_queues_[task.entry.shard].tasks.push_back(
        {.directory = directory, .shard = task.entry.shard});
  }
  evaluate_entry(task, response.attributes);
}

// A single lookup waits for a lock or a move, and reports any other error.
void TreeQuery::handle_response(const BatchTask& task, const Response& response) {
  if (response.error == kOutcomeUnknown) return handle_response(task.lookups.front(), response);
  const auto files =
      response.error == 0 ? decode<FileAttributes>(response.value) : FileAttributes();
  for (size_t index = 0; index < task.lookups.size(); ++index) {
    const LookupTask& lookup = task.lookups[index];
    const auto file = index < files.size() ? files[index] : std::nullopt;
    if (!file) {
      queue_entry_task(lookup);
      continue;
    }
    Attributes attributes{decode_handle(lookup.entry.handle).value_or(InodeAddress{}).inode_number};
    copy_match_attributes(*file, attributes);
    evaluate_entry(lookup, attributes);
  }
}

void TreeQuery::evaluate_entry(const LookupTask& task, const Attributes& attributes) {
  if (attributes.link_count == 0 || !task.entry.may_match ||
      !query_.condition.matches_attributes(attributes))
    return;
  const QueryDirectory& ancestor = *task.slice_directory;
  if (query_.grouping) return count_inode(ancestor, task.relative_path, attributes);
  if (!removes_matches_)
    return observer_.on_match(ancestor.build_prefix() + task.relative_path + task.entry.name,
                              attributes);
  queue_removal(
      {task.relative_path.empty()
           ? task.slice_directory
           : std::make_shared<QueryDirectory>(ancestor, task.relative_path, task.directory_handle),
       task.entry.name, attributes});
}

void TreeQuery::queue_removal(RemovalTask task) {
  if (!S_ISDIR(task.attributes.mode)) return queue_entry_task(std::move(task));
  const uint64_t depth = task.directory->depth;
  directory_removals_[depth].emplace_back(std::move(task));
}

void TreeQuery::handle_response(const RemovalTask& task, const Response& response) {
  if (response.error == ENOENT && (!task.directory || task.directory->is_guarded_from_top()))
    return report_lost_top();
  if (is_skipped_removal(response.error)) return;
  const std::string path =
      task.directory ? task.directory->build_prefix() + task.name : normalized_path_;
  if (response.error != 0) return report_error(path, response.error);
  observer_.on_match(path, task.attributes);
}

UsageCollector::RowKey TreeQuery::make_row_key(const QueryDirectory& ancestor,
                                               std::string_view relative_path, uint64_t key) const {
  if (query_.grouping != UsageGrouping::kDirectory) return {key, {}};
  return {0, ancestor.is_top() ? std::string(relative_path.substr(0, relative_path.find('/')))
                               : ancestor.top_name};
}

void TreeQuery::count_inode(const QueryDirectory& ancestor, std::string_view relative_path,
                            const Attributes& attributes) {
  const uint64_t key =
      compute_usage_key(query_.grouping.value_or(UsageGrouping::kNone), attributes, query_.now_ns);
  usage_.add_inode(make_row_key(ancestor, relative_path, key), attributes);
}

void TreeQuery::report_error(const std::string& path, int error) {
  if (has_timed_out_) return;
  has_timed_out_ = error == kOutcomeUnknown;
  observer_.on_error(path, error);
}

TreeUsage measure_usage(BlockingClient& client, const Credentials& credentials,
                        const std::string& path, const EntryFilter& filter, UsageGrouping grouping,
                        std::function<void(const std::string& path, int error)> on_error) {
  TreeQuery query({client, credentials}, path, {filter}, grouping, {{}, std::move(on_error)});
  while (query.run_step())
    client.report_progress(fmt::format("examined {} entries", query.get_examined_count()));
  return query.take_usage();
}

}  // namespace canopy
