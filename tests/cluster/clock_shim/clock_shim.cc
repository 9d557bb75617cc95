// For LD_PRELOAD: adds ClockOffsets to the system's clocks. libfaketime deadlocks with jemalloc.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <ctime>

#include "clock_offsets.h"

namespace {

constexpr int64_t kSecond = 1'000'000'000;

// Null until `map_offsets` has run. An allocator can read a clock before that.
const canopy::ClockOffsets* offsets = nullptr;
int (*read_real_clock)(clockid_t, timespec*) = nullptr;

[[gnu::constructor]] void map_offsets() {
  const char* path = std::getenv(canopy::kClockOffsetsVariable);
  const int descriptor = path == nullptr ? -1 : open(path, O_RDONLY | O_CLOEXEC);
  void* address = mmap(nullptr, sizeof(*offsets), PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) std::abort();
  close(descriptor);
  read_real_clock = reinterpret_cast<decltype(read_real_clock)>(dlsym(RTLD_NEXT, "clock_gettime"));
  offsets = static_cast<const canopy::ClockOffsets*>(address);
}

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc's names are reserved.
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  if (offsets == nullptr) return static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock != CLOCK_REALTIME && clock != CLOCK_MONOTONIC && clock != CLOCK_BOOTTIME)
    return read_real_clock(clock, time);
  const auto& offset_ns = clock == CLOCK_REALTIME ? offsets->wall_ns : offsets->monotonic_ns;
  // Repeats if the process was stopped, and its offset changed, between the two reads.
  while (true) {
    const int64_t initial_offset_ns = offset_ns;
    read_real_clock(clock, time);
    if (offset_ns != initial_offset_ns) continue;
    const int64_t time_ns = time->tv_sec * kSecond + time->tv_nsec + initial_offset_ns;
    *time = {.tv_sec = time_ns / kSecond, .tv_nsec = time_ns % kSecond};
    return 0;
  }
}
