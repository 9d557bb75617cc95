#include "model/quota_ledger.h"

namespace canopy {
namespace {

// Storage rounds up to blocks, and adds index blocks. That is no preallocation.
constexpr uint64_t kMaxRoundingBytes = 128 << 10;
constexpr uint64_t kBytesPerIndexByte = 64;

}  // namespace

void QuotaCounters::add_counters(const QuotaCounters& other) {
  inode_count += other.inode_count;
  directory_count += other.directory_count;
  byte_count.add_sum(other.byte_count);
  growing_recount_count += other.growing_recount_count;
  shrinking_recount_count += other.shrinking_recount_count;
  trash_inode_count += other.trash_inode_count;
  trash_byte_count.add_sum(other.trash_byte_count);
}

Usage QuotaCounters::get_usage() const {
  return {static_cast<uint64_t>(std::max<int64_t>(inode_count, 0)),
          static_cast<uint64_t>(std::max<int64_t>(directory_count, 0)),
          byte_count.clamp_to_uint64()};
}

void QuotaLedger::apply_update(const QuotaLedger& update) {
  counters.add_counters(update.counters);
  const bool is_first_root = quota.version == 0 && update.has_root();
  if (update.quota.version <= quota.version && !is_first_root) return;
  quota = update.quota;
  root = update.root;
}

std::string QuotaLedger::encode_value() const {
  return has_root() || counters != QuotaCounters{} ? encode_payload_record(*this) : "";
}

std::optional<QuotaId> parse_ledger_key(std::string_view key) {
  static const std::string kFirstKey = make_ledger_key(0);
  const size_t prefix_size = kFirstKey.size() - sizeof(QuotaId);
  if (key.size() != kFirstKey.size() || key.compare(0, prefix_size, kFirstKey, 0, prefix_size) != 0)
    return std::nullopt;
  return load_big_endian64(key.data() + prefix_size);
}

const std::string& get_old_quota_registry_key() {
  static const std::string kKey = make_old_measurement_key(0);
  return kKey;
}

uint64_t compute_charged_bytes(const Inode& inode) {
  const Attributes& attributes = inode.attributes;
  if (!S_ISREG(attributes.mode)) return 0;
  if (inode.charges.reserved_size) return *inode.charges.reserved_size;
  const uint64_t size = attributes.size;
  const uint64_t allocated_bytes =
      std::min<uint64_t>(attributes.block_count, INT64_MAX / 512) * 512;
  const bool is_preallocated =
      allocated_bytes > size &&
      allocated_bytes - size > kMaxRoundingBytes + size / kBytesPerIndexByte;
  return is_preallocated ? allocated_bytes : size;
}

void add_inode_usage(const Inode& inode, int sign,
                     absl::FunctionRef<QuotaCounters&(QuotaId)> get_counters) {
  const uint64_t byte_count = compute_charged_bytes(inode);
  for (const QuotaCharge& charge : inode.charges.quotas) {
    if (charge.link_count > 0) {
      QuotaCounters& counters = get_counters(charge.id);
      counters.byte_count.add_bytes(byte_count, sign);
      counters.inode_count += sign;
      if (inode.is_directory()) counters.directory_count += sign;
    } else if (is_written_orphan(inode)) {
      get_counters(charge.id).byte_count.add_bytes(byte_count, sign);
    } else if (counts_as_trash(inode, charge)) {
      QuotaCounters& counters = get_counters(charge.id);
      counters.trash_byte_count.add_bytes(byte_count, sign);
      counters.trash_inode_count += sign;
    }
  }
  for (const QuotaId id : inode.charges.recount.added_ids)
    get_counters(id).growing_recount_count += sign;
  for (const QuotaId id : inode.charges.recount.removed_ids)
    get_counters(id).shrinking_recount_count += sign;
}

}  // namespace canopy
