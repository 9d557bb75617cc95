#include "client/tree_walker.h"

#include <sys/stat.h>

#include <utility>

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
  size_t pending_count = 1;  // Unfinished children, plus one until its own listing ends.
  bool has_failed = false;   // It or a descendant remains.
};

struct Task {
  std::shared_ptr<TreeNode> node;
  Operation operation = Operation::kStat;
  uint64_t cookie = 0;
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
      for (const auto& [task, response] : std::exchange(*completions_, {})) {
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
        .operation = task.operation, .cookie = task.cookie, .credentials = credentials_};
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

  void handle_response(const Task& task, const Response& response) {
    const std::shared_ptr<TreeNode>& node = task.node;
    if (response.error != 0) {
      const bool is_removed = response.error == ENOENT || response.error == ESTALE;
      node->has_failed = !is_removed || !node->parent;
      if (node->has_failed) observer_.on_error(node->path, response.error);
    }
    if (task.operation == Operation::kReaddir) {
      handle_page(node, response);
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

  void handle_page(const std::shared_ptr<TreeNode>& directory, const Response& page) {
    if (page.next_cookie != 0) tasks_.push_back({directory, Operation::kReaddir, page.next_cookie});
    for (const DirectoryEntry& entry : page.entries) {
      std::string path = join_path(directory->path, entry.name);
      observer_.on_entry(path, entry.file_type);
      if (!S_ISDIR(entry.file_type) && !is_removing_) continue;
      ++directory->pending_count;
      tasks_.push_back(
          {std::make_shared<TreeNode>(TreeNode{directory, std::move(path), entry.name}),
           S_ISDIR(entry.file_type) ? Operation::kStat : Operation::kUnlink});
    }
    if (page.next_cookie == 0) release_directory(directory);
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

Response read_all_pages(const std::function<Response(uint64_t cookie)>& read_page) {
  Response listing;
  do {
    Response page = read_page(listing.next_cookie);
    if (page.error != 0) return page;
    for (DirectoryEntry& entry : page.entries) listing.entries.push_back(std::move(entry));
    listing.next_cookie = page.next_cookie;
  } while (listing.next_cookie != 0);
  return listing;
}

void walk_tree(BlockingClient& client, const Credentials& credentials, const std::string& path,
               const TreeObserver& observer) {
  TreeWalker(client, credentials, observer, false).traverse_tree(path);
}

void remove_tree(BlockingClient& client, const Credentials& credentials, const std::string& path,
                 const TreeObserver& observer) {
  TreeWalker(client, credentials, observer, true).traverse_tree(path);
}

}  // namespace canopy
