// Open directories.
#include "fuse/kernel/handlers.h"
#include "model/key.h"

namespace canopy::fuse {
namespace {

// Offsets 0 and 1 are "." and "..". The others derive from the name hash, so they stay valid while
// entries are added and removed.
constexpr off_t kFirstEntryOffset = 2;
constexpr int kDroppedHashBits = 2;
constexpr off_t kEndOffset = kFirstEntryOffset + (off_t{1} << (64 - kDroppedHashBits));

off_t convert_to_offset(uint64_t hash) { return kFirstEntryOffset + (hash >> kDroppedHashBits); }
off_t get_entry_offset(const DirectoryEntry& entry) {
  return convert_to_offset(hash_name(entry.name));
}

// The kernel serializes the requests of one description.
struct DirectoryDescription {
  // The last page, which has the entries in [begin_offset, end_offset).
  std::vector<DirectoryEntry> entries;
  off_t begin_offset = 0;
  off_t end_offset = 0;
  uint64_t next_cookie = 0;
};

class EntryBuffer {
 public:
  EntryBuffer(const KernelRequest& request, size_t capacity)
      : request_(request), bytes_(capacity) {}

  // Returns false if the entry does not fit.
  bool add_entry(const DirectoryEntry& entry, off_t offset) {
    struct stat attributes {};
    attributes.st_ino = entry.inode_number;
    attributes.st_mode = entry.file_type;
    const size_t free_size = bytes_.size() - size_;
    const size_t size = fuse_add_direntry(request_.native, bytes_.data() + size_, free_size,
                                          entry.name.c_str(), &attributes, offset + 1);
    if (size <= free_size) size_ += size;
    return size <= free_size;
  }
  bool is_empty() const { return size_ == 0; }
  Status send_entries() const { return send_reply(request_, fuse_reply_buf, bytes_.data(), size_); }

 private:
  const KernelRequest& request_;
  std::vector<char> bytes_;
  size_t size_ = 0;
};

Status fetch_page(KernelRequest& request, uint64_t directory, off_t offset,
                  DirectoryDescription& page) {
  const uint64_t cookie = static_cast<uint64_t>(offset - kFirstEntryOffset) << kDroppedHashBits;
  // A page boundary is not always a multiple of 1 << kDroppedHashBits.
  Result<Response> result = request.execute_at(
      directory, {.operation = Operation::kReaddir,
                  .cookie = offset == page.end_offset ? page.next_cookie : cookie});
  if (result.get_status().error == ESTALE) return {ENOENT};
  RETURN_IF_ERROR(result.get_status());
  Response& response = result.get_value();
  const uint64_t next_cookie = response.next_cookie;
  page = {std::move(response.entries), offset,
          next_cookie == 0 ? kEndOffset : convert_to_offset(next_cookie), next_cookie};
  return {};
}

Status handle_opendir(KernelRequest& request, uint64_t directory, fuse_file_info* info) {
  RETURN_IF_ERROR(check_open_access(request, directory, R_OK));
  info->fh = request.get_descriptions().add_description(DirectoryDescription{});
  return send_reply(request, fuse_reply_open, info);
}

Status handle_readdir(KernelRequest& request, uint64_t directory, size_t size, off_t offset,
                      fuse_file_info* info) {
  auto& page = get_description<DirectoryDescription>(info);
  EntryBuffer buffer(request, size);
  if (offset < kFirstEntryOffset) {
    ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(directory));
    RETURN_IF_ERROR(fetch_page(request, directory, kFirstEntryOffset, page));
    if (offset == 0) buffer.add_entry({".", directory, S_IFDIR}, 0);
    buffer.add_entry({"..", inode.parent_inode_number, S_IFDIR}, 1);
    offset = kFirstEntryOffset;
  }
  // An empty reply ends the listing, but an empty page does not.
  for (; offset < kEndOffset; offset = page.end_offset) {
    if (offset < page.begin_offset || offset >= page.end_offset)
      RETURN_IF_ERROR(fetch_page(request, directory, offset, page));
    auto entry = std::partition_point(
        page.entries.begin(), page.entries.end(),
        [&](const DirectoryEntry& candidate) { return get_entry_offset(candidate) < offset; });
    while (entry != page.entries.end() && buffer.add_entry(*entry, get_entry_offset(*entry)))
      ++entry;
    if (!buffer.is_empty()) break;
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
  handlers.readdir = dispatch_request<handle_readdir>;
  handlers.releasedir = dispatch_request<handle_releasedir, /*kEndsLookups=*/false>;
}

}  // namespace canopy::fuse
