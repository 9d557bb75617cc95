#include "fuse/kernel_timeouts.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace canopy::fuse {
namespace {

// The user and the system time are rounded separately, so this is at least one whole tick.
constexpr uint64_t kMinProgressTicks = 3;
// The kernel counts in jiffies, and rounds up.
constexpr Nanoseconds kTimeoutMarginNs = 50 * kMillisecond;

Result<std::string> read_thread_file(pid_t thread, std::string_view name) {
  const std::string path = fmt::format("/proc/{0}/task/{0}/{1}", thread, name);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 8192> buffer{};
  const ssize_t size = file.is_open() ? read(file.get(), buffer.data(), buffer.size()) : -1;
  if (size < 0) return Status{errno};
  return std::string(buffer.data(), size);
}

// For a thread in state D. False if its kernel stack is unreadable, as without CAP_SYS_ADMIN.
bool is_blocked_outside_fuse(pid_t thread) {
  constexpr ptrdiff_t kMaxListedFrameCount = 64;
  // The stack of a thread that has woken meanwhile is arbitrary, so two reads must agree.
  std::array stacks{read_thread_file(thread, "stack"), read_thread_file(thread, "stack")};
  if (!stacks[0].get_status().is_ok() || !stacks[1].get_status().is_ok()) return false;
  const std::string& stack = stacks[0].get_value();
  const bool has_symbols = stack.find("+0x") != std::string::npos;
  return has_symbols && stack == stacks[1].get_value() &&
         std::ranges::count(stack, '\n') < kMaxListedFrameCount &&
         stack.find("fuse") == std::string::npos;
}

}  // namespace

std::optional<uint64_t> read_active_thread_ticks(pid_t thread) {
  constexpr size_t kUserTimeIndex = 11;  // After the command name; see proc(5).
  Result<std::string> contents = read_thread_file(thread, "stat");
  if (const int error = contents.get_status().error; error != 0)
    return error == ENOENT || error == ESRCH ? std::nullopt : std::optional<uint64_t>(0);
  const std::string_view line = contents.get_value();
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
  if (fields[0] == "D" && is_blocked_outside_fuse(thread)) return std::nullopt;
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
