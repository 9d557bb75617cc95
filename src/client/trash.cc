#include "client/trash.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "client/path.h"
#include "model/mount_messages.h"

namespace canopy {
namespace {

Request make_call(Location location, const MountCall& call) {
  Request request = make_mount_request({}, call);
  request.location = std::move(location);
  return request;
}

bool is_absent(int error) { return error == ENOENT || error == ESTALE || error == ENOTDIR; }

// Runs requests in concurrent batches. A handler may add further requests.
class RequestQueue {
 public:
  using Handler = std::function<void(const Response&)>;
  static constexpr size_t kPageCost = 16;

  RequestQueue(const TrashContext& context, std::string_view activity)
      : context_(context), activity_(activity) {}

  void add_request(Request request, Handler handler, size_t cost = 1) {
    request.credentials = context_.credentials;
    tasks_.push_back({std::move(request), std::move(handler), cost});
  }

  // For a request on `path`, whose absence is no error. `handler` gets only a success.
  void add_lookup(std::string path, Request request, Handler handler, size_t cost = 1) {
    const auto handle_response = [this, path = std::move(path),
                                  handler = std::move(handler)](const Response& response) {
      if (response.error == 0) return handler(response);
      if (!is_absent(response.error)) context_.on_error(path, response.error);
    };
    add_request(std::move(request), handle_response, cost);
  }

  void list_subdirectories(const std::string& path, const Handle& handle,
                           const std::function<void(const std::string& name)>& visit,
                           uint64_t cookie = 0) {
    const auto handle_page = [=, this](const Response& page) {
      if (page.next_cookie != 0) list_subdirectories(path, handle, visit, page.next_cookie);
      for (const DirectoryEntry& entry : page.entries) {
        if (S_ISDIR(entry.file_type)) visit(entry.name);
      }
    };
    add_lookup(path, {.operation = Operation::kReaddir, .location = {handle, {}}, .cookie = cookie},
               handle_page, kPageCost);
  }

  void run_requests() {
    while (!tasks_.empty()) {
      std::vector<Request> requests;
      std::vector<Handler> handlers;
      for (size_t cost = 0; !tasks_.empty() && cost < kMaxBatchCost; tasks_.pop_back()) {
        cost += tasks_.back().cost;
        requests.push_back(std::move(tasks_.back().request));
        handlers.push_back(std::move(tasks_.back().handler));
      }
      const std::vector<Response> responses = context_.client.execute_requests(std::move(requests));
      for (size_t index = 0; index < responses.size(); ++index) {
        if (responses[index].error == kOutcomeUnknown)
          throw UnavailableError("the cluster did not answer; repeat the command to complete it");
        handlers[index](responses[index]);
      }
      request_count_ += responses.size();
      context_.client.report_progress(fmt::format("{}: {} requests", activity_, request_count_));
    }
  }

 private:
  // Bounds the work that a command queues at a server, ahead of the requests of other clients.
  static constexpr size_t kMaxBatchCost = 1024;

  struct Task {
    Request request;
    Handler handler;
    size_t cost = 1;
  };

  const TrashContext& context_;
  const std::string_view activity_;
  std::vector<Task> tasks_;  // A stack: depth first keeps it small.
  uint64_t request_count_ = 0;
};

// Lists a directory only after it has its policy. From then on, no directory with another policy
// can enter it, or change its name in it.
void propagate_policy(RequestQueue& queue, const std::string& path, const Handle& handle) {
  queue.list_subdirectories(path, handle, [&queue, path, handle](const std::string& name) {
    const std::string child = join_path(path, name);
    const auto visit_child = [&queue, child](const Response& response) {
      if (decode<TrashPolicy>(response.value).tree != response.attributes.inode_number)
        propagate_policy(queue, child, response.handle);
    };
    queue.add_lookup(child, make_call({handle, name}, InheritTrashPolicy{}), visit_child);
  });
}

Response execute_request(const TrashContext& context, Request request) {
  Response result;
  RequestQueue queue(context, "starting");
  queue.add_request(std::move(request), [&](const Response& response) { result = response; });
  queue.run_requests();
  return result;
}

Response execute_policy_call(const TrashContext& context, const std::string& path,
                             const MountCall& call) {
  Request request = make_call({{}, path}, call);
  request.flags = kFollowSymlink;
  Response response = execute_request(context, std::move(request));
  if (response.error != 0) context.on_error(path, response.error);
  return response;
}

// Finds the selected items, and the removed directories above the path, in every existing or
// removed directory to which a prefix of the path leads.
class TrashScanner {
 public:
  TrashScanner(const TrashContext& context, const std::string& path, const TrashFilter& filter)
      : queue_(context, "searching"),
        filter_(filter),
        names_(absl::StrSplit(normalize_path(path), '/', absl::SkipEmpty())) {}

  std::vector<TrashItem> find_items() {
    visit_existing_directory({{}, "/"}, "/", -static_cast<int>(names_.size()));
    queue_.run_requests();
    return std::move(items_);
  }

 private:
  struct Directory {
    std::string path;
    Handle handle;
    int depth = 0;
    std::optional<size_t> item_index;  // Set if it is removed.
  };

  // Empty from the requested path downward.
  std::string get_next_name(const Directory& directory) const {
    return directory.depth < 0 ? names_.end()[directory.depth] : "";
  }

  void visit_existing_directory(Location location, const std::string& path, int depth) {
    if (depth >= 0 && filter_.id) return;
    const auto handle_attributes = [this, path, depth](const Response& response) {
      if (!S_ISDIR(response.attributes.mode)) return;
      const Directory directory{path, response.handle, depth};
      list_entries(directory);
      const auto visit_child = [this, directory](const std::string& name) {
        visit_existing_directory({directory.handle, name}, join_path(directory.path, name),
                                 directory.depth + 1);
      };
      if (depth < 0) return visit_child(get_next_name(directory));
      queue_.list_subdirectories(path, directory.handle, visit_child);
    };
    const uint32_t flags = kSkipDirectoryTimes | (depth < 0 ? uint32_t{kFollowSymlink} : 0);
    queue_.add_lookup(path, {.location = std::move(location), .flags = flags}, handle_attributes);
  }

  void list_entries(const Directory& directory, Handle cursor = {}) {
    const ListTrash call{decode_handle(directory.handle).value_or(InodeAddress{}),
                         get_next_name(directory)};
    if (cursor.empty())
      cursor = make_trash_cursor(get_handle_placement(directory.handle), call.name);
    const auto handle_page = [this, directory](const Response& response) {
      auto page = decode<TrashPage>(response.value);
      if (!page.next_cursor.empty()) list_entries(directory, std::move(page.next_cursor));
      for (ListedTrashEntry& listed : page.entries) add_item(directory, std::move(listed));
    };
    queue_.add_lookup(directory.path, make_mount_request(std::move(cursor), call), handle_page,
                      RequestQueue::kPageCost);
  }

  bool is_selected(const TrashItem& item) const {
    // A directory is removed after its contents, so the callers apply `max_time_ns`.
    return item.entry.removal.time_ns >= filter_.min_time_ns &&
           (item.depth != 0 || filter_.id.value_or(item.get_id()) == item.get_id());
  }

  void add_item(const Directory& directory, ListedTrashEntry listed) {
    std::string path = join_path(directory.path, listed.entry.name);
    TrashItem item{std::move(path),  std::move(listed.entry), std::move(listed.key),
                   directory.handle, directory.item_index,    directory.depth + 1};
    if (!is_selected(item)) return;
    if (const TrashEntry& entry = item.entry; S_ISDIR(entry.mode)) {
      const InodeAddressView address{entry.address.inode_number, entry.address.key};
      list_entries({item.path, encode_directory_handle(address, entry.placement), item.depth,
                    items_.size()});
    }
    items_.push_back(std::move(item));
  }

  RequestQueue queue_;
  const TrashFilter filter_;
  const std::vector<std::string> names_;
  std::vector<TrashItem> items_;
};

InodeAddress get_directory_address(const TrashItem& item) {
  return decode_handle(item.directory).value_or(InodeAddress{});
}

class TrashRestorer {
 public:
  TrashRestorer(const TrashContext& context, std::vector<TrashItem> items)
      : context_(context), queue_(context, "restoring"), items_(std::move(items)) {
    for (const TrashItem& item : items_) {
      if (item.depth < 0) continue;
      const TrashItem*& latest =
          item.depth == 0 ? top_item_ : latest_items_[item.entry.directory][item.entry.name];
      if (latest == nullptr || latest->entry.removal.time_ns < item.entry.removal.time_ns)
        latest = &item;
    }
  }

  RestoreCounts restore_missing_names(const std::string& path) {
    for (const auto& [directory, items] : latest_items_) {
      const TrashItem& item = *items.begin()->second;
      if (!item.parent_index) restore_children(directory, item.directory);
    }
    queue_.run_requests();
    if (counts_.restored_count == 0 && top_item_ != nullptr) context_.on_error(path, EEXIST);
    return counts_;
  }

  RestoreCounts restore_top(const std::string& path, const std::string& destination) {
    if (top_item_ == nullptr) {
      context_.on_error(path, ENOENT);
      return {};
    }
    if (destination.empty()) restore_ancestors(*top_item_);
    const std::string& new_path = destination.empty() ? top_item_->path : destination;
    const Response response = execute_request(context_, make_restore(*top_item_, {{}, new_path}));
    handle_response(new_path, response);
    queue_.run_requests();
    return counts_;
  }

 private:
  static Request make_restore(const TrashItem& item, Location location) {
    return make_call(std::move(location), RestoreTrashEntry{get_directory_address(item), item.key});
  }

  void restore_ancestors(const TrashItem& item) {
    if (!item.parent_index) return;
    const TrashItem& parent = items_[*item.parent_index];
    restore_ancestors(parent);
    const int error = execute_request(context_, make_restore(parent, {{}, parent.path})).error;
    if (error == 0) ++counts_.restored_count;
    if (error != 0 && error != EEXIST) context_.on_error(parent.path, error);
  }

  void restore_children(uint64_t directory, const Handle& handle) {
    const auto children = latest_items_.find(directory);
    if (children == latest_items_.end()) return;
    for (const auto& child : children->second) {
      const TrashItem* item = child.second;
      const auto handle_child = [this, item](const Response& response) {
        if (response.error != EEXIST) return handle_response(item->path, response);
        ++counts_.skipped_count;
      };
      queue_.add_request(make_restore(*item, {handle, item->entry.name}), handle_child);
    }
  }

  void handle_response(const std::string& path, const Response& response) {
    if (response.error != 0) return context_.on_error(path, response.error);
    ++counts_.restored_count;
    restore_children(response.attributes.inode_number, response.handle);
  }

  const TrashContext& context_;
  RequestQueue queue_;
  const std::vector<TrashItem> items_;
  const TrashItem* top_item_ = nullptr;
  // By the inode number of the directory, and by name.
  std::map<uint64_t, std::map<std::string_view, const TrashItem*>> latest_items_;
  RestoreCounts counts_;
};

}  // namespace

uint64_t TrashItem::get_id() const {
  return load_big_endian64(split_record_key(key).suffix.data());
}

std::optional<TrashPolicy> set_trash_policy(const TrashContext& context, const std::string& path,
                                            uint32_t retention_seconds) {
  const Response top = execute_policy_call(context, path, SetTrashPolicy{retention_seconds});
  if (top.error != 0) return std::nullopt;
  RequestQueue queue(context, "updating directories");
  propagate_policy(queue, normalize_path(path), top.handle);
  queue.run_requests();
  return decode<TrashPolicy>(top.value);
}

std::optional<TrashPolicy> get_trash_policy(const TrashContext& context, const std::string& path) {
  const Response response = execute_policy_call(context, path, GetTrashPolicy{});
  return response.error == 0 ? std::optional(decode<TrashPolicy>(response.value)) : std::nullopt;
}

std::vector<TrashItem> list_trash(const TrashContext& context, const std::string& path,
                                  const TrashFilter& filter) {
  std::vector<TrashItem> items = TrashScanner(context, path, filter).find_items();
  std::erase_if(items, [&](const TrashItem& item) {
    return item.depth < 0 || item.entry.removal.time_ns > filter.max_time_ns;
  });
  for (TrashItem& item : items) item.parent_index.reset();
  std::ranges::sort(items, {}, [](const TrashItem& item) {
    return std::tie(item.path, item.entry.removal.time_ns);
  });
  return items;
}

RestoreCounts restore_from_trash(const TrashContext& context, const std::string& path,
                                 const TrashFilter& filter, const std::string& destination) {
  TrashRestorer restorer(context, TrashScanner(context, path, filter).find_items());
  if (!destination.empty()) return restorer.restore_top(path, normalize_path(destination));
  const Request stat{.location = {{}, normalize_path(path)}, .flags = kSkipDirectoryTimes};
  return !filter.id && S_ISDIR(execute_request(context, stat).attributes.mode)
             ? restorer.restore_missing_names(path)
             : restorer.restore_top(path, {});
}

// Purges the deepest items first, because an item is reachable only through its directory.
uint64_t purge_trash(const TrashContext& context, const std::string& path,
                     const TrashFilter& filter) {
  const std::vector<TrashItem> items = TrashScanner(context, path, filter).find_items();
  std::map<int, std::vector<size_t>, std::greater<>> indexes_by_depth;
  for (size_t index = 0; index < items.size(); ++index) {
    if (items[index].depth >= 0) indexes_by_depth[items[index].depth].push_back(index);
  }
  RequestQueue queue(context, "purging");
  std::vector<bool> has_remaining_child(items.size());
  const auto keep_parent = [&](const TrashItem& item) {
    if (item.parent_index) has_remaining_child[*item.parent_index] = true;
  };
  uint64_t purged_count = 0;
  const auto handle_response = [&](const TrashItem& item, const Response& response) {
    if (response.error == 0) ++purged_count;
    if (response.error == 0 || response.error == ESTALE) return;
    keep_parent(item);
    context.on_error(item.path, response.error);
  };
  for (const auto& [depth, indexes] : indexes_by_depth) {
    for (const size_t index : indexes) {
      const TrashItem& item = items[index];
      if (has_remaining_child[index] || item.entry.removal.time_ns > filter.max_time_ns) {
        keep_parent(item);
        continue;
      }
      const PurgeTrashEntry call{get_directory_address(item), item.key};
      queue.add_request(make_mount_request(encode_handle({0, item.key}), call),
                        std::bind_front(handle_response, std::cref(item)));
    }
    queue.run_requests();
  }
  return purged_count;
}

}  // namespace canopy
