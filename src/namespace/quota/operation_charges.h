// The one place where usage is counted: after an operation has succeeded, from the old and new
// values of the records that it writes. See model/quota.h.
#pragma once

#include "namespace/quota/quota_service.h"

namespace canopy {

// The quotas' part of one run of an operation.
class OperationCharges {
 public:
  OperationCharges(Execution& execution, PolicyLookup& lookup, QuotaService& quotas)
      : execution_(execution), lookup_(lookup), quotas_(quotas) {}

  // Must precede the last read of an operation that adds a name to `directory`. The operation then
  // fails with EDQUOT at a limit. A rename passes its `source` directory, and is exempt from the
  // quotas that enclose both.
  Status prepare_new_name(const Node& directory, const Node* source = nullptr);
  // Must precede that if the operation gives an existing directory a new name.
  void prepare_directory_move() { moves_directory_ = true; }
  // Follows prepare_new_name for a directory that leaves the trash of `source`.
  Status prepare_directory_restore(const Node& directory, const Node& source) {
    RETURN_IF_ERROR(add_directory(directory).get_status());
    return add_directory(source).get_status();
  }
  // Precedes a new trash entry in `directory`. Reads nothing.
  void prepare_trash_entry(const Node& directory);
  // Like prepare_new_name, without a limit. Each name in `directory` that the operation writes gets
  // the result.
  Result<SharedPolicyScope> prepare_recount(const Node& directory);
  // Makes the operation fail with EDQUOT if a file's growth exceeds a limit.
  void limit_growth() { limits_growth_ = true; }
  // Whether the quotas of prepare_new_name admit `need`. Fails with EDQUOT.
  Status check_credit(const Credit& need);
  // The same for the quotas of `inode`.
  Status check_growth(const Inode& inode, uint64_t byte_count);
  CreditAccounts& get_accounts() { return quotas_.accounts; }

  // Completes the written records, checks the limits, and has the decision update the counters.
  Status charge_writes(Response& response);

 private:
  class WriteSet;

  struct Directory {
    std::string placement;
    SharedPolicyScope scope;
  };

  // The result is null only if `is_optional`.
  Result<SharedPolicyScope> add_directory(const Node& directory, bool is_optional = false);
  const PolicyScope* find_scope(std::string_view key) const;
  Status check_new_name(QuotaId id, Credit need);

  Execution& execution_;
  PolicyLookup& lookup_;
  QuotaService& quotas_;
  absl::InlinedVector<Directory, 2> directories_;  // Omits those to which no quota is relevant.
  absl::InlinedVector<QuotaId, 4> limiting_ids_;
  bool limits_growth_ = false;
  bool moves_directory_ = false;
  bool is_recount_ = false;
};

// Adds `recount`, whose version is ignored, to the separate `directory`, whose ctime the operation
// has raised.
void request_recount(Inode& directory, const Recount& recount);

}  // namespace canopy
