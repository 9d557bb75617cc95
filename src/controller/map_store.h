// A controller's requests to etcd, which holds the cluster map, and the causes of their failures.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "controller/controller.h"
#include "controller/planner.h"

namespace canopy {

// Runs one request at a time.
class MapStore {
 public:
  using Completion = std::function<void(bool is_success)>;

  // These calls precede the Completion of their request.
  class Observer {
   public:
    virtual ~Observer() = default;
    // etcd holds another map than before. Its version is 0 if the key does not exist.
    virtual void adopt_map(ClusterMap map) = 0;
    // etcd lacks a map that `server_ahead` has seen. Returns the cause of the request's failure.
    virtual std::string report_lost_map(ServerId server_ahead) = 0;
    // etcd has answered, also if a swap was lost.
    virtual void handle_finished_request() = 0;
    virtual void handle_failed_request() = 0;
  };

  // The process counts as paused after `min_pause_ns` without a turn.
  MapStore(const ControllerSettings& settings, const Clock& clock, ConsensusStore& store,
           Nanoseconds min_pause_ns, Observer& observer)
      : settings_(settings),
        key_(make_cluster_map_key(settings.cluster_id)),
        min_pause_ns_(min_pause_ns),
        clock_(clock),
        store_(store),
        observer_(observer) {}

  // Call it in each turn.
  void record_turn(Nanoseconds now_ns);

  // `server_ahead` has seen a later map than the adopted one.
  void read_map(
      std::optional<ServerId> server_ahead, Completion on_completion = [](bool) {});
  // Writes `plan.map` if etcd still holds `adopted_map`, and then logs `plan.events`. Fails at once
  // if find_map_defect rejects it.
  void swap_map(const ClusterMap& adopted_map, Plan plan, Completion on_completion);
  // Checks that etcd accepts writes, unless the last check is recent. get_problem reports a failure
  // until the next check is due.
  void probe_write(std::function<void()> on_completion);

  // These two access the key of controller/commit_supplement.h, and update get_supplement. A failed
  // swap is not reported, because no change of the map depends on it.
  void read_supplement(Completion on_completion);
  void swap_supplement(std::string value, std::function<void()> on_completion);

  const std::string& get_supplement() const { return supplement_.value; }
  const std::string& get_key() const { return key_; }
  bool is_request_pending() const { return is_request_pending_; }
  // Both describe the last request.
  bool has_failed() const { return !failure_cause_.empty(); }
  const std::string& get_failure_cause() const { return failure_cause_; }
  // Why etcd cannot take a change of the map, or empty.
  std::string get_problem() const;

 private:
  // Its timeout then says nothing about etcd.
  bool was_paused_during_request() const;
  void handle_swap_result(const std::optional<SwapResult>& result,
                          const std::vector<std::string>& events);
  void handle_read_result(const std::optional<VersionedValue>& result,
                          std::optional<ServerId> server_ahead);
  void report_failed_read();
  void report_failed_write();
  void fail_write(const std::string& cause);
  void fail_request(const std::string& cause);
  void finish_request(const VersionedValue& current);

  const ControllerSettings& settings_;
  const std::string key_;
  const std::string supplement_key_ = key_ + "/commits";
  const Nanoseconds min_pause_ns_;
  const Clock& clock_;
  ConsensusStore& store_;
  Observer& observer_;

  // The revision alone does not identify the adopted map: a replaced etcd repeats revisions.
  VersionedValue stored_;
  VersionedValue supplement_;
  bool is_request_pending_ = false;
  bool was_paused_ = false;  // During the running request, before the last turn.
  Nanoseconds last_turn_ns_ = 0;
  std::string failure_cause_;
  std::string logged_failure_cause_;  // Since etcd last answered a write.
  Nanoseconds write_failure_expiry_ns_ = 0;
  Nanoseconds probe_deadline_ns_ = kImmediateDeadline;
};

}  // namespace canopy
