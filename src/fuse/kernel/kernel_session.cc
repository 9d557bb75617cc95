#include "fuse/kernel/kernel_session.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "fuse/kernel/connection_watchdog.h"
#include "fuse/kernel/handlers.h"
#include "fuse/kernel/permission_refresh.h"
#include "fuse/kernel/worker_pool.h"
#include "fuse/mount_point.h"
#include "fuse/periodic_task.h"

namespace canopy::fuse {
namespace {

// Without these, the kernel applies the umask despite a default ACL, sends one lookup per directory
// at a time, clears set-ID bits with a getattr and a chmod as the caller (the servers clear them),
// ignores ACLs, drops all pages when a reply changes the size, and refuses shared mappings of a
// description with direct_io.
constexpr uint64_t kRequestedFeatures = kDontMask | kParallelDirectoryOperations |
                                        kHandleKillPrivileges | kPosixAcl | kExplicitInvalidation |
                                        kDirectIoAllowMmap;

void configure_connection(void* user_data, fuse_conn_info* connection) {
  // With attribute timeouts of 0, this feature would cost a request for every read(2).
  connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
  // The kernel can still refuse a truncation after the open has succeeded.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  connection->want &= ~(FUSE_CAP_READDIRPLUS | FUSE_CAP_READDIRPLUS_AUTO);
  if (static_cast<KernelConnection*>(user_data)->ages.timeout_ns > 0)
    connection->want |= FUSE_CAP_READDIRPLUS | FUSE_CAP_CACHE_SYMLINKS;
  connection->max_background = connection->congestion_threshold = kMaxBackgroundCount;
}

// Without refresh_kernel_permissions, the kernel can grant an access by former permissions.
bool should_serve_other_users(const MountOptions& options) {
  if (can_open_by_handle()) return geteuid() == 0;
  constexpr std::string_view kCause =
      "a mount needs CAP_DAC_READ_SEARCH to enforce permissions for other users";
  if (std::ranges::count(options.fuse_options, "allow_other") > 0)
    throw ConfigurationError(fmt::format("{}; grant it, or remove allow_other", kCause));
  if (geteuid() == 0) spdlog::warn("serving only uid 0: {}", kCause);
  return false;
}

fuse_session* create_session(KernelConnection& connection, const MountOptions& options) {
  fuse_lowlevel_ops handlers{.init = configure_connection};
  add_name_handlers(handlers);
  add_attribute_handlers(handlers);
  add_directory_handlers(handlers);
  add_file_handlers(handlers);
  add_content_handlers(handlers);
  add_lock_handlers(handlers);

  std::string option_list = should_serve_other_users(options) ? "-oallow_other," : "-o";
  for (const std::string& option : options.fuse_options) option_list += option + ",";
  // mount.fuse3 passes the source as the subcommand. `mount -a` compares it with that of the fstab
  // entry, and a remount without an entry reuses it.
  option_list += "fsname=mount,subtype=canopy,nosuid,nodev,default_permissions";
  if (!options.records_accesses) option_list += ",noatime";
  std::string program = "canopy";
  std::array argument_pointers{program.data(), option_list.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_pointers.size(), argument_pointers.data());
  fuse_session* session = fuse_session_new(&arguments, &handlers, sizeof handlers, &connection);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) throw ConfigurationError("invalid mount options");
  return session;
}

// Those threads can wait for the kernel, so they must end before the worker pool does.
void stop_own_threads(OwnThreads& threads, const std::stop_token& stop) {
  std::promise<void> request;
  const std::stop_callback on_stop(stop, [&] { request.set_value(); });
  request.get_future().wait();
  threads.stop();
}

}  // namespace

void serve_kernel_requests(FileSystem& file_system, const MountOptions& options,
                           const std::function<void()>& on_mounted) {
  KernelConnection connection{file_system};
  connection.ages.timeout_ns = options.cache_timeout_ns;
  fuse_session* session = connection.session = create_session(connection, options);
  const absl::Cleanup destroy_session = [&] {
    fuse_remove_signal_handlers(session);
    fuse_session_destroy(session);
  };
  // Any earlier, a failure to start would expose the directory below to the mount's users.
  detach_crashed_mounts(options.mount_point);
  // libfuse prints the cause of a failure.
  if (fuse_set_signal_handlers(session) != 0 ||
      fuse_session_mount(session, options.mount_point.c_str()) != 0) {
    throw std::runtime_error("cannot mount on " + options.mount_point.native());
  }
  const absl::Cleanup unmount = [&] { fuse_session_unmount(session); };
  connection.features = negotiate_features(session, kRequestedFeatures);
  connection.mappings.set_device(fuse_session_fd(session));
  connection.mount_point = options.mount_point;
  connection.settings = options.settings;
  connection.records_accesses = options.records_accesses;
  connection.device = read_mount_device(options.mount_point.c_str());
  const ConnectionWatchdog watchdog(connection.device, fuse_session_fd(session));
  on_mounted();
  const PeriodicTask reference_check(
      "check of path references", kPathReferenceCheckIntervalNs, [&](Caller& caller) {
        return connection.path_references.check_references(connection, caller);
      });
  run_worker_pool(session, connection.receiver, watchdog, options.allows_polling, connection.device,
                  std::bind_front(stop_own_threads, std::ref(*connection.own_threads)));
}

}  // namespace canopy::fuse
