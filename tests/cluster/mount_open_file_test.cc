// Opens and changes of files that meet a lease, a running program, a removal or a signal.
#include <sys/file.h>
#include <sys/xattr.h>

#include <thread>

#include "canopy/client.h"
#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

using MountOpenFileTest = MountTest;

// Another mount takes such a lease to detect mappings.
TEST_F(MountOpenFileTest, NonblockingOpenWaitsForLeaseOnObject) {
  write_text(second / "file", "text");
  const auto entry =
      std::find_if(fs::recursive_directory_iterator(get_data_directory()), {},
                   [](const fs::directory_entry& found) {
                     return found.is_regular_file() && found.path().filename() != "import.lock";
                   });
  const FileDescriptor object = open_file(entry->path(), O_RDONLY);
  ASSERT_EQ(fcntl(object.get(), F_SETSIG, SIGURG), 0);
  ASSERT_TRUE(wait_until([&] { return fcntl(object.get(), F_SETLEASE, F_RDLCK) == 0; }));
  const std::jthread holder([&](const std::stop_token& stop) {
    while (!stop.stop_requested() && fcntl(object.get(), F_GETLEASE) == F_RDLCK)
      std::this_thread::sleep_for(1ms);
    fcntl(object.get(), F_SETLEASE, F_UNLCK);
  });
  EXPECT_NO_THROW(open_file(first / "file", O_WRONLY | O_NONBLOCK));
}

TEST_F(MountOpenFileTest, RefusedTruncatingOpenKeepsContents) {
  fs::copy_file("/bin/sleep", first / "sleep");
  const Subprocess program({first / "sleep", "600"});
  ASSERT_TRUE(wait_until([&] {
    return fs::read_symlink(fmt::format("/proc/{}/exe", program.get_pid())).filename() == "sleep";
  }));
  EXPECT_EQ(get_errno(open((first / "sleep").c_str(), O_RDONLY | O_TRUNC | O_CLOEXEC)), ETXTBSY);
  EXPECT_EQ(fs::file_size(second / "sleep"), fs::file_size("/bin/sleep"));
}

TEST_F(MountOpenFileTest, UnwrittenFileOutlivesItsRemovalOnTheSameMount) {
  for (const bool is_replaced : {false, true}) {
    check_canopy({"fs", "create", "/lock"});
    const FileDescriptor file = open_file(first / "lock", O_RDONLY);
    if (is_replaced) {
      write_text(first / "new", "text");
      fs::rename(first / "new", first / "lock");
    } else {
      fs::remove(first / "lock");
    }
    EXPECT_EQ(flock(file.get(), LOCK_EX), 0);
    EXPECT_EQ(read_text(file), "");
  }
}

TEST_F(MountOpenFileTest, UnwrittenFileOutlivesItsRemovalOnAnotherMount) {
  int error = 0;
  // The periodic registration can precede a removal.
  for (int round = 0; round < 20 && error == 0; ++round) {
    check_canopy({"fs", "create", "/lock"});
    const FileDescriptor file = open_file(first / "lock", O_RDONLY);
    fs::remove(second / "lock");
    error = get_errno(flock(file.get(), LOCK_EX));
  }
  EXPECT_EQ(error, 0);
}

TEST_F(MountOpenFileTest, OpenSucceedsWhileLibraryReplacesUnwrittenFile) {
  check_canopy({"fs", "create", "/marker"});
  ClusterConnection connection(get_client_configuration());
  const auto replace_marker = [&](const std::stop_token& stop, const std::string& temporary_path) {
    Client client = connection.make_client();
    while (!stop.stop_requested()) {
      EXPECT_EQ(client.create_file(temporary_path).error, 0);
      EXPECT_EQ(client.rename_entry(temporary_path, "/marker").error, 0);
    }
  };
  std::vector<std::jthread> replacers(4);
  for (size_t index = 0; index < replacers.size(); ++index)
    replacers[index] = std::jthread(replace_marker, fmt::format("/temporary{}", index));
  for (int count = 0; count < 200; ++count) ASSERT_NO_THROW(open_file(first / "marker", O_RDONLY));
}

TEST_F(MountOpenFileTest, LibraryTruncatesUnwrittenFileAfterUnlinkWhileOpen) {
  check_canopy({"fs", "create", "/file"});
  fs::create_hard_link(first / "file", first / "link");
  {
    const FileDescriptor file = open_file(first / "file", O_RDONLY);
    fs::remove(first / "link");
  }
  check_canopy({"fs", "truncate", "--size", "5", "/file"});
  EXPECT_EQ(read_small_file(first / "file"), std::string(5, 0));
}

TEST_F(MountOpenFileTest, StopSignalDoesNotFailWriteThatWaitsForTheLease) {
  const fs::path waiting = add_mount("waiting", {"--session-timeout", "2"});
  const fs::path trigger = get_scratch().get_path() / "trigger";
  ASSERT_EQ(mkfifo(trigger.c_str(), S_IRWXU), 0);
  // Unlike cat, sed does not repeat an interrupted write.
  Subprocess writer({"sh", "-c", R"(exec sed -u s/a/b/ > "$0" < "$1")", waiting / "log", trigger});
  FileDescriptor input = open_file(trigger, O_WRONLY);
  write_text(input, "a\n");
  ASSERT_TRUE(wait_until([&] { return read_small_file(first / "log") == "b\n"; }));
  stop_cluster();
  std::this_thread::sleep_for(1s);  // The lease.
  write_text(input, "a\n");
  input = {};
  for (int count = 0; count < 12; ++count) {
    std::this_thread::sleep_for(500ms);
    kill(writer.get_pid(), count % 2 == 0 ? SIGSTOP : SIGCONT);
  }
  start_cluster(3);
  EXPECT_EQ(writer.wait_for_exit().exit_code, 0);
  EXPECT_EQ(read_small_file(first / "log"), "b\nb\n");
}

TEST_F(MountOpenFileTest, OfdQueryWithoutTypeFindsOwnLock) {
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "requires Linux 6.6";
  const FileDescriptor file = open_file(first / "file", O_RDWR | O_CREAT);
  const struct flock lock { .l_type = F_WRLCK, .l_start = 5, .l_len = 2 };
  ASSERT_EQ(fcntl(file.get(), F_OFD_SETLK, &lock), 0);
  const auto query_type = [](const FileDescriptor& description, off_t offset) {
    struct flock query {
      .l_type = F_UNLCK, .l_start = offset, .l_len = 1
    };
    check_system_call(fcntl(description.get(), F_OFD_GETLK, &query), "F_OFD_GETLK");
    return query.l_type;
  };
  EXPECT_EQ(query_type(file, 6), F_WRLCK);
  EXPECT_EQ(query_type(file, 7), F_UNLCK);
  EXPECT_EQ(query_type(open_file(first / "file", O_RDWR), 6), F_UNLCK);
}

TEST_F(MountOpenFileTest, RenamedInodeHasItsCurrentMaskAndDefaultAcl) {
  const auto read_xattr = [](const fs::path& path, const char* name) {
    std::string value(256, '\0');
    value.resize(check_system_call(getxattr(path.c_str(), name, value.data(), value.size()), name));
    return value;
  };
  run_script(
      second,
      "touch file; mkdir directory; setfacl -m u:4001:rw file; setfacl -dm u:4001:rw directory");
  for (const auto& [name, xattr, change] :
       {std::tuple("file", "system.posix_acl_access", "chmod 700"),
        std::tuple("directory", "system.posix_acl_default", "setfacl -dm u:4002:r")}) {
    const std::string previous = read_xattr(first / name, xattr);
    const std::string new_name = fmt::format("{}.new", name);
    run_script(second, fmt::format("{0} {1}; mv {1} {2}", change, name, new_name));
    EXPECT_NE(read_xattr(first / new_name, xattr), previous) << name;
  }
}

}  // namespace
}  // namespace canopy
