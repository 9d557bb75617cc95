#include "support/shard_dump_check.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "client/admin/tree_repair.h"
#include "model/record.h"

namespace canopy {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

// A consistent tree on two shards: /a/{file,b/c}, /renamed (formerly /a/old) with /renamed/child,
// and one inode with the links /link1 and /link2.
class ShardDumpCheckTest : public testing::Test {
 protected:
  ShardDumpCheckTest() {
    records[root] =
        Inode{.attributes = {kRootInodeNumber, S_IFDIR, 1}, .parent = {kRootInodeNumber, root}};
    a = add_inode(root, "a", S_IFDIR);
    b = add_inode(a, "b", S_IFDIR);
    c = add_inode(b, "c", S_IFDIR);
    file = add_inode(a, "file", S_IFREG);
    const std::string old_entry = add_inode(a, "old", S_IFDIR);
    add_inode(old_entry, "child", S_IFDIR);
    renamed = rename_directory(old_entry, root, "renamed");
    linked = separate_inode(add_inode(root, "link1", S_IFREG));
    add_reference(root, "link1", linked);
    add_reference(root, "link2", linked);
    get_inode(linked).attributes.link_count = 2;
    records[make_inode_key(file, 999)] = Forwarding{file, 0};
    shards[0].owned_rows = {{{"", "\x80"}, {0, 1}}};
    shards[1].owned_rows = {{{"\x80", std::string(kKeySpaceEnd)}, {1, 2}}};
  }

  Inode& get_inode(const std::string& key) { return std::get<Inode>(records.at(key)); }
  InodeAddress get_address(const std::string& key) {
    return {get_inode(key).attributes.inode_number, key};
  }

  std::string add_inode(const std::string& parent, std::string_view name, uint32_t mode) {
    Inode inode{.attributes = {++last_inode_number, mode, 1},
                .placement = get_inode(parent).placement,
                .parent = get_address(parent)};
    std::string key = make_entry_key(inode.placement, name);
    append_predicted_step(inode.placement, name);
    records[key] = inode;
    return key;
  }

  std::string separate_inode(const std::string& entry_key) {
    std::string key = make_inode_key(entry_key, get_inode(entry_key).attributes.inode_number);
    records[key] = records.extract(entry_key).mapped();
    return key;
  }

  void add_reference(const std::string& parent, std::string_view name, const std::string& key) {
    records[make_entry_key(get_inode(parent).placement, name)] =
        Reference{get_address(key), get_inode(key).attributes.mode};
  }

  std::string rename_directory(const std::string& entry_key, const std::string& parent,
                               std::string_view name) {
    std::string key = separate_inode(entry_key);
    get_inode(key).parent = get_address(parent);
    add_reference(parent, name, key);
    return key;
  }

  // Returns "kind: description" for each problem.
  std::vector<std::string> list_problems() {
    std::vector<ShardDump> dumps = shards;
    for (const auto& [key, record] : records) {
      ShardDump& shard = dumps[key < "\x80" ? 0 : 1];
      (get_record_table(key) == Table::kEntry ? shard.entries : shard.inodes)
          .push_back({key, std::visit([](auto& value) { return encode_record(value); }, record)});
    }
    std::vector<std::string> lines;
    for (const FsckProblem& problem : check_shard_dumps(dumps)) {
      lines.push_back(std::string(get_problem_name(problem.kind)) + ": " + problem.description);
    }
    return lines;
  }

  // Applies at most `write_count` writes, and returns the description of each problem.
  std::vector<std::string> repair_tree(size_t write_count = SIZE_MAX) {
    const TreeRepair repair = plan_tree_repair([&](NamespaceVisitor visit) {
      for (const auto& [key, record] : records) {
        visit(get_record_table(key), key,
              std::visit([](auto& value) { return encode_record(value); }, record));
      }
    });
    for (const auto& [key, value] : repair.writes) {
      if (write_count-- == 0) break;
      records.erase(key);
      if (!value.empty()) records[key] = decode_record(value);
    }
    std::vector<std::string> lines;
    lines.reserve(repair.problems.size());
    for (const FsckProblem& problem : repair.problems) lines.push_back(problem.description);
    return lines;
  }

  std::map<std::string, Record> records;
  std::vector<ShardDump> shards{2};
  uint64_t last_inode_number = kRootInodeNumber;
  const std::string root = get_root_inode_key();
  std::string a, b, c, file, renamed, linked;  // The keys of the inodes.
};

TEST_F(ShardDumpCheckTest, AcceptsConsistentTree) { EXPECT_THAT(list_problems(), IsEmpty()); }

// The names of the fixture are those of a release without link records.
TEST_F(ShardDumpCheckTest, RepairRecordsLinksThatTheMigrationCannotReach) {
  get_inode(root).links.is_migration_finished = true;
  EXPECT_THAT(list_problems(),
              ElementsAre(StartsWith("wrong_link: /"), StartsWith("wrong_link: /")));
  EXPECT_THAT(repair_tree(), ElementsAre("rebuilt the links of 2 inodes"));
  EXPECT_THAT(list_problems(), IsEmpty());
  EXPECT_EQ(get_inode(renamed).links.first.get_name(), "renamed");
}

TEST_F(ShardDumpCheckTest, FindsAndRepairsEachKindOfWrongLink) {
  get_inode(root).links.is_migration_finished = true;
  repair_tree();
  const std::string record_key = make_link_key(linked, 2);
  const std::string name_key = std::get<Link>(records.at(record_key)).key;
  const std::vector<std::function<void()>> corruptions = {
      [&] { records.erase(record_key); },
      [&] { records[record_key] = Link{file}; },
      [&] { records[make_link_key(linked, 9)] = Link{name_key}; },
      [&] { records[make_link_key(make_inode_key(file, 77), 2)] = Link{file}; },
      [&] { get_inode(linked).links.first = {}; },
      [&] { get_inode(linked).links.last_id = 0; },
      [&] { get_inode(linked).links.trash_count = 1; },
      [&] { std::get<Reference>(records.at(name_key)).link_id = kFirstLinkId; },
      [&] { std::get<Reference>(records.at(name_key)).link_id = kUnrecordedLinkId; }};
  const auto intact_records = records;
  for (size_t index = 0; index < corruptions.size(); ++index) {
    for (const size_t write_count : {0, 1, 2, 3}) {
      SCOPED_TRACE(fmt::format("index={} write_count={}", index, write_count));
      records = intact_records;
      corruptions[index]();
      EXPECT_THAT(list_problems(), ElementsAre(StartsWith("wrong_link: ")));
      repair_tree(write_count);
      repair_tree();
      EXPECT_THAT(list_problems(), IsEmpty());
    }
  }
}

TEST_F(ShardDumpCheckTest, FindsUnownedRange) {
  shards[1].owned_rows[0].range.end = "\xff\xff\xff";
  EXPECT_THAT(list_problems(),
              ElementsAre("unowned_range: no shard owns the keys [ffffff, ffffffffff)"));
}

TEST_F(ShardDumpCheckTest, FindsMultipleOwners) {
  shards[1].owned_rows.push_back({{"\x10", "\x20"}, {1, 2}});
  EXPECT_THAT(list_problems(),
              ElementsAre("multiple_owners: shards 0 and 1 both own the keys [10, 20)"));
}

TEST_F(ShardDumpCheckTest, FindsRecordOnWrongShard) {
  shards[file < "\x80" ? 1 : 0].entries = {{file, encode_record(get_inode(file))}};
  records.erase(file);
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("misplaced_record: shard")));
}

TEST_F(ShardDumpCheckTest, FindsEntryUnderWrongHash) {
  records[file + "2"] = records.extract(file).mapped();
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("misplaced_record: /a/file2")));
}

TEST_F(ShardDumpCheckTest, FindsInodeUnderWrongNumber) {
  get_inode(linked).attributes.inode_number = 500;
  EXPECT_THAT(list_problems(), Contains(testing::EndsWith("does not hold the inode number 500")));
}

TEST_F(ShardDumpCheckTest, FindsInvalidRecords) {
  shards[0].entries = {{"\x01", ""}};
  shards[file < "\x80" ? 0 : 1].entries.push_back({file, "\x7f"});
  records.erase(file);
  add_inode(a, "x/y", S_IFREG);
  EXPECT_THAT(list_problems(), testing::UnorderedElementsAre(StartsWith("invalid_record: key 01"),
                                                             StartsWith("invalid_record: /a/file"),
                                                             StartsWith("invalid_record: /a/x/y")));
}

TEST_F(ShardDumpCheckTest, FindsMissingRoot) {
  records.erase(root);
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("missing_root")));
}

TEST_F(ShardDumpCheckTest, FindsEntriesWithoutDirectory) {
  records.erase(b);
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("orphan: <placement")));
}

TEST_F(ShardDumpCheckTest, FindsInodeWithoutEntry) {
  records.erase(make_entry_key("", "renamed"));
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("orphan: key")));
}

TEST_F(ShardDumpCheckTest, FindsDanglingReferences) {
  records.erase(linked);
  EXPECT_THAT(list_problems(), Contains(StartsWith("dangling_reference: /link")).Times(2));
}

TEST_F(ShardDumpCheckTest, FindsReferenceOfWrongType) {
  std::get<Reference>(records[make_entry_key("", "link2")]).file_type = S_IFLNK;
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("dangling_reference: /link2")));
}

TEST_F(ShardDumpCheckTest, FindsHalfAppliedRename) {
  records[make_entry_key("", "copy")] = records[file];
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("duplicate_inode")));
}

TEST_F(ShardDumpCheckTest, FindsWrongLinkCounts) {
  get_inode(file).attributes.link_count = 2;
  get_inode(linked).attributes.link_count = 3;
  EXPECT_THAT(list_problems(), Contains(StartsWith("wrong_link_count")).Times(2));
}

TEST_F(ShardDumpCheckTest, FindsSecondPathToDirectory) {
  add_reference(root, "alias", renamed);
  add_reference(a, "root_alias", root);
  EXPECT_THAT(list_problems(), Contains(StartsWith("wrong_link_count")).Times(2));
}

TEST_F(ShardDumpCheckTest, FindsWrongParent) {
  get_inode(renamed).parent = get_address(a);
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("wrong_parent: /renamed")));
}

TEST_F(ShardDumpCheckTest, FindsUnrelatedPlacement) {
  append_predicted_step(get_inode(c).placement, "extra");
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("wrong_placement: /a/b/c")));
}

TEST_F(ShardDumpCheckTest, RequiresUniquePlacementForReusedName) {
  const std::string key = add_inode(a, "old", S_IFDIR);
  EXPECT_THAT(list_problems(), Contains(StartsWith("wrong_placement")));
  get_inode(key).placement = make_unique_placement(key, last_inode_number);
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ShardDumpCheckTest, FindsCycle) {
  rename_directory(a, c, "a");
  EXPECT_THAT(list_problems(),
              ElementsAre("cycle: <inode 2>/b/c/a: the directory is its own ancestor"));
}

TEST_F(ShardDumpCheckTest, RepairBreaksCycle) {
  EXPECT_THAT(repair_tree(), IsEmpty());
  rename_directory(a, c, "a");
  EXPECT_THAT(repair_tree(), ElementsAre("inode 2 was its own ancestor: it is now /lost+found/#2"));
  EXPECT_THAT(list_problems(), IsEmpty());
}

TEST_F(ShardDumpCheckTest, RepairsLossOfAnyRecordAfterAnyInterruption) {
  const std::map<std::string, Record> original = records;
  for (const auto& [key, record] : original) {
    for (size_t write_count = 0; write_count < 5; ++write_count) {
      records = original;
      records.erase(key);
      repair_tree(write_count);
      repair_tree();
      EXPECT_THAT(list_problems(), IsEmpty()) << format_key(key) << " write_count=" << write_count;
    }
  }
}

TEST_F(ShardDumpCheckTest, FindsLeftoverLockAndTransaction) {
  shards[file < "\x80" ? 0 : 1].locks = {{file, "holder"}};
  shards[1].parked_count = 1;
  EXPECT_THAT(list_problems(), ElementsAre(StartsWith("leftover_transaction: shard 1"),
                                           StartsWith("leftover_lock: /a/file")));
}

}  // namespace
}  // namespace canopy
