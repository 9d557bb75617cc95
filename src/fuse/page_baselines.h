// What the kernel's pages of one file would hold without the stores to its mappings. A write-back
// is reduced to the bytes that differ from that. See journal/mount-page-writeback.md.
#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

namespace canopy::fuse {

uint64_t get_page_size();

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;

  uint64_t get_end_offset() const { return offset + size; }
  bool operator==(const ByteRange&) const = default;
};

// A page's baseline is its content when the kernel last read it or wrote it. Thread-safe.
class PageBaselines {
 public:
  // Bytes that the kernel may or may not have put into its pages.
  struct UncertainBytes {
    uint64_t offset = 0;
    std::string bytes;
  };
  using UncertainBytesId = std::list<UncertainBytes>::const_iterator;

  // Adds its memory to `total_bytes`.
  explicit PageBaselines(std::atomic<uint64_t>& total_bytes) : total_bytes_(total_bytes) {}
  ~PageBaselines() { discard_pages(UINT64_MAX); }

  // `bytes` begin a read of `size` bytes into pages, whose rest the kernel fills with zeros.
  void record_read(std::string_view bytes, uint64_t offset, uint64_t size);
  // The kernel has copied `bytes` into its pages, which adds those that they cover.
  void record_write(std::string_view bytes, uint64_t offset);
  // `bytes` are in the kernel's pages, and their changes are in the object.
  void record_writeback(std::string_view bytes, uint64_t offset);
  // Until their removal, a write-back that carries these bytes does not count them as changes.
  UncertainBytesId add_uncertain_bytes(UncertainBytes bytes);
  void remove_uncertain_bytes(UncertainBytesId id);
  // The stores in a write-back, in order. That is all of a page without a baseline.
  std::vector<ByteRange> find_changes(std::string_view bytes, uint64_t offset);

  // Of all files in this process.
  static uint64_t get_total_page_count();
  // Increases with each read and write.
  uint64_t get_sequence();
  // The offset of the first page from the one at `offset` on.
  std::optional<uint64_t> find_page(uint64_t offset);
  // The kernel has dropped the pages of `range` since get_sequence returned `sequence`.
  void discard_pages(uint64_t sequence, ByteRange range = {0, UINT64_MAX});

 private:
  struct Page {
    std::string bytes;  // Empty if all are zero.
    uint64_t sequence = 0;

    uint64_t get_memory_size() const;
  };

  // These require `mutex_`.
  void add_page(uint64_t index, std::string_view bytes);
  void update_pages(std::string_view bytes, uint64_t offset, bool adds_pages);
  bool is_uncertain_byte(char byte, uint64_t offset) const;

  std::atomic<uint64_t>& total_bytes_;
  std::mutex mutex_;                // Guards the members below.
  std::map<uint64_t, Page> pages_;  // By page index.
  std::list<UncertainBytes> uncertain_bytes_;
  uint64_t sequence_ = 0;
};

}  // namespace canopy::fuse
