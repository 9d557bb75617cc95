// Keeps a regular file open while an O_PATH descriptor or a bind mount refers to it.
//
// The kernel sends no request for either, so the mount recognizes their system calls at the lookup.
// As an open file, it then outlasts another client's removal or rename.
// See journal/bug-bind-mount-loses-replaced-file.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <mutex>

#include "fuse/node_table.h"
#include "fuse/open_file.h"

namespace canopy::fuse {

class KernelRequest;
struct KernelConnection;

inline constexpr Nanoseconds kPathReferenceCheckIntervalNs = kSecond;

// Thread-safe.
class PathReferences {
 public:
  // Precedes the reply to a lookup, which has found the regular file `node` under `name`.
  void record_lookup(KernelRequest& request, const EntryName& name, KernelNodeId node);
  // Periodic. Closes the files whose references have ended.
  Status check_references(KernelConnection& connection, Caller& caller);

 private:
  struct Reference {
    std::shared_ptr<OpenFile> file;
    EntryName name;
    absl::flat_hash_set<pid_t> processes;  // That may have a descriptor.
    bool is_from_mount_call = false;
    Nanoseconds lookup_ns = 0;  // Of the last one.
    Nanoseconds next_check_ns = 0;
  };

  std::vector<std::shared_ptr<OpenFile>> take_ended_references(const KernelConnection& connection);

  uint64_t close_count_ = 0;  // Only for check_references.
  std::mutex mutex_;          // Guards the members below.
  // By the system call that has added them, so that a burst of descriptors excludes no mount.
  size_t descriptor_count_ = 0;
  size_t mount_count_ = 0;
  absl::flat_hash_map<KernelNodeId, Reference> references_;
};

}  // namespace canopy::fuse
