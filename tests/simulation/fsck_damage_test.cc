// `fsck` has a finding for each damaged record and object.
#include "client/quota_administration.h"
#include "client/snapshots.h"
#include "client/trash.h"
#include "client/tree_sealer.h"
#include "simulation/random.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

using testing::IsEmpty;
using testing::Not;

// A random tree with each kind of record, and with objects that only the trash or a snapshot keeps.
// A quota covers it, because nothing else records an inline file.
class FsckDamageTest : public RecoveryFixture, public testing::WithParamInterface<uint64_t> {
 protected:
  using Records = std::map<std::string, std::string>;

  FsckDamageTest() {
    set_quota(*client, "/", {.inode_limit = 1000});
    for (const char* path : {"/trash", "/sealed", "/b/old"})
      cluster->require_success(make_mkdir(path));
    set_trash_policy({*client, {}}, "/trash", kSecondsPerDay);
    std::vector<std::string> paths;
    for (const char* parent : {"/trash", "/b", "/b/old"}) {
      for (int index = 0; index < 6; ++index)
        add_file(paths.emplace_back(fmt::format("{}/{}", parent, index)));
    }
    add_file("/sealed/file");
    seal_tree(*client, {}, "/sealed");
    create_snapshot(*client, "first");
    const size_t rotation = random.draw_index(paths.size());
    for (size_t index = 0; index < paths.size(); ++index)
      change_file(paths[index], index + rotation);
    create_snapshot(*client, "second");
    for (const std::string& path : overwritten_paths) {
      if (random.draw_index(2U) == 0) cluster->require_success(make_unlink(path));
    }
    for (const Request& request :
         {make_rename("/b/old", "/trash/new"), make_mkdir("/trash/empty"),
          make_rmdir("/trash/empty"), make_symlink("target", "/b/symlink")}) {
      cluster->require_success(request);
    }
    cluster->run_for(kSecond);
  }

  void add_file(const std::string& path) {
    create_file(path);
    write_file(path, std::string(2 + random.draw_index(100U), 'x'));
  }
  void change_file(const std::string& path, size_t change) {
    if (change % 6 == 0) return;
    if (change % 6 <= 2) write_file(overwritten_paths.emplace_back(path), "y");
    if (change % 6 == 3 || change % 6 == 4)
      cluster->require_success(make_link(path, path + "-link"));
    if (change % 6 >= 4) cluster->require_success(make_unlink(path));
  }

  static std::vector<std::string> list_problems(const Records& records) {
    TreeChecker checker;
    for (const auto& [key, value] : records) checker.add_record(get_record_table(key), key, value);
    std::vector<std::string> descriptions;
    for (const FsckProblem& problem : checker.find_problems())
      descriptions.push_back(problem.description);
    return descriptions;
  }

  // By the name of the damage.
  std::map<std::string, std::string> list_damaged_values(const std::string& value) {
    std::map<std::string, std::string> values{{"erased", ""}, {"unknown tag", "\x7f"}};
    const uint32_t offset = 1 + random.draw_index(1000U);
    const auto add_damage = [&](const char* name, auto record, const auto& change) {
      change(record);
      values[name] = encode_record(record);
    };
    Record record = decode_record(value);
    if (const Inode* inode = find_any_inode(record)) {
      // Nothing refers to an orphan that only a snapshot keeps. Its objects become surplus.
      if (inode->is_orphan() && !inode->is_retained()) values.erase("erased");
      add_damage("link_count", *inode, [&](Inode& copy) { copy.attributes.link_count += offset; });
      if (inode->attributes.link_count > 0 && inode->attributes.inode_number != kRootInodeNumber)
        add_damage("sealed_tree", *inode,
                   [&](Inode& copy) { copy.attributes.sealed_tree += offset; });
      if (inode->links.first.exists()) {
        add_damage("first link", *inode, [](Inode& copy) { copy.links.first.key.back() ^= 1; });
        add_damage("trash_count", *inode, [&](Inode& copy) { copy.links.trash_count += offset; });
      }
      if (inode->is_directory() && inode->attributes.link_count > 0)
        add_damage("parent", *inode, [&](Inode& copy) { copy.parent.inode_number += offset; });
    } else if (const auto* reference = std::get_if<Reference>(&record)) {
      add_damage("address", *reference,
                 [&](Reference& copy) { copy.address.inode_number += offset; });
      add_damage("link_id", *reference, [&](Reference& copy) { copy.link_id += offset; });
      add_damage("file_type", *reference, [](Reference& copy) { copy.file_type = S_IFIFO; });
      add_damage("quota_ids", *reference, [](Reference& copy) { copy.quota_ids.clear(); });
    } else if (const auto* entry = std::get_if<TrashEntry>(&record)) {
      add_damage("address", *entry, [&](TrashEntry& copy) { copy.address.inode_number += offset; });
      // Another `directory` is valid: release 0.3 has left entries in placements that were reused.
      add_damage("name", *entry, [](TrashEntry& copy) { copy.name += 'x'; });
      add_damage("link_id", *entry, [&](TrashEntry& copy) { copy.link_id += offset; });
      add_damage("quota_ids", *entry, [](TrashEntry& copy) { copy.quota_ids.clear(); });
    } else if (const auto* link = std::get_if<Link>(&record)) {
      add_damage("key", *link, [](Link& copy) { copy.key.back() ^= 1; });
    }
    return values;
  }

  Random random{GetParam()};
  std::vector<std::string> overwritten_paths;
};

TEST_P(FsckDamageTest, FindsEachDamagedRecord) {
  create_backup(*client, backup_file);
  Records records;
  read_backup_file(backup_file, [&](Table table, std::string_view key, std::string_view value) {
    if (table != Table::kDirectoryTime) records.emplace(key, value);
  });
  ASSERT_THAT(list_problems(records), IsEmpty());
  std::set<size_t> kinds;
  for (const auto& [key, value] : records) {
    if (is_session_table_key(key)) continue;  // Sessions may end at any time.
    const size_t kind = decode_record(value).index();
    kinds.insert(kind);
    for (const auto& [damage, damaged_value] : list_damaged_values(value)) {
      Records damaged = records;
      damaged[key] = damaged_value;
      if (damaged_value.empty()) damaged.erase(key);
      EXPECT_THAT(list_problems(damaged), Not(IsEmpty()))
          << "damage=" << damage << ", kind=" << kind << ", key=" << format_key(key);
    }
  }
  EXPECT_EQ(kinds.size(), std::variant_size_v<Record> - 1);  // A backup has no Forwarding.
}

TEST_P(FsckDamageTest, FindsEachDamagedObject) {
  namespace fs = std::filesystem;
  const auto list_object_problems = [&] { return check_objects(/*settles_sizes=*/false).problems; };
  std::map<fuse::ObjectName, fs::path> paths;
  data.list_objects(
      [&](const fuse::ObjectName& name, const fs::path& path) { paths[name] = path; });
  ASSERT_THAT(list_object_problems(), IsEmpty());
  const auto has_kind = [](ProblemKind kind) {
    return testing::Contains(testing::Field(&FsckProblem::kind, kind));
  };
  const fs::path original = directory.get_path() / "original";
  for (const auto& [name, path] : paths) {
    SCOPED_TRACE(path.native());
    fs::rename(path, original);
    EXPECT_THAT(list_object_problems(), has_kind(ProblemKind::kMissingObject));
    fs::copy_file(original, path);
    fs::resize_file(path, random.draw_index(fs::file_size(original)));
    EXPECT_THAT(list_object_problems(), has_kind(ProblemKind::kMismatchedObject));
    fs::rename(original, path);
  }
  fuse::ObjectName surplus = std::next(paths.begin(), random.draw_index(paths.size()))->first;
  surplus.id = {surplus.id.directory, surplus.id.salt + 1};
  require_value(data.create_object(surplus, 1));
  EXPECT_THAT(list_object_problems(), has_kind(ProblemKind::kSurplusObject));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FsckDamageTest, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace canopy::simulation
