// The commits that the calls of common programs cost. See journal/mount-commits.md.
#include "client/client_runtime.h"
#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

struct stat read_descriptor_attributes(const FileDescriptor& file) {
  struct stat attributes {};
  EXPECT_EQ(fstat(file.get(), &attributes), 0);
  return attributes;
}

TEST_F(MountTest, FileCostsTheFewestCommits) {
  const auto configuration = load_client_configuration(get_client_configuration());
  ClientRuntime runtime(configuration, TlsContext(configuration.tls));
  BlockingClient client(runtime.get_core(), runtime.get_clock(),
                        std::bind_front(&ClientRuntime::run_until, &runtime));
  const auto count_commits = [&] {
    uint64_t count = 0;
    for (const ShardStatus& status : client.call_all_shards(GetShardStatus{}))
      count += status.counters.mutation_count;
    return count;
  };
  // Sessions, a file that stays open during a periodic task, and the reclaimer add a few.
  const auto expect_cost = [&](const char* name, uint64_t expected_count, const auto& call) {
    constexpr uint64_t kFileCount = 64;
    const uint64_t initial_count = count_commits();
    for (uint64_t index = 0; index < kFileCount; ++index) call(first / std::to_string(index));
    EXPECT_EQ((count_commits() - initial_count) / kFileCount, expected_count) << name;
  };
  const auto create_file = [](const fs::path& path) {
    FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL);
    write_text(file, "data");
    return file;
  };
  expect_cost("write", 2, create_file);
  expect_cost("read", 0, [](const fs::path& path) { EXPECT_EQ(read_small_file(path), "data"); });
  expect_cost("append", 2,
              [](const fs::path& path) { write_text(open_file(path, O_WRONLY | O_APPEND), "x"); });
  expect_cost("overwrite", 3,
              [](const fs::path& path) { write_text(open_file(path, O_WRONLY | O_TRUNC), "x"); });
  expect_cost("git", 2, [&](fs::path path) {
    EXPECT_EQ(read_descriptor_attributes(create_file(path += ".git")).st_size, 4);
  });
  expect_cost("cp -a", 3, [&](fs::path path) {
    const FileDescriptor file = create_file(path += ".cp");
    EXPECT_EQ(futimens(file.get(), nullptr), 0);
    EXPECT_EQ(fchmod(file.get(), 0444), 0);
  });
  expect_cost("rm", 1, [](const fs::path& path) { EXPECT_TRUE(fs::remove(path)); });
}

TEST_F(MountTest, ChmodWithoutEffectRaisesACtimeThatWasReturned) {
  const FileDescriptor file = open_file(first / "file", O_WRONLY | O_CREAT);
  const auto get_ctime = [](const struct stat& attributes) {
    return std::pair(attributes.st_ctim.tv_sec, attributes.st_ctim.tv_nsec);
  };
  for (int round = 0; round < 20; ++round) {
    struct stat previous = read_descriptor_attributes(file);
    if (round % 2 == 1) {
      ASSERT_EQ(fchmod(file.get(), 0600 + round % 8), 0);
      ASSERT_EQ(stat((first / "file").c_str(), &previous), 0);
    }
    ASSERT_EQ(fchmod(file.get(), previous.st_mode), 0);
    EXPECT_GT(get_ctime(read_descriptor_attributes(file)), get_ctime(previous));
  }
}

}  // namespace
}  // namespace canopy
