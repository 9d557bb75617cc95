#include "simulation/simulated_host.h"

#include "base/check.h"

namespace canopy::simulation {
namespace {

thread_local SimulatedHost* current_host = nullptr;

struct CurrentHostScope {
  explicit CurrentHostScope(SimulatedHost* host) { current_host = host; }
  ~CurrentHostScope() { current_host = nullptr; }
};

}  // namespace

SimulatedHost::SimulatedHost(Scheduler& scheduler, NetworkFabric& fabric, const Peer& identity,
                             const CpuSettings& cpu)
    : scheduler_(scheduler),
      cpu_(cpu),
      network_(fabric, identity, [this] { request_turn(); }),
      uptime_ns_(static_cast<Nanoseconds>(1 + identity.node.index * 7919 % 10007) * kSecond) {}

SimulatedHost* SimulatedHost::get_current_host() { return current_host; }

void SimulatedHost::start_process(const std::function<std::unique_ptr<Process>()>& make_process) {
  CHECK_INVARIANT(process_ == nullptr, "{} is already running", format_node(get_node()));
  const CurrentHostScope scope(this);
  network_.start_listening();
  process_ = make_process();
  request_turn();
}

void SimulatedHost::crash_process(CrashKind kind) {
  CHECK_INVARIANT(current_host != this, "{} is inside a turn", format_node(get_node()));
  process_.reset();
  network_.close_all_sockets(kind);
  ++crash_count_;
  tasks_.clear();
  is_paused_ = is_turn_scheduled_ = false;
  busy_ns_ = 0;
  deadline_ns_ = timer_ns_ = kNoDeadline;
}

void SimulatedHost::set_paused(bool is_paused) {
  is_paused_ = is_paused && process_ != nullptr;
  request_turn();
}

void SimulatedHost::set_clock_rate(int64_t percent) {
  monotonic_gain_ns_ += std::max<Nanoseconds>(
      0, (get_monotonic_ns() - uptime_ns_) - (get_simulated_ns() - rate_change_ns_));
  uptime_ns_ = get_monotonic_ns();
  rate_change_ns_ = get_simulated_ns();
  clock_rate_percent_ = percent;
  request_turn();  // Converts the process's deadline again.
}

Nanoseconds SimulatedHost::convert_to_simulated_ns(Nanoseconds monotonic_ns) const {
  if (monotonic_ns <= get_monotonic_ns()) return 0;
  if (clock_rate_percent_ == 0 || monotonic_ns >= kNoDeadline / 100) return kNoDeadline;
  return rate_change_ns_ +
         ((monotonic_ns - uptime_ns_) * 100 + clock_rate_percent_ - 1) / clock_rate_percent_;
}

void SimulatedHost::post_task(Nanoseconds delay_ns, std::function<void()> task) {
  scheduler_.schedule_after(delay_ns,
                            [this, crash_count = crash_count_, task = std::move(task)]() mutable {
                              if (crash_count != crash_count_) return;
                              tasks_.push_back(std::move(task));
                              request_turn();
                            });
}

void SimulatedHost::request_turn() {
  if (process_ == nullptr || is_paused_ || std::exchange(is_turn_scheduled_, true)) return;
  scheduler_.schedule_after(get_simulated_ns() - scheduler_.get_now_ns(),
                            [this, crash_count = crash_count_] {
                              if (crash_count != crash_count_) return;
                              is_turn_scheduled_ = false;
                              if (!is_paused_) run_turn();
                            });
}

void SimulatedHost::run_turn() {
  const CurrentHostScope scope(this);
  for (const auto& task : std::exchange(tasks_, {})) task();
  network_.deliver_input(*process_, cpu_.max_input_count, [this](const Packet& packet) {
    charge_cpu(cpu_.message_ns + cpu_.kibibyte_ns * std::ssize(packet.bytes) / 1024 +
               (packet.starts_segment ? cpu_.receive_ns : 0));
  });
  deadline_ns_ = convert_to_simulated_ns(process_->finish_turn());
  charge_cpu(cpu_.turn_ns);
  if (network_.has_output()) {
    scheduler_.schedule_after(busy_until_ns_ - scheduler_.get_now_ns(),
                              [this, crash_count = crash_count_] {
                                if (crash_count == crash_count_)
                                  network_.flush_output(cpu_.send_ns * cpu_cost_factor_);
                              });
    charge_cpu(cpu_.send_ns * network_.count_unflushed_segments());
  }
  if (network_.has_input()) request_turn();
  set_timer();
}

void SimulatedHost::set_timer() {
  if (deadline_ns_ <= get_simulated_ns()) return request_turn();
  if (deadline_ns_ >= timer_ns_) return;
  timer_ns_ = deadline_ns_;
  scheduler_.schedule_after(timer_ns_ - scheduler_.get_now_ns(), [this] {
    if (timer_ns_ != scheduler_.get_now_ns()) return;
    timer_ns_ = kNoDeadline;
    set_timer();
  });
}

void SimulatedHost::charge_cpu(Nanoseconds cost_ns) {
  cost_ns *= cpu_cost_factor_;
  busy_until_ns_ = get_simulated_ns() + cost_ns;
  busy_ns_ += cost_ns;
}

}  // namespace canopy::simulation
