#include "simulation/snapshot_workload.h"

#include "client/snapshots.h"
#include "model/record.h"
#include "simulation/cluster_checks.h"
#include "transaction/directory_time.h"

namespace canopy::simulation {
namespace {

constexpr std::array kNames{"a", "b", "c", "d"};
constexpr int kWriterCount = 4;

Result<Response> execute_read(BlockingClient& client, Request request) {
  Response response = client.execute_request(std::move(request));
  if (response.error != 0) return Status{response.error};
  return response;
}

Result<std::string> describe_inode(BlockingClient& client, const Location& location,
                                   const Handle& handle, const Attributes& attributes) {
  const std::optional<SnapshotHandle> snapshot = split_snapshot_handle(handle);
  const uint64_t expected_number =
      snapshot ? make_snapshot_inode_number(snapshot->number, snapshot->inode_number)
               : decode_handle(handle)->inode_number;
  require_condition(expected_number == attributes.inode_number, "a handle is not that of inode={}",
                    attributes.inode_number);
  std::string text =
      fmt::format("inode={} mode={:o} links={} size={} mtime={} ctime={}",
                  snapshot ? snapshot->inode_number : attributes.inode_number, attributes.mode,
                  attributes.link_count, attributes.size, attributes.mtime_ns, attributes.ctime_ns);
  if (S_ISLNK(attributes.mode)) {
    ASSIGN_OR_RETURN(target, execute_read(client, {Operation::kReadlink, location}));
    return text + " target=" + target.value;
  }
  if (attributes.mode % 2 == 0) return text;  // Saves most requests.
  ASSIGN_OR_RETURN(names, execute_read(client, {Operation::kListXattr, location}));
  if (names.value.empty()) return text;
  ASSIGN_OR_RETURN(xattr,
                   execute_read(client, {.operation = Operation::kGetXattr,
                                         .location = location,
                                         .name = names.value.substr(0, names.value.size() - 1)}));
  return fmt::format("{} xattr_size={}", text, xattr.value.size());
}

// Reads by path or by handle, in pages of a random size.
Status dump_directory(BlockingClient& client, Random& random, const Location& location,
                      const std::string& prefix, TreeDump& dump) {
  Request request{.operation = Operation::kReaddir,
                  .location = location,
                  .flags = kWithAttributes,
                  .limit = random.draw_element({0U, 0U, 3U})};
  do {
    ASSIGN_OR_RETURN(page, execute_read(client, request));
    for (const DirectoryEntry& entry : page.entries) {
      if (!entry.attributes) return {ESTALE};
      const Location child =
          random.draw_percent(50)
              ? Location{entry.handle, ""}
              : Location{location.base,
                         location.path + (location.path.empty() ? "" : "/") + entry.name};
      ASSIGN_OR_RETURN(text, describe_inode(client, child, entry.handle, *entry.attributes));
      const std::string path = prefix + "/" + entry.name;
      require_condition(dump.emplace(path, std::move(text)).second, "{} is listed twice", path);
      if (S_ISDIR(entry.file_type))
        RETURN_IF_ERROR(dump_directory(client, random, child, path, dump));
    }
    request.cookie = page.next_cookie;
  } while (request.cookie != 0);
  return {};
}

std::string format_dump(const TreeDump& dump) {
  std::string text;
  for (const auto& [path, description] : dump) text += fmt::format("\n  {}: {}", path, description);
  return text;
}

// The number of files of a writer that `is_counter`, which must be its first ones.
size_t count_numbered_files(const TreeDump& dump) {
  for (size_t index = 0; index + 1 < dump.size(); ++index) {
    require_condition(dump.contains(fmt::format("/{}", index)), "a snapshot lacks the file {}:{}",
                      index, format_dump(dump));
  }
  return dump.size() - 1;
}

}  // namespace

Result<TreeDump> dump_tree(BlockingClient& client, Random& random, const std::string& path) {
  ASSIGN_OR_RETURN(top, execute_read(client, make_stat(path)));
  ASSIGN_OR_RETURN(text, describe_inode(client, {{}, path}, top.handle, top.attributes));
  TreeDump dump{{"/", std::move(text)}};
  RETURN_IF_ERROR(dump_directory(client, random, {{}, path}, "", dump));
  return dump;
}

SnapshotWorkload::SnapshotWorkload(SimulatedCluster& cluster, uint64_t seed)
    : cluster_(cluster), random_(seed) {
  BlockingClient client = cluster.get_client().make_blocking_client();
  const auto make_directory = [&](const std::string& path) {
    const Response response = client.execute_request(make_mkdir(path));
    require_condition(response.error == 0, "mkdir {} failed with error={}", path, response.error);
    return std::string(get_handle_placement(response.handle));
  };
  for (int index = 0; index < kWriterCount; ++index) {
    Writer& writer = writers_.emplace_back(
        Writer{fmt::format("{}/writer{}", kUncheckedDirectory, index), make_client(), index == 0});
    const std::string placement = make_directory(writer.path);
    for (int name = 0; name < 8; ++name)
      start_move(placement,
                 writer.is_counter ? std::to_string(name) : kNames[name % kNames.size()]);
    writer.states.push_back(dump_tree(client, random_, writer.path).get_value());
  }
}

SnapshotWorkload::~SnapshotWorkload() {
  is_cancelled_ = true;
  threads_.finish_threads();
}

BlockingClient SnapshotWorkload::make_client() {
  return make_script_client(cluster_.add_client(), threads_, [this] { return is_cancelled_; });
}

void SnapshotWorkload::start_round(Nanoseconds duration_ns) {
  think_time_ns_ = duration_ns / 16;
  for (Writer& writer : writers_) {
    start_steps(writer.remaining_count, random_.draw_between(4, 16),
                [this, &writer] { run_writer_step(writer); });
  }
  start_steps(remaining_operator_count_, random_.draw_between(1, 6),
              [this] { run_operator_step(); });
  start_steps(remaining_reader_count_, random_.draw_between(0, 6), [this] { run_reader_step(); });
}

void SnapshotWorkload::start_steps(int64_t& remaining_count, int64_t count,
                                   std::function<void()> run_step) {
  if (count == 0 || std::exchange(remaining_count, count) > 0) return;
  const auto run_steps = [&remaining_count, run_step = std::move(run_step)] {
    for (; remaining_count > 0; --remaining_count) run_step();
  };
  start_script(threads_, run_steps, failure_);
}

bool SnapshotWorkload::is_idle() const {
  if (!failure_.empty()) throw SimulationFailure(failure_);
  return remaining_operator_count_ + remaining_reader_count_ + outstanding_move_count_ == 0 &&
         std::ranges::all_of(writers_,
                             [](const Writer& writer) { return writer.remaining_count == 0; });
}

Request SnapshotWorkload::draw_change(const Writer& writer) {
  if (writer.is_counter) return make_create(fmt::format("{}/{}", writer.path, writer.calls.size()));
  const TreeDump& state = writer.states.back();
  std::vector<std::string> directories{""};
  for (const auto& [path, text] : state) {
    if (path != "/" && path.size() < 6 && text.find(" mode=40") != std::string::npos)
      directories.push_back(path);
  }
  const std::string any = fmt::format("{}{}/{}", writer.path, random_.draw_element(directories),
                                      random_.draw_element(kNames));
  const std::string& name = random_.draw_element(state).first;
  if (name == "/") return random_.draw_percent(50) ? make_mkdir(any) : make_create(any);
  const std::string existing = writer.path + name;
  switch (random_.draw_index(14)) {
    case 0:
      return make_mkdir(any);
    case 1:
    case 2:
      return make_create(any);
    case 3:
      return make_symlink("target", any);
    case 4:
    case 5:
      return make_link(existing, any);
    case 6:
      return make_unlink(existing);
    case 7:
      return make_rmdir(existing);
    case 8:
      return make_chmod(existing, 0700 + random_.draw_index(64U));
    case 9:
      return make_set_xattr(existing, random_.draw_index(300));
    case 10:
      return make_rename(existing, any, kExchange);
    default:
      return make_rename(existing, any);
  }
}

void SnapshotWorkload::run_writer_step(Writer& writer) {
  // The writers start with the operator's calls, so that cuts meet their transactions.
  if (random_.draw_percent(25))
    threads_.sleep_for(4 * think_time_ns_ - cluster_.get_now_ns() % (4 * think_time_ns_));
  const Request request = draw_change(writer);
  writer.calls.push_back({cluster_.get_now_ns()});
  const Response response = writer.client.execute_request(request);
  writer.calls.back().end_ns = cluster_.get_now_ns();
  require_condition(
      response.error != kOutcomeUnknown && (response.error == 0 || !writer.is_counter),
      "a change of {} failed with error={}", request.location.path, response.error);
  if (response.error != 0) return writer.calls.pop_back();
  if (!response.handle.empty() && random_.draw_percent(writer.is_counter ? 10 : 50)) {
    const std::string key = decode_handle(response.handle)->key;
    const std::string_view placement = get_handle_placement(response.handle);
    start_move(
        placement.empty() ? get_placement(key) : placement,
        writer.is_counter ? std::to_string(writer.calls.size() + 1) : random_.draw_element(kNames));
  }
  if (writer.is_counter) return;
  Result<TreeDump> state = dump_tree(writer.client, random_, writer.path);
  require_condition(state.get_status().is_ok(), "the read of {} failed with error={}", writer.path,
                    state.get_status().error);
  writer.states.push_back(std::move(state.get_value()));
}

// Moves the slot of `name`, or a half of the directory's range.
void SnapshotWorkload::start_move(std::string_view placement, std::string_view name) {
  const uint32_t hash32 = get_hash32(hash_name(name));
  const KeyRange range = random_.draw_percent(70) ? get_prefix_range(make_slot(placement, hash32))
                         : random_.draw_percent(50)
                             ? make_slice_range(placement, hash32, kSlotCount)
                             : make_slice_range(placement, 0, hash32);
  const auto shard_count = static_cast<ShardId>(cluster_.get_cluster_map().shards.size());
  const MoveRange move{range, random_.draw_index(shard_count)};
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    ++outstanding_move_count_;
    cluster_.get_client().submit_admin_request(
        shard, move, [this](const AdminReply&) { --outstanding_move_count_; });
  }
}

void SnapshotWorkload::run_operator_step() {
  threads_.sleep_for(4 * think_time_ns_ - cluster_.get_now_ns() % (4 * think_time_ns_));
  if (!snapshots_.empty() && random_.draw_percent(30)) {
    auto& [name, snapshot] = random_.draw_element(snapshots_);
    if (!std::exchange(snapshot.is_deleted, true)) delete_snapshot(operator_client_, name);
    return;
  }
  if (random_.draw_percent(10)) {
    const KeyRange range = get_prefix_range(round_down_to_boundary(get_snapshot_catalog_key()));
    const auto shard_count = static_cast<ShardId>(cluster_.get_cluster_map().shards.size());
    cluster_.get_scheduler().schedule_after(random_.draw_between(0, 10 * kMillisecond),
                                            [this, range, shard = random_.draw_index(shard_count)] {
                                              cluster_.start_move(range, shard);
                                            });
  }
  const std::string name = fmt::format("s{}", counts_["snapshot.requested"]++);
  const Nanoseconds start_ns = cluster_.get_now_ns();
  try {
    create_snapshot(operator_client_, name);
    snapshots_[name] = {{start_ns, cluster_.get_now_ns()},
                        std::vector<std::vector<TreeDump>>(writers_.size())};
  } catch (const SnapshotError& error) {
    require_condition(error.get_error() == EAGAIN || error.get_error() == ENOSPC, "{}",
                      error.what());
    ++counts_["snapshot.refused"];
  }
}

void SnapshotWorkload::run_reader_step() {
  threads_.sleep_for(random_.draw_between(0, 4 * think_time_ns_));
  if (snapshots_.empty()) return;
  read_cut(reader_client_, random_.draw_element(snapshots_).first,
           random_.draw_index(writers_.size()));
}

void SnapshotWorkload::read_cut(BlockingClient& client, const std::string& name,
                                size_t writer_index) {
  TakenSnapshot& snapshot = snapshots_.at(name);
  const std::string path = fmt::format("/.snapshots/{}{}", name, writers_[writer_index].path);
  Result<TreeDump> dump = dump_tree(client, random_, path);
  const int error = dump.get_status().error;
  if (snapshot.is_deleted && (error == ENOENT || error == ESTALE)) return;
  require_condition(error == 0, "the read of {} failed with error={}", path, error);
  ++counts_["snapshot.read_tree"];
  snapshot.reads[writer_index].push_back(std::move(dump.get_value()));
}

// The cut follows the start of each call that it includes, and precedes the end of the others.
void SnapshotWorkload::check_shard_dumps(const std::string& name,
                                         const TakenSnapshot& snapshot) const {
  Interval cut = snapshot.creation;
  for (size_t index = 0; index < writers_.size(); ++index) {
    const Writer& writer = writers_[index];
    if (snapshot.reads[index].empty()) continue;
    const TreeDump& dump = snapshot.reads[index].front();
    for (const TreeDump& other : snapshot.reads[index]) {
      require_condition(other == dump, "{} in {} has changed from{}\nto{}", writer.path, name,
                        format_dump(dump), format_dump(other));
    }
    size_t first_count = writer.is_counter
                             ? count_numbered_files(dump)
                             : std::ranges::find(writer.states, dump) - writer.states.begin();
    if (first_count > writer.calls.size()) {
      const size_t count = std::ranges::count_if(writer.calls, [&](const Interval& call) {
        return call.start_ns < snapshot.creation.end_ns;
      });
      throw SimulationFailure(
          fmt::format("{} in {} is no state that it has had:{}\nexpected about{}", writer.path,
                      name, format_dump(dump), format_dump(writer.states[count])));
    }
    size_t last_count = first_count;  // Some calls change nothing.
    while (last_count + 1 < writer.states.size() && writer.states[last_count + 1] == dump)
      ++last_count;
    if (first_count > 0)
      cut.start_ns = std::max(cut.start_ns, writer.calls[first_count - 1].start_ns);
    if (last_count < writer.calls.size())
      cut.end_ns = std::min(cut.end_ns, writer.calls[last_count].end_ns);
    require_condition(cut.start_ns <= cut.end_ns,
                      "{} is no cut in real-time order: with {} calls in {}, it is {} ns too late",
                      name, first_count, writer.path, cut.start_ns - cut.end_ns);
  }
}

void SnapshotWorkload::finish_workload(TracePointCounts& counts) {
  BlockingClient client = cluster_.get_client().make_blocking_client();
  cluster_.run_for(random_.draw_between(0, 5 * kSecond));  // For a sweep.
  for (const auto& [name, snapshot] : snapshots_) {
    if (!snapshot.is_deleted) {
      for (size_t index = 0; index < writers_.size(); ++index) read_cut(client, name, index);
      delete_snapshot(client, name);
    }
    check_shard_dumps(name, snapshot);
  }
  verify_freed_versions(cluster_);
  counts.merge(counts_);
}

void verify_freed_versions(SimulatedCluster& cluster) {
  const auto has_old_value = [&](ShardId shard, ServerId primary) {
    const StateStore& state = *cluster.find_server(primary)->find_replica_state(shard);
    bool has_history = false;
    state.scan_table(Table::kDirectoryTime, {}, [&](std::string_view, std::string_view value) {
      has_history = !decode_directory_time(value).history.empty();
      return !has_history;
    });
    return has_history || state.get_record_count(Table::kVersion) > 0;
  };
  const Nanoseconds end_ns = cluster.get_now_ns() + SimulatedCluster::kDefaultTimeout;
  for (ShardId shard = 0; shard < cluster.get_cluster_map().shards.size();) {
    wait_until_quiescent(cluster);
    if (!has_old_value(shard, cluster.get_cluster_map().shards[shard].primary)) {
      ++shard;
      continue;
    }
    require_condition(cluster.get_now_ns() < end_ns, "shard {} keeps values of deleted snapshots",
                      shard);
    cluster.run_for(kSecond / 2);
  }
}

}  // namespace canopy::simulation
