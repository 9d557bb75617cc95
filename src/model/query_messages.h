// The values of the requests with kIsTreeQuery, and of their responses. See docs/queries.md.
//
//   kStat            Without a value, also returns the cluster's time. With the handles of
//                    UnresolvedEntry values, as a vector, returns FileAttributes.
//   kReaddir         ScanSlice, for the handle of a directory. Returns a SliceResult.
//   kUnlink, kRmdir  RemovalCondition. Fails with kConditionFailed.
#pragma once

#include "model/client_messages.h"
#include "model/entry_condition.h"
#include "model/usage.h"

namespace canopy {

inline constexpr int kConditionFailed = ECANCELED;
// The levels that one slice descends.
inline constexpr uint32_t kMaxSliceDepth = 32;

// Requires that a directory still has the path under which the query has found it. That path starts
// at the base directory, Request::destination. If the base is another directory, the
// request fails with ENOENT; if `path` leads elsewhere, with ESTALE.
struct PathGuard {
  uint64_t base_inode_number = 0;  // 0 for no guard.
  std::string path;                // Names, each followed by a slash. No symlink is followed.
  uint64_t top_inode_number = 0;   // If not 0, the base must also be within this directory.
};
CANOPY_EXTENSIBLE_FIELDS(PathGuard, base_inode_number, path, top_inode_number)

struct QuerySpecification {
  EntryCondition condition;
  std::string name_glob;
  bool includes_attributes = false;
  bool includes_handles = false;          // Of the directories that have matches.
  std::optional<UsageGrouping> grouping;  // If set, sums replace the matches with inline inodes.
  Nanoseconds now_ns = 0;

  bool needs_attributes() const {
    return includes_attributes || grouping || condition.reads_attributes();
  }
  bool needs_times() const {
    return includes_attributes || grouping == UsageGrouping::kAge || condition.reads_times();
  }
};
CANOPY_EXTENSIBLE_FIELDS(QuerySpecification, condition, name_glob, includes_attributes,
                         includes_handles, grouping, now_ns)

// Covers the entries with the name hashes from Request::cookie to `last_hash`, and their subtrees.
struct ScanSlice {
  QuerySpecification query;
  PathGuard guard;
  uint64_t last_hash = UINT64_MAX;
  bool sums_each_subdirectory = false;  // A sum's key is then the index of a subdirectory, or 0.
};
CANOPY_EXTENSIBLE_FIELDS(ScanSlice, query, guard, last_hash, sums_each_subdirectory)

// Directory 0 is that of the request, and directory N is SliceResult::directories[N - 1].
struct SliceDirectory {
  uint32_t parent_index = 0;  // Lower than its own.
  std::string name;
  Handle handle;  // Only if the client needs it.
  int error = 0;  // Why it was not read.
};
CANOPY_EXTENSIBLE_FIELDS(SliceDirectory, parent_index, name, handle, error)

// Followed by its MatchAttributes, if the query needs those in the client.
struct SliceMatch {
  uint32_t directory_index = 0;
  std::string_view name;
  uint64_t inode_number = 0;
  uint8_t type = 0;  // The S_IFMT bits, shifted right by 12.
};
CANOPY_FIELDS(SliceMatch, directory_index, name, inode_number, type)

// The client decodes these for millions of entries, several times faster than Attributes.
struct MatchAttributes {
  uint32_t mode = 0;
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  uint64_t device = 0;
  int64_t atime_ns = 0;
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
  uint64_t block_count = 0;
  uint32_t writer_count = 0;
};
CANOPY_FIELDS(MatchAttributes, mode, link_count, uid, gid, size, device, atime_ns, mtime_ns,
              ctime_ns, block_count, writer_count)

// Between Attributes and MatchAttributes.
void copy_match_attributes(const auto& source, auto& target) {
  target.mode = source.mode;
  target.link_count = source.link_count;
  target.uid = source.uid;
  target.gid = source.gid;
  target.size = source.size;
  target.device = source.device;
  target.atime_ns = source.atime_ns;
  target.mtime_ns = source.mtime_ns;
  target.ctime_ns = source.ctime_ns;
  target.block_count = source.block_count;
  target.writer_count = source.writer_count;
}

struct SliceSum {
  uint64_t key = 0;
  Usage usage;
};
CANOPY_EXTENSIBLE_FIELDS(SliceSum, key, usage)

// A part of a directory that another slice must cover.
struct SliceRemainder {
  uint32_t directory_index = 0;
  uint64_t first_hash = 0;
  uint64_t last_hash = 0;
  ShardId shard = 0;  // A hint.
};
CANOPY_EXTENSIBLE_FIELDS(SliceRemainder, directory_index, first_hash, last_hash, shard)

// An entry whose attributes are not all on the shard. The client fetches and evaluates them, and
// covers the subtree.
struct UnresolvedEntry {
  uint32_t directory_index = 0;
  std::string name;
  Handle handle;
  bool may_match = false;
  ShardId shard = 0;          // A hint, for the inode.
  bool is_batchable = false;  // FileAttributes can describe it.
};
CANOPY_EXTENSIBLE_FIELDS(UnresolvedEntry, directory_index, name, handle, may_match, shard,
                         is_batchable)

// For each handle, at most kMaxFileBatchSize: empty if the shard cannot answer at once.
using FileAttributes = std::vector<std::optional<MatchAttributes>>;
inline constexpr size_t kMaxFileBatchSize = 128;

struct SliceResult {
  uint64_t examined_count = 0;
  std::vector<SliceDirectory> directories;
  std::string matches;  // Encoded SliceMatch values, each directory before its contents.
  std::vector<SliceSum> sums;
  std::vector<SliceRemainder> remainders;
  std::vector<UnresolvedEntry> unresolved_entries;
};
CANOPY_EXTENSIBLE_FIELDS(SliceResult, examined_count, directories, matches, sums, remainders,
                         unresolved_entries)

// Whether MatchAttributes follow each SliceMatch.
inline bool has_match_attributes(const QuerySpecification& query) {
  return query.includes_attributes || query.grouping;
}

struct RemovalCondition {
  uint64_t inode_number = 0;
  EntryCondition condition;
  PathGuard guard;  // For the directory of the entry.
};
CANOPY_EXTENSIBLE_FIELDS(RemovalCondition, inode_number, condition, guard)

}  // namespace canopy
