// Shared mappings of one file on several mounts, without locks.
#include <sys/mman.h>
#include <sys/uio.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <thread>

#include "mount_model/round.h"

namespace canopy::mount_model {
namespace {

constexpr size_t kPageSize = 4096;
constexpr size_t kMaxOffset = 8 * kPageSize;
// A change of the size waits this long for the other mounts to learn of it.
constexpr std::chrono::milliseconds kAnnouncementTimeout{100};

// Keeps requests pending that change nothing. It checks no result: the size changes meanwhile.
std::jthread start_disturber(Round& round, const MountPointer& mount,
                             const std::filesystem::path& path, bool loads_bytes) {
  return std::jthread(
      [=, seed = round.random(),
       file = std::make_shared<MountedFile>(mount, path, O_RDWR)](const std::stop_token& stop) {
        for (std::mt19937_64 random(seed); !stop.stop_requested(); usleep(300)) {
          try {
            if (loads_bytes) {
              file->load_bytes(random() % kMaxOffset, 1);
            } else {
              file->read_attributes();
              // The kernel drops all pages for this.
              munmap(mmap(nullptr, 1, PROT_READ, MAP_PRIVATE, file->get_descriptor(), 0), 1);
              sync_file_range(file->get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
            }
          } catch (const std::exception&) {
            continue;
          }
        }
      });
}

// Every call must see all earlier ones, except that a read misses another mount's unsynced stores.
class MappingModel {
 public:
  MappingModel(Round& round, const std::filesystem::path& path) : round_(round) {
    for (size_t index = 0; index < kMountCount; ++index) {
      const MountPointer mount = round.mounts.get_mount(index);
      views_.push_back({{mount, path, O_RDWR},
                        {mount, path, O_WRONLY | O_APPEND},
                        {mount, path.native() + std::to_string(index), O_RDWR | O_CREAT}});
      if (round.draw_chance(70)) disturbers_.push_back(start_disturber(round, mount, path, true));
      if (round.draw_chance(70)) disturbers_.push_back(start_disturber(round, mount, path, false));
    }
  }

  void run_step() {
    if (round_.draw_chance(33)) index_ = 1 - index_;
    // Short changes at the end often have an offset that equals an earlier size.
    const bool is_near_end = round_.draw_chance(30) && expected_.size() < kMaxOffset;
    const size_t offset = is_near_end ? expected_.size() + 8 -
                                            std::min(expected_.size() + 8, 8 * round_.draw_index(4))
                                      : round_.draw_index(kMaxOffset);
    const std::string bytes = round_.draw_bytes(is_near_end ? 8 : 1 + round_.draw_index(3000));
    const auto step = round_.draw_value(
        {&MappingModel::write_bytes, &MappingModel::truncate_file, &MappingModel::append_bytes,
         &MappingModel::append_bytes, &MappingModel::punch_hole, &MappingModel::store_byte,
         &MappingModel::store_byte, &MappingModel::read_into_mapping, &MappingModel::seek_end,
         &MappingModel::load_file, &MappingModel::read_file});
    const size_t previous_size = expected_.size();
    const Clock::time_point start_time = Clock::now();
    try {
      (this->*step)(offset, bytes);
    } catch (const Violation&) {
      // The other mount's stores are lost with it.
      if (get_other_view().file.get_mount().is_killed) throw MountCrash();
      throw;
    }
    if (expected_.size() != previous_size && Clock::now() - start_time >= kAnnouncementTimeout) {
      round_.add_trace("mount {}: fstat, after a possibly missed announcement", 1 - index_);
      get_other_view().file.read_attributes();
    }
  }

  // Returns the expected contents.
  const std::string& close_files() {
    disturbers_.clear();
    for (View& view : views_) {
      view.file.remove_mapping();
      view.file.close_file();
      view.appender.close_file();
    }
    return expected_;
  }

 private:
  struct View {
    MountedFile file;
    MountedFile appender;
    MountedFile source;  // Another file.
    bool has_unsynced_stores = false;
    bool follows_remote_truncation = false;
  };

  View& get_view() { return views_[index_]; }
  View& get_other_view() { return views_[1 - index_]; }
  void add_trace(std::string_view call, size_t offset, size_t size) {
    round_.add_trace("mount {}: {} offset={} size={} file_size={}", index_, call, offset, size,
                     expected_.size());
  }
  void check_call(ssize_t result, std::string_view call) {
    get_view().file.get_mount().check_call(result, call);
  }

  void check_contents(std::string_view call, const std::string& bytes) const {
    const size_t offset = std::ranges::mismatch(bytes, expected_).in1 - bytes.begin();
    require_contract(bytes == expected_,
                     "{} on mount {} returned {} bytes with {} at offset {}, expected {} with {}",
                     call, index_, bytes.size(), int{bytes[offset]}, offset, expected_.size(),
                     int{expected_[offset]});
  }

  // The first fault after another mount's truncation may raise SIGBUS.
  void access_mapping(const std::function<void()>& access) {
    try {
      access();
    } catch (const CallFailure& failure) {
      if ((failure.error != EFAULT && failure.error != 0) || !get_view().follows_remote_truncation)
        throw;
      round_.add_trace("mount {}: SIGBUS", index_);
      access();
    }
    get_view().follows_remote_truncation = false;
  }

  void write_bytes(size_t offset, const std::string& bytes) {
    add_trace("pwrite", offset, bytes.size());
    get_view().file.write_bytes(offset, bytes);
    expected_.resize(std::max(expected_.size(), offset + bytes.size()));
    expected_.replace(offset, bytes.size(), bytes);
  }

  void truncate_file(size_t offset, const std::string& /*bytes*/) {
    add_trace("ftruncate", offset, 0);
    check_call(ftruncate(get_view().file.get_descriptor(), offset), "ftruncate");
    get_other_view().follows_remote_truncation |= offset < expected_.size();
    expected_.resize(offset);
  }

  void append_bytes(size_t /*offset*/, const std::string& bytes) {
    if (expected_.size() >= kMaxOffset) return;
    const bool uses_flag = round_.draw_chance(50);
    add_trace(uses_flag ? "RWF_APPEND" : "O_APPEND", 0, bytes.size());
    (uses_flag ? get_view().file : get_view().appender)
        .write_bytes(0, bytes, uses_flag ? RWF_APPEND : 0);
    expected_ += bytes;
  }

  void punch_hole(size_t offset, const std::string& bytes) {
    if (!round_.uses_fallocate) return;
    add_trace("fallocate", offset, bytes.size());
    check_call(fallocate(get_view().file.get_descriptor(),
                         FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, bytes.size()),
               "fallocate");
    for (size_t end = std::min(offset + bytes.size(), expected_.size()); offset < end; ++offset)
      expected_[offset] = 0;
  }

  void store_byte(size_t offset, const std::string& bytes) {
    if (expected_.empty()) return;
    offset = round_.draw_chance(50) ? offset % expected_.size() : expected_.size() - 1;
    add_trace("store", offset, 1);
    access_mapping([&] { get_view().file.store_bytes(offset, bytes.substr(0, 1)); });
    expected_[offset] = bytes[0];
    get_view().has_unsynced_stores = true;
  }

  void read_into_mapping(size_t offset, const std::string& bytes) {
    // The mount must be able to trace its caller.
    if (offset >= expected_.size() || geteuid() != 0) return;
    const std::string part = bytes.substr(0, expected_.size() - offset);
    add_trace("read into the mapping", offset, part.size());
    get_view().source.write_bytes(0, part);
    access_mapping(
        [&] { get_view().file.read_into_mapping(offset, get_view().source, part.size()); });
    expected_.replace(offset, part.size(), part);
    get_view().has_unsynced_stores = true;
  }

  void seek_end(size_t /*offset*/, const std::string& /*bytes*/) {
    add_trace("SEEK_END", 0, 0);
    const off_t size = lseek(get_view().file.get_descriptor(), 0, SEEK_END);
    check_call(size, "lseek");
    require_contract(std::cmp_equal(size, expected_.size()),
                     "lseek on mount {} returned {}, expected {}", index_, size, expected_.size());
  }

  void load_file(size_t /*offset*/, const std::string& /*bytes*/) {
    add_trace("load", 0, expected_.size());
    std::string bytes;
    access_mapping([&] { bytes = get_view().file.load_bytes(0, expected_.size()); });
    check_contents("a load", bytes);
  }

  void read_file(size_t /*offset*/, const std::string& /*bytes*/) {
    if (std::exchange(get_other_view().has_unsynced_stores, false)) {
      round_.add_trace("mount {}: msync", 1 - index_);
      get_other_view().file.sync_mapping();
    }
    add_trace("pread", 0, expected_.size());
    check_contents("pread", get_view().file.read_bytes());
  }

  Round& round_;
  std::vector<View> views_;
  std::vector<std::jthread> disturbers_;
  size_t index_ = 0;
  std::string expected_;
};

// A word that one caller increments.
struct Counter {
  uint64_t published_value = 0;  // No fault may lose it.
  uint64_t written_value = 0;
  bool is_certain = true;  // Whether the current descriptor must show `written_value`.
};

std::string encode_word(uint64_t value) {
  const auto bytes = std::bit_cast<std::array<char, sizeof value>>(value);
  return {bytes.begin(), bytes.end()};
}

uint64_t check_counter(const Counter& counter, std::string_view bytes, size_t offset) {
  uint64_t value = 0;
  require_contract(bytes.size() == sizeof value, "the word at {} has {} bytes", offset,
                   bytes.size());
  std::memcpy(&value, bytes.data(), sizeof value);
  require_contract(counter.published_value <= value && value <= counter.written_value,
                   "the word at {} is {}, expected {} to {}", offset, value,
                   counter.published_value, counter.written_value);
  return value;
}

// `counters` has one element per page, for the word at `word_offset` in it.
void increment_counters(Round& round, MountedFile& file, std::vector<Counter>& counters,
                        size_t word_offset, bool uses_mapping) {
  for (Counter& counter : counters)
    counter.is_certain = counter.published_value == counter.written_value;
  for (size_t count = uses_mapping ? 400 : 20; count > 0; --count) {
    const size_t page = round.draw_index(counters.size());
    const size_t offset = page * kPageSize + word_offset;
    Counter& counter = counters[page];
    const uint64_t value = check_counter(
        counter, uses_mapping ? file.load_bytes(offset, 8) : file.read_bytes(offset, 8), offset);
    if (counter.is_certain && value != counter.written_value) {
      if (uses_mapping) file.sync_mapping();  // It must report the loss of a store.
      throw Violation(fmt::format("mount {} shows {} at offset {} without an error, expected {}",
                                  file.get_mount().index, value, offset, counter.written_value));
    }
    const std::string bytes = encode_word(++counter.written_value);
    if (uses_mapping) {
      file.store_bytes(offset, bytes);
    } else {
      file.write_bytes(offset, bytes);
      counter.published_value = counter.written_value;
    }
    counter.is_certain = true;
    if (round.draw_chance(10)) usleep(100);
  }
  if (uses_mapping) file.sync_mapping();
  for (Counter& counter : counters) {
    if (counter.is_certain) counter.published_value = counter.written_value;
  }
}

void evict_pages_and_resize(Round& round, const MountedFile& file,
                            const std::filesystem::path& path, size_t min_size) {
  const Mount& mount = file.get_mount();
  for (size_t count = 0; count < 5; ++count, usleep(2000)) {
    mount.check_call(sync_file_range(file.get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE),
                     "sync_file_range");
    if (round.draw_chance(25)) posix_fadvise(file.get_descriptor(), 0, 0, POSIX_FADV_DONTNEED);
    mount.check_call(truncate((mount.root / path).c_str(), min_size + round.draw_index(9000)),
                     "truncate");
  }
}

}  // namespace

void run_mapping_round(Round& round) {
  const std::filesystem::path path = round.directory / "mapped";
  create_file(round, path, "");
  MappingModel model(round, path);
  for (size_t count = 0; count < 60; ++count) model.run_step();
  const std::string& expected = model.close_files();
  require_contract(read_on_all_mounts(round, path) == expected, "the closed file is wrong");
}

void run_store_round(Round& round) {
  const std::filesystem::path path = round.directory / "counters";
  const size_t page_count = round.draw_value({1, 2, 16});
  create_file(round, path, std::string(page_count * kPageSize, '\0'));
  // Each mount has two callers with a mapping, and may have one that writes and one that resizes.
  const size_t mount_count = round.mounts.get_mount_count();
  const size_t caller_count = mount_count * round.draw_value({2, 3, 4});
  std::vector counters(caller_count, std::vector<Counter>(page_count));
  run_callers(round, caller_count, 3, [&](Round& own, size_t caller, const MountPointer& mount) {
    MountedFile file(mount, path, O_RDWR);
    const size_t role = caller / mount_count;
    if (role == 3) return evict_pages_and_resize(own, file, path, page_count * kPageSize);
    increment_counters(own, file, counters[caller], 8 * caller, /*uses_mapping=*/role < 2);
  });
  const std::string contents = read_on_all_mounts(round, path);
  require_contract(contents.size() >= page_count * kPageSize, "the size is {}", contents.size());
  for (size_t caller = 0; caller < caller_count; ++caller) {
    for (size_t page = 0; page < page_count; ++page) {
      const size_t offset = page * kPageSize + 8 * caller;
      check_counter(counters[caller][page], contents.substr(offset, 8), offset);
    }
  }
}

void run_crossed_fault_round(Round& round) {
  constexpr size_t kCopySize = 100;
  const std::array paths{round.directory / "first", round.directory / "second"};
  const std::array contents{round.draw_bytes(kPageSize), round.draw_bytes(kPageSize)};
  for (size_t index = 0; index < kMountCount; ++index)
    create_file(round, paths[index], contents[index]);
  run_callers(round, kMountCount, 1, [&](Round&, size_t caller, const MountPointer& mount) {
    MountedFile target(mount, paths[caller], O_RDWR);
    MountedFile source(mount, paths[1 - caller], O_RDWR);
    for (size_t count = 1; count <= 4; ++count) {
      target.store_bytes(kPageSize - 1, "x");
      target.write_bytes(count * kCopySize, {source.map_file(), kCopySize});
      require_contract(target.read_bytes(count * kCopySize, kCopySize) ==
                           contents[1 - caller].substr(0, kCopySize),
                       "mount {} has copied wrong bytes from a mapping", mount->index);
    }
  });
}

}  // namespace canopy::mount_model
