#include "fuse/kernel_timeouts.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>

#include "io/file_descriptor.h"

namespace canopy::fuse {
namespace {

// The user and the system time are rounded separately, so this is at least one whole tick.
constexpr uint64_t kMinProgressTicks = 3;
// The kernel counts in jiffies, and rounds up.
constexpr Nanoseconds kTimeoutMarginNs = 50 * kMillisecond;

}  // namespace

std::optional<uint64_t> read_active_thread_ticks(pid_t thread) {
  constexpr size_t kUserTimeIndex = 11;  // After the command name; see proc(5).
  const std::string path = fmt::format("/proc/{0}/task/{0}/stat", thread);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 512> buffer{};
  const ssize_t size = file.is_open() ? read(file.get(), buffer.data(), buffer.size()) : -1;
  if (size <= 0)
    return errno == ENOENT || errno == ESRCH ? std::nullopt : std::optional<uint64_t>(0);
  const std::string_view line(buffer.data(), size);
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(line.substr(line.rfind(')') + 1)), ' ', absl::SkipEmpty());
  uint64_t user_ticks = 0;
  uint64_t system_ticks = 0;
  if (fields.size() <= kUserTimeIndex + 1 ||
      !absl::SimpleAtoi(fields[kUserTimeIndex], &user_ticks) ||
      !absl::SimpleAtoi(fields[kUserTimeIndex + 1], &system_ticks)) {
    return 0;
  }
  if (fields[0] != "R" && fields[0] != "D") return std::nullopt;
  return user_ticks + system_ticks;
}

void KernelTimeouts::begin_reply() {
  const std::lock_guard lock(mutex_);
  ++reply_count_;
}

void KernelTimeouts::end_reply(pid_t thread) {
  const std::lock_guard lock(mutex_);
  --reply_count_;
  new_recipients_.insert(thread);
}

bool KernelTimeouts::have_expired(const Clock& clock, Nanoseconds timeout_ns,
                                  const ThreadProbe& probe) {
  std::unique_lock lock(mutex_);
  const bool is_replying = reply_count_ > 0;
  for (const pid_t thread : std::exchange(new_recipients_, {})) recipients_[thread].reset();
  lock.unlock();
  if (recipients_.empty()) return !is_replying && clock.get_monotonic_ns() >= expiry_ns_;
  absl::erase_if(recipients_, [&](auto& recipient) {
    const std::optional<uint64_t> ticks = probe(recipient.first);
    std::optional<uint64_t>& first_ticks = recipient.second;
    if (!first_ticks || first_ticks == 0) first_ticks = ticks;
    return !ticks || *ticks >= *first_ticks + kMinProgressTicks;
  });
  expiry_ns_ = clock.get_monotonic_ns() + timeout_ns + kTimeoutMarginNs;
  return false;
}

}  // namespace canopy::fuse
