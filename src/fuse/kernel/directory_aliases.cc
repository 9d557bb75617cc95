#include "fuse/kernel/directory_aliases.h"

#include <algorithm>

namespace canopy::fuse {
namespace {

// An invalidation needs the kernel's lock on the old parent, which the waiting call itself may
// hold. After the timeout that call fails with ESTALE and unlocks, and the kernel retries it once.
constexpr std::chrono::milliseconds kFirstLookupTimeout{100};
constexpr std::chrono::milliseconds kRetriedLookupTimeout{5000};

}  // namespace

void DirectoryAliases::record_lookup(fuse_session* session, pid_t thread, const EntryName& name,
                                     fuse_ino_t directory) {
  std::unique_lock lock(mutex_);
  std::erase_if(invalidations_, [](const auto& entry) {
    return entry.completion.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
  });
  const auto known = names_.find(directory);
  const bool has_new_parent = known != names_.end() && known->second.first != name.first;
  if (has_new_parent) {
    auto invalidate_entry = [session, old = known->second] {
      fuse_lowlevel_notify_inval_entry(session, old.first, old.second.c_str(), old.second.size());
    };
    invalidations_.push_back(
        {directory, thread, std::async(std::launch::async, std::move(invalidate_entry))});
  }
  set_name(directory, name);
  // A retried call waits in its first lookup, before it can take the old parent's lock again.
  const auto pending =
      std::find_if(invalidations_.rbegin(), invalidations_.rend(), [&](const auto& entry) {
        return entry.directory == directory || (thread != 0 && entry.thread == thread);
      });
  if (pending == invalidations_.rend()) return;
  const std::shared_future<void> latest = pending->completion;
  lock.unlock();
  latest.wait_for(has_new_parent ? kFirstLookupTimeout : kRetriedLookupTimeout);
}

void DirectoryAliases::record_rename(const EntryName& source, const EntryName& destination,
                                     bool is_exchange) {
  const std::lock_guard lock(mutex_);
  const fuse_ino_t moved = erase_name(source);
  const fuse_ino_t replaced = erase_name(destination);
  if (moved != 0) set_name(moved, destination);
  if (replaced != 0 && is_exchange) set_name(replaced, source);
}

void DirectoryAliases::forget_directory(fuse_ino_t directory) {
  const std::lock_guard lock(mutex_);
  if (const auto known = names_.find(directory); known != names_.end()) erase_name(known->second);
}

void DirectoryAliases::set_name(fuse_ino_t directory, const EntryName& name) {
  if (const auto known = names_.find(directory); known != names_.end()) {
    if (known->second == name) return;
    erase_name(known->second);
  }
  erase_name(name);
  names_.emplace(directory, name);
  directories_.emplace(name, directory);
}

fuse_ino_t DirectoryAliases::erase_name(const EntryName& name) {
  const auto entry = directories_.extract(name);
  if (!entry) return 0;
  names_.erase(entry.mapped());
  return entry.mapped();
}

}  // namespace canopy::fuse
