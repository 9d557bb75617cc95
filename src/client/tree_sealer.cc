#include "client/tree_sealer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <map>
#include <span>

#include "client/admin/subtree_ranges.h"
#include "client/path.h"
#include "client/shared_path.h"
#include "model/mount_messages.h"

namespace canopy {
namespace {

// These bound the work that is queued at a server, ahead of the requests of other clients.
constexpr size_t kMaxOutstandingCallCount = 512;
constexpr size_t kMaxOutstandingListingCount = 32;
// Until the mounts have registered the files that were open for writing when the command began.
constexpr Nanoseconds kOpenWriterTimeoutNs = 4 * kOpenWriterScanIntervalNs;
// Until the reclaiming mount has found a file that needs fencing.
constexpr Nanoseconds kFencingStartTimeoutNs = 60 * kSecond;

struct TreeEntry {
  SharedPath path;
  Location location;  // The handle of its directory, and its name.
  Handle handle;
  Attributes attributes;

  bool is_directory() const { return S_ISDIR(attributes.mode); }
};

using Level = std::vector<TreeEntry>;  // The entries of one depth.

[[noreturn]] void throw_error(const std::string& path, int error) {
  switch (error) {
    case ECANCELED:
      throw TreeSealError(path, error, "another seal or unseal command has taken over");
    case ETXTBSY:
      throw TreeSealError(path, error, "the file is open for writing on a mount");
    case EPERM:
      throw TreeSealError(path, error,
                          "not permitted: needs its owner or root, and a key that is not confined");
    case EROFS:
      throw TreeSealError(path, error, "lies inside a sealed tree");
    case EBUSY:
      throw TreeSealError(path, error, "contains a part of another sealed tree");
    case ENAMETOOLONG:
      throw TreeSealError(path, error,
                          fmt::format("a name is too long, or the path is deeper than {} levels",
                                      kMaxSealedTreeDepth));
    default:
      throw TreeSealError(path, error, std::strerror(error));
  }
}

class LinkCounter {
 public:
  void add_entry(const TreeEntry& entry) {
    if (entry.attributes.link_count > 1)
      ++files_.try_emplace(entry.attributes.inode_number, File{entry}).first->second.name_count;
  }

  void require_no_outside_links() const {
    for (const auto& [inode_number, file] : files_) {
      const uint32_t link_count = file.entry.attributes.link_count;
      if (file.name_count >= link_count) continue;
      throw TreeSealError(file.entry.path.build_string(), EXDEV,
                          fmt::format("{} of its {} hard links are outside the tree",
                                      link_count - file.name_count, link_count));
    }
  }

 private:
  struct File {
    TreeEntry entry;
    uint32_t name_count = 0;
  };

  std::map<uint64_t, File> files_;
};

class TreeSealer {
 public:
  TreeSealer(BlockingClient& client, const Credentials& credentials, const std::string& path)
      : client_(client), credentials_(credentials), top_{SharedPath(normalize_path(path))} {
    const Response top = execute_at_top(make_top_lookup());
    require_live_directory(path, top.handle);
    top_.handle = top.handle;
    top_.attributes = top.attributes;
    seal_ = fetch_status().seal;
  }

  bool seal_tree() {
    if (seal_.state == TreeSealState::kSealed) return false;
    require_top();
    const Nanoseconds marking_start_ns = client_.get_monotonic_ns() + kOpenWriterTimeoutNs;
    try {
      check_tree();
      client_.wait_until([] { return false; }, marking_start_ns);
      set_state(TreeSealState::kMarking);
      require_unchanged_path();
      mark_tree();
    } catch (const TreeSealError& refusal) {
      if (refusal.error != ECANCELED && refusal.error != kOutcomeUnknown && seal_.is_top())
        unseal_tree();
      throw;
    }
    set_state(TreeSealState::kSealed);
    return true;
  }

  bool unseal_tree() {
    require_top();
    while (!seal_.is_top()) {
      if (cancel_pending_seal()) return false;
      seal_ = fetch_status().seal;
    }
    list_marked_levels();  // A caller who cannot list the whole tree must not begin.
    set_state(TreeSealState::kRevoking);
    wait_for_holders();
    set_state(TreeSealState::kUnmarking);
    for (std::vector<Level> levels = list_marked_levels(); !levels.empty(); levels.pop_back())
      update_marks(levels.back());
    set_state(TreeSealState::kUnsealed);
    return true;
  }

  std::vector<SealedTree> list_trees() {
    std::vector<SealedTree> trees;
    const auto select_ancestors = [&](Level& level) {
      std::erase_if(level, [](const TreeEntry& entry) { return !entry.is_directory(); });
      Level ancestors;
      execute_for_each(
          level, kMaxOutstandingCallCount,
          [](const TreeEntry& entry) { return make_mount_request(entry.handle, GetTreeSeal{}); },
          [&](const TreeEntry& entry, const Response& response) {
            if (response.error == ESTALE) return;
            if (response.error != 0) throw_error(entry.path.build_string(), response.error);
            const TreeSeal seal = decode<TreeSealStatus>(response.value).seal;
            if (seal.is_top()) trees.push_back({entry.path.build_string(), seal.state});
            if (seal.sealed_child_count > 0) ancestors.push_back(entry);
          });
      level = std::move(ancestors);
    };
    for (Level level = {top_}; !level.empty(); level = list_children(level))
      select_ancestors(level);
    std::ranges::sort(trees, {}, &SealedTree::path);
    return trees;
  }

 private:
  uint64_t get_tree() const { return top_.attributes.inode_number; }

  Request make_top_lookup() const {
    return {Operation::kStat, {{}, top_.path.build_string() + "/"}, {}, kSkipDirectoryTimes};
  }

  // Follows the state kMarking, from which on the top and its ancestors cannot be renamed.
  void require_unchanged_path() {
    if (execute_at_top(make_top_lookup()).attributes.inode_number == get_tree()) return;
    throw TreeSealError(top_.path.build_string(), ESTALE,
                        "the path has led to another directory since the command began");
  }

  void require_top() const {
    const uint64_t tree = top_.attributes.sealed_tree;
    if (tree != 0 && tree != get_tree()) throw_error(top_.path.build_string(), EROFS);
  }

  Response execute_at_top(Request request) {
    request.credentials = credentials_;
    Response response = client_.execute_request(std::move(request));
    if (response.error != 0) throw_error(top_.path.build_string(), response.error);
    return response;
  }

  template <typename Item>
  void execute_for_each(std::vector<Item>& items, size_t batch_size, auto make_request,
                        auto handle_response) {
    for (size_t begin = 0; begin < items.size(); begin += batch_size) {
      const auto batch =
          std::span(items).subspan(begin, std::min(batch_size, items.size() - begin));
      std::vector<Request> requests;
      for (const Item& item : batch)
        requests.emplace_back(make_request(item)).credentials = credentials_;
      std::vector<Response> responses = client_.execute_requests(std::move(requests));
      for (size_t index = 0; index < batch.size(); ++index)
        handle_response(batch[index], responses[index]);
    }
  }

  TreeSealStatus fetch_status() {
    return decode<TreeSealStatus>(
        execute_at_top(make_mount_request(top_.handle, GetTreeSeal{})).value);
  }

  void set_state(TreeSealState state) {
    const SetTreeSealState call{seal_.version, state};
    seal_ = decode<TreeSeal>(execute_at_top(make_mount_request(top_.handle, call)).value);
  }

  // A seal that is still checking the tree has stored nothing, so only a new version stops it.
  // Returns false if `seal_` is outdated.
  bool cancel_pending_seal() {
    try {
      set_state(TreeSealState::kUnsealed);
    } catch (const TreeSealError& refusal) {
      if (refusal.error == ECANCELED) return false;
      // The caller may not cancel a seal, or no seal can start here.
      if (refusal.error != EPERM && refusal.error != EBUSY) throw;
    }
    return true;
  }

  // Omits what is removed meanwhile.
  Level list_children(const Level& parents) {
    struct Page {
      const TreeEntry* directory = nullptr;
      uint64_t cookie = 0;
    };
    std::vector<Page> next_pages;
    for (const TreeEntry& parent : parents) {
      if (parent.is_directory()) next_pages.push_back({&parent});
    }
    const auto make_listing = [](const Page& page) {
      return Request{.operation = Operation::kReaddir,
                     .location = {page.directory->handle, {}},
                     .flags = kWithAttributes | kSkipDirectoryTimes,
                     .cookie = page.cookie};
    };
    Level children;
    const auto add_children = [&](const Page& page, Response& response) {
      const TreeEntry& directory = *page.directory;
      if (response.error != 0 && response.error != ESTALE)
        throw_error(directory.path.build_string(), response.error);
      if (response.next_cookie != 0) next_pages.push_back({&directory, response.next_cookie});
      for (DirectoryEntry& entry : response.entries) {
        if (!entry.attributes) continue;
        children.push_back({{directory.path, entry.name},
                            {directory.handle, entry.name},
                            std::move(entry.handle),
                            *entry.attributes});
      }
      client_.report_progress(
          fmt::format("listed {} entries", listed_count_ += response.entries.size()));
    };
    while (!next_pages.empty()) {
      std::vector<Page> pages = std::exchange(next_pages, {});
      execute_for_each(pages, kMaxOutstandingListingCount, make_listing, add_children);
    }
    return children;
  }

  // Finds the causes of a refusal before any write in the tree fails with EROFS.
  void check_tree() {
    LinkCounter links;
    Level unfenced_files;
    for (Level level = {top_}; !level.empty(); level = list_children(level)) {
      for (const TreeEntry& entry : level) {
        const Attributes& attributes = entry.attributes;
        if (attributes.sealed_tree != 0 && attributes.sealed_tree != get_tree())
          throw TreeSealError(entry.path.build_string(), EBUSY, "belongs to another sealed tree");
        if (credentials_.uid != 0 && credentials_.uid != attributes.uid)
          throw_error(entry.path.build_string(), EPERM);
        if (attributes.writer_count > 0) throw_error(entry.path.build_string(), ETXTBSY);
        if (attributes.needs_fencing) unfenced_files.push_back(entry);
        links.add_entry(entry);
      }
    }
    links.require_no_outside_links();
    fence_files(std::move(unfenced_files));
  }

  // Waits until a mount has copied each object that an expired writer may still change.
  void fence_files(Level files) {
    const Nanoseconds start_ns = client_.get_monotonic_ns();
    for (Nanoseconds progress_ns = start_ns; !files.empty();) {
      if (client_.get_monotonic_ns() - progress_ns > kFencingStartTimeoutNs) {
        throw TreeSealError(
            files.front().path.build_string(), ETXTBSY,
            "a mount's session has ended while it was writing the file, and no "
            "running mount has copied its object, which needs free space in the data directory");
      }
      client_.report_progress(fmt::format(
          "waiting for a mount to copy {} files whose writers' sessions have ended", files.size()));
      client_.wait_poll_interval(start_ns);
      execute_for_each(
          files, kMaxOutstandingCallCount,
          [](const TreeEntry& file) { return make_mount_request(file.handle, RequestFencing{}); },
          [&](TreeEntry& file, const Response& response) {
            if (response.error != 0 && response.error != ESTALE)
              throw_error(file.path.build_string(), response.error);
            file.attributes = response.attributes;
          });
      const auto is_copying = [](const TreeEntry& file) {
        return file.attributes.needs_fencing && file.attributes.writer_count > 0;
      };
      const auto is_fenced = [](const TreeEntry& file) {
        return !file.attributes.needs_fencing && file.attributes.writer_count == 0;
      };
      if (std::erase_if(files, is_fenced) > 0 || std::ranges::any_of(files, is_copying))
        progress_ns = client_.get_monotonic_ns();
    }
  }

  // Stores the resulting attributes in `entries`.
  void update_marks(Level& entries) {
    const UpdateSealMark call{decode_handle(top_.handle).value_or(InodeAddress{}), seal_.version};
    execute_for_each(
        entries, kMaxOutstandingCallCount,
        [&](const TreeEntry& entry) {
          Request request = make_mount_request({}, call);
          request.location = entry.location;
          return request;
        },
        [&](TreeEntry& entry, const Response& response) {
          if (response.error != 0) throw_error(entry.path.build_string(), response.error);
          entry.attributes = response.attributes;
        });
    client_.report_progress(fmt::format("updated {} entries", updated_count_ += entries.size()));
  }

  void mark_tree() {
    LinkCounter links;
    for (Level level = {top_}; !level.empty();) {
      std::erase_if(level, [](const TreeEntry& entry) { return !entry.is_directory(); });
      for (TreeEntry& directory : level) directory.location = {directory.handle, {}};
      update_marks(level);  // Stores their final times.
      level = list_children(level);
      update_marks(level);
      for (const TreeEntry& entry : level) links.add_entry(entry);
    }
    links.require_no_outside_links();
  }

  // Without the top directory.
  std::vector<Level> list_marked_levels() {
    std::vector<Level> levels;
    while (levels.empty() || !levels.back().empty()) {
      levels.push_back(levels.empty() ? list_children({top_}) : list_children(levels.back()));
      std::erase_if(levels.back(), [&](const TreeEntry& entry) {
        return entry.attributes.sealed_tree != get_tree();
      });
    }
    return levels;
  }

  void wait_for_holders() {
    const Nanoseconds start_ns = client_.get_monotonic_ns();
    while (true) {
      TreeSealStatus status = fetch_status();
      if (status.seal.version != seal_.version) throw_error(top_.path.build_string(), ECANCELED);
      if (status.holders.empty()) return;
      client_.report_progress(fmt::format("waiting for {} or more mounts, such as session {}",
                                          status.holders.size(), status.holders.front()));
      release_ended_holders(status.holders);
      client_.wait_poll_interval(start_ns);
    }
  }

  void release_ended_holders(std::vector<SessionId>& holders) {
    std::vector<SessionId> ended;
    execute_for_each(
        holders, kMaxOutstandingCallCount,
        [](SessionId session) {
          return make_mount_request(get_session_table_handle(session), CheckSession{session});
        },
        [&](SessionId session, const Response& response) {
          if (response.error == ESRCH) ended.push_back(session);
        });
    execute_for_each(
        ended, kMaxOutstandingCallCount,
        [&](SessionId session) {
          return make_mount_request(top_.handle, ReleaseSealedTree{get_tree(), session});
        },
        [](SessionId /*session*/, const Response& /*response*/) {});
  }

  BlockingClient& client_;
  const Credentials& credentials_;
  TreeEntry top_;
  TreeSeal seal_;
  uint64_t listed_count_ = 0;
  uint64_t updated_count_ = 0;
};

}  // namespace

bool seal_tree(BlockingClient& client, const Credentials& credentials, const std::string& path) {
  return TreeSealer(client, credentials, path).seal_tree();
}

bool unseal_tree(BlockingClient& client, const Credentials& credentials, const std::string& path) {
  return TreeSealer(client, credentials, path).unseal_tree();
}

std::vector<SealedTree> list_sealed_trees(BlockingClient& client, const Credentials& credentials,
                                          const std::string& path) {
  return TreeSealer(client, credentials, path).list_trees();
}

}  // namespace canopy
