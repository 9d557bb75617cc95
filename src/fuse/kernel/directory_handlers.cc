// Open directories.
#include <map>

#include "base/codec.h"
#include "fuse/kernel/handlers.h"
#include "fuse/kernel/parent_dentries.h"
#include "fuse/kernel/search_replies.h"
#include "fuse/kernel/timed_replies.h"
#include "model/key.h"
#include "model/record_version.h"

namespace canopy::fuse {
namespace {

// Offsets 0 and 1 are "." and "..". The others derive from the name hash, so they stay valid while
// entries are added and removed. An offset between two names with one such value is above
// kEndOffset, and is an index into DirectoryDescription::collisions.
constexpr off_t kFirstEntryOffset = 2;
constexpr int kDroppedHashBits = 2;
constexpr off_t kEndOffset = kFirstEntryOffset + (off_t{1} << (64 - kDroppedHashBits));
// Of one description. Each costs memory in the kernel and the mount, which a plain listing wastes.
constexpr size_t kMaxCachedEntryCount = 10'000;

off_t convert_to_offset(uint64_t hash) { return kFirstEntryOffset + (hash >> kDroppedHashBits); }

// Entries are listed in this order. A listing continues with those above a position.
struct Position {
  uint64_t hash = 0;
  std::string name;

  auto operator<=>(const Position&) const = default;
};

Position get_position(const DirectoryEntry& entry) { return {hash_name(entry.name), entry.name}; }

// The kernel serializes the requests of one description.
struct DirectoryDescription {
  bool has_page_with(uint64_t hash) const {
    return first_hash && *first_hash <= hash && (next_hash == 0 || hash < next_hash);
  }
  // Requires offset >= kFirstEntryOffset. Returns std::nullopt at the end of the listing.
  std::optional<Position> find_position(off_t offset) const {
    if (offset < kEndOffset)
      return Position{static_cast<uint64_t>(offset - kFirstEntryOffset) << kDroppedHashBits};
    const size_t index = offset - kEndOffset - 1;
    return index < collisions.size() ? std::optional(collisions[index]->first) : std::nullopt;
  }
  // The offset at which a listing continues after entries[index].
  off_t assign_next_offset(size_t index) {
    const off_t offset = convert_to_offset(hash_name(entries[index].name));
    const bool is_last = index + 1 == entries.size();
    if ((is_last && next_hash == 0) ||
        offset != convert_to_offset(is_last ? next_hash : hash_name(entries[index + 1].name))) {
      return offset + 1;
    }
    const auto [collision, is_new] = collision_offsets.try_emplace(
        get_position(entries[index]), kEndOffset + 1 + collisions.size());
    if (is_new) collisions.push_back(&*collision);
    return collision->second;
  }

  // The last page, which has the entries with hashes in [first_hash, next_hash).
  std::vector<DirectoryEntry> entries;
  std::optional<uint64_t> first_hash;
  uint64_t next_hash = 0;  // 0 for the last page of the directory.
  FetchStamp stamp;
  uint64_t session_sequence = 0;   // As KnownInode::linked_sequence.
  size_t fetched_entry_count = 0;  // Of all pages.
  // Absent in a page from the SealedCache.
  std::optional<uint64_t> parent_inode_number;
  std::map<Position, off_t> collision_offsets;
  std::vector<const std::pair<const Position, off_t>*> collisions;
};

class EntryBuffer {
 public:
  // With timed replies, each request is a READDIRPLUS.
  EntryBuffer(KernelRequest& request, const DirectoryDescription& page, size_t capacity)
      : request_(request), page_(page), bytes_(capacity) {}

  // Returns false if the entry does not fit.
  bool add_entry(const DirectoryEntry& entry, off_t next_offset) {
    const bool is_plus = has_timed_replies(request_);
    fuse_entry_param added{};
    const auto encode_entry = [&](size_t capacity) {
      char* const start = bytes_.data() + size_;
      const char* const name = entry.name.c_str();
      return is_plus ? fuse_add_direntry_plus(request_.native, start, capacity, name, &added,
                                              next_offset)
                     : fuse_add_direntry(request_.native, start, capacity, name, &added.attr,
                                         next_offset);
    };
    const size_t size = encode_entry(0);
    if (size > bytes_.size() - size_) return false;
    // The kernel locks the directory during each request, but a page can serve several.
    if (is_plus && page_.stamp.change_count == make_fetch_stamp(request_).change_count)
      added = make_listed_entry(request_, entry, page_.stamp, page_.session_sequence);
    if (added.ino == 0) {
      added.attr.st_ino = entry.inode_number;
      added.attr.st_mode = entry.file_type;
    }
    size_ += encode_entry(size);
    return true;
  }
  bool is_empty() const { return size_ == 0; }
  Status send_entries() const { return send_reply(request_, fuse_reply_buf, bytes_.data(), size_); }

 private:
  KernelRequest& request_;
  const DirectoryDescription& page_;
  std::vector<char> bytes_;
  size_t size_ = 0;
};

Status fetch_page(KernelRequest& request, uint64_t directory, uint64_t first_hash,
                  DirectoryDescription& page) {
  Request listing{.operation = Operation::kReaddir, .flags = kWithContents, .cookie = first_hash};
  if (page.fetched_entry_count < kMaxCachedEntryCount &&
      may_cache_names(request, request.file_system.inodes.find_attributes(directory)))
    listing.flags |= kWithAttributes;
  const FetchStamp stamp = make_fetch_stamp(request);
  const uint64_t sequence = request.file_system.session.get_status().sequence;
  Result<Response> result = request.execute_at(directory, std::move(listing));
  // readdir(3) takes ENOENT for the end. That is right for a removed directory, which was empty.
  if (result.get_status().error == ESTALE) {
    Result<KnownInode> inode = request.file_system.inodes.find_inode(directory);
    const bool is_in_snapshot = inode.get_status().is_ok()
                                    ? is_snapshot_handle(inode.get_value().handle)
                                    : is_snapshot_inode_number(directory);
    if (!is_in_snapshot) return {ENOENT};
  }
  RETURN_IF_ERROR(result.get_status());
  page.entries = std::move(result.get_value().entries);
  page.stamp = stamp;
  page.session_sequence = sequence;
  page.fetched_entry_count += page.entries.size();
  page.first_hash = first_hash;
  page.next_hash = result.get_value().next_cookie;
  const std::string& parent = result.get_value().value;
  page.parent_inode_number =
      parent.empty() ? std::nullopt : std::optional(decode<uint64_t>(parent));
  return {};
}

Status handle_opendir(KernelRequest& request, uint64_t directory, fuse_file_info* info) {
  RETURN_IF_ERROR(check_open_access(request, directory, R_OK));
  disable_search_timeouts(request, request.node);
  info->fh = request.get_descriptions().add_description(DirectoryDescription{});
  return send_reply(request, fuse_reply_open, info);
}

Status handle_readdir(KernelRequest& request, uint64_t directory, size_t size, off_t offset,
                      fuse_file_info* info) {
  auto& page = get_description<DirectoryDescription>(info);
  EntryBuffer buffer(request, page, size);
  if (offset < kFirstEntryOffset) {
    ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(directory));
    RETURN_IF_ERROR(fetch_page(request, directory, 0, page));
    if (offset == 0) buffer.add_entry({".", inode.attributes.inode_number, S_IFDIR}, 1);
    const uint64_t parent = get_parent_inode_number(request, inode, page.parent_inode_number);
    buffer.add_entry({"..", parent, S_IFDIR}, kFirstEntryOffset);
    offset = kFirstEntryOffset;
  }
  // An empty reply ends the listing, but an empty page does not.
  for (std::optional<Position> position = page.find_position(offset); position;
       position = Position{page.next_hash}) {
    if (!page.has_page_with(position->hash))
      RETURN_IF_ERROR(fetch_page(request, directory, position->hash, page));
    size_t index =
        std::ranges::upper_bound(page.entries, *position, {}, get_position) - page.entries.begin();
    while (index < page.entries.size() &&
           buffer.add_entry(page.entries[index], page.assign_next_offset(index)))
      ++index;
    if (!buffer.is_empty() || page.next_hash == 0) break;
  }
  return buffer.send_entries();
}

Status handle_releasedir(KernelRequest& request, uint64_t /*directory*/, fuse_file_info* info) {
  request.get_descriptions().remove_description(info->fh);
  return send_status(request, {});
}

}  // namespace

// Without an fsyncdir handler the kernel reports success, which is right: every change is durable.
void add_directory_handlers(fuse_lowlevel_ops& handlers) {
  handlers.opendir = dispatch_request<handle_opendir>;
  handlers.readdir = handlers.readdirplus = dispatch_request<handle_readdir>;
  handlers.releasedir = dispatch_request<handle_releasedir, /*kEndsLookups=*/false>;
}

}  // namespace canopy::fuse
