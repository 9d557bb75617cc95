// Runs a Process on the calling thread:
//
//   EventLoop loop;
//   TlsNetwork network(loop, TlsContext(configuration.tls), make_client_node());
//   ClientCore core(settings, loop.get_clock(), network);
//   loop.run(core);
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "io/cpu_pressure.h"
#include "io/file_descriptor.h"
#include "io/idle_cores.h"
#include "io/system_clock.h"
#include "runtime/environment.h"

namespace canopy {

// The network's part of a turn.
class EventSource {
 public:
  virtual ~EventSource() = default;
  // Delivers a bounded amount of input. `events` are those of the descriptors that it watches.
  virtual void deliver_input(std::span<const epoll_event> events, Process& process) = 0;
  // Returns the monotonic time by which the next turn must start.
  virtual Nanoseconds flush_output() = 0;
};

// Only `post`, `stop` and `get_idle_cores` are thread-safe. Must outlive the objects that refer to
// it.
class EventLoop {
 public:
  // IdleCoreMonitor and CpuPressureMeter read below `system_root`.
  explicit EventLoop(std::filesystem::path system_root = "/");

  const Clock& get_clock() const { return clock_; }
  IdleCoreMonitor& get_idle_cores() { return idle_cores_; }
  // Total time spent waiting between turns.
  Nanoseconds get_idle_ns() const { return clock_.get_idle_ns(); }

  // While Process::has_concurrent_load, starts turns at least `interval_ns` apart, as interrupt
  // coalescing does: a turn's system calls, packets and wake-ups then serve more requests.
  // Under CPU pressure, the interval rises toward Process::get_max_turn_interval_ns.
  void set_coalescing_interval(Nanoseconds interval_ns) { coalescing_interval_ns_ = interval_ns; }

  // Runs turns, the first one at once, until `stop`. May be called again afterwards.
  // Exceptions of `process` and of posted tasks propagate.
  void run(Process& process);
  // Makes the current call of `run`, or else the next one, return after a complete turn.
  void stop();
  // Runs `task` on the loop's thread in a later turn, before Process::finish_turn. Tasks run in
  // the order of their posting. Makes a system call only if the loop is waiting for events.
  void post(std::function<void()> task);

  // For a thread that drives several loops instead of calling `run`: runs one turn without waiting.
  // Call it again by the returned monotonic time, or once `get_descriptor` polls as readable.
  Nanoseconds poll_once(Process& process);
  int get_descriptor() const { return epoll_.get(); }

  // For TlsNetwork. A loop has at most one source; nullptr removes it.
  void set_source(EventSource* source) { source_ = source; }
  // Reports `events` with the non-null `tag` in data.ptr, until `unwatch_descriptor`.
  void watch_descriptor(int descriptor, uint32_t events, void* tag);
  void unwatch_descriptor(int descriptor);

 private:
  Nanoseconds run_turn(Process& process, Nanoseconds deadline_ns);
  std::span<const epoll_event> wait_for_events(Nanoseconds deadline_ns,
                                               Nanoseconds poll_deadline_ns);
  // Fills `events_`, and returns their number.
  size_t collect_events(Nanoseconds timeout_ns);
  Nanoseconds choose_turn_interval_ns(const Process& process);
  void delay_next_turn(Nanoseconds interval_ns);
  bool arm_wakeup();
  void run_posted_tasks();

  SystemClock clock_;
  CpuPressureMeter cpu_pressure_;
  IdleCoreMonitor idle_cores_;
  FileDescriptor epoll_;
  FileDescriptor wakeup_;
  EventSource* source_ = nullptr;
  std::vector<epoll_event> events_;
  std::vector<std::function<void()>> running_tasks_;
  Nanoseconds coalescing_interval_ns_ = 0;
  Nanoseconds turn_start_ns_ = 0;
  std::atomic<bool> is_stop_requested_ = false;

  std::atomic<bool> has_posted_tasks_ = false;  // Changes under `mutex_`.

  std::mutex mutex_;  // Guards the members below.
  std::vector<std::function<void()>> posted_tasks_;
  bool needs_wakeup_ = false;
};

}  // namespace canopy
