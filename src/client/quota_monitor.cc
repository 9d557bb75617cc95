#include "client/quota_monitor.h"

#include "model/mount_messages.h"

namespace canopy {
namespace {

constexpr size_t kMaxActiveRootCount = 256;
// A root that has had no response for this long does not count as active.
constexpr Nanoseconds kStallTimeoutNs = 250 * kMillisecond;
constexpr Nanoseconds kMaxWaitNs = 100 * kMillisecond;
// A scan that finds no change is stored this rarely.
constexpr Nanoseconds kIdleReportIntervalNs = 30 * kSecond;

void check_not_evicted(int error) {
  if (error == kClientEvicted) throw UnavailableError("an administrator has evicted its client");
}

}  // namespace

void QuotaMonitor::run_step() {
  update_roots();
  const Nanoseconds now_ns = client_.get_monotonic_ns();
  std::vector<Root*> active_roots;
  size_t due_count = 0;
  for (auto& [inode_number, root] : roots_) {
    if (root.start_ns > now_ns) continue;
    ++due_count;
    if (root.has_responses() && now_ns - root.progress_ns >= kStallTimeoutNs)
      root.stalled_ns += now_ns - root.progress_ns;
    if (root.phase == Phase::kPaused || root.has_responses()) root.progress_ns = now_ns;
    if (now_ns - root.progress_ns < kStallTimeoutNs) active_roots.push_back(&root);
  }
  if (active_roots.size() > kMaxActiveRootCount) {
    std::ranges::stable_sort(active_roots, {}, [](const Root* root) {
      return std::pair(root->phase == Phase::kPaused, root->start_ns);
    });
    active_roots.resize(kMaxActiveRootCount);
  }
  for (Root* root : active_roots)
    advance_root(*root, std::max<size_t>(UsageScan::kMaxOutstandingCount / due_count, 1));
  client_.wait_until([&] { return has_responses(); }, now_ns + kMaxWaitNs);
}

QuotaMonitor::PendingResponse QuotaMonitor::start_request(Request request) {
  auto pending = std::make_shared<std::unique_ptr<Response>>();
  client_.get_core().submit_request(
      client_.get_cache(), std::move(request),
      [pending](Response response) { *pending = std::make_unique<Response>(std::move(response)); });
  return pending;
}

bool QuotaMonitor::has_responses() const {
  if (pending_registry_ && *pending_registry_) return true;
  return std::ranges::any_of(roots_,
                             [](const auto& entry) { return entry.second.has_responses(); });
}

void QuotaMonitor::update_roots() {
  if (!pending_registry_ && client_.get_monotonic_ns() >= next_registry_ns_)
    pending_registry_ = start_request(make_quota_query({{}, "/"}, ListQuotas{}));
  if (!pending_registry_) return;
  const std::unique_ptr<Response> response = std::exchange(*pending_registry_, {});
  if (!response) return;
  pending_registry_.reset();
  next_registry_ns_ = client_.get_monotonic_ns() + kMinPauseNs;
  check_not_evicted(response->error);
  if (response->error != 0) return;
  std::map<uint64_t, Root> previous_roots = std::exchange(roots_, {});
  for (const InodeAddress& address : decode<QuotaRegistry>(response->value)) {
    // A Root keeps its address, to which its scan refers.
    roots_.insert(previous_roots.extract(address.inode_number));
    roots_[address.inode_number].handle = encode_handle(address);
  }
}

void QuotaMonitor::advance_root(Root& root, size_t max_outstanding_count) {
  if (root.phase == Phase::kPaused) {
    root.phase = Phase::kFetchingStatus;
    root.start_ns = client_.get_monotonic_ns();
    root.pending = start_request(make_quota_query({root.handle, {}}, GetQuota{}));
  }
  if (root.pending) {
    const std::unique_ptr<Response> response = std::exchange(*root.pending, {});
    if (!response) return;
    root.pending.reset();
    check_not_evicted(response->error);
    if (root.phase == Phase::kReporting) return pause_root(root);
    start_scan(root, *response);
  }
  if (root.phase != Phase::kScanning) return;
  root.scan->advance_scan(max_outstanding_count);
  if (root.scan->is_finished()) report_usage(root);
}

void QuotaMonitor::start_scan(Root& root, const Response& status) {
  if (status.error == ESTALE) {
    root.phase = Phase::kReporting;
    root.pending =
        start_request(make_mount_request(root.handle, RemoveQuota{.requires_stale_handle = true}));
    return;
  }
  if (status.error != 0 || (status.attributes.quota_flags & kIsQuotaRoot) == 0)
    return pause_root(root);
  root.phase = Phase::kScanning;
  const auto stored = decode<QuotaStatus>(status.value);
  root.stored = stored.measurement;
  root.quota = stored.quota;
  root.has_failed = false;
  root.scan = std::make_unique<UsageScan>(client_, Credentials{}, "/", status,
                                          [&root](const std::string& /*path*/, int error) {
                                            check_not_evicted(error);
                                            root.has_failed = true;
                                          });
  root.scan->enable_flag_updates();
}

void QuotaMonitor::report_usage(Root& root) {
  const Usage usage = root.scan->get_usage();
  root.scan.reset();
  const Nanoseconds now_ns = client_.get_monotonic_ns();
  const bool is_stored = root.stored.time_ns != 0 && usage == root.stored.usage;
  if (root.has_failed || (is_stored && now_ns < root.report_ns + kIdleReportIntervalNs))
    return pause_root(root);
  root.phase = Phase::kReporting;
  root.report_ns = now_ns;
  const bool was_at_limit = root.quota.is_at_limit();
  root.quota.apply_usage(usage);
  root.has_reached_limit = !was_at_limit && root.quota.is_at_limit();
  root.pending =
      start_request(make_mount_request(root.handle, ReportUsage{root.stored.version, usage}));
}

void QuotaMonitor::pause_root(Root& root) {
  const Nanoseconds now_ns = client_.get_monotonic_ns();
  root.phase = Phase::kPaused;
  // The wait for an unavailable shard is no load that a pause would have to offset.
  const Nanoseconds duration_ns = now_ns - root.start_ns - std::exchange(root.stalled_ns, 0);
  const Nanoseconds pause_ns = std::clamp(kPauseFactor * duration_ns, kMinPauseNs, kMaxPauseNs);
  // The scan may have missed a tree that was renamed in, whose subdirectories lack their flags.
  // From now on no tree can enter, so one more scan finds them all.
  root.start_ns = std::exchange(root.has_reached_limit, false) ? now_ns : now_ns + pause_ns;
}

}  // namespace canopy
