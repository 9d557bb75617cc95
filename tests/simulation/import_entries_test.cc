// The mount call ImportEntries.
#include "model/mount_messages.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

class ImportEntriesTest : public ScriptedTest {
 protected:
  ImportEntriesTest() : ScriptedTest(make_options()) { require_success(make_mkdir("/d")); }

  static ClusterOptions make_options() {
    ClusterOptions options = make_scripted_options();
    options.records_history = false;  // The checker does not model mount calls.
    return options;
  }

  static Request make_import(const std::vector<ImportedEntry>& entries) {
    Request request = make_mount_request({}, ImportEntries{entries});
    const bool has_name = !entries.empty() && entries[0].name.starts_with('f');
    request.location.path = "/d/" + (has_name ? entries[0].name : "f");
    return request;
  }

  static std::vector<ImportedEntry> make_files(size_t count) {
    std::vector<ImportedEntry> entries(count, {"", S_IFREG | 04750, 7, 8, 100, 200, 5000, 16});
    for (size_t index = 0; index < count; ++index) entries[index].name = fmt::format("f{}", index);
    std::ranges::sort(entries, {}, [](const auto& entry) { return hash_name(entry.name); });
    return entries;
  }

  std::vector<ImportResult> import_entries(const std::vector<ImportedEntry>& entries) {
    return decode<std::vector<ImportResult>>(require_success(make_import(entries)).value);
  }
};

TEST_F(ImportEntriesTest, SetsAttributesAndKeepsExistingNamesAndDirectoryTimes) {
  const Attributes existing = require_success(make_create("/d/f0")).attributes;
  const Attributes directory = require_success(make_stat("/d")).attributes;
  const std::vector<ImportResult> results = import_entries(make_files(kMaxImportedEntryCount));
  EXPECT_EQ(results.size(), kMaxImportedEntryCount);
  EXPECT_EQ(std::ranges::count(results, 0, &ImportResult::inode_number), 1);
  EXPECT_EQ(require_success(make_stat("/d/f0")).attributes, existing);
  EXPECT_EQ(require_success(make_stat("/d")).attributes, directory);
  const Attributes file = require_success(make_stat("/d/f1")).attributes;
  EXPECT_EQ(file, (Attributes{file.inode_number, S_IFREG | 04750, 1, 7, 8, 5000, 0, 100, 200,
                              file.ctime_ns, 16, 1}));
}

TEST_F(ImportEntriesTest, StopsAtTheFirstNameOfAnotherShard) {
  move_range(make_slice_range(fetch_placement("/d"), 1U << 31, kSlotCount), 1);
  std::vector<ImportedEntry> entries = make_files(20);
  const size_t first_count = import_entries(entries).size();
  EXPECT_EQ(first_count,
            std::erase_if(entries, [](auto& entry) { return hash_name(entry.name) >> 63 == 0; }));
  EXPECT_EQ(import_entries(entries).size(), entries.size());
  EXPECT_EQ(list_directory("/d").size(), 20);
}

TEST_F(ImportEntriesTest, GivesDirectoriesOfOneSlotDistinctPlacements) {
  std::map<uint32_t, std::string> names;
  std::string name = "f";
  while (names.emplace(get_hash32(hash_name(name)), name).second)
    name = fmt::format("f{}", names.size());
  const ImportedEntry first{names[get_hash32(hash_name(name))], S_IFDIR};
  const ImportedEntry second{name, S_IFDIR};
  EXPECT_EQ(import_entries({first, second}).size(), 1);
  EXPECT_EQ(import_entries({second, second}).size(), 1);
  EXPECT_NE(fetch_placement("/d/" + first.name), fetch_placement("/d/" + second.name));
}

TEST_F(ImportEntriesTest, RejectsInvalidEntriesAndOtherUsers) {
  for (const ImportedEntry& entry :
       std::vector<ImportedEntry>{{"", S_IFREG},
                                  {"..", S_IFREG},
                                  {"a/b", S_IFREG},
                                  {std::string("a\0", 2), S_IFREG},
                                  {"f", 0644},
                                  {"f", S_IFLNK},
                                  {.name = "f", .mode = S_IFREG, .symlink_target = "target"},
                                  {.name = "f", .mode = S_IFDIR, .size = 1},
                                  {.name = "f", .mode = S_IFREG, .size = UINT64_MAX},
                                  {.name = "f", .mode = S_IFREG, .device = 1}}) {
    EXPECT_EQ(execute_request(make_import({entry})).error, EINVAL) << entry.name << entry.mode;
  }
  EXPECT_EQ(execute_request(make_import({{std::string(256, 'x'), S_IFREG}})).error, ENAMETOOLONG);
  EXPECT_EQ(execute_request(make_import({})).error, EINVAL);
  EXPECT_EQ(execute_request(make_import(make_files(kMaxImportedEntryCount + 1))).error, EINVAL);
  Request request = make_import(make_files(1));
  request.credentials.uid = 7;
  EXPECT_EQ(execute_request(request).error, EPERM);
  EXPECT_THAT(list_directory("/d"), IsEmpty());

  std::vector<ImportedEntry> entries = make_files(3);
  entries[1].mode = 0;
  EXPECT_EQ(import_entries(entries).size(), 1);
  EXPECT_THAT(list_directory("/d"), ElementsAre(entries[0].name));
}

}  // namespace
}  // namespace canopy::simulation
