// The OFD locks through which the mounts of one data directory coordinate their cached pages. They
// are on kImportLockName, above the offsets of imports, because an AppendLock covers a whole
// object.
#pragma once

#include <atomic>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "fuse/data_directory.h"
#include "fuse/page_baselines.h"

namespace canopy::fuse {

// A shared lock on one byte, which tells that its mount may cache pages of one file. Files can
// share their tokens, which only causes needless recalls and waits.
using PageToken = uint64_t;

// A mount has these flags for each file. The values are sequence numbers that no token has.
enum class PageFlag : uint8_t {
  kProgress = 1,  // Toggled while it writes back pages for a renewal.
  kBlocked = 3,   // Set while it cannot answer a recall before its own recall has ended.
};

inline constexpr ByteRange kWholeFile{0, UINT64_MAX};

// One instance per mount. Thread-safe.
class PageLockFile {
 public:
  explicit PageLockFile(const DataDirectory& data);

  // Returns a token that differs from the last 511 of this mount.
  Result<PageToken> acquire_token(uint64_t inode_number);
  void release_token(PageToken token);
  // These two report only other mounts' tokens, and none after an error.
  std::vector<PageToken> list_tokens(uint64_t inode_number);
  bool is_token_held(PageToken token);

  // Asks the mount that holds `token` to release it, or withdraws that request.
  Status set_recall(PageToken token, bool is_recalled);
  // The tokens of this mount that others have recalled.
  std::vector<PageToken> list_recalled_tokens();
  Status set_flag(uint64_t inode_number, PageFlag flag, bool is_set);
  // Reads a flag of the mount and the file of `token`.
  bool has_flag(PageToken token, PageFlag flag);
  // Names the bytes that this mount's recalls concern. Calls of these two nest, and the second
  // must follow the first even if that fails.
  Status add_recalled_ranges(uint64_t inode_number, std::span<const ByteRange> ranges);
  void remove_recalled_ranges(uint64_t inode_number, std::span<const ByteRange> ranges);
  // The ranges that other mounts name, rounded to pages. An empty result means the whole file, and
  // is also the result of an error.
  std::vector<ByteRange> list_recalled_ranges(uint64_t inode_number);

 private:
  using Interval = std::pair<uint64_t, uint64_t>;  // Of offsets in the lock file. Half-open.

  // Returns -1 while the file cannot be opened, as on read-only storage.
  int get_descriptor();
  Status set_lock(int16_t type, uint64_t offset, uint64_t length = 1);
  // The parts of a range that other mounts have locked. Sets any `has_failed` after an error.
  std::vector<Interval> list_locked_intervals(uint64_t offset, uint64_t length,
                                              bool* has_failed = nullptr);
  // The offsets of the other mounts' locks in a range, all of which must be one byte long.
  std::vector<uint64_t> list_locks(uint64_t offset, uint64_t length);

  const std::filesystem::path path_;
  const uint64_t mount_id_;
  std::atomic<uint64_t> token_count_ = 0;
  std::mutex interval_mutex_;  // Guards the next member and its locks.
  std::multiset<Interval> recalled_intervals_;
  std::mutex open_mutex_;  // Guards the next member.
  FileDescriptor file_;
};

}  // namespace canopy::fuse
