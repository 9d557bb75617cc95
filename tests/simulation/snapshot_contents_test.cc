// The contents of files in snapshots, with the production code of mounts.
#include "client/snapshots.h"
#include "client/tree_query.h"
#include "simulation/mount_fixture.h"
#include "simulation/simulated_script.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class SnapshotContentsTest : public SimulatedMountTest {
 protected:
  // Renews the sessions of `mounts` meanwhile. Returns the error of the command.
  int take_snapshot(const std::string& name, std::initializer_list<SimulatedMount*> mounts) {
    require_success(make_snapshot_request(CreateSnapshot{name}));
    SnapshotCatalog catalog;
    do {
      run_for(10 * kMillisecond);
      for (SimulatedMount* mount : mounts)
        EXPECT_TRUE(mount->session.renew_session(*mount).is_ok());
      catalog = fetch_snapshot_catalog(client);
    } while (catalog.pending);
    return catalog.find_snapshot(&Snapshot::name, name) ? 0 : catalog.failures.back().error;
  }
  void take_snapshot(const std::string& name) {
    ASSERT_EQ(take_snapshot(name, {&first, &second}), 0);
  }

  // Keeps the capability, and settles nothing.
  static int write_text(SimulatedMount& mount, const OpenFilePointer& file, std::string_view text,
                        uint64_t offset) {
    return file->write_bytes(mount, {}, {.bytes = text, .offset = offset}).get_status().error;
  }
  static OpenFilePointer open_for_writing(SimulatedMount& mount, const std::string& path) {
    OpenFilePointer file = require_value(mount.open_file(make_stat(path)));
    require_condition(mount.open_for_writing(*file).is_ok(), "cannot open {}", path);
    return file;
  }
  static std::string read_text(SimulatedMount& mount, const std::string& path) {
    const OpenFilePointer file = require_value(mount.open_file(make_stat(path)));
    std::string text(256, '\0');
    text.resize(require_value(file->read_bytes(mount, text, 0)));
    EXPECT_EQ(require_value(mount.stat_file(path)).size, text.size()) << path;
    EXPECT_TRUE(mount.files.close_file(mount, file).is_ok());
    return text;
  }
  void write_file(const std::string& path, std::string_view text) {
    const OpenFilePointer file = require_value(first.create_empty_file(path));
    ASSERT_EQ(write_text(first, file, text, 0), 0);
    ASSERT_TRUE(first.files.close_file(first, file).is_ok());
  }
  size_t count_objects() const {
    size_t count = 0;
    data.list_objects([&](const fuse::ObjectName&, const std::filesystem::path&) { ++count; });
    return count;
  }
  size_t count_stored_files() const {
    return std::ranges::count_if(std::filesystem::recursive_directory_iterator(data.get_path()),
                                 [](const auto& entry) { return entry.is_regular_file(); });
  }
  // A write to it stands for one of the current holder that has stalled in the storage.
  FileDescriptor open_object(const std::string& path) {
    return require_value(
        data.open_object(fuse::get_object_name(fetch_attributes(path)), /*is_writable=*/true));
  }
  void run_reclaimers() { run_mounts({&first, &second}, 3 * kSessionTimeout); }

  BlockingClient client = get_client().make_blocking_client();
};

TEST_F(SnapshotContentsTest, HasUnsettledWritesAndSharesGrowingFile) {
  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  ASSERT_EQ(write_text(first, file, "12", 0), 0);
  take_snapshot("one");
  ASSERT_EQ(write_text(first, file, "34", 2), 0);
  take_snapshot("two");
  ASSERT_EQ(write_text(first, file, "56", 4), 0);
  EXPECT_EQ(count_objects(), 1);
  EXPECT_EQ(fetch_attributes("/.snapshots/one/a/f").size, 2);
  EXPECT_EQ(read_text(second, "/.snapshots/one/a/f"), "12");
  EXPECT_EQ(read_text(second, "/.snapshots/two/a/f"), "1234");

  ASSERT_EQ(write_text(first, file, "x", 4), 0);
  EXPECT_EQ(count_objects(), 1);
  ASSERT_EQ(write_text(first, file, "y", 3), 0);
  ASSERT_EQ(write_text(first, file, "z", 0), 0);
  EXPECT_EQ(count_objects(), 2);
  EXPECT_EQ(read_text(second, "/.snapshots/two/a/f"), "1234");
  EXPECT_EQ(read_text(second, "/a/f"), "z23yx6");
}

TEST_F(SnapshotContentsTest, QueryTreatsSettledOpenFilesAsUnwritten) {
  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  const OpenFilePointer linked_file = require_value(first.create_empty_file("/a/g"));
  require_success(make_link("/a/g", "/a/h"));
  ASSERT_EQ(write_text(first, file, "12", 0), 0);
  ASSERT_EQ(write_text(first, linked_file, "345", 0), 0);
  take_snapshot("s");
  run_mounts({&first, &second}, 2 * kSecond);
  const auto count_old_bytes = [&](const std::string& path) {
    const auto fail = [](const std::string&, int error) { ADD_FAILURE() << error; };
    return measure_usage(client, {}, path, {.older_than_ns = kSecond}, UsageGrouping::kNone, fail)
        .total.byte_count;
  };
  EXPECT_EQ(fetch_attributes("/.snapshots/s/a/f").writer_count, 0);
  EXPECT_EQ(count_old_bytes("/.snapshots/s/a"), 5);
  EXPECT_EQ(count_old_bytes("/a"), 0);
}

TEST_F(SnapshotContentsTest, ReclaimerKeepsOnlyWhatSnapshotsNeed) {
  write_file("/a/removed", "removed");
  write_file("/a/f", "one");
  take_snapshot("one");
  write_file("/a/temporary", "temporary");
  require_all_successes(
      {make_unlink("/a/temporary"), make_unlink("/a/removed"), make_rename("/a/f", "/b/f")});
  const OpenFilePointer file = open_for_writing(second, "/b/f");
  ASSERT_EQ(write_text(second, file, "two", 0), 0);
  take_snapshot("two");
  ASSERT_TRUE(file->set_size(second, {}, 0).is_ok());
  run_reclaimers();
  EXPECT_EQ(count_objects(), 4);
  EXPECT_EQ(read_text(first, "/.snapshots/one/a/removed"), "removed");
  EXPECT_EQ(read_text(first, "/.snapshots/one/a/f"), "one");

  delete_snapshot(client, "one");
  run_reclaimers();
  EXPECT_EQ(count_objects(), 2);
  EXPECT_EQ(read_text(first, "/.snapshots/two/b/f"), "two");
  delete_snapshot(client, "two");
  run_reclaimers();
  EXPECT_EQ(count_objects(), 1);
}

TEST_F(SnapshotContentsTest, OpenFileOfDeletedSnapshotReturnsNoLaterBytes) {
  write_file("/a/f", "old");
  take_snapshot("s");
  const OpenFilePointer reader = require_value(second.open_file(make_stat("/.snapshots/s/a/f")));
  std::string text(3, '\0');
  run_reclaimers();
  EXPECT_EQ(require_value(reader->read_bytes(second, text, 0)), 3);
  delete_snapshot(client, "s");
  run_reclaimers();
  ASSERT_EQ(write_text(first, open_for_writing(first, "/a/f"), "new", 0), 0);
  EXPECT_EQ(count_objects(), 1);
  EXPECT_EQ(reader->read_bytes(second, text, 0).get_status().error, ESTALE);
}

TEST_F(SnapshotContentsTest, HasWritesOfExpiredMountWhichThenResumes) {
  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  ASSERT_EQ(write_text(first, file, "123", 0), 0);
  first.drops_notices = true;
  ASSERT_EQ(take_snapshot("s", {&second}), 0);
  first.drops_notices = false;
  ASSERT_TRUE(first.session.renew_session(first).is_ok());
  ASSERT_EQ(write_text(first, file, "4", 3), 0);
  ASSERT_EQ(write_text(first, file, "x", 0), 0);
  EXPECT_EQ(read_text(second, "/.snapshots/s/a/f"), "123");
  EXPECT_EQ(read_text(second, "/a/f"), "x234");
}

TEST_F(SnapshotContentsTest, StalledWriteChangesNeitherContentsNorSize) {
  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  ASSERT_EQ(write_text(first, file, "old", 0), 0);
  const FileDescriptor stalled = open_object("/a/f");
  first.drops_notices = true;
  ASSERT_EQ(take_snapshot("registered", {&second}), 0);
  run_mounts({&second}, 3 * kSessionTimeout);
  ASSERT_EQ(fetch_attributes("/a/f").writer_count, 0);
  for (const char* name : {"evicted", "later"}) ASSERT_EQ(take_snapshot(name, {&second}), 0);
  EXPECT_EQ(require_value(second.stat_file("/.snapshots/registered/a/f")).size, 3);
  EXPECT_EQ(read_text(second, "/.snapshots/evicted/a/f"), "old");

  ASSERT_EQ(pwrite(stalled.get(), "longer", 6, 0), 6);
  const auto check_snapshots = [&] {
    for (const char* name : {"registered", "evicted", "later"})
      EXPECT_EQ(read_text(second, fmt::format("/.snapshots/{}/a/f", name)), "old") << name;
  };
  check_snapshots();
  EXPECT_EQ(count_stored_files(), 3);  // The last two snapshots share a copy.
  ASSERT_EQ(write_text(second, open_for_writing(second, "/a/f"), "x", 0), 0);
  run_mounts({&second}, 3 * kSessionTimeout);
  check_snapshots();
  for (const char* name : {"registered", "evicted", "later"}) delete_snapshot(client, name);
  run_mounts({&second}, 3 * kSessionTimeout);
  EXPECT_EQ(count_stored_files(), 1);
}

TEST_F(SnapshotContentsTest, LaterSnapshotDoesNotShareAnOutdatedCopy) {
  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  for (const std::string text : {"one", "two"}) {
    first.drops_notices = false;
    run_reclaimers();
    ASSERT_EQ(write_text(first, file, text, 0), 0);
    first.drops_notices = true;
    run_mounts({&second}, 3 * kSessionTimeout);
    ASSERT_EQ(take_snapshot(text, {&second}), 0);
    EXPECT_EQ(read_text(second, fmt::format("/.snapshots/{}/a/f", text)), text);
    delete_snapshot(client, text);
  }
  ASSERT_EQ(count_objects(), 1);
  ASSERT_TRUE(first.files.close_file(first, file).is_ok());
  require_success(make_unlink("/a/f"));
  run_reclaimers();
  EXPECT_EQ(count_stored_files(), 0);
}

TEST_F(SnapshotContentsTest, StalledWriteDoesNotEnterAnUnreadSnapshot) {
  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  ASSERT_EQ(write_text(first, file, "old", 0), 0);
  first.drops_notices = true;
  ASSERT_EQ(take_snapshot("s", {&second}), 0);
  ASSERT_EQ(read_text(second, "/a/f"), "old");
  ASSERT_EQ(pwrite(open_object("/a/f").get(), "new", 3, 0), 3);
  const std::string text = read_text(second, "/.snapshots/s/a/f");
  ASSERT_THAT(text, ::testing::AnyOf("old", "new"));
  EXPECT_KNOWN_BUG(EXPECT_EQ(text, "old"));
}

TEST_F(SnapshotContentsTest, WaitsForNoIdleMount) {
  write_file("/a/f", "old");
  take_snapshot("one");
  run_mounts({&first, &second});
  first.drops_notices = true;
  const Nanoseconds start_ns = get_now_ns();
  ASSERT_EQ(take_snapshot("two", {&second}), 0);
  EXPECT_LT(get_now_ns() - start_ns, 100 * kMillisecond);
  first.drops_notices = false;
  const OpenFilePointer file = open_for_writing(first, "/a/f");
  ASSERT_EQ(write_text(first, file, "new", 0), 0);
  take_snapshot("three");
  ASSERT_EQ(write_text(first, file, "end", 0), 0);
  EXPECT_EQ(read_text(second, "/.snapshots/two/a/f"), "old");
  EXPECT_EQ(read_text(second, "/.snapshots/three/a/f"), "new");
}

TEST_F(SnapshotContentsTest, WriteWaitsForCutAcrossFailoverOfCoordinator) {
  move_range(get_prefix_range(round_down_to_boundary(get_snapshot_catalog_key())), kSpareShard);
  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  ASSERT_EQ(write_text(first, file, "old", 0), 0);
  require_success(make_snapshot_request(CreateSnapshot{"s"}));
  ASSERT_TRUE(run_until([&] { return first.session.get_barrier()->is_drained(); }));
  crash_server(kSpareShard);
  ASSERT_EQ(write_text(first, file, "new", 0), 0);
  run_mounts({&first, &second}, kSessionTimeout);
  const std::string text = read_text(second, "/.snapshots/s/a/f");
  ASSERT_EQ(write_text(first, file, "end", 0), 0);
  EXPECT_THAT(text, ::testing::AnyOf("old", "new"));
  EXPECT_EQ(read_text(second, "/.snapshots/s/a/f"), text);
}

TEST_F(SnapshotContentsTest, PausesMountsOfAllPartitions) {
  fill_first_partition(*this);
  SimulatedMount third(*this, add_client(), data);
  ASSERT_NE(get_session_partition(third.session.get_status().session), 0);
  const OpenFilePointer file = require_value(third.create_empty_file("/a/f"));
  ASSERT_EQ(write_text(third, file, "old", 0), 0);
  ASSERT_EQ(take_snapshot("s", {&first, &second, &third}), 0);
  ASSERT_EQ(write_text(third, file, "new", 0), 0);
  EXPECT_EQ(read_text(second, "/.snapshots/s/a/f"), "old");
}

class RandomSnapshotContentsTest : public SnapshotContentsTest,
                                   public ::testing::WithParamInterface<int> {};

// A snapshot is taken during the later steps, so it must hold the files after one of them.
TEST_P(RandomSnapshotContentsTest, MatchesModel) {
  using Files = std::map<std::string, std::string>;
  const std::array paths{"/a/f", "/a/g", "/b/f", "/c/f"};
  Random random(GetParam());
  Files files;
  std::map<std::pair<SimulatedMount*, std::string>, OpenFilePointer> open_files;
  std::map<std::string, std::vector<Files>> candidates;  // By snapshot.
  std::string pending_name;
  const auto close_files = [&](const std::string& path) {
    for (SimulatedMount* mount : {&first, &second}) {
      if (const auto node = open_files.extract({mount, path})) {
        ASSERT_TRUE(mount->files.close_file(*mount, node.mapped()).is_ok());
      }
    }
  };
  const auto record_state = [&] {
    if (!pending_name.empty()) candidates[pending_name].push_back(files);
  };
  for (int step = 0; step < 150; ++step) {
    SimulatedMount& mount = random.draw_percent(50) ? first : second;
    const std::string path = random.draw_element(paths);
    const int choice = random.draw_index(100);
    if (choice < 12 && pending_name.empty()) {
      pending_name = fmt::format("s{}", step);
      require_success(make_snapshot_request(CreateSnapshot{pending_name}));
    } else if (choice < 16 && pending_name.empty() && !candidates.empty()) {
      const std::string name = candidates.extract(random.draw_element(candidates).first).key();
      EXPECT_THAT(get_error(make_snapshot_request(DeleteSnapshot{name})),
                  ::testing::AnyOf(0, ENOENT));
    } else if (choice < 22) {
      start_move(fetch_entry_range(path), random.draw_index(get_server_count()));
    } else if (choice < 25 && pending_name.empty()) {
      run_mounts({&first, &second}, kSessionTimeout / 2);
    } else if (choice == 25) {
      const ServerId server = random.draw_index(get_server_count());
      crash_server(server);
      restart_server(server);
      ASSERT_TRUE(run_until([&] { return is_healthy(); }));
    } else if (!files.contains(path)) {
      open_files[{&mount, path}] = require_value(mount.create_empty_file(path));
      files[path];
    } else if (choice < 32) {
      close_files(path);
    } else if (const std::string destination = random.draw_element(paths); choice < 42) {
      close_files(path);
      close_files(destination);
      const std::string text = files.extract(path).mapped();
      require_success(destination == path ? make_unlink(path) : make_rename(path, destination));
      if (destination != path) files[destination] = text;
    } else {
      OpenFilePointer& file = open_files[{&mount, path}];
      if (!file) file = open_for_writing(mount, path);
      std::string& text = files[path];
      const size_t offset =
          random.draw_percent(50) ? text.size() : random.draw_index(text.size() + 2);
      if (choice < 52) {
        text.resize(random.draw_percent(30) ? 0 : offset);
        ASSERT_EQ(file->set_size(mount, {}, text.size()).error, 0);
      } else {
        text.resize(std::max(text.size(), offset + 1));
        text[offset] = static_cast<char>('a' + step % 26);
        ASSERT_EQ(write_text(mount, file, text.substr(offset, 1), offset), 0);
      }
    }
    record_state();
    for (SimulatedMount* renewed : {&first, &second})
      ASSERT_TRUE(renewed->session.renew_session(*renewed).is_ok());
    if (!fetch_snapshot_catalog(client).pending) pending_name.clear();
  }
  run_reclaimers();
  size_t checked_count = 0;
  for (const auto& [name, states] : candidates) {
    Files found;
    for (const std::string path : paths) {
      const std::string snapshot_path = fmt::format("/.snapshots/{}{}", name, path);
      if (get_error(make_stat(snapshot_path)) == 0) found[path] = read_text(first, snapshot_path);
    }
    if (fetch_snapshot_catalog(client).find_snapshot(&Snapshot::name, name) == nullptr) continue;
    EXPECT_THAT(states, ::testing::Contains(found)) << name;
    delete_snapshot(client, name);
    ++checked_count;
  }
  EXPECT_GE(checked_count + 2, candidates.size());  // A crash can make one fail.
  for (const auto& [path, text] : files) EXPECT_EQ(read_text(second, path), text) << path;
  run_reclaimers();
  EXPECT_LE(count_objects(), files.size());
}

// The writer misses some of the snapshots, which then have unsettled files.
TEST_P(RandomSnapshotContentsTest, AttributesFollowTheContents) {
  Random random(GetParam());
  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  std::string text;
  std::map<std::string, Attributes> attributes_by_path;
  Nanoseconds previous_mtime_ns = 0;
  for (int step = 0; step < 8; ++step) {
    const std::string previous_text = text;
    if (step == 0 || random.draw_percent(70)) {
      const size_t offset = random.draw_index(text.size() + 1);
      text.resize(std::max(text.size(), offset + 1));
      text[offset] = static_cast<char>('a' + step);
      ASSERT_EQ(write_text(first, file, text.substr(offset, 1), offset), 0);
    }
    const std::string name = std::to_string(step);
    first.drops_notices = step == 0 || random.draw_percent(60);
    ASSERT_EQ(first.drops_notices ? take_snapshot(name, {&second})
                                  : take_snapshot(name, {&first, &second}),
              0);
    first.drops_notices = false;
    ASSERT_TRUE(first.session.renew_session(first).is_ok());
    const std::string path = fmt::format("/.snapshots/{}/a/f", name);
    const Attributes& attributes = attributes_by_path[path] = require_value(second.stat_file(path));
    EXPECT_EQ(read_text(second, path), text);
    EXPECT_GT(attributes.block_count, 0) << path;
    if (text != previous_text) {
      EXPECT_NE(attributes.mtime_ns, previous_mtime_ns) << path;
    }
    previous_mtime_ns = attributes.mtime_ns;
  }
  run_reclaimers();
  for (const auto& [path, attributes] : attributes_by_path)
    EXPECT_EQ(require_value(second.stat_file(path)), attributes) << path;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomSnapshotContentsTest, ::testing::Range(0, 3));

}  // namespace
}  // namespace canopy::simulation
