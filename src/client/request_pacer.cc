#include "client/request_pacer.h"

#include <algorithm>

namespace canopy {

void RequestPacer::send_request(ServerId server, uint64_t send_number, std::string_view message,
                                Nanoseconds now_ns) {
  if (server >= links_.size()) links_.resize(server + 1);
  Link& link = links_[server];
  const NodeId node = make_server_node(server);
  if (link.batch.empty()) {
    if (now_ns >= link.get_release_ns()) {
      link.timed_send_number = send_number;
      link.timed_send_ns = now_ns;
    }
    const Nanoseconds window_ns = link.was_reply_late ? kCongestedWindowNs : kLateReplyNs;
    if (now_ns - link.timed_send_ns < window_ns ||
        network_.get_min_round_trip_ns(node) < kMinRoundTripNs) {
      return network_.send(node, TrafficClass::kClient, message);
    }
    link.batch_send_number = send_number;
    waiting_servers_.insert(server);
  }
  link.batch.emplace_back(message);
  if (link.batch.size() == kMaxBatchSize) send_batch(server, now_ns);
}

void RequestPacer::record_reply(ServerId server, uint64_t send_number, Nanoseconds now_ns) {
  Link& link = links_[server];
  if (link.timed_send_number == 0 || send_number < link.timed_send_number) return;
  link.timed_send_number = 0;
  link.was_reply_late = now_ns - link.timed_send_ns > kLateReplyNs;
}

void RequestPacer::handle_disconnect(ServerId server) {
  if (server < links_.size()) links_[server] = {};
  waiting_servers_.erase(server);
}

void RequestPacer::send_batch(ServerId server, Nanoseconds now_ns) {
  Link& link = links_[server];
  for (const std::string& message : link.batch) {
    network_.send(make_server_node(server), TrafficClass::kClient, message);
  }
  link.batch.clear();
  link.timed_send_number = link.batch_send_number;
  link.timed_send_ns = now_ns;
  waiting_servers_.erase(server);
}

void RequestPacer::run_timers(Nanoseconds now_ns) {
  for (const ServerId server : std::vector(waiting_servers_.begin(), waiting_servers_.end())) {
    if (now_ns >= links_[server].get_release_ns()) send_batch(server, now_ns);
  }
}

Nanoseconds RequestPacer::get_next_timer_ns() const {
  Nanoseconds deadline_ns = kNoDeadline;
  for (const ServerId server : waiting_servers_) {
    deadline_ns = std::min(deadline_ns, links_[server].get_release_ns());
  }
  return deadline_ns;
}

}  // namespace canopy
