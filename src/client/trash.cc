#include "client/trash.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>

#include "client/path.h"
#include "client/trash_requests.h"
#include "model/acl.h"

namespace canopy {
namespace {

using trash_requests::execute_request;
using trash_requests::is_absent;
using trash_requests::make_call;
using trash_requests::RequestQueue;

uint64_t get_inode_number(const Handle& handle) {
  return decode_handle(handle).value_or(InodeAddress{}).inode_number;
}

// As in POSIX, a final "/" or "/." selects the target of a symlink.
uint32_t get_lookup_flags(const std::string& path) {
  const bool follows_symlink = path.ends_with('/') || path.ends_with("/.");
  return kSkipDirectoryTimes | (follows_symlink ? uint32_t{kFollowSymlink} : 0);
}

struct ScannedItem {
  SharedPath path;
  TrashEntry entry;
  std::string key;
  Handle directory;
  // Of the removed directory that contained it, in the same vector and below its own index.
  std::optional<size_t> parent_index;
  int depth = 0;                   // Relative to the requested path.
  bool has_omitted_child = false;  // It is not selected, or the listing has failed.
  bool has_visible_child = false;
  Nanoseconds expiry_ns = 0;  // A directory lasts as long as the items in it.
  // Of a directory that was listed.
  std::optional<InodePermissions> permissions;

  // A directory that was removed outside a trash is kept only as the path to its entries.
  bool is_visible() const {
    return has_visible_child ||
           (depth >= 0 && (entry.removal.policy.is_enabled() || has_omitted_child));
  }
};

// Finds the selected items, and the removed directories above the path, in every existing or
// removed directory to which a prefix of the path leads. Descends by handle, so that it also finds
// the items in a directory that is removed or restored meanwhile.
class TrashScanner {
 public:
  TrashScanner(const TrashContext& context, const std::string& path, const TrashFilter& filter,
               bool follows_symlinks = true)
      : queue_(context, "searching"),
        filter_(filter),
        follows_symlinks_(follows_symlinks),
        selects_symlink_target_((get_lookup_flags(path) & kFollowSymlink) != 0),
        names_(absl::StrSplit(normalize_path(path), '/', absl::SkipEmpty())) {}

  std::vector<ScannedItem> find_items() {
    visit_directory({SharedPath("/"), {}, -static_cast<int>(names_.size())});
    queue_.run_requests();
    for (size_t index = items_.size(); index-- > 0;) {
      const ScannedItem& item = items_[index];
      if (!item.parent_index || !item.is_visible()) continue;
      ScannedItem& parent = items_[*item.parent_index];
      parent.has_visible_child = true;
      parent.expiry_ns = std::max(parent.expiry_ns, item.expiry_ns);
    }
    return std::move(items_);
  }

  // The path and the depth of a symlink that the path leads through, unless `follows_symlinks`.
  const std::optional<std::pair<std::string, int>>& get_skipped_symlink() const {
    return skipped_symlink_;
  }

 private:
  struct Directory {
    SharedPath path;
    Handle handle;
    int depth = 0;
    std::optional<size_t> item_index;  // Set if it is removed.
  };

  void visit_directory(const Directory& directory) {
    if (directory.depth >= 0 && filter_.id && !directory.item_index) return;
    // It can be in two pages, and its own ancestor between a salvage and the repair.
    if (visited_.emplace(get_inode_number(directory.handle), std::min(directory.depth, 0)).second)
      list_page(directory, {});
  }

  void list_page(const Directory& directory, const std::string& cursor) {
    const auto handle_page = [this, directory](const Response& response) {
      if (response.error != 0) {
        if (!is_absent(response.error)) record_omitted_child(directory);
        return queue_.report_lookup_error(directory.path, response.error);
      }
      if (directory.item_index)
        items_[*directory.item_index].permissions = get_inode_permissions(response.attributes);
      auto page = decode<TrashPage>(response.value);
      if (!page.next_cursor.empty()) list_page(directory, page.next_cursor);
      for (ListedChild& child : page.children) visit_child(directory, std::move(child));
      for (ListedTrashEntry& listed : page.entries) add_item(directory, std::move(listed));
    };
    const ListTrash call{directory.handle, directory.depth < 0 ? names_.end()[directory.depth] : "",
                         cursor};
    queue_.add_request(
        make_mount_request(cursor.empty() ? directory.handle : make_key_handle(cursor), call),
        handle_page, RequestQueue::kPageCost);
  }

  void visit_child(const Directory& directory, ListedChild child) {
    const SharedPath path(directory.path, child.name);
    const int depth = directory.depth + 1;
    if (!child.handle.empty()) return visit_directory({path, std::move(child.handle), depth});
    if (depth == 0 && !selects_symlink_target_) return;
    if (!follows_symlinks_) {
      skipped_symlink_ = {path.build_string(), depth};
      return;
    }
    const auto handle_attributes = [this, path, depth](const Response& response) {
      if (response.error != 0) return queue_.report_lookup_error(path, response.error);
      if (S_ISDIR(response.attributes.mode)) visit_directory({path, response.handle, depth});
    };
    queue_.add_request({.location = {directory.handle, std::move(child.name)},
                        .flags = kSkipDirectoryTimes | kFollowSymlink},
                       handle_attributes);
  }

  void record_omitted_child(const Directory& directory) {
    if (directory.item_index) items_[*directory.item_index].has_omitted_child = true;
  }

  bool is_selected(const ScannedItem& item) const {
    // A directory is removed after its contents, so the callers apply `max_time_ns`.
    return item.entry.removal.time_ns >= filter_.min_time_ns &&
           (item.depth != 0 || !filter_.id || filter_.id == get_trash_id(item.key));
  }

  void add_item(const Directory& directory, ListedTrashEntry listed) {
    SharedPath path(directory.path, listed.entry.name);
    ScannedItem item{std::move(path),  std::move(listed.entry), std::move(listed.key),
                     directory.handle, directory.item_index,    directory.depth + 1};
    if (!is_selected(item)) return record_omitted_child(directory);
    item.expiry_ns = item.entry.removal.get_expiry_ns();
    if (S_ISDIR(item.entry.mode))
      visit_directory({item.path, std::move(listed.handle), item.depth, items_.size()});
    items_.push_back(std::move(item));
  }

  RequestQueue queue_;
  const TrashFilter filter_;
  const bool follows_symlinks_;
  const bool selects_symlink_target_;  // Applies to the last component of the path.
  const std::vector<std::string> names_;
  std::vector<ScannedItem> items_;
  std::set<std::pair<uint64_t, int>> visited_;  // Inode numbers, with their depths up to 0.
  std::optional<std::pair<std::string, int>> skipped_symlink_;
};

// Whether the existing inode with `attributes` may receive the entries of the directory `removed`.
bool may_merge_into(const ScannedItem& removed, const Attributes& attributes) {
  if (!S_ISDIR(attributes.mode) || attributes.uid != removed.entry.uid) return false;
  const uint32_t granted_bits = attributes.mode & (S_IRWXG | S_IRWXO);
  if (granted_bits == 0) return true;
  return (granted_bits & ~removed.entry.mode) == 0 &&
         (removed.entry.mode & ~attributes.mode & S_ISVTX) == 0 && removed.permissions &&
         removed.permissions->gid == attributes.gid &&
         removed.permissions->acl_digest == get_acl_digest(attributes);
}

// Works level by level, because several removed directories can supply names to one destination.
class TrashRestorer {
 public:
  TrashRestorer(const TrashContext& context, std::vector<ScannedItem> items)
      : context_(context), queue_(context, "restoring"), items_(std::move(items)) {
    for (const ScannedItem& item : items_) {
      if (item.is_visible()) items_by_depth_[item.depth].push_back(&item);
    }
    for (auto& [depth, level] : items_by_depth_) {
      std::ranges::stable_sort(level, std::greater(),
                               [](const ScannedItem* item) { return item->entry.removal.time_ns; });
      if (depth == 0) top_item_ = level.front();
    }
  }

  RestoreCounts restore_missing_names(const std::string& path) {
    merges_all_versions_ = true;
    restore_levels();
    if (counts_.restored_count == 0 && top_item_ != nullptr && !has_failed_)
      context_.on_error(path, EEXIST);
    return counts_;
  }

  // For a directory that an interrupted restore_top has restored.
  RestoreCounts resume_restore() {
    items_by_depth_.erase(items_by_depth_.begin(), items_by_depth_.upper_bound(0));
    restore_levels();
    return counts_;
  }

  RestoreCounts restore_top(const std::string& path, const std::string& destination) {
    if (top_item_ == nullptr) {
      context_.on_error(path, ENOENT);
      return {};
    }
    if (destination.empty() && !restore_ancestors(*top_item_)) return counts_;
    const SharedPath new_path = destination.empty() ? top_item_->path : SharedPath(destination);
    const Request request = make_restore(*top_item_, {{}, new_path.build_string()});
    handle_response(*top_item_, new_path, execute_request(context_, request));
    // The other items below the path are those of an existing directory with that name.
    for (auto& [depth, level] : items_by_depth_)
      std::erase_if(level, [](const ScannedItem* item) { return !item->parent_index; });
    restore_levels();
    return counts_;
  }

 private:
  using Items = std::vector<const ScannedItem*>;  // The latest removal is the first.

  static Request make_restore(const ScannedItem& item, Location location) {
    return make_call(std::move(location), RestoreTrashEntry{item.directory, item.key});
  }

  // Returns whether the parent's path leads to a directory that may receive `item`.
  bool restore_ancestors(const ScannedItem& item) {
    if (!item.parent_index) return true;
    const ScannedItem& parent = items_[*item.parent_index];
    if (!restore_ancestors(parent)) return false;
    const Request request = make_restore(parent, {{}, parent.path.build_string()});
    const int error = execute_request(context_, request).error;
    if (error == 0) ++counts_.restored_count;
    if (error == EEXIST) {
      const Request stat{.location = request.location, .flags = kSkipDirectoryTimes};
      if (may_merge_into(parent, execute_request(context_, stat).attributes)) return true;
    }
    if (error != 0) report_error(parent.path, error);
    return error == 0;
  }

  void restore_levels() {
    for (const auto& [depth, level] : items_by_depth_) {
      // By the inode number of the destination, and by name.
      std::map<std::pair<uint64_t, std::string_view>, Items> names;
      for (const ScannedItem* item : level) {
        if (const Handle* handle = find_destination(*item))
          names[{get_inode_number(*handle), item->entry.name}].push_back(item);
      }
      for (const auto& [name, versions] : names)
        depth > 0 ? restore_name(versions) : merge_directories(versions);
      queue_.run_requests();
    }
  }

  // The existing directory into which `item` belongs; null if its own was not restored or merged.
  const Handle* find_destination(const ScannedItem& item) const {
    if (!item.parent_index) return &item.directory;
    const auto destination = destinations_.find(item.entry.directory);
    return destination == destinations_.end() ? nullptr : &destination->second;
  }

  Location get_location(const ScannedItem& item) const {
    return {*find_destination(item), item.entry.name};
  }

  // `versions` must stay valid until the queue is empty.
  void restore_name(const Items& versions) {
    const ScannedItem& latest = *versions.front();
    const auto handle_restore = [this, &versions, &latest](const Response& response) {
      if (response.error == EEXIST) {
        ++counts_.skipped_count;
        if (merges_all_versions_) return merge_directories(versions);
        // In a directory that this call has restored, the name was created concurrently.
        if (latest.parent_index) merge_directories({&latest});
        return;
      }
      handle_response(latest, latest.path, response);
      if (response.error == 0 && merges_all_versions_)
        merge_directories({versions.begin() + 1, versions.end()});
    };
    queue_.add_request(make_restore(latest, get_location(latest)), handle_restore);
  }

  // Makes the inode that has the name of `versions` the destination of their entries.
  void merge_directories(Items versions) {
    std::erase_if(versions, [](const ScannedItem* item) { return !item->has_visible_child; });
    if (versions.empty()) return;
    const auto handle_attributes = [this, versions](const Response& response) {
      for (const ScannedItem* item : versions) {
        if (response.error == 0 && may_merge_into(*item, response.attributes)) {
          destinations_[item->entry.address.inode_number] = response.handle;
        } else {
          report_error(item->path, response.error != 0 ? response.error : EEXIST);
        }
      }
    };
    queue_.add_request({.location = get_location(*versions.front()), .flags = kSkipDirectoryTimes},
                       handle_attributes);
  }

  void handle_response(const ScannedItem& item, const SharedPath& path, const Response& response) {
    if (response.error != 0) return report_error(path, response.error);
    ++counts_.restored_count;
    if (item.has_visible_child) destinations_[item.entry.address.inode_number] = response.handle;
  }

  void report_error(const SharedPath& path, int error) {
    has_failed_ = true;
    context_.on_error(path.build_string(), error);
  }

  const TrashContext& context_;
  RequestQueue queue_;
  const std::vector<ScannedItem> items_;
  std::map<int, Items> items_by_depth_;
  const ScannedItem* top_item_ = nullptr;
  std::map<uint64_t, Handle> destinations_;  // By the inode number of a removed directory.
  bool merges_all_versions_ = false;  // Otherwise only the last directory of each name counts.
  bool has_failed_ = false;
  RestoreCounts counts_;
};

// Whether the existing `directory` was last restored from the removal `id`.
bool is_restored_from(const TrashContext& context, const Handle& directory, uint64_t id) {
  const ListTrash call{directory, "."};  // No entry has that name.
  const Response page = execute_request(context, make_mount_request(directory, call));
  return page.error == 0 && id != 0 && decode<TrashPage>(page.value).restored_id == id;
}

std::optional<TrashPolicy> execute_policy_call(const TrashContext& context, const std::string& path,
                                               const MountCall& call) {
  Request request = make_call({{}, path}, call);
  request.flags = kFollowSymlink;
  const Response response = execute_request(context, std::move(request));
  if (response.error == 0) return decode<TrashPolicy>(response.value);
  context.on_error(path, response.error);
  return std::nullopt;
}

// The items for a purge of `path`. `trash list` prints the paths of removed directories, and a
// symlink may have such a name by now.
std::vector<ScannedItem> find_purged_items(const TrashContext& context, const std::string& path,
                                           const TrashFilter& filter) {
  TrashScanner scanner(context, path, filter, /*follows_symlinks=*/false);
  std::vector<ScannedItem> items = scanner.find_items();
  const auto& symlink = scanner.get_skipped_symlink();
  if (symlink && std::ranges::none_of(items, [&](const ScannedItem& item) {
        return item.depth == symlink->second && S_ISDIR(item.entry.mode);
      })) {
    throw std::runtime_error(fmt::format(
        "{}: purge does not follow the symlink {}; give its target's path", path, symlink->first));
  }
  return items;
}

}  // namespace

std::optional<TrashPolicy> set_trash_policy(const TrashContext& context, const std::string& path,
                                            uint32_t retention_seconds) {
  return execute_policy_call(context, path, SetTrashPolicy{retention_seconds});
}

std::optional<TrashPolicy> get_trash_policy(const TrashContext& context, const std::string& path) {
  return execute_policy_call(context, path, GetTrashPolicy{});
}

std::vector<TrashItem> list_trash(const TrashContext& context, const std::string& path,
                                  const TrashFilter& filter) {
  std::vector<TrashItem> items;
  for (ScannedItem& item : TrashScanner(context, path, filter).find_items()) {
    if (item.depth >= 0 && item.is_visible() && item.entry.removal.time_ns <= filter.max_time_ns) {
      items.push_back(
          {item.path.build_string(), std::move(item.entry), std::move(item.key), item.expiry_ns});
    }
  }
  std::ranges::sort(items, {}, [](const TrashItem& item) {
    return std::tie(item.path, item.entry.removal.time_ns);
  });
  return items;
}

RestoreCounts restore_from_trash(const TrashContext& context, const std::string& path,
                                 const TrashFilter& filter, const std::string& destination) {
  // Only a removal of `path` itself can get a `destination`, so no final symlink is followed then.
  const std::string scanned_path = destination.empty() ? path : normalize_path(path);
  const auto make_restorer = [&](const TrashFilter& selection) {
    return TrashRestorer(context, TrashScanner(context, scanned_path, selection).find_items());
  };
  if (!destination.empty())
    return make_restorer(filter).restore_top(path, normalize_path(destination));
  const Request stat{.location = {{}, normalize_path(path)}, .flags = get_lookup_flags(path)};
  if (const Response existing = execute_request(context, stat); S_ISDIR(existing.attributes.mode)) {
    if (!filter.id) return make_restorer(filter).restore_missing_names(path);
    if (is_restored_from(context, existing.handle, *filter.id))
      return make_restorer({.min_time_ns = filter.min_time_ns}).resume_restore();
  }
  return make_restorer(filter).restore_top(path, {});
}

Nanoseconds fetch_cluster_time(const TrashContext& context) {
  execute_request(context, {.location = {{}, "/"}, .flags = kSkipDirectoryTimes});
  const Nanoseconds time_ns = context.client.get_core().get_hybrid_time_ns();
  if (time_ns == 0) throw UnavailableError("the cluster did not report its time");
  return time_ns;
}

// Purges the deepest items first, because an item is reachable only through its directory.
uint64_t purge_trash(const TrashContext& context, const std::string& path,
                     const TrashFilter& filter) {
  const std::vector<ScannedItem> items = find_purged_items(context, path, filter);
  std::map<int, std::vector<size_t>, std::greater<>> indexes_by_depth;
  for (size_t index = 0; index < items.size(); ++index) {
    if (items[index].depth >= 0) indexes_by_depth[items[index].depth].push_back(index);
  }
  RequestQueue queue(context, "purging");
  std::vector<bool> has_remaining_child(items.size());
  const auto keep_parent = [&](const ScannedItem& item) {
    if (item.parent_index) has_remaining_child[*item.parent_index] = true;
  };
  uint64_t purged_count = 0;
  const std::function<void(const ScannedItem&)> purge_item = [&](const ScannedItem& item) {
    const auto handle_response = [&](const Response& response) {
      if (response.error == EINPROGRESS) {
        throw std::runtime_error(
            "nothing is purged during the link migration; `canopy status` shows its progress");
      }
      if (response.error == 0 && !decode<bool>(response.value)) return purge_item(item);
      if (response.error == 0 && item.is_visible()) ++purged_count;
      if (response.error == 0 || response.error == ESTALE) return;
      keep_parent(item);
      context.on_error(item.path.build_string(), response.error);
    };
    queue.add_request(
        make_mount_request(make_key_handle(item.key), PurgeTrashEntry{item.directory, item.key}),
        handle_response);
  };
  for (const auto& [depth, indexes] : indexes_by_depth) {
    for (const size_t index : indexes) {
      const ScannedItem& item = items[index];
      if (has_remaining_child[index] || item.has_omitted_child ||
          item.entry.removal.time_ns > filter.max_time_ns) {
        keep_parent(item);
        continue;
      }
      purge_item(item);
    }
    queue.run_requests();
  }
  return purged_count;
}

}  // namespace canopy
