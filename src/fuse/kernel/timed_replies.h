// The replies that the kernel may cache for `--cache-seconds`. Such a mount predicts no path,
// because the kernel skips the requests that bind a PathPrefetch to its system call.
// See journal/mount-cache-seconds.md.
#pragma once

#include "fuse/kernel/kernel_request.h"

namespace canopy::fuse {

// `inode_number` and `directory` are keys of the InodeTable.

bool has_timed_replies(const KernelRequest& request);
FetchStamp make_fetch_stamp(const KernelRequest& request);
// Precedes the reply to a change of the request's nodes.
void record_own_change(const KernelRequest& request);
// The same for a node that has lost a name, or 0.
void record_own_change(const KernelRequest& request, KernelNodeId node);
// Follows a granted lock, after which a stat must show the writes of its former holders.
void expire_attributes(const KernelRequest& request);

// Whether the InodeTable has attributes whose timeout has not expired.
bool has_recent_attributes(const KernelRequest& request, uint64_t inode_number);
// Whether the names in `directory` may be cached. The kernel checks the search permission itself,
// but does not know of root squash.
bool may_cache_names(const KernelRequest& request, const Attributes& directory);
// Whether a regular file has a writer on any mount, or has just had one.
bool may_have_writer(const KernelRequest& request, const Attributes& attributes);
// For `attributes` with all times, which the request of `stamp` has stored in the InodeTable.
double compute_attribute_timeout(const KernelRequest& request, uint64_t inode_number,
                                 const Attributes& attributes, const FetchStamp& stamp);
// For a name that `request` has just created in `directory`.
void set_creation_timeouts(const KernelRequest& request, uint64_t directory,
                           const FetchStamp& stamp, fuse_entry_param& entry);

// These require has_timed_replies.

Result<fuse_entry_param> make_timed_entry(KernelRequest& request, uint64_t directory,
                                          const EntryName& name);
// For a READDIRPLUS. The node id is 0, and no reference is added, unless `listed` can be cached.
fuse_entry_param make_listed_entry(KernelRequest& request, const DirectoryEntry& listed,
                                   const FetchStamp& stamp, uint64_t session_sequence);
// Acts as a handler if the InodeTable is recent enough, or a directory's times are not needed.
std::optional<Status> try_timed_getattr(KernelRequest& request, uint64_t inode_number);
// Precedes the open of an existing file, and makes the InodeTable current. If the file has lost its
// name, or that is unknown, this fails with ESTALE, and the kernel looks up the whole path again.
Status revalidate_for_open(KernelRequest& request, uint64_t inode_number);
// Precedes every ESTALE of an open.
void record_refused_open(const KernelRequest& request);

}  // namespace canopy::fuse
