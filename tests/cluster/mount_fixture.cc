#include "cluster/mount_fixture.h"

#include <sys/utsname.h>
#include <sys/wait.h>

#include <cstring>

namespace canopy {

struct stat read_attributes(const std::filesystem::path& path) {
  struct stat attributes {};
  check_system_call(lstat(path.c_str(), &attributes), path.native());
  return attributes;
}

void write_text(const FileDescriptor& file, std::string_view text) {
  check_system_call(write(file.get(), text.data(), text.size()), "write");
}

void write_text(const std::filesystem::path& path, std::string_view text) {
  write_text(open_file(path, O_WRONLY | O_CREAT | O_TRUNC), text);
}

std::string read_text(const FileDescriptor& file) {
  std::string text(4096, '\0');
  text.resize(check_system_call(pread(file.get(), text.data(), text.size(), 0), "pread"));
  return text;
}

Nanoseconds read_mtime_ns(const std::filesystem::path& path) {
  const timespec time = read_attributes(path).st_mtim;
  return time.tv_sec * kSecond + time.tv_nsec;
}

bool has_kernel_version(const char* version) {
  utsname system{};
  check_system_call(uname(&system), "uname");
  return strverscmp(system.release, version) >= 0;
}

void MountTest::SetUp() {
  if (!FileDescriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC)).is_open())
    GTEST_SKIP() << "cannot open /dev/fuse: " << std::strerror(errno);
  start_cluster(server_count);
  std::filesystem::create_directory(get_data_directory());
  first = add_mount("first");
  second = add_mount("second");
}

void MountTest::TearDown() {
  while (!mounts_.empty()) remove_mount(std::filesystem::path(mounts_.begin()->first));
  ClusterTest::TearDown();
}

Arguments MountTest::prepare_mount(const std::filesystem::path& mount_point,
                                   const Arguments& command_prefix) const {
  std::filesystem::create_directory(mount_point);
  Arguments command = command_prefix;
  command.insert(command.end(),
                 {"env", "CANOPY_CONFIG=" + get_client_configuration().string(), CANOPY_PROGRAM,
                  "mount", mount_point, "--foreground", "--data-directory", get_data_directory()});
  return command;
}

std::filesystem::path MountTest::add_mount(const std::string& name, const Arguments& options,
                                           const Arguments& command_prefix) {
  std::filesystem::path mount_point = get_scratch().get_path() / name;
  Arguments command = prepare_mount(mount_point, command_prefix);
  command.insert(command.end(), common_options.begin(), common_options.end());
  command.insert(command.end(), options.begin(), options.end());
  Subprocess& process = mounts_.try_emplace(mount_point, command).first->second;
  if (process.wait_for_error_text("mounted on")) return mount_point;
  throw std::runtime_error(testing::PrintToString(wait_for_mount_exit(mount_point)));
}

void MountTest::signal_mount(const std::filesystem::path& mount_point, int signal) const {
  const pid_t pid = mounts_.at(mount_point).get_pid();
  check_system_call(kill(pid, signal), "kill");
  if (signal != SIGSTOP) return;
  // Threads keep serving requests until the one that receives the signal has been scheduled.
  siginfo_t status{};
  check_system_call(waitid(P_PID, pid, &status, WSTOPPED | WEXITED | WNOWAIT), "waitid");
}

CommandResult MountTest::wait_for_mount_exit(const std::filesystem::path& mount_point) {
  CommandResult result = mounts_.extract(mount_point).mapped().wait_for_exit();
  expect_no_crash_report(result.errors);  // The exit code of a killed mount does not show it.
  return result;
}

void MountTest::remove_mount(const std::filesystem::path& mount_point) {
  signal_mount(mount_point, SIGCONT);
  const CommandResult unmount = Subprocess({"fusermount3", "-uz", mount_point}).wait_for_exit();
  EXPECT_EQ(unmount.exit_code, 0) << unmount;
  if (unmount.exit_code != 0) signal_mount(mount_point, SIGKILL);
  const CommandResult result = wait_for_mount_exit(mount_point);
  EXPECT_THAT(result.exit_code, testing::AnyOf(0, 128 + SIGKILL)) << result;
}

size_t MountTest::count_objects() const {
  size_t count = 0;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(get_data_directory()))
    count += entry.is_regular_file() && entry.path().filename() != "import.lock";
  return count;
}

std::string MountTest::run_script(const std::filesystem::path& directory,
                                  const std::string& script) {
  const CommandResult result =
      Subprocess({"env", "-C", directory, "LC_ALL=C", "bash", "-eo", "pipefail", "-c", script})
          .wait_for_exit();
  if (result.exit_code != 0) throw std::runtime_error(testing::PrintToString(result));
  return result.output;
}

}  // namespace canopy
