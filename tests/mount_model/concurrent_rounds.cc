// Callers on both mounts share one file. They tell each other what has returned through memory.
#include "mount_model/append_log.h"
#include "mount_model/round.h"

namespace canopy::mount_model {
namespace {

constexpr size_t kCallerCount = 4;

// Reads the whole file, which must only grow.
std::string read_growing_file(const MountedFile& file) {
  const size_t size_before = file.read_attributes().st_size;
  std::string bytes = file.read_bytes();
  const size_t size_after = file.read_attributes().st_size;
  require_contract(size_before <= bytes.size() && bytes.size() <= size_after,
                   "mount {} read {} bytes between the sizes {} and {}", file.get_mount().index,
                   bytes.size(), size_before, size_after);
  return bytes;
}

// A counter whose value is the id of the file's only record, and also determines its size.
class LockedCounter {
 public:
  static std::string make_contents(uint64_t value) { return make_record(value, 1 + 150 * value); }

  // `bytes` is what the new holder of the lock has read. Returns the value that it must write.
  uint64_t increment_value(const MountPointer& mount, std::string_view bytes) {
    const std::lock_guard lock(mutex_);
    if (mount->is_killed) throw MountCrash();
    require_contract(!is_held_ || writer_->is_killed, "two callers hold an exclusive lock");
    // The writer's unlock may not have returned yet. If it never does, its write may be partial.
    const bool is_certain = is_published_ || !writer_->is_killed;
    require_contract(!is_certain || bytes == make_contents(value_),
                     "mount {} read {} bytes of value {} under the lock, expected {} of value {}",
                     mount->index, bytes.size(), read_record_id(bytes),
                     make_contents(value_).size(), value_);
    writer_ = mount;
    is_held_ = true;
    is_published_ = false;
    return ++value_;
  }
  void leave_section(uint64_t value) {
    const std::lock_guard lock(mutex_);
    if (value == value_) is_held_ = false;
  }
  void mark_published(uint64_t value) {
    const std::lock_guard lock(mutex_);
    if (value == value_) is_published_ = true;
  }

 private:
  std::mutex mutex_;
  uint64_t value_ = 1;
  MountPointer writer_;
  bool is_held_ = false;
  bool is_published_ = true;
};

}  // namespace

void run_append_round(Round& round) {
  const std::filesystem::path path = round.directory / "log";
  AppendLog log;
  const auto read_log = [&](const MountPointer& mount, size_t read_count) {
    const uint64_t open_time = log.get_time();
    const MountedFile file(mount, path, O_RDONLY | O_CREAT);
    for (; read_count > 0; --read_count) log.check_contents(read_growing_file(file), open_time);
  };
  run_callers(round, kCallerCount, 8, [&](Round& own, size_t, const MountPointer& mount) {
    if (own.draw_chance(30)) return read_log(mount, 3);
    MountedFile file(mount, path, O_WRONLY | O_APPEND | O_CREAT);
    std::vector<uint64_t> unpublished_ids;
    for (size_t count = own.draw_index(6); count > 0; --count) {
      const size_t word_count = 1 + own.draw_index(own.draw_value({8, 8, 1000, 1000, 30'000}));
      const uint64_t id = log.add_record(word_count);
      file.write_bytes(0, make_record(id, word_count));
      log.mark_written(id);
      unpublished_ids.push_back(id);
      if (!own.draw_chance(20)) continue;
      file.sync_file();
      log.mark_published(std::exchange(unpublished_ids, {}));
    }
    file.close_file();
    log.mark_published(unpublished_ids);
  });
  read_log(round.draw_mount(), 1);
}

void run_lock_round(Round& round) {
  const std::filesystem::path path = round.directory / "counter";
  write_new_file(round.draw_mount(), path, LockedCounter::make_contents(1));
  LockedCounter counter;
  const LockKind kind =
      round.draw_value({LockKind::kFlock, LockKind::kDescription, LockKind::kProcess});
  // The threads of one process share its fcntl locks.
  const size_t caller_count = kind == LockKind::kProcess ? kMountCount : kCallerCount;
  run_callers(round, caller_count, 3, [&](Round& own, size_t, const MountPointer& mount) {
    MountedFile file(mount, path, O_RDWR);
    for (size_t count = 0; count < 3; ++count) {
      file.acquire_lock(kind);
      const size_t size = file.read_attributes().st_size;
      const uint64_t value = counter.increment_value(
          mount, own.draw_chance(30) ? file.load_bytes(0, size) : file.read_bytes());
      const std::string bytes = LockedCounter::make_contents(value);
      if (own.draw_chance(30)) {
        mount->check_call(ftruncate(file.get_descriptor(), bytes.size()), "ftruncate");
        file.store_bytes(0, bytes);
      } else {
        file.write_bytes(0, bytes);
      }
      counter.leave_section(value);
      file.release_lock(kind);
      counter.mark_published(value);
    }
  });
}

void run_stripe_round(Round& round) {
  constexpr size_t kStripeCount = 40;
  const std::filesystem::path path = round.directory / "stripes";
  const size_t stripe_size = round.draw_value({100, 4096, 5000});
  const std::string contents = round.draw_bytes(kStripeCount * stripe_size);
  enum State : uint8_t { kHole, kUncertain, kPublished };
  std::array<std::atomic<State>, kStripeCount> states{};
  run_callers(round, kCallerCount, 2, [&](Round& own, size_t caller, const MountPointer& mount) {
    MountedFile file(mount, path, own.draw_value({O_WRONLY, O_RDWR}) | O_CREAT);
    std::vector<size_t> stripes(4);
    for (size_t& stripe : stripes) {
      stripe = own.draw_index(kStripeCount / kCallerCount) * kCallerCount + caller;
      if (states[stripe] == kHole) states[stripe] = kUncertain;
      file.write_bytes(stripe * stripe_size, contents.substr(stripe * stripe_size, stripe_size));
    }
    file.close_file();
    for (const size_t stripe : stripes) states[stripe] = kPublished;
  });
  for (size_t index = 0; index < kMountCount; ++index) {
    const std::string bytes =
        read_growing_file({round.mounts.get_mount(index), path, O_RDONLY | O_CREAT});
    require_contract(bytes.size() <= contents.size(), "the file has {} bytes", bytes.size());
    for (size_t offset = 0; offset < contents.size(); ++offset) {
      const char byte = offset < bytes.size() ? bytes[offset] : '\0';
      const State state = states[offset / stripe_size];
      require_contract(
          byte == 0 ? state != kPublished : state != kHole && byte == contents[offset],
          "mount {} returned byte {} at offset {} of {}, in a stripe of {} bytes with state {}",
          index, int{byte}, offset, bytes.size(), stripe_size, int{state});
    }
  }
}

void run_replacement_round(Round& round) {
  const std::filesystem::path path = round.directory / "current";
  // The size shows the version.
  const auto make_contents = [](uint64_t version) { return make_record(version, 100 * version); };
  write_new_file(round.draw_mount(), path, make_contents(1));
  std::atomic<uint64_t> started_version = 1;
  std::atomic<uint64_t> renamed_version = 1;
  bool has_pending_rename = false;
  run_callers(round, kCallerCount, 20, [&](Round& own, size_t caller, const MountPointer& mount) {
    if (caller == 0 && !has_pending_rename) {
      const uint64_t version = ++started_version;
      const std::filesystem::path source = round.directory / std::to_string(version);
      const MountPointer writer = own.draw_mount();
      write_new_file(writer, source, make_contents(version));
      // A rename that a crash interrupts may take effect after later ones, so it must be the last.
      has_pending_rename = true;
      writer->check_call(rename((writer->root / source).c_str(), (writer->root / path).c_str()),
                         "rename");
      has_pending_rename = false;
      renamed_version = version;
      return;
    }
    for (size_t count = 0; count < 3; ++count) {
      const uint64_t min_version = renamed_version;
      const size_t size = read_attributes(*mount, path).st_size;
      const std::string bytes = read_growing_file({mount, path, O_RDONLY});
      const uint64_t version = read_record_id(bytes);
      require_contract(
          version <= started_version && bytes == make_contents(version) && size <= bytes.size() &&
              size >= make_contents(min_version).size(),
          "mount {} returned size {}, then {} bytes of version {}, after the rename of version {}",
          mount->index, size, bytes.size(), version, min_version);
    }
  });
}

}  // namespace canopy::mount_model
