#include "io/sender_pool.h"

namespace canopy {
namespace {

// A thread wakes another while this many streams are queued. Fewer are sent before that one runs.
constexpr size_t kMinSharedStreamCount = 8;

}  // namespace

SenderPool::SenderPool(EventLoop& loop, size_t thread_count)
    : loop_(loop), thread_count_(thread_count) {
  check_system_call(sem_init(&wakeups_, /*pshared=*/0, /*value=*/0), "sem_init");
}

SenderPool::~SenderPool() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  for (size_t count = threads_.size(); count > 0; --count) sem_post(&wakeups_);
  threads_.clear();
  sem_destroy(&wakeups_);
}

void SenderPool::send_streams(std::span<FrameStream* const> streams) {
  while (threads_.size() < thread_count_) threads_.emplace_back(&SenderPool::run_sends, this);
  for (FrameStream* stream : streams) stream->begin_background_send();
  std::unique_lock lock(mutex_);
  streams_.insert(streams_.end(), streams.begin(), streams.end());
  wake_thread(std::move(lock));  // The loop pays for only one wake-up.
}

void SenderPool::wake_thread(std::unique_lock<std::mutex> lock) {
  if (idle_thread_count_ == 0) return;
  --idle_thread_count_;
  lock.unlock();
  sem_post(&wakeups_);
}

FrameStream* SenderPool::wait_for_stream() {
  std::unique_lock lock(mutex_);
  for (; streams_.empty(); lock.lock()) {
    if (is_stopping_) return nullptr;
    ++idle_thread_count_;
    lock.unlock();
    while (sem_wait(&wakeups_) < 0 && errno == EINTR) {
    }
  }
  FrameStream* stream = streams_.front();
  streams_.pop_front();
  if (streams_.size() >= kMinSharedStreamCount) wake_thread(std::move(lock));
  return stream;
}

void SenderPool::run_sends() {
  pthread_setname_np(pthread_self(), "network-send");
  while (FrameStream* stream = wait_for_stream()) {
    if (stream->run_background_send()) loop_.post([] {});
  }
}

}  // namespace canopy
