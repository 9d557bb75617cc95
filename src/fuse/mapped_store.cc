#include "fuse/mapped_store.h"

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <csignal>
#include <utility>

namespace canopy::fuse {
namespace {

constexpr uint64_t kWordSize = sizeof(uint64_t);
using WordBytes = std::array<char, kWordSize>;

// The mapping of this thread's store_ranges. Its address is null outside the call.
thread_local std::atomic<char*> mapping_address = nullptr;
thread_local std::atomic<size_t> mapping_size = 0;
thread_local std::atomic<bool> is_mapping_revoked = false;
struct sigaction previous_action;

// The faulting instruction is repeated after the return.
void handle_bus_error(int signal, siginfo_t* info, void* /*context*/) {
  const uintptr_t position = reinterpret_cast<uintptr_t>(info->si_addr) -
                             reinterpret_cast<uintptr_t>(mapping_address.load());
  if (position < mapping_size && revoke_mapped_stores()) return;
  sigaction(signal, &previous_action, nullptr);
  std::ignore = raise(signal);
}

bool catch_bus_errors() {
  static const bool is_installed = [] {
    struct sigaction action {};
    action.sa_sigaction = handle_bus_error;
    action.sa_flags = SA_SIGINFO;
    return sigaction(SIGBUS, &action, &previous_action) == 0;
  }();
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGBUS);  // The mount may have inherited a mask that blocks it.
  return is_installed && pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) == 0;
}

// The kernel applies RLIMIT_FSIZE only to writes.
bool exceeds_size_limit(uint64_t end_offset) {
  rlimit limit{};
  return getrlimit(RLIMIT_FSIZE, &limit) < 0 || end_offset > limit.rlim_cur;
}

// A store allocates the blocks of its whole folio, also in a hole. MADV_COLD splits a clean folio
// that is mapped and exceeds the range. Both calls are hints, which older kernels refuse.
void split_large_folios(void* address, size_t size) {
  madvise(address, size, MADV_POPULATE_READ);
  madvise(address, size, MADV_COLD);
}

// `bytes` are zero outside `mask`.
void store_word(uint64_t& word, WordBytes bytes, WordBytes mask) {
  const std::atomic_ref target(word);
  const auto kept_bits = ~std::bit_cast<uint64_t>(mask);
  const auto stored_bits = std::bit_cast<uint64_t>(bytes);
  if (kept_bits == 0) return target.store(stored_bits, std::memory_order_relaxed);
  uint64_t current = target.load(std::memory_order_relaxed);
  while (!target.compare_exchange_weak(current, (current & kept_bits) | stored_bits,
                                       std::memory_order_relaxed)) {
  }
}

// `words` begin at `words_offset` of the file.
void store_words(uint64_t* words, uint64_t words_offset, std::string_view bytes, uint64_t offset,
                 std::span<const ByteRange> ranges) {
  WordBytes word_bytes{};
  WordBytes mask{};
  uint64_t word_index = (ranges.front().offset - words_offset) / kWordSize;
  for (const ByteRange range : ranges) {
    for (uint64_t position = range.offset; position < range.get_end_offset();) {
      if (const uint64_t index = (position - words_offset) / kWordSize; index != word_index)
        store_word(words[std::exchange(word_index, index)], std::exchange(word_bytes, {}),
                   std::exchange(mask, {}));
      const size_t shift = position % kWordSize;
      const size_t size = std::min(kWordSize - shift, range.get_end_offset() - position);
      bytes.copy(&word_bytes[shift], size, position - offset);
      std::fill_n(&mask[shift], size, '\xff');
      position += size;
    }
  }
  store_word(words[word_index], word_bytes, mask);
}

}  // namespace

bool store_ranges(int descriptor, std::string_view bytes, uint64_t offset,
                  std::span<const ByteRange> ranges) {
  if (ranges.empty()) return true;
  const uint64_t begin_offset = ranges.front().offset / get_page_size() * get_page_size();
  const size_t size = ranges.back().get_end_offset() - begin_offset;
  if (exceeds_size_limit(begin_offset + size) || !catch_bus_errors()) return false;
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor,
                       static_cast<off_t>(begin_offset));
  if (address == MAP_FAILED) return false;
  split_large_folios(address, size);
  is_mapping_revoked = false;
  mapping_size = (size + kWordSize - 1) / kWordSize * kWordSize;
  mapping_address = static_cast<char*>(address);
  // Not every store to a mapping sets the mtime. This call also fails if the descriptor has expired
  // before revoke_mapped_stores could find the mapping.
  const std::array times{timespec{.tv_nsec = UTIME_OMIT}, timespec{.tv_nsec = UTIME_NOW}};
  const bool is_usable = futimens(descriptor, times.data()) == 0;
  if (is_usable) store_words(static_cast<uint64_t*>(address), begin_offset, bytes, offset, ranges);
  mapping_address = nullptr;
  munmap(address, size);
  return is_usable && !is_mapping_revoked;
}

bool revoke_mapped_stores() {
  char* const address = mapping_address;
  if (address == nullptr) return false;
  is_mapping_revoked = true;
  return syscall(SYS_mmap, address, mapping_size.load(), PROT_READ | PROT_WRITE,
                 MAP_FIXED | MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1L, 0L) != -1;
}

}  // namespace canopy::fuse
