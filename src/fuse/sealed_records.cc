#include "fuse/sealed_records.h"

#include <absl/strings/str_split.h>

#include "model/mount_messages.h"
#include "model/snapshot_catalog.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

uint64_t get_base_inode_number(const Request& request) {
  return decode_handle(request.location.base).value_or(InodeAddress{}).inode_number;
}

std::vector<std::string> split_names(const Request& request) {
  return absl::StrSplit(request.location.path, '/', absl::SkipEmpty());
}

bool is_lookup(const Request& request) {
  return request.operation == Operation::kStat && (request.flags & kEachName) != 0;
}

bool is_permitted(const Credentials& user, const Attributes& attributes, uint32_t access) {
  return check_access(user, Inode{attributes}, access).is_ok();
}

}  // namespace

const SealedRecords::InodeRecord* SealedRecords::find_inode(uint64_t inode_number) const {
  const auto record = inodes_.find(inode_number);
  return record == inodes_.end() ? nullptr : &record->second;
}

std::optional<SealedRecords::NameRecord> SealedRecords::find_name(uint64_t directory,
                                                                  const std::string& name,
                                                                  const Credentials& user) const {
  const InodeRecord* parent = find_inode(directory);
  if (parent == nullptr || !is_permitted(user, parent->inode.attributes, X_OK)) return std::nullopt;
  const auto found = names_.find(std::pair(directory, name));
  if (found == names_.end()) return std::nullopt;
  const InodeRecord* child = find_inode(found->second.inode_number);
  if (child == nullptr && found->second.inode_number != 0) return std::nullopt;
  return NameRecord{found->second.tree, parent, child};
}

const SealedRecords::InodeRecord* SealedRecords::find_sealed_base(const Request& request,
                                                                  uint32_t access) const {
  const InodeRecord* base = find_inode(get_base_inode_number(request));
  if (base == nullptr || !request.location.path.empty()) return nullptr;
  const Attributes& attributes = base->inode.attributes;
  return attributes.sealed_tree != 0 && is_permitted(request.credentials, attributes, access)
             ? base
             : nullptr;
}

std::optional<Response> SealedRecords::find_response(const Request& request, uint64_t& tree) const {
  if (is_lookup(request)) return find_lookups(request, tree);
  const bool is_listing = request.operation == Operation::kReaddir;
  const InodeRecord* base = find_sealed_base(request, is_listing ? R_OK : F_OK);
  if (base == nullptr) return std::nullopt;
  tree = base->tree;
  if (!is_listing)
    return Response{.attributes = base->inode.attributes, .handle = base->inode.handle};
  const auto page = pages_.find(std::pair(base->inode.attributes.inode_number, request.cookie));
  if (page == pages_.end()) return std::nullopt;
  return Response{.entries = page->second.entries, .next_cookie = page->second.next_cookie};
}

std::optional<Response> SealedRecords::find_lookups(const Request& request, uint64_t& tree) const {
  const InodeRecord* current = find_inode(get_base_inode_number(request));
  if (current == nullptr) return std::nullopt;
  Response response;
  LookupEnd end{.base_attributes = current->inode.attributes};
  for (std::string& name : split_names(request)) {
    const Attributes& directory = current->inode.attributes;
    if (!S_ISDIR(directory.mode)) {
      end.error = ENOTDIR;
      break;
    }
    const std::optional<NameRecord> found =
        find_name(directory.inode_number, name, request.credentials);
    if (!found) return std::nullopt;
    if (found->child == nullptr) {
      end.error = ENOENT;
      break;
    }
    current = found->child;
    const Attributes& attributes = current->inode.attributes;
    response.entries.push_back({std::move(name), attributes.inode_number, attributes.mode & S_IFMT,
                                current->inode.handle, attributes});
  }
  if (end.error == 0 && (request.flags & kWithAttributes) != 0) {
    if (current->inode.attributes.sealed_tree == 0) return std::nullopt;
    response.attributes = current->inode.attributes;
  }
  tree = current->tree;
  end.symlink_target = current->inode.symlink_target;
  response.value = encode(end);
  return response;
}

void SealedRecords::extend_listing(Request& request) const {
  if (request.operation == Operation::kReaddir && find_sealed_base(request, R_OK | X_OK) != nullptr)
    request.flags |= kWithAttributes | kSkipDirectoryTimes;
}

void SealedRecords::store_response(const Request& request, const Response& response,
                                   absl::FunctionRef<bool(uint64_t tree)> is_held) {
  if (is_lookup(request)) {
    store_lookups(request, response, is_held);
  } else if (request.operation == Operation::kReaddir) {
    const InodeRecord* directory = find_sealed_base(request, R_OK);
    if (directory != nullptr && is_held(directory->tree))
      store_page(*directory, request.cookie, response);
  } else if (is_held(response.attributes.sealed_tree)) {
    store_inode(response.attributes.sealed_tree, {response.handle, response.attributes});
  }
  size_t byte_count = 0;
  for (const auto& [tree, count] : byte_counts_) byte_count += count;
  if (byte_count <= max_byte_count_) return;
  byte_counts_ = {};
  inodes_ = {};
  names_ = {};
  pages_ = {};
}

// The lookups of one response are atomic, so the directories before the top are its ancestors.
void SealedRecords::store_lookups(const Request& request, const Response& response,
                                  absl::FunctionRef<bool(uint64_t tree)> is_held) {
  const auto end = decode<LookupEnd>(response.value);
  const std::vector<DirectoryEntry>& entries = response.entries;
  const Attributes last = entries.empty() ? end.base_attributes : *entries.back().attributes;
  const uint64_t tree = last.sealed_tree;
  const bool passes_top = std::ranges::count(entries, tree, &DirectoryEntry::inode_number) > 0;
  if (!is_held(tree) || (end.base_attributes.sealed_tree != tree && !passes_top)) return;
  store_inode(tree, {request.location.base, end.base_attributes});
  uint64_t directory = end.base_attributes.inode_number;
  for (const DirectoryEntry& entry : entries) {
    store_inode(tree, {entry.handle, *entry.attributes, 0,
                       S_ISLNK(entry.file_type) ? end.symlink_target : std::string()});
    store_name(std::exchange(directory, entry.inode_number), entry.name,
               {tree, entry.inode_number});
  }
  if (end.error != ENOENT) return;
  std::string absent_name = split_names(request).at(entries.size());
  // The first snapshot adds this name, also to a sealed root.
  if (directory != kRootInodeNumber || absent_name != kSnapshotDirectoryName)
    store_name(directory, std::move(absent_name), {tree});
}

void SealedRecords::store_page(const InodeRecord& directory, uint64_t cookie,
                               const Response& response) {
  const uint64_t tree = directory.tree;
  const uint64_t directory_number = directory.inode.attributes.inode_number;
  Page page{tree, {}, response.next_cookie};
  page.entries.reserve(response.entries.size());
  for (const DirectoryEntry& entry : response.entries) {
    page.entries.push_back({entry.name, entry.inode_number, entry.file_type});
    byte_counts_[tree] += sizeof entry + entry.name.size();
    if (!entry.attributes || entry.attributes->sealed_tree != tree) continue;
    store_inode(tree, {entry.handle, *entry.attributes});
    store_name(directory_number, entry.name, {tree, entry.inode_number});
  }
  byte_counts_[tree] += sizeof page;
  pages_[{directory_number, cookie}] = std::move(page);
}

void SealedRecords::store_inode(uint64_t tree, KnownInode inode) {
  // Only a lookup returns the target.
  if (S_ISLNK(inode.attributes.mode) && inode.symlink_target.empty()) return;
  const uint64_t inode_number = inode.attributes.inode_number;
  const size_t size = 2 * sizeof(InodeRecord) + inode.handle.size() + inode.symlink_target.size();
  if (inodes_.try_emplace(inode_number, InodeRecord{tree, std::move(inode)}).second)
    byte_counts_[tree] += size;
}

void SealedRecords::store_name(uint64_t directory, std::string name, Name value) {
  const size_t size = 2 * sizeof(decltype(names_)::value_type) + name.size();
  if (names_.try_emplace({directory, std::move(name)}, value).second)
    byte_counts_[value.tree] += size;
}

void SealedRecords::set_validated_node(uint64_t inode_number, uint64_t node) {
  if (const auto record = inodes_.find(inode_number); record != inodes_.end())
    record->second.validated_node = node;
}

uint64_t SealedRecords::count_open_scan(uint64_t inode_number) {
  const auto record = inodes_.find(inode_number);
  return record == inodes_.end() ? 0 : ++record->second.open_scan_count;
}

void SealedRecords::erase_tree(uint64_t tree) {
  if (byte_counts_.erase(tree) == 0) return;
  const auto is_in_tree = [&](const auto& record) { return record.second.tree == tree; };
  absl::erase_if(inodes_, is_in_tree);
  absl::erase_if(names_, is_in_tree);
  absl::erase_if(pages_, is_in_tree);
}

}  // namespace canopy::fuse
