// Shared mappings, while other processes and mounts change the same pages.
#include <absl/cleanup/cleanup.h>
#include <sys/file.h>
#include <sys/uio.h>

#include <csignal>
#include <cstring>
#include <future>
#include <random>
#include <span>
#include <thread>

#include "cluster/mount_object_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

constexpr size_t kFileSize = 2 * 4096 + 1000;
constexpr size_t kSlotSize = 24;  // Some slots cross the boundary of a page.
constexpr size_t kSlotCount = kFileSize / kSlotSize;

// CANOPY_PAGE_MODEL_SEEDS makes the random tests longer.
uint64_t get_seed_count() {
  const char* count = std::getenv("CANOPY_PAGE_MODEL_SEEDS");
  return count == nullptr ? 2 : std::stoull(count);
}

// While it exists, a thread with `is_remote` repeats an access to its last page that has raised
// SIGBUS. That is an open bug if another mount truncates and extends the file
// (journal/bug-mapping-misses-remote-growth.md). Any other SIGBUS, or too many, end the process.
class LastPageRetry {
 public:
  LastPageRetry() {
    retry_count = 0;
    struct sigaction action {};
    action.sa_sigaction = handle_signal;
    action.sa_flags = SA_SIGINFO;
    check_system_call(sigaction(SIGBUS, &action, &previous_action_), "sigaction");
  }
  LastPageRetry(const LastPageRetry&) = delete;
  LastPageRetry& operator=(const LastPageRetry&) = delete;
  ~LastPageRetry() { sigaction(SIGBUS, &previous_action_, nullptr); }

  static inline thread_local uintptr_t mapping_address = 0;
  static inline thread_local bool is_remote = false;  // Whether another mount changes the size.
  static inline std::atomic<int> retry_count = 0;

 private:
  static constexpr int kMaxRetryCount = 100;  // Only ends an access that never succeeds.

  static void handle_signal(int /*signal*/, siginfo_t* info, void* /*context*/) {
    const uintptr_t offset = reinterpret_cast<uintptr_t>(info->si_addr) - mapping_address;
    if (!is_remote || offset / 4096 != kFileSize / 4096 || ++retry_count > kMaxRetryCount)
      std::signal(SIGBUS, SIG_DFL);
  }

  struct sigaction previous_action_ {};
};

// One open and mapping of the file.
class MappedFile {
 public:
  explicit MappedFile(fs::path path) : path_(std::move(path)) { reopen_file(); }

  void reopen_file() {
    mapping_.emplace(path_, kFileSize);
    LastPageRetry::mapping_address = reinterpret_cast<uintptr_t>(mapping_->get_address());
  }
  int get_descriptor() const { return mapping_->get_descriptor(); }
  std::string load_bytes(size_t offset, size_t size) const {
    std::string bytes;
    for (size_t index = 0; index < size; ++index) bytes += mapping_->load_byte(offset + index);
    return bytes;
  }
  void store_bytes(std::string_view bytes, size_t offset) const {
    for (const char byte : bytes) mapping_->store_byte(byte, offset++);
  }
  void sync_mapping() const {
    check_system_call(msync(mapping_->get_address(), kFileSize, MS_SYNC), "msync");
  }
  void write_bytes(std::string_view bytes, size_t offset) const {
    check_system_call(pwrite(get_descriptor(), bytes.data(), bytes.size(), offset), "pwrite");
  }
  void append_bytes(const std::string& bytes) const {
    write_text(open_file(path_, O_WRONLY | O_APPEND), bytes);
  }
  void punch_hole(size_t offset, size_t size) const {
    check_system_call(
        fallocate(get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size),
        "fallocate");
  }
  void set_lock(int16_t type, size_t offset, size_t size) const {
    const struct flock lock {
      .l_type = type, .l_start = static_cast<off_t>(offset), .l_len = static_cast<off_t>(size)
    };
    check_system_call(fcntl(get_descriptor(), F_OFD_SETLKW, &lock), "F_OFD_SETLKW");
  }

 private:
  fs::path path_;
  std::optional<SharedMapping> mapping_;
};

// Applies random calls to a file and to `expected`. Bytes have three values, so that a store often
// equals an outdated byte.
class RandomWriter {
 public:
  RandomWriter(const fs::path& path, uint64_t seed, std::string& expected)
      : file(path), random_(seed), expected_(expected) {}

  size_t draw_number(size_t limit) { return random_() % limit; }

  // Returns whether other mounts must show the change already.
  bool change_slot(size_t slot) {
    const size_t offset = slot * kSlotSize;
    const size_t kind = draw_number(10);
    const std::string bytes = kind == 0 ? std::string(kSlotSize, '\0') : draw_bytes(kSlotSize);
    std::ranges::copy(bytes, expected_.begin() + offset);
    if (kind == 0) {
      file.punch_hole(offset, kSlotSize);
    } else if (kind <= 2) {
      file.write_bytes(bytes, offset);
    } else if (kind == 3) {
      file.set_lock(F_WRLCK, offset, kSlotSize);
      file.store_bytes(bytes, offset);
      file.set_lock(F_UNLCK, offset, kSlotSize);
    } else {
      file.store_bytes(bytes, offset);
      if (kind == 4) file.reopen_file();
      if (kind == 5) file.sync_mapping();
    }
    return kind <= 5;
  }

  // `tail` is the part of the file from kFileSize on, which shares a page with the last slots.
  void change_tail(std::string& tail) {
    const size_t size = 1 + draw_number(200);
    const size_t kind = draw_number(6);
    const std::string bytes = kind <= 1 ? draw_bytes(size) : std::string(size, '\0');
    if (kind == 0) file.append_bytes(bytes);
    if (kind == 1) file.write_bytes(bytes, kFileSize + tail.size());
    tail += bytes;
    if (kind >= 4) tail.resize(draw_number(tail.size()));
    const auto file_size = static_cast<off_t>(kFileSize + tail.size());
    if (kind == 2)
      check_system_call(fallocate(file.get_descriptor(), 0, 0, file_size), "fallocate");
    if (kind >= 3) check_system_call(ftruncate(file.get_descriptor(), file_size), "ftruncate");
  }

  void check_slot(size_t slot) const {
    ASSERT_EQ(file.load_bytes(slot * kSlotSize, kSlotSize),
              std::string_view(&expected_[slot * kSlotSize], kSlotSize))
        << "slot " << slot;
  }

  MappedFile file;

 private:
  std::string draw_bytes(size_t size) {
    std::string bytes(size, '\0');
    for (char& byte : bytes) byte = "ab"[draw_number(3)];
    return bytes;
  }

  std::mt19937_64 random_;
  std::string& expected_;
};

class MountPageWritebackTest : public MountObjectTest {
 protected:
  std::string create_file(const std::string& name) const {
    std::string contents(kFileSize, 'a');
    write_text(first / name, contents);
    return contents;
  }
  // Adds a mount with the write shim and its `variables`. See write_shim.cc.
  fs::path add_shim_mount(const Arguments& variables, const Arguments& options = {}) {
    Arguments command_prefix{"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM};
    command_prefix.insert(command_prefix.end(), variables.begin(), variables.end());
    return add_mount("shim", options, command_prefix);
  }
  // Adds a mount that treats its storage as a network file system. If `pause_variable` is given,
  // pause_writeback stops its writes at that point.
  fs::path add_network_mount(const std::string& pause_variable = "", Arguments options = {}) {
    Arguments variables{"CANOPY_REPORTS_CEPH=1"};
    if (!pause_variable.empty()) variables.push_back(make_pause_setting(pause_variable));
    options.insert(options.end(), {"--unknown-storage", "trust"});
    return add_shim_mount(variables, options);
  }
  std::string make_pause_setting(const std::string& variable) const {
    return variable + "=" + (get_scratch().get_path() / "pause").native();
  }
  // Runs `action` while the shim pauses the write-back of `store`. Returns the result of its msync.
  int pause_writeback(const SharedMapping& mapping, size_t size, const std::function<void()>& store,
                      const std::function<void()>& action) const {
    const fs::path pause_path = get_scratch().get_path() / "pause";
    std::future<int> writeback;
    {
      const FileDescriptor pause_file = open_file(pause_path, O_CREAT | O_WRONLY);
      check_system_call(flock(pause_file.get(), LOCK_EX), "flock");
      writeback = std::async(std::launch::async, [&] {
        store();
        return msync(mapping.get_address(), size, MS_SYNC);
      });
      EXPECT_TRUE(wait_until([&] { return fs::file_size(pause_path) > 0; }));
      action();
    }
    return writeback.get();
  }
  // Another mount truncates the file while `mount` pauses the write-back of stores beyond that
  // size.
  void check_truncation_during_writeback(const fs::path& mount) const {
    create_file("file");
    const FileDescriptor remote = open_file(second / "file", O_WRONLY);
    const SharedMapping mapping(mount / "file", kFileSize);
    std::future<int> truncation;
    const auto truncate_file = [&] {
      truncation = std::async(std::launch::async, [&] { return ftruncate(remote.get(), 3); });
      truncation.wait_for(std::chrono::milliseconds(500));  // Only makes the test sensitive.
    };
    const auto store = [&] { store_scattered_bytes(mapping, kFileSize); };
    ASSERT_EQ(pause_writeback(mapping, kFileSize, store, truncate_file), 0);
    ASSERT_EQ(truncation.get(), 0);
    EXPECT_EQ(read_small_file(find_object(first / "file"), SIZE_MAX), "XaX");
  }
  static void store_scattered_bytes(const SharedMapping& mapping, size_t size) {
    for (size_t offset = 0; offset < size; offset += 2) mapping.store_byte('X', offset);
  }
  static void check_contents(const fs::path& path, const std::string& expected) {
    const std::string contents = read_small_file(path, SIZE_MAX);
    ASSERT_EQ(contents.size(), expected.size());
    ASSERT_EQ(std::ranges::mismatch(contents, expected).in1 - contents.begin(), contents.size());
  }
};

// The parameter tells whether reads and writes use the page cache, as before Linux 6.6.
class MountPageModelTest : public MountPageWritebackTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    MountPageWritebackTest::SetUp();
    if (IsSkipped() || !GetParam()) return;
    const Arguments command_prefix{"env", std::string("LD_PRELOAD=") + CANOPY_REQUEST_SHIM,
                                   "CANOPY_HIDES_DIRECT_IO_MMAP=1"};
    first = add_mount("cached-first", {}, command_prefix);
    second = add_mount("cached-second", {}, command_prefix);
  }

  // The mount logs each occurrence of the cause of the bug that LastPageRetry describes.
  int count_refused_faults(const fs::path& mount, const std::string& name) const {
    const std::string log =
        read_small_file(fmt::format("/proc/{}/fd/2", get_mount_pid(mount)), SIZE_MAX);
    const std::string message = fmt::format("inode {}: refusing a page fault during a truncation",
                                            read_attributes(mount / name).st_ino);
    int count = 0;
    for (size_t offset = 0; (offset = log.find(message, offset)) != std::string::npos; ++offset)
      ++count;
    return count;
  }
};
INSTANTIATE_TEST_SUITE_P(Paths, MountPageModelTest, testing::Bool(),
                         [](const auto& instance) { return instance.param ? "Cached" : "Direct"; });

// Two threads on each mount own every fourth slot, and one of them also changes the size.
TEST_P(MountPageModelTest, RandomConcurrentChangesOfDisjointBytesAreKept) {
  constexpr size_t kWriterCount = 4;
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const std::string name = std::to_string(seed);
    std::string expected = create_file(name);
    std::string tail;
    const LastPageRetry retry;
    const auto run_writer = [&](size_t index) {
      LastPageRetry::is_remote = index % 2 == 1;
      RandomWriter writer((index % 2 == 0 ? first : second) / name, seed * kWriterCount + index,
                          expected);
      const auto draw_slot = [&] {
        return writer.draw_number(kSlotCount / kWriterCount) * kWriterCount + index;
      };
      for (int step = 0; step < 150 && !HasFailure(); ++step) {
        const size_t slot = draw_slot();
        writer.change_slot(slot);
        writer.check_slot(slot);
        writer.check_slot(draw_slot());
        if (index == 0 && writer.draw_number(2) == 0) writer.change_tail(tail);
      }
    };
    std::vector<std::future<void>> writers;
    writers.reserve(kWriterCount);
    for (size_t index = 0; index < kWriterCount; ++index)
      writers.push_back(std::async(std::launch::async, run_writer, index));
    for (std::future<void>& writer : writers) writer.get();
    EXPECT_LE(LastPageRetry::retry_count, count_refused_faults(second, name));
    check_contents(second / name, expected + tail);
  }
}

// The mounts take turns. A slot changes its mount once the previous stores to it are synced.
TEST_P(MountPageModelTest, RandomSequentialChangesOfSameBytesAreKept) {
  for (uint64_t seed = 0; seed < get_seed_count() && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    const std::string name = std::to_string(seed);
    std::string expected = create_file(name);
    std::string tail;
    std::array writers{std::make_unique<RandomWriter>(first / name, 2 * seed, expected),
                       std::make_unique<RandomWriter>(second / name, 2 * seed + 1, expected)};
    std::map<size_t, RandomWriter*> unsynced_writers;  // By slot.
    for (int step = 0; step < 250; ++step) {
      RandomWriter& writer = *writers[writers[0]->draw_number(2)];
      const size_t slot = kSlotCount - 1 - writer.draw_number(8) * 10;
      if (const auto entry = unsynced_writers.extract(slot); entry && entry.mapped() != &writer) {
        entry.mapped()->file.sync_mapping();
      }
      if (writer.draw_number(2) == 0) {
        ASSERT_NO_FATAL_FAILURE(writer.check_slot(slot)) << step;
      }
      if (!writer.change_slot(slot)) unsynced_writers[slot] = &writer;
      if (writer.draw_number(3) == 0) writer.change_tail(tail);
    }
    writers = {};
    check_contents(second / name, expected + tail);
  }
}

// The kernel's size is too large or too small when it caches the append.
TEST_P(MountPageModelTest, AppendAtOutdatedSizeKeepsOtherBytes) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's flags";
  const std::string record(9000, 'c');
  const iovec buffer{const_cast<char*>(record.data()), record.size()};
  for (const size_t size : {100, 20'000}) {
    std::string expected = create_file("file");
    const FileDescriptor reader = open_file(first / "file", O_RDONLY);
    const FileDescriptor file = open_file(first / "file", O_WRONLY);
    const FileDescriptor remote = open_file(second / "file", O_WRONLY);
    ASSERT_EQ(read_text(reader), expected.substr(0, 4096));
    ASSERT_EQ(ftruncate(remote.get(), kFileSize), 0);  // Takes the capability.
    signal_mount(first, SIGSTOP);
    auto append = std::async(std::launch::async,
                             [&] { return pwritev2(file.get(), &buffer, 1, 0, RWF_APPEND); });
    EXPECT_EQ(ftruncate(remote.get(), size), 0);  // Waits for the announcement's timeout.
    signal_mount(first, SIGCONT);
    ASSERT_EQ(append.get(), record.size());
    expected.resize(size);
    expected += record;
    std::string contents(expected.size() + 1, '\0');
    contents.resize(pread(reader.get(), contents.data(), contents.size(), 0));
    EXPECT_TRUE(contents == expected) << size;
    check_contents(second / "file", expected);
  }
}

// The appender gets no announcements.
TEST_P(MountPageModelTest, ReadAfterAppendAtOutdatedSizeStopsAtTheEnd) {
  create_file("file");
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  const FileDescriptor appender = open_file(first / "file", O_WRONLY | O_APPEND);
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  const std::string record(9000, 'c');
  for (int round = 0; round < 60; ++round) {
    ASSERT_EQ(ftruncate(remote.get(), 30'000), 0);
    open_file(first / "file", O_RDONLY);
    ASSERT_EQ(ftruncate(remote.get(), 100), 0);
    write_text(appender, record);
    std::string contents(14'000, '\0');
    ASSERT_EQ(pread(reader.get(), contents.data(), contents.size(), 0), 9100) << round;
  }
}

// The kernel queries security.capability between the choice of an append's offset and the copy of
// its bytes to a page. The hook pauses that query.
TEST_F(MountPageWritebackTest, WritebackDuringCachedAppendKeepsRemoteAppend) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's flags";
  const fs::path scratch = get_scratch().get_path();
  const fs::path cached = add_mount("cached", {},
                                    {"env", std::string("LD_PRELOAD=") + CANOPY_REQUEST_SHIM,
                                     "CANOPY_HIDES_DIRECT_IO_MMAP=1", "CANOPY_HOOK_OPCODE=22",
                                     fmt::format(R"(CANOPY_HOOK_SCRIPT=cd {}
         if [ $1 = reply ] && mv armed paused 2>/dev/null; then flock paused true; fi)",
                                                 scratch.native())});
  // The mount's own calls make that query too. On the same file, they pause the append as well.
  const std::string name = "file";
  for (int round = 0; round < 5; ++round) {
    write_text(second / name, "aaaa");
    const SharedMapping mapping(cached / name);
    std::string record = "cc";
    const iovec buffer{record.data(), record.size()};
    std::future<ssize_t> append;
    {
      const FileDescriptor pause_file = open_file(scratch / "new", O_CREAT | O_WRONLY);
      check_system_call(flock(pause_file.get(), LOCK_EX), "flock");
      fs::rename(scratch / "new", scratch / "armed");
      append = std::async(std::launch::async, pwritev2, mapping.get_descriptor(), &buffer, 1, 0,
                          RWF_APPEND);
      ASSERT_TRUE(wait_until([&] { return !fs::exists(scratch / "armed"); }));
      write_text(open_file(second / name, O_WRONLY | O_APPEND), "bbbb");
      ASSERT_EQ(mapping.load_byte(4), 'b');
    }
    while (append.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
      mapping.store_byte('a');
      sync_file_range(mapping.get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE);
    }
    ASSERT_EQ(append.get(), record.size());
    ASSERT_EQ(read_small_file(second / name), "aaaabbbbcc") << round;
  }
}

// Each page is a request, so most wait beyond the kernel's limit of background requests. Only a
// kernel before Linux 6.16 lets an invalidation overtake them.
TEST_F(MountPageWritebackTest, NextLockHolderReadsQueuedWritebacks) {
  constexpr size_t kStride = 2 * 4096;
  constexpr size_t kSize = 6000 * kStride;
  write_text(first / "file", "");
  fs::resize_file(first / "file", kSize);
  const SharedMapping mapping(first / "file", kSize);
  const FileDescriptor remote = open_file(second / "file", O_RDONLY);
  ASSERT_EQ(flock(mapping.get_descriptor(), LOCK_EX), 0);
  for (size_t offset = 0; offset < kSize; offset += kStride) mapping.store_byte('x', offset);
  ASSERT_EQ(sync_file_range(mapping.get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE), 0);
  ASSERT_EQ(flock(mapping.get_descriptor(), LOCK_UN), 0);
  ASSERT_EQ(flock(remote.get(), LOCK_EX), 0);
  for (size_t end_offset = kSize; end_offset > 0; end_offset -= kStride) {
    char byte = 0;
    ASSERT_EQ(pread(remote.get(), &byte, 1, end_offset - kStride), 1);
    ASSERT_EQ(byte, 'x') << end_offset;
  }
  EXPECT_EQ(get_errno(fsync(mapping.get_descriptor())), 0);
}

TEST_F(MountPageWritebackTest, WritebackKeepsConcurrentHolePunchAndWrite) {
  create_file("file");
  const MappedFile file(first / "file");
  const std::jthread neighbor([&](const std::stop_token& stop) {
    const MappedFile other(first / "file");
    for (char byte = 0; !stop.stop_requested(); ++byte) {
      other.set_lock(F_WRLCK, 100, 1);
      other.store_bytes({&byte, 1}, 100);
      other.set_lock(F_UNLCK, 100, 1);
      other.store_bytes({&byte, 1}, 101);
      other.sync_mapping();
    }
  });
  const FileDescriptor object = open_file(find_object(first / "file"), O_RDONLY);
  const auto read_synced_byte = [&] {
    char byte = 0;
    check_system_call(fsync(file.get_descriptor()), "fsync");
    check_system_call(pread(object.get(), &byte, 1, 0), "pread");
    return byte;
  };
  for (uint64_t round = 0; round < 150 * get_seed_count(); ++round) {
    file.write_bytes("x", 0);
    ASSERT_EQ(read_synced_byte(), 'x') << round;
    file.punch_hole(0, 1);
    ASSERT_EQ(read_synced_byte(), '\0') << round;
  }
}

// The reply to the truncation must not lower a size that the append's recall has raised.
TEST_P(MountPageModelTest, WritebackKeepsAppendThatOverlapsTruncation) {
  create_file("file");
  const MappedFile file(first / "file");
  const FileDescriptor appender = open_file(second / "file", O_WRONLY | O_APPEND);
  const fs::path object = find_object(first / "file");
  for (int round = 0; round < 30; ++round) {
    file.write_bytes("tail", kFileSize);
    auto append = std::async(std::launch::async, [&] {
      while (fs::file_size(object) != kFileSize) std::this_thread::yield();
      write_text(appender, "B");
    });
    ASSERT_EQ(ftruncate(file.get_descriptor(), kFileSize), 0);
    append.get();
    file.store_bytes("X", kFileSize - 1);
    file.sync_mapping();
    file.store_bytes("Y", kFileSize - 1);
    ASSERT_EQ(fs::file_size(first / "file"), kFileSize + 1);
    file.sync_mapping();
    ASSERT_EQ(read_small_file(object, SIZE_MAX).substr(kFileSize - 1), "YB") << round;
  }
}

// The mount has no cached page during the append, and so gets no recall.
TEST_F(MountPageWritebackTest, FirstStoreBeyondCachedSizeIsWrittenBack) {
  for (int round = 0; round < 20; ++round) {
    const std::string name = std::to_string(round);
    write_text(first / name, "aaaa");
    const SharedMapping mapping(first / name);
    write_text(open_file(second / name, O_WRONLY | O_APPEND), "bbbb");
    mapping.store_byte('\0', 6);
    mapping.store_byte('X', 7);
    ASSERT_EQ(msync(mapping.get_address(), 8, MS_SYNC), 0);
    ASSERT_EQ(read_small_file(second / name), std::string("aaaabb\0X", 8)) << round;
  }
}

// The truncation has taken effect, and its reply waits for a paused mount to learn the size.
TEST_F(MountPageWritebackTest, StoreToAppendedByteDuringTruncationIsWrittenBack) {
  write_text(first / "file", "aaaaa");
  const fs::path object = find_object(first / "file");
  const fs::path paused = add_mount("paused");
  const FileDescriptor idle_writer = open_file(paused / "file", O_RDWR);
  const FileDescriptor appender = open_file(second / "file", O_WRONLY | O_APPEND);
  const SharedMapping mapping(first / "file");
  ASSERT_EQ(mapping.load_byte(), 'a');
  {
    signal_mount(paused, SIGSTOP);
    const absl::Cleanup resume_mount = [&] { signal_mount(paused, SIGCONT); };
    auto truncation =
        std::async(std::launch::async, [&] { return ftruncate(mapping.get_descriptor(), 4); });
    while (fs::file_size(object) != 4) std::this_thread::yield();
    write_text(appender, "bbbb");
    ASSERT_EQ(mapping.load_byte(6), 'b');
    mapping.store_byte('X', 6);
    ASSERT_EQ(truncation.get(), 0);
  }
  ASSERT_EQ(msync(mapping.get_address(), 8, MS_SYNC), 0);
  EXPECT_EQ(read_small_file(object), "aaaabbXb");
}

// The store can precede the return of the append.
TEST_P(MountPageModelTest, StoreToAppendedByteThatMappingShowsIsWrittenBack) {
  constexpr size_t kSize = 200;
  write_text(first / "file", "X");
  const SharedMapping mapping(first / "file", kSize);
  const std::array appenders{open_file(first / "file", O_WRONLY | O_APPEND),
                             open_file(second / "file", O_WRONLY | O_APPEND)};
  for (size_t offset = 1; offset < kSize; ++offset) {
    auto append = std::async(std::launch::async, [&] { write_text(appenders[offset % 2], "b"); });
    while (mapping.load_byte(offset) != 'b') std::this_thread::yield();
    mapping.store_byte('X', offset);
    ASSERT_EQ(msync(mapping.get_address(), kSize, MS_SYNC), 0);
    append.get();
  }
  EXPECT_EQ(read_small_file(second / "file"), std::string(kSize, 'X'));
}

TEST_F(MountPageWritebackTest, WriteFollowsUnsyncedRemoteStore) {
  create_file("file");
  const MappedFile file(first / "file");
  file.store_bytes("aX", 0);
  MappedFile(second / "file").write_bytes("BB", 0);
  file.sync_mapping();
  EXPECT_EQ(MappedFile(second / "file").load_bytes(0, 3), "BBa");
}

TEST_F(MountPageWritebackTest, WritebackKeepsRemoteWriteBetweenItsStores) {
  create_file("file");
  const MappedFile file(first / "file");
  file.store_bytes("XaXaXaXa", 0);
  ASSERT_EQ(pwrite(open_file(second / "file", O_WRONLY).get(), "B", 1, 3), 1);
  file.store_bytes("X", 0);
  file.sync_mapping();
  EXPECT_EQ(MappedFile(second / "file").load_bytes(0, 8), "XaXBXaXa");
}

// Five instances run 2,500 rounds in parallel. Nearly each hands the capability over twice.
class MountWritebackRaceTest : public MountPageWritebackTest,
                               public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Instances, MountWritebackRaceTest, testing::Range(0, 5));

TEST_P(MountWritebackRaceTest, WritebackKeepsConcurrentWriteBetweenItsChanges) {
  create_file("file");
  const MappedFile file(first / "file");
  const FileDescriptor remote = open_file(second / "file", O_RDWR);
  std::atomic<bool> has_lost_write = false;
  auto writebacks = std::async(std::launch::async, [&] {
    for (int round = 0; round < 500 && !has_lost_write; ++round) {
      for (const size_t offset : {0, 2048, 3072})
        file.store_bytes(round % 2 == 0 ? "X" : "Y", offset);
      file.sync_mapping();
    }
  });
  for (uint64_t counter = 0;
       writebacks.wait_for(std::chrono::seconds(0)) != std::future_status::ready; ++counter) {
    uint64_t stored_counter = 0;
    ASSERT_EQ(pread(remote.get(), &stored_counter, sizeof counter, 1024), sizeof counter);
    if (counter > 0 && stored_counter != counter - 1) has_lost_write = true;
    ASSERT_EQ(pwrite(remote.get(), &counter, sizeof counter, 1024), sizeof counter);
  }
  writebacks.get();
  EXPECT_FALSE(has_lost_write);
}

// The write waits for the paused mount's session to end. The stores then fail with an error.
TEST_F(MountPageWritebackTest, WritesCompleteAndAreKeptDuringPausedWriteback) {
  write_text(first / "file", "aaaaaaaa");
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  const fs::path paused =
      add_network_mount("CANOPY_PAUSE_BEFORE_WRITE_FILE", {"--session-timeout", "4"});
  const SharedMapping mapping(paused / "file");
  const auto store = [&] { store_scattered_bytes(mapping, 8); };
  std::future<ssize_t> write;
  const auto write_between_changes = [&] {
    signal_mount(paused, SIGSTOP);
    write = std::async(std::launch::async, [&] { return pwrite(remote.get(), "C", 1, 3); });
    EXPECT_EQ(write.wait_for(std::chrono::seconds(12)), std::future_status::ready);
    signal_mount(paused, SIGCONT);
  };
  ASSERT_EQ(pause_writeback(mapping, 8, store, write_between_changes), -1);
  ASSERT_EQ(write.get(), 1);
  EXPECT_EQ(read_small_file(first / "file"), "aaaCaaaa");
  EXPECT_TRUE(wait_until([&] { return mapping.load_byte(3) == 'C'; }));
}

TEST_F(MountPageWritebackTest, WritebackKeepsConcurrentTruncation) {
  check_truncation_during_writeback(
      add_shim_mount({make_pause_setting("CANOPY_PAUSE_BEFORE_WRITE_FILE")}));
}

TEST_F(MountPageWritebackTest, WritebackToNetworkStorageKeepsConcurrentTruncation) {
  check_truncation_during_writeback(add_network_mount("CANOPY_PAUSE_BEFORE_WRITE_FILE"));
}

// The write-back has passed all its checks when the mount is stopped.
TEST_F(MountPageWritebackTest, PausedWritebackDoesNotOverwriteTheNextHolder) {
  write_text(first / "file", "aaaaaaaa");
  const FileDescriptor contender = open_file(first / "file", O_RDWR);
  const fs::path paused = add_shim_mount({make_pause_setting("CANOPY_PAUSE_BEFORE_WRITE_FILE")},
                                         {"--session-timeout", "4"});
  const SharedMapping mapping(paused / "file");
  ASSERT_EQ(flock(mapping.get_descriptor(), LOCK_EX), 0);
  const auto store = [&] { store_scattered_bytes(mapping, 8); };
  const auto write_as_next_holder = [&] {
    signal_mount(paused, SIGSTOP);
    EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
    write_text(contender, "bbbbbbbb");
    signal_mount(paused, SIGCONT);
  };
  EXPECT_EQ(pause_writeback(mapping, 8, store, write_as_next_holder), -1);
  EXPECT_EQ(read_text(contender), "bbbbbbbb");
  EXPECT_EQ(read_small_file(find_object(first / "file")), "bbbbbbbb");
}

// Conflicting locks stand for a storage that refuses them.
TEST_F(MountPageWritebackTest, RecallNeedsNoLockOnTheStorage) {
  create_file("file");
  const fs::path cluster_directory = fs::directory_iterator(get_data_directory())->path();
  const std::array locked_files{open_file(cluster_directory / "import.lock", O_RDWR | O_CREAT),
                                open_file(find_object(first / "file"), O_RDWR)};
  const struct flock lock { .l_type = F_WRLCK };
  for (const FileDescriptor& locked : locked_files)
    ASSERT_EQ(fcntl(locked.get(), F_OFD_SETLK, &lock), 0);
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  const MappedFile file(first / "file");
  ASSERT_EQ(file.load_bytes(4095, 2), "aa");
  ASSERT_EQ(pwrite(remote.get(), "BB", 2, 4095), 2);
  EXPECT_EQ(file.load_bytes(4095, 2), "BB");
  file.append_bytes("tail");
  EXPECT_EQ(fs::file_size(second / "file"), kFileSize + 4);
}

TEST_F(MountPageWritebackTest, WritebackOfManyRangesIsComplete) {
  std::string expected = create_file("file");
  const MappedFile file(first / "file");
  for (size_t offset = 0; offset < kFileSize; offset += 3) {
    file.store_bytes("X", offset);
    expected[offset] = 'X';
  }
  file.sync_mapping();
  check_contents(second / "file", expected);
}

TEST_F(MountPageWritebackTest, TruncationFollowsRemoteWritebackInProgress) {
  constexpr size_t kSize = 512 << 10;
  write_text(first / "file", std::string(kSize, 'a'));
  const SharedMapping object(find_object(first / "file"));
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  const fs::path network = add_network_mount();
  const SharedMapping mapping(network / "file", kSize);
  store_scattered_bytes(mapping, kSize);
  auto writeback =
      std::async(std::launch::async, [&] { return msync(mapping.get_address(), kSize, MS_SYNC); });
  ASSERT_TRUE(wait_until([&] { return object.load_byte() == 'X'; }));
  ASSERT_EQ(ftruncate(remote.get(), 0), 0);
  ASSERT_EQ(writeback.get(), 0);
  EXPECT_EQ(fs::file_size(find_object(first / "file")), 0);
}

// The mount keeps its session during the stall.
TEST_F(MountPageWritebackTest, WriteFollowsStalledRemoteWriteback) {
  write_text(first / "file", "aaaaaaaa");
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  const SharedMapping mapping(add_network_mount("CANOPY_PAUSE_BEFORE_WRITE_FILE") / "file");
  std::future<ssize_t> write;
  const auto write_stored_byte = [&] {
    write = std::async(std::launch::async, [&] { return pwrite(remote.get(), "B", 1, 6); });
    write.wait_for(std::chrono::seconds(14));  // Only makes the test sensitive.
  };
  const auto store = [&] { store_scattered_bytes(mapping, 8); };
  ASSERT_EQ(pause_writeback(mapping, 8, store, write_stored_byte), 0);
  ASSERT_EQ(write.get(), 1);
  EXPECT_EQ(read_small_file(first / "file"), "XaXaXaBa");
}

// The pauses are shorter than the session timeout.
TEST_F(MountPageWritebackTest, WriteFollowsRemoteWritebackWithManyPauses) {
  constexpr size_t kSize = 4 << 20;
  write_text(first / "file", std::string(kSize, 'a'));
  const SharedMapping object(find_object(first / "file"), kSize);
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  const fs::path network = add_network_mount();
  const SharedMapping mapping(network / "file", kSize);
  store_scattered_bytes(mapping, kSize);
  auto writeback =
      std::async(std::launch::async, [&] { return msync(mapping.get_address(), kSize, MS_SYNC); });
  ASSERT_TRUE(wait_until([&] { return object.load_byte(kSize / 32) == 'X'; }));
  auto write =
      std::async(std::launch::async, [&] { return pwrite(remote.get(), "B", 1, kSize - 2); });
  for (size_t step = 1; step < 15; ++step) {
    while (object.load_byte(step * kSize / 16) != 'X' &&
           writeback.wait_for(std::chrono::milliseconds(1)) != std::future_status::ready) {
    }
    // signal_mount would wait for the thread of the renewal, which cannot stop in the kernel.
    ASSERT_EQ(kill(get_mount_pid(network), SIGSTOP), 0);
    std::this_thread::sleep_for(std::chrono::seconds(1));
    signal_mount(network, SIGCONT);
  }
  ASSERT_EQ(write.get(), 1);
  ASSERT_EQ(writeback.get(), 0);
  EXPECT_EQ(object.load_byte(kSize - 2), 'B');
}

// Each store changes every second byte of a word.
TEST_F(MountPageWritebackTest, WritebackOfAlignedWordIsAtomic) {
  constexpr size_t kSize = 4096;
  constexpr uint64_t kIncrement = 0x0001000100010001;
  write_text(first / "file", std::string(kSize, '\0'));
  const SharedMapping object(find_object(first / "file"), kSize);
  const SharedMapping mapping(first / "file", kSize);
  const auto get_words = [](const SharedMapping& source) {
    return std::span(static_cast<uint64_t*>(source.get_address()), kSize / sizeof(uint64_t));
  };
  std::atomic<bool> has_torn_word = false;
  auto writebacks = std::async(std::launch::async, [&] {
    for (uint64_t round = 1; round < 5000 && !has_torn_word; ++round) {
      for (uint64_t& word : get_words(mapping)) std::atomic_ref(word).store(round * kIncrement);
      check_system_call(msync(mapping.get_address(), kSize, MS_SYNC), "msync");
    }
  });
  while (writebacks.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    for (uint64_t& word : get_words(object))
      if (std::atomic_ref(word).load() % kIncrement != 0) has_torn_word = true;
  }
  writebacks.get();
  EXPECT_FALSE(has_torn_word);
}

TEST_F(MountPageWritebackTest, WritebackOfAlignedWordToNetworkStorageIsAtomic) {
  write_text(first / "file", "aaaaaaaa");
  const fs::path object = find_object(first / "file");
  const SharedMapping mapping(add_network_mount("CANOPY_PAUSE_AFTER_WRITE_FILE") / "file");
  uint64_t word = 0;
  std::memcpy(&word, "XaXaXaXa", sizeof word);
  const auto store = [&] {
    std::atomic_ref(*static_cast<uint64_t*>(mapping.get_address())).store(word);
  };
  std::string contents;
  ASSERT_EQ(pause_writeback(mapping, 8, store, [&] { contents = read_small_file(object); }), 0);
  ASSERT_EQ(read_small_file(object), "XaXaXaXa");
  EXPECT_EQ(contents, "XaXaXaXa");
}

// A write to the object recalls no pages.
TEST_F(MountPageWritebackTest, RecordIsStoredWholeAfterWriteWithoutRecall) {
  create_file("file");
  const MappedFile file(first / "file");
  file.store_bytes("1999", 0);
  file.sync_mapping();
  ASSERT_EQ(pwrite(open_file(find_object(first / "file"), O_WRONLY).get(), "2222", 4, 0), 4);
  file.store_bytes("1005", 0);
  file.sync_mapping();
  const std::string record = read_small_file(second / "file", SIZE_MAX).substr(0, 4);
  ASSERT_EQ(record.substr(1), "005");
  EXPECT_EQ(record, "1005");
}

}  // namespace
}  // namespace canopy
