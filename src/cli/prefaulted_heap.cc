#include "cli/prefaulted_heap.h"

#ifdef CANOPY_HAS_SANITIZERS

void canopy::install_prefaulted_heap() {}  // Sanitizers supply their own allocator.
void canopy::enable_idle_heap_release() {}
void canopy::defer_heap_release_at_exit() {}

// NOLINTNEXTLINE(bugprone-reserved-identifier): GCC 12 has no header that declares it.
extern "C" std::size_t __sanitizer_get_current_allocated_bytes();

uint64_t canopy::measure_heap_bytes() { return __sanitizer_get_current_allocated_bytes(); }

#else

#include <fcntl.h>
#include <jemalloc/jemalloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <system_error>
#include <thread>

#include "io/file_descriptor.h"
#include "storage/byte_strings.h"

// One arena, which asks for exactly the memory that it needs and keeps freed pages for a minute.
// libssl allocates 17 KB for each record, so with the default `tcache_gc_incr_bytes` of 64 KiB
// every fourth record would trim the thread's cache. See journal/cpu-regression.md.
const char* malloc_conf =
    "narenas:1,retain:false,oversize_threshold:0,dirty_decay_ms:60000,"
    "tcache_gc_incr_bytes:16777216";

namespace canopy {
namespace {

constexpr size_t kMaxHeapSize = size_t{1} << 41;
constexpr size_t kHugePageSize = 2 << 20;
// The touched memory beyond the allocated part: a quarter of that part, within these bounds.
constexpr size_t kMinReserveSize = 12 << 20;
constexpr size_t kMaxReserveSize = 64 << 20;

char* heap_start = nullptr;
size_t heap_size = 0;
std::atomic<size_t> allocated_size = 0;

void* allocate_extent(extent_hooks_t* /*hooks*/, void* required_address, size_t size,
                      size_t alignment, bool* is_zeroed, bool* is_committed, unsigned /*arena*/) {
  if (required_address != nullptr || alignment > kHugePageSize) return nullptr;
  size_t previous_size = allocated_size;
  size_t offset = 0;
  do {
    offset = round_up(previous_size, alignment);
    if (offset + size > heap_size) return nullptr;
  } while (!allocated_size.compare_exchange_weak(previous_size, offset + size));
  if ((offset + size) / kHugePageSize != previous_size / kHugePageSize) allocated_size.notify_one();
  *is_zeroed = *is_committed = true;
  return heap_start + offset;
}

// Returns only whole huge pages to the kernel, so that none is split.
bool purge_extent(extent_hooks_t* /*hooks*/, void* address, size_t /*size*/, size_t offset,
                  size_t length, unsigned /*arena*/) {
  char* const start = static_cast<char*>(address) + offset;
  const size_t skipped_size = -reinterpret_cast<uintptr_t>(start) % kHugePageSize;
  if (length >= skipped_size + kHugePageSize) {
    madvise(start + skipped_size, (length - skipped_size) / kHugePageSize * kHugePageSize,
            MADV_DONTNEED);
  }
  return false;
}

[[noreturn]] void touch_reserve() {
  pthread_setname_np(pthread_self(), "heap-prefault");
  for (size_t touched_size = 0;;) {
    const size_t size = allocated_size;
    if (touched_size >= size + std::clamp(size / 4, kMinReserveSize, kMaxReserveSize)) {
      allocated_size.wait(size);
      continue;
    }
    // Changes no value, even if the page has been allocated meanwhile.
    std::atomic_ref(heap_start[touched_size]).fetch_add(0);
    touched_size += 4096;
  }
}

// Shares the thread-local state of its parent, so it makes only system calls that do not use it.
int wait_for_parent_exit(void* read_descriptor) {
  prctl(PR_SET_NAME, "heap-release");
  sigset_t signals;
  sigfillset(&signals);
  sigprocmask(SIG_BLOCK, &signals, nullptr);
  dup2(*static_cast<int*>(read_descriptor), STDIN_FILENO);
  close_range(STDIN_FILENO + 1, ~0U, 0);
  char byte = 0;
  syscall(SYS_read, STDIN_FILENO, &byte, 1);
  return 0;
}

}  // namespace

void defer_heap_release_at_exit() {
  static std::array<int, 2> pipe_descriptors;  // The write end stays open until the exit.
  alignas(16) static std::array<char, 64 << 10> stack;
  check_system_call(pipe2(pipe_descriptors.data(), O_CLOEXEC), "pipe2");
  check_system_call(clone(wait_for_parent_exit, stack.end(), CLONE_VM, pipe_descriptors.data()),
                    "clone");
}

void install_prefaulted_heap() {
  rlimit address_space{};
  getrlimit(RLIMIT_AS, &address_space);
  heap_size = std::min<size_t>(kMaxHeapSize, address_space.rlim_cur / 2);
  const size_t mapping_size = heap_size + kMaxReserveSize + kHugePageSize;
  void* const mapping = mmap(nullptr, mapping_size, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) {
    throw std::system_error(
        errno, std::generic_category(),
        "cannot reserve address space for the heap (vm.overcommit_memory must not be 2)");
  }
  madvise(mapping, mapping_size, MADV_HUGEPAGE);  // A hint.
  madvise(mapping, mapping_size, MADV_DONTDUMP);  // A core dump would delay the failover.
  heap_start = static_cast<char*>(mapping) + -reinterpret_cast<uintptr_t>(mapping) % kHugePageSize;

  static extent_hooks_t hooks = {
      .alloc = allocate_extent,
      .purge_lazy = purge_extent,
      .split = [](extent_hooks_t*, void*, size_t, size_t, size_t, bool, unsigned) { return false; },
      .merge = [](extent_hooks_t*, void*, size_t, void*, size_t, bool, unsigned) { return false; }};
  extent_hooks_t* hooks_pointer = &hooks;
  if (const int error =
          mallctl("arena.0.extent_hooks", nullptr, nullptr, &hooks_pointer, sizeof(void*))) {
    throw std::system_error(error, std::generic_category(), "mallctl");
  }
  std::thread(touch_reserve).detach();
}

void enable_idle_heap_release() {
  ssize_t decay_ms = 3000;
  bool is_enabled = true;
  int error = mallctl("arena.0.dirty_decay_ms", nullptr, nullptr, &decay_ms, sizeof decay_ms);
  if (error == 0)
    error = mallctl("background_thread", nullptr, nullptr, &is_enabled, sizeof is_enabled);
  if (error != 0) throw std::system_error(error, std::generic_category(), "mallctl");
}

uint64_t measure_heap_bytes() {
  uint64_t value = 1;
  size_t size = sizeof(value);
  mallctl("epoch", nullptr, nullptr, &value, size);  // Refreshes the statistics.
  mallctl("stats.allocated", &value, &size, nullptr, 0);
  return value;
}

}  // namespace canopy

#endif
