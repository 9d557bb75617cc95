// Mounts that lack descriptors or writable storage, and the memory of a mount.
#include <sys/mount.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

TEST_F(MountTest, ReturnsMemoryOfForgottenInodes) {
  if (geteuid() != 0 || kHasSanitizers) GTEST_SKIP() << "needs a remount, and jemalloc";
  const auto read_anonymous_kib = [&] {
    std::ifstream status(fmt::format("/proc/{}/status", get_mount_pid(first)));
    int64_t size_kib = 0;
    for (std::string field; status >> field && !(field == "RssAnon:" && status >> size_kib);)
      continue;
    return size_kib;
  };
  Arguments command{"fs", "create"};
  for (int index = 0; index < 40'000; ++index) command.push_back(fmt::format("/{}", index));
  check_canopy(command);
  const int64_t initial_kib = read_anonymous_kib();
  // Concurrent calls start many workers, each with its own cache of freed memory.
  run_script(first, "seq 0 39999 | xargs -P 64 -n 625 stat >/dev/null");
  const int64_t growth_kib = read_anonymous_kib() - initial_kib;
  ASSERT_GT(growth_kib, 10'000);
  // Like memory pressure, a remount evicts the unused dentries.
  check_canopy({"mount", first, "-o", "remount"});
  EXPECT_TRUE(wait_until([&] { return read_anonymous_kib() - initial_kib < growth_kib / 3; }))
      << read_anonymous_kib() - initial_kib << " KiB of " << growth_kib;
}

TEST_F(MountTest, ReconnectsAtDescriptorLimit) {
  run_script(second, "for index in {0..199}; do echo text > $index; done");
  const fs::path limited = add_mount("limited", {}, {"prlimit", "--nofile=200"});
  std::vector<FileDescriptor> files;
  int error = 0;
  while (error == 0) {
    const fs::path path = limited / std::to_string(files.size());
    const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    error = get_errno(descriptor);
    files.emplace_back(descriptor);
  }
  ASSERT_EQ(error, ENFILE);
  for (const ServerId server : {0, 1, 2}) restart_server(server);
  EXPECT_EQ(read_attributes(limited / "199").st_size, 5);
  files.clear();
  EXPECT_TRUE(wait_until([&] {
    return FileDescriptor(open((limited / "199").c_str(), O_RDONLY | O_CLOEXEC)).is_open();
  }));
}

TEST_F(MountTest, CommittedCreateSucceedsAtDescriptorLimit) {
  const fs::path limited = add_mount("limited", {}, {"prlimit", "--nofile=200"});
  std::vector<FileDescriptor> files;
  while (files.size() < 200)
    files.push_back(open_file(limited / std::to_string(files.size()), O_WRONLY | O_CREAT | O_EXCL));
  const FileDescriptor last_file = std::move(files.back());
  files.clear();
  ASSERT_TRUE(wait_until([&] { return pwrite(last_file.get(), "text", 4, 0) == 4; }));
  EXPECT_EQ(read_small_file(second / "199"), "text");
}

TEST_F(MountTest, MountWithReadOnlyStorageSettlesFileOfCrashedMount) {
  common_options = {"--session-timeout", "4"};
  const fs::path crashing = add_mount("crashing");
  const fs::path data = get_data_directory();
  if (mount(data.c_str(), data.c_str(), nullptr, MS_BIND, nullptr) < 0)
    GTEST_SKIP() << "cannot create a bind mount";
  EXPECT_EQ(mount(nullptr, data.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr), 0);
  add_mount("read-only", {"-o", "ro"});
  ASSERT_EQ(umount2(data.c_str(), MNT_DETACH), 0);  // That mount keeps its descriptor.
  remove_mount(first);
  remove_mount(second);
  const FileDescriptor file = open_file(crashing / "file", O_WRONLY | O_CREAT);
  ASSERT_EQ(lockf(file.get(), F_LOCK, 0), 0);  // The scan finds only registered files.
  write_text(file, "text");
  signal_mount(crashing, SIGKILL);
  EXPECT_TRUE(wait_until([&] {
    return nlohmann::json::parse(check_canopy({"fs", "stat", "--json", "/file"}))["size"] == 4;
  }));
}

TEST_F(MountTest, ReclaimsAlthoughOldestMountHasReadOnlyStorage) {
  const fs::path data = get_data_directory();
  if (mount(data.c_str(), data.c_str(), nullptr, MS_BIND, nullptr) < 0)
    GTEST_SKIP() << "cannot create a bind mount";
  EXPECT_EQ(mount(nullptr, data.c_str(), nullptr, MS_REMOUNT | MS_BIND | MS_RDONLY, nullptr), 0);
  common_options = {"--session-timeout", "8"};
  add_mount("read-only", {"-o", "ro"});
  ASSERT_EQ(umount2(data.c_str(), MNT_DETACH), 0);  // That mount keeps its descriptor.
  remove_mount(first);
  remove_mount(second);
  const fs::path file = add_mount("writable") / "file";
  write_text(file, "text");
  ASSERT_EQ(count_objects(), 1);
  fs::remove(file);
  EXPECT_TRUE(wait_until([&] { return count_objects() == 0; }));
}

}  // namespace
}  // namespace canopy
