#include "client/range_cache.h"

#include <utility>

namespace canopy {
namespace {

constexpr uint32_t kWordBitCount = RangeCatalog::RowWord::kBitCount;

}  // namespace

Ownership RangeCache::find_owner(std::string_view key) const {
  if (reset_count_ != catalog_->get_reset_count()) return {};
  for (const RangeCatalog::Version& version : catalog_->find_versions(key)) {
    const size_t index = version.row_id / kWordBitCount;
    if (index < known_rows_.size() &&
        (known_rows_[index] >> version.row_id % kWordBitCount & 1) != 0) {
      return {version.shard, version.generation};
    }
  }
  return {};
}

void RangeCache::apply_hints(const PackedRows& hints) {
  catalog_->reset_if_full();
  const uint64_t reset_count = catalog_->get_reset_count();
  if (std::exchange(reset_count_, reset_count) != reset_count) known_rows_.clear();
  for (const RangeCatalog::RowWord& word : catalog_->intern_rows(hints)) {
    if (word.index >= known_rows_.size()) known_rows_.resize(word.index + 1);
    known_rows_[word.index] |= word.bits;
  }
}

}  // namespace canopy
