#include "fuse/concurrent_writes.h"

#include <array>
#include <cerrno>

#include "fuse/aio_context.h"

namespace canopy::fuse {
namespace {

// A context for each thread could exhaust fs.aio-max-nr, and then appends would fail.
constexpr size_t kContextCount = 16;

struct SharedContext {
  std::mutex mutex;
  AioContext context;
};

bool run_requests(AioContext& context, std::span<iocb*> requests) {
  const int64_t submitted_count =
      syscall(SYS_io_submit, context.id, requests.size(), requests.data());
  bool is_complete = submitted_count == std::ssize(requests);
  std::array<io_event, kMaxConcurrentWriteCount> events{};
  for (int64_t pending_count = submitted_count; pending_count > 0;) {
    const int64_t count =
        syscall(SYS_io_getevents, context.id, pending_count, pending_count, events.data(), nullptr);
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) {
      context.close_context();
      return false;
    }
    for (const io_event& event : std::span(events).first(count))
      is_complete &= event.res == static_cast<int64_t>(event.data);
    pending_count -= count;
  }
  return is_complete;
}

}  // namespace

bool write_ranges_concurrently(int descriptor, std::string_view bytes, uint64_t offset,
                               std::span<const ByteRange> ranges) {
  std::array<iocb, kMaxConcurrentWriteCount> requests{};
  std::vector<iocb*> addresses;
  for (const ByteRange range : ranges) {
    iocb& request = requests.at(addresses.size());
    request = make_write_request(descriptor, bytes.substr(range.offset - offset, range.size),
                                 range.offset);
    request.aio_data = range.size;  // The expected result.
    addresses.push_back(&request);
  }
  static std::array<SharedContext, kContextCount> contexts;
  for (auto& [mutex, context] : contexts) {
    if (const std::unique_lock lock(mutex, std::try_to_lock); lock.owns_lock())
      return context.open_context(kMaxConcurrentWriteCount) && run_requests(context, addresses);
  }
  return false;
}

}  // namespace canopy::fuse
