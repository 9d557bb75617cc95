// Mounts open, lock, unlink and reclaim files while they crash or stall, ranges move and the
// cluster suffers random faults.
#include <gtest/gtest.h>

#include "simulation/cluster_checks.h"
#include "simulation/fault_injector.h"
#include "simulation/random_options.h"
#include "simulation/simulated_mount.h"
#include "support/object_names.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

// No other thread renews a simulated lease, so every wait for it must end with EINTR, including the
// one after a grant, which only a termination signal ends.
struct TerminatedCaller : fuse::Caller {
  bool is_interrupted(bool /*is_repeatable*/) override { return true; }
} terminated_caller;

constexpr int kNameCount = 5;
constexpr int kMountCount = 3;

// A granted lock. Times are event counts.
struct LockRecord {
  uint64_t inode_number = 0;
  FileLock lock;
  int64_t granted_time = 0;    // It was granted before this.
  int64_t confirmed_time = 0;  // It was still held after this.

  bool conflicts_with(const LockRecord& other) const {
    return inode_number == other.inode_number && lock.owner.kind == other.lock.owner.kind &&
           std::max(lock.type, other.lock.type) == LockType::kExclusive &&
           lock.first_offset <= other.lock.last_offset &&
           other.lock.first_offset <= lock.last_offset && granted_time < other.confirmed_time &&
           other.granted_time < confirmed_time;
  }
};

struct Description {
  OpenFilePointer file;
  SessionId session = 0;  // At the time of the open.
  std::optional<size_t> lock_index;
};

struct Host {
  SimulatedClient* client = nullptr;
  std::unique_ptr<SimulatedMount> mount;
  std::vector<Description> descriptions;
  Nanoseconds resume_ns = 0;
  bool is_busy = false;
};

ClusterOptions draw_options(Random& random) {
  std::string description;
  ClusterOptions options = draw_cluster_options(random, description);
  options.records_history = false;  // The checker does not model mount calls.
  // An earlier expiry would lose files without the end of a session.
  options.server.shard.transaction.retry_retention_ns =
      ShardSettings().transaction.retry_retention_ns;
  options.server.shard.file_system.forwarding_retention_ns =
      ShardSettings().file_system.forwarding_retention_ns;
  return options;
}

class SessionWorkload {
 public:
  explicit SessionWorkload(uint64_t seed, bool has_partitions = false) : random_(seed) {
    for (Host& host : hosts_) {
      host.client = &cluster_.add_client();
      restart_mount(host);
      if (has_partitions && &host == hosts_.data()) fill_first_partition(cluster_);
    }
  }

  TracePointCounts run_and_verify() {
    FaultInjector faults(cluster_, random_.draw_seed());
    for (int round = 0; round < 6; ++round) {
      faults.start_round(kSecond);
      for (const Nanoseconds end_ns = cluster_.get_now_ns() + kSecond;
           cluster_.get_now_ns() < end_ns;) {
        run_random_step();
        cluster_.run_for(random_.draw_between(0, 4 * kMillisecond));
      }
    }
    faults.stop_faults();
    for (size_t index = 0; index < locks_.size(); ++index) {
      for (size_t earlier = 0; earlier < index; ++earlier)
        EXPECT_FALSE(locks_[index].conflicts_with(locks_[earlier])) << earlier << " " << index;
    }
    verify_cluster(cluster_);
    verify_cleanup_after_crashes();
    verify_cluster(cluster_);
    TracePointCounts counts = cluster_.get_trace_point_counts();
    counts["lock.granted"] = locks_.size();
    counts["lock.conflicted"] = conflict_count_;
    return counts;
  }

 private:
  std::string draw_path() { return fmt::format("/f{}", random_.draw_index(kNameCount)); }
  bool has_object(uint64_t inode_number) const {
    return data_.open_object(find_object_name(data_, inode_number)).get_status().is_ok();
  }
  bool has_ended(SessionId session) {
    return cluster_
               .execute_request(
                   make_mount_request(get_session_table_handle(session), CheckSession{session}))
               .error == ESRCH;
  }

  void restart_mount(Host& host) {
    host.descriptions.clear();
    host.mount = std::make_unique<SimulatedMount>(cluster_, *host.client, data_);
    host.mount->on_request = [this] {
      while (random_.draw_percent(40)) run_random_step();
    };
  }

  void run_random_step() {
    Host& host = random_.draw_element(hosts_);
    if (host.is_busy || cluster_.get_now_ns() < host.resume_ns) return;
    host.is_busy = true;
    const int choice = random_.draw_index(1000);
    if (choice < 3) {
      restart_mount(host);
    } else if (choice < 6) {
      host.resume_ns = cluster_.get_now_ns() + random_.draw_between(0, 2 * kSessionTimeout);
    } else if (choice < 300) {
      run_periodic_step(*host.mount);
    } else if (choice < 400) {
      change_namespace(*host.mount);
    } else if (choice < 550 || host.descriptions.empty()) {
      open_description(host);
    } else {
      use_description(host, random_.draw_index(host.descriptions.size()));
    }
    host.is_busy = false;
  }

  void run_periodic_step(SimulatedMount& mount) {
    const int choice = random_.draw_index(3);
    const Status status =
        choice == 0   ? mount.session.renew_session(mount)
        : choice == 1 ? mount.files.register_files(mount, mount.session.get_status().sequence)
                      : mount.scan_orphans();
    EXPECT_TRUE(status.is_ok() || status.error == EINTR) << status.error;
  }

  void change_namespace(SimulatedMount& mount) {
    const std::string source = draw_path();
    const std::string destination = draw_path();
    if (random_.draw_percent(40)) {
      const std::string key = random_.draw_percent(20) ? make_session_table_key(0, 0)
                                                       : make_entry_key({}, source.substr(1));
      const size_t shard_count = cluster_.get_cluster_map().shards.size();
      cluster_.start_move(get_prefix_range(round_down_to_boundary(key)),
                          random_.draw_index(shard_count));
    }
    std::ignore = mount.execute_request(
        mount, random_.draw_element({make_unlink(source), make_rename(source, destination),
                                     make_link(source, destination)}));
  }

  void open_description(Host& host) {
    SimulatedMount& mount = *host.mount;
    const bool creates = random_.draw_percent(30);
    Result<OpenFilePointer> result =
        creates ? mount.create_file(draw_path()) : mount.open_file(make_stat(draw_path()));
    if (!result.get_status().is_ok()) return;
    Description description{result.get_value(), mount.session.get_status().session};
    if (creates) written_inodes_.insert(description.file->get_inode_number());
    for (const Description& other : host.descriptions) {
      if (other.file == description.file) description.session = other.session;
    }
    host.descriptions.push_back(std::move(description));
  }

  void use_description(Host& host, size_t index) {
    SimulatedMount& mount = *host.mount;
    Description& description = host.descriptions[index];
    const bool closes = random_.draw_percent(35);
    Status status = verify_contents(mount, description);
    if (status.is_ok() && (!closes || description.lock_index)) status = toggle_lock(description);
    EXPECT_TRUE(status.is_ok() || status.error == EINTR ||
                (status.error == EIO && has_ended(description.session)))
        << status.error;
    if (!closes) return;
    std::ignore = mount.files.close_file(mount, description.file);
    host.descriptions.erase(host.descriptions.begin() + index);
  }

  Status verify_contents(SimulatedMount& mount, const Description& description) {
    const uint64_t inode_number = description.file->get_inode_number();
    if (!written_inodes_.contains(inode_number)) return {};
    EXPECT_TRUE(has_object(inode_number) || has_ended(description.session)) << inode_number;
    ASSIGN_OR_RETURN(is_intact, mount.verify_contents(*description.file));
    EXPECT_TRUE(is_intact) << inode_number;
    return {};
  }

  Status toggle_lock(Description& description) {
    const int64_t start_time = ++event_count_;
    if (description.lock_index) {
      const FileLock unlock{.owner = locks_[*description.lock_index].lock.owner};
      RETURN_IF_ERROR(description.file->set_lock(terminated_caller, unlock, nullptr).get_status());
      locks_[*std::exchange(description.lock_index, {})].confirmed_time = start_time;
      return {};
    }
    FileLock lock{.owner = {random_.draw_element({LockKind::kFcntl, LockKind::kFlock}),
                            static_cast<uint64_t>(start_time)},
                  .type = random_.draw_element({LockType::kShared, LockType::kExclusive}),
                  .first_offset = random_.draw_index(3U)};
    lock.last_offset = lock.first_offset + random_.draw_index(3U);
    ASSIGN_OR_RETURN(conflict, description.file->set_lock(terminated_caller, lock, nullptr));
    if (conflict) {
      ++conflict_count_;
    } else {
      description.lock_index = locks_.size();
      locks_.push_back({description.file->get_inode_number(), lock, ++event_count_, start_time});
    }
    return {};
  }

  // After all mounts have crashed, a new one finds no lock, and objects only for linked files.
  void verify_cleanup_after_crashes() {
    SimulatedMount mount(cluster_, cluster_.get_client(), data_);
    for (int round = 0; round < 20; ++round) {
      cluster_.run_for(kSessionTimeout / 8);
      mount.run_periodic_tasks();
    }
    std::set<uint64_t> linked_inodes;
    for (const std::string& name : cluster_.list_directory("/")) {
      const OpenFilePointer file = mount.open_file(make_stat("/" + name)).get_value();
      linked_inodes.insert(file->get_inode_number());
      // With the smallest input limits of a server, one renewal can outlast the lease.
      for (int attempt = 0; attempt < 5; ++attempt) {
        const Nanoseconds start_ns = cluster_.get_now_ns();
        ASSERT_EQ(mount.session.renew_session(mount).error, 0);
        if (cluster_.get_now_ns() - start_ns < kSessionTimeout / 4) break;
      }
      // A terminated caller would not wait for a task of `mount` that is making a call on `file`.
      auto outcome = file->set_lock(mount, {.type = LockType::kExclusive}, nullptr);
      EXPECT_TRUE(outcome.get_status().is_ok() && !outcome.get_value()) << name;
    }
    for (const uint64_t inode_number : written_inodes_)
      EXPECT_EQ(has_object(inode_number), linked_inodes.contains(inode_number)) << inode_number;
  }

  Random random_;
  SimulatedCluster cluster_{draw_options(random_)};
  TemporaryDirectory directory_;
  fuse::DataDirectory data_{directory_.get_path(), 0};
  std::array<Host, kMountCount> hosts_;
  std::set<uint64_t> written_inodes_;
  std::vector<LockRecord> locks_;
  int64_t event_count_ = 0;
  uint64_t conflict_count_ = 0;
};

constexpr uint64_t kSeedsPerTest = 50;

class RandomSessionTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomSessionTest, LocksExcludeAndContentsLastExactlyAsLongAsNeeded) {
  TracePointCounts totals;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TracePointCounts counts;
    ASSERT_NO_THROW(counts = SessionWorkload(seed).run_and_verify());
    for (const auto& [name, count] : counts) totals[name] += count;
  }
  for (const char* name : {"lock.granted", "lock.conflicted", "session.expired", "session.evicted",
                           "session.erased_orphan", "migration.exported"}) {
    EXPECT_GE(totals[name], kSeedsPerTest) << name;
  }
}

TEST(RandomPartitionTest, LocksExcludeAndContentsLastAcrossPartitions) {
  TracePointCounts totals;
  for (uint64_t seed = 1; seed <= 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    TracePointCounts counts;
    ASSERT_NO_THROW(counts = SessionWorkload(seed, /*has_partitions=*/true).run_and_verify());
    for (const auto& [name, count] : counts) totals[name] += count;
  }
  for (const char* name : {"session.redirected", "lock.conflicted", "session.erased_orphan"})
    EXPECT_GE(totals[name], 20) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSessionTest, testing::Values(1, 51, 101, 151));

}  // namespace
}  // namespace canopy::simulation
