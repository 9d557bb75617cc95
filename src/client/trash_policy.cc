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

// Executes `call` on each directory below `path`, parents first, but not within nested trees.
// Returns the policies that it reports for the others.
std::set<std::pair<uint64_t, uint32_t>> call_subdirectories(const TrashContext& context,
                                                            const std::string& path,
                                                            const Handle& top_handle,
                                                            const MountCall& call,
                                                            std::string_view activity) {
  std::set<std::pair<uint64_t, uint32_t>> policies;
  RequestQueue queue(context, activity);
  const std::function<void(const SharedPath&, const Handle&)> visit_directory =
      [&](const SharedPath& directory, const Handle& handle) {
        queue.list_subdirectories(
            directory, handle, [&, directory, handle](const std::string& name) {
              const SharedPath child(directory, name);
              queue.add_lookup(child, make_call({handle, name}, call),
                               [&, child](const Response& response) {
                                 const auto policy = decode<TrashPolicy>(response.value);
                                 if (policy.tree == response.attributes.inode_number) return;
                                 policies.emplace(policy.tree, policy.retention_seconds);
                                 visit_directory(child, response.handle);
                               });
            });
      };
  visit_directory(SharedPath(normalize_path(path)), top_handle);
  queue.run_requests();
  return policies;
}

// Lists a directory only after it has its policy. From then on, no directory with another policy
// can enter it, or change its name in it. One that already has the policy can evade the walk.
std::optional<TrashPolicy> propagate_policy(const TrashContext& context, const std::string& path,
                                            uint32_t retention_seconds) {
  const Response top = execute_policy_call(context, path, SetTrashPolicy{retention_seconds});
  if (top.error != 0) return std::nullopt;
  call_subdirectories(context, path, top.handle, InheritTrashPolicy{}, "updating directories");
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
  auto policies = call_subdirectories(check_context, path, top.handle, GetTrashPolicy{},
                                      "checking directories");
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
