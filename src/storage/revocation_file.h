// A server's copy of the revoked keys, from which a lost cluster map is rebuilt.
#pragma once

#include <vector>

#include "runtime/disk.h"

namespace canopy {

// Not thread-safe. No completion of `disk` may run after the destructor.
class RevocationFile {
 public:
  // Makes start-up calls on `disk`. A corrupt file counts as empty.
  RevocationFile(Disk& disk, uint64_t cluster_id);

  // Sorted.
  const std::vector<uint64_t>& get_key_ids() const { return key_ids_; }
  bool is_durable() const { return pending_write_count_ == 0; }
  // `key_ids` is sorted. Never removes a key.
  void add_key_ids(const std::vector<uint64_t>& key_ids);

 private:
  Disk& disk_;
  uint64_t checksum_seed_;
  std::vector<uint64_t> key_ids_;
  size_t pending_write_count_ = 0;
};

}  // namespace canopy
