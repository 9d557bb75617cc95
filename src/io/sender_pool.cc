#include "io/sender_pool.h"

namespace canopy {
namespace {

// A thread wakes another while this many streams are queued. Fewer are sent before that one runs.
constexpr size_t kMinSharedStreamCount = 8;

}  // namespace

SenderPool::~SenderPool() {
  const std::lock_guard lock(mutex_);
  is_stopping_ = true;
  condition_.notify_all();
}

void SenderPool::send_streams(std::span<FrameStream* const> streams) {
  while (threads_.size() < thread_count_) threads_.emplace_back(&SenderPool::run_sends, this);
  for (FrameStream* stream : streams) stream->begin_background_send();
  {
    const std::lock_guard lock(mutex_);
    streams_.insert(streams_.end(), streams.begin(), streams.end());
  }
  condition_.notify_one();  // The loop pays for only one wake-up.
}

FrameStream* SenderPool::wait_for_stream() {
  std::unique_lock lock(mutex_);
  condition_.wait(lock, [this] { return is_stopping_ || !streams_.empty(); });
  if (streams_.empty()) return nullptr;
  FrameStream* stream = streams_.front();
  streams_.pop_front();
  const bool needs_another_thread = streams_.size() >= kMinSharedStreamCount;
  lock.unlock();
  if (needs_another_thread) condition_.notify_one();
  return stream;
}

void SenderPool::run_sends() {
  pthread_setname_np(pthread_self(), "network-send");
  while (FrameStream* stream = wait_for_stream()) {
    if (stream->run_background_send()) loop_.post([] {});
  }
}

}  // namespace canopy
