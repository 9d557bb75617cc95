// Recounts the quotas from the records, and compares the result with the ledgers. Performs no I/O.
#pragma once

#include <map>
#include <set>

#include "client/admin/fsck_problem.h"
#include "model/quota_ledger.h"

namespace canopy {

// Keeps the placement of each directory, and the charges of each separate inode.
class QuotaChecker {
 public:
  // The order is irrelevant. Throws DecodeError.
  void add_record(std::string_view key, const Record& record);

  // The remaining methods require that all records have been added.

  std::vector<FsckProblem> find_problems() const;
  // The right charges of each inode that has others, by inode number.
  std::map<uint64_t, std::vector<QuotaCharge>> find_wrong_charges() const;
  // The directories that no Recount covers, and whose names count in other quotas than theirs.
  std::vector<uint64_t> find_miscounted_directories() const;
  // The roots of releases 0.2 and 0.3 that their registry omits, so that no shard adopts them.
  QuotaIds find_unregistered_roots() const;
  // The right value of each ledger that has another.
  std::map<QuotaId, QuotaLedger> find_wrong_ledgers() const;
  QuotaIds list_roots() const;

 private:
  struct Directory {
    uint64_t parent = 0;
    std::string placement;
    bool is_quota_root = false;
    bool is_recounted = false;  // Now, or once a shard has adopted its quota.
  };
  struct LinkCounts {
    std::vector<QuotaCharge> stored;
    std::vector<QuotaCharge> counted;
  };
  // std::nullopt below a Recount, and without a path to the root.
  using ExpectedIds = std::map<uint64_t, std::optional<QuotaIds>>;

  void add_inode(std::string_view key, const Inode& inode);
  void add_name(std::string_view key, const QuotaIds& ids);
  const std::optional<QuotaIds>& compute_expected_ids(uint64_t directory, ExpectedIds& known) const;

  std::map<uint64_t, Directory> directories_;                        // By inode number.
  std::map<std::string, std::set<QuotaIds>, std::less<>> name_ids_;  // By placement.
  std::map<uint64_t, std::set<QuotaIds>> trash_ids_;  // By the directory's inode number.
  std::map<uint64_t, LinkCounts> link_counts_;        // By inode number.
  std::map<QuotaId, QuotaLedger> stored_ledgers_;
  std::map<QuotaId, QuotaLedger> counted_ledgers_;
  OldQuotaRegistry old_registry_;
};

}  // namespace canopy
