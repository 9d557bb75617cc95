// Tests of two FUSE mounts of one local cluster.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <map>

#include "cluster/cluster_fixture.h"
#include "io/files.h"

namespace canopy {

// 0, or the errno of the system call that returned `result`.
inline int get_errno(ssize_t result) { return result < 0 ? errno : 0; }
// These throw std::system_error.
struct stat read_attributes(const std::filesystem::path& path);
void write_text(const FileDescriptor& file, std::string_view text);
void write_text(const std::filesystem::path& path, std::string_view text);
std::string read_text(const FileDescriptor& file);
Nanoseconds read_mtime_ns(const std::filesystem::path& path);
// Whether Linux is at least as new as `version`.
bool has_kernel_version(const char* version);

// Skips the test if /dev/fuse is unusable.
class MountTest : public ClusterTest {
 protected:
  void SetUp() override;
  void TearDown() override;

  // Creates `mount_point`, and returns the command that mounts on it in the foreground.
  Arguments prepare_mount(const std::filesystem::path& mount_point,
                          const Arguments& command_prefix) const;
  // Mounts on a subdirectory of the scratch directory. `command_prefix` must exec its arguments.
  std::filesystem::path add_mount(const std::string& name, const Arguments& options = {},
                                  const Arguments& command_prefix = {});
  pid_t get_mount_pid(const std::filesystem::path& mount_point) const {
    return mounts_.at(mount_point).get_pid();
  }
  void signal_mount(const std::filesystem::path& mount_point, int signal) const;
  CommandResult wait_for_mount_exit(const std::filesystem::path& mount_point);
  void remove_mount(const std::filesystem::path& mount_point);
  std::filesystem::path get_data_directory() const { return get_scratch().get_path() / "data"; }
  size_t count_objects() const;
  // Runs `script` with `bash -e` in `directory`. Returns stdout; throws unless it succeeds.
  static std::string run_script(const std::filesystem::path& directory, const std::string& script);

  uint32_t server_count = 3;  // Set it before SetUp.
  std::filesystem::path first;
  std::filesystem::path second;
  Arguments common_options;  // Of every mount that is added afterwards.

 private:
  std::map<std::filesystem::path, Subprocess> mounts_;
};

}  // namespace canopy
