#include "namespace/session_routes.h"

#include "model/client_messages.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kRotationIntervalNs = 30 * kSecond;  // Several renewal intervals.

}  // namespace

void SessionRoutes::record_renewal(SessionId session, const ClientRoute& route) {
  if (const Nanoseconds now_ns = context_.clock.get_monotonic_ns(); now_ns >= next_rotation_ns_) {
    next_rotation_ns_ = now_ns + kRotationIntervalNs;
    previous_routes_ = std::exchange(current_routes_, {});
  }
  current_routes_[session] = route;
}

void SessionRoutes::send_notice(const Registration& recipient, const MountNotice& notice) const {
  for (const RouteMap* routes : {&current_routes_, &previous_routes_}) {
    const auto route = routes->find(recipient.session);
    if (route == routes->end()) continue;
    mark_trace_point("capability.relayed_notice");
    return context_.output.reply_without_commit(
        route->second, encode(MessageType::kMountNotice, recipient, notice));
  }
}

}  // namespace canopy
