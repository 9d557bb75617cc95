// Parameters of the file system semantics.
#pragma once

#include "base/ids.h"
#include "model/handle_tag.h"

namespace canopy {

struct NamespaceSettings {
  uint32_t root_uid = 0;  // Owner of "/" in a new cluster.
  uint32_t root_gid = 0;
  // Becomes the secret of a cluster that has none. A server draws it when it starts.
  HandleSecret random_handle_secret{.low = 1};
  Nanoseconds forwarding_retention_ns = 120 * kSecond;
  uint64_t trash_limit_bytes = 1 << 30;  // Of the keys and values in one shard.
};

}  // namespace canopy
