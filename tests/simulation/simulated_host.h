// A simulated machine that runs one process at a time.
#pragma once

#include "simulation/simulated_network.h"

namespace canopy::simulation {

// A turn occupies its host for the sum of these costs. Raise `message_ns` to saturate a server:
// it then handles at most kSecond / message_ns messages per second.
struct CpuSettings {
  Nanoseconds turn_ns = 5 * kMicrosecond;
  Nanoseconds message_ns = 0;   // Per message received.
  Nanoseconds kibibyte_ns = 0;  // Per 1,024 bytes received.
  Nanoseconds receive_ns = 0;   // Per segment: the messages of one turn on one connection.
  Nanoseconds send_ns = 0;      // Per segment. Each leaves when it has been paid for.
  size_t max_input_count = 64;  // Per turn and traffic class.
};

// The process's event loop and clock. A turn and the flush of its output are separate events, so a
// test can crash the process between them.
class SimulatedHost final : public Clock {
 public:
  SimulatedHost(Scheduler& scheduler, NetworkFabric& fabric, const Peer& identity,
                const CpuSettings& cpu = {});

  // The host whose process is executing, or null.
  static SimulatedHost* get_current_host();

  NodeId get_node() const { return network_.get_node(); }
  SimulatedNetwork& get_network() { return network_; }
  Process* get_process() const { return process_.get(); }  // Null after a crash.

  void start_process(const std::function<std::unique_ptr<Process>()>& make_process);
  // Destroys the process with its unflushed output and its tasks. Not callable inside its turn.
  void crash_process(CrashKind kind);
  // As SIGSTOP and SIGCONT: connections stay open, and input accumulates.
  void set_paused(bool is_paused);
  bool is_paused() const { return is_paused_; }
  void set_cpu_cost_factor(int64_t factor) { cpu_cost_factor_ = factor; }  // For CpuSettings.
  // The speed of the monotonic clock from now on, relative to simulated time. 0 stops it.
  void set_clock_rate(int64_t percent);
  void shift_wall_clock(Nanoseconds offset_ns) {
    wall_offset_ns_ += offset_ns;
    max_wall_offset_ns_ = std::max(max_wall_offset_ns_, wall_offset_ns_);
  }
  // The most by which the wall clock has exceeded the simulated time.
  Nanoseconds get_max_wall_offset_ns() const { return max_wall_offset_ns_; }
  // How much the monotonic clock has gained in the finished periods in which it ran fast.
  Nanoseconds get_monotonic_gain_ns() const { return monotonic_gain_ns_; }

  // Runs `task` at the start of a turn after `delay_ns`, unless the process crashes first.
  void post_task(Nanoseconds delay_ns, std::function<void()> task);

  Nanoseconds get_monotonic_ns() const override {
    return uptime_ns_ + (get_simulated_ns() - rate_change_ns_) * clock_rate_percent_ / 100;
  }
  Nanoseconds get_wall_ns() const override { return get_simulated_ns() + wall_offset_ns_; }
  Nanoseconds get_busy_ns() const override { return busy_ns_; }

 private:
  Nanoseconds get_simulated_ns() const { return std::max(scheduler_.get_now_ns(), busy_until_ns_); }
  Nanoseconds convert_to_simulated_ns(Nanoseconds monotonic_ns) const;
  void request_turn();
  void run_turn();
  void set_timer();
  void charge_cpu(Nanoseconds cost_ns);

  Scheduler& scheduler_;
  CpuSettings cpu_;
  int64_t cpu_cost_factor_ = 1;
  SimulatedNetwork network_;
  Nanoseconds uptime_ns_;  // At `rate_change_ns_`. The clocks of different hosts are unrelated.
  Nanoseconds rate_change_ns_ = 0;
  int64_t clock_rate_percent_ = 100;
  Nanoseconds wall_offset_ns_ = 1'800'000'000 * kSecond;
  Nanoseconds max_wall_offset_ns_ = wall_offset_ns_;
  Nanoseconds monotonic_gain_ns_ = 0;
  uint64_t crash_count_ = 0;  // Invalidates the events of earlier processes.
  bool is_paused_ = false;
  bool is_turn_scheduled_ = false;
  Nanoseconds busy_ns_ = 0;
  Nanoseconds busy_until_ns_ = 0;
  Nanoseconds deadline_ns_ = kNoDeadline;  // From Process::finish_turn, in simulated time.
  Nanoseconds timer_ns_ = kNoDeadline;     // The earliest scheduled timer event.
  std::vector<std::function<void()>> tasks_;
  std::unique_ptr<Process> process_;
};

}  // namespace canopy::simulation
