#include "client/admin/subtree_ranges.h"

#include <absl/container/btree_map.h>
#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include <filesystem>
#include <utility>

#include "client/admin/record_scanner.h"
#include "model/record.h"

namespace canopy {
namespace {

// A directory's subtree is the range of its placement, except at "range roots": directories whose
// placement need not extend their parent's. Every key belongs to the nearest enclosing range root.
class SubtreeSearch {
 public:
  KeyRangeSet find_ranges(BlockingClient& client, const std::string& placement,
                          absl::FunctionRef<bool(const std::string&)> includes_overflow) {
    add_member(placement);
    while (!queries_.empty()) {
      scan_records(client, std::exchange(queries_, {}),
                   [&](Table table, const KeyValue& record) { add_record(table, record); });
      follow_links();
    }
    std::vector<std::string> prefixes;
    for (const auto& [root_placement, root] : range_roots_) {
      if (root.is_member && is_full_placement(root_placement))
        prefixes.push_back(make_overflow_prefix(root_placement));
    }
    for (const std::string& prefix : prefixes) {
      if (includes_overflow(prefix)) range_roots_[prefix].is_member = true;
    }
    KeyRangeSet ranges;
    for (const auto& [root_placement, root] : range_roots_) {  // A prefix precedes its extensions.
      const KeyRange range = get_prefix_range(root_placement);
      root.is_member ? ranges.add_range(range) : ranges.remove_range(range);
    }
    return ranges;
  }

 private:
  struct DirectoryLink {
    std::string entry_key;
    std::string inode_key;  // Equals `entry_key` for an inline directory.
  };

  struct RangeRoot {
    bool is_member = false;
    std::vector<std::string> child_inode_keys;  // Of the links in its keys, until followed.
  };

  void add_member(const std::string& placement) {
    if (std::exchange(range_roots_[placement].is_member, true)) return;
    pending_members_.push_back(placement);
    const KeyRange range = get_prefix_range(placement);
    for (const KeyRange& gap : scanned_ranges_.list_gaps(range)) {
      queries_.push_back({Table::kEntry, gap, true});
      queries_.push_back({Table::kInode, gap, true});
    }
    scanned_ranges_.add_range(range);
    // At the size limit, the placements of inline children do not extend this one either.
    if (is_full_placement(placement)) {
      queries_.push_back({Table::kEntry, range, false});
    }
  }

  void add_record(Table table, const KeyValue& key_value) {
    const std::string& key = key_value.key;
    const Record record = decode_record(key_value.value);
    if (const auto* reference = std::get_if<Reference>(&record)) {
      if (S_ISDIR(reference->file_type)) new_links_.push_back({key, reference->address.key});
    } else if (const auto* inode = std::get_if<Inode>(&record); inode && inode->is_directory()) {
      placements_[key] = inode->placement;
      range_roots_.try_emplace(inode->placement);
      if (table == Table::kEntry) new_links_.push_back({key, key});
    }
  }

  // Adds every directory that is reachable through the records read so far.
  void follow_links() {
    for (DirectoryLink& link : std::exchange(new_links_, {})) {
      auto enclosing = list_enclosing_placements(link.entry_key);
      while (!range_roots_.contains(enclosing.back())) enclosing.pop_back();
      auto& [placement, root] = *range_roots_.find(enclosing.back());
      root.child_inode_keys.push_back(std::move(link.inode_key));
      if (root.is_member) pending_members_.push_back(placement);
    }
    for (const std::string& inode_key : std::exchange(requested_inode_keys_, {})) {
      if (placements_.contains(inode_key)) add_member(placements_[inode_key]);
    }
    while (!pending_members_.empty()) {
      RangeRoot& root = range_roots_[pending_members_.back()];
      pending_members_.pop_back();
      for (const std::string& inode_key : std::exchange(root.child_inode_keys, {})) {
        if (placements_.contains(inode_key)) {
          add_member(placements_[inode_key]);
        } else {
          queries_.push_back({Table::kInode, get_prefix_range(inode_key), true});
          requested_inode_keys_.push_back(inode_key);
        }
      }
    }
  }

  absl::btree_map<std::string, RangeRoot, std::less<>> range_roots_;  // By placement.
  absl::btree_map<std::string, std::string> placements_;              // By inode key.
  KeyRangeSet scanned_ranges_;
  std::vector<DumpRecords> queries_;
  std::vector<DirectoryLink> new_links_;
  std::vector<std::string> requested_inode_keys_;
  std::vector<std::string> pending_members_;
};

}  // namespace

void require_live_directory(const std::string& path, const Handle& handle) {
  if (is_snapshot_handle(handle)) {
    throw std::runtime_error(
        fmt::format("{} belongs to the snapshots; this command needs a live directory",
                    absl::CHexEscape(path)));
  }
}

std::string find_directory_placement(BlockingClient& client, const std::string& path) {
  const Response response = client.execute_request(
      {.location = {{}, path}, .flags = kFollowSymlink | kSkipDirectoryTimes});
  if (response.error != 0 || !S_ISDIR(response.attributes.mode)) {
    const int error = response.error != 0 ? response.error : ENOTDIR;
    throw std::filesystem::filesystem_error("stat", path, {error, std::generic_category()});
  }
  require_live_directory(path, response.handle);
  return std::string(get_handle_placement(response.handle));
}

KeyRangeSet find_subtree_ranges(
    BlockingClient& client, const std::string& placement,
    absl::FunctionRef<bool(const std::string& prefix)> includes_overflow) {
  return SubtreeSearch().find_ranges(client, placement, includes_overflow);
}

}  // namespace canopy
