#include "client/admin/quota_checker.h"

#include <fmt/core.h>

#include "model/table.h"

namespace canopy {
namespace {

// The address of an inline inode stays valid after the inode becomes separate.
bool is_address_of(const InodeAddress& address, const InodeAddress& inode) {
  return address.inode_number == inode.inode_number &&
         (address.key == inode.key ||
          (is_record_key(address.key) &&
           make_inode_key(address.key, address.inode_number) == inode.key));
}

std::string format_counters(const QuotaCounters& counters) {
  return fmt::format(
      "{} files, {} bytes, {} files and {} bytes in the trash, and {} recounts",
      counters.inode_count, counters.byte_count.clamp_to_uint64(), counters.trash_inode_count,
      counters.trash_byte_count.clamp_to_uint64(),
      static_cast<uint64_t>(counters.growing_recount_count) + counters.shrinking_recount_count);
}

std::string format_limit(uint64_t limit) {
  return limit == kNoQuotaLimit ? "unlimited" : std::to_string(limit);
}

}  // namespace

void QuotaChecker::add_record(std::string_view key, const Record& record) {
  if (const auto* inode = std::get_if<Inode>(&record)) {
    add_inode(key, *inode);
  } else if (const auto* removed = std::get_if<RemovedInode>(&record)) {
    add_inode(key, removed->inode);
  } else if (const auto* reference = std::get_if<Reference>(&record)) {
    add_name(key, reference->quota_ids);
    if (!reference->quota_ids.empty())
      add_link_counts(link_counts_[reference->address.inode_number].counted, reference->quota_ids,
                      1);
  } else if (const auto* entry = std::get_if<TrashEntry>(&record)) {
    // An earlier release may have erased the inode of an unrecorded entry.
    if (entry->link_id != kUnrecordedLinkId) trash_ids_[entry->directory].insert(entry->quota_ids);
    if (!entry->quota_ids.empty())
      add_link_counts(link_counts_[entry->address.inode_number].counted, entry->quota_ids, 1,
                      /*is_in_trash=*/true);
  } else if (const auto* stored = std::get_if<SessionRecord>(&record)) {
    if (key == get_old_quota_registry_key())
      old_registry_ = decode<OldQuotaRegistry>(stored->payload);
    if (const std::optional<QuotaId> id = parse_ledger_key(key))
      stored_ledgers_[*id] = decode<QuotaLedger>(stored->payload);
  }
}

void QuotaChecker::add_inode(std::string_view key, const Inode& inode) {
  const uint64_t number = inode.attributes.inode_number;
  add_inode_usage(inode, 1,
                  [&](QuotaId id) -> QuotaCounters& { return counted_ledgers_[id].counters; });
  if (is_live_quota_root(inode)) {
    counted_ledgers_[number].quota = inode.quota;
    counted_ledgers_[number].root = {number, std::string(key)};
  }
  if (inode.is_directory()) {
    directories_[number] = {
        inode.parent.inode_number, inode.placement, inode.is_quota_root(),
        inode.charges.recount.is_pending() || (inode.is_quota_root() && inode.quota.version == 0)};
  }
  std::vector<QuotaCharge> stored = inode.charges.quotas;
  std::erase_if(stored, std::mem_fn(&QuotaCharge::has_no_name));
  if (get_record_table(key) == Table::kEntry) {
    const QuotaIds ids = list_linked_quotas(inode.charges);
    add_name(key, ids);
    if (std::ranges::all_of(stored, [](const QuotaCharge& charge) {
          return charge == QuotaCharge{charge.id, 1};
        }))
      return;
    add_link_counts(link_counts_[number].counted, ids, 1);
  }
  if (!stored.empty()) link_counts_[number].stored = std::move(stored);
}

void QuotaChecker::add_name(std::string_view key, const QuotaIds& ids) {
  auto entry = name_ids_.find(get_placement(key));
  if (entry == name_ids_.end())
    entry = name_ids_.try_emplace(std::string(get_placement(key))).first;
  entry->second.insert(ids);
}

const std::optional<QuotaIds>& QuotaChecker::compute_expected_ids(uint64_t directory,
                                                                  ExpectedIds& known) const {
  // The placeholders end a cycle.
  std::vector<uint64_t> path;
  uint64_t number = directory;
  while (known.try_emplace(number).second && directories_.contains(number)) {
    path.push_back(number);
    number = directories_.at(number).parent;
  }
  std::optional<QuotaIds> ids = known.at(number);
  if (!path.empty() && path.back() == kRootInodeNumber) ids.emplace();
  for (; !path.empty(); path.pop_back()) {
    const Directory& node = directories_.at(path.back());
    if (node.is_recounted) ids.reset();
    if (ids && node.is_quota_root) ids = unite_ids(*ids, {path.back()});
    known[path.back()] = ids;
  }
  return known.at(directory);
}

std::vector<uint64_t> QuotaChecker::find_miscounted_directories() const {
  std::vector<uint64_t> numbers;
  if (counted_ledgers_.empty() && link_counts_.empty()) return numbers;
  ExpectedIds known;
  for (const auto& [number, directory] : directories_) {
    const std::optional<QuotaIds>& expected = compute_expected_ids(number, known);
    const auto has_other_ids = [&](const auto& ids_by_directory, const auto& key) {
      const auto ids = ids_by_directory.find(key);
      return expected && ids != ids_by_directory.end() && ids->second != std::set{*expected};
    };
    if (has_other_ids(name_ids_, directory.placement) || has_other_ids(trash_ids_, number))
      numbers.push_back(number);
  }
  return numbers;
}

std::map<uint64_t, std::vector<QuotaCharge>> QuotaChecker::find_wrong_charges() const {
  std::map<uint64_t, std::vector<QuotaCharge>> charges;
  for (const auto& [number, counts] : link_counts_) {
    if (counts.stored != counts.counted) charges[number] = counts.counted;
  }
  return charges;
}

QuotaIds QuotaChecker::list_roots() const {
  QuotaIds ids;
  for (const auto& [id, ledger] : counted_ledgers_) {
    if (ledger.has_root()) ids.push_back(id);
  }
  return ids;
}

QuotaIds QuotaChecker::find_unregistered_roots() const {
  QuotaIds ids = list_roots();
  std::erase_if(ids, [&](QuotaId id) {
    const QuotaLedger& ledger = counted_ledgers_.at(id);
    return ledger.quota.version != 0 ||
           std::ranges::any_of(old_registry_, [&](const InodeAddress& address) {
             return is_address_of(address, ledger.root);
           });
  });
  return ids;
}

std::map<QuotaId, QuotaLedger> QuotaChecker::find_wrong_ledgers() const {
  std::map<QuotaId, QuotaLedger> ledgers = counted_ledgers_;
  for (const auto& [id, ledger] : stored_ledgers_) ledgers.try_emplace(id);
  std::erase_if(ledgers, [&](const auto& entry) {
    const auto& [id, counted] = entry;
    const auto found = stored_ledgers_.find(id);
    const QuotaLedger stored = found != stored_ledgers_.end() ? found->second : QuotaLedger{};
    if (stored.counters != counted.counters) return false;
    // A late report can restore the limits of a removed quota, which then apply to nothing.
    if (!counted.has_root() || counted.quota.version == 0) return true;
    const auto get_limits = [](const Quota& quota) {
      return std::tuple(quota.inode_limit, quota.byte_limit, quota.trash_byte_limit, quota.version);
    };
    return get_limits(stored.quota) == get_limits(counted.quota) &&
           is_address_of(stored.root, counted.root);
  });
  return ledgers;
}

std::vector<FsckProblem> QuotaChecker::find_problems() const {
  std::vector<FsckProblem> problems;
  const auto add_problem = [&](std::string description) {
    problems.push_back({ProblemKind::kWrongQuotaUsage, std::move(description)});
  };
  for (const auto& [number, charges] : find_wrong_charges())
    add_problem(fmt::format("inode {}: its quotas differ from those of its names", number));
  for (const uint64_t number : find_miscounted_directories())
    add_problem(fmt::format("directory inode {}: a name in it counts in wrong quotas", number));
  for (const auto& [id, counted] : find_wrong_ledgers()) {
    const auto found = stored_ledgers_.find(id);
    const QuotaCounters stored =
        found != stored_ledgers_.end() ? found->second.counters : QuotaCounters{};
    if (!counted.has_root() && found != stored_ledgers_.end() && found->second.has_root()) {
      const Quota& quota = found->second.quota;
      add_problem(fmt::format(
          "quota of inode {}: its directory is lost, with limits of {} files and {} bytes", id,
          format_limit(quota.inode_limit), format_limit(quota.byte_limit)));
      continue;
    }
    add_problem(
        stored == counted.counters
            ? fmt::format("quota of inode {}: its ledger has other limits or another root", id)
            : fmt::format("quota of inode {}: its ledger has {}, expected {}", id,
                          format_counters(stored), format_counters(counted.counters)));
  }
  for (const QuotaId id : find_unregistered_roots()) {
    problems.push_back(
        {ProblemKind::kUnregisteredQuota,
         fmt::format("quota of inode {}: the registry of its release omits it", id)});
  }
  return problems;
}

}  // namespace canopy
