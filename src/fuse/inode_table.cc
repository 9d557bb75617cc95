#include "fuse/inode_table.h"

#include "fuse/table_shrinking.h"
#include "model/key.h"

namespace canopy::fuse {
namespace {

// A time that is further ahead comes from a wrong clock.
constexpr Nanoseconds kMaxTimeLeadNs = 600 * kSecond;

// Only a settlement, which raises the version, removes writers.
auto get_order(const Attributes& attributes) {
  return std::tuple(attributes.ctime_ns, attributes.content_version, attributes.writer_count);
}

}  // namespace

void InodeTable::merge_inode(Entry& entry, const KnownInode& observed) {
  KnownInode& known = entry.inode;
  const uint64_t previous_sequence = entry.observed_sequence;
  entry.observed_sequence = std::max(previous_sequence, observed.linked_sequence);
  if (observed.attributes.link_count > 0) {
    known.linked_sequence = std::max(known.linked_sequence, observed.linked_sequence);
    known.linked_ctime_ns = std::max(known.linked_ctime_ns, observed.attributes.ctime_ns);
  }
  latest_time_ns_ = std::max(latest_time_ns_, observed.attributes.ctime_ns);
  if (get_order(observed.attributes) < get_order(known.attributes)) {
    const SessionId session = session_.get_status().session;
    if (previous_sequence >= session || observed.linked_sequence < session) return;
  }
  known.attributes = observed.attributes;
  known.handle = observed.handle;
}

Attributes InodeTable::find_attributes(uint64_t inode_number) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode_number);
  return entry == entries_.end() ? Attributes{} : entry->second.inode.attributes;
}

Nanoseconds InodeTable::issue_time(Nanoseconds wall_time_ns) {
  const std::lock_guard lock(mutex_);
  if (latest_time_ns_ > wall_time_ns + kMaxTimeLeadNs) latest_time_ns_ = 0;
  return latest_time_ns_ = std::max(latest_time_ns_ + 1, wall_time_ns);
}

Result<KnownInode> InodeTable::find_inode(uint64_t inode_number) const {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode_number);
  if (entry == entries_.end()) return Status{ESTALE};
  return entry->second.inode;
}

Result<KnownInode> InodeTable::find_reported_inode(uint64_t reported_number) const {
  const bool is_root = find_attributes(kRootInodeNumber).inode_number == reported_number;
  return find_inode(is_root ? kRootInodeNumber : reported_number);
}

void InodeTable::add_reference(const KnownInode& inode) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[inode.attributes.inode_number];
  if (entry.reference_count++ == 0) entry.inode.generation = ++last_generation_;
  merge_inode(entry, inode);
  if (!inode.symlink_target.empty()) entry.inode.symlink_target = inode.symlink_target;
  entry.inode.parent_inode_number = inode.parent_inode_number;
}

void InodeTable::remove_references(uint64_t inode_number, uint64_t count) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode_number);
  if (entry != entries_.end() && (entry->second.reference_count -= count) == 0)
    entries_.erase(entry);
  shrink_sparse_table(entries_);
}

void InodeTable::update_inode(uint64_t inode_number, const KnownInode& inode) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode_number);
  if (entry == entries_.end()) return;
  // The reply to a call of the reclaimer has a tag with fewer rights.
  const std::string tag = get_handle_tag(entry->second.inode.handle);
  merge_inode(entry->second, inode);
  set_handle_tag(entry->second.inode.handle, tag);
}

void InodeTable::record_rename(uint64_t inode_number, uint64_t parent_inode_number,
                               std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(inode_number);
  if (entry == entries_.end()) return;
  entry->second.inode.parent_inode_number = parent_inode_number;
  const auto parent = entries_.find(parent_inode_number);
  if (parent == entries_.end() || S_ISDIR(entry->second.inode.attributes.mode)) return;
  const std::string_view placement = get_handle_placement(parent->second.inode.handle);
  entry->second.renamed_handle = encode_handle({inode_number, make_entry_key(placement, name)});
  set_handle_tag(entry->second.renamed_handle, get_handle_tag(entry->second.inode.handle));
}

Result<Response> InodeTable::execute_with_handles(
    uint64_t inode_number, const Handle& handle,
    absl::FunctionRef<Result<Response>(const Handle&)> execute) const {
  Result<Response> result = execute(handle);
  if (result.get_status().error != ESTALE) return result;
  std::unique_lock lock(mutex_);
  const auto entry = entries_.find(inode_number);
  if (entry == entries_.end()) return result;
  const Handle latest = entry->second.inode.handle;
  const Handle renamed = entry->second.renamed_handle;
  lock.unlock();
  if (latest != handle) result = execute(latest);
  const bool has_other_handle = !renamed.empty() && renamed != handle && renamed != latest;
  return result.get_status().error == ESTALE && has_other_handle ? execute(renamed) : result;
}

}  // namespace canopy::fuse
