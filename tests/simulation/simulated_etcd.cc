#include "simulation/simulated_etcd.h"

namespace canopy::simulation {

class SimulatedEtcd::Connection final : public ConsensusStore {
 public:
  Connection(SimulatedEtcd& etcd, SimulatedHost& host)
      : etcd_(etcd), host_(&host, [](SimulatedHost*) {}) {}

  void read_value(const std::string& key,
                  std::function<void(std::optional<VersionedValue>)> callback) override {
    start_call<VersionedValue>([&etcd = etcd_, key] { return etcd.values_[key]; }, callback);
  }

  void compare_and_swap(const std::string& key, int64_t expected_revision, std::string value,
                        std::function<void(std::optional<SwapResult>)> callback) override {
    start_call<SwapResult>([&etcd = etcd_, key, expected_revision,
                            value] { return etcd.apply_swap(key, expected_revision, value); },
                           callback);
  }

 private:
  template <typename Result>
  void start_call(const std::function<Result()>& execute,
                  const std::function<void(std::optional<Result>)>& callback) {
    const auto reply = [weak_host = std::weak_ptr(host_), callback](
                           Nanoseconds delay_ns, const std::optional<Result>& result) {
      if (const auto host = weak_host.lock()) host->post_task(delay_ns, [=] { callback(result); });
    };
    Random& random = etcd_.random_;
    const EtcdSettings& settings = etcd_.settings_;
    if (random.draw_percent(settings.failure_percent)) {
      reply(random.draw_between(0, settings.timeout_ns), std::nullopt);
      if (random.draw_percent(50)) {
        etcd_.scheduler_.schedule_after(random.draw_between(0, 2 * settings.timeout_ns), execute);
      }
      return;
    }
    const Nanoseconds reply_delay_ns =
        random.draw_between(settings.minimum_delay_ns, settings.maximum_delay_ns);
    etcd_.scheduler_.schedule_after(
        random.draw_between(settings.minimum_delay_ns, settings.maximum_delay_ns),
        [=] { reply(reply_delay_ns, execute()); });
  }

  SimulatedEtcd& etcd_;
  std::shared_ptr<SimulatedHost> host_;  // Owns nothing; its weak pointers expire with this object.
};

std::unique_ptr<ConsensusStore> SimulatedEtcd::connect_host(SimulatedHost& host) {
  return std::make_unique<Connection>(*this, host);
}

SwapResult SimulatedEtcd::apply_swap(const std::string& key, int64_t expected_revision,
                                     const std::string& value) {
  VersionedValue& current = values_[key];
  const bool is_swapped = current.revision == expected_revision;
  if (is_swapped) current = {value, ++revision_};
  return {is_swapped, current};
}

}  // namespace canopy::simulation
