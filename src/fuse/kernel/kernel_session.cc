#include "fuse/kernel/kernel_session.h"

#include <absl/cleanup/cleanup.h>
#include <linux/fuse.h>
#include <sys/uio.h>

#include "fuse/kernel/connection_watchdog.h"
#include "fuse/kernel/handlers.h"
#include "fuse/kernel/worker_pool.h"

namespace canopy::fuse {
namespace {

// Releases are background requests. A low limit would delay the unlock that a close implies.
constexpr unsigned kMaxBackgroundCount = 256;

// FUSE_DIRECT_IO_ALLOW_MMAP in fuse_init_out::flags2, and the protocol of Linux 6.6, which added
// it.
constexpr uint32_t kDirectIoAllowMmap = 1 << 4;
constexpr unsigned kDirectIoAllowMmapMinorVersion = 39;

// Set from the INIT handler until its reply, which libfuse sends on the same thread.
thread_local bool is_initializing = false;

void negotiate_features(void* user_data, fuse_conn_info* connection) {
  static_cast<KernelConnection*>(user_data)->can_map_direct_io =
      connection->proto_minor >= kDirectIoAllowMmapMinorVersion;
  is_initializing = true;
  // With attribute timeouts of 0, this feature would cost a request for every read(2).
  connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
  connection->max_background = kMaxBackgroundCount;
}

// Adds three features to the reply to INIT, which libfuse 3.14 cannot negotiate. Without them, the
// kernel sends one lookup per directory at a time, clears set-ID bits with a getattr and a chmod as
// the caller (the servers clear them), and refuses shared mappings of a description with direct_io.
// A kernel ignores the flags that it does not know.
ssize_t write_reply(int device, iovec* parts, int part_count, void* /*user_data*/) {
  if (std::exchange(is_initializing, false) && part_count == 2) {
    auto& reply = *static_cast<fuse_init_out*>(parts[1].iov_base);
    reply.flags |= FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV | FUSE_INIT_EXT;
    reply.flags2 |= kDirectIoAllowMmap;
  }
  return writev(device, parts, part_count);
}

ssize_t read_request(int device, void* buffer, size_t size, void* /*user_data*/) {
  return read(device, buffer, size);
}

fuse_session* create_session(KernelConnection& connection, const MountOptions& options) {
  fuse_lowlevel_ops handlers{.init = negotiate_features};
  add_name_handlers(handlers);
  add_attribute_handlers(handlers);
  add_directory_handlers(handlers);
  add_file_handlers(handlers);
  add_lock_handlers(handlers);

  std::string option_list = geteuid() == 0 ? "-oallow_other," : "-o";
  for (const std::string& option : options.fuse_options) option_list += option + ",";
  option_list += "fsname=canopy,subtype=canopy,nosuid,nodev,noatime";
  std::string program = "canopy";
  std::array argument_pointers{program.data(), option_list.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_pointers.size(), argument_pointers.data());
  fuse_session* session = fuse_session_new(&arguments, &handlers, sizeof handlers, &connection);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) throw ConfigurationError("invalid mount options");
  return session;
}

}  // namespace

void serve_kernel_requests(FileSystem& file_system, const MountOptions& options,
                           const std::function<void()>& on_mounted) {
  KernelConnection connection{file_system};
  fuse_session* session = connection.session = create_session(connection, options);
  const absl::Cleanup destroy_session = [&] {
    fuse_remove_signal_handlers(session);
    fuse_session_destroy(session);
  };
  // libfuse prints the cause of a failure.
  if (fuse_set_signal_handlers(session) != 0 ||
      fuse_session_mount(session, options.mount_point.c_str()) != 0) {
    throw std::runtime_error("cannot mount on " + options.mount_point.native());
  }
  const absl::Cleanup unmount = [&] { fuse_session_unmount(session); };
  const fuse_custom_io device_io{.writev = write_reply, .read = read_request};
  if (fuse_session_custom_io(session, &device_io, fuse_session_fd(session)) != 0)
    throw std::bad_alloc();
  const ConnectionWatchdog watchdog(options.mount_point);
  on_mounted();
  run_worker_pool(session, watchdog);
}

}  // namespace canopy::fuse
