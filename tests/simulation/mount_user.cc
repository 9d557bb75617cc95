#include "simulation/mount_user.h"

#include "simulation/snapshot_inode_number.h"

namespace canopy::simulation {
namespace {

constexpr size_t kRecordSize = 16;

void require_appends(const std::string& path, const std::string& bytes,
                     const std::map<uint64_t, std::string>& expected) {
  for (const auto& [offset, record] : expected) {
    require_condition(offset < bytes.size() && bytes.substr(offset, record.size()) == record,
                      "{} has lost the append at offset={}", path, offset);
  }
}

std::string format_record(uint64_t number) { return fmt::format("{:0{}}", number, kRecordSize); }

}  // namespace

MountUser::MountUser(SimulatedCluster& cluster, uint64_t seed, const std::string& path,
                     MountEnvironment& environment)
    : cluster_(cluster),
      random_(seed),
      environment_(environment),
      client_(cluster.add_client()),
      tree_(cluster, random_.draw_seed(), path) {
  client_.omit_from_history();
  start_mount();
}

void MountUser::start_mount() {
  mounts_.push_back(std::make_unique<WritingMount>(cluster_, client_, client_.get_host(),
                                                   environment_.data,
                                                   MountEnvironment::kSessionTimeoutNs));
}

BlockingClient MountUser::make_client() {
  WritingMount& mount = *mounts_.back();
  return make_script_client(client_, mount.get_threads(), [&mount] { return mount.is_killed(); });
}

void MountUser::start_round(Nanoseconds duration_ns) {
  const int64_t count = random_.draw_between(1, 20);
  max_think_time_ns_ = random_.draw_element<Nanoseconds>({0, 2 * duration_ns / count});
  if (std::exchange(remaining_count_, count) == 0) start_steps();
}

void MountUser::start_steps() {
  const auto run_steps = [this] {
    BlockingClient client = make_client();
    for (; remaining_count_ > 0; --remaining_count_) {
      if (run_step(client)) continue;
      ++environment_.counts["fault.mount_crash"];
      kill_mount();
      start_mount();
      return start_steps();
    }
  };
  start_script(mounts_.back()->get_threads(), run_steps, environment_.failure);
}

bool MountUser::run_step(BlockingClient& client) {
  WritingMount& mount = *mounts_.back();
  mount.get_threads().sleep_for(random_.draw_between(0, max_think_time_ns_));
  if (mount.is_killed()) throw ScriptCancellation{};
  if (environment_.has_snapshot_operator) {
    // The first read of a snapshot comes early, so that most changes follow it.
    for (const auto& [name, snapshot] : environment_.snapshots) {
      if (read_snapshots_.insert(name).second) verify_snapshot(client, name);
    }
    if (random_.draw_percent(4)) verify_queries(client);
    if (!read_snapshots_.empty() && random_.draw_percent(3))
      verify_snapshot(client, random_.draw_element(environment_.snapshots).first);
  }
  session_ = mount.session.get_status().session;
  const std::map<std::string, uint64_t> files = tree_.list_files();
  const int choice = random_.draw_index(100);
  std::shared_ptr<WritingFile> file;
  if (choice < 12) {
    file = open_file(environment_.log_path, /*is_writable=*/true);
  } else if (choice < 17) {
    verify_contents(environment_.log_path, environment_.log_inode_number);
  } else if (choice < 35 || files.empty()) {
    const std::string path = tree_.draw_new_path();
    if (path.empty()) return true;
    Result<std::shared_ptr<WritingFile>> result = mount.create_file(path);
    require_condition(result.get_status().is_ok(), "the create of {} failed with error={}", path,
                      result.get_status().error);
    file = result.get_value();
    tree_.record_create(file->calls.get_attributes().inode_number);
  } else if (const auto& [path, inode_number] = random_.draw_element(files); choice < 43) {
    if (!tree_.is_sealed(inode_number)) file = open_file(path, /*is_writable=*/true);
  } else if (choice < 51) {
    verify_contents(path, inode_number);
  } else if (choice < 55) {
    tree_.toggle_seal(client);
  } else if (choice < 58) {
    tree_.verify_names(client);
  } else {
    tree_.change_names(client);
  }
  return file == nullptr || append_records(client, *file);
}

// The file can meanwhile be renamed, removed, restored or purged.
bool MountUser::append_records(BlockingClient& client, WritingFile& file) {
  const uint64_t inode_number = file.calls.get_attributes().inode_number;
  do {
    const std::string record = format_record(++environment_.record_count);
    Result<uint64_t> offset = file.append_bytes(record);
    if (!check_status(offset.get_status(), "append")) break;
    ++environment_.counts["call.append"];
    require_condition(environment_.appends[inode_number].emplace(offset.get_value(), record).second,
                      "two appends to inode={} have offset={}", inode_number, offset.get_value());
    while (random_.draw_percent(40)) tree_.change_names(client);
    if (random_.draw_percent(3)) return false;
  } while (random_.draw_percent(50));
  check_status(file.close_file(), "close");
  return true;
}

std::shared_ptr<WritingFile> MountUser::open_file(const std::string& path, bool is_writable) {
  Result<std::shared_ptr<WritingFile>> file = mounts_.back()->open_file({{}, path}, is_writable);
  return check_status(file.get_status(), "open of " + path) ? file.get_value() : nullptr;
}

bool MountUser::verify_contents(const std::string& path, uint64_t inode_number) {
  const std::map<uint64_t, std::string> expected = environment_.appends[inode_number];
  if (expected.empty()) return true;  // It may have no object.
  const std::shared_ptr<WritingFile> file = open_file(path, /*is_writable=*/false);
  if (file == nullptr) return false;
  Result<std::string> contents = file->read_contents();
  check_status(file->close_file(), "close");
  if (!check_status(contents.get_status(), "read of " + path)) return false;
  require_appends(path, contents.get_value(), expected);
  return true;
}

void MountUser::verify_queries(BlockingClient& client) {
  const std::string& path = tree_.get_top_path();
  Result<QueriedTree> tree = query_tree(client, path);
  require_condition(tree.get_status().is_ok(), "the query of {} failed with error={}", path,
                    tree.get_status().error);
  const Nanoseconds now_ns = cluster_.get_now_ns();
  require_condition(tree_.matches_state(tree.get_value(), now_ns, now_ns),
                    "the query of {} differs from the model", path);
  ++environment_.counts["query.compared_tree"];
}

void MountUser::verify_snapshot(BlockingClient& client, const std::string& name) {
  const ModeledSnapshot& snapshot = environment_.snapshots.at(name);
  while (!snapshot.is_deleted) {
    session_ = mounts_.back()->session.get_status().session;
    const Status status = compare_snapshot(client, name);
    const int error = status.error;
    if (snapshot.is_deleted && (error == ENOENT || error == ESTALE || error == EIO)) return;
    if (check_status(status, "read of snapshot " + name)) return;
  }
}

Status MountUser::compare_snapshot(BlockingClient& client, const std::string& name) {
  ModeledSnapshot& snapshot = environment_.snapshots.at(name);
  const std::string& top = tree_.get_top_path();
  const std::string snapshot_top = "/.snapshots/" + name + top;
  ASSIGN_OR_RETURN(tree, query_tree(client, snapshot_top));
  std::map<uint64_t, std::string> files{{environment_.log_inode_number, environment_.log_path}};
  for (auto& [path, attributes] : tree) {
    attributes.inode_number = find_live_inode_number(snapshot.number, attributes.inode_number);
    if (S_ISREG(attributes.mode)) files[attributes.inode_number] = top + path;
  }
  require_condition(tree_.matches_state(tree, snapshot.start_ns, snapshot.end_ns),
                    "{} is no state of the model during its creation", snapshot_top);
  ASSIGN_OR_RETURN(dump, dump_tree(client, random_, snapshot_top));
  require_condition(dump.size() == tree.size() + 1 &&
                        snapshot.first_dumps.try_emplace(top, dump).first->second == dump,
                    "the listing of {} has changed, or differs from a query", snapshot_top);
  for (const auto& [inode_number, path] : files)
    RETURN_IF_ERROR(compare_snapshot_file(name, path, inode_number));
  ++environment_.counts["snapshot.read_tree"];
  return {};
}

Status MountUser::compare_snapshot_file(const std::string& name, const std::string& path,
                                        uint64_t inode_number) {
  ModeledSnapshot& snapshot = environment_.snapshots.at(name);
  const std::string snapshot_path = "/.snapshots/" + name + path;
  ASSIGN_OR_RETURN(file, mounts_.back()->open_file({{}, snapshot_path}, /*is_writable=*/false));
  Result<std::string> contents = file->read_contents();
  const Status close_status = file->close_file();
  RETURN_IF_ERROR(contents.get_status());
  const std::string& bytes = contents.get_value();
  require_appends(snapshot_path, bytes, snapshot.appends[inode_number]);
  for (size_t offset = 0; offset < bytes.size(); offset += kRecordSize) {
    require_condition(bytes.substr(offset, kRecordSize) <= format_record(snapshot.record_count),
                      "{} has an append after record_count={}: {}", snapshot_path,
                      snapshot.record_count, bytes);
  }
  const std::string& first = snapshot.first_contents.try_emplace(path, bytes).first->second;
  require_condition(bytes == first, "the contents of {} have changed from \"{}\" to \"{}\"",
                    snapshot_path, first, bytes);
  ++environment_.counts["snapshot.read_file"];
  return close_status;
}

bool MountUser::check_status(Status status, std::string_view call) {
  if (status.is_ok()) return true;
  WritingMount& mount = *mounts_.back();
  if (mount.is_killed()) throw ScriptCancellation{};
  Result<bool> has_ended = mount.has_session_ended(mount, session_);
  require_condition(status.error == EIO && has_ended.get_status().is_ok() && has_ended.get_value(),
                    "the {} failed with error={} in session={}", call, status.error, session_);
  ++environment_.counts["call.ended_session"];
  return false;
}

void MountUser::start_verification() {
  remaining_count_ = 1;
  const auto verify_all = [this] {
    BlockingClient client = make_client();
    tree_.verify_names(client);
    tree_.verify_quotas(client);
    for (const auto& [name, snapshot] : environment_.snapshots) verify_snapshot(client, name);
    std::map<std::string, uint64_t> files = tree_.list_files();
    files[environment_.log_path] = environment_.log_inode_number;
    for (const auto& [path, inode_number] : files) {
      do {
        session_ = mounts_.back()->session.get_status().session;
      } while (!verify_contents(path, inode_number));
    }
    remaining_count_ = 0;
  };
  start_script(mounts_.back()->get_threads(), verify_all, environment_.failure);
}

}  // namespace canopy::simulation
