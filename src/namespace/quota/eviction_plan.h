// Selects the removals that a quota's trash loses. Performs no I/O.
#pragma once

#include <map>
#include <vector>

#include "model/trash_messages.h"

namespace canopy {

// The files whose bytes have entered the trash last have caused the excess. If a user's removal of
// such a file, or a write after it, has added them, that user loses as many bytes of its own oldest
// removals, or the file itself if those are too few. A file whose bytes have entered in another
// way, such as by a rename, is itself evicted. A file is evicted with all its entries in the quota.
class EvictionPlan {
 public:
  // The plan ignores bytes that have entered the trash after `time_ns`, when it exceeded
  // `limit_bytes` by `excess_bytes`.
  EvictionPlan(QuotaId id, uint64_t limit_bytes, uint64_t excess_bytes, Nanoseconds time_ns)
      : id_(id), limit_bytes_(limit_bytes), excess_bytes_(excess_bytes), time_ns_(time_ns) {}

  // In any order. Selects no entry twice, even if it is added twice.
  void add_removal(const std::string& key, const TrashEntry& entry, const TrashCharge& charge);
  // The excess may have shrunk to `excess_bytes` meanwhile. Frees no part of it that the added
  // files do not explain: the listing has then missed a file, which may be the cause.
  std::vector<CollectTrashEntry> select_removals(uint64_t excess_bytes) const;

 private:
  struct File {
    uint64_t inode_number = 0;
    std::map<std::string, Removal> removals;  // By key.
    uint64_t byte_count = 0;
    Removal last_removal;
    // When its bytes entered the trash, and the user who added them, if any.
    Nanoseconds charge_time_ns = 0;
    std::optional<uint32_t> charged_uid;

    bool has_one_user() const;
  };

  // The first files, in the order of their ranks, whose bytes reach the excess.
  struct Prefix {
    // By rank, time of the last removal and inode number.
    std::map<std::tuple<Nanoseconds, Nanoseconds, uint64_t>, File> files;
    __uint128_t byte_count = 0;
  };

  void update_charge_time(File& file, const TrashEntry& entry, const TrashCharge& charge) const;
  void add_file(const File& file);
  void extend_prefix(Prefix& prefix, Nanoseconds rank, const File& file) const;

  const QuotaId id_;
  const uint64_t limit_bytes_;
  const uint64_t excess_bytes_;
  const Nanoseconds time_ns_;
  __uint128_t added_bytes_ = 0;
  std::map<uint64_t, File> incomplete_files_;  // By inode number. They have further entries.
  Prefix latest_;
  std::map<uint32_t, Prefix> oldest_;  // By uid. Omits the files that another user has removed too.
};

}  // namespace canopy
