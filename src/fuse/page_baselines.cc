#include "fuse/page_baselines.h"

#include <unistd.h>

#include <algorithm>

namespace canopy::fuse {
namespace {

PageBaselines::PageIndexes list_boundary_pages(const std::vector<FileLock>& locks) {
  PageBaselines::PageIndexes pages;
  for (const FileLock& lock : locks) pages.merge(find_boundary_pages(lock));
  return pages;
}

// Whether `page`, which begins at `offset`, differs from `baseline` outside `locks`.
bool has_unlocked_change(std::string_view page, uint64_t offset, std::string baseline,
                         const std::vector<FileLock>& locks) {
  for (const FileLock& lock : locks) {
    const uint64_t end_offset = std::min(lock.last_offset + 1, offset + page.size());
    for (uint64_t position = std::max(lock.first_offset, offset); position < end_offset; ++position)
      baseline[position - offset] = page[position - offset];
  }
  return !baseline.starts_with(page);
}

}  // namespace

uint64_t get_page_size() { return sysconf(_SC_PAGESIZE); }

PageBaselines::PageIndexes find_boundary_pages(const FileLock& range) {
  PageBaselines::PageIndexes pages;
  for (const uint64_t boundary : {range.first_offset, range.last_offset + 1}) {
    if (boundary % get_page_size() != 0) pages.insert(boundary / get_page_size());
  }
  return pages;
}

void PageBaselines::record_read(std::string_view bytes, uint64_t offset, uint64_t size,
                                const std::vector<FileLock>& exclusive_locks) {
  const PageIndexes boundary_pages = list_boundary_pages(exclusive_locks);
  const uint64_t page_size = get_page_size();
  const std::lock_guard lock(mutex_);
  std::erase_if(baselines_,
                [&](const auto& entry) { return !boundary_pages.contains(entry.first); });
  for (uint64_t position = 0; position < size; position += page_size) {
    const uint64_t index = (offset + position) / page_size;
    if (!boundary_pages.contains(index)) continue;
    std::string& baseline = baselines_[index];
    baseline = bytes.substr(std::min<uint64_t>(position, bytes.size()), page_size);
    baseline.resize(page_size);
  }
}

std::vector<PageBaselines::Range> PageBaselines::find_changes(
    std::string_view bytes, uint64_t offset, const std::vector<FileLock>& exclusive_locks) {
  const PageIndexes boundary_pages = list_boundary_pages(exclusive_locks);
  const uint64_t page_size = get_page_size();
  std::vector<Range> changes;
  const auto add_change = [&](uint64_t position, uint64_t size) {
    if (changes.empty() || changes.back().offset + changes.back().size != offset + position)
      changes.push_back({offset + position});
    changes.back().size += size;
  };
  const std::lock_guard lock(mutex_);
  for (uint64_t position = 0; position < bytes.size(); position += page_size) {
    const std::string_view page = bytes.substr(position, page_size);
    const auto baseline = baselines_.find((offset + position) / page_size);
    if (baseline == baselines_.end() || !boundary_pages.contains(baseline->first) ||
        has_unlocked_change(page, offset + position, baseline->second, exclusive_locks)) {
      add_change(position, page.size());
      continue;
    }
    for (size_t index = 0; index < page.size(); ++index) {
      if (page[index] != baseline->second[index]) add_change(position + index, 1);
    }
  }
  return changes;
}

void PageBaselines::record_write(std::string_view bytes, uint64_t offset) {
  const uint64_t page_size = get_page_size();
  const std::lock_guard lock(mutex_);
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, page_size - offset % page_size);
    const auto baseline = baselines_.find(offset / page_size);
    if (baseline != baselines_.end())
      baseline->second.replace(offset % page_size, part.size(), part);
    bytes.remove_prefix(part.size());
    offset += part.size();
  }
}

void PageBaselines::record_truncation(uint64_t size) {
  const uint64_t page_size = get_page_size();
  const std::lock_guard lock(mutex_);
  baselines_.erase(baselines_.lower_bound((size + page_size - 1) / page_size), baselines_.end());
  if (const auto last = baselines_.find(size / page_size); last != baselines_.end())
    std::ranges::fill(last->second.begin() + size % page_size, last->second.end(), '\0');
}

void PageBaselines::record_zeroing(uint64_t offset, uint64_t length) {
  const std::lock_guard lock(mutex_);
  for (auto& [index, baseline] : baselines_) {
    const uint64_t page_offset = index * get_page_size();
    const uint64_t end_offset = std::min(offset + length, page_offset + baseline.size());
    for (uint64_t position = std::max(offset, page_offset); position < end_offset; ++position)
      baseline[position - page_offset] = '\0';
  }
}

}  // namespace canopy::fuse
