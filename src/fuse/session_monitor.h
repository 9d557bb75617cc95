// Whether the sessions of other mounts have ended.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "fuse/session.h"

namespace canopy::fuse {

// Asks about an open session again only when it may have expired. Thread-safe.
class SessionMonitor {
 public:
  SessionMonitor(MetadataService& metadata, const Session& session)
      : metadata_(metadata), session_(session) {}

  // Returns those of `registrations` whose sessions have ended. No other had expired when this call
  // began.
  Result<std::vector<Registration>> list_ended(Caller& caller,
                                               const std::vector<Registration>& registrations);

 private:
  MetadataService& metadata_;
  const Session& session_;
  std::mutex mutex_;  // Guards the next member.
  absl::flat_hash_map<SessionId, Nanoseconds> open_until_ns_;
};

}  // namespace canopy::fuse
