#include "bench/checker/trace_history.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "bench/checker/path_walk.h"

namespace canopy::checker {
namespace {

using enum TraceCall;

bool has_destination(TraceCall call) { return call == kLink || call == kRename; }

bool has_dot_component(std::string_view path) {
  while (!path.empty()) {
    const std::string_view name = take_component(path);
    if (name == "." || name == "..") return true;
  }
  return false;
}

// Doubles the times, so that an end sorts before a start in the same microsecond.
Interval make_interval(const HistoryRow& row, int64_t clock_skew_us) {
  const int64_t start = 2 * row.start_us + 1;
  if (row.result == kOutcomeUnknown) return {start, kNeverEnds};
  return {start, std::max(start, 2 * (row.end_us + clock_skew_us))};
}

// Stores the value of a successful call in `observation`. Returns false if it is malformed.
bool parse_value(TraceCall call, std::string_view value, Observation& observation) {
  Response& response = observation.call.response;
  if (call == kReadlink) response.value = value;
  if (call == kReaddir) {
    observation.fields = kEntryCount;
    return absl::SimpleAtoi({value.data(), value.size()}, &observation.entry_count);
  }
  if (call != kStat) return true;
  const std::optional<StatValue> status = parse_stat_value(value);
  if (!status) return false;
  const uint32_t type = status->type == 'd' ? S_IFDIR : status->type == 'l' ? S_IFLNK : S_IFREG;
  observation.fields = kBasicAttributes | kLinkCount;
  response.attributes = {.inode_number = status->inode_number,
                         .mode = type | status->permissions,
                         .link_count = status->link_count,
                         .size = status->size};
  return true;
}

}  // namespace

bool TraceHistory::CallSummary::may_read_entry_count() const {
  return call == kRmdir || call == kRename ||
         (call == kReaddir && has_succeeded && has_exact_count);
}

bool TraceHistory::CallSummary::may_create_inode() const {
  return may_write && (call == kCreate || call == kMkdir || call == kSymlink);
}

bool TraceHistory::CallSummary::may_insert_entry() const {
  return may_create_inode() || (may_write && has_destination(call));
}

bool TraceHistory::CallSummary::may_remove_entry() const {
  return may_write && (call == kUnlink || call == kRmdir || call == kRename);
}

TraceHistory::TraceHistory(std::span<const TreeEntry> setup,
                           std::span<const TraceOperation> operations,
                           std::span<const HistoryRow> rows, const TraceCheckSettings& settings)
    : setup_(setup),
      operations_(operations),
      rows_(rows),
      uid_(settings.is_superuser ? 0 : 1),
      calls_(setup.size() + rows.size()) {
  for (uint32_t index = 0; index < calls_.size(); ++index) {
    const TraceOperation operation = get_operation(index);
    const HistoryRow& row = get_row(index);
    const int64_t setup_time = INT64_MIN / 2 + index;
    CallSummary& call = calls_[index];
    call.interval = index < setup.size() ? Interval{setup_time, setup_time}
                                         : make_interval(row, settings.clock_skew_us);
    call.path = paths_.add_path(operation.path);
    call.destination =
        has_destination(operation.call) ? paths_.add_path(operation.argument) : call.path;
    call.call = operation.call;
    call.has_succeeded = row.result == 0;
    call.may_write = is_write(call.call) && (call.has_succeeded || row.result == kOutcomeUnknown);
  }
  merge_aliases();
  summarize_classes();
  for (uint32_t index = 0; index < calls_.size(); ++index) {
    if (!has_indirect_path(index)) continue;
    paths_.merge_all_paths();
    summarize_classes();
    break;
  }
}

Variable TraceHistory::get_variable_count() const {
  return paths_.get_path_count() * static_cast<Variable>(VariableKind::kKindCount);
}

Footprint TraceHistory::get_footprint(uint32_t index) const {
  using enum VariableKind;
  const CallSummary& call = calls_[index];
  Footprint footprint;
  const auto add_read = [&](VariableKind kind, PathId path) {
    footprint.reads.push_back(get_variable(kind, path));
  };
  const auto add_write = [&](VariableKind kind, PathId path) {
    footprint.writes.push_back(get_variable(kind, path));
  };
  const auto add_path_reads = [&](PathId path) {
    for (; path != kRootPath; path = paths_.get_parent(path)) {
      add_read(kEntry, path);
      add_read(kAttributes, path);
    }
  };
  const auto add_entry_writes = [&](PathId path) {
    add_write(kEntry, path);
    const PathId directory = paths_.get_parent(path);
    if (get_inode_summary(directory).has_entry_count_reader) add_write(kEntryCount, directory);
  };
  add_read(kAttributes, kRootPath);
  add_path_reads(call.path);
  if (call.destination != call.path) add_path_reads(call.destination);
  const ClassSummary& inode = get_inode_summary(call.path);
  if (call.call == kStat && call.has_succeeded) {
    footprint.binding = get_variable(kAttributes, call.path);
    if (call.has_exact_count && inode.has_hard_link) add_read(kLinkCount, call.path);
  }
  if (get_inode_summary(call.destination).has_directory && call.may_read_entry_count()) {
    add_read(kEntryCount, call.destination);
  }
  if (!call.may_write) return footprint;
  if (call.may_insert_entry()) add_entry_writes(call.destination);
  if (call.may_remove_entry()) add_entry_writes(call.path);
  if (call.call == kTruncate || call.call == kChmod) {
    add_write(kAttributes, call.path);
  } else if (inode.has_hard_link) {
    add_write(kLinkCount, call.path);
  }
  return footprint;
}

const Observation& TraceHistory::get_observation(uint32_t index) const {
  const TraceOperation operation = get_operation(index);
  const HistoryRow& row = get_row(index);
  observation_.call.request = make_trace_request(operation);
  observation_.call.request.credentials.uid = uid_;
  observation_.call.response = {.error = row.result, .created = true};
  observation_.fields = 0;
  if (row.result == 0 && !parse_value(operation.call, row.value, observation_)) {
    throw TraceError("malformed value in the history: " + describe_observation(index));
  }
  if (!calls_[index].has_exact_count) observation_.fields &= kBasicAttributes;
  return observation_;
}

std::string TraceHistory::describe_observation(uint32_t index) const {
  const TraceOperation operation = get_operation(index);
  if (index < setup_.size()) return "setup: " + describe_operation(operation);
  const HistoryRow& row = get_row(index);
  std::string text =
      fmt::format("[{}, {}] operation {}, client {}: {} -> {}", row.start_us, row.end_us, row.index,
                  operation.client, describe_operation(operation), get_result_name(row.result));
  if (row.value != "-") append_escaped(text += ' ', row.value);
  return text;
}

FileSystemState TraceHistory::make_initial_state() const {
  return {uid_, 0, CheckSettings().root_permissions};
}

std::vector<CounterChange> TraceHistory::list_counter_changes() const {
  std::vector<CounterChange> changes;
  for (const CallSummary& call : calls_) add_counter_changes(call, changes);
  return changes;
}

std::optional<TraceHistory::CounterRead> TraceHistory::find_counter_read(uint32_t index) const {
  const CallSummary& call = calls_[index];
  if (call.has_succeeded && call.call == kReaddir) {
    return CounterRead{get_variable(VariableKind::kEntryCount, call.path),
                       get_observation(index).entry_count, true};
  }
  if (call.has_succeeded && call.call == kStat && get_inode_summary(call.path).has_hard_link) {
    const Attributes& attributes = get_observation(index).call.response.attributes;
    if (S_ISDIR(attributes.mode)) return std::nullopt;
    return CounterRead{get_variable(VariableKind::kLinkCount, call.path), attributes.link_count};
  }
  return std::nullopt;
}

TraceOperation TraceHistory::get_operation(uint32_t index) const {
  if (index >= setup_.size()) return operations_[get_row(index).index];
  return {.call = setup_[index].type == 'd' ? kMkdir : kCreate, .path = setup_[index].path};
}

const HistoryRow& TraceHistory::get_row(uint32_t index) const {
  static constexpr HistoryRow kSetupRow;
  return index < setup_.size() ? kSetupRow : rows_[index - setup_.size()];
}

void TraceHistory::merge_aliases() {
  absl::flat_hash_map<uint64_t, PathId> paths_by_number{{kRootInodeNumber, kRootPath}};
  for (uint32_t index = 0; index < calls_.size(); ++index) {
    const CallSummary& call = calls_[index];
    if (call.may_write) paths_.merge_inodes(call.path, call.destination);
    if (call.call != kStat) continue;
    if (const std::optional<StatValue> status = parse_stat_value(get_row(index).value)) {
      paths_.merge_inodes(
          call.path, paths_by_number.try_emplace(status->inode_number, call.path).first->second);
    }
  }
}

void TraceHistory::summarize_classes() {
  class_summaries_.assign(paths_.get_path_count(), {});
  class_summaries_[kRootPath] = {.inode_count = 1, .has_directory = true};
  for (const CallSummary& call : calls_) {
    if (call.may_read_entry_count()) {
      class_summaries_[paths_.get_inode_class(call.destination)].has_entry_count_reader = true;
    }
    if (!call.may_insert_entry()) continue;
    ++class_summaries_[paths_.get_entry_class(call.destination)].insertion_count;
    ClassSummary& inode = class_summaries_[paths_.get_inode_class(call.path)];
    inode.inode_count += call.may_create_inode();
    inode.has_directory |= call.call == kMkdir;
    inode.has_symlink |= call.call == kSymlink;
    inode.has_hard_link |= call.call == kLink;
  }
}

// Whether the call may follow a symlink, "." or "..", and so reach a path that it does not name.
bool TraceHistory::has_indirect_path(uint32_t index) const {
  const CallSummary& call = calls_[index];
  const bool follows_symlink =
      call.call == kReaddir || call.call == kTruncate || call.call == kChmod;
  const auto is_indirect = [&](std::string_view text, PathId path) {
    if (!follows_symlink && !text.ends_with('/')) path = paths_.get_parent(path);
    for (; path != kRootPath; path = paths_.get_parent(path)) {
      if (get_inode_summary(path).has_symlink) return true;
    }
    return has_dot_component(text);
  };
  const TraceOperation operation = get_operation(index);
  return is_indirect(operation.path, call.path) ||
         (has_destination(call.call) && is_indirect(operation.argument, call.destination));
}

const TraceHistory::ClassSummary& TraceHistory::get_inode_summary(PathId path) const {
  return class_summaries_[paths_.get_inode_class(path)];
}

Variable TraceHistory::get_variable(VariableKind kind, PathId path) const {
  const PathId path_class =
      kind == VariableKind::kEntry ? paths_.get_entry_class(path) : paths_.get_inode_class(path);
  return path_class * static_cast<Variable>(VariableKind::kKindCount) + static_cast<Variable>(kind);
}

// A counter is the sum over the inodes of a class. That sum is no lower bound for one of several
// inodes, so their increments count as uncertain.
void TraceHistory::add_counter_changes(const CallSummary& call,
                                       std::vector<CounterChange>& changes) const {
  const auto add_change = [&](VariableKind kind, PathId path, bool is_increment, bool is_certain) {
    if (is_increment && get_inode_summary(path).inode_count > 1) is_certain = false;
    changes.push_back(
        {get_variable(kind, path), is_increment, is_certain && call.has_succeeded, call.interval});
  };
  const bool has_hard_link = get_inode_summary(call.path).has_hard_link;
  const bool may_replace =
      call.call == kRename &&
      class_summaries_[paths_.get_entry_class(call.destination)].insertion_count > 1;
  if (call.may_insert_entry()) {
    add_change(VariableKind::kEntryCount, paths_.get_parent(call.destination), true, !may_replace);
  }
  if (call.may_remove_entry()) {
    // A rename onto a link of the same inode removes nothing.
    const bool may_be_same_inode = has_hard_link || paths_.get_entry_class(call.path) ==
                                                        paths_.get_entry_class(call.destination);
    add_change(VariableKind::kEntryCount, paths_.get_parent(call.path), false,
               !(may_replace && may_be_same_inode));
  }
  if (has_hard_link && call.may_insert_entry() != call.may_remove_entry()) {
    add_change(VariableKind::kLinkCount, call.path, call.may_insert_entry(), true);
  }
}

}  // namespace canopy::checker
