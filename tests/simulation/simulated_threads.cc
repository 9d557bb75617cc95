#include "simulation/simulated_threads.h"

#include "base/check.h"

namespace canopy::simulation {

void SimulatedThreads::finish_threads() {
  while (!threads_.empty()) {
    for (const std::shared_ptr<Thread>& thread : std::list(threads_)) run_thread(thread);
  }
}

void SimulatedThreads::start_thread(std::function<void()> body) {
  const std::shared_ptr<Thread> thread = threads_.emplace_back(std::make_shared<Thread>());
  thread->thread = std::thread([this, &state = *thread, body = std::move(body)]() mutable {
    state.resumed.acquire();
    std::exchange(body, {})();
    state.has_returned = true;
    suspended_.release();
  });
  schedule_wakeup(thread, 0);
}

void SimulatedThreads::pause_threads(Nanoseconds duration_ns) {
  resume_ns_ = std::max(resume_ns_, scheduler_.get_now_ns() + duration_ns);
}

void SimulatedThreads::report_change() {
  for (const std::shared_ptr<Thread>& thread : threads_) {
    if (thread != current_ && thread->subject != nullptr &&
        !std::exchange(thread->is_wakeup_scheduled, true))
      schedule_wakeup(thread, 0);
  }
}

void SimulatedThreads::suspend_thread(Nanoseconds timeout_ns, const void* subject) {
  CHECK_INVARIANT(current_ != nullptr, "a wait of timeout_ns={} outside a thread", timeout_ns);
  Thread& thread = *current_;
  if (std::exchange(thread.subject, subject) != subject || subject == nullptr) report_change();
  schedule_wakeup(current_, timeout_ns);
  suspended_.release();
  thread.resumed.acquire();
}

void SimulatedThreads::schedule_wakeup(const std::shared_ptr<Thread>& thread,
                                       Nanoseconds delay_ns) {
  scheduler_.schedule_after(
      delay_ns, [this, weak = std::weak_ptr(thread), wait_count = thread->wait_count] {
        const std::shared_ptr<Thread> waiting = weak.lock();
        if (!waiting || waiting->wait_count != wait_count) return;
        const Nanoseconds pause_ns = resume_ns_ - scheduler_.get_now_ns();
        pause_ns > 0 ? schedule_wakeup(waiting, pause_ns) : run_thread(waiting);
      });
}

void SimulatedThreads::run_thread(const std::shared_ptr<Thread>& thread) {
  ++thread->wait_count;
  thread->is_wakeup_scheduled = false;
  current_ = thread;
  thread->resumed.release();
  suspended_.acquire();
  current_.reset();
  if (!thread->has_returned) return;
  thread->thread.join();
  threads_.remove(thread);
  report_change();
}

}  // namespace canopy::simulation
