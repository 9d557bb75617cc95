// One mount changes modes and owners, and another user then tries each kind of access on either.
#include <sys/fsuid.h>
#include <sys/xattr.h>

#include <functional>

#include "mount_model/round.h"

namespace canopy::mount_model {
namespace {

constexpr size_t kStepCount = 150;
constexpr uid_t kUser = 4001;  // Also its group.
constexpr uid_t kOtherUser = 4002;

struct ProtectedInode {
  bool permits(int access) const {
    const int shift = uid == kUser ? 6 : gid == kUser ? 3 : 0;
    return (access & ~(mode >> shift)) == 0;
  }

  std::string path;
  mode_t mode = 0;
  uid_t uid = 0;
  gid_t gid = 0;
};

// Runs `call` as kUser. Only the calling thread changes its ids.
int call_as_user(const std::function<int()>& call) {
  setfsgid(kUser);
  setfsuid(kUser);
  const int result = call();
  const int error = errno;
  setfsuid(0);
  setfsgid(0);
  errno = error;
  return result;
}

int try_open(const std::string& path, int flags) {
  const FileDescriptor file(open(path.c_str(), flags | O_NONBLOCK | O_CLOEXEC));
  return file.is_open() ? 0 : -1;
}

void change_inode(Round& round, ProtectedInode& inode) {
  const MountPointer mount = round.draw_mount();
  const std::string path = mount->root / round.directory / inode.path;
  inode.mode = round.draw_index(01000) | round.draw_index(01000);
  inode.uid = round.draw_value({kUser, kOtherUser});
  inode.gid = round.draw_value({kUser, kOtherUser});
  round.add_trace("mount {}: give {} mode {:#o} and owner {}:{}", mount->index, inode.path,
                  inode.mode, inode.uid, inode.gid);
  mount->check_call(chown(path.c_str(), inode.uid, inode.gid), "chown");
  mount->check_call(chmod(path.c_str(), inode.mode), "chmod");
}

void try_access(Round& round, const ProtectedInode& directory, const ProtectedInode& child) {
  const MountPointer mount = round.draw_mount();
  const std::string directory_path = mount->root / round.directory / directory.path;
  const std::string path = mount->root / round.directory / child.path;
  const MountedFile reference(mount, round.directory / child.path, O_PATH);
  const std::string link = fmt::format("/proc/self/fd/{}", reference.get_descriptor());
  const bool is_searchable = directory.permits(X_OK);
  struct Access {
    const char* name;
    bool is_permitted;
    std::function<int()> call;
  };
  const auto access = round.draw_value<Access>({
      {"read", is_searchable && child.permits(R_OK), [&] { return try_open(path, O_RDONLY); }},
      {"read and write", is_searchable && child.permits(R_OK | W_OK),
       [&] { return try_open(path, O_RDWR); }},
      {"reopen", child.permits(R_OK | W_OK), [&] { return try_open(link, O_RDWR); }},
      {"resolve", is_searchable, [&] { return try_open(path, O_PATH); }},
      {"leave through ..", is_searchable, [&] { return try_open(directory_path + "/..", O_PATH); }},
      {"list", directory.permits(R_OK), [&] { return try_open(directory_path, O_RDONLY); }},
      {"create and remove", directory.permits(W_OK | X_OK),
       [&] {
         return mkdir((path + ".new").c_str(), 0) == 0 ? rmdir((path + ".new").c_str()) : -1;
       }},
      {"set an xattr", directory.permits(W_OK),
       [&] { return setxattr(directory_path.c_str(), "user.name", "", 0, 0); }},
  });
  round.add_trace("mount {}: {} with {}", mount->index, access.name, child.path);
  const int error = mount->get_error(call_as_user(access.call));
  const int expected_error = access.is_permitted ? 0 : EACCES;
  require_contract(error == expected_error, "errno={}, expected {}", error, expected_error);
}

}  // namespace

void run_permission_round(Round& round) {
  std::array<ProtectedInode, 3> inodes{{{"private"}, {"private/file"}, {"private/fifo"}}};
  const MountPointer mount = round.draw_mount();
  const auto get_path = [&](size_t index) {
    return mount->root / round.directory / inodes[index].path;
  };
  mount->check_call(mkdir(get_path(0).c_str(), 0), "mkdir");
  mount->check_call(mknod(get_path(1).c_str(), S_IFREG, 0), "mknod");
  mount->check_call(mknod(get_path(2).c_str(), S_IFIFO, 0), "mknod");
  for (size_t step = 0; step < kStepCount; ++step) {
    if (round.draw_chance(30)) change_inode(round, inodes[round.draw_index(inodes.size())]);
    try_access(round, inodes[0], inodes[1 + round.draw_index(2)]);
  }
}

}  // namespace canopy::mount_model
