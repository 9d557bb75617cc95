#include "fuse/kernel/path_references.h"

#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>

#include "fuse/kernel/kernel_request.h"
#include "fuse/table_shrinking.h"

namespace canopy::fuse {
namespace {

// The checks of a reference become rarer with its age.
constexpr int kAgeToIntervalRatio = 4;
constexpr Nanoseconds kMaxCheckIntervalNs = 3600 * kSecond;

// What one process has of a mount.
struct ProcessFiles {
  absl::flat_hash_set<uint64_t> inode_numbers;     // Of its descriptors.
  absl::flat_hash_set<std::string> mounted_names;  // Escaped as in mountinfo.
};

// Returns 0 after a failure.
pid_t read_process_id(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Tgid:")) return std::atoi(&line[line.find(':') + 1]);
  }
  return 0;
}

// Sends no request to any file system.
ProcessFiles read_process_files(pid_t process, dev_t device) {
  ProcessFiles files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process), error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    struct statx state {};
    if (statx(AT_FDCWD, entry->path().c_str(), AT_STATX_DONT_SYNC, STATX_INO, &state) == 0 &&
        makedev(state.stx_dev_major, state.stx_dev_minor) == device)
      files.inode_numbers.insert(state.stx_ino);
  }
  // Some container runtimes mount /proc/self/fd/N, which needs no lookup, and then close it.
  const std::string own_device = fmt::format("{}:{}", major(device), minor(device));
  std::ifstream mount_table(fmt::format("/proc/{}/mountinfo", process));
  for (std::string line; std::getline(mount_table, line);) {
    std::string mount_id, mounted_device, root;  // NOLINT(readability-isolate-declaration)
    std::istringstream(line) >> mount_id >> mount_id >> mounted_device >> root;
    if (mounted_device != own_device) continue;
    root = root.substr(0, root.find("//deleted"));
    files.mounted_names.insert(root.substr(root.rfind('/') + 1));
  }
  return files;
}

std::string escape_name(const std::string& name) {
  return absl::StrReplaceAll(name,
                             {{" ", "\\040"}, {"\t", "\\011"}, {"\n", "\\012"}, {"\\", "\\134"}});
}

// Makes the kernel forget `node` with its last reference, instead of under memory pressure.
void invalidate_name(KernelConnection& connection, const EntryName& name, KernelNodeId node) {
  const KernelNodeId named_node = connection.nodes.find_named_node(name);
  if (name.parent == 0 || (named_node != node && named_node != 0) ||
      !connection.own_threads->begin_use())
    return;
  fuse_lowlevel_notify_inval_entry(connection.session, name.parent, name.name.data(),
                                   name.name.size());
  connection.own_threads->end_use();
}

}  // namespace

void PathReferences::record_lookup(KernelRequest& request, const EntryName& name,
                                   KernelNodeId node) {
  if (!request.use_prefetch([](PathPrefetch& prefetch) { return prefetch.may_retain_directory(); }))
    return;
  const std::optional<PathUse> use = find_path_use(request.get_thread());
  if (!use || request.is_from_mount_process()) return;
  const pid_t process = use == PathUse::kDescriptor ? read_process_id(request.get_thread()) : 0;
  OpenFileTable& files = request.file_system.files;
  Result<std::shared_ptr<OpenFile>> opened =
      files.open_file(request, request.nodes.get_inode_number(node));
  if (!opened.get_status().is_ok()) return;  // The file has just been removed.
  std::unique_lock lock(mutex_);
  Reference& reference = references_[node];
  const std::shared_ptr<OpenFile> previous = std::exchange(reference.file, opened.get_value());
  reference.name = name;
  reference.may_be_mounted |= use == PathUse::kMount;
  if (process != 0) reference.processes.insert(process);
  reference.lookup_ns = read_system_clock(CLOCK_MONOTONIC);
  // The descriptor does not exist yet.
  reference.next_check_ns = reference.lookup_ns + kPathReferenceCheckIntervalNs;
  lock.unlock();
  if (previous) std::ignore = files.close_file(request, previous);  // It repeats a failed release.
}

std::vector<KernelNodeId> PathReferences::update_due_references(
    const KernelConnection& connection) {
  const Nanoseconds now_ns = read_system_clock(CLOCK_MONOTONIC);
  std::vector<KernelNodeId> nodes;
  absl::flat_hash_map<pid_t, ProcessFiles> process_files;
  std::unique_lock lock(mutex_);
  for (const auto& [node, reference] : references_) {
    if (reference.next_check_ns > now_ns && connection.nodes.get_inode_number(node) != 0) continue;
    nodes.push_back(node);
    for (const pid_t process : reference.processes) process_files.try_emplace(process);
  }
  lock.unlock();
  for (auto& [process, files] : process_files)
    files = read_process_files(process, connection.device);
  lock.lock();
  for (const KernelNodeId node : nodes) {
    const auto entry = references_.find(node);
    if (entry == references_.end() || entry->second.next_check_ns > now_ns) continue;
    Reference& reference = entry->second;
    absl::erase_if(reference.processes, [&](pid_t process) {
      const ProcessFiles& files = process_files[process];
      reference.may_be_mounted |= files.mounted_names.contains(escape_name(reference.name.name));
      return !files.inode_numbers.contains(reference.file->get_inode_number());
    });
    reference.next_check_ns =
        now_ns +
        std::min((now_ns - reference.lookup_ns) / kAgeToIntervalRatio, kMaxCheckIntervalNs);
  }
  return nodes;
}

Status PathReferences::check_reference(KernelConnection& connection, Caller& caller,
                                       KernelNodeId node) {
  FileSystem& file_system = connection.file_system;
  std::unique_lock lock(mutex_);
  const auto entry = references_.find(node);
  if (entry == references_.end()) return {};
  const Reference reference = entry->second;
  if (connection.nodes.get_inode_number(node) == 0 || reference.file->is_lost() ||
      (!reference.may_be_mounted && reference.processes.empty())) {
    references_.erase(entry);
    shrink_sparse_table(references_);
    lock.unlock();
    return file_system.files.close_file(caller, reference.file);
  }
  lock.unlock();
  const uint64_t inode_number = reference.file->get_inode_number();
  Result<KnownInode> inode = file_system.inodes.find_inode(inode_number);
  if (!reference.may_be_mounted || !inode.get_status().is_ok()) return {};
  Result<Response> response = file_system.inodes.execute_with_handles(
      inode_number, inode.get_value().handle, [&](const Handle& handle) {
        return file_system.metadata.execute_request(caller, {.location = {handle, {}}});
      });
  const int error = response.get_status().error;
  if (error != 0 && error != ESTALE) return {error};
  if (error == 0 && response.get_value().attributes.link_count > 0) return {};
  invalidate_name(connection, reference.name, node);
  invalidate_name(connection, connection.nodes.get_name(node), node);
  return {};
}

Status PathReferences::check_references(KernelConnection& connection, Caller& caller) {
  std::vector<Caller::Subtask> subtasks;
  for (const KernelNodeId node : update_due_references(connection)) {
    subtasks.push_back({node, [this, &connection, node](Caller& worker) {
                          return check_reference(connection, worker, node);
                        }});
  }
  return caller.run_subtasks(std::move(subtasks));
}

}  // namespace canopy::fuse
