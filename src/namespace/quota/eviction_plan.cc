#include "namespace/quota/eviction_plan.h"

#include <algorithm>
#include <set>

namespace canopy {
namespace {

constexpr size_t kMaxPrefixSize = 1 << 16;  // The next round continues.

}  // namespace

bool EvictionPlan::File::has_one_user() const {
  return std::ranges::all_of(
      removals, [&](const auto& removal) { return removal.second.uid == last_removal.uid; });
}

void EvictionPlan::add_removal(const std::string& key, const TrashEntry& entry,
                               const TrashCharge& charge) {
  if (charge.byte_count == 0) return;
  const uint64_t inode_number = entry.address.inode_number;
  File& file = incomplete_files_[inode_number];
  file.inode_number = inode_number;
  file.byte_count = charge.byte_count;
  file.removals[key] = entry.removal;
  if (entry.removal.time_ns >= file.last_removal.time_ns) {
    file.last_removal = entry.removal;
    update_charge_time(file, entry, charge);
  }
  if (file.removals.size() < charge.entry_count) return;
  add_file(file);
  incomplete_files_.erase(inode_number);
}

// `entry` is the file's last removal. Every later change of its size or names raises the ctime.
void EvictionPlan::update_charge_time(File& file, const TrashEntry& entry,
                                      const TrashCharge& charge) const {
  file.charge_time_ns = entry.removal.time_ns;
  file.charged_uid = entry.removal.uid;
  const auto added = std::ranges::find(entry.added_quotas, id_, &AddedQuota::id);
  const bool is_added = added != entry.added_quotas.end();
  const bool had_other_name = std::ranges::binary_search(entry.uncharged_ids, id_);
  if (had_other_name || charge.byte_count > entry.charged_bytes.value_or(entry.size)) {
    file.charge_time_ns = charge.ctime_ns;
    if (had_other_name || charge.has_live_name) file.charged_uid.reset();
  }
  if (is_added && added->time_ns > file.charge_time_ns) {
    file.charge_time_ns = added->time_ns;
    file.charged_uid.reset();
  }
}

void EvictionPlan::add_file(const File& file) {
  if (file.charge_time_ns > time_ns_) return;
  added_bytes_ += file.byte_count;
  extend_prefix(latest_, -file.charge_time_ns, file);
  if (file.has_one_user())
    extend_prefix(oldest_[file.last_removal.uid], file.last_removal.time_ns, file);
}

void EvictionPlan::extend_prefix(Prefix& prefix, Nanoseconds rank, const File& file) const {
  auto& files = prefix.files;
  if (!files.try_emplace({rank, file.last_removal.time_ns, file.inode_number}, file).second) return;
  prefix.byte_count += file.byte_count;
  while (!files.empty()) {
    const auto last = std::prev(files.end());
    if (files.size() <= kMaxPrefixSize &&
        prefix.byte_count - last->second.byte_count < excess_bytes_) {
      break;
    }
    prefix.byte_count -= last->second.byte_count;
    files.erase(last);
  }
}

std::vector<CollectTrashEntry> EvictionPlan::select_removals(uint64_t excess_bytes) const {
  std::vector<CollectTrashEntry> selected;
  std::set<uint64_t> selected_numbers;
  const auto select_file = [&](const File& file) {
    if (!selected_numbers.insert(file.inode_number).second) return;
    for (const auto& [key, removal] : file.removals) selected.push_back({key, removal});
  };
  struct UserExcess {
    uint64_t byte_count = 0;
    std::vector<const File*> shared_files;  // That have caused it.
  };
  std::map<uint32_t, UserExcess> user_excesses;
  excess_bytes =
      std::min<__uint128_t>({excess_bytes, excess_bytes_,
                             added_bytes_ - std::min<__uint128_t>(added_bytes_, limit_bytes_)});
  for (const auto& [rank, file] : latest_.files) {
    if (excess_bytes == 0) break;
    const uint64_t byte_count = std::min(file.byte_count, excess_bytes);
    excess_bytes -= byte_count;
    if (!file.charged_uid) {
      select_file(file);
      continue;
    }
    UserExcess& excess = user_excesses[*file.charged_uid];
    excess.byte_count += byte_count;
    if (!file.has_one_user()) excess.shared_files.push_back(&file);
  }
  for (const auto& [uid, excess] : user_excesses) {
    std::vector<const File*> candidates;
    if (const auto oldest = oldest_.find(uid); oldest != oldest_.end()) {
      for (const auto& [rank, file] : oldest->second.files) {
        if (!selected_numbers.contains(file.inode_number)) candidates.push_back(&file);
      }
    }
    candidates.insert(candidates.end(), excess.shared_files.begin(), excess.shared_files.end());
    __uint128_t byte_count = 0;
    auto candidate = candidates.begin();
    for (; candidate != candidates.end() && byte_count < excess.byte_count; ++candidate)
      byte_count += (*candidate)->byte_count;
    // A large file can make the eviction of earlier ones needless.
    while (candidate != candidates.begin()) {
      const File& file = **--candidate;
      if (byte_count - file.byte_count >= excess.byte_count) {
        byte_count -= file.byte_count;
      } else {
        select_file(file);
      }
    }
  }
  return selected;
}

}  // namespace canopy
