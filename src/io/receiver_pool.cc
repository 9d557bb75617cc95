#include "io/receiver_pool.h"

#include "base/check.h"

namespace canopy {

ReceiverPool::ReceiverPool(size_t thread_count) : thread_count_(thread_count) {
  check_system_call(sem_init(&wakeups_, /*pshared=*/0, /*value=*/0), "sem_init");
}

ReceiverPool::~ReceiverPool() {
  is_stopping_ = true;
  for (size_t count = threads_.size(); count > 0; --count) sem_post(&wakeups_);
  threads_.clear();
  sem_destroy(&wakeups_);
}

void ReceiverPool::start_batch(std::span<FrameStream* const> streams) {
  CHECK_INVARIANT(streams.size() <= kMaxStreamCount, "stream_count={}", streams.size());
  for (size_t index = 0; index < streams.size(); ++index) {
    jobs_[index].stream = streams[index];
    jobs_[index].is_finished.store(false, std::memory_order_relaxed);
  }
  batch_bytes_ = 0;
  cursor_ = streams.size() << 32;
  while (threads_.size() < thread_count_) threads_.emplace_back(&ReceiverPool::run_jobs, this);
  wake_thread();  // The loop pays for only one wakeup.
}

std::optional<size_t> ReceiverPool::wait_for_input(size_t index) {
  Job& job = jobs_.at(index);
  while (!job.is_finished.load(std::memory_order_acquire)) {
    if (!run_next_job()) std::this_thread::yield();
  }
  if (job.error) std::rethrow_exception(std::exchange(job.error, nullptr));
  return job.size;
}

bool ReceiverPool::run_next_job() {
  uint64_t cursor = cursor_;
  do {
    if (static_cast<uint32_t>(cursor) == cursor >> 32) return false;
  } while (!cursor_.compare_exchange_weak(cursor, cursor + 1));
  Job& job = jobs_.at(static_cast<uint32_t>(cursor));
  job.size.reset();
  // The first stream is never skipped, so each batch makes progress.
  if (static_cast<uint32_t>(cursor) == 0 || batch_bytes_ < kMaxBatchBytes) {
    thread_local std::vector<char> buffer(kReceiveSize);
    try {
      job.size = job.stream->receive_input(buffer);
      batch_bytes_ += *job.size;
    } catch (...) {
      job.error = std::current_exception();
    }
  }
  job.is_finished.store(true, std::memory_order_release);
  return true;
}

void ReceiverPool::wake_thread() {
  size_t count = idle_thread_count_;
  while (count > 0 && !idle_thread_count_.compare_exchange_weak(count, count - 1)) {
  }
  if (count > 0) sem_post(&wakeups_);
}

// A missed wakeup only leaves a batch to the loop.
void ReceiverPool::run_jobs() {
  pthread_setname_np(pthread_self(), "network-receive");
  while (!is_stopping_) {
    if (run_next_job()) wake_thread();
    while (run_next_job()) {
    }
    ++idle_thread_count_;
    while (sem_wait(&wakeups_) < 0 && errno == EINTR) {
    }
  }
}

}  // namespace canopy
