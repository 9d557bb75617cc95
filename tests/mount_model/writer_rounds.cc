// Writers on every mount share one file. A write that has returned must survive any fault.
#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/utsname.h>

#include <cstring>
#include <set>

#include "io/files.h"
#include "mount_model/append_log.h"
#include "mount_model/round.h"

namespace canopy::mount_model {
namespace {

enum class AppendKind : uint8_t { kWrite, kBuffers, kAsynchronous, kFlag };

ssize_t append_from_buffers(const MountedFile& file, std::string& record) {
  std::vector<iovec> buffers;
  for (size_t offset = 0; offset < record.size(); offset += sizeof(uint64_t))
    buffers.push_back({&record[offset], sizeof(uint64_t)});
  return writev(file.get_descriptor(), buffers.data(), static_cast<int>(buffers.size()));
}

// The kernel sends all parts of such a write at once, as for io_uring.
void append_asynchronously(const MountedFile& file, const std::string& record) {
  aio_context_t context = 0;
  check_system_call(syscall(SYS_io_setup, 1, &context), "io_setup");
  const absl::Cleanup destroy_context = [&] { syscall(SYS_io_destroy, context); };
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_PWRITE;
  request.aio_fildes = file.get_descriptor();
  request.aio_buf = reinterpret_cast<uintptr_t>(record.data());
  request.aio_nbytes = record.size();
  iocb* pointer = &request;
  file.get_mount().check_call(syscall(SYS_io_submit, context, 1, &pointer), "io_submit");
  io_event event{};
  while (syscall(SYS_io_getevents, context, 1, 1, &event, nullptr) != 1) continue;
  errno = static_cast<int>(-event.res);
  check_transfer(file.get_mount(), event.res, record.size(), "an asynchronous append");
}

void append_record(const MountedFile& file, AppendKind kind, std::string record) {
  if (kind == AppendKind::kWrite) return file.write_bytes(0, record);
  if (kind == AppendKind::kAsynchronous) return append_asynchronously(file, record);
  if (kind == AppendKind::kBuffers)
    return check_transfer(file.get_mount(), append_from_buffers(file, record), record.size(),
                          "writev");
  // After a race with another mount, nothing is written. AppendLog rejects a repeated record.
  const iovec buffer{record.data(), record.size()};
  ssize_t result = 0;
  do {
    result = pwritev2(file.get_descriptor(), &buffer, 1, 0, RWF_APPEND);
  } while (file.get_mount().get_error(result) == ESTALE);
  check_transfer(file.get_mount(), result, record.size(), "RWF_APPEND");
}

// Before Linux 6.6, a racing RWF_APPEND is a known issue: see journal/mount-content-limits.md.
bool can_race_append_flag() {
  utsname system{};
  check_system_call(uname(&system), "uname");
  return strverscmp(system.release, "6.6") >= 0;
}

void append_records(Round& round, const MountPointer& mount, const std::filesystem::path& path,
                    AppendLog& log) {
  const AppendKind kind = round.draw_value(
      {AppendKind::kWrite, AppendKind::kWrite, AppendKind::kBuffers, AppendKind::kAsynchronous,
       can_race_append_flag() ? AppendKind::kFlag : AppendKind::kWrite});
  MountedFile file(mount, path,
                   round.draw_value({O_WRONLY, O_RDWR}) |
                       (kind == AppendKind::kFlag ? 0 : O_APPEND) |
                       (kind == AppendKind::kAsynchronous ? O_DIRECT : 0));
  for (size_t count = 0; count < 4; ++count) {
    size_t word_count = 1 + round.draw_index(round.draw_value({8, 8, IOV_MAX}));
    const bool may_be_large = kind == AppendKind::kWrite || kind == AppendKind::kAsynchronous;
    if (may_be_large && round.draw_chance(4)) word_count += 300'000;  // Over two requests.
    const uint64_t id = log.add_record(word_count);
    append_record(file, kind, make_record(id, word_count));
    log.mark_written(id);
    log.mark_published({id});
  }
  file.close_file();
}

// As `tail -f`. `bytes` has what the caller has read so far.
void follow_log(const MountedFile& file, const AppendLog& log, std::string& bytes) {
  uint64_t stat_time = 0;
  for (size_t count = 0; count < 20; ++count, usleep(1000)) {
    stat_time = log.get_time();
    const size_t size = file.read_attributes().st_size;
    const size_t previous_size = bytes.size();
    bytes += file.read_bytes(previous_size);
    require_contract(previous_size <= size && size <= bytes.size(),
                     "mount {} returned size {} between reads that ended at {} and {}",
                     file.get_mount().index, size, previous_size, bytes.size());
  }
  log.check_contents(bytes, stat_time);
}

// Its write-back must not undo an append to the same page.
void dirty_last_page(MountedFile& file) {
  for (size_t count = 0; count < 5; ++count, usleep(1000)) {
    const size_t size = file.read_attributes().st_size;
    if (size == 0 || size > MountedFile::kMappingSize) continue;
    file.store_bytes(size - 1, file.load_bytes(size - 1, 1));
  }
}

// Returns the output. Throws as a system call does.
std::string run_sqlite(const Round& round, const Mount& mount, const std::string& statements,
                       const std::function<void(const std::string&)>& on_output = {}) {
  constexpr int kMaxCheckCount = 3;  // The session can end again during a check.
  const std::filesystem::path path = mount.root / round.directory / "database";
  const CommandResult result =
      Subprocess({"sqlite3", "-bail", "-cmd", ".timeout 600000", path, statements}).wait_for_exit();
  if (on_output) on_output(result.output);
  if (mount.is_killed) throw MountCrash();
  if (result.exit_code == 0) return result.output;
  const std::string message =
      fmt::format("sqlite3 on mount {} failed: {}", mount.index, result.errors);
  // SQLite also reports the EIO of a read as a malformed database, but a corruption lasts.
  if (result.errors.find("malformed") != std::string::npos && round.may_have_expired(mount)) {
    bool is_intact = false;
    for (int attempt = 0; attempt < kMaxCheckCount && !is_intact && !mount.is_killed; ++attempt) {
      is_intact = Subprocess({"sqlite3", "-cmd", ".timeout 600000", path, "pragma integrity_check"})
                      .wait_for_exit()
                      .output == "ok\n";
    }
    if (!is_intact && !mount.is_killed) throw Violation(message);
  }
  if (round.may_have_expired(mount)) throw MountCrash();
  throw Violation(message);
}

}  // namespace

void run_log_round(Round& round) {
  const std::filesystem::path path = round.directory / "log";
  create_file(round, path, "");
  AppendLog log;
  // Each mount has a caller that appends, one that follows the log, and may have one that maps it.
  const size_t mount_count = round.mounts.get_mount_count();
  const size_t caller_count = 2 * mount_count + round.draw_index(3);
  std::vector<std::string> followed_bytes(caller_count);
  run_callers(round, caller_count, 3, [&](Round& own, size_t caller, const MountPointer& mount) {
    const size_t role = caller / mount_count;
    if (role == 0) return append_records(own, mount, path, log);
    MountedFile file(mount, path, role == 1 ? O_RDONLY : O_RDWR);
    if (role == 1) return follow_log(file, log, followed_bytes[caller]);
    dirty_last_page(file);
  });
  const std::string contents = read_on_all_mounts(round, path);
  log.check_contents(contents, log.get_time());
  for (const std::string& bytes : followed_bytes)
    require_contract(contents.starts_with(bytes), "a follower has read bytes that the log lacks");
}

void run_range_round(Round& round) {
  constexpr size_t kRepeatCount = 2;
  constexpr size_t kBlocksPerRepetition = 8;
  const std::filesystem::path path = round.directory / "ranges";
  const size_t caller_count = 2 * round.mounts.get_mount_count();
  const size_t block_size = round.draw_value({100, 4096, 5000, 65536});
  const size_t block_count = caller_count * kRepeatCount * kBlocksPerRepetition;
  const std::string expected = round.draw_bytes(block_count * block_size);
  create_file(round, path, std::string(round.draw_chance(50) ? expected.size() : 0, '\0'));
  std::vector<uint8_t> is_written(block_count);
  std::vector<size_t> started_counts(caller_count);
  run_callers(
      round, caller_count, kRepeatCount, [&](Round& own, size_t caller, const MountPointer& mount) {
        MountedFile file(mount, path, own.draw_value({O_WRONLY, O_RDWR}));
        for (size_t count = 0; count < kBlocksPerRepetition; ++count) {
          const size_t block = started_counts[caller]++ * caller_count + caller;
          file.write_bytes(block * block_size, expected.substr(block * block_size, block_size));
          is_written[block] = true;
        }
        file.close_file();
      });
  std::string contents = read_on_all_mounts(round, path);
  const size_t size = contents.size();
  require_contract(size <= expected.size(), "the file has {} bytes", size);
  contents.resize(expected.size());
  for (size_t offset = 0; offset < expected.size(); ++offset) {
    require_contract(contents[offset] == expected[offset] ||
                         (contents[offset] == 0 && !is_written[offset / block_size]),
                     "offset {} of {} is {}, expected {}; block_size={}", offset, size,
                     int{contents[offset]}, int{expected[offset]}, block_size);
  }
}

// A successful unlock proves that the lock was held. So a write by a former holder would make the
// counter repeat or lose a value.
void run_fencing_round(Round& round) {
  const std::filesystem::path path = round.directory / "counter";
  create_file(round, path, make_record(1, 1));
  const LockKind kind = round.draw_value({LockKind::kFlock, LockKind::kDescription});
  std::mutex mutex;
  std::set<uint64_t> committed_values{1};
  const auto get_committed_value = [&] {
    const std::lock_guard lock(mutex);
    return *committed_values.rbegin();
  };
  run_callers(round, round.mounts.get_mount_count(), 3,
              [&](Round& own, size_t, const MountPointer& mount) {
                MountedFile file(mount, path, O_RDWR);
                const bool uses_mapping = own.draw_chance(50);
                for (size_t count = 0; count < 3; ++count) {
                  file.acquire_lock(kind);
                  const uint64_t min_value = get_committed_value();
                  const uint64_t value =
                      read_record_id(uses_mapping ? file.load_bytes(0, 8) : file.read_bytes());
                  usleep(own.draw_index(10'000));  // A fault should find the lock held.
                  if (uses_mapping) {
                    file.store_bytes(0, make_record(value + 1, 1));
                  } else {
                    file.write_bytes(0, make_record(value + 1, 1));
                  }
                  usleep(own.draw_index(10'000));
                  file.release_lock(kind);
                  const std::lock_guard lock(mutex);
                  require_contract(value >= min_value && committed_values.insert(value + 1).second,
                                   "mount {} incremented {} under the lock, after the unlock of {}",
                                   mount->index, value, *committed_values.rbegin());
                }
              });
  const uint64_t value = read_record_id(read_on_all_mounts(round, path));
  require_contract(value >= get_committed_value(), "the counter is {}, expected at least {}", value,
                   get_committed_value());
}

void run_sqlite_round(Round& round) {
  run_sqlite(round, *round.draw_mount(),
             "create table counter(value); insert into counter values(0);"
             "create table log(id primary key, data)");
  std::mutex mutex;
  std::vector<std::string> committed_ids;
  const auto add_committed_ids = [&](const std::string& output) {
    const std::lock_guard lock(mutex);
    for (const auto id : absl::StrSplit(output, '\n', absl::SkipEmpty()))
      committed_ids.emplace_back(id);
  };
  std::atomic<uint64_t> next_id = 0;
  run_callers(round, round.mounts.get_mount_count(), 2,
              [&](Round&, size_t, const MountPointer& mount) {
                std::string statements;
                for (size_t count = 0; count < 3; ++count) {
                  statements += fmt::format(
                      "begin immediate; update counter set value = value + 1;"
                      "insert into log values({0}, randomblob(3000)); commit; select {0};",
                      next_id++);
                }
                run_sqlite(round, *mount, statements, add_committed_ids);
              });
  const std::string output = run_sqlite(
      round, *round.draw_mount(),
      fmt::format("pragma integrity_check; select value - (select count(*) from log) from counter;"
                  "select count(*) from log where id in ({})",
                  fmt::join(committed_ids, ",")));
  require_contract(output == fmt::format("ok\n0\n{}\n", committed_ids.size()),
                   "after {} commits, the checks of the database returned {}", committed_ids.size(),
                   output);
}

}  // namespace canopy::mount_model
