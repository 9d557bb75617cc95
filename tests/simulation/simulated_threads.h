// Blocking code that runs in simulated time.
#pragma once

#include <semaphore.h>

#include <list>
#include <thread>

#include "simulation/scheduler.h"

namespace canopy::simulation {

// The threads of one process. Each runs inside a Scheduler event until it waits, so only one runs
// at a time, and a run is a function of its seed.
class SimulatedThreads {
 public:
  explicit SimulatedThreads(Scheduler& scheduler) : scheduler_(scheduler) {}
  ~SimulatedThreads() { finish_threads(); }

  void start_thread(std::function<void()> body);
  // Resumes each thread until it returns.
  void finish_threads();
  bool is_inside_thread() const { return current_ != nullptr; }
  // No thread runs for `duration_ns`.
  void pause_threads(Nanoseconds duration_ns);
  // Ends each wait_for_change.
  void report_change();

  // The next two are called by a thread, which must hold no mutex that another one waits for.
  void sleep_for(Nanoseconds duration_ns) { suspend_thread(duration_ns, nullptr); }
  // Also ends when another thread has done more than to repeat its wait. `subject` identifies the
  // wait.
  void wait_for_change(const void* subject, Nanoseconds timeout_ns) {
    suspend_thread(timeout_ns, subject);
  }

 private:
  // std::binary_semaphore of libstdc++ 12 can lose a wakeup.
  class Semaphore {
   public:
    Semaphore() { sem_init(&semaphore_, 0, 0); }
    void release() { sem_post(&semaphore_); }
    void acquire() {
      while (sem_wait(&semaphore_) < 0) {
      }
    }

   private:
    sem_t semaphore_{};
  };

  struct Thread {
    Semaphore resumed;
    const void* subject = nullptr;  // Of its wait.
    uint64_t wait_count = 0;
    bool is_wakeup_scheduled = false;
    bool has_returned = false;
    std::thread thread;
  };

  void suspend_thread(Nanoseconds timeout_ns, const void* subject);
  void schedule_wakeup(const std::shared_ptr<Thread>& thread, Nanoseconds delay_ns);
  void run_thread(const std::shared_ptr<Thread>& thread);

  Scheduler& scheduler_;
  std::list<std::shared_ptr<Thread>> threads_;
  std::shared_ptr<Thread> current_;
  Semaphore suspended_;
  Nanoseconds resume_ns_ = 0;
};

}  // namespace canopy::simulation
