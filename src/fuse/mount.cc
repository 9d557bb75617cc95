#include "fuse/mount.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "fuse/cluster_service.h"
#include "fuse/kernel/kernel_session.h"
#include "fuse/periodic_task.h"
#include "fuse/reclaimer.h"
#include "fuse/storage_check.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kStartTimeoutNs = 30 * kSecond;
constexpr Nanoseconds kShutdownTimeoutNs = 5 * kSecond;
// Delays an unseal. After it, the kernel asks the mount again, but not the cluster.
constexpr Nanoseconds kMaxKernelTimeoutNs = 2 * kSecond;
constexpr std::chrono::milliseconds kScanPageInterval{2};

class DeadlineCaller : public Caller {
 public:
  explicit DeadlineCaller(Nanoseconds timeout_ns)
      : deadline_ns_(read_system_clock(CLOCK_MONOTONIC) + timeout_ns) {}
  bool is_interrupted(bool /*is_repeatable*/) override {
    return read_system_clock(CLOCK_MONOTONIC) >= deadline_ns_;
  }

 private:
  Nanoseconds deadline_ns_;
};

void check_start_status(Status status, const std::string& step) {
  if (status.error == EINTR)
    throw UnavailableError("cannot " + step + ": no answer from its owner");
  if (!status.is_ok())
    throw std::system_error(status.error, std::generic_category(), "cannot " + step);
}

// The mount reads its callers' groups and system calls from /proc, by their thread ids.
void check_proc_namespace() {
  const std::string listed_pid = std::filesystem::read_symlink("/proc/self");
  if (listed_pid == std::to_string(getpid())) return;
  throw ConfigurationError(fmt::format(
      "/proc belongs to another PID namespace: /proc/self is {}, expected {}; mount a new /proc, "
      "as `unshare --mount-proc` does",
      listed_pid, getpid()));
}

KnownInode fetch_root(MetadataService& metadata, const std::string& path) {
  DeadlineCaller caller(kStartTimeoutNs);
  Result<Response> root = metadata.execute_request(caller, {Operation::kStat, {{}, path + "/"}});
  check_start_status(root.get_status(), "look up the directory " + path);
  return {root.get_value().handle, root.get_value().attributes};
}

void open_session(Session& session, const DataDirectory& data, const MountOptions& options) {
  DeadlineCaller caller(kStartTimeoutNs);
  int error = session.renew_session(caller).error;
  if (session.get_status().requires_objects) {
    data.check_has_objects();
    error = session.renew_session(caller, /*has_objects=*/true).error;
  }
  if (error == EXDEV) {
    throw ConfigurationError(fmt::format(
        "{} is not this cluster's data directory: its id is {}, expected {}; after a restore, "
        "replace {} with the original cluster's subdirectory",
        options.data_directory.native(), data.get_id(), session.get_status().data_directory_id,
        data.get_path().native()));
  }
  check_start_status({error}, "open a session");
}

Status renew_session(Session& session, const ClusterService& metadata, Caller& caller) {
  const SessionId previous = session.get_status().session;
  const Status status = session.renew_session(caller);
  if (!status.is_ok() && metadata.is_rejection_permanent()) session.mark_rejected();
  if (!status.is_ok()) return status;
  if (session.get_status().session != previous)
    spdlog::warn("session {} expired; open files that had locks or were reclaimed now fail",
                 previous);
  return {};
}

// After a signal, the kernel still answers the remaining users of the mount from its cache.
bool drop_sealed_trees(SealedCache& sealed, Caller& caller) {
  while (!sealed.drop_all_trees()) {
    if (caller.is_interrupted(/*is_repeatable=*/true)) return false;
    std::this_thread::sleep_for(kInterruptPollInterval);
  }
  return true;
}

Status scan_orphans(Reclaimer& reclaimer, Caller& caller) {
  while (!caller.is_interrupted(/*is_repeatable=*/true)) {
    ASSIGN_OR_RETURN(has_next_page, reclaimer.scan_page(caller));
    if (!has_next_page) break;
    std::this_thread::sleep_for(kScanPageInterval);
  }
  return {};
}

}  // namespace

void run_mount(const ClientConfiguration& configuration, const MountOptions& options,
               const std::function<void()>& on_mounted) {
  check_proc_namespace();
  const TlsContext tls_context(configuration.tls);
  const DataDirectory data(options.data_directory, tls_context.get_cluster_id());
  check_storage(data, options.trusts_unknown_storage);
  const SystemClock clock;
  ClusterService metadata(configuration, tls_context, kStartTimeoutNs, options.allows_polling);
  Session session(metadata, clock, options.session_timeout_ns, data.get_id());
  InodeTable inodes(fetch_root(metadata, options.subtree), session);
  open_session(session, data, options);

  MountNotices notices(metadata, session);
  const auto directories = std::make_shared<DataDirectorySet>(
      data, [&](const auto& added) { check_storage(added, options.trusts_unknown_storage); });
  directories->probe_directories();
  const MountServices services{metadata, data, session, inodes, notices, directories};
  SealedCache sealed(metadata, session, clock,
                     {std::min(options.session_timeout_ns / 16, kMaxKernelTimeoutNs)});
  FileSystem file_system{services, OpenFileTable(services), sealed,
                         tls_context.get_role() == Role::kClient};
  OpenFileTable& files = file_system.files;
  const absl::Cleanup close_session = [&] {
    DeadlineCaller caller(kShutdownTimeoutNs);
    if (!files.settle_open_files(caller, /*is_unmounting=*/true).is_ok() ||
        !files.resume_releases(caller).is_ok() || !drop_sealed_trees(sealed, caller) ||
        !session.close_session(caller).is_ok())
      spdlog::warn("cannot close session {}; it will expire", session.get_status().session);
  };

  // Separate threads, because a task that waits for an unavailable shard must not delay the others.
  const Nanoseconds interval_ns = session.get_renewal_interval_ns();
  const PeriodicTask renewal(
      "session renewal", interval_ns,
      std::bind_front(renew_session, std::ref(session), std::cref(metadata)));
  // Lags by one interval, so that a file that is open for less than that is rarely registered.
  uint64_t sequence = 0;
  const PeriodicTask registration("file registration", interval_ns, [&](Caller& caller) {
    return files.register_files(caller, std::exchange(sequence, session.get_status().sequence),
                                std::bind_front(&SealedCache::record_open_file, &sealed));
  });
  const PeriodicTask settlement("settlement of open files", interval_ns,
                                [&](Caller& caller) { return files.settle_open_files(caller); });
  const PeriodicTask writer_eviction(
      "settlement of abandoned files", interval_ns,
      std::bind_front(&OpenFileTable::settle_abandoned_files, &files));
  const PeriodicTask holder_eviction("release of sealed trees", interval_ns,
                                     std::bind_front(&SealedCache::release_ended_holders, &sealed));
  const PeriodicTask file_release("release of closed files", kOpenWriterScanIntervalNs,
                                  std::bind_front(&OpenFileTable::resume_releases, &files));
  const PeriodicTask writer_registration(
      "writer registration", kOpenWriterScanIntervalNs,
      std::bind_front(&OpenFileTable::register_open_writers, &files));
  const PeriodicTask page_eviction("eviction of pages", interval_ns / 2,
                                   std::bind_front(&OpenFileTable::evict_unleased_pages, &files));
  const PeriodicTask notice_repetition("repetition of notices", kOpenWriterScanIntervalNs,
                                       [&](Caller& /*caller*/) {
                                         notices.repeat_notices();
                                         return Status{};
                                       });
  const PeriodicTask seal_polling("polling of sealed trees", sealed.get_update_interval_ns(),
                                  [&](Caller& /*caller*/) {
                                    sealed.update_holds();
                                    return Status{};
                                  });
  const PeriodicTask directory_probe("probe of the data directories", 8 * interval_ns,
                                     [&](Caller& /*caller*/) {
                                       directories->probe_directories();
                                       return Status{};
                                     });
  Reclaimer reclaimer(services);
  const PeriodicTask reclamation("reclamation", interval_ns,
                                 std::bind_front(scan_orphans, std::ref(reclaimer)));
  serve_kernel_requests(file_system, options, on_mounted);
}

}  // namespace canopy::fuse
