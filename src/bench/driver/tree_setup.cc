#include "bench/driver/tree_setup.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>

namespace canopy {
namespace {

constexpr size_t kMaxExampleCount = 10;

// Empty for a child of "/".
std::string_view get_parent_path(std::string_view path) { return path.substr(0, path.rfind('/')); }

std::span<const TreeEntry> select_share(std::span<const TreeEntry> entries, Partition partition) {
  return entries.first(partition.get_end(entries.size()))
      .subspan(partition.get_begin(entries.size()));
}

// The directories in `entries` and all ancestors, by depth.
std::map<size_t, std::vector<std::string_view>> list_directories(
    std::span<const TreeEntry> entries) {
  std::map<size_t, std::vector<std::string_view>> directories;
  absl::flat_hash_set<std::string_view> visited = {""};
  for (const TreeEntry& entry : entries) {
    for (std::string_view path = entry.type == 'd' ? entry.path : get_parent_path(entry.path);
         visited.insert(path).second; path = get_parent_path(path)) {
      directories[std::count(path.begin(), path.end(), '/')].push_back(path);
    }
  }
  return directories;
}

using NameSet = absl::flat_hash_set<std::string_view>;

NameSet list_top_level_names(std::span<const TreeEntry> setup, const OperationTrace& trace) {
  NameSet names;
  const auto add_path = [&](std::string_view path) {
    if (get_parent_path(path).empty()) names.insert(get_final_name(path));
  };
  for (const TreeEntry& entry : setup) add_path(entry.path);
  for (const TraceOperation& operation : trace.operations) {
    if (is_write(operation.call)) add_path(operation.path);
    if (operation.call == TraceCall::kRename || operation.call == TraceCall::kLink) {
      add_path(operation.argument);
    }
  }
  return names;
}

// Compares the pages of one directory with its expected children.
class ListingComparison {
 public:
  ListingComparison(std::string_view directory, std::span<const TreeEntry* const> children,
                    const NameSet& top_level_names, TreeDifferences& differences)
      : directory_(directory), top_level_names_(top_level_names), differences_(differences) {
    for (const TreeEntry* child : children)
      unseen_types_[get_final_name(child->path)] = child->type;
  }

  void operator()(const Response& page) {
    if (page.error != ENOENT && page.error != ENOTDIR) {
      require_success({.call = TraceCall::kReaddir, .path = directory_}, page.error);
    }
    for (const DirectoryEntry& entry : page.entries) {
      const auto expected = unseen_types_.extract(entry.name);
      if (expected.empty()) {
        if (!directory_.empty() || top_level_names_.contains(entry.name)) {
          add_difference(entry.name, "is not in final.tsv, or was listed twice");
        }
      } else if (const char type = get_type_letter(entry.file_type); type != expected.mapped()) {
        add_difference(entry.name,
                       fmt::format("has type {}, expected {}", type, expected.mapped()));
      }
    }
    if (page.next_cookie != 0) return;
    for (const auto& [name, type] : unseen_types_) add_difference(name, "is missing");
  }

 private:
  void add_difference(std::string_view name, std::string_view problem) {
    differences_.add_difference(fmt::format("{}/{}", directory_, name), problem);
  }

  std::string_view directory_;
  const NameSet& top_level_names_;
  TreeDifferences& differences_;
  absl::flat_hash_map<std::string_view, char> unseen_types_;
};

}  // namespace

void TreeDifferences::add_difference(std::string_view path, std::string_view problem) {
  if (++count <= kMaxExampleCount)
    examples.push_back(fmt::format("{} {}", escape_text(path), problem));
}

uint64_t create_entries(const ClusterAccess& access, std::span<const TreeEntry> entries,
                        Partition part, uint32_t process_count) {
  entries = select_share(entries, part);
  const auto create_share = [&](Worker& worker, Partition partition) {
    BenchClient client(access);
    const std::span<const TreeEntry> share = select_share(entries, partition);
    for (const auto& [depth, paths] : list_directories(share)) {
      for (const std::string_view path : paths) client.submit_creation('d', path);
      client.drain_pipeline();
    }
    for (const TreeEntry& entry : share) {
      if (entry.type == 'f') client.submit_creation('f', entry.path);
      worker.add_progress(1);
    }
    client.drain_pipeline();
    return encode(client.get_existing_file_count());
  };
  uint64_t existing_count = 0;
  for (const std::string& output :
       run_workers(partition_work(process_count, create_share), "setup", entries.size())) {
    existing_count += decode<uint64_t>(output);
  }
  return existing_count;
}

TreeDifferences compare_tree(const ClusterAccess& access, std::span<const TreeEntry> expected,
                             std::span<const TreeEntry> setup, const OperationTrace& trace,
                             uint32_t process_count) {
  const NameSet top_level_names = list_top_level_names(setup, trace);
  const auto compare_share = [&](Worker& worker, Partition partition) {
    const auto is_assigned = [&](std::string_view directory) {
      return hash_name(directory) % partition.count == partition.index;
    };
    absl::flat_hash_map<std::string_view, std::vector<const TreeEntry*>> children_by_directory;
    if (is_assigned("")) children_by_directory.try_emplace("");
    for (const TreeEntry& entry : expected) {
      const std::string_view parent = get_parent_path(entry.path);
      if (is_assigned(parent)) children_by_directory[parent].push_back(&entry);
      if (entry.type == 'd' && is_assigned(entry.path))
        children_by_directory.try_emplace(entry.path);
    }
    BenchClient client(access);
    TreeDifferences differences;
    for (const auto& [directory, children] : children_by_directory) {
      client.submit_listing(directory.empty() ? "/" : directory,
                            ListingComparison(directory, children, top_level_names, differences));
      worker.add_progress(children.size());
    }
    client.drain_pipeline();
    return encode(differences);
  };
  TreeDifferences total;
  for (const std::string& output :
       run_workers(partition_work(process_count, compare_share), "verify", expected.size())) {
    const auto differences = decode<TreeDifferences>(output);
    total.count += differences.count;
    for (const std::string& example : differences.examples) {
      if (total.examples.size() < kMaxExampleCount) total.examples.push_back(example);
    }
  }
  return total;
}

}  // namespace canopy
