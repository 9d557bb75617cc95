// Detects a stall of a server's event loop, and not the delays that a loaded machine causes.
#pragma once

#include <gtest/gtest.h>

#include <fstream>
#include <thread>

#include "cluster/cluster_fixture.h"
#include "io/configuration.h"
#include "model/link_messages.h"
#include "replication/settings.h"
#include "support/network_node.h"

namespace canopy {

// Pings server 0 from its own thread. The destructor fails the test if the server's main thread has
// computed or slept without answering for the shortest timeout of a failover. Both measurements are
// lower bounds, whenever this thread is scheduled.
class StallMonitor {
 public:
  StallMonitor(const std::filesystem::path& client_configuration, pid_t server_pid)
      : directory_(fmt::format("/proc/{0}/task/{0}", server_pid)),
        configuration_(load_client_configuration(client_configuration)),
        node_(configuration_.tls, make_client_node()) {
    node_.network.set_address(kServer, configuration_.servers[0]);
    node_.network.open_connection(kServer, TrafficClass::kClient);
    EXPECT_TRUE(run_nodes_until(
        {&node_}, [&] { return node_.network.is_connected(kServer, TrafficClass::kClient); }));
    thread_ = std::jthread([this](const std::stop_token& stop) {
      do {
        measure_ping();
      } while (!stop.stop_requested() && node_.disconnects.empty());
    });
  }
  StallMonitor(const StallMonitor&) = delete;
  StallMonitor& operator=(const StallMonitor&) = delete;
  ~StallMonitor() {
    thread_ = {};
    EXPECT_TRUE(node_.disconnects.empty());
    const ReplicationSettings settings;
    const Nanoseconds limit_ns =
        kHasSanitizers ? settings.failure_timeout_ns : settings.get_min_busy_timeout_ns();
    EXPECT_LT(max_busy_ns_, (kHasSanitizers ? 10 : 1) * limit_ns);
    EXPECT_LT(max_sleep_ns_, limit_ns);
  }

 private:
  static constexpr NodeId kServer = make_server_node(0);

  struct Sample {
    Nanoseconds cpu_ns = 0;
    uint64_t run_count = 0;  // How often the thread has been scheduled.
  };

  Sample read_sample() const {
    Sample sample;
    Nanoseconds run_queue_ns = 0;
    EXPECT_TRUE(std::ifstream(directory_ / "schedstat") >> sample.cpu_ns >> run_queue_ns >>
                sample.run_count);
    return sample;
  }

  bool is_sleeping() const {
    std::string line;
    std::getline(std::ifstream(directory_ / "stat"), line);
    return line.find(") S ") != std::string::npos;
  }

  void measure_ping() {
    node_.messages.clear();
    node_.network.send(kServer, TrafficClass::kClient, encode(MessageType::kLinkPing, LinkPing{}));
    node_.run_turn();
    const Clock& clock = node_.loop.get_clock();
    const Sample first = read_sample();
    Sample last = first;
    Nanoseconds last_run_ns = clock.get_monotonic_ns();
    while (node_.disconnects.empty()) {
      std::this_thread::sleep_for(std::chrono::milliseconds(5));
      const Nanoseconds now_ns = clock.get_monotonic_ns();
      const bool was_sleeping = is_sleeping();
      const Sample sample = read_sample();
      while (node_.run_turn()) {
      }
      if (!node_.messages.empty()) return;
      max_busy_ns_ = std::max(max_busy_ns_, sample.cpu_ns - first.cpu_ns);
      if (std::exchange(last, sample).run_count != sample.run_count || !was_sleeping) {
        last_run_ns = clock.get_monotonic_ns();
      } else {
        max_sleep_ns_ = std::max(max_sleep_ns_, now_ns - last_run_ns);
      }
    }
  }

  const std::filesystem::path directory_;
  const ClientConfiguration configuration_;
  NetworkNode node_;
  Nanoseconds max_busy_ns_ = 0;
  Nanoseconds max_sleep_ns_ = 0;
  std::jthread thread_;
};

}  // namespace canopy
