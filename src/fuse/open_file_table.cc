#include "fuse/open_file_table.h"

namespace canopy::fuse {
namespace {

// Returns nullptr if every entry of the inode is lost.
auto* find_usable_entry(auto& entries, uint64_t inode_number) {
  auto [begin, end] = entries.equal_range(inode_number);
  return begin == end || (--end)->second.file->is_lost() ? nullptr : &end->second;
}

}  // namespace

Result<std::shared_ptr<OpenFile>> OpenFileTable::open_file(Caller& caller, uint64_t inode_number) {
  while (true) {
    ASSIGN_OR_RETURN(inode, services_.inodes.find_inode(inode_number));
    if (std::shared_ptr<OpenFile> file = add_open(inode)) return file;
    const uint64_t sequence = services_.session.get_status().sequence;
    ASSIGN_OR_RETURN(response,
                     services_.metadata.execute_request(caller, {.location = {inode.handle, {}}}));
    if (response.attributes.link_count == 0) return Status{ESTALE};
    services_.inodes.update_inode(inode_number, {response.handle, response.attributes, sequence});
  }
}

std::shared_ptr<OpenFile> OpenFileTable::add_open(const KnownInode& inode) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_usable_entry(entries_, inode.attributes.inode_number);
  if (entry == nullptr) {
    if (inode.linked_sequence < min_linked_sequence_) return nullptr;
    auto file = std::make_shared<OpenFile>(services_, inode, ++last_open_id_);
    entry = &entries_.emplace(inode.attributes.inode_number, Entry{std::move(file)})->second;
  }
  ++entry->open_count;
  return entry->file;
}

Status OpenFileTable::close_file(Caller& caller, const std::shared_ptr<OpenFile>& file) {
  const Status publication = file->publish_writes(caller);
  {
    const std::lock_guard lock(mutex_);
    auto entry = entries_.lower_bound(file->get_inode_number());
    while (entry->second.file != file) ++entry;
    if (--entry->second.open_count > 0) return publication;
    entries_.erase(entry);
  }
  RETURN_IF_ERROR(file->release_registration(caller));
  return publication;
}

std::shared_ptr<OpenFile> OpenFileTable::find_file(uint64_t inode_number) const {
  const std::lock_guard lock(mutex_);
  const Entry* entry = find_usable_entry(entries_, inode_number);
  return entry == nullptr ? nullptr : entry->file;
}

Status OpenFileTable::register_files(Caller& caller, uint64_t sequence) {
  {
    const std::lock_guard lock(mutex_);
    min_linked_sequence_ = sequence;
  }
  for (const auto& file : list_files()) RETURN_IF_ERROR(file->register_if_older(caller, sequence));
  services_.session.acknowledge_sequence(sequence);
  return {};
}

Status OpenFileTable::publish_all_writes(Caller& caller) {
  Status result;
  for (const auto& file : list_files()) {
    const Status status = file->publish_writes(caller);
    if (!status.is_ok() && !file->is_lost()) result = status;
  }
  return result;
}

std::vector<std::shared_ptr<OpenFile>> OpenFileTable::list_files() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<OpenFile>> files;
  files.reserve(entries_.size());
  for (const auto& [inode_number, entry] : entries_) files.push_back(entry.file);
  return files;
}

}  // namespace canopy::fuse
