#include "fuse/kernel/path_references.h"

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <sstream>

#include "fuse/kernel/kernel_request.h"
#include "fuse/table_shrinking.h"

namespace canopy::fuse {
namespace {

// The checks of a reference become rarer with its age.
constexpr int kAgeToIntervalRatio = 4;
constexpr Nanoseconds kMaxCheckIntervalNs = 60 * kSecond;

// Of each PathUse. A reference keeps the descriptor of its object, once the file has been read.
size_t get_max_reference_count() {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? limit.rlim_cur / 16 : 0;
}

// Returns 0 after a failure.
pid_t read_process_id(pid_t thread) {
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with("Tgid:")) return std::atoi(&line[line.find(':') + 1]);
  }
  return 0;
}

// Ends early after a failure.
std::vector<std::filesystem::path> list_directory(const std::string& path) {
  std::vector<std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error))
    paths.push_back(entry->path());
  return paths;
}

// The inode numbers of the descriptors of `process` on `device`. Sends no request.
absl::flat_hash_set<uint64_t> list_descriptor_inodes(pid_t process, dev_t device) {
  absl::flat_hash_set<uint64_t> inode_numbers;
  for (const std::filesystem::path& path : list_directory(fmt::format("/proc/{}/fd", process))) {
    struct statx state {};
    if (statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_INO, &state) == 0 &&
        makedev(state.stx_dev_major, state.stx_dev_minor) == device)
      inode_numbers.insert(state.stx_ino);
  }
  return inode_numbers;
}

// The root fields of the mounts of `device`, in each mount namespace that has a process.
absl::flat_hash_set<std::string> list_mount_roots(dev_t device) {
  const std::string own_device = fmt::format("{}:{}", major(device), minor(device));
  absl::flat_hash_set<std::string> roots;
  absl::flat_hash_set<std::string> views;
  for (const std::filesystem::path& process : list_directory("/proc")) {
    std::error_code error;
    const std::string name_space = std::filesystem::read_symlink(process / "ns/mnt", error);
    // The table omits the mounts outside the root directory of its process.
    if (error || !views.insert(name_space + read_symlink(process / "root", error).native()).second)
      continue;
    std::ifstream mount_table(process / "mountinfo");
    for (std::string line; std::getline(mount_table, line);) {
      std::array<std::string, 4> fields;  // Two ids, the device and the root.
      std::istringstream(line) >> fields[0] >> fields[1] >> fields[2] >> fields[3];
      if (fields[2] == own_device) roots.insert(std::move(fields[3]));
    }
  }
  return roots;
}

// The files that are the root of a mount.
struct MountedFiles {
  bool contains(KernelNodeId node, const EntryName& name) const {
    return nodes.contains(node) || former_names.contains(name) ||
           former_names.contains(EntryName{0, name.name});
  }

  absl::flat_hash_set<KernelNodeId> nodes;
  // Of the dentries whose node is unknown. The parent is 0 if that is unknown too.
  absl::flat_hash_set<EntryName> former_names;
};

MountedFiles find_mounted_files(const KernelConnection& connection) {
  MountedFiles files;
  for (const std::string& root : list_mount_roots(connection.device)) {
    const size_t suffix_index = root.find("//deleted");
    const std::string path =
        absl::StrReplaceAll(root.substr(0, suffix_index),
                            {{"\\040", " "}, {"\\011", "\t"}, {"\\012", "\n"}, {"\\134", "\\"}});
    const std::vector<std::string> components = absl::StrSplit(path, '/', absl::SkipEmpty());
    EntryName name;
    KernelNodeId node = kRootNode;
    for (const std::string& component : components) {
      name = {node, component};
      node = connection.nodes.find_named_node(name);
    }
    if (node != 0 && suffix_index == std::string::npos) {
      files.nodes.insert(node);
    } else {
      files.former_names.insert(std::move(name));
    }
  }
  return files;
}

}  // namespace

void PathReferences::record_lookup(KernelRequest& request, const EntryName& name,
                                   KernelNodeId node) {
  if (!request.use_prefetch([](PathPrefetch& prefetch) { return prefetch.may_retain_directory(); }))
    return;
  const std::optional<PathUse> use = find_path_use(request.get_thread());
  if (!use || request.is_from_mount_process()) return;
  const pid_t process = read_process_id(request.get_thread());
  OpenFileTable& files = request.file_system.files;
  Result<std::shared_ptr<OpenFile>> opened =
      files.open_file(request, request.nodes.get_inode_number(node));
  if (!opened.get_status().is_ok()) return;  // The file has just been removed.
  std::shared_ptr<OpenFile> unused = opened.get_value();
  std::unique_lock lock(mutex_);
  size_t& count = use == PathUse::kMount ? mount_count_ : descriptor_count_;
  if (references_.contains(node) || count < get_max_reference_count()) {
    const auto [entry, is_new] = references_.try_emplace(node);
    Reference& reference = entry->second;
    if (is_new) reference.is_from_mount_call = use == PathUse::kMount;
    count += is_new;
    std::swap(reference.file, unused);
    reference.name = name;
    reference.processes.insert(process);
    reference.lookup_ns = read_system_clock(CLOCK_MONOTONIC);
    // The descriptor or mount does not exist yet.
    reference.next_check_ns = reference.lookup_ns + kPathReferenceCheckIntervalNs;
  }
  lock.unlock();
  if (unused) std::ignore = files.close_file(request, unused);  // It repeats a failed release.
}

std::vector<std::shared_ptr<OpenFile>> PathReferences::take_ended_references(
    const KernelConnection& connection) {
  const Nanoseconds now_ns = read_system_clock(CLOCK_MONOTONIC);
  std::vector<KernelNodeId> due_nodes;
  absl::flat_hash_map<pid_t, absl::flat_hash_set<uint64_t>> descriptor_inodes;
  std::unique_lock lock(mutex_);
  for (const auto& [node, reference] : references_) {
    if (reference.next_check_ns > now_ns) continue;
    due_nodes.push_back(node);
    for (const pid_t process : reference.processes) descriptor_inodes.try_emplace(process);
  }
  if (due_nodes.empty()) return {};
  lock.unlock();
  // In this order, a descriptor that becomes a mount is found in one of them.
  for (auto& [process, inode_numbers] : descriptor_inodes)
    inode_numbers = list_descriptor_inodes(process, connection.device);
  const MountedFiles mounted = find_mounted_files(connection);
  std::vector<std::shared_ptr<OpenFile>> ended_files;
  lock.lock();
  for (const KernelNodeId node : due_nodes) {
    Reference& reference = references_.at(node);
    if (reference.next_check_ns > now_ns) continue;  // It has been looked up again.
    absl::erase_if(reference.processes, [&](pid_t process) {
      return !descriptor_inodes[process].contains(reference.file->get_inode_number());
    });
    const EntryName latest_name = connection.nodes.get_name(node);
    if (mounted.nodes.contains(node)) reference.name = latest_name;
    if (connection.nodes.get_inode_number(node) != 0 && !reference.file->is_lost() &&
        (!reference.processes.empty() || mounted.contains(node, reference.name) ||
         mounted.contains(node, latest_name))) {
      reference.next_check_ns =
          now_ns +
          std::min((now_ns - reference.lookup_ns) / kAgeToIntervalRatio, kMaxCheckIntervalNs);
      continue;
    }
    --(reference.is_from_mount_call ? mount_count_ : descriptor_count_);
    ended_files.push_back(std::move(reference.file));
    references_.erase(node);
  }
  shrink_sparse_table(references_);
  return ended_files;
}

Status PathReferences::check_references(KernelConnection& connection, Caller& caller) {
  OpenFileTable& files = connection.file_system.files;
  std::vector<Caller::Subtask> subtasks;
  for (const std::shared_ptr<OpenFile>& file : take_ended_references(connection)) {
    subtasks.push_back({++close_count_,
                        [&files, file](Caller& worker) { return files.close_file(worker, file); }});
  }
  return caller.run_subtasks(std::move(subtasks));
}

}  // namespace canopy::fuse
