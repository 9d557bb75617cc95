// Scripted tests of the authority over a file's size and mtime.
#include <numeric>

#include "io/files.h"
#include "simulation/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using fuse::WriterRelease;

constexpr Nanoseconds kExplicitMtime = 1'000'000'000 * kSecond;
const Credentials kUser{1000, 1000};

Request make_utimes() {
  return {.operation = Operation::kSetattr, .flags = kSetMtime, .mtime_ns = kExplicitMtime};
}

class SettlementTest : public SimulatedMountTest {
 protected:
  void set_attributes(SimulatedMount& mount, const std::string& path, const Request& request) {
    const uint64_t inode_number = require_value(mount.stat_file(path)).inode_number;
    ASSERT_EQ(mount.files.set_attributes(mount, inode_number, request).error, 0);
  }
  OpenFilePointer create_written_file(const std::string& path, std::string_view text) {
    OpenFilePointer file = require_value(first.create_empty_file(path));
    EXPECT_EQ(first.write_text(*file, text).error, 0);
    return file;
  }
  void close_file(SimulatedMount& mount, const OpenFilePointer& file) {
    ASSERT_EQ(file->writer.settle_writes(mount, WriterRelease::kFirstTime).error, 0);
    ASSERT_EQ(mount.files.close_file(mount, file).error, 0);
  }
  void expect_settled_size(const std::string& path, uint64_t size) {
    const Attributes attributes = fetch_attributes(path);
    EXPECT_EQ(attributes.size, size);
    EXPECT_EQ(attributes.writer_count, 0);
  }
};

TEST_F(SettlementTest, SmallFileCostsTwoRequests) {
  int request_count = 0;
  first.on_request = [&] { ++request_count; };
  close_file(first, create_written_file("/a/f", "text"));
  EXPECT_EQ(request_count, 2);
  expect_settled_size("/a/f", 4);

  const auto file = create_written_file("/a/g", "text");
  ASSERT_EQ(first.files.set_attributes(first, file->get_inode_number(), make_utimes()).error, 0);
  close_file(first, file);
  EXPECT_EQ(request_count, 4);
  expect_settled_size("/a/g", 4);
  EXPECT_EQ(fetch_attributes("/a/g").mtime_ns, kExplicitMtime);
}

TEST_F(SettlementTest, ChmodWithoutEffectRaisesTheCtime) {
  const auto file = require_value(first.create_empty_file("/a/f"));
  for (int round = 0; round < 4; ++round) {
    if (round == 2) {
      ASSERT_EQ(first.write_text(*file, "text").error, 0);
    }
    const Attributes previous = fetch_attributes("/a/f");
    Request request{.operation = Operation::kSetattr, .flags = kSetMode, .mode = 0600};
    request.cookie = previous.ctime_ns;  // A mount of release 0.4 offers to keep that.
    EXPECT_EQ(first.files.set_attributes(first, file->get_inode_number(), request).error, 0);
    EXPECT_GT(fetch_attributes("/a/f").ctime_ns, previous.ctime_ns);
    EXPECT_EQ(fetch_attributes("/a/f").mode, S_IFREG | 0600);
    if (round == 2) expect_settled_size("/a/f", 4);
  }
}

TEST_F(SettlementTest, MtimeIsThatOfTheWrite) {
  const auto file = create_written_file("/a/f", "text");
  EXPECT_EQ(fetch_attributes("/a/f").size, 0);
  EXPECT_EQ(fetch_attributes("/a/f").writer_count, 1);
  run_for(kSessionTimeout / 8);
  const Nanoseconds later_ns = require_success(make_create("/a/later")).attributes.mtime_ns;
  close_file(first, file);
  EXPECT_LT(fetch_attributes("/a/f").mtime_ns, later_ns);
}

TEST_F(SettlementTest, MtimeIgnoresWrongClockOfTheMountsHost) {
  for (const Nanoseconds shift_ns : {-100 * kSecond, 100 * kSecond}) {
    SimulatedClient& client = add_client();
    client.get_host().shift_wall_clock(shift_ns);
    SimulatedMount mount{*this, client, data};
    const std::string path = fmt::format("/a/{}", shift_ns);
    const auto file = require_value(mount.create_empty_file(path));
    const auto pause_and_create = [&](const std::string& name) {
      run_for(kSessionTimeout / 16);
      return require_success(make_create(path + name)).attributes.mtime_ns;
    };
    const Nanoseconds earlier_ns = pause_and_create("earlier");
    run_for(kSessionTimeout / 16);
    ASSERT_EQ(mount.write_text(*file, "text").error, 0);
    const Nanoseconds later_ns = pause_and_create("later");
    close_file(mount, file);
    EXPECT_GT(fetch_attributes(path).mtime_ns, earlier_ns);
    EXPECT_LT(fetch_attributes(path).mtime_ns, later_ns);
  }
}

TEST_F(SettlementTest, FirstStatFixesTheTimesOfAWrite) {
  for (SimulatedMount* observer : {&first, &second}) {
    const std::string path = observer == &first ? "/a/local" : "/a/remote";
    const auto file = create_written_file(path, "text");
    const Attributes observed = require_value(observer->stat_file(path));
    EXPECT_EQ(observed.size, 4);
    run_for(kSessionTimeout / 8);
    EXPECT_EQ(require_value(first.stat_file(path)).mtime_ns, observed.mtime_ns);
    EXPECT_EQ(require_value(second.stat_file(path)).mtime_ns, observed.mtime_ns);
    close_file(first, file);
    EXPECT_EQ(fetch_attributes(path).mtime_ns, observed.mtime_ns);
    EXPECT_EQ(fetch_attributes(path).ctime_ns, observed.ctime_ns);
  }
}

TEST_F(SettlementTest, StatSettlesFileOfCrashedMount) {
  create_written_file("/a/f", "text");
  EXPECT_EQ(require_value(second.stat_file("/a/f")).size, 4);
  second.run_periodic_tasks();
  EXPECT_EQ(fetch_attributes("/a/f").writer_count, 1);  // The session is still open.

  run_mounts({&second});
  EXPECT_EQ(require_value(second.stat_file("/a/f")).size, 4);
  second.run_periodic_tasks();
  expect_settled_size("/a/f", 4);
}

TEST_F(SettlementTest, ScanSettlesLongOpenFileOfCrashedMount) {
  const auto file = create_written_file("/a/f", "text");
  run_mounts({&first, &second});
  EXPECT_EQ(fetch_attributes("/a/f").size, 4);
  ASSERT_EQ(first.write_text(*file, "more", 4).error, 0);
  run_mounts({&second});
  expect_settled_size("/a/f", 8);
}

TEST_F(SettlementTest, WriteWaitsForTheLeaseAndRegistersAgain) {
  const auto file = create_written_file("/a/f", "text");
  run_mounts({&first, &second});
  run_mounts({&second});
  expect_settled_size("/a/f", 4);
  EXPECT_EQ(first.write_text(*file, "more", 4).error, EINTR);  // It would block.

  ASSERT_EQ(first.session.renew_session(first).error, 0);
  ASSERT_EQ(first.write_text(*file, "more", 4).error, 0);
  EXPECT_EQ(require_value(second.stat_file("/a/f")).size, 8);
}

TEST_F(SettlementTest, WriteThatOutlastsItsSessionRegistersBeforeItReturns) {
  const auto file = create_written_file("/a/f", "text");
  const auto write_after_pause = [&] {
    run_mounts({&second});
    require_value(second.stat_file("/a/f"));
    second.run_periodic_tasks();
    expect_settled_size("/a/f", 4);
    RETURN_IF_ERROR(first.session.renew_session(first));
    return file->object.write_all_bytes(first, "late", 4);
  };
  ASSERT_EQ(first.change_object(*file, write_after_pause).error, 0);
  EXPECT_EQ(require_value(second.stat_file("/a/f")).size, 8);
}

TEST_F(SettlementTest, LaterPartOfAnAppendWaitsIfItsSessionMayHaveEnded) {
  const auto file = require_value(first.create_empty_file("/a/f"));
  const std::string part(1 << 20, 'x');
  require_value(file->write_bytes(first, {}, {.bytes = part, .has_append_mode = true}));
  run_mounts({&second});
  const fuse::KernelWrite write{.bytes = "x", .offset = part.size(), .has_append_mode = true};
  EXPECT_EQ(file->write_bytes(first, {}, write).get_status().error, EINTR);
  EXPECT_EQ(require_value(file->object.read_state(first))->size, part.size());
}

TEST_F(SettlementTest, OutdatedObjectStateCannotUndoATruncation) {
  const auto file = create_written_file("/a/f", "long text");
  const Handle handle = require_success(make_stat("/a/f")).handle;
  const SettleContents outdated{.object = require_value(file->object.read_state(first))};
  const auto other = require_value(second.open_file(make_stat("/a/f")));
  ASSERT_EQ(second.set_size(*other, 2).error, 0);
  close_file(second, other);

  const Response response = require_success(make_mount_request(handle, outdated));
  EXPECT_TRUE(decode<Settlement>(response.value).has_conflict);
  close_file(first, file);
  expect_settled_size("/a/f", 2);
}

TEST_F(SettlementTest, ExplicitMtimeSupersedesOnlyEarlierWrites) {
  for (const std::string setter : {"first", "second", "library"}) {
    for (const bool writes_again : {false, true}) {
      const std::string path = fmt::format("/a/{}-{}", setter, writes_again);
      const auto file = create_written_file(path, "text");
      if (setter == "library") {
        Request utimes = make_utimes();
        utimes.location.path = path;
        require_success(utimes);
      } else {
        set_attributes(setter == "first" ? first : second, path, make_utimes());
      }
      run_for(kMillisecond);
      if (writes_again) {
        ASSERT_EQ(first.write_text(*file, "TEXT").error, 0);
      }
      close_file(first, file);
      EXPECT_EQ(fetch_attributes(path).mtime_ns != kExplicitMtime, writes_again) << path;
      expect_settled_size(path, 4);
    }
  }
}

TEST_F(SettlementTest, WriteBetweenTwoAttemptsOfASettlementSetsTheMtime) {
  const auto file = create_written_file("/a/f", "text");
  set_attributes(second, "/a/f", make_utimes());  // Makes the first attempt conflict.
  run_for(kSessionTimeout / 16);
  const Nanoseconds earlier_ns = require_success(make_create("/a/earlier")).attributes.mtime_ns;
  run_for(kSessionTimeout / 16);
  bool has_written = false;
  first.on_request = [&] {
    if (std::exchange(has_written, true)) return;
    EXPECT_EQ(first.write_text(*file, "more", 4).error, 0);
  };
  ASSERT_EQ(file->writer.settle_writes(first, WriterRelease::kNever).error, 0);
  close_file(first, file);
  expect_settled_size("/a/f", 8);
  EXPECT_GT(fetch_attributes("/a/f").mtime_ns, earlier_ns);
}

TEST_F(SettlementTest, WriteRemovesOnlyPrivilegesThatPrecedeIt) {
  const Request chmod{.operation = Operation::kSetattr, .flags = kSetMode, .mode = 06777};
  const auto file = require_value(first.create_empty_file("/a/f"));
  const auto write_as = [&](const Credentials& user) {
    ASSERT_EQ(first.write_text(*file, "text", 0, user).error, 0);
  };
  const auto settle_and_fetch_mode = [&] {
    EXPECT_EQ(file->writer.settle_writes(first, WriterRelease::kNever).error, 0);
    return fetch_attributes("/a/f").mode & ALLPERMS;
  };
  write_as(kUser);
  set_attributes(second, "/a/f", chmod);
  EXPECT_EQ(settle_and_fetch_mode(), 06777);

  write_as(kUser);
  EXPECT_EQ(fetch_attributes("/a/f").mode & ALLPERMS, 0777);  // Before the bytes are written.
  set_attributes(second, "/a/f", chmod);
  write_as(kUser);  // `first` does not know the mode.
  EXPECT_EQ(require_value(second.stat_file("/a/f")).mode & ALLPERMS, 0777);
  EXPECT_EQ(settle_and_fetch_mode(), 0777);

  set_attributes(first, "/a/f", chmod);
  require_success({.operation = Operation::kSetXattr,
                   .location = {{}, "/a/f"},
                   .name = "security.capability",
                   .value = "x"});
  write_as({});
  EXPECT_EQ(settle_and_fetch_mode(), 06777);
  EXPECT_EQ(require_success(make_request(Operation::kListXattr, "/a/f")).value, "");
}

// The file /a/f has a set-group-ID bit that only a write from outside its group removes.
class SetgidSettlementTest : public SettlementTest {
 protected:
  static constexpr uint32_t kGroup = 5000;
  static constexpr uint32_t kMode = 02666;

  void SetUp() override {
    SettlementTest::SetUp();
    close_file(first, create_written_file("/a/f", "text"));
    require_success({.operation = Operation::kSetattr,
                     .location = {{}, "/a/f"},
                     .flags = kSetGid,
                     .gid = kGroup});
    first_file = require_value(first.open_file(make_request(Operation::kStat, "/a/f")));
    second_file = require_value(second.open_file(make_request(Operation::kStat, "/a/f")));
  }
  void set_mode(SimulatedMount& mount) {
    set_attributes(mount, "/a/f",
                   {.operation = Operation::kSetattr, .flags = kSetMode, .mode = kMode});
  }
  void write_on_first(const Credentials& user) {
    ASSERT_EQ(first.write_text(*first_file, "text", 0, user).error, 0);
  }
  // Keeps the registration of `first` across a chmod.
  void register_first(const Credentials& user) {
    write_on_first(user);
    first_file->writer.keep_registration(first);
  }
  static uint32_t read_mode(SimulatedMount& mount) {
    return require_value(mount.stat_file("/a/f")).mode & ALLPERMS;
  }

  const Credentials member{1001, 1001, {4000, kGroup}};
  const Credentials primary_member{1002, kGroup};
  OpenFilePointer first_file;
  OpenFilePointer second_file;
};

TEST_F(SetgidSettlementTest, StatOnAnotherMountKeepsBitAfterWritesOfMembers) {
  set_mode(first);
  write_on_first(member);
  write_on_first(primary_member);
  EXPECT_EQ(read_mode(second), kMode);
  EXPECT_EQ(read_mode(first), kMode);
}

TEST_F(SetgidSettlementTest, TruncationKeepsBitWhileMemberIsWriterOnAnotherMount) {
  register_first(member);
  set_mode(second);
  ASSERT_EQ(second.set_size(*second_file, 0, primary_member).error, 0);
  ASSERT_EQ(second_file->writer.settle_writes(second, WriterRelease::kFirstTime).error, 0);
  EXPECT_EQ(read_mode(second), kMode);
}

TEST_F(SetgidSettlementTest, StatOnAnotherMountRemovesBitAfterWriteOfSecondUser) {
  register_first(member);
  set_mode(second);
  write_on_first(kUser);
  EXPECT_EQ(read_mode(second), 0666);
}

TEST_F(SetgidSettlementTest, WriteOfMemberDoesNotHideEarlierWriteOfAnotherUser) {
  register_first(member);
  write_on_first(kUser);
  ASSERT_EQ(first_file->writer.settle_writes(first, WriterRelease::kNever).error, 0);
  set_mode(second);
  write_on_first(kUser);
  write_on_first(member);
  EXPECT_EQ(read_mode(first), 0666);
}

TEST_F(SetgidSettlementTest, KeepsBitWithManyWritersInTheGroup) {
  Credentials user = member;
  user.groups.resize(kMaxGroupCount);
  std::iota(user.groups.begin(), user.groups.end(), kGroup);
  set_mode(first);
  const Response file = require_success(make_request(Operation::kStat, "/a/f"));
  for (uint64_t open_id = 1; open_id <= 20; ++open_id)
    require_success(make_mount_request(file.handle, RegisterWriter{{1, open_id}, user}));
  write_on_first(member);
  EXPECT_EQ(read_mode(first), kMode);
}

TEST_F(SettlementTest, ClientKeyCannotChangeSizeOrMtimeOfRootsFile) {
  close_file(first, create_written_file("/a/mounted", "text"));
  require_success(make_create("/a/plain"));
  SimulatedMount client{*this, add_client(Role::kClient), data};
  const auto get_client_error = [&](const Request& request) {
    return client.execute_request(client, request).get_status().error;
  };
  for (const std::string path : {"/a/mounted", "/a/plain"}) {
    require_success({Operation::kSetattr, {{}, path}, {}, kSetMode, 0664});
    const Response before = require_success(make_stat(path));
    const SettleContents settlement{before.attributes.content_version, ObjectState{99},
                                    LastWrite{}};
    EXPECT_EQ(get_client_error(make_mount_request(before.handle, RegisterWriter{})), EACCES);
    EXPECT_EQ(get_client_error(make_mount_request(before.handle, settlement)), 0);
    EXPECT_NE(get_client_error(make_request(Operation::kSetattr, path, kSetSize | kOpenForWriting)),
              0);
    EXPECT_EQ(
        get_client_error(make_request(Operation::kSetattr, path, kSetMtimeNow | kOpenForWriting)),
        EPERM);
    Request setattr = make_request(Operation::kSetattr, path, kWithContents);
    setattr.value = encode(settlement);
    EXPECT_EQ(get_client_error(setattr), 0);
    EXPECT_EQ(fetch_attributes(path).size, before.attributes.size);
    EXPECT_EQ(fetch_attributes(path).mtime_ns, before.attributes.mtime_ns);
  }
  create_written_file("/a/growing", "text");
  EXPECT_EQ(require_value(client.stat_file("/a/growing")).size, 4);
}

TEST_F(SettlementTest, KeepsSizeThatLibraryHasSet) {
  require_success(make_create("/a/f"));
  require_success(
      {.operation = Operation::kSetattr, .location = {{}, "/a/f"}, .flags = kSetSize, .size = 10});
  const Attributes before = fetch_attributes("/a/f");
  const auto file = require_value(first.open_file(make_stat("/a/f")));
  ASSERT_EQ(first.open_for_writing(*file).error, 0);
  const fuse::Grant grant = require_value(file->writer.acquire_capability(first, {}));
  ASSERT_TRUE(has_object(file));
  ASSERT_EQ(file->writer.end_grant(first, grant.id).error, 0);
  EXPECT_EQ(require_value(second.stat_file("/a/f")).mtime_ns, before.mtime_ns);
  ASSERT_EQ(first.write_text(*file, "x").error, 0);
  close_file(first, file);
  expect_settled_size("/a/f", 10);
}

TEST_F(SettlementTest, OpenKeepsPagesUntilAnotherMountWrites) {
  const auto file = create_written_file("/a/f", "text");
  struct CountingFile : fuse::KernelFile {
    void invalidate_pages(fuse::PageRange /*range*/) override { ++invalidation_count; }
    int invalidation_count = 0;
  };
  const auto cache = file->attach_node([] { return std::make_unique<CountingFile>(); },
                                       [](fuse::KernelFile&) { return fuse::kUnknownSizes; },
                                       /*is_file_new=*/false);
  int& invalidation_count = static_cast<CountingFile&>(*cache->kernel).invalidation_count;
  const auto drops_pages = [&] {
    require_value(first.stat_file("/a/f"));
    std::array<char, 4096> page{};
    require_value(file->fill_pages(first, page, 0));
    invalidation_count = 0;
    EXPECT_EQ(file->revalidate_cache(first, *cache).error, 0);
    return invalidation_count > 0;
  };
  EXPECT_TRUE(drops_pages());
  ASSERT_EQ(file->sync_contents(first).error, 0);
  EXPECT_FALSE(drops_pages());

  const auto other = require_value(second.open_file(make_stat("/a/f")));
  ASSERT_EQ(second.write_text(*other, "TEXT").error, 0);
  EXPECT_TRUE(drops_pages());
  EXPECT_TRUE(drops_pages());
  close_file(second, other);
  EXPECT_TRUE(drops_pages());
  EXPECT_FALSE(drops_pages());
}

TEST_F(SettlementTest, ReadsWritesAndRemovesObjectOfDataDirectoryFormat1) {
  Request creation = make_create("/a/f");
  creation.flags |= kWithContents;
  RegisterWriter writer = first.files.make_writer_registration(/*writes_at_offsets=*/false);
  writer.object = {};  // As before release 0.4.
  creation.value = encode(writer);
  const auto file = require_value(first.open_file(creation));
  file->writer.adopt_registration(writer, {}, /*mode=*/0);
  ASSERT_EQ(first.write_text(*file, "text").error, 0);
  close_file(first, file);
  const uint64_t inode_number = file->get_inode_number();
  const std::filesystem::path old_path =
      data.get_path() /
      fmt::format("{:x}/{:x}/{}", inode_number & 0xffff, inode_number >> 30, inode_number);
  std::filesystem::create_directories(old_path.parent_path());
  std::filesystem::rename(data.find_object_path({inode_number}), old_path);

  const fuse::DataDirectory old_data{directory.get_path(), 0};
  SimulatedMount mount{*this, add_client(), old_data};
  const auto reopened = require_value(mount.open_file(make_stat("/a/f")));
  ASSERT_EQ(mount.write_text(*reopened, "more", 4).error, 0);
  ASSERT_EQ(reopened->sync_contents(mount).error, 0);
  close_file(mount, reopened);
  EXPECT_EQ(read_small_file(old_path), "textmore");
  require_success(make_unlink("/a/f"));
  run_mounts({&mount}, 4 * kSessionTimeout);
  EXPECT_FALSE(std::filesystem::exists(old_path));
}

TEST_F(SettlementTest, SpreadsConsecutiveObjectsOverDirectories) {
  std::set<std::filesystem::path> directories;
  for (int index = 0; index < 50; ++index) {
    const auto file = create_written_file(fmt::format("/a/{}", index), "text");
    directories.insert(
        data.find_object_path(fuse::get_object_name(file->calls.get_attributes())).parent_path());
  }
  EXPECT_EQ(directories.size(), 50);
}

TEST_F(SettlementTest, LibrarySeesNoSetIdBitAfterWriteOfRegisteredUser) {
  require_success(make_create("/a/f"));
  const auto file = require_value(first.open_file(make_stat("/a/f")));
  ASSERT_EQ(first.write_text(*file, "a", 0, kUser).error, 0);
  require_value(second.execute_request(second, make_chmod("/a/f", 04777)));
  ASSERT_EQ(first.write_text(*file, "b", 1, kUser).error, 0);
  EXPECT_KNOWN_BUG(EXPECT_EQ(fetch_attributes("/a/f").mode, S_IFREG | 0777));
  EXPECT_EQ(require_value(second.stat_file("/a/f")).mode, S_IFREG | 0777);
}

}  // namespace
}  // namespace canopy::simulation
