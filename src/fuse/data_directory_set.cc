#include "fuse/data_directory_set.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>

#include "io/configuration.h"
#include "io/random.h"

namespace canopy::fuse {
namespace {

namespace fs = std::filesystem;

// An index takes at most two bytes of an inode.
constexpr uint16_t kMaxIndex = (1 << 14) - 1;
constexpr size_t kMaxAddedCount = 1024;
// A fuller directory gets new files only if all are that full.
constexpr uint64_t kMinFreePercent = 5;
constexpr Nanoseconds kClockComparisonIntervalNs = 60 * kSecond;
// A slow reply can hide a difference.
constexpr int kMaxClockSampleCount = 3;

// Btrfs reports no inodes.
bool has_free_space(const struct statvfs& usage) {
  return usage.f_bavail * 100 >= usage.f_blocks * kMinFreePercent &&
         (usage.f_files == 0 || usage.f_favail >= usage.f_files / 100);
}

// One path cannot have the ids of two directories.
void check_path_unused(const std::map<uint16_t, fs::path>& recorded, uint16_t index,
                       const fs::path& canonical_path) {
  for (const auto& [other_index, other_path] : recorded) {
    std::error_code error;
    if (other_index == index || !fs::equivalent(other_path, canonical_path, error)) continue;
    throw ConfigurationError(fmt::format(
        "{} is the path of data directory {}, which is not there; mount its storage, rename its "
        "subdirectory after a restore, or first add the path to which it has moved",
        canonical_path.native(), other_index));
  }
}

// Also true if the storage's clock cannot be read.
bool detect_clock_difference(const DataDirectory& data,
                             absl::FunctionRef<Nanoseconds()> read_cluster_time) {
  for (int count = 0; count < kMaxClockSampleCount; ++count) {
    const Nanoseconds start_ns = read_cluster_time();
    Result<Nanoseconds> time_ns = data.read_storage_time();
    const Nanoseconds end_ns = read_cluster_time();
    if (!time_ns.get_status().is_ok()) return true;
    // The storage's time is that of its last tick.
    if (time_ns.get_value() < start_ns - 2 * kObjectClockTickNs ||
        time_ns.get_value() > end_ns + kObjectClockTickNs)
      return true;
    if (end_ns - start_ns <= kObjectClockTickNs) break;
  }
  return false;
}

}  // namespace

// The index is random, so that an old copy of the first directory does not lead to its reuse.
uint16_t DataDirectorySet::add_directory(const fs::path& path) {
  const fs::path parent = fs::canonical(path);
  const std::map<uint16_t, fs::path> recorded = first_.list_added_directories();
  const fs::path id_link = parent / first_.get_path().filename() / "id";
  const bool is_new = !fs::is_symlink(id_link);
  uint64_t index = 0;
  if (is_new) {
    if (recorded.size() >= kMaxAddedCount)
      throw ConfigurationError(fmt::format("at most {} directories can be added", kMaxAddedCount));
    while (index == 0 || recorded.contains(index)) index = generate_random_id() & kMaxIndex;
  } else {
    index = read_directory_id(id_link) - first_.get_id();
    if (index == 0 || index > kMaxIndex) {
      throw ConfigurationError(fmt::format(
          "{} exists, and is {}", id_link.parent_path().native(),
          index == 0 ? "the first data directory or a copy of it"
                     : "not an added directory of this cluster; remove it if it has no objects"));
    }
  }
  check_path_unused(recorded, index, parent);
  if (const auto previous = recorded.find(index); previous != recorded.end()) {
    const fs::path original = previous->second / first_.get_path().filename();
    if (fs::is_symlink(original / "id") &&
        read_directory_id(original / "id") == first_.get_id() + index &&
        !fs::equivalent(original, id_link.parent_path())) {
      throw ConfigurationError(
          fmt::format("{} is a copy of {}; to move it, unmount everywhere and rename the original",
                      id_link.parent_path().native(), original.native()));
    }
  }
  const bool has_subdirectory = fs::exists(fs::symlink_status(id_link.parent_path()));
  absl::Cleanup undo_creation = [&] {
    std::error_code error;
    // A concurrent addition can have created the link, with another index.
    if (is_new && fs::read_symlink(id_link, error) == std::to_string(first_.get_id() + index))
      unlink(id_link.c_str());
    if (!has_subdirectory) rmdir(id_link.parent_path().c_str());
  };
  const DataDirectory added(first_, index, parent, /*creates_subdirectory=*/is_new);
  if (check_storage_) check_storage_(added);
  std::move(undo_creation).Cancel();
  first_.record_added_directory(index, parent, /*replaces_path=*/!is_new);
  return index;
}

const DataDirectory& DataDirectorySet::open_directory(uint16_t index) {
  if (index == 0) return first_;
  if (const std::lock_guard lock(mutex_); added_.contains(index)) return *added_[index];
  const std::map<uint16_t, fs::path> recorded = first_.list_added_directories();
  if (!recorded.contains(index)) {
    throw ConfigurationError(
        fmt::format("{} has no record of data directory {}; repeat `canopy data-directory add`",
                    first_.get_path().native(), index));
  }
  auto added = std::make_unique<const DataDirectory>(first_, index, recorded.at(index),
                                                     /*creates_subdirectory=*/false);
  if (check_storage_) check_storage_(*added);
  const std::lock_guard lock(mutex_);
  return *added_.try_emplace(index, std::move(added)).first->second;
}

std::vector<const DataDirectory*> DataDirectorySet::open_directories() {
  std::vector<const DataDirectory*> directories{&first_};
  for (const auto& entry : first_.list_added_directories())
    directories.push_back(&open_directory(entry.first));
  return directories;
}

Result<const DataDirectory*> DataDirectorySet::find_directory(uint16_t index) {
  try {
    return &open_directory(index);
  } catch (const std::runtime_error& error) {
    log_failure(index, error);
    return Status{EIO};
  }
}

void DataDirectorySet::log_failure(uint16_t index, const std::exception& error) {
  if (const std::lock_guard lock(mutex_); !logged_indexes_.insert(index).second) return;
  spdlog::warn("cannot use data directory {}: {}", index, error.what());
}

std::optional<struct statvfs> DataDirectorySet::probe_directory(uint16_t index) {
  if (const std::lock_guard lock(mutex_); true) probed_index_ = index;
  Result<const DataDirectory*> directory = find_directory(index);
  if (!directory.get_status().is_ok() || !directory.get_value()->check_writable().is_ok())
    return std::nullopt;
  Result<struct statvfs> usage = directory.get_value()->read_usage();
  return usage.get_status().is_ok() ? std::optional(usage.get_value()) : std::nullopt;
}

// Weights by free space would send a whole burst to a new storage server.
void DataDirectorySet::probe_directories() {
  std::map<uint16_t, fs::path> recorded;
  if (const std::lock_guard lock(mutex_); true) probed_index_ = 0;
  try {
    recorded = first_.list_added_directories();
  } catch (const std::system_error& error) {
    return log_failure(0, error);
  }
  if (!recorded.empty()) recorded.emplace(0, first_.get_path());
  std::vector<uint16_t> selectable;
  std::map<uint16_t, uint64_t> free_bytes;
  uint64_t max_free_bytes = 0;
  bool are_added_writable = true;
  for (const auto& entry : recorded) {
    const std::optional<struct statvfs> usage = probe_directory(entry.first);
    are_added_writable &= usage || entry.first == 0;
    if (!usage) continue;
    if (has_free_space(*usage)) selectable.push_back(entry.first);
    free_bytes[entry.first] = usage->f_bavail * usage->f_frsize;
    max_free_bytes = std::max(max_free_bytes, free_bytes[entry.first]);
  }
  if (selectable.empty()) {
    for (const auto& [index, bytes] : free_bytes) {
      if (bytes >= max_free_bytes / 2) selectable.push_back(index);
    }
  }
  if (selectable.empty()) selectable.push_back(0);
  const std::lock_guard lock(mutex_);
  selectable_indexes_ = std::move(selectable);
  free_bytes_ = std::move(free_bytes);
  are_added_writable_ = are_added_writable;
  probed_index_.reset();
}

uint16_t DataDirectorySet::select_directory() const {
  const std::lock_guard lock(mutex_);
  if (selectable_indexes_.size() == 1) return selectable_indexes_.front();
  while (true) {
    const uint16_t index = selectable_indexes_[generate_random_id() % selectable_indexes_.size()];
    if (index != probed_index_) return index;
  }
}

bool DataDirectorySet::is_suitable(uint16_t index, uint64_t size) const {
  const std::lock_guard lock(mutex_);
  const auto has_room = [&](uint16_t candidate) {
    const auto entry = free_bytes_.find(candidate);
    return entry != free_bytes_.end() && entry->second >= size;
  };
  return std::ranges::count(selectable_indexes_, index) > 0 &&
         (has_room(index) || std::ranges::none_of(selectable_indexes_, has_room));
}

bool DataDirectorySet::are_added_directories_writable() const {
  const std::lock_guard lock(mutex_);
  return are_added_writable_;
}

// Other network file systems take an mtime from the clock of the writer's host.
bool DataDirectorySet::has_other_clock(const DataDirectory& data,
                                       absl::FunctionRef<Nanoseconds()> read_cluster_time) {
  if (data.get_storage_kind() != StorageKind::kNfs) return false;
  const Nanoseconds now_ns = read_cluster_time();
  std::unique_lock lock(mutex_);
  ClockComparison& last = clock_comparisons_[data.get_index()];
  if (std::abs(now_ns - last.time_ns) < kClockComparisonIntervalNs) return last.is_different;
  lock.unlock();
  const bool is_different = detect_clock_difference(data, read_cluster_time);
  lock.lock();
  last = {is_different, now_ns};
  return is_different;
}

Result<struct statvfs> DataDirectorySet::read_usage() const {
  std::map<dev_t, const DataDirectory*> others;
  if (const std::lock_guard lock(mutex_); true) {
    for (const auto& entry : added_) others.emplace(entry.second->get_device(), entry.second.get());
  }
  others.erase(first_.get_device());
  ASSIGN_OR_RETURN(total, first_.read_usage());
  // CephFS reports UINT64_MAX free inodes.
  const auto add_count = [](auto& sum, uint64_t count) { sum += std::min(count, ~sum); };
  for (const auto& entry : others) {
    Result<struct statvfs> result = entry.second->read_usage();
    if (!result.get_status().is_ok()) continue;
    const struct statvfs& usage = result.get_value();
    for (const auto count : {&statvfs::f_blocks, &statvfs::f_bfree, &statvfs::f_bavail})
      total.*count += usage.*count * usage.f_frsize / total.f_frsize;
    for (const auto count : {&statvfs::f_files, &statvfs::f_ffree, &statvfs::f_favail})
      add_count(total.*count, usage.*count);
  }
  return total;
}

}  // namespace canopy::fuse
