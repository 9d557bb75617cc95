#include "fuse/kernel/kernel_session.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/kernel/connection_watchdog.h"
#include "fuse/kernel/handlers.h"
#include "fuse/kernel/worker_pool.h"
#include "fuse/mount_point.h"

namespace canopy::fuse {
namespace {

// Releases are background requests. A low limit would delay the unlock that a close implies.
constexpr unsigned kMaxBackgroundCount = 256;
static_assert(PageTokens::kCongestedWritebackCount < kMaxBackgroundCount);

// Without these, the kernel applies the umask despite a default ACL, sends one lookup per directory
// at a time, clears set-ID bits with a getattr and a chmod as the caller (the servers clear them),
// ignores ACLs, and refuses shared mappings of a description with direct_io.
constexpr uint64_t kRequestedFeatures = kDontMask | kParallelDirectoryOperations |
                                        kHandleKillPrivileges | kPosixAcl | kDirectIoAllowMmap;

void configure_connection(void* /*user_data*/, fuse_conn_info* connection) {
  // With attribute timeouts of 0, this feature would cost a request for every read(2).
  connection->want &= ~FUSE_CAP_AUTO_INVAL_DATA;
  // The parts of a large append would arrive in any order.
  connection->want &= ~FUSE_CAP_ASYNC_DIO;
  // The kernel can still refuse a truncation after the open has succeeded.
  connection->want &= ~FUSE_CAP_ATOMIC_O_TRUNC;
  connection->max_background = kMaxBackgroundCount;
}

fuse_session* create_session(KernelConnection& connection, const MountOptions& options) {
  fuse_lowlevel_ops handlers{.init = configure_connection};
  add_name_handlers(handlers);
  add_attribute_handlers(handlers);
  add_directory_handlers(handlers);
  add_file_handlers(handlers);
  add_content_handlers(handlers);
  add_lock_handlers(handlers);

  std::string option_list = geteuid() == 0 ? "-oallow_other," : "-o";
  for (const std::string& option : options.fuse_options) option_list += option + ",";
  // mount.fuse3 passes the source as the subcommand. `mount -a` compares it with that of the fstab
  // entry, and a remount without an entry reuses it.
  option_list += "fsname=mount,subtype=canopy,nosuid,nodev,noatime,default_permissions";
  std::string program = "canopy";
  std::array argument_pointers{program.data(), option_list.data()};
  fuse_args arguments = FUSE_ARGS_INIT(argument_pointers.size(), argument_pointers.data());
  fuse_session* session = fuse_session_new(&arguments, &handlers, sizeof handlers, &connection);
  fuse_opt_free_args(&arguments);
  if (session == nullptr) throw ConfigurationError("invalid mount options");
  return session;
}

void serve_page_recalls(KernelConnection& connection, const std::stop_token& stop) {
  const auto drop_pages = [&](uint64_t inode_number, bool frees_memory,
                              std::span<const ByteRange> ranges) {
    KernelPageCache cache(connection);
    const std::shared_ptr<OpenFile> file = connection.file_system.files.find_file(inode_number);
    if (!file) return cache.invalidate_all_pages(inode_number);
    if (ranges.empty()) file->pages.drop_pages(cache, frees_memory);
    for (const ByteRange range : ranges)
      cache.invalidate_pages(inode_number, range.offset, range.size);
    std::ignore = file->pages.raise_size(cache);  // A truncation in between has its own recall.
  };
  connection.file_system.page_tokens.serve_recalls(stop, drop_pages);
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
  // Any earlier, a failure to start would expose the directory below to the mount's users.
  detach_crashed_mounts(options.mount_point);
  // libfuse prints the cause of a failure.
  if (fuse_set_signal_handlers(session) != 0 ||
      fuse_session_mount(session, options.mount_point.c_str()) != 0) {
    throw std::runtime_error("cannot mount on " + options.mount_point.native());
  }
  const absl::Cleanup unmount = [&] { fuse_session_unmount(session); };
  // With passthrough, a network file system would serve reads from a cache that can be outdated.
  const bool is_local = file_system.data.get_storage_kind() == StorageKind::kLocal;
  connection.features = negotiate_features(
      session,
      kRequestedFeatures |
          (options.allows_passthrough && is_local && geteuid() == 0 ? uint64_t{kPassthrough} : 0));
  connection.mount_point = options.mount_point;
  connection.settings = options.settings;
  connection.device = read_mount_device(options.mount_point.c_str());
  const ConnectionWatchdog watchdog(connection.device, fuse_session_fd(session));
  on_mounted();
  run_worker_pool(session, connection.receiver, watchdog, options.allows_polling,
                  std::bind_front(serve_page_recalls, std::ref(connection)));
}

}  // namespace canopy::fuse
