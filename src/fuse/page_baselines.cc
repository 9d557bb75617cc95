#include "fuse/page_baselines.h"

#include <unistd.h>

#include <algorithm>

namespace canopy::fuse {
namespace {

constexpr uint64_t kMapNodeSize = 96;

std::atomic<uint64_t> total_page_count = 0;

}  // namespace

uint64_t get_page_size() { return sysconf(_SC_PAGESIZE); }

uint64_t PageBaselines::Page::get_memory_size() const { return kMapNodeSize + bytes.size(); }

void PageBaselines::record_read(std::string_view bytes, uint64_t offset, uint64_t size) {
  const uint64_t page_size = get_page_size();
  const std::lock_guard lock(mutex_);
  for (uint64_t position = 0; position < size; position += page_size) {
    add_page((offset + position) / page_size,
             bytes.substr(std::min<uint64_t>(position, bytes.size()), page_size));
  }
}

void PageBaselines::record_write(std::string_view bytes, uint64_t offset) {
  const std::lock_guard lock(mutex_);
  update_pages(bytes, offset, /*adds_pages=*/true);
}

void PageBaselines::record_writeback(std::string_view bytes, uint64_t offset) {
  const std::lock_guard lock(mutex_);
  update_pages(bytes, offset, /*adds_pages=*/false);
}

PageBaselines::UncertainBytesId PageBaselines::add_uncertain_bytes(UncertainBytes bytes) {
  const std::lock_guard lock(mutex_);
  return uncertain_bytes_.insert(uncertain_bytes_.end(), std::move(bytes));
}

void PageBaselines::remove_uncertain_bytes(UncertainBytesId id) {
  const std::lock_guard lock(mutex_);
  uncertain_bytes_.erase(id);
}

std::vector<ByteRange> PageBaselines::find_changes(std::string_view bytes, uint64_t offset) {
  const uint64_t page_size = get_page_size();
  std::vector<ByteRange> changes;
  const std::lock_guard lock(mutex_);
  for (uint64_t position = 0; position < bytes.size(); position += page_size) {
    const std::string_view page = bytes.substr(position, page_size);
    const auto entry = pages_.find((offset + position) / page_size);
    const std::string* baseline = entry == pages_.end() ? nullptr : &entry->second.bytes;
    for (size_t index = 0; index < page.size(); ++index) {
      if (baseline != nullptr && page[index] == (baseline->empty() ? '\0' : (*baseline)[index]))
        continue;
      const uint64_t change_offset = offset + position + index;
      if (!uncertain_bytes_.empty() && is_uncertain_byte(page[index], change_offset)) continue;
      if (changes.empty() || changes.back().get_end_offset() != change_offset)
        changes.push_back({change_offset});
      ++changes.back().size;
    }
  }
  return changes;
}

uint64_t PageBaselines::get_total_page_count() { return total_page_count; }

uint64_t PageBaselines::get_sequence() {
  const std::lock_guard lock(mutex_);
  return sequence_;
}

std::optional<uint64_t> PageBaselines::find_page(uint64_t offset) {
  const std::lock_guard lock(mutex_);
  const auto entry = pages_.lower_bound(offset / get_page_size());
  return entry == pages_.end() ? std::nullopt : std::optional(entry->first * get_page_size());
}

void PageBaselines::discard_pages(uint64_t sequence, ByteRange range) {
  const std::lock_guard lock(mutex_);
  const auto end = pages_.lower_bound(range.get_end_offset() / get_page_size());
  for (auto entry = pages_.lower_bound(range.offset / get_page_size()); entry != end;) {
    const auto page = entry++;
    if (page->second.sequence > sequence) continue;
    total_bytes_ -= page->second.get_memory_size();
    pages_.erase(page);
    --total_page_count;
  }
}

void PageBaselines::add_page(uint64_t index, std::string_view bytes) {
  Page page{.sequence = ++sequence_};
  if (bytes.find_first_not_of('\0') != std::string_view::npos) {
    page.bytes = std::string(get_page_size(), '\0');
    bytes.copy(page.bytes.data(), bytes.size());
  }
  total_bytes_ += page.get_memory_size();
  const auto [entry, is_new] = pages_.try_emplace(index);
  if (is_new) ++total_page_count;
  if (!is_new) total_bytes_ -= entry->second.get_memory_size();
  std::swap(entry->second, page);  // An assignment could keep the capacity of the old bytes.
}

void PageBaselines::update_pages(std::string_view bytes, uint64_t offset, bool adds_pages) {
  const uint64_t page_size = get_page_size();
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, page_size - offset % page_size);
    if (adds_pages && part.size() == page_size) {
      add_page(offset / page_size, part);
    } else if (const auto entry = pages_.find(offset / page_size); entry != pages_.end()) {
      std::string& baseline = entry->second.bytes;
      total_bytes_ += page_size - baseline.size();
      baseline.resize(page_size);
      part.copy(&baseline[offset % page_size], part.size());
    }
    bytes.remove_prefix(part.size());
    offset += part.size();
  }
}

bool PageBaselines::is_uncertain_byte(char byte, uint64_t offset) const {
  return std::ranges::any_of(uncertain_bytes_, [&](const UncertainBytes& uncertain) {
    return offset >= uncertain.offset && offset - uncertain.offset < uncertain.bytes.size() &&
           uncertain.bytes[offset - uncertain.offset] == byte;
  });
}

}  // namespace canopy::fuse
