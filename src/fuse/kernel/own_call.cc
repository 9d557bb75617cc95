#include "fuse/kernel/own_call.h"

#include <future>
#include <thread>

namespace canopy::fuse {
namespace {

constexpr int kMaxPollCount = 100;

}  // namespace

Status run_own_call(KernelRequest& request, std::function<void()> call) {
  std::packaged_task<void()> task(std::move(call));
  const std::future<void> result = task.get_future();
  prepare_wait();
  try {
    std::thread(std::move(task)).detach();
  } catch (const std::system_error&) {
    return {ENOMEM};
  }
  for (int count = 0; count < kMaxPollCount; ++count) {
    if (result.wait_for(kInterruptPollInterval) == std::future_status::ready) return {};
    if (request.is_interrupted(/*is_repeatable=*/true)) return {EINTR};
  }
  return {ESTALE};
}

}  // namespace canopy::fuse
