// The parts of inodes and names that quotas use. See docs/architecture.md and journal/quotas.md.
//
// Each name stores the quotas in which it is counted, and its inode stores how many of its names
// each quota has. The usage of a quota is the sum over the inodes that list it, so it follows from
// the old and new values of the records that an operation writes. A new name gets the quotas of its
// ancestors. When those change for existing names, a *recount* corrects them.
#pragma once

#include <optional>
#include <vector>

#include "base/ids.h"

namespace canopy {

using QuotaId = uint64_t;               // The inode number of the quota root.
using QuotaIds = std::vector<QuotaId>;  // Sorted.

inline constexpr uint64_t kNoQuotaLimit = UINT64_MAX;

// A part of the inode of a quota root.
struct Quota {
  uint64_t inode_limit = kNoQuotaLimit;
  uint64_t byte_limit = kNoQuotaLimit;
  // The result of the last scan of release 0.2 or 0.3. In force until the first recount ends.
  bool was_at_inode_limit = false;
  bool was_at_byte_limit = false;
  Nanoseconds version = 0;  // The root's ctime at the last change; 0 if those releases made it.
  uint64_t trash_byte_limit = kNoQuotaLimit;  // See namespace/quota/trash_evictor.h.

  bool operator==(const Quota&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(Quota, inode_limit, byte_limit, was_at_inode_limit, was_at_byte_limit,
                         version, trash_byte_limit)

struct QuotaCharge {
  QuotaId id = 0;
  // An orphan keeps the charges of its last name, with both counts 0.
  uint32_t link_count = 0;
  uint32_t trash_count = 0;

  bool operator==(const QuotaCharge&) const = default;
  bool has_no_name() const { return link_count == 0 && trash_count == 0; }
};
CANOPY_FIELDS(QuotaCharge, id, link_count, trash_count)

// A part of a separate directory, while the names below it may be counted in wrong quotas.
struct Recount {
  Nanoseconds version = 0;  // The directory's ctime when the need arose; 0 without a recount.
  QuotaIds added_ids;       // The quotas that may lack some of those names.
  QuotaIds removed_ids;     // The quotas that may wrongly include some.

  bool operator==(const Recount&) const = default;
  bool is_pending() const { return version != 0; }
  void merge_recount(const Recount& other);
};
CANOPY_EXTENSIBLE_FIELDS(Recount, version, added_ids, removed_ids)

// A part of each inode.
struct InodeCharges {
  std::vector<QuotaCharge> quotas;  // Sorted.
  // From a writer's ReserveBytes. Replaces the size until the next settlement.
  std::optional<uint64_t> reserved_size;
  Recount recount;

  bool operator==(const InodeCharges&) const = default;
};
CANOPY_EXTENSIBLE_FIELDS(InodeCharges, quotas, reserved_size, recount)

QuotaIds unite_ids(const QuotaIds& left, const QuotaIds& right);
QuotaIds subtract_ids(const QuotaIds& left, const QuotaIds& right);
// The quotas in which the inode has a name. For an inline inode, those of its only name.
QuotaIds list_linked_quotas(const InodeCharges& charges);
// Adds `difference` to the link count or trash count of each of `ids`. Keeps the charges that reach
// 0.
void add_link_counts(std::vector<QuotaCharge>& charges, const QuotaIds& ids, int difference,
                     bool is_in_trash = false);

}  // namespace canopy
