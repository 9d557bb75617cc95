#include "client/admin/snapshot_sums.h"

#include <fmt/core.h>

#include "model/record.h"

namespace canopy {

void SnapshotSums::add_record(const SnapshotRecord& stored) {
  const int sign = stored.is_in_base ? -1 : 1;
  const Record record = decode_record(stored.value);
  const KeyParts parts = split_record_key(stored.key);
  if (const auto* inode = std::get_if<Inode>(&record)) {
    const Attributes& attributes = inode->attributes;
    const bool is_root = attributes.inode_number == kRootInodeNumber;
    add_to_inode(attributes.inode_number, sign,
                 is_root ? 0 : sign * static_cast<int>(attributes.link_count));
    if (inode->is_directory()) {
      PlacementSums& placement = placements_[hash_name(inode->placement)];
      placement.directory_count += sign;
      placement.inode_number_bits ^= attributes.inode_number;
    }
    if (parts.kind == KeyKind::kEntry)
      add_name(parts, attributes.inode_number, attributes.mode, sign);
  } else if (const auto* reference = std::get_if<Reference>(&record)) {
    add_name(parts, reference->address.inode_number, reference->file_type, sign);
  }
}

std::optional<std::string> SnapshotSums::find_defect() {
  if (!invalid_inodes_.empty()) {
    const uint64_t inode_number = std::ranges::min(invalid_inodes_);
    const InodeSums& sums = inodes_.at(inode_number);
    return fmt::format("inode {} is stored {} times, and its link count exceeds its names by {}",
                       inode_number, sums.record_count, sums.missing_name_count);
  }
  if (placements_[hash_name("")].directory_count != 1) return "it has no root";
  absl::flat_hash_set<uint64_t> reachable = {hash_name("")};
  for (const auto& [hash, sums] : placements_) {
    if (sums.directory_count == 0 && sums.entry_count == 0) continue;
    if (!reaches_root(hash, reachable)) return "it has entries that no path leads to";
  }
  return std::nullopt;
}

void SnapshotSums::add_name(const KeyParts& parts, uint64_t inode_number, uint32_t mode, int sign) {
  add_to_inode(inode_number, 0, -sign);
  const uint64_t placement_hash = hash_name(parts.placement);
  placements_[placement_hash].entry_count += sign;
  if (S_ISDIR(mode)) parent_bits_[inode_number] ^= placement_hash;
}

void SnapshotSums::add_to_inode(uint64_t inode_number, int record_count, int missing_name_count) {
  InodeSums& sums = inodes_[inode_number];
  sums.record_count += record_count;
  sums.missing_name_count += missing_name_count;
  if (sums.missing_name_count != 0 || sums.record_count < 0 || sums.record_count > 1) {
    invalid_inodes_.insert(inode_number);
  } else {
    invalid_inodes_.erase(inode_number);
  }
}

bool SnapshotSums::reaches_root(uint64_t hash, absl::flat_hash_set<uint64_t>& reachable) const {
  std::vector<uint64_t> path;
  while (!reachable.contains(hash)) {
    const auto placement = placements_.find(hash);
    if (placement == placements_.end() || placement->second.directory_count != 1) return false;
    const auto parent = parent_bits_.find(placement->second.inode_number_bits);
    if (parent == parent_bits_.end() || path.size() > placements_.size()) return false;
    path.push_back(std::exchange(hash, parent->second));
  }
  reachable.insert(path.begin(), path.end());
  return true;
}

}  // namespace canopy
