#include "model/quota.h"

#include <algorithm>
#include <iterator>

namespace canopy {

void Recount::merge_recount(const Recount& other) {
  version = std::max(version, other.version);
  added_ids = unite_ids(added_ids, other.added_ids);
  removed_ids = unite_ids(removed_ids, other.removed_ids);
}

QuotaIds unite_ids(const QuotaIds& left, const QuotaIds& right) {
  QuotaIds ids;
  std::ranges::set_union(left, right, std::back_inserter(ids));
  return ids;
}

QuotaIds subtract_ids(const QuotaIds& left, const QuotaIds& right) {
  QuotaIds ids;
  std::ranges::set_difference(left, right, std::back_inserter(ids));
  return ids;
}

QuotaIds list_linked_quotas(const InodeCharges& charges) {
  QuotaIds ids;
  for (const QuotaCharge& charge : charges.quotas) {
    if (charge.link_count > 0) ids.push_back(charge.id);
  }
  return ids;
}

void add_link_counts(std::vector<QuotaCharge>& charges, const QuotaIds& ids, int difference,
                     bool is_in_trash) {
  for (const QuotaId id : ids) {
    auto charge = std::ranges::lower_bound(charges, id, {}, &QuotaCharge::id);
    if (charge == charges.end() || charge->id != id) charge = charges.insert(charge, {id});
    // After a salvage, the name and the inode may have different ages.
    uint32_t& count = is_in_trash ? charge->trash_count : charge->link_count;
    count = std::max<int64_t>(int64_t{count} + difference, 0);
  }
}

}  // namespace canopy
