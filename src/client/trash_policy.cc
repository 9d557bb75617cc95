// Reads a trash policy, and assigns one to a tree. See client/trash.h.
#include <set>

#include "client/path.h"
#include "client/trash_requests.h"

namespace canopy {
namespace {

using trash_requests::execute_request;
using trash_requests::make_call;
using trash_requests::RequestQueue;

Response execute_policy_call(const TrashContext& context, const std::string& path,
                             const MountCall& call) {
  Request request = make_call({{}, path}, call);
  request.flags = kFollowSymlink;
  Response response = execute_request(context, std::move(request));
  if (response.error != 0) context.on_error(path, response.error);
  return response;
}

// Executes `call` on each directory below a top, parents first, but not within nested trees.
class PolicyWalk {
 public:
  using Policies = std::set<std::pair<uint64_t, uint32_t>>;

  PolicyWalk(const TrashContext& context, MountCall call, std::string_view activity)
      : queue_(context, activity), call_(std::move(call)) {}

  // Returns the policies that `call` reports outside nested trees.
  Policies call_subdirectories(const std::string& path, const Response& top) {
    visit_directory(SharedPath(normalize_path(path)), top);
    queue_.run_requests();
    return std::move(policies_);
  }

 private:
  struct Directory {
    SharedPath path;
    Handle handle;
    Nanoseconds ctime_ns = 0;          // Of its inode, before the current listing.
    std::set<uint64_t> child_numbers;  // The inode numbers of the listed subdirectories.
  };
  using DirectoryPointer = std::shared_ptr<Directory>;

  void visit_directory(SharedPath path, const Response& response) {
    list_page(std::make_shared<Directory>(
        Directory{std::move(path), response.handle, response.attributes.ctime_ns}));
  }

  // Asks for handles, which follow a rename. That needs search permission, which a directory
  // without subdirectories may lack.
  void list_page(const DirectoryPointer& directory, uint64_t cookie = 0,
                 uint32_t flags = kWithAttributes | kSkipDirectoryTimes) {
    const auto handle_page = [this, directory, cookie, flags](const Response& page) {
      if (page.error == EACCES && flags != 0) return list_page(directory, cookie, 0);
      if (page.error != 0) return queue_.report_lookup_error(directory->path, page.error);
      if (page.next_cookie != 0) {
        list_page(directory, page.next_cookie, flags);
      } else if (cookie != 0) {
        confirm_listing(directory);
      }
      for (const DirectoryEntry& entry : page.entries) {
        if (S_ISDIR(entry.file_type) && directory->child_numbers.insert(entry.inode_number).second)
          call_child(*directory, entry);
      }
    };
    queue_.add_request({.operation = Operation::kReaddir,
                        .location = {directory->handle, {}},
                        .flags = flags,
                        .cookie = cookie},
                       handle_page, RequestQueue::kPageCost);
  }

  // A listing of several pages can miss a renamed subdirectory. If that has another policy than
  // `directory`, the rename has raised the ctime.
  void confirm_listing(const DirectoryPointer& directory) {
    queue_.add_lookup(directory->path, make_mount_request(directory->handle, GetTrashPolicy{}),
                      [this, directory](const Response& response) {
                        const Nanoseconds ctime_ns = response.attributes.ctime_ns;
                        if (std::exchange(directory->ctime_ns, ctime_ns) != ctime_ns)
                          list_page(directory);
                      });
  }

  void call_child(const Directory& parent, const DirectoryEntry& entry) {
    const SharedPath path(parent.path, entry.name);
    const Location location =
        entry.handle.empty() ? Location{parent.handle, entry.name} : Location{entry.handle, {}};
    queue_.add_lookup(path, make_call(location, call_), [this, path](const Response& response) {
      const auto policy = decode<TrashPolicy>(response.value);
      if (policy.tree == response.attributes.inode_number) return;
      policies_.emplace(policy.tree, policy.retention_seconds);
      visit_directory(path, response);
    });
  }

  RequestQueue queue_;
  const MountCall call_;
  Policies policies_;
};

// Lists a directory only after it has its policy. From then on, no directory with another policy
// can enter it. One that already has the policy can evade the walk.
std::optional<TrashPolicy> propagate_policy(const TrashContext& context, const std::string& path,
                                            uint32_t retention_seconds) {
  const Response top = execute_policy_call(context, path, SetTrashPolicy{retention_seconds});
  if (top.error != 0) return std::nullopt;
  PolicyWalk(context, InheritTrashPolicy{}, "updating directories").call_subdirectories(path, top);
  return decode<TrashPolicy>(top.value);
}

}  // namespace

std::optional<TrashPolicy> set_trash_policy(const TrashContext& context, const std::string& path,
                                            uint32_t retention_seconds) {
  const Response top = execute_policy_call(context, path, GetTrashPolicy{});
  if (top.error != 0) return std::nullopt;
  bool has_failed = false;
  const TrashContext check_context{context.client, context.credentials,
                                   [&](const std::string& failed_path, int error) {
                                     has_failed = true;
                                     context.on_error(failed_path, error);
                                   }};
  auto policies = PolicyWalk(check_context, GetTrashPolicy{}, "checking directories")
                      .call_subdirectories(path, top);
  if (has_failed) return std::nullopt;
  const auto top_policy = decode<TrashPolicy>(top.value);
  policies.emplace(top_policy.tree, top_policy.retention_seconds);

  // After an interrupted call, a directory can have the new policy and its subtree the old one. An
  // unused period, as similar as possible, reaches every directory and so resets that state.
  const uint64_t tree = top.attributes.inode_number;
  if (policies.size() > 1 || policies.contains({tree, retention_seconds})) {
    policies.emplace(tree, retention_seconds);
    uint32_t unused_seconds = std::max(retention_seconds, top_policy.retention_seconds);
    const int step = unused_seconds < kMaxRetentionSeconds - kSecondsPerDay ? 1 : -1;
    while (policies.contains({tree, unused_seconds})) unused_seconds += step;
    if (!propagate_policy(context, path, unused_seconds)) return std::nullopt;
  }
  return propagate_policy(context, path, retention_seconds);
}

std::optional<TrashPolicy> get_trash_policy(const TrashContext& context, const std::string& path) {
  const Response response = execute_policy_call(context, path, GetTrashPolicy{});
  return response.error == 0 ? std::optional(decode<TrashPolicy>(response.value)) : std::nullopt;
}

}  // namespace canopy
