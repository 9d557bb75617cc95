#include "client/tree_walker.h"

#include <sys/stat.h>

#include <utility>

#include "client/directory_reader.h"
#include "client/path.h"

namespace canopy {
namespace {

// Bounds the work that a traversal queues at a server, ahead of the requests of other clients.
constexpr size_t kMaxOutstandingCost = 1024;
constexpr size_t kReaddirCost = 16;

size_t get_cost(Operation operation) { return operation == Operation::kReaddir ? kReaddirCost : 1; }

struct TreeNode {
  std::shared_ptr<TreeNode> parent;
  std::string path;
  std::string name;  // The whole path for the top node.
  Handle handle;
  uint64_t listed_count = 0;
  size_t pending_count = 1;  // Unfinished children and pages.
  bool has_failed = false;   // It or a descendant remains.
  bool has_reported_error = false;
};

struct Task {
  std::shared_ptr<TreeNode> node;
  Operation operation = Operation::kStat;
  CookieInterval interval;
};

class TreeWalker {
 public:
  TreeWalker(BlockingClient& client, const Credentials& credentials, const TreeObserver& observer,
             bool is_removing)
      : client_(client),
        credentials_(credentials),
        observer_(observer),
        is_removing_(is_removing) {}

  void traverse_tree(const std::string& path) {
    tasks_.push_back({std::make_shared<TreeNode>(TreeNode{nullptr, normalize_path(path), path})});
    while (!tasks_.empty() || outstanding_cost_ > 0) {
      for (; !tasks_.empty() && outstanding_cost_ < kMaxOutstandingCost; tasks_.pop_back()) {
        submit_task(tasks_.back());
      }
      client_.wait_until([&] { return !completions_->empty(); });
      for (auto& [task, response] : std::exchange(*completions_, {})) {
        outstanding_cost_ -= get_cost(task.operation);
        handle_response(task, response);
        // Every remaining task could take another whole timeout.
        if (response.error == kOutcomeUnknown) return;
      }
    }
  }

 private:
  using Completions = std::vector<std::pair<Task, Response>>;

  void submit_task(const Task& task) {
    const TreeNode& node = *task.node;
    Request request{
        .operation = task.operation, .cookie = task.interval.cookie, .credentials = credentials_};
    if (task.operation == Operation::kStat) request.flags = kSkipDirectoryTimes;
    if (task.operation == Operation::kReaddir) {
      request.location.base = node.handle;
    } else {
      request.location = {node.parent ? node.parent->handle : Handle(), node.name};
    }
    outstanding_cost_ += get_cost(task.operation);
    client_.get_core().submit_request(client_.get_cache(), std::move(request),
                                      [completions = completions_, task](Response response) {
                                        completions->emplace_back(task, std::move(response));
                                      });
  }

  void handle_response(const Task& task, Response& response) {
    const std::shared_ptr<TreeNode>& node = task.node;
    if (response.error != 0) {
      const bool is_removed = response.error == ENOENT || response.error == ESTALE;
      if ((!is_removed || !node->parent) && !std::exchange(node->has_reported_error, true)) {
        node->has_failed = true;
        observer_.on_error(node->path, response.error);
      }
    }
    if (task.operation == Operation::kReaddir) {
      handle_page(node, task.interval.end_cookie, response);
    } else if (task.operation == Operation::kStat && response.error == 0) {
      handle_attributes(node, response);
    } else {
      finish_node(*node);
    }
  }

  void handle_attributes(const std::shared_ptr<TreeNode>& node, const Response& response) {
    if (!node->parent) observer_.on_entry(node->path, response.attributes.mode & S_IFMT);
    node->handle = response.handle;
    if (S_ISDIR(response.attributes.mode)) {
      tasks_.push_back({node, Operation::kReaddir});
    } else if (is_removing_) {
      tasks_.push_back({node, Operation::kUnlink});
    }
  }

  void handle_page(const std::shared_ptr<TreeNode>& directory, uint64_t end_cookie,
                   Response& page) {
    clip_page(page, end_cookie);
    directory->listed_count += page.entries.size();
    if (page.next_cookie != 0) queue_pages(directory, {page.next_cookie, end_cookie});
    for (const DirectoryEntry& entry : page.entries) {
      std::string path = join_path(directory->path, entry.name);
      observer_.on_entry(path, entry.file_type);
      if (!S_ISDIR(entry.file_type) && !is_removing_) continue;
      ++directory->pending_count;
      tasks_.push_back(
          {std::make_shared<TreeNode>(TreeNode{directory, std::move(path), entry.name}),
           S_ISDIR(entry.file_type) ? Operation::kStat : Operation::kUnlink});
    }
    release_directory(directory);
  }

  void queue_pages(const std::shared_ptr<TreeNode>& directory, const CookieInterval& unread) {
    auto intervals = unread.end_cookie == 0 ? plan_intervals(unread.cookie, directory->listed_count)
                                            : std::vector{unread};
    directory->pending_count += intervals.size();
    for (; !intervals.empty(); intervals.pop_back()) {
      tasks_.push_back({directory, Operation::kReaddir, intervals.back()});
    }
  }

  void finish_node(const TreeNode& node) {
    if (!node.parent) return;
    node.parent->has_failed |= node.has_failed;
    release_directory(node.parent);
  }

  void release_directory(const std::shared_ptr<TreeNode>& directory) {
    if (!is_removing_ || --directory->pending_count > 0) return;
    if (directory->has_failed) {
      finish_node(*directory);
    } else {
      tasks_.push_back({directory, Operation::kRmdir});
    }
  }

  BlockingClient& client_;
  const Credentials& credentials_;
  const TreeObserver& observer_;
  const bool is_removing_;
  std::vector<Task> tasks_;  // A stack: depth first keeps it small.
  size_t outstanding_cost_ = 0;
  std::shared_ptr<Completions> completions_ = std::make_shared<Completions>();
};

}  // namespace

void walk_tree(BlockingClient& client, const Credentials& credentials, const std::string& path,
               const TreeObserver& observer) {
  TreeWalker(client, credentials, observer, false).traverse_tree(path);
}

void remove_tree(BlockingClient& client, const Credentials& credentials, const std::string& path,
                 const TreeObserver& observer) {
  TreeWalker(client, credentials, observer, true).traverse_tree(path);
}

}  // namespace canopy
