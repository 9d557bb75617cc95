#include "client/admin/backup_file.h"

#include <gmock/gmock.h>

#include "io/files.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

using testing::HasSubstr;

class BackupFileTest : public testing::Test {
 protected:
  std::string write_backup(const std::vector<KeyValue>& records) {
    BackupWriter writer(file);
    for (const auto& [key, value] : records) writer.add_record(Table::kEntry, key, value);
    writer.commit_file(7, 9);
    return read_small_file(file, SIZE_MAX);
  }

  std::string read_error(std::string_view contents) {
    try {
      read_backup_file(directory.write_file("copy", contents), [](Table, auto, auto) {});
    } catch (const std::runtime_error& error) {
      return error.what();
    }
    return "";
  }

  TemporaryDirectory directory;
  std::filesystem::path file = directory.get_path() / "backup";
};

TEST_F(BackupFileTest, ReadsRecordsOfSeveralFrames) {
  std::vector<KeyValue> expected(100);
  for (size_t index = 0; index < expected.size(); ++index)
    expected[index] = {std::to_string(index), std::string(60'000, 'x')};
  write_backup(expected);
  std::vector<KeyValue> records;
  const BackupSummary summary = read_backup_file(file, [&](Table, auto key, auto value) {
    records.push_back({std::string(key), std::string(value)});
  });
  EXPECT_TRUE(records == expected);
  EXPECT_THAT(summary, testing::FieldsAre(100, 7, 9, testing::_));
}

TEST_F(BackupFileTest, RefusesEveryTruncationAndEveryModifiedByte) {
  const std::string contents = write_backup({{"key", "value"}});
  EXPECT_EQ(read_error(contents), "");
  for (size_t index = 0; index < contents.size(); ++index) {
    EXPECT_THAT(read_error(contents.substr(0, index)),
                HasSubstr(index < 8 ? "not a Canopy backup" : "truncated"));
    std::string modified = contents;
    modified[index] ^= 0x40;
    EXPECT_NE(read_error(modified), "") << index;
  }
  EXPECT_THAT(read_error(contents + "x"), HasSubstr("after its last frame"));
  EXPECT_THAT(read_error(std::string(contents).replace(11, 1, "c")), HasSubstr("version 99"));
}

TEST_F(BackupFileTest, StoresTheTrashDelay) {
  BackupWriter(file).commit_file(7, 9, /*trash_delay_ns=*/5);
  EXPECT_EQ(read_backup_file(file, [](Table, auto, auto) {}).trash_delay_ns, 5);
}

TEST_F(BackupFileTest, AbandonedWriterLeavesNoFile) {
  BackupWriter(file).add_record(Table::kEntry, "key", "value");
  EXPECT_TRUE(std::filesystem::is_empty(directory.get_path()));
}

TEST_F(BackupFileTest, KeepsAFileThatAppearsDuringTheBackup) {
  BackupWriter slower(file);
  write_backup({{"key", "value"}});
  EXPECT_THROW(slower.commit_file(0, 0), std::system_error);
  EXPECT_EQ(read_backup_file(file, [](Table, auto, auto) {}).entry_count, 1);
}

}  // namespace
}  // namespace canopy
