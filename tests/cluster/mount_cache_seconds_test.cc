// What `--cache-seconds` caches, and what stays exact while no timeout expires.
#include <sys/file.h>

#include <future>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountCacheSecondsTest : public MountTest {
 protected:
  void SetUp() override {
    common_options = {"--cache-seconds", "3600"};
    MountTest::SetUp();
  }
  // A file with a recent mtime is not cached.
  void set_old_mtime(const fs::path& name) const {
    fs::last_write_time(second / name, fs::file_time_type::clock::now() - std::chrono::hours(1));
  }
  // Makes the kernel cache the name, attributes and pages of `path`, and keeps them from eviction.
  FileDescriptor cache_file(const fs::path& path) const {
    set_old_mtime(path.filename());
    read_small_file(path);
    read_attributes(path);
    return open_file(path, O_PATH);
  }
};

TEST_F(MountCacheSecondsTest, StatOfCachedFileNeedsNoMount) {
  run_script(second, "mkdir -p a/b; printf 123 > a/b/file; touch -d yesterday a/b/file");
  run_script(first, "ls a/b; stat a/b a .");
  const FileDescriptor cached = open_file(first / "a/b/file", O_PATH);  // Pins the dentries.
  signal_mount(first, SIGSTOP);
  auto size =
      std::async(std::launch::async, [&] { return read_attributes(first / "a/b/file").st_size; });
  const bool has_returned = size.wait_for(std::chrono::seconds(20)) == std::future_status::ready;
  signal_mount(first, SIGCONT);
  EXPECT_TRUE(has_returned);
  EXPECT_EQ(size.get(), 3);
}

TEST_F(MountCacheSecondsTest, NamesAndAttributesExpire) {
  common_options = {"--cache-seconds", "1"};
  const fs::path third = add_mount("third");
  run_script(first, "touch -d yesterday changed removed; chmod 644 changed");
  run_script(third, "ls -l");
  run_script(first, "chmod 600 changed; rm removed");
  EXPECT_TRUE(wait_until([&] {
    return (read_attributes(third / "changed").st_mode & ACCESSPERMS) == 0600 &&
           !fs::exists(third / "removed");
  }));
}

TEST_F(MountCacheSecondsTest, OpenShowsClosedWrites) {
  write_text(second / "file", "initial");
  for (const char* text : {"changed", "longer contents", "short", "", "again"}) {
    const FileDescriptor cached = cache_file(first / "file");
    const FileDescriptor earlier = open_file(first / "file", O_RDONLY);
    write_text(second / "file", text);
    set_old_mtime("file");
    const FileDescriptor file = open_file(first / "file", O_RDONLY);
    EXPECT_EQ(lseek(file.get(), 0, SEEK_END), std::ssize(std::string_view(text)));
    EXPECT_EQ(read_small_file(first / "file"), text);
  }
  const FileDescriptor cached = cache_file(first / "file");
  write_text(second / "file", "later");
  set_old_mtime("file");
  EXPECT_EQ(read_small_file(first / "file"), "later");
}

TEST_F(MountCacheSecondsTest, OpenFollowsReplacementAndRemoval) {
  write_text(second / "file", "old");
  const FileDescriptor replaced = cache_file(first / "file");
  run_script(second, "mv file former; printf new > file");
  run_script(first, "printf er >> file");
  EXPECT_EQ(run_script(second, "cat former file"), "oldnewer");
  const FileDescriptor removed = cache_file(first / "file");
  fs::remove(second / "file");
  EXPECT_EQ(get_errno(open((first / "file").c_str(), O_RDONLY | O_CLOEXEC)), ENOENT);
  // The refusal above must not exempt this open.
  const FileDescriptor other = cache_file(first / "former");
  run_script(second, "mv former file; printf last > former");
  EXPECT_EQ(read_small_file(first / "former"), "last");
}

TEST_F(MountCacheSecondsTest, OpenOfFormerNameKeepsFileWhoseNewNameIsCached) {
  write_text(second / "result", "first");
  const FileDescriptor cached = cache_file(first / "result");
  fs::rename(second / "result", second / "result.1");
  read_attributes(first / "result.1");
  write_text(first / "result", "second");
  EXPECT_EQ(run_script(second, "cat result.1 result"), "firstsecond");
  EXPECT_EQ(read_small_file(first / "result.1"), "first");
}

TEST_F(MountCacheSecondsTest, FailedOpenDoesNotExemptAnIdenticalOne) {
  const std::string path = first / "log";
  const auto open_log = [&] { return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)); };
  for (int round = 0; round < 2; ++round) {
    write_text(second / "log", "old");
    set_old_mtime("log");
    run_script(first, "stat log");
    run_script(second, round == 0 ? "rm log" : "mv log log.1; printf new > log");
    const FileDescriptor file = open_log();
    ASSERT_EQ(file.is_open(), round == 1);
    EXPECT_EQ(file.is_open() ? read_text(file) : "new", "new");
  }
}

TEST_F(MountCacheSecondsTest, EachCachedLinkCanBeOpened) {
  run_script(second, "printf text > file; ln file link; touch -d yesterday file");
  EXPECT_EQ(run_script(first, "cat file link file link"), "texttexttexttext");
  run_script(second, "rm file; printf new > file");
  EXPECT_EQ(run_script(first, "cat link file"), "textnew");
}

TEST_F(MountCacheSecondsTest, DescriptorOfRenamedFileCanBeReopened) {
  write_text(second / "file", "text");
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  fs::rename(second / "file", second / "renamed");
  EXPECT_EQ(read_small_file(fmt::format("/proc/self/fd/{}", file.get())), "text");
}

TEST_F(MountCacheSecondsTest, CreationIgnoresCachedNames) {
  run_script(second, "touch lock; mkdir directory");
  const FileDescriptor cached = cache_file(first / "lock");
  ASSERT_TRUE(fs::is_directory(first / "directory"));
  ASSERT_FALSE(fs::exists(first / "absent"));
  run_script(second, "rm lock; rmdir directory; mkdir directory; touch absent");
  EXPECT_TRUE(fs::exists(first / "absent"));
  open_file(first / "lock", O_WRONLY | O_CREAT | O_EXCL);
  EXPECT_EQ(get_errno(open((second / "lock").c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600)), EEXIST);
  write_text(first / "directory/file", "text");
  EXPECT_EQ(read_small_file(second / "directory/file"), "text");
  for (const char* creation : {"mkdir", "mkfifo", "ln -s target", "ln lock"}) {
    run_script(second, "rm -r directory; mkdir directory");
    run_script(first, fmt::format("{} directory/name", creation));
    EXPECT_EQ(run_script(second, "ls directory"), "name\n") << creation;
  }
}

TEST_F(MountCacheSecondsTest, RenameOntoNewNameOfCachedSourceIsSent) {
  write_text(second / "source", "old");
  const FileDescriptor cached = cache_file(first / "source");
  run_script(second, "mv source destination; printf new > source");
  read_attributes(first / "destination");
  fs::rename(first / "source", first / "destination");
  EXPECT_EQ(run_script(second, "ls; cat destination"), "destination\nnew");
  EXPECT_EQ(read_small_file(first / "destination"), "new");
}

TEST_F(MountCacheSecondsTest, RenameOntoLinkOfCachedSourceIsSent) {
  if (geteuid() != 0) GTEST_SKIP() << "the mount must be able to trace its caller";
  write_text(second / "source", "old");
  const FileDescriptor cached = cache_file(first / "source");
  run_script(second, "ln source destination; mv source other; printf new > source");
  read_attributes(first / "destination");
  fs::rename(first / "source", first / "destination");
  EXPECT_EQ(run_script(second, "ls; cat destination other"), "destination\nother\nnewold");
  EXPECT_EQ(read_small_file(first / "destination"), "new");
}

TEST_F(MountCacheSecondsTest, RenameOfTwoLinksOfOneFileChangesNothing) {
  write_text(second / "source", "text");
  const FileDescriptor cached = cache_file(first / "source");
  fs::create_hard_link(first / "source", first / "destination");
  fs::rename(first / "source", first / "destination");
  EXPECT_EQ(run_script(first, "chmod 600 source; stat -c '%h %a' source destination"),
            "2 600\n2 600\n");
}

TEST_F(MountCacheSecondsTest, UntraceableRenameOntoNewNameOfCachedSourceIsSent) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const fs::path untraced = add_mount("untraced", {}, {"setpriv", "--bounding-set", "-sys_ptrace"});
  write_text(second / "source", "old");
  const FileDescriptor cached = cache_file(untraced / "source");
  run_script(second, "mv source destination; printf new > source");
  fs::rename(untraced / "source", untraced / "destination");
  const std::string contents = run_script(second, "cat destination");
  EXPECT_KNOWN_BUG(EXPECT_EQ(contents, "new"));
}

TEST_F(MountCacheSecondsTest, LockShowsWritesOfFormerHolder) {
  write_text(second / "file", "old");
  set_old_mtime("file");
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  ASSERT_EQ(read_text(file), "old");
  ASSERT_EQ(read_attributes(first / "file").st_size, 3);
  run_script(second, "flock file -c 'printf longer > file'");
  ASSERT_EQ(get_errno(flock(file.get(), LOCK_SH)), 0);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 6);
  EXPECT_EQ(read_small_file(first / "file"), "longer");
}

TEST_F(MountCacheSecondsTest, FileWithWriterIsNotCached) {
  const FileDescriptor writer = open_file(second / "file", O_RDWR | O_CREAT);
  write_text(writer, "old");
  set_old_mtime("file");  // The first settlement ends the registration until the next write.
  write_text(writer, "er");
  set_old_mtime("file");
  ASSERT_EQ(read_attributes(first / "file").st_size, 5);
  const FileDescriptor reader = open_file(first / "file", O_RDONLY);
  std::string text(8, '\0');
  ASSERT_EQ(pread(reader.get(), text.data(), text.size(), 0), 5);
  ASSERT_EQ(pwrite(writer.get(), "longer", 6, 0), 6);
  EXPECT_EQ(read_attributes(first / "file").st_size, 6);
  ASSERT_EQ(pread(reader.get(), text.data(), text.size(), 0), 6);
  EXPECT_EQ(text.substr(0, 6), "longer");
}

TEST_F(MountCacheSecondsTest, FileWithRecentMtimeIsNotCached) {
  run_script(second, "touch -d tomorrow file");
  ASSERT_EQ(read_attributes(first / "file").st_size, 0);
  write_text(second / "file", "text");
  EXPECT_EQ(read_attributes(first / "file").st_size, 4);
  run_script(second, "touch -d tomorrow journal");
  ASSERT_TRUE(fs::exists(first / "journal"));
  fs::remove(second / "journal");
  EXPECT_FALSE(fs::exists(first / "journal"));
}

TEST_F(MountCacheSecondsTest, AppendsIgnoreCachedSize) {
  write_text(first / "log", "");
  for (int round = 0; round < 3; ++round) {
    const std::array cached{cache_file(first / "log"), cache_file(second / "log")};
    run_script(first, "printf a >> log");
    run_script(second, "printf b >> log");
  }
  EXPECT_EQ(read_small_file(first / "log"), "ababab");
}

TEST_F(MountCacheSecondsTest, OwnChangesShowAtOnce) {
  run_script(
      first,
      "mkdir directory; printf 1 > directory/file; touch -d yesterday directory/file; ls -lR");
  const FileDescriptor reader = open_file(first / "directory/file", O_RDONLY);
  for (const char* change : {"ln file link", "mv link renamed", "rm renamed", "touch other"}) {
    const Nanoseconds previous_ns = read_mtime_ns(first / "directory");
    run_script(first / "directory", fmt::format("cat file; {}; cat file", change));
    EXPECT_GT(read_mtime_ns(first / "directory"), previous_ns) << change;
  }
  EXPECT_EQ(run_script(first / "directory", R"(
                ln file link; cat file; stat -c %h file; rm link; stat -c %h file
                printf 2 >> file; stat -c %s file; truncate -s 1 file; stat -c %s file
                chmod 600 file; stat -c %a file)"),
            "12\n1\n2\n1\n600\n");
}

// The kernel fetches one page of the cluster in several requests.
TEST_F(MountCacheSecondsTest, ListingCachesNoRemovedName) {
  constexpr int kFileCount = 400;
  run_script(first, fmt::format("seq -f %0200g {} | xargs touch -d yesterday", kFileCount));
  fs::directory_iterator listing(first);
  run_script(first, "rm 0*");
  int listed_count = 0;
  for (const fs::directory_entry& entry : listing) {
    EXPECT_FALSE(fs::exists(entry.path())) << entry.path();
    ++listed_count;
  }
  EXPECT_GT(listed_count, 0);
}

TEST_F(MountCacheSecondsTest, SquashedRootCannotUseAnotherUsersNames) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can act as other users";
  fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
  run_script(first,
             "mkdir -m 700 private; touch -d yesterday private/file; chown -R 1000:1000 private");
  const fs::path third =
      add_mount("third", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  run_script(third, "setpriv --reuid 1000 --regid 1000 --clear-groups ls -l private private/file");
  EXPECT_EQ(get_errno(access((third / "private/file").c_str(), F_OK)), EACCES);
}

}  // namespace
}  // namespace canopy
