#include "mount_model/round.h"

#include <future>

#include "mount_model/signal_timer.h"

namespace canopy::mount_model {

void run_on_mount(const Round& round, const Mount& mount, const std::function<void()>& run_calls) {
  try {
    run_calls();
  } catch (const CallFailure& failure) {
    // EFAULT stands for SIGBUS.
    const bool is_permitted = failure.error == 0 || failure.error == EIO || failure.error == EFAULT;
    if (is_permitted && round.may_have_expired(mount)) throw MountCrash();
    throw;
  }
}

void run_callers(Round& round, size_t caller_count, size_t repeat_count, const Caller& run_caller) {
  std::vector<std::future<void>> callers;
  std::atomic<bool> has_failed = false;
  for (size_t index = 0; index < caller_count; ++index) {
    callers.push_back(std::async(std::launch::async, [&, index, seed = round.random()] {
      Round own_round{round.mounts, round.directory, std::mt19937_64(seed)};
      own_round.start_time = round.start_time;
      const SignalTimer signal_timer(seed);
      for (size_t count = 0; count < repeat_count && !has_failed; ++count) {
        try {
          const MountPointer mount = round.mounts.get_mount(index % round.mounts.get_mount_count());
          run_on_mount(round, *mount, [&] { run_caller(own_round, index, mount); });
        } catch (const MountCrash&) {
          continue;
        } catch (const Violation&) {
          has_failed = true;
          throw;
        }
      }
    }));
  }
  for (std::future<void>& caller : callers) caller.wait();
  for (std::future<void>& caller : callers) caller.get();
}

void create_file(Round& round, const std::filesystem::path& path, std::string_view bytes) {
  const MountPointer mount = round.draw_mount();
  run_on_mount(round, *mount, [&] { write_new_file(mount, path, bytes); });
}

std::string read_on_all_mounts(const Round& round, const std::filesystem::path& path) {
  std::optional<std::string> contents;
  for (size_t index = 0; index < round.mounts.get_mount_count(); ++index) {
    const MountPointer mount = round.mounts.get_mount(index);
    try {
      run_on_mount(round, *mount, [&] {
        const MountedFile file(mount, path, O_RDONLY);
        const size_t size = file.read_attributes().st_size;
        std::string bytes = file.read_bytes();
        require_contract(size == bytes.size() && (!contents || bytes == *contents),
                         "mount {} returned size {} and {} bytes, which differ from {} of another",
                         index, size, bytes.size(), contents ? contents->size() : 0);
        contents = std::move(bytes);
      });
    } catch (const MountCrash&) {
      continue;
    }
  }
  if (!contents) throw MountCrash();
  return std::move(*contents);
}

}  // namespace canopy::mount_model
