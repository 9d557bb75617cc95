#include "server/report_witness.h"

#include "model/client_messages.h"
#include "runtime/trace_point.h"

namespace canopy {

void ReportWitness::handle_request(ReportRequest request) {
  if (request.server >= map_.servers.size()) return;  // The controller's map is newer.
  const Nanoseconds deadline_ns =
      process_.clock.get_monotonic_ns() + request.get_bounded_timeout_ns();
  deadlines_ns_.try_emplace({request.server, request.controller}, deadline_ns);
  next_deadline_ns_ = std::min(next_deadline_ns_, deadline_ns);
  request.map_version = map_.version;
  process_.links.send_message(request.server, TrafficClass::kShard,
                              encode(MessageType::kReportRequest, request));
}

void ReportWitness::send_to_controller(const RelayedReport& relayed) {
  process_.network.send(make_controller_node(relayed.controller), TrafficClass::kControl,
                        encode(MessageType::kRelayedReport, relayed));
}

void ReportWitness::relay_report(const RelayedReport& relayed) {
  mark_trace_point("server.relay_report");
  deadlines_ns_.erase({relayed.server, relayed.controller});
  send_to_controller(relayed);
}

template <typename Predicate>
void ReportWitness::fail_requests(Predicate has_failed) {
  next_deadline_ns_ = kNoDeadline;
  std::erase_if(deadlines_ns_, [&](const auto& entry) {
    const auto [server, controller] = entry.first;
    if (!has_failed(server, entry.second)) {
      next_deadline_ns_ = std::min(next_deadline_ns_, entry.second);
      return false;
    }
    send_to_controller({controller, server, std::nullopt});
    return true;
  });
}

void ReportWitness::handle_disconnect(ServerId server) {
  fail_requests([&](ServerId requested, Nanoseconds) { return requested == server; });
}

Nanoseconds ReportWitness::finish_turn() {
  if (next_deadline_ns_ == kNoDeadline) return kNoDeadline;
  const Nanoseconds now_ns = process_.clock.get_monotonic_ns();
  if (now_ns >= next_deadline_ns_)
    fail_requests([&](ServerId, Nanoseconds deadline_ns) { return now_ns >= deadline_ns; });
  return next_deadline_ns_;
}

}  // namespace canopy
