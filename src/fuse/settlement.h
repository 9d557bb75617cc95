// Copies the size and mtime of an object to its inode. See journal/mount-contents.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/data_directory_set.h"
#include "fuse/metadata_service.h"

namespace canopy::fuse {

using ObjectReader = absl::FunctionRef<Result<std::optional<ObjectState>>()>;
using SettlementSender = absl::FunctionRef<Result<Response>(const SettleContents&)>;

// Sends `call` with a newly read object until no other settlement has intervened. The first attempt
// keeps a predicted `call.object`.
Result<Settlement> run_settlement(SettleContents call, ObjectReader read_object,
                                  SettlementSender send);

// Settles files on behalf of the writers whose sessions have ended. Thread-safe.
class WriterEviction {
 public:
  // Asks about each session only once, so an instance should be short-lived.
  WriterEviction(MetadataService& metadata, DataDirectorySet& directories)
      : metadata_(metadata), directories_(directories) {}

  // Unless `is_forced`, does nothing if the sessions of all `file.writers` are open.
  Status settle_file(Caller& caller, const WrittenFile& file, bool is_forced = false);

 private:
  Result<bool> has_session_ended(Caller& caller, SessionId session);

  MetadataService& metadata_;
  DataDirectorySet& directories_;
  std::mutex mutex_;  // Guards the next member.
  absl::flat_hash_map<SessionId, bool> has_ended_by_session_;
};

}  // namespace canopy::fuse
