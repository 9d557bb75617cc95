// LogStore and FileDisk together, on a real file system.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "support/file_log.h"
#include "support/temporary_directory.h"
#include "unit/storage/reference_store.h"

namespace canopy {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr LogStoreSettings kSettings = {.checkpoint_log_bytes = 128 << 10,
                                        .segment_bytes = 32 << 10};

TEST(DataDirectoryTest, RecoversAcrossCheckpointsAndSegmentRecycling) {
  const TemporaryDirectory directory;
  StateStore expected;
  uint64_t index = 0;
  for (int start = 0; start < 4; ++start) {
    FileLog file_log(directory.get_path() / "missing/data/", kSettings);
    LogStore& log = file_log.log;
    ASSERT_EQ(log.get_damage_report(), "");
    if (start > 0) {
      ASSERT_TRUE(copy_contents(file_log.replicas.at(0).state) == copy_contents(expected));
    }
    for (int count = 0; count < 100; ++count) {
      MutationBatch batch;
      batch.add_put(Table::kOutbox, "key", std::string(count == 5 ? 3 << 20 : 100, 'v'));
      batch.add_put(Table::kPin, std::to_string(index), "value");
      const std::string redo = batch.take_bytes();
      expected.apply_batch(redo);
      file_log.wait_until_durable(log.append_entry(0, {1, index + 1}, index, redo));
      if (!log.is_checkpoint_due(0, ++index)) continue;
      file_log.write_checkpoint(0, {1, index}, expected);
      log.commit_checkpoint(0, index);
    }
    file_log.wait_until_durable(log.append_entry(0, {1, index + 1}, index, ""));
    ++index;
  }
  EXPECT_FALSE(std::filesystem::exists(directory.get_path() / "missing/data/log-000000000001"));
}

TEST(DataDirectoryTest, RemovesLargeUnreferencedCheckpointsAndPreservesTheirHardLinks) {
  const TemporaryDirectory directory;
  {
    FileLog file_log(directory.get_path(), kSettings);
    file_log.wait_until_durable(file_log.log.mark_intact(0));
  }
  const std::filesystem::path checkpoint = directory.write_file("checkpoint-000000000007", "");
  const std::filesystem::path linked_checkpoint =
      directory.write_file("checkpoint-000000000008", "");
  constexpr uint64_t kCheckpointSize = 100 << 20;
  resize_file(checkpoint, kCheckpointSize);
  resize_file(linked_checkpoint, kCheckpointSize);
  const TemporaryDirectory copy_directory;
  create_hard_link(linked_checkpoint, copy_directory.get_path() / "copy");
  FileLog file_log(directory.get_path(), kSettings);
  file_log.write_checkpoint(0, {}, StateStore());  // Follows the removal in its queue.
  EXPECT_FALSE(exists(checkpoint));
  EXPECT_FALSE(exists(linked_checkpoint));
  EXPECT_EQ(file_size(copy_directory.get_path() / "copy"), kCheckpointSize);
}

TEST(DataDirectoryTest, RefusesDirectoryInUse) {
  const TemporaryDirectory directory;
  const FileLog first(directory.get_path(), kSettings);
  EXPECT_THAT([&] { const FileLog second(directory.get_path(), kSettings); },
              ThrowsMessage<DiskError>(HasSubstr("in use by another process")));
}

TEST(DataDirectoryTest, RefusesRegularFile) {
  const TemporaryDirectory directory;
  EXPECT_THAT([&] { const FileLog file_log(directory.write_file("data", ""), kSettings); },
              ThrowsMessage<DiskError>(HasSubstr("Not a directory")));
}

TEST(DataDirectoryTest, FailedWriteStopsEventLoopBeforeAnyCompletion) {
  const TemporaryDirectory directory;
  std::filesystem::create_directory(directory.get_path() / "log-000000000001");
  FileLog file_log(directory.get_path(), kSettings);
  EXPECT_THAT([&] { file_log.wait_until_durable(file_log.log.mark_intact(0)); },
              ThrowsMessage<DiskError>(HasSubstr("log-000000000001: Is a directory")));
  EXPECT_EQ(file_log.log.get_durable_sequence(), 0);
}

// The first half of the entry is written, and the second fails with EFBIG.
TEST(DataDirectoryTest, FailedWriteIsNeverReportedAsDurable) {
  constexpr size_t kEntrySize = 1 << 20;
  const TemporaryDirectory directory;
  rlimit original_limit{};
  ASSERT_EQ(getrlimit(RLIMIT_FSIZE, &original_limit), 0);
  const auto original_handler = std::signal(SIGXFSZ, SIG_IGN);
  const absl::Cleanup restore_limit = [&] {
    setrlimit(RLIMIT_FSIZE, &original_limit);
    std::signal(SIGXFSZ, original_handler);
  };
  const rlimit limit{kEntrySize / 2, original_limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_FSIZE, &limit), 0);

  FileLog file_log(directory.get_path(), kSettings);
  const LogSequence sequence =
      file_log.log.append_entry(0, {1, 1}, 0, std::string(kEntrySize, 'x'));
  EXPECT_THAT([&] { file_log.wait_until_durable(sequence); },
              ThrowsMessage<DiskError>(HasSubstr("File too large")));
  EXPECT_LT(file_log.log.get_durable_sequence(), sequence);
}

}  // namespace
}  // namespace canopy
