// Requests and responses of the Canopy namespace.
#pragma once

#include <cerrno>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace canopy {

inline constexpr size_t kMaxNameSize = 255;
// Like PATH_MAX, this counts a terminating NUL: the longest path or symlink target has 4,095 bytes.
inline constexpr size_t kMaxPathSize = 4096;
// Limit on one xattr value (E2BIG), and on all names and values of one inode together (ENOSPC).
inline constexpr size_t kMaxXattrSize = 65536;
inline constexpr size_t kMaxGroupCount = 1024;
inline constexpr uint32_t kMaxPageEntryCount = 1024;
inline constexpr uint64_t kRootInodeNumber = 1;
// With kSetUid or kSetGid, like -1 in chown(2): keeps the id, but still clears the set-ID bits.
inline constexpr uint32_t kUnchangedId = UINT32_MAX;
// The client gave up. A mutation with this error may or may not take effect.
inline constexpr int kOutcomeUnknown = ETIMEDOUT;
// An administrator has evicted this client. The request had no effect.
inline constexpr int kClientEvicted = ESHUTDOWN;
// The request has an operation, a flag or a field that a server does not know, because that server
// runs an earlier release. The request had no effect.
inline constexpr int kUnsupportedRequest = EOPNOTSUPP;

// Opaque reference to an inode, valid on every client. The empty handle is the root directory.
// A handle follows its inode through migrations and renames. It yields ESTALE once no link remains
// and a mount has reclaimed any contents. That of a non-directory also expires two minutes after
// its rename, unless it was replaced by a later response's handle or returned by kRetainHandle.
using Handle = std::string;

// `path` relative to the directory `base`, as in openat(2). An absolute `path` ignores `base`.
// An empty `path` names the inode of a non-empty `base` itself (AT_EMPTY_PATH).
struct Location {
  Handle base;
  std::string path;
};

struct InodePermissions {
  uint64_t inode_number = 0;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t acl_digest = 0;  // Of the access ACL; 0 for none.

  bool operator==(const InodePermissions&) const = default;
};

// States that a kernel, which knows the caller's capabilities, has permitted a request.
struct KernelApproval {
  // What the kernel has checked. Any other inode, or one that has changed since, is checked against
  // the ids of the Credentials. std::nullopt approves every inode.
  std::optional<std::vector<InodePermissions>> inodes;
  bool includes_root_ids = true;  // Root squash clears it.

  bool operator==(const KernelApproval&) const = default;
};

struct Credentials {
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;                 // Supplementary groups.
  std::optional<KernelApproval> approval = {};  // Only for `canopy mount`.

  bool operator==(const Credentials&) const = default;
};

// Each comment lists the fields of Request that the operation reads besides `location`.
enum class Operation : uint8_t {
  kStat = 0,          // kFollowSymlink, kSkipDirectoryTimes.
  kAccess = 1,        // mode (R_OK | W_OK | X_OK), kFollowSymlink.
  kReadlink = 2,      // Returns the target in `value`.
  kReaddir = 3,       // cookie, limit, kWithAttributes. Follows a final symlink.
  kGetXattr = 4,      // name, kFollowSymlink. Returns `value`.
  kListXattr = 5,     // kFollowSymlink. Returns the sorted, NUL-terminated names in `value`.
  kMkdir = 6,         // mode, limit.
  kCreate = 7,        // mode, limit, kExclusive. open(O_CREAT | O_WRONLY) and close.
  kMknod = 8,         // mode (with the file type), limit, device.
  kSymlink = 9,       // value (the target).
  kLink = 10,         // destination (the new name), kFollowSymlink.
  kUnlink = 11,       //
  kRmdir = 12,        //
  kRename = 13,       // destination, kNoReplace, kExchange.
  kSetattr = 14,      // The fields that the kSet* flags select, kFollowSymlink, kOpenForWriting.
  kSetXattr = 15,     // name, value, kExclusive (XATTR_CREATE), kMustExist, kFollowSymlink.
  kRemoveXattr = 16,  // name, kFollowSymlink.
  kRetainHandle =
      17,          // kFollowSymlink. Returns a handle that stays valid while the inode has a link.
  kMountCall = 18  // value. Sessions, locks, file contents and seals; only for `canopy`.
};

constexpr bool is_mutation(Operation operation) { return operation >= Operation::kMkdir; }

enum RequestFlag : uint32_t {
  kFollowSymlink = 1U << 0,  // Follow a symlink in the last component.
  kExclusive = 1U << 1,
  kMustExist = 1U << 2,  // XATTR_REPLACE.
  kNoReplace = 1U << 3,
  kExchange = 1U << 4,
  kWithAttributes = 1U << 5,
  // A directory's mtime and ctime may omit changes to its entries. Saves a query of every shard
  // that holds a part of the directory.
  kSkipDirectoryTimes = 1U << 6,
  kSetMode = 1U << 7,
  kSetUid = 1U << 8,
  kSetGid = 1U << 9,
  kSetSize = 1U << 10,
  kSetAtime = 1U << 11,
  kSetMtime = 1U << 12,
  kSetAtimeNow = 1U << 13,
  kSetMtimeNow = 1U << 14,
  // The caller opened the file for writing, so kSetSize and kSetMtimeNow need no permission.
  // With a client key, that does not extend to a file that only root may write.
  kOpenForWriting = 1U << 15,
  // Only for `canopy mount`. kCreate: the new file may get an object in the data directory, and
  // `value` may hold its first writer. kSetattr: has no effect on a file with writers, unless
  // `value` holds a SettleContents that has no conflict. kReaddir: the
  // response's `value` holds the inode number of the directory's parent. kUnlink and kRename: a
  // regular file outlives its last link, and the response has its attributes if a trash keeps it.
  kWithContents = 1U << 16,
  // Only for `canopy mount`. kStat: looks up each name of a relative path, follows no symlink, and
  // returns in `entries` the results before the first failure.
  // With kWithAttributes, `attributes` is what a plain kStat of the whole path returns.
  kEachName = 1U << 17,
  kIsRootSquashed = 1U << 18,  // The servers set it for a client key.
  kWithUsage = 1U << 19,       // Only for `canopy`. kStat: executes the QuotaQuery in `value`.
  kIsTreeQuery = 1U << 20,     // Only for the queries of canopy/query.h.
  kRequestFlagEnd  // Not a flag. A server answers a higher bit with kUnsupportedRequest.
};

struct Request {
  Operation operation = Operation::kStat;
  Location location;
  Location destination;
  uint32_t flags = 0;  // RequestFlag bits.
  uint32_t mode = 0;   // No umask is applied.
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  uint64_t device = 0;
  int64_t atime_ns = 0;
  int64_t mtime_ns = 0;
  std::string name;
  std::string value;
  uint64_t cookie = 0;  // 0, or the `next_cookie` of the previous page.
  // kReaddir: entries per page; 0 means kMaxPageEntryCount. kMkdir, kCreate and kMknod: the bits
  // that the caller's umask has removed from `mode`, which the parent's default ACL may restore.
  uint32_t limit = 0;
  Credentials credentials;
};

enum QuotaFlag : uint8_t {
  kIsQuotaRoot = 1,
  kIsBelowQuotaRoot = 2,  // Counted in a quota. Outdated during a recount; see docs/quotas.md.
};

struct Attributes {
  uint64_t inode_number = 0;
  uint32_t mode = 0;        // File type and permissions, as in st_mode.
  uint32_t link_count = 0;  // Always 1 for a directory.
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;  // 0 for a directory; the target's length for a symlink.
  uint64_t device = 0;
  int64_t atime_ns = 0;  // Reads do not update it (noatime).
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  // The next three are 0 unless a mount has opened the regular file for writing. See docs/mount.md.
  uint64_t block_count = 0;      // The object's st_blocks. Not 0 if it has an object and a size.
  uint64_t content_version = 0;  // Rises whenever a mount stores the size and mtime.
  // While not 0, mounts may have written more than the size, mtime and ctime reflect.
  uint32_t writer_count = 0;
  uint32_t object_generation = 0;  // For mounts. Here it uses padding, and so keeps the ABI.
  // In a sealed tree, the inode number of its top directory. Then changes fail with EROFS.
  uint64_t sealed_tree = 0;
  // 0 without POSIX ACLs. Bit 0 is set for a default ACL; the others are the access ACL's digest.
  uint64_t acl_summary = 0;
  uint8_t quota_flags = 0;  // QuotaFlag bits.
  // The remaining ones are for mounts. See "The data directory" in docs/mount.md.
  bool needs_fencing = false;  // A mount whose session has ended may still change the object.
  uint16_t object_directory = 0;
  uint32_t object_salt = 0;

  bool operator==(const Attributes&) const = default;
};

struct DirectoryEntry {
  std::string name;
  uint64_t inode_number = 0;
  uint32_t file_type = 0;  // The S_IFMT bits.
  Handle handle;           // Only with kWithAttributes.
  // Only with kWithAttributes, and not if the inode was removed during the call.
  std::optional<Attributes> attributes;
};

struct Response {
  int error = 0;  // 0 or an errno value.
  // Set by kStat, kMkdir, kCreate, kMknod, kSymlink, kLink, kSetattr and kRetainHandle. Only kStat
  // includes changes to a directory's entries in its times.
  Attributes attributes;
  Handle handle;
  bool created = false;  // kCreate: the file did not exist.
  std::string value;
  // kReaddir: one page in name hash order, without "." and "..". A page may be empty although
  // more follow; the listing is complete when `next_cookie` is 0.
  std::vector<DirectoryEntry> entries;
  uint64_t next_cookie = 0;
};

}  // namespace canopy
