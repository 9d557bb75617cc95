#include "controller/map_store.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>

#include <utility>

#include "controller/map_check.h"
#include "controller/stored_map.h"
#include "runtime/trace_point.h"

namespace canopy {

void MapStore::record_turn(Nanoseconds now_ns) {
  was_paused_ = is_request_pending_ && was_paused_during_request();
  last_turn_ns_ = now_ns;
}

bool MapStore::was_paused_during_request() const {
  return was_paused_ || clock_.get_monotonic_ns() - last_turn_ns_ >= min_pause_ns_;
}

std::string MapStore::get_problem() const {
  if (has_failed()) return failure_cause_;
  if (store_.is_silent() && !was_paused_during_request())
    return "cannot read from etcd (no answer for over 1 s); check that etcd runs and has a quorum";
  // An etcd that has exceeded its quota still answers reads.
  return clock_.get_monotonic_ns() < write_failure_expiry_ns_ ? logged_failure_cause_ : "";
}

void MapStore::swap_map(const ClusterMap& adopted_map, Plan plan, Completion on_completion) {
  if (const std::string defect = find_map_defect(adopted_map, plan.map); !defect.empty()) {
    mark_trace_point("controller.refuse_invalid_map");
    fail_write(fmt::format("controller {} has planned an invalid cluster map ({}); report this bug",
                           settings_.index, defect));
    return on_completion(false);
  }
  mark_trace_point("controller.begin_swap");
  is_request_pending_ = true;
  store_.compare_and_swap(
      key_, stored_.revision, encode_stored_map(plan.map),
      [this, events = std::move(plan.events),
       on_completion = std::move(on_completion)](const std::optional<SwapResult>& result) {
        handle_swap_result(result, events);
        on_completion(result && result->is_swapped);
      });
}

// An etcd that has exceeded its quota refuses every transaction with a put, even one whose
// comparison fails.
void MapStore::probe_write(std::function<void()> on_completion) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  if (now_ns < probe_deadline_ns_) return on_completion();
  probe_deadline_ns_ = now_ns + settings_.report_timeout_ns;
  is_request_pending_ = true;
  store_.compare_and_swap(
      key_, kImpossibleRevision, "",
      [this, on_completion = std::move(on_completion)](const std::optional<SwapResult>& result) {
        is_request_pending_ = false;
        if (!result && !was_paused_during_request()) report_failed_write();
        on_completion();
      });
}

void MapStore::handle_swap_result(const std::optional<SwapResult>& result,
                                  const std::vector<std::string>& events) {
  if (!result) return report_failed_write();
  logged_failure_cause_.clear();
  write_failure_expiry_ns_ = 0;
  mark_trace_point(result->is_swapped ? "controller.win_swap" : "controller.lose_swap");
  if (result->is_swapped) absl::c_for_each(events, settings_.log_event);
  finish_request(result->current);
}

void MapStore::read_map(std::optional<ServerId> server_ahead, Completion on_completion) {
  is_request_pending_ = true;
  const auto handle_result = [this, server_ahead, on_completion = std::move(on_completion)](
                                 const std::optional<VersionedValue>& result) {
    if (!result && was_paused_during_request()) {
      was_paused_ = false;
      last_turn_ns_ = clock_.get_monotonic_ns();
      return read_map(server_ahead, on_completion);
    }
    handle_read_result(result, server_ahead);
    on_completion(failure_cause_.empty());
  };
  store_.read_value(key_, [=, this](const std::optional<VersionedValue>& result) {
    const bool may_be_stale =
        result && (result->revision < stored_.revision || (server_ahead && *result == stored_));
    if (!may_be_stale) return handle_result(result);
    mark_trace_point("controller.confirm_read");
    store_.compare_and_swap(key_, kImpossibleRevision, "",
                            [=](const std::optional<SwapResult>& swap) {
                              handle_result(swap ? std::optional(swap->current) : std::nullopt);
                            });
  });
}

void MapStore::handle_read_result(const std::optional<VersionedValue>& result,
                                  std::optional<ServerId> server_ahead) {
  if (!result) return report_failed_read();
  // The result is at least as recent as every map that a server had seen before the read began.
  if (server_ahead && *result == stored_)
    return fail_request(observer_.report_lost_map(*server_ahead));
  finish_request(*result);
}

void MapStore::read_supplement(Completion on_completion) {
  is_request_pending_ = true;
  store_.read_value(supplement_key_, [this, on_completion = std::move(on_completion)](
                                         const std::optional<VersionedValue>& result) {
    is_request_pending_ = false;
    if (result) supplement_ = *result;
    if (!result && !was_paused_during_request()) report_failed_read();
    on_completion(result.has_value());
  });
}

void MapStore::swap_supplement(std::string value, std::function<void()> on_completion) {
  mark_trace_point("controller.swap_supplement");
  is_request_pending_ = true;
  store_.compare_and_swap(
      supplement_key_, supplement_.revision, std::move(value),
      [this, on_completion = std::move(on_completion)](const std::optional<SwapResult>& result) {
        is_request_pending_ = false;
        if (result) supplement_ = result->current;
        on_completion();
      });
}

void MapStore::report_failed_read() {
  fail_request(fmt::format("cannot read from etcd ({}); check that etcd runs and has a quorum",
                           store_.get_failure_cause()));
}

void MapStore::report_failed_write() {
  fail_write(fmt::format("controller {} cannot write to etcd ({}); run `etcdctl alarm list`",
                         settings_.index, store_.get_failure_cause()));
}

void MapStore::fail_write(const std::string& cause) {
  write_failure_expiry_ns_ = clock_.get_monotonic_ns() + settings_.report_timeout_ns;
  fail_request(cause);
}

void MapStore::fail_request(const std::string& cause) {
  mark_trace_point("controller.fail_request");
  failure_cause_ = cause;
  if (std::exchange(logged_failure_cause_, cause) != cause) settings_.log_event(cause);
  is_request_pending_ = false;
  observer_.handle_failed_request();
}

void MapStore::finish_request(const VersionedValue& current) {
  try {
    if (current != stored_) {
      observer_.adopt_map(current.revision == 0 ? ClusterMap{} : decode_stored_map(current.value));
      stored_ = current;
    }
  } catch (const DecodeError& error) {
    return fail_request(
        fmt::format("the etcd key {} is not a usable cluster map: {}", key_, error.what()));
  }
  failure_cause_.clear();
  is_request_pending_ = false;
  observer_.handle_finished_request();
}

}  // namespace canopy
