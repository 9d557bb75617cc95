// What one mount has done, the next call on another mount sees.
#include <sys/mman.h>

#include <future>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

TEST_F(MountTest, PolledNameAppearsWithItsFinalSize) {
  for (int index = 1; index <= 50; ++index) {
    const std::string name = std::to_string(index);
    ASSERT_FALSE(fs::exists(first / name));
    write_text(second / name, std::string(index, 'x'));
    ASSERT_EQ(read_attributes(first / name).st_size, index);
    ASSERT_EQ(read_small_file(first / name), std::string(index, 'x'));
    write_text(second / name, std::string(index, 'y'));
    ASSERT_EQ(read_small_file(first / name), std::string(index, 'y'));
  }
}

// The simulation repeats this with skewed clocks.
TEST_F(MountTest, OutputIsNewerThanItsInputOnAnotherOwner) {
  fs::create_directory(first / "outputs");
  check_canopy({"subtree", "move", "/outputs", "--to", "1"});
  for (int round = 0; round < 20; ++round) {
    write_text(first / "input", "reads");
    write_text(second / "outputs/file", read_small_file(second / "input"));
    ASSERT_GT(read_mtime_ns(first / "outputs/file"), read_mtime_ns(first / "input"));
  }
}

TEST_F(MountTest, RenamedAncestorChangesPathsButNotDescriptors) {
  fs::create_directories(first / "old/inner");
  write_text(first / "old/inner/file", "data");
  const FileDescriptor inner = open_file(first / "old/inner", O_RDONLY);
  fs::rename(second / "old", second / "new");

  EXPECT_EQ(get_errno(open((first / "old/inner").c_str(), O_PATH)), ENOENT);
  struct stat attributes {};
  EXPECT_EQ(get_errno(fstat(inner.get(), &attributes)), 0);
  EXPECT_EQ(get_errno(mkdirat(inner.get(), "made", 0755)), 0);
  EXPECT_FALSE(fs::exists(first / "old/inner/file"));
  EXPECT_TRUE(fs::exists(second / "new/inner/made"));
  EXPECT_EQ(run_script(first / "new/inner",
                       fmt::format("mv {0}/new {0}/newer; cat file; ls ..", second.native())),
            "datainner\n");
}

TEST_F(MountTest, SeesDirectoryThatWasReplacedByAnotherType) {
  fs::create_directory(first / "name");
  fs::remove(second / "name");
  fs::create_symlink("target", second / "name");
  EXPECT_EQ(fs::read_symlink(first / "name"), "target");
  fs::create_directory(first / "target");
  fs::remove(second / "target");
  write_text(first / "name", "data");
  EXPECT_EQ(read_small_file(second / "target"), "data");
}

TEST_F(MountTest, DirectoryTimesIncludeRemoteChangesToEntries) {
  fs::create_directories(first / "project/outputs");
  check_canopy({"subtree", "move", "/project/outputs", "--to", "1"});
  const FileDescriptor directory = open_file(first / "project/outputs", O_RDONLY);
  for (const std::string name : {"one", "two", "three"}) {
    const Nanoseconds previous_ns = read_mtime_ns(first / "project/outputs");
    write_text(second / "project/outputs" / name, "");
    EXPECT_GT(read_mtime_ns(first / "project/outputs"), previous_ns);
    struct stat attributes {};
    ASSERT_EQ(fstat(directory.get(), &attributes), 0);
    EXPECT_EQ(attributes.st_mtim.tv_nsec, read_mtime_ns(second / "project/outputs") % kSecond);
  }
}

TEST_F(MountTest, LookupOfUnsynchronizedStatDoesNotAnswerLaterCall) {
  const FileDescriptor file = open_file(first / "file", O_RDWR | O_CREAT);
  for (const mode_t mode : {0640, 0604, 0644}) {
    struct statx cached {};
    ASSERT_EQ(statx(AT_FDCWD, (first / "file").c_str(), AT_STATX_DONT_SYNC, STATX_MODE, &cached),
              0);
    ASSERT_EQ(chmod((second / "file").c_str(), mode), 0);
    struct stat attributes {};
    ASSERT_EQ(fstat(file.get(), &attributes), 0);
    EXPECT_EQ(attributes.st_mode, S_IFREG | mode);
  }
}

TEST_F(MountTest, LookupOfRenameAcrossMountsDoesNotAnswerLaterCall) {
  fs::create_directory(first / "outputs");
  const FileDescriptor directory = open_file(first / "outputs", O_RDONLY);
  for (int round = 0; round < 5; ++round) {
    write_text(first / "outputs/file", "");
    ASSERT_EQ(get_errno(rename((first / "outputs/file").c_str(), (second / "new").c_str())), EXDEV);
    fs::remove(second / "outputs/file");
    EXPECT_EQ(get_errno(openat(directory.get(), "file", O_PATH)), ENOENT);
  }
}

// Both calls have the same registers, because they use the same buffers.
TEST_F(MountTest, LookupOfRenameAcrossMountsDoesNotAnswerRenameToAnotherDestination) {
  fs::create_directory(first / "outputs");
  const std::string source = first / "outputs/file";
  std::string destination;
  destination.reserve(PATH_MAX);
  const auto rename_source = [&](const fs::path& path) {
    destination.assign(path.c_str());
    return get_errno(static_cast<int>(
        syscall(SYS_renameat2, AT_FDCWD, source.c_str(), AT_FDCWD, destination.c_str(), 0L, 0L)));
  };
  ASSERT_EQ(rename_source(second / "outputs/file"), EXDEV);
  write_text(second / "outputs/file", "");
  EXPECT_EQ(rename_source(first / "renamed"), 0);
}

TEST_F(MountTest, AccessSeesRemoteChangeOfMode) {
  write_text(first / "program", "");
  EXPECT_EQ(get_errno(access((first / "program").c_str(), X_OK)), EACCES);
  ASSERT_EQ(chmod((second / "program").c_str(), 0700), 0);
  EXPECT_EQ(get_errno(access((first / "program").c_str(), X_OK)), 0);
}

TEST_F(MountTest, DescriptorsSeeRemoteChanges) {
  write_text(second / "log", "one");
  for (const int flags : {O_RDONLY, O_PATH}) {
    const FileDescriptor file = open_file(first / "log", flags);
    const mode_t mode = flags == O_PATH ? 0640 : 0604;
    ASSERT_EQ(chmod((second / "log").c_str(), mode), 0);
    struct stat attributes {};
    ASSERT_EQ(fstat(file.get(), &attributes), 0);
    EXPECT_EQ(attributes.st_mode, S_IFREG | mode);
  }
  const FileDescriptor reader = open_file(first / "log", O_RDONLY);
  EXPECT_EQ(read_text(reader), "one");
  write_text(open_file(second / "log", O_WRONLY | O_APPEND), "two");
  EXPECT_EQ(read_text(reader), "onetwo");
  const FileDescriptor unread = open_file(first / "new", O_RDONLY | O_CREAT);
  write_text(second / "new", "three");
  EXPECT_EQ(read_text(unread), "three");
}

TEST_F(MountTest, ConcurrentAppendsLoseNothing) {
  const auto append_records = [](const fs::path& path, char letter) {
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_APPEND);
    for (int count = 0; count < 200; ++count) write_text(file, std::string(1000, letter));
  };
  auto other = std::async(std::launch::async, append_records, second / "log", 'b');
  append_records(first / "log", 'a');
  other.get();
  const std::string log = read_small_file(first / "log");
  ASSERT_EQ(log.size(), 400'000);
  for (size_t offset = 0; offset < log.size(); offset += 1000)
    ASSERT_EQ(log.substr(offset, 1000), std::string(1000, log[offset]));
}

TEST_F(MountTest, TruncatesAndWritesThroughSharedMapping) {
  write_text(first / "file", "abcdef");
  fs::resize_file(second / "file", 2);
  fs::resize_file(first / "file", 4);
  {
    const FileDescriptor file = open_file(second / "file", O_RDWR);
    void* mapping = mmap(nullptr, 4, PROT_WRITE, MAP_SHARED, file.get(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    static_cast<char*>(mapping)[3] = 'z';
    ASSERT_EQ(munmap(mapping, 4), 0);
  }
  EXPECT_EQ(read_small_file(first / "file"), std::string("ab\0z", 4));
}

TEST_F(MountTest, WriteToPrivateMappingLeavesFileUnchanged) {
  write_text(first / "file", "abcd");
  const FileDescriptor file = open_file(second / "file", O_RDONLY);
  void* mapping = mmap(nullptr, 4, PROT_READ | PROT_WRITE, MAP_PRIVATE, file.get(), 0);
  ASSERT_NE(mapping, MAP_FAILED);
  static_cast<char*>(mapping)[3] = 'z';
  EXPECT_EQ(std::string(static_cast<char*>(mapping), 4), "abcz");
  ASSERT_EQ(munmap(mapping, 4), 0);
  EXPECT_EQ(read_small_file(first / "file"), "abcd");
}

TEST_F(MountTest, InodeNumberSurvivesRenameToAnotherOwnerAndFailover) {
  fs::create_directory(first / "remote");
  check_canopy({"subtree", "move", "/remote", "--to", "1"});
  write_text(first / "file", "data");
  const ino_t inode_number = read_attributes(first / "file").st_ino;
  fs::rename(first / "file", first / "remote/file");
  const uint64_t epoch = kill_primary(1);
  EXPECT_EQ(read_attributes(second / "remote/file").st_ino, inode_number);
  EXPECT_TRUE(wait_for_later_epoch(1, epoch));
  EXPECT_EQ(read_small_file(second / "remote/file"), "data");
}

TEST_F(MountTest, ListsEachEntryOnceWhileEntriesAreRemoved) {
  constexpr size_t kFileCount = 1500;
  run_script(first, fmt::format("mkdir wide; cd wide; seq {} | xargs touch", kFileCount));
  std::set<std::string> names;
  for (const auto& entry : fs::directory_iterator(first / "wide")) {
    ASSERT_TRUE(names.insert(entry.path().filename()).second);
    ASSERT_TRUE(fs::remove(second / "wide" / entry.path().filename()));
    if (names.size() == 100) check_canopy({"subtree", "move", "/wide", "--to", "2"});
  }
  EXPECT_EQ(names.size(), kFileCount);
  EXPECT_TRUE(fs::remove(first / "wide"));
}

}  // namespace
}  // namespace canopy
