// Scripted tests of sealed trees, and of a mount's cache of them.
#include "client/admin/backup.h"
#include "client/admin/fsck.h"
#include "client/admin/tree_checker.h"
#include "client/admin/tree_repair.h"
#include "client/tree_sealer.h"
#include "fuse/sealed_cache.h"
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

using testing::Each;
using testing::Field;

constexpr Nanoseconds kKernelTimeoutNs = kSessionTimeout / 16;

const Credentials kRoot;
const Credentials kOwner{.uid = 1000, .gid = 1000};
const Credentials kOtherUser{.uid = 2000, .gid = 2000};
const std::vector<std::string> kPaths = {
    "/a/p/top",       "/a/p/top/file",       "/a/p/top/link",
    "/a/p/top/sub",   "/a/p/top/sub/file",   "/a/p/top/sub/symlink",
    "/a/p/top/moved", "/a/p/top/moved/file", "/a/p/top/empty"};
const std::string& get_top_path() { return kPaths.front(); }

struct CommandCrash {};

Request set_credentials(Request request, const Credentials& user) {
  request.credentials = user;
  return request;
}

// The tree spans four shards, and has a renamed directory and a hard link.
class TreeSealTest : public SimulatedMountTest {
 protected:
  TreeSealTest() {
    for (const Request& request :
         {make_mkdir("/a/p"), make_mkdir("/a/p/top"), make_mkdir("/a/p/top/sub"),
          make_mkdir("/a/p/top/empty"), make_mkdir("/b/moved"), make_create("/b/moved/file"),
          make_rename("/b/moved", "/a/p/top/moved"), make_create("/c/file"),
          make_rename("/c/file", "/a/p/top/file"), make_create("/a/p/top/sub/file"),
          make_link("/a/p/top/sub/file", "/a/p/top/link"),
          make_symlink("file", "/a/p/top/sub/symlink"), make_create("/c/outside"),
          make_mkdir("/c/directory")}) {
      require_success(set_credentials(request, kOwner));
    }
    split_directory("/a/p/top/sub", {kShardC, kSpareShard});
  }

  // The errno of a command.
  static int catch_error(const std::function<void()>& command) try {
    command();
    return 0;
  } catch (const TreeSealError& failure) {
    return failure.error;
  }
  int seal(const std::string& path = get_top_path(), const Credentials& user = kOwner) {
    return catch_error([&] { seal_tree(client, user, path); });
  }
  int unseal(const std::string& path = get_top_path(), const Credentials& user = kOwner) {
    return catch_error([&] { unseal_tree(client, user, path); });
  }
  std::vector<Attributes> read_tree() {
    std::vector<Attributes> attributes;
    attributes.reserve(kPaths.size());
    for (const std::string& path : kPaths) attributes.push_back(fetch_attributes(path));
    return attributes;
  }
  void expect_sealed() {
    EXPECT_THAT(read_tree(), Each(Field(&Attributes::sealed_tree,
                                        fetch_attributes(get_top_path()).inode_number)));
  }
  void expect_unsealed() {
    EXPECT_THAT(read_tree(), Each(Field(&Attributes::sealed_tree, 0)));
    EXPECT_THAT(list_sealed_trees(client, kRoot, "/"), IsEmpty());
  }
  // Runs `action` at the command's progress report number `step`.
  void run_at_step(int step, const std::function<void()>& action) {
    client.set_progress_observer([step, action](std::string_view) mutable {
      if (step-- == 0) action();
    });
  }
  // Runs `action` once, after the command has checked the tree and has marked its top.
  void run_after_check(const std::function<void()>& action) {
    client.set_progress_observer([action, has_run = false](std::string_view step) mutable {
      if (step.starts_with("updated") && !std::exchange(has_run, true)) action();
    });
  }
  // Returns false if the command has ended before `step`.
  bool crash_at_step(int step, const std::function<void()>& command) {
    run_at_step(step, [] { throw CommandCrash{}; });
    bool has_crashed = false;
    try {
      command();
    } catch (const CommandCrash&) {
      has_crashed = true;
    }
    client.set_progress_observer({});
    EXPECT_THAT(run_fsck(client).problems, IsEmpty()) << step;
    return has_crashed;
  }

  BlockingClient client = add_client().make_blocking_client();
};

TEST_F(TreeSealTest, RefusesEveryChangeByPathAndByHandle) {
  std::vector<Handle> handles;
  handles.reserve(kPaths.size());
  for (const std::string& path : kPaths) handles.push_back(require_success(make_stat(path)).handle);
  ASSERT_EQ(seal(), 0);
  expect_sealed();
  const std::vector<Attributes> before = read_tree();
  move_subtree("/a/p", kShardB);
  cycle_all_power();

  for (size_t index = 0; index < kPaths.size(); ++index) {
    SCOPED_TRACE(kPaths[index]);
    std::vector<Request> changes = {
        {.operation = Operation::kSetattr, .flags = kSetMtimeNow | kSetAtimeNow},
        {.operation = Operation::kSetattr, .flags = kSetSize | kOpenForWriting},
        {.operation = Operation::kSetattr, .flags = kSetUid, .uid = 1},
        {.operation = Operation::kSetXattr, .name = "trusted.a"},
        {.operation = Operation::kRemoveXattr, .name = "user.a"},
        {.operation = Operation::kAccess, .mode = W_OK},
        make_chmod("", 0700),
        make_link("", "/c/new")};
    if (S_ISREG(before[index].mode))
      changes.push_back(make_mount_request({}, RegisterWriter{{1, 1}}));
    for (Request change : changes) {
      change.location = {{}, kPaths[index]};
      EXPECT_EQ(get_error(change), EROFS) << static_cast<int>(change.operation);
      change.location = {handles[index], {}};
      EXPECT_EQ(get_error(change), EROFS) << static_cast<int>(change.operation);
    }
    if (!S_ISDIR(before[index].mode)) continue;
    for (Request creation : {make_create("new"), make_mkdir("new"), make_symlink("a", "new")}) {
      creation.location.base = handles[index];
      EXPECT_EQ(get_error(creation), EROFS);
    }
  }
  for (const Request& change :
       {make_unlink("/a/p/top/link"), make_rmdir("/a/p/top/empty"),
        make_request(Operation::kCreate, "/a/p/top/file"), make_rename("/a/p/top/file", "/c/new"),
        make_rename("/a/p/top/moved", "/c/new"), make_rename("/c/outside", "/a/p/top/sub/new"),
        make_rename("/c/outside", "/a/p/top/file", kExchange),
        make_link("/c/outside", "/a/p/top/sub/new")}) {
    EXPECT_EQ(get_error(change), EROFS) << change.location.path;
  }
  EXPECT_EQ(read_tree(), before);

  ASSERT_EQ(unseal(), 0);
  expect_unsealed();
  require_success(make_rename("/a/p/top/moved", "/c/new"));
}

TEST_F(TreeSealTest, KeepsPathToTreeUntilLastTreeIsUnsealed) {
  require_success(set_credentials(make_mkdir("/a/p/other"), kOwner));
  ASSERT_EQ(seal(), 0);
  ASSERT_EQ(seal("/a/p/other"), 0);
  EXPECT_THAT(
      list_sealed_trees(client, kRoot, "/"),
      ElementsAre(Field(&SealedTree::path, "/a/p/other"), Field(&SealedTree::path, "/a/p/top")));
  EXPECT_EQ(get_error(make_rmdir("/a/p/other")), EBUSY);
  EXPECT_EQ(get_error(make_rename("/c/directory", "/a/p/other")), EBUSY);
  EXPECT_EQ(get_error(make_rename("/a/p/top", "/a/p/new")), EBUSY);
  ASSERT_EQ(unseal("/a/p/other"), 0);
  const std::vector<Request> changes = {
      make_chmod("/", 0711),
      make_chmod("/a", 0711),
      make_chmod("/a/p", 0711),
      {.operation = Operation::kSetattr, .location = {{}, "/a/p"}, .flags = kSetGid, .gid = 1},
      make_rename("/c/directory", "/a/p", kExchange),
      make_rename("/a/p", "/b/p"),
      make_rename("/a", "/new")};
  for (const Request& change : changes) EXPECT_EQ(get_error(change), EBUSY) << change.location.path;
  for (const Request& change :
       {make_chmod("/a/p", 0755), make_set_xattr("/a/p", 1), make_rmdir("/a/p/other"),
        make_rename("/c/outside", "/a/p/inside")}) {
    EXPECT_EQ(get_error(change), 0) << change.location.path;
  }
  ASSERT_EQ(unseal(), 0);
  for (const Request& change : changes) EXPECT_EQ(get_error(change), 0) << change.location.path;
}

TEST_F(TreeSealTest, KeepsTimesAndStoresThoseOfDirectories) {
  const std::vector<Attributes> before = read_tree();
  ASSERT_EQ(seal(), 0);
  for (size_t index = 0; index < kPaths.size(); ++index) {
    const Attributes attributes = fetch_attributes(kPaths[index]);
    EXPECT_EQ(attributes.mtime_ns, before[index].mtime_ns);
    EXPECT_EQ(attributes,
              require_success(make_request(Operation::kStat, kPaths[index], kSkipDirectoryTimes))
                  .attributes);
  }
}

TEST_F(TreeSealTest, RefusesNestedTreesAndOtherUsers) {
  EXPECT_EQ(seal(get_top_path(), kOtherUser), EPERM);
  EXPECT_EQ(seal("/a/p/top/file"), ENOTDIR);
  require_success(make_create("/a/p/top/sub/of_root"));
  EXPECT_EQ(seal(), EPERM);
  expect_unsealed();
  ASSERT_EQ(seal(get_top_path(), kRoot), 0);
  EXPECT_FALSE(seal_tree(client, kOwner, get_top_path()));
  EXPECT_EQ(seal("/a/p/top/sub"), EROFS);
  EXPECT_EQ(unseal("/a/p/top/sub"), EROFS);
  EXPECT_EQ(seal("/a/p"), EBUSY);
  EXPECT_EQ(unseal(get_top_path(), kOtherUser), EPERM);
  expect_sealed();
  EXPECT_EQ(unseal(), 0);
  EXPECT_FALSE(unseal_tree(client, kOwner, get_top_path()));
  EXPECT_EQ(seal("/", kRoot), 0);
  EXPECT_EQ(get_error(make_create("/c/new")), EROFS);
  EXPECT_EQ(unseal("/", kRoot), 0);
}

TEST_F(TreeSealTest, RefusesOutsideLinkAndWriterWithoutAnyChange) {
  require_success(make_link("/a/p/top/link", "/c/link"));
  std::vector<Attributes> before = read_tree();
  EXPECT_EQ(seal(), EXDEV);
  EXPECT_EQ(read_tree(), before);
  require_success(make_unlink("/c/link"));

  const auto file = require_value(first.open_file(make_stat("/a/p/top/moved/file")));
  ASSERT_EQ(first.write_text(*file, "a").error, 0);
  before = read_tree();
  EXPECT_EQ(seal(), ETXTBSY);
  EXPECT_EQ(read_tree(), before);
  ASSERT_EQ(first.files.close_file(first, file).error, 0);
  EXPECT_EQ(seal(), 0);
}

TEST_F(TreeSealTest, UndoesMarksForLinkOrWriterThatFollowsCheck) {
  run_after_check([&] { require_success(make_link("/a/p/top/moved/file", "/c/link")); });
  EXPECT_EQ(seal(), EXDEV);
  expect_unsealed();
  require_success(make_unlink("/c/link"));

  run_after_check([&] { require_success(make_create("/a/p/top/moved/of_root")); });
  EXPECT_EQ(seal(), EPERM);
  expect_unsealed();

  run_after_check([&] {
    first.run_periodic_tasks();
    require_value(first.create_file("/a/p/top/moved/written"));
  });
  EXPECT_EQ(seal(get_top_path(), kRoot), ETXTBSY);
  expect_unsealed();
}

TEST_F(TreeSealTest, FindsIdleWriterAndAllowsLocks) {
  const auto file = require_value(first.create_file("/a/p/top/new"));
  ++file->writable_description_count;
  const auto write_and_sync = [&] {
    ASSERT_EQ(first.write_text(*file, std::to_string(file->get_inode_number())).error, 0);
    ASSERT_EQ(file->sync_contents(first).error, 0);
  };
  ASSERT_EQ(first.files.register_open_writers(first).error, 0);
  write_and_sync();
  ASSERT_EQ(fetch_attributes("/a/p/top/new").writer_count, 0);
  ASSERT_EQ(first.files.register_open_writers(first).error, 0);
  write_and_sync();
  EXPECT_EQ(seal(get_top_path(), kRoot), ETXTBSY);
  --file->writable_description_count;
  ASSERT_EQ(first.files.close_file(first, file).error, 0);

  ASSERT_EQ(seal(get_top_path(), kRoot), 0);
  const Attributes before = fetch_attributes("/a/p/top/new");
  second.run_periodic_tasks();
  const auto reopened = require_value(second.open_file(make_stat("/a/p/top/new")));
  EXPECT_EQ(second.write_text(*reopened, "changed").error, EROFS);
  EXPECT_FALSE(require_value(reopened->set_lock(second, {.type = LockType::kShared}, nullptr)));
  EXPECT_TRUE(require_value(second.verify_contents(*reopened)));
  EXPECT_EQ(fetch_attributes("/a/p/top/new"), before);
}

TEST_F(TreeSealTest, EitherCommandRecoversFromCrashOfEither) {
  for (const bool is_completed : {false, true}) {
    int step = 0;
    for (; crash_at_step(step, [&] { seal(); }); ++step) {
      if (is_completed) {
        ASSERT_EQ(seal(), 0);
        expect_sealed();
      }
      ASSERT_EQ(unseal(), 0);
      expect_unsealed();
    }
    EXPECT_GT(step, 10);
    for (step = 0; crash_at_step(step, [&] { unseal(); }); ++step) {
      if (is_completed) {
        ASSERT_EQ(unseal(), 0);
        expect_unsealed();
      }
      ASSERT_EQ(seal(), 0);
      expect_sealed();
    }
    EXPECT_GT(step, 10);
  }
}

TEST_F(TreeSealTest, StalledCommandChangesNothingAfterLaterOne) {
  BlockingClient other = add_client().make_blocking_client();
  run_after_check([&] { EXPECT_TRUE(unseal_tree(other, kOwner, get_top_path())); });
  EXPECT_EQ(seal(), ECANCELED);
  expect_unsealed();
  ASSERT_EQ(seal(), 0);
  run_after_check([&] { EXPECT_TRUE(seal_tree(other, kOwner, get_top_path())); });
  EXPECT_EQ(unseal(), ECANCELED);
  expect_sealed();
}

TEST_F(TreeSealTest, FsckFindsLostMarkOrCountAndRepairUnseals) {
  ASSERT_EQ(seal(), 0);
  const TemporaryDirectory scratch;
  create_backup(client, scratch.get_path() / "backup");
  using Records = std::map<std::string, std::string>;
  Records intact;
  verify_backup(scratch.get_path() / "backup",
                [&](Table table, std::string_view key, std::string_view value) {
                  if (table != Table::kDirectoryTime) intact.emplace(key, value);
                });
  const auto plan_repair = [](const Records& records) {
    return plan_tree_repair([&](NamespaceVisitor visit) {
      for (const auto& [key, value] : records) visit(get_record_table(key), key, value);
    });
  };
  const auto find_problems = [](const Records& records) {
    TreeChecker checker;
    for (const auto& [key, value] : records) checker.add_record(get_record_table(key), key, value);
    return checker.find_problems();
  };
  EXPECT_THAT(plan_repair(intact).writes, IsEmpty());
  size_t damaged_count = 0;
  for (const auto& [key, value] : intact) {
    Record record = decode_record(value);
    auto* inode = std::get_if<Inode>(&record);
    if (inode == nullptr || !inode->has_seal_fields()) continue;
    ++damaged_count;
    inode->attributes.sealed_tree = 0;
    inode->seal = {};
    Records damaged = intact;
    damaged[key] = encode_record(*inode);
    EXPECT_THAT(find_problems(damaged),
                testing::Contains(Field(&FsckProblem::kind, ProblemKind::kWrongSeal)));
    for (const auto& [written_key, written_value] : plan_repair(damaged).writes)
      damaged[written_key] = written_value;
    EXPECT_THAT(find_problems(damaged), IsEmpty());
  }
  EXPECT_EQ(damaged_count, 11);  // Three ancestors, and one inode has two paths.
}

class SealedCacheTest : public TreeSealTest {
 protected:
  void SetUp() override {
    ASSERT_EQ(seal(), 0);
    run_mount(kKernelTimeoutNs);
    first.on_request = [this] { ++request_count; };
  }

  void run_mount(Nanoseconds duration_ns) {
    for (const Nanoseconds end_ns = get_now_ns() + duration_ns; get_now_ns() < end_ns;) {
      run_for(cache.get_update_interval_ns());
      ASSERT_EQ(first.session.renew_session(first).error, 0);
      cache.update_holds();
    }
  }
  // The last lookup's errno, and the number of requests.
  std::pair<int, int> look_up(const std::string& path, const Credentials& user = kOwner) {
    request_count = 0;
    const Response response = require_value(cache.execute_request(
        first,
        {.location = {{}, path}, .flags = kEachName | kWithAttributes, .credentials = user}));
    return {decode<LookupEnd>(response.value).error, request_count};
  }
  // Starts an unseal, which crashes when it first waits.
  void begin_unseal() {
    client.set_progress_observer([](std::string_view step) {
      if (step.starts_with("waiting")) throw CommandCrash{};
    });
    EXPECT_THROW(unseal(), CommandCrash);
    client.set_progress_observer({});
  }
  std::vector<SessionId> list_holders() {
    const Handle top = require_success(make_stat(get_top_path())).handle;
    return decode<TreeSealStatus>(require_success(make_mount_request(top, GetTreeSeal{})).value)
        .holders;
  }

  int request_count = 0;
  std::optional<uint64_t> thread_ticks;
  fuse::SealedCache cache{first,
                          first.session,
                          first.get_clock(),
                          {.kernel_timeout_ns = kKernelTimeoutNs,
                           .idle_timeout_ns = 10 * kSessionTimeout,
                           .probe_thread = [this](pid_t) { return thread_ticks; }}};
};

TEST_F(SealedCacheTest, AnswersOnlyWhatIsSealed) {
  EXPECT_EQ(look_up("a/p/top/sub/file"), std::pair(0, 3));
  EXPECT_EQ(look_up("a/p/top/sub/file"), std::pair(0, 0));
  EXPECT_EQ(look_up("a/p/top/sub/file/a"), std::pair(ENOTDIR, 0));
  EXPECT_EQ(look_up("a/p/top/sub/absent"), std::pair(ENOENT, 1));
  EXPECT_EQ(look_up("a/p/top/sub/absent"), std::pair(ENOENT, 0));
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(look_up("a/p/absent"), std::pair(ENOENT, 1));
    EXPECT_EQ(look_up("a/p"), std::pair(0, 1));  // Its times can change.
  }
  const Request listing{Operation::kReaddir,
                        {require_success(make_stat(get_top_path())).handle, {}}};
  request_count = 0;
  for (int round = 0; round < 2; ++round)
    EXPECT_EQ(require_value(cache.execute_request(first, listing)).entries.size(), 5);
  EXPECT_EQ(request_count, 1);
  EXPECT_EQ(look_up("a/p/top/link"), std::pair(0, 0));
}

TEST_F(SealedCacheTest, ChecksSearchPermission) {
  ASSERT_EQ(unseal(), 0);
  require_success(make_chmod("/a/p", 0700));
  ASSERT_EQ(seal(), 0);
  run_mount(kKernelTimeoutNs);
  ASSERT_EQ(look_up("a/p/top/file").first, 0);
  EXPECT_EQ(look_up("a/p/top/file", kOtherUser).first, EACCES);
}

TEST_F(SealedCacheTest, ReleasesTreeOnlyAfterKernelTimeoutsHaveExpired) {
  look_up("a/p/top/file");
  const auto hit = cache.find_inode(fetch_attributes("/a/p/top/file").inode_number);
  ASSERT_TRUE(hit);
  double timeout_s = 0;
  const auto reply = [&](double value) { timeout_s = value; };
  cache.send_with_timeout(*hit, 1, reply);
  EXPECT_GT(timeout_s, 0);
  thread_ticks = 1;  // The thread has not processed the reply.
  begin_unseal();
  run_mount(2 * kSessionTimeout);
  EXPECT_EQ(look_up("a/p/top/file"), std::pair(0, 1));
  cache.send_with_timeout(*hit, 1, reply);
  EXPECT_EQ(timeout_s, 0);
  thread_ticks.reset();
  run_mount(kKernelTimeoutNs);
  EXPECT_THAT(list_holders(), ElementsAre(first.session.get_status().session));
  expect_sealed();
  require_success(make_create("/a/p/new"));
  run_mount(2 * kKernelTimeoutNs);
  EXPECT_THAT(list_holders(), IsEmpty());
  EXPECT_EQ(unseal(), 0);
  EXPECT_FALSE(cache.has_holds());
}

TEST_F(SealedCacheTest, UnsealOutlastsSessionOfStalledMount) {
  look_up("a/p/top/new");
  const Nanoseconds start_ns = get_now_ns();
  client.set_progress_observer([&](std::string_view) { second.run_periodic_tasks(); });
  ASSERT_EQ(unseal(), 0);
  EXPECT_GT(get_now_ns() - start_ns, kSessionTimeout * 3 / 4);
  require_success(make_create("/a/p/top/new"));
  EXPECT_EQ(look_up("a/p/top/new").first, 0);
  ASSERT_EQ(seal(get_top_path(), kRoot), 0);
  ASSERT_EQ(first.session.renew_session(first).error, 0);
  EXPECT_EQ(look_up("a/p/top/new").first, 0);
  run_mount(kSessionTimeout);
  look_up("a/p/top/new");
  EXPECT_EQ(look_up("a/p/top/new"), std::pair(0, 0));
}

TEST_F(SealedCacheTest, HandleOfOpenFileOutlastsAMissedUnsealAndRename) {
  ASSERT_EQ(look_up("a/p/top/file").first, 0);
  const Response file = require_success(make_stat("/a/p/top/file"));
  request_count = 0;
  for (int count = 0; count < 4; ++count)
    ASSERT_TRUE(cache.record_open_file(file.attributes.inode_number));
  EXPECT_EQ(request_count, 1);
  run_mount(kKernelTimeoutNs);
  expect_sealed();
  ASSERT_EQ(unseal(), 0);  // Outlasts the session.
  require_success(make_rename("/a/p/top/file", "/a/p/top/sub/renamed"));
  run_for(2 * NamespaceSettings().forwarding_retention_ns);
  EXPECT_EQ(require_success({Operation::kStat, {file.handle, {}}}).attributes.inode_number,
            file.attributes.inode_number);
}

TEST_F(SealedCacheTest, ReleasesIdleTree) {
  look_up("a/p/top/file");
  run_mount(11 * kSessionTimeout);
  EXPECT_THAT(list_holders(), IsEmpty());
}

TEST_F(SealedCacheTest, RemovesHolderWhoseSessionHasEnded) {
  const SessionId session = first.session.get_status().session;
  const Response top = require_success(make_stat(get_top_path()));
  require_success(make_mount_request(
      top.handle, HoldSealedTree{top.attributes.inode_number, session + (1 << 20)}));
  look_up("a/p/top/file");
  ASSERT_EQ(cache.release_ended_holders(first).error, 0);
  EXPECT_THAT(list_holders(), ElementsAre(session));
}

}  // namespace
}  // namespace canopy::simulation
