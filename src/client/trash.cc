#include "client/trash.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>

#include "client/path.h"
#include "client/trash_requests.h"
#include "model/acl.h"
#include "model/trash_id.h"

namespace canopy {
namespace {

using trash_requests::execute_request;
using trash_requests::is_absent;
using trash_requests::make_call;
using trash_requests::RequestQueue;

InodeAddress get_handle_address(const Handle& handle) {
  return decode_handle(handle).value_or(InodeAddress{});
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
  // Of a directory that was listed.
  std::optional<InodePermissions> permissions;

  // A directory that was removed outside a trash is kept only as the path to its entries.
  bool is_visible() const {
    return has_visible_child ||
           (depth >= 0 && (entry.removal.policy.is_enabled() || has_omitted_child));
  }
};

// Finds the selected items, and the removed directories above the path, in every existing or
// removed directory to which a prefix of the path leads.
class TrashScanner {
 public:
  TrashScanner(const TrashContext& context, const std::string& path, const TrashFilter& filter)
      : queue_(context, "searching"),
        filter_(filter),
        path_flags_(get_lookup_flags(path)),
        names_(absl::StrSplit(normalize_path(path), '/', absl::SkipEmpty())) {}

  std::vector<ScannedItem> find_items() {
    visit_existing_directory({{}, "/"}, SharedPath("/"), -static_cast<int>(names_.size()));
    queue_.run_requests();
    for (size_t index = items_.size(); index-- > 0;) {
      const ScannedItem& item = items_[index];
      if (item.parent_index && item.is_visible())
        items_[*item.parent_index].has_visible_child = true;
    }
    return std::move(items_);
  }

 private:
  struct Directory {
    SharedPath path;
    Handle handle;
    int depth = 0;
    std::optional<size_t> item_index;  // Set if it is removed.
  };

  // Empty from the requested path downward.
  std::string get_next_name(const Directory& directory) const {
    return directory.depth < 0 ? names_.end()[directory.depth] : "";
  }

  void visit_existing_directory(Location location, const SharedPath& path, int depth) {
    if (depth >= 0 && filter_.id) return;
    const auto handle_attributes = [this, path, depth](const Response& response) {
      if (!S_ISDIR(response.attributes.mode)) return;
      const Directory directory{path, response.handle, depth};
      list_entries(directory);
      const auto visit_child = [this, directory](const std::string& name) {
        visit_existing_directory({directory.handle, name}, SharedPath(directory.path, name),
                                 directory.depth + 1);
      };
      if (depth < 0) return visit_child(get_next_name(directory));
      queue_.list_subdirectories(path, directory.handle, visit_child);
    };
    const uint32_t flags = (depth == 0 ? path_flags_ : uint32_t{kSkipDirectoryTimes}) |
                           (depth < 0 ? uint32_t{kFollowSymlink} : 0);
    queue_.add_lookup(path, {.location = std::move(location), .flags = flags}, handle_attributes);
  }

  void list_entries(const Directory& directory, Handle cursor = {}) {
    const ListTrash call{get_handle_address(directory.handle), get_next_name(directory)};
    if (cursor.empty())
      cursor = make_trash_cursor(get_handle_placement(directory.handle), call.name);
    const auto handle_page = [this, directory](const Response& response) {
      if (response.error != 0) {
        if (!is_absent(response.error)) record_omitted_child(directory);
        return queue_.report_lookup_error(directory.path, response.error);
      }
      if (directory.item_index && S_ISDIR(response.attributes.mode))
        items_[*directory.item_index].permissions = get_inode_permissions(response.attributes);
      auto page = decode<TrashPage>(response.value);
      if (!page.next_cursor.empty()) list_entries(directory, std::move(page.next_cursor));
      for (ListedTrashEntry& listed : page.entries) add_item(directory, std::move(listed));
    };
    queue_.add_request(make_mount_request(std::move(cursor), call), handle_page,
                       RequestQueue::kPageCost);
  }

  void record_omitted_child(const Directory& directory) {
    if (directory.item_index) items_[*directory.item_index].has_omitted_child = true;
  }

  bool is_selected(const ScannedItem& item) const {
    // A directory is removed after its contents, so the callers apply `max_time_ns`.
    return item.entry.removal.time_ns >= filter_.min_time_ns &&
           (item.depth != 0 || !filter_.id || filter_.id == get_trash_id(item.key));
  }

  // Only after a salvage, until the repair.
  bool is_own_ancestor(const ScannedItem& item) const {
    for (auto index = item.parent_index; index; index = items_[*index].parent_index) {
      if (items_[*index].entry.address.inode_number == item.entry.address.inode_number) return true;
    }
    return false;
  }

  void add_item(const Directory& directory, ListedTrashEntry listed) {
    SharedPath path(directory.path, listed.entry.name);
    ScannedItem item{std::move(path),  std::move(listed.entry), std::move(listed.key),
                     directory.handle, directory.item_index,    directory.depth + 1};
    if (!is_selected(item)) return record_omitted_child(directory);
    if (const TrashEntry& entry = item.entry; S_ISDIR(entry.mode)) {
      if (!directory_numbers_.insert(entry.address.inode_number).second && is_own_ancestor(item))
        return;
      const InodeAddressView address{entry.address.inode_number, entry.address.key};
      list_entries({item.path, encode_directory_handle(address, entry.placement), item.depth,
                    items_.size()});
    }
    items_.push_back(std::move(item));
  }

  RequestQueue queue_;
  const TrashFilter filter_;
  const uint32_t path_flags_;  // For the last component of the requested path.
  const std::vector<std::string> names_;
  std::vector<ScannedItem> items_;
  std::set<uint64_t> directory_numbers_;  // Of the removed directories in `items_`.
};

// Erases the items whose inode has been evicted without their entry. An inode can be on a shard
// outside the listed tree, so the unchecked items stay if no response arrives for kStallTimeoutNs.
void erase_items_without_inode(const TrashContext& context, std::vector<TrashItem>& items) {
  constexpr size_t kBatchSize = 1024;
  constexpr Nanoseconds kStallTimeoutNs = 5 * kSecond;
  BlockingClient& client = context.client;
  // The errors by index in `items`. A callback can outlive this function.
  const auto errors = std::make_shared<std::map<size_t, int>>();
  for (size_t sent_count = 0; sent_count < items.size() && errors->size() == sent_count;) {
    const size_t end = std::min(items.size(), sent_count + kBatchSize);
    for (; sent_count < end; ++sent_count) {
      // The only read that finds a removed inode. It fails with another error if that exists.
      const InodeAddress& address = items[sent_count].entry.address;
      Request request =
          make_mount_request(encode_handle({0, address.key}), ListTrash{address, "."});
      request.credentials = context.credentials;
      client.get_core().submit_request(client.get_cache(), std::move(request),
                                       [errors, index = sent_count](const Response& response) {
                                         errors->emplace(index, response.error);
                                       });
    }
    while (errors->size() < sent_count) {
      const size_t response_count = errors->size();
      client.wait_until([&] { return errors->size() > response_count; },
                        client.get_monotonic_ns() + kStallTimeoutNs);
      if (errors->size() == response_count) break;
    }
    client.report_progress(fmt::format("checking: {} requests", errors->size()));
  }
  for (const auto& [index, error] : *errors) {
    if (error == ESTALE) items[index].key.clear();
  }
  std::erase_if(items, [](const TrashItem& item) { return item.key.empty(); });
}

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
    return make_call(std::move(location),
                     RestoreTrashEntry{get_handle_address(item.directory), item.key});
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
          names[{get_handle_address(*handle).inode_number, item->entry.name}].push_back(item);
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

// Whether the removal `id` was one of the existing `directory`.
bool is_restored_from(const TrashContext& context, const Response& directory, uint64_t id) {
  if (is_trash_id_of(id, directory.attributes.inode_number)) return true;
  // An id of release 0.2 says nothing about the inode. No entry has the name in `call`.
  const ListTrash call{get_handle_address(directory.handle), "."};
  const Handle cursor = make_trash_cursor(get_handle_placement(directory.handle), call.name);
  const Response page = execute_request(context, make_mount_request(cursor, call));
  return page.error == 0 && id != 0 && decode<TrashPage>(page.value).restored_id == id;
}

}  // namespace

uint64_t TrashItem::get_id() const { return get_trash_id(key); }

std::vector<TrashItem> list_trash(const TrashContext& context, const std::string& path,
                                  const TrashFilter& filter) {
  std::vector<TrashItem> items;
  for (ScannedItem& item : TrashScanner(context, path, filter).find_items()) {
    if (item.depth >= 0 && item.is_visible() && item.entry.removal.time_ns <= filter.max_time_ns)
      items.push_back({item.path.build_string(), std::move(item.entry), std::move(item.key)});
  }
  erase_items_without_inode(context, items);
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
    if (is_restored_from(context, existing, *filter.id))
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
  // Never follows a final symlink: `trash list` prints a removed directory with a final slash, and
  // a symlink may have its name by now.
  const std::string normal_path = normalize_path(path);
  const std::vector<ScannedItem> items = TrashScanner(context, normal_path, filter).find_items();
  const bool has_removed_directory = std::ranges::any_of(
      items, [](const ScannedItem& item) { return item.depth == 0 && S_ISDIR(item.entry.mode); });
  if ((get_lookup_flags(path) & kFollowSymlink) != 0 && !has_removed_directory) {
    const Request stat{.location = {{}, normal_path}, .flags = kSkipDirectoryTimes};
    if (S_ISLNK(execute_request(context, stat).attributes.mode))
      throw std::runtime_error(path + ": purge follows no final symlink; give its target's path");
  }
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
  const auto handle_response = [&](const ScannedItem& item, const Response& response) {
    if (response.error == 0 && item.is_visible()) ++purged_count;
    if (response.error == 0 || response.error == ESTALE) return;
    keep_parent(item);
    context.on_error(item.path.build_string(), response.error);
  };
  for (const auto& [depth, indexes] : indexes_by_depth) {
    for (const size_t index : indexes) {
      const ScannedItem& item = items[index];
      if (has_remaining_child[index] || item.has_omitted_child ||
          item.entry.removal.time_ns > filter.max_time_ns) {
        keep_parent(item);
        continue;
      }
      const PurgeTrashEntry call{get_handle_address(item.directory), item.key};
      queue.add_request(make_mount_request(encode_handle({0, item.key}), call),
                        std::bind_front(handle_response, std::cref(item)));
    }
    queue.run_requests();
  }
  return purged_count;
}

}  // namespace canopy
