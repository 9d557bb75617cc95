// Mounts append, write at offsets, store to pages and write under a lock, while they crash, pause
// or stall in a write, files are renamed and moved, and the cluster suffers random faults.
#include <absl/strings/numbers.h>
#include <gtest/gtest.h>

#include "simulation/cluster_checks.h"
#include "simulation/fault_injector.h"
#include "simulation/random_options.h"
#include "simulation/writing_mount.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kTimeoutNs = kSecond;
constexpr size_t kMountCount = 4;
constexpr size_t kRecordSize = 16;
// Each mount has a slot in both pages of the table. The counter follows them.
constexpr uint64_t kCounterOffset = 2 * WritingFile::kPageSize;
constexpr uint64_t kTableSize = kCounterOffset + kRecordSize;

std::string format_record(uint64_t value) { return fmt::format("{:016}", value); }

uint64_t parse_record(const std::string& contents, uint64_t offset) {
  uint64_t value = 0;
  if (offset + kRecordSize > contents.size()) return 0;
  return absl::SimpleAtoi(contents.substr(offset, kRecordSize), &value) ? value : 0;
}

class TrueClock final : public Clock {
 public:
  explicit TrueClock(const SimulatedCluster& cluster) : cluster_(cluster) {}
  Nanoseconds get_monotonic_ns() const override { return cluster_.get_now_ns(); }
  Nanoseconds get_wall_ns() const override { return 1'800'000'000 * kSecond + get_monotonic_ns(); }
  Nanoseconds get_busy_ns() const override { return 0; }

 private:
  const SimulatedCluster& cluster_;
};

// Stops while its mount is suspended, so that the lease outlasts the session.
class StoppingClock final : public Clock {
 public:
  explicit StoppingClock(const Clock& clock) : clock_(clock) {}
  void stop_for(Nanoseconds duration_ns) {
    stopped_ns_ = get_monotonic_ns();
    lag_ns_ = clock_.get_monotonic_ns() + duration_ns - stopped_ns_;
  }
  Nanoseconds get_monotonic_ns() const override {
    return std::max(stopped_ns_, clock_.get_monotonic_ns() - lag_ns_);
  }
  Nanoseconds get_wall_ns() const override { return clock_.get_wall_ns(); }
  Nanoseconds get_busy_ns() const override { return 0; }

 private:
  const Clock& clock_;
  Nanoseconds stopped_ns_ = 0;
  Nanoseconds lag_ns_ = 0;
};

ClusterOptions draw_options(Random& random) {
  std::string description;
  ClusterOptions options = draw_cluster_options(random, description);
  options.records_history = false;  // The checker does not model mount calls.
  // An earlier expiry would make the handles of the two files stale.
  options.server.shard.file_system.forwarding_retention_ns =
      ShardSettings().file_system.forwarding_retention_ns;
  return options;
}

class CapabilityWorkload {
 public:
  CapabilityWorkload(uint64_t seed, fuse::StorageKind storage_kind)
      : random_(seed),
        data_(directory_.get_path(), 0, /*creates_subdirectory=*/true, storage_kind) {}
  ~CapabilityWorkload() { mounts_.clear(); }

  TracePointCounts run_and_verify() {
    create_files();
    for (size_t index = 0; index < kMountCount; ++index) start_mount(index);
    FaultInjector faults(cluster_, random_.draw_seed());
    const bool has_cluster_faults = random_.draw_percent(60);
    for (int round = 0; round < 8; ++round) {
      if (has_cluster_faults && round % 2 == 0) faults.start_round(kSecond);
      for (int step = 0; step < 10; ++step) {
        inject_fault();
        cluster_.run_for(100 * kMillisecond);
      }
    }
    faults.stop_faults();
    is_stalling_ = false;
    verify_progress();
    for (const auto& mount : mounts_) mount->kill_mount();
    verify_cluster(cluster_);
    verify_final_state();
    counts_.insert(cluster_.get_trace_point_counts().begin(),
                   cluster_.get_trace_point_counts().end());
    return counts_;
  }

 private:
  using FilePointer = std::shared_ptr<WritingFile>;

  struct Host {
    WritingMount* mount = nullptr;
    StoppingClock* clock = nullptr;
    uint64_t append_count = 0;
    uint64_t write_count = 0;
  };

  WritingMount& add_mount() {
    return *mounts_.emplace_back(std::make_unique<WritingMount>(
        cluster_, cluster_.add_client(), clocks_.emplace_back(clock_), data_, kTimeoutNs));
  }

  void create_files() {
    WritingMount& mount = add_mount();
    mount.run_thread([&] {
      for (const std::string& path : paths_) {
        const FilePointer file = mount.create_file(path).get_value();
        if (path == paths_[1]) {
          ASSERT_EQ(file->append_bytes(std::string(kTableSize, '0')).get_status().error, 0);
        }
        ASSERT_EQ(file->close_file().error, 0);
      }
    });
    mount.kill_mount();
    log_.base = cluster_.require_success(make_stat(paths_[0])).handle;
    table_.base = cluster_.require_success(make_stat(paths_[1])).handle;
  }

  void start_mount(size_t index) {
    WritingMount& mount = add_mount();
    hosts_[index] = {&mount, &clocks_.back()};
    mount.on_interruption_check = [this, &mount] { stall_thread(mount, /*per_mille=*/1); };
    const auto start_loop = [&](const Location& location, bool is_writable, auto step) {
      mount.get_threads().start_thread(
          [=, this, &mount] { run_open_loop(mount, location, is_writable, step); });
    };
    if (index == 0 && random_.draw_percent(50)) {
      start_loop(log_, false, [this](WritingMount&, WritingFile& file) { return read_log(file); });
    } else {
      start_loop(log_, true, [=, this](WritingMount&, WritingFile& file) {
        return random_.draw_percent(20) ? read_log(file) : append_record(index, file);
      });
    }
    const uint64_t slot = mounts_.size() % (WritingFile::kPageSize / kRecordSize);
    const bool has_slot = used_slots_.insert(slot).second;
    start_loop(table_, true, [=, this](WritingMount& owner, WritingFile& file) {
      const Status result = !has_slot || random_.draw_percent(25) ? increment_counter(file)
                                                                  : write_slot(owner, file, slot);
      hosts_[index].write_count += result.is_ok();
      return result;
    });
  }

  void run_open_loop(WritingMount& mount, const Location& location, bool is_writable, auto step) {
    while (!mount.is_killed()) {
      mount.get_threads().sleep_for(random_.draw_between(0, 20 * kMillisecond));
      Result<FilePointer> result = mount.open_file(location, is_writable, random_.draw_percent(50));
      if (!result.get_status().is_ok()) continue;
      WritingFile& file = *result.get_value();
      file.on_change = [&] { stall_thread(mount, /*per_mille=*/8); };
      Status outcome;
      for (int count = random_.draw_log_uniform(1, 100);
           count > 0 && outcome.is_ok() && !mount.is_killed(); --count) {
        outcome = step(mount, file);
        if (outcome.is_ok() && random_.draw_percent(10)) outcome = file.flush_file();
        mount.get_threads().sleep_for(random_.draw_log_uniform(kMillisecond, 60 * kMillisecond));
      }
      EXPECT_TRUE(outcome.is_ok() || outcome.error == EIO || mount.is_killed()) << outcome.error;
      counts_["test.failed_call"] += outcome.error == EIO;
      counts_["test.yield"] += file.yield_count;
      std::ignore = file.close_file();
    }
  }

  // The whole mount pauses, and this thread a little longer.
  void stall_thread(WritingMount& mount, uint32_t per_mille) {
    if (!is_stalling_ || mount.is_killed() || random_.draw_index(1000U) >= per_mille) return;
    const Nanoseconds duration_ns = random_.draw_between(0, 3 * kTimeoutNs);
    ++counts_["test.stall"];
    pause_mount(mount, duration_ns);
    mount.get_threads().sleep_for(duration_ns + random_.draw_between(0, 200 * kMillisecond));
  }

  void pause_mount(WritingMount& mount, Nanoseconds duration_ns) {
    mount.get_threads().pause_threads(duration_ns);
    for (const Host& host : hosts_) {
      if (host.mount == &mount && stops_clocks_) host.clock->stop_for(duration_ns);
    }
  }

  void inject_fault() {
    const size_t index = random_.draw_index(kMountCount);
    const int choice = random_.draw_index(100);
    std::string& path = random_.draw_element(paths_);
    if (choice < 3) {
      hosts_[index].mount->kill_mount();
      start_mount(index);
    } else if (choice < 7) {
      pause_mount(*hosts_[index].mount, random_.draw_between(0, 3 * kTimeoutNs));
    } else if (choice < 20) {
      const std::string key = random_.draw_percent(25) ? make_session_table_key(0, 0)
                                                       : make_entry_key({}, path.substr(1));
      cluster_.start_move(get_prefix_range(round_down_to_boundary(key)),
                          random_.draw_index(cluster_.get_cluster_map().shards.size()));
    } else if (choice < 26) {
      const std::string previous = std::exchange(path, fmt::format("/f{}", ++last_value_));
      cluster_.get_client().start_request(make_rename(previous, path));
    }
  }

  Status append_record(size_t index, WritingFile& file) {
    const uint64_t value = ++last_value_;
    ASSIGN_OR_RETURN(offset, file.append_bytes(format_record(value)));
    EXPECT_TRUE(appends_.emplace(offset, value).second) << "two appends at offset " << offset;
    ++hosts_[index].append_count;
    return {};
  }

  // A read shows each append that has returned, also through an earlier open.
  Status read_log(WritingFile& file) {
    const std::map<uint64_t, uint64_t> expected = appends_;
    RETURN_IF_ERROR(refresh_inode(file));
    // The inode had no writer at the open, so there may be no object yet.
    ASSIGN_OR_RETURN(has_object, file.object.open_for_reading(get_mount(file)));
    if (!has_object) return {};
    ASSIGN_OR_RETURN(contents, file.read_contents());
    for (const auto& [offset, value] : expected) {
      EXPECT_EQ(parse_record(contents, offset), value) << "append at offset " << offset;
      if (testing::Test::HasFailure()) break;
    }
    return {};
  }

  // A reader on network storage looks for a successor at intervals, so after a stop of its clock it
  // has only close-to-open consistency. This does what an open or a lock would.
  Status refresh_inode(WritingFile& file) const {
    if (!stops_clocks_ || data_.get_storage_kind() == fuse::StorageKind::kLocal) return {};
    ASSIGN_OR_RETURN(call_lock, file.calls.lock_calls(get_mount(file)));
    return file.calls.execute_request(call_lock, get_mount(file), {}).get_status();
  }

  static WritingMount& get_mount(WritingFile& file) {
    return static_cast<WritingMount&>(file.calls.services.metadata);
  }

  Status write_slot(WritingMount& mount, WritingFile& file, uint64_t slot) {
    const uint64_t offset = random_.draw_index(2) * WritingFile::kPageSize + slot * kRecordSize;
    const uint64_t value = ++last_value_;
    if (random_.draw_percent(70)) {
      RETURN_IF_ERROR(file.write_bytes(format_record(value), offset));
    } else {
      RETURN_IF_ERROR(file.store_bytes(format_record(value), offset));
      mount.get_threads().sleep_for(random_.draw_between(0, 40 * kMillisecond));
      RETURN_IF_ERROR(file.sync_page());
    }
    slots_[offset] = value;
    return verify_slots(file);
  }

  Status verify_slots(WritingFile& file) {
    const std::map<uint64_t, uint64_t> expected = slots_;
    RETURN_IF_ERROR(refresh_inode(file));
    ASSIGN_OR_RETURN(contents, file.read_contents());
    for (const auto& [offset, value] : expected)
      EXPECT_GE(parse_record(contents, offset), value) << "slot at offset " << offset;
    return {};
  }

  // A write that has outlasted its lock would lower the counter.
  Status increment_counter(WritingFile& file) {
    ASSIGN_OR_RETURN(is_locked, file.try_lock());
    if (!is_locked) return {};
    const uint64_t expected = counter_;
    ASSIGN_OR_RETURN(contents, file.read_contents());
    const uint64_t value = parse_record(contents, kCounterOffset);
    // Only the lease tells a mount that it has lost its lock.
    if (!stops_clocks_) {
      EXPECT_GE(value, expected) << "counter";
    }
    RETURN_IF_ERROR(file.write_bytes(format_record(value + 1), kCounterOffset));
    counter_ = std::max(counter_, value + 1);
    ++counts_["test.increment"];
    return file.release_lock();
  }

  void verify_progress() {
    for (Host& host : hosts_) host.append_count = host.write_count = 0;
    const auto have_all_written = [&] {
      return std::all_of(hosts_.begin() + 1, hosts_.end(), [](const Host& host) {
        return host.append_count > 1 && host.write_count > 1;
      });
    };
    EXPECT_TRUE(cluster_.run_until(have_all_written));
  }

  // A new mount finds all confirmed writes, and reclaims all but one generation of each file.
  void verify_final_state() {
    cluster_.run_for(4 * kTimeoutNs);  // Ends the stalled writes.
    WritingMount& mount = add_mount();
    mount.run_thread([&] {
      const FilePointer log = mount.open_file(log_).get_value();
      ASSERT_EQ(append_record(0, *log).error, 0);
      ASSERT_EQ(read_log(*log).error, 0);
      const std::string contents = log->read_contents().get_value();
      std::set<uint64_t> values{0};
      for (uint64_t offset = 0; offset < contents.size(); offset += kRecordSize)
        EXPECT_TRUE(values.insert(parse_record(contents, offset)).second) << "offset " << offset;
      ASSERT_EQ(log->close_file().error, 0);
      EXPECT_EQ(log->calls.get_attributes().size, contents.size());
      const FilePointer table = mount.open_file(table_).get_value();
      for (const uint64_t count = counts_["test.increment"]; counts_["test.increment"] == count;) {
        ASSERT_EQ(increment_counter(*table).error, 0);
        mount.get_threads().sleep_for(100 * kMillisecond);
      }
      ASSERT_EQ(table->append_bytes("").get_status().error, 0);  // Fences each shared holder.
      EXPECT_EQ(verify_slots(*table).error, 0);
      EXPECT_EQ(table->close_file().error, 0);
    });
    cluster_.run_for(4 * kTimeoutNs);
    std::vector<std::string> paths;
    data_.list_objects(
        [&](const fuse::ObjectName&, const std::filesystem::path& path) { paths.push_back(path); });
    EXPECT_EQ(paths.size(), 2) << testing::PrintToString(paths);
    for (const Location& location : {log_, table_}) {
      const Attributes attributes = cluster_.require_success({.location = location}).attributes;
      EXPECT_EQ(attributes.writer_count, 0);
      EXPECT_FALSE(attributes.needs_fencing);
    }
  }

  Random random_;
  SimulatedCluster cluster_{draw_options(random_)};
  TemporaryDirectory directory_;
  fuse::DataDirectory data_;
  const TrueClock clock_{cluster_};
  const bool stops_clocks_ = random_.draw_percent(30);
  bool is_stalling_ = true;
  std::array<std::string, 2> paths_{"/log", "/table"};
  Location log_;
  Location table_;
  uint64_t last_value_ = 0;
  // What the calls that have returned have written, by offset.
  std::map<uint64_t, uint64_t> appends_;
  std::map<uint64_t, uint64_t> slots_;
  uint64_t counter_ = 0;
  std::set<uint64_t> used_slots_;  // A killed mount keeps its slot, because its write may stall.
  TracePointCounts counts_;
  std::array<Host, kMountCount> hosts_;
  std::list<StoppingClock> clocks_;
  std::vector<std::unique_ptr<WritingMount>> mounts_;  // Also the killed ones.
};

constexpr uint64_t kSeedsPerTest = 10;

class RandomCapabilityTest
    : public testing::TestWithParam<std::tuple<uint64_t, fuse::StorageKind>> {};

// CANOPY_SEED_OFFSET selects other seeds.
TEST_P(RandomCapabilityTest, NoConfirmedWriteIsLostAndEachMountProceeds) {
  const char* const offset = std::getenv("CANOPY_SEED_OFFSET");
  const fuse::StorageKind storage_kind = std::get<1>(GetParam());
  const uint64_t first_seed =
      std::get<0>(GetParam()) + (offset == nullptr ? 0 : std::stoull(offset));
  TracePointCounts totals;
  for (uint64_t seed = first_seed; seed < first_seed + kSeedsPerTest; ++seed) {
    TracePointCounts counts;
    EXPECT_NO_THROW(counts = CapabilityWorkload(seed, storage_kind).run_and_verify());
    ASSERT_FALSE(HasFailure()) << "seed=" << seed;
    for (const auto& [name, count] : counts) totals[name] += count;
  }
  for (const char* name :
       {"capability.queued", "capability.notified_waiter", "capability.relayed_notice",
        "capability.expired", "capability.adopted_generation", "migration.exported", "test.stall",
        "test.yield", "test.increment"}) {
    EXPECT_GE(totals[name], kSeedsPerTest) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomCapabilityTest,
                         testing::Combine(testing::Values(1, 11, 21, 31),
                                          testing::Values(fuse::StorageKind::kLocal,
                                                          fuse::StorageKind::kOther)));

}  // namespace
}  // namespace canopy::simulation
