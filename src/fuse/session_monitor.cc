#include "fuse/session_monitor.h"

namespace canopy::fuse {

Result<std::vector<Registration>> SessionMonitor::list_ended(
    Caller& caller, const std::vector<Registration>& registrations) {
  const Nanoseconds start_ns = session_.get_monotonic_ns();
  std::vector<Registration> unknown;
  if (const std::lock_guard lock(mutex_); true) {
    for (const Registration& registration : registrations) {
      const auto entry = open_until_ns_.find(registration.session);
      if (entry == open_until_ns_.end() || entry->second <= start_ns)
        unknown.push_back(registration);
    }
    if (!unknown.empty())
      absl::erase_if(open_until_ns_, [&](const auto& entry) { return entry.second <= start_ns; });
  }
  std::vector<PendingResponse> checks;
  checks.reserve(unknown.size());
  for (const Registration& registration : unknown) {
    checks.push_back(metadata_.start_request(make_mount_request(
        get_session_table_handle(registration.session), CheckSession{registration.session})));
  }
  std::vector<Registration> ended;
  for (size_t index = 0; index < checks.size(); ++index) {
    Result<Response> result =
        metadata_.wait_for_response(caller, checks[index], /*is_repeatable=*/true);
    if (result.get_status().error == ESRCH) {
      ended.push_back(unknown[index]);
      continue;
    }
    ASSIGN_OR_RETURN(response, std::move(result));
    // A server of release 0.4 returns no value. The margin is that of a lease.
    const uint64_t remaining_ms = response.value.empty() ? 0 : decode<uint64_t>(response.value);
    const auto lease_ms =
        static_cast<Nanoseconds>(std::min<uint64_t>(remaining_ms, kDefaultSessionTimeoutMs) / 2);
    const std::lock_guard lock(mutex_);
    open_until_ns_[unknown[index].session] = start_ns + lease_ms * kMillisecond;
  }
  return ended;
}

}  // namespace canopy::fuse
