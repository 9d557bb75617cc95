#include "client/tree_walker.h"

#include <sys/stat.h>

#include <bit>
#include <utility>

#include "client/directory_reader.h"
#include "client/path.h"
#include "client/shared_path.h"

namespace canopy {
namespace {

// Bounds the work that a traversal queues at a server, ahead of the requests of other clients.
constexpr size_t kMaxRoundCost = 1024;
constexpr size_t kReaddirCost = 16;
// Each round verifies this many ancestors of a task, every second round twice as many, and so on.
// Verifying all in each round would take quadratic time in a deep tree.
constexpr uint64_t kMinVerifiedDepth = 32;

size_t get_cost(Operation operation) { return operation == Operation::kReaddir ? kReaddirCost : 1; }

struct TreeNode {
  explicit TreeNode(const std::string& top_path) : path(normalize_path(top_path)), name(top_path) {}
  TreeNode(const std::shared_ptr<TreeNode>& directory, const std::string& entry_name)
      : parent(directory), path(directory->path, entry_name), name(entry_name) {}
  // Iterative, because the depth is unbounded.
  ~TreeNode() {
    while (parent.use_count() == 1) parent = std::exchange(parent->parent, nullptr);
  }

  std::shared_ptr<TreeNode> parent;
  SharedPath path;
  std::string name;  // The whole path for the top node.
  Handle handle;
  uint64_t inode_number = 0;
  uint64_t verified_round = 0;
  uint64_t listed_count = 0;
  size_t pending_count = 1;  // Unfinished children and pages.
  bool has_failed = false;   // It or a descendant remains.
  bool has_reported_error = false;
  bool is_unreadable = false;  // It can still be removed if it is empty.
  bool is_detached = false;    // `path` no longer leads to this directory.
};

struct Task {
  std::shared_ptr<TreeNode> node;
  Operation operation = Operation::kStat;
  CookieInterval interval;

  // The node whose handle the request uses; null if it uses the top path.
  TreeNode* get_directory() const {
    return operation == Operation::kReaddir ? node.get() : node->parent.get();
  }
};

class TreeWalker {
 public:
  TreeWalker(BlockingClient& client, const Credentials& credentials, const TreeObserver& observer)
      : client_(client), credentials_(credentials), observer_(observer) {}

  void traverse_tree(const std::string& path) {
    tasks_.push_back({std::make_shared<TreeNode>(path)});
    while (!tasks_.empty() && !has_timed_out_) {
      std::vector<Task> tasks;
      for (size_t cost = 0; !tasks_.empty() && cost < kMaxRoundCost; tasks_.pop_back()) {
        cost += get_cost(tasks_.back().operation);
        tasks.push_back(std::move(tasks_.back()));
      }
      verify_directories(tasks);
      if (!has_timed_out_) execute_tasks(std::move(tasks));
    }
  }

 private:
  Request make_request(const TreeNode& node, Operation operation, uint64_t cookie = 0) const {
    Request request{.operation = operation, .cookie = cookie, .credentials = credentials_};
    if (operation == Operation::kStat) request.flags = kSkipDirectoryTimes;
    if (operation == Operation::kReaddir) {
      request.location.base = node.handle;
    } else {
      request.location = {node.parent ? node.parent->handle : Handle(), node.name};
    }
    return request;
  }

  // Sets `is_detached` for the directories of `tasks`, whose handles follow a rename. Looks up each
  // ancestor by itself, because a longer path would follow a symlink that has replaced one.
  void verify_directories(const std::vector<Task>& tasks) {
    const uint64_t max_depth = kMinVerifiedDepth << std::countr_zero(++round_);
    std::vector<TreeNode*> nodes;
    std::vector<Request> lookups;
    for (const Task& task : tasks) {
      TreeNode* node = task.get_directory();
      for (uint64_t depth = 0; depth < max_depth && node != nullptr && !node->is_detached;
           ++depth, node = node->parent.get()) {
        if (std::exchange(node->verified_round, round_) == round_) continue;
        nodes.push_back(node);
        lookups.push_back(make_request(*node, Operation::kStat));
      }
    }
    const std::vector<Response> responses = client_.execute_requests(std::move(lookups));
    for (size_t index = 0; index < nodes.size() && !has_timed_out_; ++index) {
      const Response& response = responses[index];
      if (response.error == 0 && response.attributes.inode_number == nodes[index]->inode_number)
        continue;
      nodes[index]->is_detached = true;
      handle_error(*nodes[index], response.error != 0 ? response.error : ENOENT);
    }
    for (const Task& task : tasks) inherit_detachment(task.get_directory(), max_depth);
  }

  static void inherit_detachment(TreeNode* node, uint64_t max_depth) {
    const TreeNode* ancestor = node;
    while (ancestor != nullptr && !ancestor->is_detached && --max_depth > 0)
      ancestor = ancestor->parent.get();
    if (ancestor == nullptr || !ancestor->is_detached) return;
    for (; node != ancestor; node = node->parent.get()) node->is_detached = true;
  }

  void execute_tasks(std::vector<Task> tasks) {
    std::vector<Task> started_tasks;
    std::vector<Request> requests;
    for (Task& task : tasks) {
      const TreeNode& node = *task.node;
      if (!node.is_detached && !(node.parent && node.parent->is_detached)) {
        requests.push_back(make_request(node, task.operation, task.interval.cookie));
        started_tasks.push_back(std::move(task));
      } else if (task.operation == Operation::kReaddir) {
        release_directory(task.node);
      } else {
        finish_node(node);
      }
    }
    std::vector<Response> responses = client_.execute_requests(std::move(requests));
    for (size_t index = 0; index < responses.size() && !has_timed_out_; ++index)
      handle_response(started_tasks[index], responses[index]);
  }

  void handle_error(TreeNode& node, int error) {
    has_timed_out_ = error == kOutcomeUnknown;
    const bool is_removed = error == ENOENT || error == ESTALE;
    if ((is_removed && node.parent) || std::exchange(node.has_reported_error, true)) return;
    node.has_failed = true;
    observer_.on_error(node.path.build_string(), is_removed ? ENOENT : error);
  }

  void handle_response(const Task& task, Response& response) {
    const std::shared_ptr<TreeNode>& node = task.node;
    if (task.operation == Operation::kReaddir && response.error == EACCES) {
      node->is_unreadable = true;
    } else if (response.error != 0) {
      handle_error(*node,
                   node->is_unreadable && response.error == ENOTEMPTY ? EACCES : response.error);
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
    if (!node->parent)
      observer_.on_entry(node->path.build_string(), response.attributes.mode & S_IFMT);
    node->handle = response.handle;
    node->inode_number = response.attributes.inode_number;
    if (S_ISDIR(response.attributes.mode)) {
      tasks_.push_back({node, Operation::kReaddir});
    } else {
      tasks_.push_back({node, Operation::kUnlink});
    }
  }

  void handle_page(const std::shared_ptr<TreeNode>& directory, uint64_t end_cookie,
                   Response& page) {
    clip_page(page, end_cookie);
    directory->listed_count += page.entries.size();
    if (page.next_cookie != 0) queue_pages(directory, {page.next_cookie, end_cookie});
    const std::string path = directory->path.build_string();
    for (const DirectoryEntry& entry : page.entries) {
      observer_.on_entry(join_path(path, entry.name), entry.file_type);
      ++directory->pending_count;
      tasks_.push_back({std::make_shared<TreeNode>(directory, entry.name),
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
    if (--directory->pending_count > 0) return;
    if (directory->has_failed) {
      finish_node(*directory);
    } else {
      tasks_.push_back({directory, Operation::kRmdir});
    }
  }

  BlockingClient& client_;
  const Credentials& credentials_;
  const TreeObserver& observer_;
  std::vector<Task> tasks_;  // A stack: depth first keeps it small.
  uint64_t round_ = 0;
  bool has_timed_out_ = false;  // Every remaining task could take another whole timeout.
};

}  // namespace

void remove_tree(BlockingClient& client, const Credentials& credentials, const std::string& path,
                 const TreeObserver& observer) {
  TreeWalker(client, credentials, observer).traverse_tree(path);
}

}  // namespace canopy
