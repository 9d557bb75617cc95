#include "import/task_stack.h"

namespace canopy::importer {
namespace {

// A TransferTask ends with the file that reaches either limit.
constexpr size_t kTransferFileCount = 64;
constexpr uint64_t kTransferBytes = 16 << 20;

template <typename T>
T pop_last(std::vector<T>& tasks) {
  T task = std::move(tasks.back());
  tasks.pop_back();
  return task;
}

}  // namespace

void TaskStack::push_scans(size_t thread_index, std::vector<ScanTask> tasks) {
  if (tasks.empty()) return;
  const std::lock_guard lock(mutex_);
  std::ranges::move(tasks, std::back_inserter(scans_[thread_index]));
  scan_count_ += tasks.size();
  condition_.notify_all();
}

void TaskStack::push_transfers(std::vector<ImportedFile> files) {
  if (files.empty()) return;
  const std::lock_guard lock(mutex_);
  uint64_t byte_count = kTransferBytes;
  for (ImportedFile& file : files) {
    if (byte_count >= kTransferBytes || transfers_.back().size() == kTransferFileCount) {
      transfers_.emplace_back();
      byte_count = 0;
    }
    byte_count += file.names.front().source.size;
    transfers_.back().push_back(std::move(file));
  }
  condition_.notify_all();
}

std::optional<ImportTask> TaskStack::wait_for_task(size_t thread_index) {
  std::unique_lock lock(mutex_);
  const auto has_task = [&] { return scan_count_ > 0 || !transfers_.empty(); };
  ++waiting_thread_count_;
  condition_.wait(lock, [&] { return is_cancelled_ || has_task() || round_count_ == 0; });
  --waiting_thread_count_;
  if (is_cancelled_ || !has_task()) return std::nullopt;
  ++round_count_;
  if (!transfers_.empty()) return pop_last(transfers_);
  return take_scan(thread_index);
}

std::optional<ScanTask> TaskStack::try_start_scan(size_t thread_index) {
  const std::lock_guard lock(mutex_);
  if (is_cancelled_ || !transfers_.empty() || scan_count_ <= waiting_thread_count_)
    return std::nullopt;
  ++round_count_;
  return take_scan(thread_index);
}

std::optional<ScanTask> TaskStack::pop_scan(size_t thread_index) {
  const std::lock_guard lock(mutex_);
  if (scan_count_ <= waiting_thread_count_) return std::nullopt;
  return take_scan(thread_index);
}

ScanTask TaskStack::take_scan(size_t thread_index) {
  std::vector<ScanTask>& stack = scans_[thread_index];
  if (stack.empty()) {  // Steals the older half of the largest stack.
    std::vector<ScanTask>& victim = *std::ranges::max_element(scans_, {}, std::ranges::size);
    const auto middle = victim.end() - std::ssize(victim) / 2;
    std::move(victim.begin(), middle, std::back_inserter(stack));
    victim.erase(victim.begin(), middle);
  }
  --scan_count_;
  return pop_last(stack);
}

void TaskStack::finish_round() {
  const std::lock_guard lock(mutex_);
  if (--round_count_ == 0) condition_.notify_all();
}

void TaskStack::cancel_tasks() {
  const std::lock_guard lock(mutex_);
  is_cancelled_ = true;
  condition_.notify_all();
}

}  // namespace canopy::importer
