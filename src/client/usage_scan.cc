#include "client/usage_scan.h"

#include <fmt/core.h>

namespace canopy {

UsageScan::UsageScan(BlockingClient& client, Credentials credentials, const std::string& path,
                     const Response& top, ErrorHandler on_error)
    : client_(client), credentials_(std::move(credentials)), on_error_(std::move(on_error)) {
  tasks_.push_back({std::make_shared<Directory>(Directory{SharedPath(path), top.handle})});
}

void UsageScan::advance_scan() {
  for (auto& [task, response] : std::exchange(*completions_, {})) {
    --outstanding_count_;
    if (!has_timed_out_) handle_response(task, response);
  }
  if (has_timed_out_) return;
  for (; !tasks_.empty() && outstanding_count_ < kMaxOutstandingCount; tasks_.pop_back())
    submit_task(tasks_.back());
}

void UsageScan::finish_scan() {
  for (advance_scan(); !is_finished(); advance_scan()) {
    client_.report_progress(fmt::format("counted {} entries", usage_.inode_count));
    client_.wait_until([&] { return !completions_->empty(); });
  }
}

void UsageScan::submit_task(const Task& task) {
  Request request{.operation = Operation::kReaddir,
                  .location = {task.directory->handle, {}},
                  .flags = kWithUsage | kWithAttributes | kSkipDirectoryTimes,
                  .size = task.interval.end_cookie,
                  .cookie = task.interval.cookie};
  request.credentials = credentials_;
  ++outstanding_count_;
  client_.get_core().submit_request(client_.get_cache(), std::move(request),
                                    [completions = completions_, task](Response response) {
                                      completions->emplace_back(task, std::move(response));
                                    });
}

void UsageScan::handle_response(const Task& task, Response& response) {
  Directory& directory = *task.directory;
  if (response.error != 0) {
    has_timed_out_ = response.error == kOutcomeUnknown;
    if (response.error != ESTALE) on_error_(directory.path.build_string(), response.error);
    return;
  }
  const auto summed = decode<Usage>(response.value);
  usage_.add_usage(summed);
  directory.listed_count += summed.inode_count + response.entries.size();
  if (response.next_cookie != 0 && task.interval.end_cookie != 0) {
    tasks_.push_back({task.directory, {response.next_cookie, task.interval.end_cookie}});
  } else if (response.next_cookie != 0) {
    for (auto intervals = plan_intervals(response.next_cookie, directory.listed_count);
         !intervals.empty(); intervals.pop_back()) {
      tasks_.push_back({task.directory, intervals.back()});
    }
  }
  for (DirectoryEntry& entry : response.entries) add_entry(directory, entry);
}

void UsageScan::add_entry(const Directory& parent, DirectoryEntry& entry) {
  if (!entry.attributes) return;  // It has been removed.
  const Attributes& attributes = *entry.attributes;
  const bool is_directory = S_ISDIR(attributes.mode);
  if ((is_directory || attributes.link_count > 1) &&
      !counted_inodes_.insert(attributes.inode_number).second) {
    return;
  }
  usage_.add_inode(attributes);
  if (!is_directory) return;
  tasks_.push_back({std::make_shared<Directory>(
      Directory{{parent.path, std::move(entry.name)}, std::move(entry.handle)})});
}

}  // namespace canopy
