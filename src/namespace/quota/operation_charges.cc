#include "namespace/quota/operation_charges.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

using LedgerUpdates = absl::InlinedVector<std::pair<QuotaId, QuotaLedger>, 1>;

QuotaLedger& get_update(LedgerUpdates& updates, QuotaId id) {
  const auto update = std::ranges::find(updates, id, &LedgerUpdates::value_type::first);
  return (update != updates.end() ? *update : updates.emplace_back(id, QuotaLedger{})).second;
}

// An entry or a trash entry.
struct Name {
  uint64_t inode_number = 0;
  std::string_view key;
  QuotaIds ids;

  bool is_in_trash() const { return get_record_table(key) == Table::kInode; }
};

// What one operation does to one inode. A rename moves it between two records.
struct InodeChange {
  uint64_t inode_number = 0;
  const Inode* old_inode = nullptr;
  Inode* new_inode = nullptr;
  Access* access = nullptr;  // That writes `new_inode`.
  absl::InlinedVector<Name, 1> removed_names;
  absl::InlinedVector<Name, 1> added_names;
};

std::optional<Name> get_name(std::string_view key, const std::optional<Record>& record) {
  if (!record) return std::nullopt;
  if (const auto* reference = std::get_if<Reference>(&*record))
    return Name{reference->address.inode_number, key, reference->quota_ids};
  if (const auto* entry = std::get_if<TrashEntry>(&*record))
    return Name{entry->address.inode_number, key, entry->quota_ids};
  if (get_record_table(key) != Table::kEntry) return std::nullopt;
  const auto& inode = std::get<Inode>(*record);
  return Name{inode.attributes.inode_number, key, list_linked_quotas(inode.charges)};
}

// An inline inode gets them with its charges.
void store_ids(Record& record, const QuotaIds& ids, std::string& value) {
  if (auto* reference = std::get_if<Reference>(&record)) {
    reference->quota_ids = ids;
    value = encode_record(*reference);
  } else if (auto* entry = std::get_if<TrashEntry>(&record)) {
    entry->quota_ids = ids;
    value = encode_record(*entry);
  }
}

// Precedes store_ids in a recount.
void record_added_quotas(TrashEntry& entry, const QuotaIds& ids, Nanoseconds time_ns) {
  std::erase_if(entry.added_quotas, [&](const AddedQuota& added) {
    return !std::ranges::binary_search(ids, added.id);
  });
  for (const QuotaId id : subtract_ids(ids, entry.quota_ids))
    entry.added_quotas.push_back({id, time_ns});
}

// The end of its last writer, as opposed to the last write, moves a removed file's bytes to the
// trash.
bool enters_trash_at_close(const InodeChange& change, const Inode& inode) {
  return change.old_inode != nullptr && is_written_orphan(*change.old_inode) &&
         inode.attributes.writer_count == 0 && inode.is_retained() && !inode.charges.quotas.empty();
}

std::optional<Record> decode_value(std::string_view value) {
  return value.empty() ? std::nullopt : std::optional(decode_record(value));
}

void update_link_counts(const InodeChange& change, Inode& inode) {
  std::vector<QuotaCharge>& charges = inode.charges.quotas;
  charges =
      change.old_inode != nullptr ? change.old_inode->charges.quotas : std::vector<QuotaCharge>();
  for (const Name& name : change.added_names)
    add_link_counts(charges, name.ids, 1, name.is_in_trash());
  for (const Name& name : change.removed_names)
    add_link_counts(charges, name.ids, -1, name.is_in_trash());
  if (!inode.is_orphan() || !change.added_names.empty())
    std::erase_if(charges, std::mem_fn(&QuotaCharge::has_no_name));
  uint8_t& flags = inode.attributes.quota_flags;
  flags = charges.empty() ? flags & ~kIsBelowQuotaRoot : flags | kIsBelowQuotaRoot;
}

void expire_reservation(const InodeChange& change, Inode& inode) {
  const Attributes& attributes = inode.attributes;
  const bool is_settled =
      change.old_inode != nullptr &&
      (change.old_inode->attributes.content_version != attributes.content_version ||
       change.old_inode->attributes.size != attributes.size);
  if (is_settled || attributes.writer_count == 0 || inode.charges.quotas.empty())
    inode.charges.reserved_size.reset();
}

// Gives the ledger a copy of the limits, whenever those change or the root comes or goes.
void update_limits(const InodeChange& change, LedgerUpdates& updates) {
  const bool was_root = change.old_inode != nullptr && is_live_quota_root(*change.old_inode);
  const bool is_root = change.new_inode != nullptr && is_live_quota_root(*change.new_inode);
  if (was_root == is_root && (!is_root || change.old_inode->quota == change.new_inode->quota))
    return;
  QuotaLedger& update = get_update(updates, change.inode_number);
  if (!is_root) {
    update.quota.version = change.old_inode->attributes.ctime_ns + 1;
    return;
  }
  change.new_inode->quota.version = change.new_inode->attributes.ctime_ns;
  update.quota = change.new_inode->quota;
  update.root = {change.inode_number, change.access->key};
}

}  // namespace

class OperationCharges::WriteSet {
 public:
  explicit WriteSet(OperationCharges& charges) : charges_(charges) {
    auto& accesses = charges.execution_.get_accesses();
    records_.reserve(accesses.size());  // The changes point into it.
    for (Access& access : accesses) {
      if (access.write) add_write(access);
    }
  }

  // Returns the updates of the ledgers.
  LedgerUpdates complete_inodes(Response& response, std::vector<InodeAddress>& recounted) {
    LedgerUpdates updates;
    const auto get_counters = [&](QuotaId id) -> QuotaCounters& {
      return get_update(updates, id).counters;
    };
    for (const InodeChange& change : changes_) {
      update_limits(change, updates);
      if (change.old_inode != nullptr) add_inode_usage(*change.old_inode, -1, get_counters);
      if (change.new_inode == nullptr) continue;
      Inode& inode = *change.new_inode;
      update_link_counts(change, inode);
      expire_reservation(change, inode);
      if (enters_trash_at_close(change, inode))
        inode.attributes.ctime_ns = charges_.execution_.get_time_after(inode.attributes.ctime_ns);
      if (inode.is_directory() && change.old_inode != nullptr) {
        update_recount(change, inode);
        if (inode.charges.recount.version > change.old_inode->charges.recount.version)
          recounted.push_back({change.inode_number, change.access->key});
      }
      add_inode_usage(inode, 1, get_counters);
      change.access->write->value = encode_record(inode);
      if (response.attributes.inode_number == change.inode_number)
        response.attributes.quota_flags = inode.attributes.quota_flags;
    }
    const auto is_empty = [](const auto& entry) {
      return entry.second.counters == QuotaCounters{} && entry.second.quota.version == 0;
    };
    updates.erase(std::remove_if(updates.begin(), updates.end(), is_empty), updates.end());
    return updates;
  }

 private:
  void add_write(Access& access) {
    auto& [old_record, new_record] =
        records_.emplace_back(decode_value(access.value), decode_value(access.write->value));
    if (const Inode* inode = old_record ? find_any_inode(*old_record) : nullptr)
      get_change(inode->attributes.inode_number).old_inode = inode;
    if (Inode* inode = new_record ? find_any_inode(*new_record) : nullptr) {
      InodeChange& change = get_change(inode->attributes.inode_number);
      change.new_inode = inode;
      change.access = &access;
    }
    std::optional<Name> old_name = get_name(access.key, old_record);
    std::optional<Name> new_name = get_name(access.key, new_record);
    const bool is_kept = old_name && new_name && old_name->inode_number == new_name->inode_number &&
                         !charges_.is_recount_;
    if (new_name) {
      const PolicyScope* scope = charges_.find_scope(access.key);
      new_name->ids = is_kept ? old_name->ids : scope != nullptr ? scope->quota_ids : QuotaIds();
      if (auto* entry = std::get_if<TrashEntry>(&*new_record);
          entry != nullptr && charges_.is_recount_) {
        const bool has_version = scope != nullptr && scope->recount.is_pending();
        record_added_quotas(
            *entry, new_name->ids,
            has_version ? scope->recount.version : charges_.execution_.get_time_ns());
      }
      store_ids(*new_record, new_name->ids, access.write->value);
    }
    if (is_kept) return;
    if (old_name) get_change(old_name->inode_number).removed_names.push_back(*old_name);
    if (new_name) get_change(new_name->inode_number).added_names.push_back(*new_name);
  }

  InodeChange& get_change(uint64_t inode_number) {
    const auto change = std::ranges::find(changes_, inode_number, &InodeChange::inode_number);
    return change != changes_.end() ? *change : changes_.emplace_back(InodeChange{inode_number});
  }

  // The names below a renamed directory need a recount if its quotas change. So they do if it
  // leaves a directory that is being recounted, whose walk may not reach them any more.
  void update_recount(const InodeChange& change, Inode& directory) const {
    if (charges_.is_recount_ || change.added_names.empty() || change.removed_names.empty()) return;
    const Name& from = change.removed_names.front();
    const Name& to = change.added_names.front();
    Recount recount{.added_ids = subtract_ids(to.ids, from.ids),
                    .removed_ids = subtract_ids(from.ids, to.ids)};
    if (const PolicyScope* source = charges_.find_scope(from.key))
      recount.merge_recount(source->recount);
    if (recount != Recount{}) request_recount(directory, recount);
  }

  OperationCharges& charges_;
  absl::InlinedVector<std::pair<std::optional<Record>, std::optional<Record>>, 4> records_;
  absl::InlinedVector<InodeChange, 2> changes_;
};

void request_recount(Inode& directory, const Recount& recount) {
  mark_trace_point("quota.requested_recount");
  directory.charges.recount.merge_recount(recount);
  directory.charges.recount.version = directory.attributes.ctime_ns;
}

Status OperationCharges::prepare_new_name(const Node& directory, const Node* source) {
  ASSIGN_OR_RETURN(scope, add_directory(directory, /*is_optional=*/!moves_directory_));
  if (!moves_directory_ && (!scope || scope->quota_ids.empty())) return {};
  ASSIGN_OR_RETURN(source_scope, source != nullptr ? add_directory(*source) : SharedPolicyScope());
  const auto is_exempt = [&](QuotaId id) {
    return source_scope && std::ranges::binary_search(source_scope->quota_ids, id);
  };
  for (const QuotaId id : scope->quota_ids) {
    if (!is_exempt(id) && std::ranges::count(limiting_ids_, id) == 0) limiting_ids_.push_back(id);
  }
  for (const auto& [address, quota] : scope->quota_roots) {
    if ((quota.was_at_inode_limit || quota.was_at_byte_limit) && !is_exempt(address.inode_number))
      return {EDQUOT};
  }
  return {};
}

// If the quotas in which `directory` counts are outdated, a recount has yet to reach its entries.
void OperationCharges::prepare_trash_entry(const Node& directory) {
  const Inode& inode = directory.inode;
  if (inode.attributes.quota_flags == 0 ||
      std::ranges::count(directories_, inode.placement, &Directory::placement) > 0)
    return;
  auto scope = std::make_shared<PolicyScope>();
  scope->quota_ids = list_linked_quotas(inode.charges);
  if (inode.is_quota_root())
    scope->quota_ids = unite_ids(scope->quota_ids, {directory.get_inode_number()});
  directories_.push_back({inode.placement, std::move(scope)});
}

Result<SharedPolicyScope> OperationCharges::prepare_recount(const Node& directory) {
  is_recount_ = true;
  return add_directory(directory);
}

// A directory that counts in no quota is in none, or a recount has yet to reach its entries. So its
// operations need not wait for the shards of its ancestors.
Result<SharedPolicyScope> OperationCharges::add_directory(const Node& directory, bool is_optional) {
  Result<SharedPolicyScope> result = lookup_.find_scope(execution_, directory, kQuotaPolicy);
  if (result.get_status().error == kBlocked && is_optional &&
      directory.inode.attributes.quota_flags == 0 && execution_.cancel_grant_wait()) {
    mark_trace_point("quota.skipped_lookup");
    return SharedPolicyScope();
  }
  RETURN_IF_ERROR(result.get_status());
  const SharedPolicyScope& scope = result.get_value();
  if (!scope->quota_ids.empty() || scope->recount.is_pending()) {
    const std::string& placement = directory.inode.placement;
    if (std::ranges::count(directories_, placement, &Directory::placement) == 0)
      directories_.push_back({placement, scope});
  }
  return result;
}

const PolicyScope* OperationCharges::find_scope(std::string_view key) const {
  const auto* directory =
      std::ranges::find(directories_, get_placement(key), &Directory::placement);
  return directory != directories_.end() ? directory->scope.get() : nullptr;
}

Status OperationCharges::check_credit(const Credit& need) {
  for (const QuotaId id : limiting_ids_) RETURN_IF_ERROR(check_new_name(id, need));
  return {};
}

Status OperationCharges::check_growth(const Inode& inode, uint64_t byte_count) {
  for (const QuotaCharge& charge : inode.charges.quotas) {
    if (charge.link_count == 0 && !is_written_orphan(inode)) continue;
    RETURN_IF_ERROR(quotas_.accounts.check_credit(execution_, charge.id, nullptr, {0, byte_count}));
  }
  return {};
}

// A name needs room below both limits, even if it takes none.
Status OperationCharges::check_new_name(QuotaId id, Credit need) {
  need = {std::max<uint64_t>(need.inode_count, 1), std::max<uint64_t>(need.byte_count, 1)};
  const QuotaRoot* known_root = nullptr;
  for (const Directory& directory : directories_) {
    for (const QuotaRoot& root : directory.scope->quota_roots) {
      if (root.address.inode_number == id) known_root = &root;
    }
  }
  return quotas_.accounts.check_credit(execution_, id, known_root, need);
}

Status OperationCharges::charge_writes(Response& response) {
  const auto has_quota_fields = [](const Access& access) {
    return access.write && (has_quota_flags(access.value) || has_quota_flags(access.write->value));
  };
  if (directories_.empty() && std::ranges::none_of(execution_.get_accesses(), has_quota_fields))
    return {};
  std::vector<InodeAddress> recounted;
  LedgerUpdates updates = WriteSet(*this).complete_inodes(response, recounted);

  for (const QuotaId id : limiting_ids_) {
    const auto* update = std::ranges::find(updates, id, &LedgerUpdates::value_type::first);
    const Usage added = update != updates.end() ? update->second.counters.get_usage() : Usage{};
    RETURN_IF_ERROR(check_new_name(id, {added.inode_count, added.byte_count}));
  }
  for (const auto& [id, update] : updates) {
    const Credit growth{.byte_count = limits_growth_ ? update.counters.get_usage().byte_count : 0};
    if (growth.byte_count > 0)
      RETURN_IF_ERROR(quotas_.accounts.check_credit(execution_, id, nullptr, growth));
  }
  execution_.set_decision_action(
      [&quotas = quotas_, updates = std::move(updates), recounted = std::move(recounted)] {
        for (const auto& [id, update] : updates) quotas.accounts.record_update(id, update);
        for (const InodeAddress& directory : recounted)
          quotas.router.send_to_key(directory.key, RecountNotice{directory.inode_number});
      });
  return {};
}

}  // namespace canopy
