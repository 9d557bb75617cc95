// Imports of real directory trees into a simulated cluster.
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/xattr.h>

#include "client/admin/backup.h"
#include "client/trash.h"
#include "fuse/object_checker.h"
#include "import/import_exclusion.h"
#include "import/importer.h"
#include "io/files.h"
#include "model/acl.h"
#include "simulation/cluster_checks.h"
#include "simulation/fault_injector.h"
#include "simulation/random_options.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr const char* kXattrName = "user.sample";

struct CommandCrash {};

// By relative path. A description includes the first path of the same inode.
using Tree = std::map<std::string, std::string>;

struct TreeBuilder {
  void add_entry(const std::string& path, const Attributes& attributes, const std::string& xattr,
                 const std::string& contents) {
    entries[path] = {
        attributes.inode_number,
        fmt::format("mode={:o} uid={} gid={} mtime_ns={} xattr={} contents={}", attributes.mode,
                    attributes.uid, attributes.gid, attributes.mtime_ns, xattr, contents)};
  }
  Tree build_tree() const {
    Tree tree;
    std::map<uint64_t, std::string> first_paths;
    for (const auto& [path, entry] : entries)
      tree[path] = entry.second + " inode=" + first_paths.emplace(entry.first, path).first->second;
    return tree;
  }

  std::map<std::string, std::pair<uint64_t, std::string>> entries;
};

class ImportScenario {
 public:
  explicit ImportScenario(const ClusterOptions& cluster_options = {.records_history = false})
      : cluster(cluster_options) {
    fs::create_directory(source);
    // Tests change the source between two runs, which only a birth time proves to be the same.
    options.accepts_changed_source = importer::read_birth_time(source).empty();
    options.execute_requests = [this](std::vector<Request> requests) {
      std::vector<Response> responses = client.execute_requests(std::move(requests));
      on_responses();
      return responses;
    };
    options.report_problem = [this](const importer::ImportProblem& problem) {
      problems[fs::path(problem.source_path).lexically_relative(source)] = problem.error;
    };
  }

  void write_file(const fs::path& path, const std::string& contents) const {
    std::ofstream(source / path) << contents;
  }

  // Returns false after a CommandCrash too.
  bool run_import() try {
    problems.clear();
    return importer::import_tree(options, data, counters.emplace());
  } catch (const CommandCrash&) {
    return false;
  }

  // Runs `action` once during an import, as soon as `path` exists in the cluster.
  void run_after_creation(const std::string& path, const std::function<void()>& action) {
    on_responses = [=, this, has_run = false]() mutable {
      if (has_run || cluster.execute_request(make_stat(path)).error != 0) return;
      has_run = true;
      action();
    };
  }

  Tree read_source_tree() const {
    TreeBuilder builder;
    add_source_subtree("", builder);
    return builder.build_tree();
  }

  Tree read_imported_tree(SimulatedCluster& holder) const {
    TreeBuilder builder;
    add_imported_subtree(holder, "", builder);
    return builder.build_tree();
  }

  void verify_import() {
    EXPECT_THAT(problems, IsEmpty());
    EXPECT_THAT(read_imported_tree(cluster), testing::ContainerEq(read_source_tree()));
    verify_cluster(cluster);
    fuse::ObjectChecker checker(client, data, /*settles_sizes=*/false);
    const FsckReport report = run_fsck(client, &checker);
    for (const FsckProblem& problem : report.problems) ADD_FAILURE() << problem.description;
    EXPECT_THAT(report.warnings, Each(Not(HasSubstr("is not an object"))));
  }

  SimulatedCluster cluster;
  BlockingClient client = cluster.add_client().make_blocking_client();
  TemporaryDirectory directory;
  fs::path source = directory.get_path() / "source";
  fuse::DataDirectory data{directory.get_path(), 0};
  importer::ImportOptions options{source, "/imported"};
  std::optional<importer::ImportCounters> counters;
  std::map<std::string, int> problems;
  std::function<void()> on_responses = [] {};

 private:
  void add_source_subtree(const std::string& relative_path, TreeBuilder& builder) const {
    const fs::path path = source.native() + relative_path;
    struct stat file {};
    check_system_call(lstat(path.c_str(), &file), path.native());
    std::string xattr(64, '\0');
    xattr.resize(std::max(lgetxattr(path.c_str(), kXattrName, xattr.data(), xattr.size()), 0L));
    builder.add_entry(relative_path,
                      {.inode_number = file.st_ino,
                       .mode = file.st_mode,
                       .uid = file.st_uid,
                       .gid = file.st_gid,
                       .mtime_ns = file.st_mtim.tv_sec * kSecond + file.st_mtim.tv_nsec},
                      xattr,
                      S_ISLNK(file.st_mode)   ? fs::read_symlink(path).string()
                      : S_ISREG(file.st_mode) ? read_small_file(path)
                                              : "");
    if (!S_ISDIR(file.st_mode)) return;
    for (const fs::path& child : fs::directory_iterator(path))
      add_source_subtree(relative_path + "/" + child.filename().native(), builder);
  }

  void add_imported_subtree(SimulatedCluster& holder, const std::string& relative_path,
                            TreeBuilder& builder) const {
    const Location location{{}, options.destination + relative_path};
    const Attributes attributes = holder.require_success({Operation::kStat, location}).attributes;
    const Response xattr = holder.execute_request(
        {.operation = Operation::kGetXattr, .location = location, .name = kXattrName});
    std::string contents;
    if (S_ISLNK(attributes.mode)) {
      contents = holder.require_success({Operation::kReadlink, location}).value;
    } else if (attributes.size > 0) {
      contents = read_small_file(data.find_object_path(fuse::get_object_name(attributes)));
    }
    EXPECT_EQ(attributes.size, contents.size()) << location.path;
    builder.add_entry(relative_path, attributes, xattr.value, contents);
    if (!S_ISDIR(attributes.mode)) return;
    for (const std::string& name : holder.list_directory(location.path))
      add_imported_subtree(holder, fmt::format("{}/{}", relative_path, name), builder);
  }
};

void create_random_tree(ImportScenario& scenario, Random& random) {
  std::vector<fs::path> directories{scenario.source};
  std::vector<fs::path> files;
  for (int index = 0; index < 80; ++index) {
    const fs::path path = random.draw_element(directories) / std::to_string(index);
    if (random.draw_percent(15)) {
      fs::create_directory(directories.emplace_back(path));
    } else if (!files.empty() && random.draw_percent(20)) {
      fs::create_hard_link(random.draw_element(files), path);
    } else if (random.draw_percent(15)) {
      fs::create_symlink("missing", files.emplace_back(path));
    } else if (random.draw_percent(10)) {
      check_system_call(mkfifo(files.emplace_back(path).c_str(), 0600), path.native());
    } else {
      scenario.write_file(files.emplace_back(path), random.draw_percent(30) ? path.string() : "");
    }
    if (fs::is_symlink(path)) continue;
    fs::permissions(path, static_cast<fs::perms>(S_IRWXU | random.draw_index(010000)));
    // Fails for a FIFO.
    if (random.draw_percent(20)) setxattr(path.c_str(), kXattrName, &index, sizeof(index), 0);
  }
}

ClusterOptions draw_options(Random& random) {
  std::string description;
  ClusterOptions options = draw_cluster_options(random, description);
  options.records_history = false;  // The checker does not model mount calls.
  options.server.shard.transaction.retry_retention_ns =
      ShardSettings().transaction.retry_retention_ns;
  return options;
}

// The command crashes and is repeated, while ranges move and the cluster suffers random faults.
void import_during_faults(ImportScenario& scenario, Random& random) {
  SimulatedCluster& cluster = scenario.cluster;
  cluster.require_success(make_mkdir("/imported"));
  const std::string placement = cluster.fetch_placement("/imported");
  FaultInjector faults(cluster, random.draw_seed());
  int remaining_crash_count = 4;
  scenario.options.execute_requests = [&](std::vector<Request> requests) {
    const auto first_hash32 = random.draw_element<uint32_t>({0, 1U << 30, 1U << 31});
    cluster.start_move(
        make_slice_range(placement, first_hash32, uint64_t{first_hash32} + (1U << 31)),
        random.draw_index(cluster.get_cluster_map().shards.size()));
    if (remaining_crash_count == 0 || random.draw_percent(94))
      return scenario.client.execute_requests(std::move(requests));
    --remaining_crash_count;
    requests.resize(random.draw_index(requests.size()));
    scenario.client.execute_requests(std::move(requests));
    throw CommandCrash{};
  };
  for (bool is_finished = false; !is_finished && scenario.problems.empty();) {
    faults.start_round(300 * kMillisecond);
    try {
      is_finished = scenario.run_import();
    } catch (const std::system_error& error) {
      ASSERT_EQ(error.code().value(), ENOSPC) << error.what();
      faults.stop_faults();
      cluster.run_for(5 * kSecond);
    }
  }
  faults.stop_faults();
}

constexpr uint64_t kSeedsPerTest = 8;

class RandomImportTest : public testing::TestWithParam<uint64_t> {};

TEST_P(RandomImportTest, EqualsSourceAfterFaultsAndAfterRestore) {
  TracePointCounts totals;
  for (uint64_t seed = GetParam(); seed < GetParam() + kSeedsPerTest && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    ImportScenario scenario(draw_options(random));
    scenario.options.adopts_contents = seed % 2 == 0;
    create_random_tree(scenario, random);
    const Tree expected = scenario.read_source_tree();
    import_during_faults(scenario, random);
    scenario.verify_import();
    if (scenario.options.adopts_contents) {
      EXPECT_EQ(scenario.counters->copied_file_count, 0);
    }
    for (const auto& [name, count] : scenario.cluster.get_trace_point_counts())
      totals[name] += count;
    totals["import.resumed"] += scenario.counters->existing_entry_count;

    const fs::path file = scenario.directory.get_path() / "backup";
    create_backup(scenario.client, file);
    SimulatedCluster restored({.records_history = false});
    BlockingClient client = restored.add_client().make_blocking_client();
    restore_backup(client, file);
    EXPECT_THAT(scenario.read_imported_tree(restored), testing::ContainerEq(expected));
  }
  for (const char* name : {"import.resumed", "import.divided_batch", "migration.exported"})
    EXPECT_GT(totals[name], 0) << name;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomImportTest, testing::Values(1, 1 + kSeedsPerTest));

class ImportTest : public testing::Test, public ImportScenario {};

TEST_F(ImportTest, UnfinishedImportIsPrivateAndBelongsToItsSource) {
  write_file("file", "contents");
  fs::permissions(source, fs::perms::all);
  run_after_creation("/imported/file", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());
  Request lookup = make_stat("/imported/file");
  lookup.credentials = {1000, 1000};
  EXPECT_EQ(cluster.execute_request(lookup).error, EACCES);

  options.source = directory.get_path();
  EXPECT_THAT([&] { run_import(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("holds an unfinished import")));
  options.source = source;
  EXPECT_TRUE(run_import());
  EXPECT_EQ(cluster.execute_request(lookup).error, 0);
  EXPECT_THAT([&] { run_import(); },
              testing::ThrowsMessage<std::system_error>(HasSubstr("Directory not empty")));
  verify_import();
}

TEST_F(ImportTest, RefusesSecondRunOnOneDestination) {
  write_file("file", "contents");
  run_after_creation("/imported/file", [&] {
    importer::ImportOptions second = options;
    importer::ImportCounters second_counters;
    EXPECT_THAT([&] { importer::import_tree(second, data, second_counters); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr("is still running")));
    second.destination = "/other";
    EXPECT_TRUE(importer::import_tree(second, data, second_counters));
  });
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportTest, FsckReportsMissingObjectOnlyAfterTheImportHasStopped) {
  fs::create_directory(source / "a");
  write_file("a/file", "contents");
  const auto check_objects = [&] {
    fuse::ObjectChecker checker(client, data, /*settles_sizes=*/false);
    return run_fsck(client, &checker);
  };
  run_after_creation("/imported/a/file", [&] {
    const FsckReport report = check_objects();
    EXPECT_THAT(report.problems, IsEmpty());
    EXPECT_THAT(report.warnings, Contains(HasSubstr("running import")));
    throw CommandCrash{};
  });
  EXPECT_FALSE(run_import());
  EXPECT_THAT(check_objects().problems, testing::ElementsAre(testing::Field(
                                            &FsckProblem::kind, ProblemKind::kMissingObject)));
}

TEST_F(ImportTest, RunThatLostItsLockChangesNothing) {
  write_file("file", "contents");
  run_after_creation("/imported/file", [&] {
    fs::remove(data.get_path() / "import.lock");  // Has the effect of an expired NFS lease.
    importer::ImportCounters second_counters;
    EXPECT_TRUE(importer::import_tree(options, data, second_counters));
  });
  EXPECT_THAT([&] { run_import(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("has superseded")));
  problems.clear();
  verify_import();
}

TEST_F(ImportTest, ResumptionReplacesChangedFiles) {
  for (const char* name : {"same", "longer", "becomes_directory"}) write_file(name, "old");
  fs::create_directories(source / "a/b");
  setxattr((source / "same").c_str(), kXattrName, "old", 3, 0);
  run_after_creation("/imported/a/b", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());
  EXPECT_EQ(counters->copied_file_count, 3);

  write_file("longer", "newer");
  removexattr((source / "same").c_str(), kXattrName);
  fs::remove(source / "becomes_directory");
  fs::create_directory(source / "becomes_directory");
  fs::permissions(source / "a", fs::perms::owner_all);
  EXPECT_TRUE(run_import());
  EXPECT_EQ(counters->copied_file_count, 1);
  verify_import();
}

TEST_F(ImportTest, ResumptionRemovesPartialCopies) {
  write_file("file", "contents");
  run_after_creation("/imported/file", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());
  const Attributes file = cluster.require_success(make_stat("/imported/file")).attributes;
  ASSERT_TRUE(data.create_staged_object(fuse::get_object_name(file)).get_status().is_ok());
  write_file("file", "other contents");
  EXPECT_TRUE(run_import());
  for (const fs::path& path : fs::recursive_directory_iterator(data.get_path()))
    EXPECT_NE(path.extension(), ".import") << path;
}

TEST_F(ImportTest, ResumptionRemovesLeftoverFilesWithoutContents) {
  write_file("copied", "contents");
  fs::create_directories(source / "a/b");
  write_file("a/b/empty", "");
  write_file("a/b/pending", "contents");
  run_after_creation("/imported/a/b/pending", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());
  const Request stat = make_stat("/imported/a/b");
  const Nanoseconds mtime_ns = cluster.require_success(stat).attributes.mtime_ns;
  for (const char* name : {"copied", "a"}) fs::remove_all(source / name);
  EXPECT_TRUE(run_import());
  EXPECT_THAT(cluster.list_directory("/imported"), testing::ElementsAre("a", "copied"));
  EXPECT_THAT(cluster.list_directory("/imported/a/b"), testing::ElementsAre("empty"));
  EXPECT_EQ(cluster.require_success(stat).attributes.mtime_ns, mtime_ns);
}

TEST_F(ImportTest, ResumptionKeepsFilesOfNestedImport) {
  fs::create_directory(source / "volume");
  run_after_creation("/imported/volume", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());

  fs::create_directories(source / "../nested/directory");
  write_file("../nested/directory/file", "contents");
  importer::ImportOptions nested = options;
  nested.source = source / "../nested";
  nested.destination = "/imported/volume";
  importer::ImportCounters nested_counters;
  run_after_creation("/imported/volume/directory/file", [&] {
    EXPECT_TRUE(run_import());
    EXPECT_EQ(cluster.require_success(make_stat("/imported/volume")).attributes.mode & 0777, 0700);
  });
  EXPECT_TRUE(importer::import_tree(nested, data, nested_counters));
  EXPECT_THAT(cluster.list_directory("/imported/volume/directory"), testing::ElementsAre("file"));
}

TEST_F(ImportTest, ResumptionReplacesSplitLinksAndChangedSymlinks) {
  const auto write_symlink = [&](const char* target) {
    const fs::path path = source / "symlink";
    fs::remove(path);
    fs::create_symlink(target, path);
    const std::array<timespec, 2> times{};
    ASSERT_EQ(utimensat(AT_FDCWD, path.c_str(), times.data(), AT_SYMLINK_NOFOLLOW), 0);
  };
  write_symlink("v1");
  write_file("first", "contents");
  fs::create_hard_link(source / "first", source / "second");
  fs::create_directories(source / "a/b");
  run_after_creation("/imported/a/b", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());

  write_symlink("v2");
  fs::rename(source / "second", source / "../first");
  fs::copy_file(source / "first", source / "second");
  fs::last_write_time(source / "second", fs::last_write_time(source / "first"));
  fs::create_hard_link(source / "second", source / "../second");
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportTest, OmittedFileBypassesTrash) {
  const TrashContext context{
      client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  set_trash_policy(context, "/", kSecondsPerDay);
  write_file("file", "old");
  fs::permissions(source, fs::perms::all);
  run_after_creation("/imported/file", [&] { write_file("file", "longer"); });
  options.ignores_problems = true;
  EXPECT_TRUE(run_import());
  EXPECT_THAT(cluster.list_directory("/imported"), IsEmpty());
  EXPECT_THAT(list_trash(context, "/"), IsEmpty());
}

TEST_F(ImportTest, OmitsAndReportsWhatChangesDuringTheImport) {
  for (const char* name : {"removed", "modified", "replaced", "../outside"})
    write_file(name, "old");
  fs::create_hard_link(source / "modified", source / "link");
  fs::create_directory(source / "directory");
  run_after_creation("/imported/removed", [&] {
    write_file("modified", "longer");
    for (const char* name : {"removed", "replaced", "directory"}) fs::remove(source / name);
    fs::create_symlink("../outside", source / "replaced");
    fs::create_symlink("..", source / "directory");
  });
  EXPECT_FALSE(run_import());
  EXPECT_EQ(problems, (std::map<std::string, int>{{"directory", ESTALE},
                                                  {"link", ESTALE},
                                                  {"modified", ESTALE},
                                                  {"removed", ENOENT},
                                                  {"replaced", ESTALE}}));
  EXPECT_THAT(cluster.list_directory("/imported"), testing::ElementsAre("directory"));
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportTest, AdoptsNoFileThatHasLinksOutsideTheSource) {
  for (const char* name : {"single", "inside", "outside"}) write_file(name, name);
  fs::create_hard_link(source / "inside", source / "link");
  fs::create_hard_link(source / "outside", source / "../link");
  options.adopts_contents = true;
  EXPECT_TRUE(run_import());
  EXPECT_EQ(counters->adopted_file_count, 2);
  EXPECT_EQ(fs::hard_link_count(source / "outside"), 2);
  verify_import();

  options.destination = "/second";
  EXPECT_TRUE(run_import());
  EXPECT_EQ(counters->adopted_file_count, 0);
  verify_import();
}

TEST_F(ImportTest, KeepsAclsAndGrantsNothingForAFailedOne) {
  const std::string acl = encode_acl({{AclTag::kOwner, 7},
                                      {AclTag::kOwningGroup, 0},
                                      {AclTag::kNamedGroup, 7, 2002},
                                      {AclTag::kMask, 7},
                                      {AclTag::kOther, 5}});
  const std::string access_name(kAccessAclXattr);
  const std::string default_name(kDefaultAclXattr);
  fs::create_directory(source / "d");
  for (const char* name : {"d/plain", "d/file", "failed"}) write_file(name, "");
  const std::multimap<std::string, std::string> acls{{".", access_name},
                                                     {".", default_name},
                                                     {"d", default_name},
                                                     {"d/file", access_name},
                                                     {"failed", access_name}};
  for (const auto& [path, name] : acls)
    ASSERT_EQ(setxattr((source / path).c_str(), name.c_str(), acl.data(), acl.size(), 0), 0);
  options.ignores_problems = true;
  options.execute_requests = [&](std::vector<Request> requests) {
    for (Request& request : requests) {
      if (request.location.path == "failed" && request.name == access_name)
        request.value.pop_back();
    }
    return client.execute_requests(std::move(requests));
  };
  EXPECT_TRUE(run_import());
  EXPECT_EQ(problems, (std::map<std::string, int>{{"failed", EINVAL}}));
  EXPECT_EQ(cluster.require_success(make_stat("/imported/failed")).attributes.mode, S_IFREG | 0700);
  for (const auto& [path, name] : acls) {
    const Request request{
        .operation = Operation::kGetXattr, .location = {{}, "/imported/" + path}, .name = name};
    EXPECT_EQ(cluster.execute_request(request).value, path == "failed" ? "" : acl) << path;
  }
  EXPECT_EQ(cluster.require_success({Operation::kListXattr, {{}, "/imported/d/plain"}}).value, "");
  verify_cluster(cluster);
}

TEST_F(ImportTest, SkippedAclGrantsNoFurtherAccess) {
  using enum AclTag;
  const std::vector<std::tuple<std::string, Acl, uint32_t>> cases{
      {"mask", {{kOwner, 6}, {kNamedUser, 6, 1}, {kOwningGroup, 0}, {kMask, 6}, {kOther, 0}}, 0600},
      {"user", {{kOwner, 6}, {kNamedUser, 0, 1}, {kOwningGroup, 4}, {kMask, 4}, {kOther, 4}}, 0600},
      {"group",
       {{kOwner, 6}, {kOwningGroup, 4}, {kNamedGroup, 2, 1}, {kMask, 4}, {kOther, 6}},
       0640},
      {"grant",
       {{kOwner, 6}, {kNamedUser, 6, 1}, {kOwningGroup, 4}, {kMask, 6}, {kOther, 4}},
       0644},
      {".", {{kOwner, 7}, {kNamedUser, 1, 1}, {kOwningGroup, 5}, {kMask, 5}, {kOther, 5}}, 0711}};
  const std::string xattr_name(kAccessAclXattr);
  for (const auto& [name, acl, expected_mode] : cases) {
    if (name != ".") write_file(name, "");
    const std::string value = encode_acl(acl);
    ASSERT_EQ(setxattr((source / name).c_str(), xattr_name.c_str(), value.data(), value.size(), 0),
              0);
  }
  options.skipped_xattr_prefixes = {"system."};
  EXPECT_TRUE(run_import());
  for (const auto& [name, acl, expected_mode] : cases) {
    const Attributes attributes =
        cluster.require_success(make_stat("/imported/" + name)).attributes;
    EXPECT_EQ(attributes.mode & ACCESSPERMS, expected_mode) << name;
    EXPECT_EQ(attributes.acl_summary, 0) << name;
  }
}

TEST_F(ImportTest, LinksNamesAcrossConcurrentRounds) {
  for (int index = 0; index < 1100; ++index) {
    const std::string name = std::to_string(index);
    write_file(name, "");
    fs::create_hard_link(source / name, source / (name + ".link"));
  }
  int pending_count = 0;
  int max_pending_count = 0;
  options.start_requests = [&](std::vector<Request> requests) {
    max_pending_count = std::max(max_pending_count, ++pending_count);
    return std::async(std::launch::deferred, [&, requests = std::move(requests)] {
      --pending_count;
      return client.execute_requests(requests);
    });
  };
  EXPECT_TRUE(run_import());
  EXPECT_GT(max_pending_count, 1);
  verify_import();
}

TEST_F(ImportTest, DividesLargeDirectoriesAndLongSymlinksIntoBatches) {
  for (int index = 0; index < 1100; ++index) write_file(std::to_string(index), "");
  fs::create_directory(source / "links");
  for (int index = 0; index < 20; ++index)
    fs::create_symlink(std::string(4000, 'x'), source / "links" / std::to_string(index));
  EXPECT_TRUE(run_import());
  EXPECT_EQ(cluster.list_directory("/imported").size(), 1101);
  EXPECT_EQ(cluster.list_directory("/imported/links").size(), 20);
}

TEST_F(ImportTest, OverlappingAdoptionsShareNoObject) {
  options.adopts_contents = true;
  for (const bool removes_source : {false, true}) {
    const std::string other_path = fmt::format("/other-{}", removes_source);
    const fs::path name = fmt::format("file-{}", removes_source);
    write_file(name, "contents");
    options.destination = fmt::format("/imported-{}", removes_source);
    run_after_creation(options.destination / name, [&] {
      importer::ImportOptions other = options;
      other.destination = other_path;
      importer::ImportCounters other_counters;
      EXPECT_TRUE(importer::import_tree(other, data, other_counters));
      if (removes_source) fs::remove(source / name);
    });
    EXPECT_EQ(run_import(), !removes_source);
    const Response file = cluster.require_success(make_stat(other_path / name));
    EXPECT_EQ(fs::hard_link_count(data.find_object_path(fuse::get_object_name(file.attributes))),
              removes_source ? 1 : 2);
  }
}

TEST_F(ImportTest, ResumptionCopiesAdoptedObjectThatHasFurtherLinks) {
  write_file("file", "contents");
  options.adopts_contents = true;
  run_after_creation("/imported/file", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());
  const fuse::ObjectName name =
      fuse::get_object_name(cluster.require_success(make_stat("/imported/file")).attributes);
  ASSERT_EQ(data.link_object(name, open_file(source / "file", O_RDONLY)).error, 0);
  fs::create_hard_link(source / "file", source / "../other_object");
  EXPECT_TRUE(run_import());
  EXPECT_EQ(fs::hard_link_count(data.find_object_path(name)), 1);
  verify_import();
}

TEST_F(ImportTest, ResumptionWithoutAdoptionSharesNoObjectWithTheSource) {
  write_file("adopted", "contents");
  write_file("former", "contents");
  write_file("changed", "old");
  options.adopts_contents = true;
  run_after_creation("/imported/changed", [&] { write_file("changed", "longer"); });
  ASSERT_FALSE(run_import());
  ASSERT_EQ(fs::hard_link_count(source / "adopted"), 2);
  options.adopts_contents = false;
  fs::rename(source / "former", source / "renamed");
  ASSERT_FALSE(run_import());
  ASSERT_FALSE(run_import());
  EXPECT_THAT(problems, testing::ElementsAre(testing::Pair("former", EMLINK)));
  cluster.require_success(make_unlink("/imported/former"));
  ASSERT_TRUE(run_import());
  EXPECT_EQ(fs::hard_link_count(source / "adopted"), 1);
  verify_import();
}

// A user can enter the destination before its mark is removed.
TEST_F(ImportTest, ResumptionKeepsChangesAfterACrashAtAnyStepOfThePublication) {
  write_file("removed", "");
  write_file("changed", "");
  fs::permissions(source, fs::perms::all);
  size_t open_count = 0;
  for (int crash_step = 0;; ++crash_step) {
    const std::string top = options.destination = fmt::format("/imported{}", crash_step);
    on_responses = [step = 0, crash_step]() mutable {
      if (step++ == crash_step) throw CommandCrash{};
    };
    if (run_import()) break;
    on_responses = [] {};
    const auto execute_at = [&](Request request, const std::string& name = "") {
      request.location.path = top + name;
      return cluster.execute_request(request);
    };
    const Attributes attributes = execute_at({}).attributes;
    const bool is_marked =
        execute_at({.operation = Operation::kGetXattr, .name = "trusted.canopy.import"}).error == 0;
    if (!is_marked || (attributes.mode & S_IRWXO) == 0) continue;
    ++open_count;
    ASSERT_EQ(execute_at({Operation::kUnlink}, "/removed").error, 0);
    const Response changed = execute_at(
        {.operation = Operation::kSetattr, .flags = kSetMtime, .mtime_ns = 1}, "/changed");
    ASSERT_TRUE(run_import());
    EXPECT_EQ(execute_at({}, "/removed").error, ENOENT);
    EXPECT_EQ(execute_at({}, "/changed").attributes, changed.attributes);
    EXPECT_EQ(execute_at({}).attributes.mode, attributes.mode);
  }
  EXPECT_GT(open_count, 0);
}

// As in a restored backup from during the import.
TEST_F(ImportTest, ResumptionKeepsFileThatWasWrittenInTheCluster) {
  write_file("written", "old");
  write_file("changed", "old");
  run_after_creation("/imported/changed", [&] { write_file("changed", "longer"); });
  ASSERT_FALSE(run_import());
  const Response file = cluster.execute_request(make_stat("/imported/written"));
  const SettleContents settlement{.content_version = file.attributes.content_version,
                                  .object = ObjectState{.size = 7, .block_count = 8}};
  ASSERT_EQ(cluster.execute_request(make_mount_request(file.handle, settlement)).error, 0);
  EXPECT_FALSE(run_import());
  EXPECT_THAT(problems, testing::ElementsAre(testing::Pair("written", EEXIST)));
  EXPECT_EQ(cluster.execute_request(make_stat("/imported/written")).attributes.size, 7);
}

TEST_F(ImportTest, ResumptionKeepsFileWithOneSettlement) {
  write_file("empty", "");
  write_file("changed", "old");
  run_after_creation("/imported/changed", [&] { write_file("changed", "longer"); });
  ASSERT_FALSE(run_import());
  const Response file = cluster.execute_request(make_stat("/imported/empty"));
  const SettleContents settlement{.object = ObjectState{.size = 7, .block_count = 8}};
  ASSERT_EQ(cluster.execute_request(make_mount_request(file.handle, settlement)).error, 0);
  EXPECT_FALSE(run_import());
  EXPECT_THAT(problems, testing::ElementsAre(testing::Pair("empty", EEXIST)));
}

TEST_F(ImportTest, ResumptionWalksTheSourceAfterAFailedXattrOfTheTop) {
  for (const std::string name : {"user.failing", "system.posix_acl_access"}) {
    SCOPED_TRACE(name);
    const std::string value = name.starts_with("user.")
                                  ? "value"
                                  : std::string(
                                        "\2\0\0\0\1\0\7\0\377\377\377\377\4\0\5\0\377\377\377\377"
                                        "\20\0\5\0\377\377\377\377\40\0\5\0\377\377\377\377",
                                        36);
    ASSERT_EQ(setxattr(source.c_str(), name.c_str(), value.data(), value.size(), 0), 0);
    options.destination = "/" + name;
    const auto execute_requests = options.execute_requests;
    options.execute_requests = [&](std::vector<Request> requests) {
      for (Request& request : requests) {
        if (request.name == name) request.name = "unsupported.name";
      }
      return execute_requests(std::move(requests));
    };
    ASSERT_FALSE(run_import());
    EXPECT_EQ(cluster.execute_request(make_stat("/" + name)).attributes.mode, S_IFDIR | 0700);
    options.execute_requests = execute_requests;
    write_file(name, "added");
    ASSERT_TRUE(run_import());
    EXPECT_EQ(cluster.execute_request(make_stat(fmt::format("/{0}/{0}", name))).error, 0);
  }
}

TEST_F(ImportTest, CountsNoBlocksBeyondTheSize) {
  write_file("preallocated", "contents");
  ASSERT_EQ(fallocate(open_file(source / "preallocated", O_WRONLY).get(), FALLOC_FL_KEEP_SIZE, 0,
                      1 << 20),
            0);
  ASSERT_TRUE(run_import());
  EXPECT_EQ(cluster.execute_request(make_stat("/imported/preallocated")).attributes.block_count,
            count_blocks(8));
}

TEST_F(ImportTest, ResumptionRefusesAnotherDirectoryAtTheSourcePath) {
  write_file("file", "contents");
  fs::last_write_time(source, fs::last_write_time(source) - std::chrono::hours(1));
  run_after_creation("/imported/file", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());
  const fs::path storage = directory.get_path() / "storage";
  fs::rename(source, storage);
  fs::create_directory(source);
  EXPECT_THAT([&] { run_import(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("is not the directory")));
  EXPECT_THAT(cluster.list_directory("/imported"), testing::ElementsAre("file"));

  // Like a file system whose inode numbers change at each mount.
  fs::copy_file(storage / "file", source / "file");
  fs::last_write_time(source, fs::last_write_time(storage));
  EXPECT_TRUE(run_import());
  verify_import();
}

class ImportSourceIdentityTest : public ImportTest {
 protected:
  static constexpr size_t kInodeNumberIndex = 2;
  static constexpr size_t kMtimeIndex = 3;
  static constexpr size_t kBirthTimeIndex = 4;

  void SetUp() override {
    options.accepts_changed_source = false;
    write_file("file", "contents");
    fs::last_write_time(source, fs::last_write_time(source) - std::chrono::hours(1));
    run_after_creation("/imported/file", [] { throw CommandCrash{}; });
    ASSERT_FALSE(run_import());
  }

  void set_mark_field(size_t index, const std::string& value) {
    Request request{.operation = Operation::kGetXattr,
                    .location = {{}, "/imported"},
                    .name = fuse::kImportXattrName};
    std::vector<std::string> fields = absl::StrSplit(cluster.require_success(request).value, '\0');
    fields.resize(std::max(fields.size(), index + 1));
    fields[index] = value;
    request.operation = Operation::kSetXattr;
    request.value = absl::StrJoin(fields, std::string(1, '\0'));
    cluster.require_success(request);
  }

  // Expects that the import is refused because of `relative_path`, and that it changes nothing.
  void expect_difference(const std::string& relative_path) {
    const std::string expected =
        fmt::format("is not the directory of the unfinished import, or has changed: {:?}",
                    (source / relative_path).native());
    const Nanoseconds ctime_ns = fetch_destination_ctime();
    EXPECT_THAT([&] { run_import(); },
                testing::ThrowsMessage<std::runtime_error>(HasSubstr(expected)));
    EXPECT_EQ(fetch_destination_ctime(), ctime_ns);
  }

  Nanoseconds fetch_destination_ctime() {
    return cluster.require_success(make_stat("/imported")).attributes.ctime_ns;
  }

  // Leaves an unfinished import of a tree of several pages, whose mark has no birth time.
  void import_nested_tree() {
    fs::create_directories(source / "a/b/c");
    for (size_t index = 0; index < 1100; ++index) write_file(fmt::format("a/{}", index), "");
    fs::create_hard_link(source / "file", source / "a/link");
    fs::create_symlink("target", source / "a/symlink");
    write_file("a/b/c/last", "");
    options.accepts_changed_source = true;
    run_after_creation("/imported/a/b/c/last", [] { throw CommandCrash{}; });
    ASSERT_FALSE(run_import());
    options.accepts_changed_source = false;
    set_mark_field(kBirthTimeIndex, "");
  }

  // Emulates a mount of another, empty file system whose root has the marked inode number.
  void replace_source() {
    const std::string birth_time = importer::read_birth_time(source);
    fs::rename(source, directory.get_path() / "storage");
    do {
      fs::remove(source);
      fs::create_directory(source);
    } while (!birth_time.empty() && importer::read_birth_time(source) == birth_time);
    struct stat root {};
    check_system_call(stat(source.c_str(), &root), source.native());
    set_mark_field(kInodeNumberIndex, std::to_string(root.st_ino));
  }
};

TEST_F(ImportSourceIdentityTest, RefusesAnotherFileSystemWithTheSameInodeNumber) {
  if (importer::read_birth_time(source).empty()) GTEST_SKIP() << source << " has no birth time";
  replace_source();
  EXPECT_THAT([&] { run_import(); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("it has birth time")));
  EXPECT_THAT(cluster.list_directory("/imported"), testing::ElementsAre("file"));
}

TEST_F(ImportSourceIdentityTest, RefusesAnotherFileSystemWithoutBirthTime) {
  replace_source();
  set_mark_field(kBirthTimeIndex, "");
  expect_difference("file");
}

TEST_F(ImportSourceIdentityTest, RefusesAnotherFileSystemWithAnImportedName) {
  replace_source();
  write_file("file", "other contents");
  set_mark_field(kBirthTimeIndex, "");
  expect_difference("file");
  options.accepts_changed_source = true;
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportSourceIdentityTest, RefusesTreeWithTheSameMtimeThatLacksAnImportedName) {
  import_nested_tree();
  options.thread_count = 4;  // The comparison sends requests only from the calling thread.
  std::vector<std::string> paths = {"a/b/c/last", "a/b"};
  const std::vector<std::string> names = cluster.list_directory("/imported/a");
  for (const std::string& name : {names.front(), names.back()}) paths.push_back("a/" + name);
  for (const std::string& path : paths) {
    fs::rename(source / path, source / "../removed");
    expect_difference(path);
    fs::rename(source / "../removed", source / path);
  }
}

TEST_F(ImportSourceIdentityTest, AcceptsChangedFileBelowTheSameMtimeWithoutBirthTime) {
  import_nested_tree();
  write_file("a/b/c/last", "other contents");
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportSourceIdentityTest, AcceptsCorrectedSourceWithoutBirthTime) {
  import_nested_tree();
  set_mark_field(kMtimeIndex, "1");
  fs::permissions(source / "file", fs::perms::owner_all);
  write_file("a/b/added", "contents");
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportSourceIdentityTest, AcceptsAnotherMtime) {
  write_file("added", "contents");
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportSourceIdentityTest, AcceptsAnotherMtimeWithoutBirthTime) {
  set_mark_field(kBirthTimeIndex, "");
  write_file("added", "contents");
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportSourceIdentityTest, AcceptsAnotherBirthTimeWithTheSameMtime) {
  set_mark_field(kBirthTimeIndex, "1.000000000");
  EXPECT_TRUE(run_import());
  verify_import();
}

TEST_F(ImportTest, AbandonedImportInTheTrashIsNoProblemForFsck) {
  const TrashContext context{
      client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  const auto check_objects = [&] {
    fuse::ObjectChecker checker(client, data, /*settles_sizes=*/false);
    return run_fsck(client, &checker);
  };
  set_trash_policy(context, "/", kSecondsPerDay);
  fs::create_directory(source / "a");
  write_file("a/file", "contents");
  run_after_creation("/imported/a/file", [] { throw CommandCrash{}; });
  EXPECT_FALSE(run_import());
  const fuse::ObjectName name =
      fuse::get_object_name(cluster.require_success(make_stat("/imported/a/file")).attributes);
  cluster.require_success(make_unlink("/imported/a/file"));
  for (const char* path : {"/imported/a", "/imported"}) cluster.require_success(make_rmdir(path));
  EXPECT_THAT(check_objects().problems, IsEmpty());

  ASSERT_TRUE(data.create_staged_object(name).get_status().is_ok());
  EXPECT_EQ(data.remove_object(name).error, 0);
  EXPECT_THAT(check_objects().warnings, Each(Not(HasSubstr("is not an object"))));

  EXPECT_EQ(restore_from_trash(context, "/imported").restored_count, 3);
  EXPECT_EQ(check_objects().problems.size(), 1);
}

}  // namespace
}  // namespace canopy::simulation
