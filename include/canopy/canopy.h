// The C API of libcanopy. See docs/client-api.md. canopy/types.h describes the fields that each
// operation reads and sets.
#ifndef CANOPY_CANOPY_H
#define CANOPY_CANOPY_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

enum CanopyOperation {
  kCanopyStat,
  kCanopyAccess,
  kCanopyReadlink,
  kCanopyReaddir,
  kCanopyGetXattr,
  kCanopyListXattr,
  kCanopyMkdir,
  kCanopyCreate,
  kCanopyMknod,
  kCanopySymlink,
  kCanopyLink,
  kCanopyUnlink,
  kCanopyRmdir,
  kCanopyRename,
  kCanopySetattr,
  kCanopySetXattr,
  kCanopyRemoveXattr,
  kCanopyRetainHandle,
};

enum CanopyFlag {
  kCanopyFollowSymlink = 1 << 0,
  kCanopyExclusive = 1 << 1,
  kCanopyMustExist = 1 << 2,
  kCanopyNoReplace = 1 << 3,
  kCanopyExchange = 1 << 4,
  kCanopyWithAttributes = 1 << 5,
  kCanopySkipDirectoryTimes = 1 << 6,
  kCanopySetMode = 1 << 7,
  kCanopySetUid = 1 << 8,
  kCanopySetGid = 1 << 9,
  kCanopySetSize = 1 << 10,
  kCanopySetAtime = 1 << 11,
  kCanopySetMtime = 1 << 12,
  kCanopySetAtimeNow = 1 << 13,
  kCanopySetMtimeNow = 1 << 14,
  kCanopyOpenForWriting = 1 << 15,
};

// In a response, a NUL follows the `size` bytes. In a request, `data` may be NULL if `size` is 0.
typedef struct CanopyBytes {
  const char* data;
  size_t size;
} CanopyBytes;

// Unused fields must be zero. A NULL string is empty.
typedef struct CanopyRequest {
  uint32_t operation;  // CanopyOperation.
  uint32_t flags;      // CanopyFlag bits.
  const char* path;
  const char* destination;
  const char* name;
  CanopyBytes value;
  CanopyBytes base;              // The handle to which `path` is relative; empty for the root.
  CanopyBytes destination_base;  // The same for `destination`.
  uint32_t mode;
  uint32_t uid;
  uint32_t gid;
  uint32_t limit;
  uint64_t size;
  uint64_t device;
  int64_t atime_ns;
  int64_t mtime_ns;
  uint64_t cookie;
} CanopyRequest;

typedef struct CanopyAttributes {
  uint64_t inode_number;
  uint32_t mode;
  uint32_t link_count;
  uint32_t uid;
  uint32_t gid;
  uint64_t size;
  uint64_t device;
  int64_t atime_ns;
  int64_t mtime_ns;
  int64_t ctime_ns;
} CanopyAttributes;

typedef struct CanopyEntry {
  const char* name;
  CanopyBytes handle;
  CanopyAttributes attributes;
  bool has_attributes;  // Otherwise `attributes` has only the inode number and the file type.
} CanopyEntry;

typedef struct CanopyResponse {
  int error;  // 0 or an errno value. After ETIMEDOUT, a mutation may or may not take effect.
  bool created;
  CanopyAttributes attributes;
  CanopyBytes handle;
  CanopyBytes value;
  const CanopyEntry* entries;
  size_t entry_count;
  uint64_t next_cookie;
} CanopyResponse;

// Connections to a cluster, with the credentials that the process had when it connected.
// Thread-safe.
typedef struct CanopyClient CanopyClient;
// Owns the responses of one batch, and everything that they point to.
typedef struct CanopyResults CanopyResults;

// Blocks until the cluster answers. `timeout_ms` limits this call and each later request. On
// failure, returns NULL and writes the cause to `error`, as snprintf does.
CanopyClient* canopy_open_client(const char* configuration_file, uint32_t timeout_ms, char* error,
                                 size_t error_size);
// No other call on `client` may be in progress. Accepts NULL.
void canopy_close_client(CanopyClient* client);

// Pipelines `count` requests, which execute independently and in any order, and waits for all.
// Returns NULL and sets errno to EINVAL (an unknown operation or flag) or ENOTCONN (`client` was
// inherited through fork), having executed nothing, or to ENOMEM.
CanopyResults* canopy_execute_batch(CanopyClient* client, const CanopyRequest* requests,
                                    size_t count);
// An array in the order of the requests.
const CanopyResponse* canopy_get_responses(const CanopyResults* results);
// Accepts NULL.
void canopy_free_results(CanopyResults* results);

// Queries of a tree, which run on the servers. canopy/query.h describes the fields.

enum CanopyQueryFlag {
  // Each of these five enables the condition in its field.
  kCanopyQueryUid = 1 << 0,
  kCanopyQueryGid = 1 << 1,
  kCanopyQueryLargerThan = 1 << 2,
  kCanopyQueryOlderThan = 1 << 3,
  kCanopyQueryChangedSince = 1 << 4,
  kCanopyQueryAttributes = 1 << 5,
  kCanopyQueryDelete = 1 << 6,
  kCanopyQueryUsage = 1 << 7,  // Sums the matches instead of returning them.
};

enum CanopyGrouping {
  kCanopyByNothing,
  kCanopyByUser,
  kCanopyByGroup,
  kCanopyByAge,
  kCanopyByDirectory
};

// Unused fields must be zero.
typedef struct CanopyQuery {
  const char* path;
  const char* name_glob;
  uint32_t flags;      // CanopyQueryFlag bits.
  uint32_t grouping;   // CanopyGrouping, for kCanopyQueryUsage.
  uint32_t type_mask;  // Bits such as 1 << DT_REG.
  uint32_t uid;
  uint32_t gid;
  uint64_t larger_than_bytes;
  int64_t older_than_ns;
  int64_t changed_since_ns;
} CanopyQuery;

typedef struct CanopyFoundEntry {
  const char* path;
  int error;  // If not 0, `path` could not be read or removed.
  CanopyAttributes attributes;
} CanopyFoundEntry;

typedef struct CanopyUsageRow {
  uint64_t key;
  const char* path;
  uint64_t file_count;
  uint64_t directory_count;
  uint64_t byte_count;
} CanopyUsageRow;

typedef struct CanopySearchPage {
  const CanopyFoundEntry* entries;  // May be none, although more follow.
  size_t entry_count;
  uint64_t examined_count;  // Since the start.
  bool is_finished;
  // Set in the last page of a query with kCanopyQueryUsage.
  CanopyUsageRow total;
  const CanopyUsageRow* rows;
  size_t row_count;
} CanopySearchPage;

// A query in progress, for one thread at a time. Must end before its client is closed.
typedef struct CanopySearch CanopySearch;

// Sends nothing yet. On failure, returns NULL, sets errno to EINVAL or ENOMEM, and writes the cause
// to `error`, as snprintf does.
CanopySearch* canopy_start_search(CanopyClient* client, const CanopyQuery* query, char* error,
                                  size_t error_size);
// Blocks until a server answers. The page is valid until the next call for `search`. Returns NULL
// and sets errno to ENOTCONN (inherited through fork), ENOMEM or EPROTO; the search has then
// failed.
const CanopySearchPage* canopy_read_search(CanopySearch* search);
// Also cancels an unfinished search; removals in flight may still take effect. Accepts NULL.
void canopy_end_search(CanopySearch* search);

#ifdef __cplusplus
}
#endif
#endif
