// The values of Table::kEntry and Table::kInode.
//
// An inode starts inline, in its entry. A rename carries an inline non-directory to the new entry
// and leaves a forwarding record at its old inode key. A hard link, kRetainHandle or the rename of
// a directory makes the inode separate: it moves to its inode key for good, and entries refer to
// it.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/ids.h"
#include "canopy/types.h"
#include "model/file_state.h"
#include "model/handle_tag.h"
#include "model/link.h"
#include "model/quota.h"
#include "model/record_version.h"
#include "model/trash.h"
#include "model/tree_seal.h"

namespace canopy {

// Where an inode was last seen. The content of a Handle.
struct InodeAddress {
  uint64_t inode_number = 0;
  std::string key;  // An entry key if the inode was inline, otherwise its inode key.
};
CANOPY_FIELDS(InodeAddress, inode_number, key)

struct InodeAddressView {
  uint64_t inode_number = 0;
  std::string_view key;
};

// A name in a directory.
struct EntryAddress {
  InodeAddress directory;
  std::string name;
};
CANOPY_FIELDS(EntryAddress, directory, name)

struct Xattr {
  std::string name;
  std::string value;
};
CANOPY_FIELDS(Xattr, name, value)

// What applies to a whole tree, and is stored in its top directory. The bits share a stored byte
// with those of QuotaFlag.
enum PolicyKind : uint8_t { kQuotaPolicy = 8, kTrashPolicy = 16 };
inline constexpr uint8_t kAllPolicyKinds = kQuotaPolicy | kTrashPolicy;

struct Inode {
  Attributes attributes;  // Every change of the attributes raises ctime_ns.
  std::string symlink_target;
  std::vector<Xattr> xattrs;  // Sorted by name.
  InodeLinks links;
  InodeCharges charges;
  // Directories only.
  std::string placement;
  InodeAddress parent;           // The root is its own parent.
  Nanoseconds mtime_set_ns = 0;  // When mtime_ns was assigned; supersedes older directory times.
  Quota quota;                   // If is_quota_root().
  // The root only: each PolicyKind that no directory has ever had. 0 in a root of release 0.3.
  uint8_t unused_policy_kinds = 0;
  TreeSeal seal;
  // Regular files that a mount has created, opened for writing or registered.
  std::optional<FileState> file_state;
  TrashPolicy trash_policy;    // If is_trash_top().
  HandleSecret handle_secret;  // The root only.

  bool is_directory() const { return S_ISDIR(attributes.mode); }
  bool is_quota_root() const { return (attributes.quota_flags & kIsQuotaRoot) != 0; }
  bool is_trash_top() const { return trash_policy.tree == attributes.inode_number; }
  bool is_sealed() const { return attributes.sealed_tree != 0; }
  bool has_seal_fields() const { return is_sealed() || seal.contains_tree(); }
  bool is_orphan() const { return file_state && attributes.link_count == 0; }
  // Whether a trash entry may refer to it.
  bool is_retained() const { return links.trash_count > 0 || links.has_old_retention; }
  // Whether nothing needs the record any more.
  bool is_unused() const { return attributes.link_count == 0 && !file_state && !is_retained(); }
  // Derives the last three attributes from `file_state`, which must be set.
  void describe_contents();
};

// An entry whose inode is separate.
struct Reference {
  InodeAddress address;
  uint32_t file_type = 0;      // The S_IFMT bits.
  Nanoseconds created_ns = 0;  // The inode's ctime, which differs for its earlier entries.
  LinkId link_id = kUnrecordedLinkId;
  QuotaIds quota_ids;
};
CANOPY_RECORD_FIELDS(Reference, address, file_type, created_ns, link_id, quota_ids)

struct Forwarding {
  std::string entry_key;     // Where the rename put the inode.
  uint64_t logical_time_ms;  // When; the record expires relative to it.
};
CANOPY_FIELDS(Forwarding, entry_key, logical_time_ms)

// A part of the session table (src/namespace/operations/sessions.cc), or of the holders of a sealed
// tree (tree_seals.cc), at an inode key.
struct SessionRecord {
  std::string payload;
};
CANOPY_FIELDS(SessionRecord, payload)

// A recount has added the quota `id` to a trash entry, because of a change at `time_ns`.
struct AddedQuota {
  QuotaId id = 0;
  Nanoseconds time_ns = 0;
};
CANOPY_FIELDS(AddedQuota, id, time_ns)

// A removed name, at an inode key in its slot.
struct TrashEntry {
  uint64_t directory = 0;  // The inode number; a later directory may reuse the placement.
  std::string name;
  Removal removal;
  InodeAddress address;
  // Of the inode at the removal.
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint64_t size = 0;
  std::string placement;
  uint32_t old_extension_seconds = 0;  // Only release 0.3 has used it.
  LinkId link_id = kUnrecordedLinkId;
  std::string search_cursor;  // Of a directory that a purge has begun: it holds no earlier entry.
  QuotaIds quota_ids;
  // These three tell when the file entered each quota's trash; see namespace/quota/eviction_plan.h.
  // What the removal added to it. Not set if it was in no quota.
  std::optional<uint64_t> charged_bytes;
  QuotaIds uncharged_ids;  // The quotas in which the file had another name then.
  std::vector<AddedQuota> added_quotas;
};
CANOPY_EXTENSIBLE_FIELDS(TrashEntry, directory, name, removal, address, mode, uid, size, placement,
                         old_extension_seconds, link_id, search_cursor, quota_ids, charged_bytes,
                         uncharged_ids, added_quotas)

// How an inode decodes that only the trash keeps. Unlike an orphan, it has no valid handle.
struct RemovedInode {
  Inode inode;
};

using Record =
    std::variant<Inode, Reference, Forwarding, SessionRecord, TrashEntry, RemovedInode, Link>;

// The inode of an Inode or a RemovedInode; otherwise null.
Inode* find_any_inode(Record& record);

std::string encode_record(const Inode& inode);
std::string encode_record(const TrashEntry& entry);
inline std::string encode_record(const RemovedInode& removed) {
  return encode_record(removed.inode);
}
std::string encode_record(const Reference& reference);
std::string encode_record(const Link& link);
std::string encode_record(const Forwarding& forwarding);
std::string encode_record(const SessionRecord& record);
// Throws DecodeError.
Record decode_record(std::string_view value);
// The value of a SessionRecord with `payload`.
std::string encode_payload_record(const auto& payload) {
  return encode_record(SessionRecord{encode(payload)});
}
// The payload of the SessionRecord `value`, or T{} if `value` is empty. Throws DecodeError.
template <typename T>
T decode_payload_record(std::string_view value) {
  if (value.empty()) return {};
  const Record record = decode_record(value);
  const auto* stored = std::get_if<SessionRecord>(&record);
  if (stored == nullptr) throw DecodeError("the record is not a SessionRecord");
  return decode<T>(stored->payload);
}
// Whether `value` is a Reference. Much cheaper than decoding it.
bool is_reference(std::string_view value);
// The same for a TrashEntry.
bool is_trash_entry(std::string_view value);
// Whether a path can lead through `value`: a directory, a symlink or a reference to one. False for
// the empty value. Much cheaper than decoding it. Throws DecodeError.
bool is_traversable(std::string_view value);
// The period of a trash's top directory or of a trash entry; otherwise 0. Throws DecodeError.
uint32_t decode_retention_seconds(std::string_view value);
// False unless `value` may be an inode that quotas concern. Much cheaper than decoding it.
bool has_quota_flags(std::string_view value);
// Whether snapshots have `value`: an Inode, a Reference or a Link. False for the empty value.
bool is_versioned_record(std::string_view value);

Handle encode_handle(const InodeAddress& address);
// Returns std::nullopt for bytes that are not a handle.
std::optional<InodeAddress> decode_handle(std::string_view handle);
// A directory's handle also holds its placement, from which clients predict the keys below it.
Handle encode_directory_handle(const InodeAddressView& address, std::string_view placement);
// Whether `handle`, which is empty or valid, is that of a non-directory that is inline in the entry
// `name` of the directory `placement`.
bool is_inline_file_handle(std::string_view handle, uint64_t inode_number,
                           std::string_view placement, std::string_view name);
// Returns the empty placement if `handle` is not the handle of a directory.
std::string_view get_handle_placement(std::string_view handle);
// For a confined key, a non-directory's handle also holds an entry that named the inode.
inline void append_handle_entry(Handle& handle, const EntryAddress& entry) {
  append_encoded(handle, entry);
}
std::optional<EntryAddress> decode_handle_entry(std::string_view handle);

// A handle in a snapshot holds its number, and the inode number that the inode has there.
struct SnapshotHandle {
  Era number = 0;
  uint64_t inode_number = 0;  // Outside the snapshot, as is `handle`.
  Handle handle;
};
// `handle` is valid, and has no tag.
Handle make_snapshot_handle(Era number, std::string_view handle);
// Much cheaper than decoding it. May be true for bytes that are not a handle.
inline bool is_snapshot_handle(std::string_view handle) {
  if (handle.empty()) return false;
  const std::string_view varint = remove_handle_tag(handle).substr(0, kMaxVarintSize - 1);
  return std::ranges::all_of(varint, [](char byte) { return (byte & 0x80) != 0; });
}
std::optional<SnapshotHandle> split_snapshot_handle(std::string_view handle);

}  // namespace canopy
