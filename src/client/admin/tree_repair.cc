#include "client/admin/tree_repair.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "client/admin/tree_checker.h"
#include "model/tree_seal_messages.h"

namespace canopy {
namespace {

// The low bits of an inode number name the shard that allocated it, and no shard has this id.
constexpr uint64_t kRepairShardBits = 0xffff;
constexpr std::string_view kLostAndFoundName = "lost+found";

// Returns std::nullopt for a directory time, and for an invalid record, which fsck reports.
std::optional<Record> try_decode_record(Table table, std::string_view key,
                                        std::string_view value) try {
  if (!is_record_key(key) || get_record_table(key) != table) return std::nullopt;
  return decode_record(value);
} catch (const DecodeError&) {
  return std::nullopt;
}

class TreeRepairPlanner {
 public:
  TreeRepair plan_repair(absl::FunctionRef<void(NamespaceVisitor)> scan) {
    find_duplicate_numbers(scan);
    scan(std::bind_front(&TreeRepairPlanner::add_record, this));
    erase_older_copies();
    resolve_references();
    create_missing_directories();
    erase_removed_directories_in_use();
    for (auto& [key, node] : nodes_) repair_links(node);
    register_quota_roots();
    break_cycles();
    for (auto& [placement, node] : directories_) repair_parent(*node);
    if (has_seals_) repair_seals(scan);
    erase_unused_holders();
    return std::move(repair_);
  }

 private:
  struct Node {
    std::string key;
    Inode inode;
    std::vector<std::string> links;  // Entry keys. An inline inode has its own key.
    const Node* visiting_walk = nullptr;

    uint64_t get_number() const { return inode.attributes.inode_number; }
    bool is_inline() const { return get_record_table(key) == Table::kEntry; }
    bool is_root() const { return key == get_root_inode_key(); }
  };

  void find_duplicate_numbers(absl::FunctionRef<void(NamespaceVisitor)> scan) {
    std::vector<uint64_t> numbers;
    scan([&](Table table, std::string_view key, std::string_view value) {
      std::optional<Record> record = try_decode_record(table, key, value);
      if (const Inode* inode = record ? find_any_inode(*record) : nullptr) {
        numbers.push_back(inode->attributes.inode_number);
        time_ns_ = std::max(time_ns_, inode->attributes.ctime_ns);
      }
    });
    absl::c_sort(numbers);
    for (size_t index = 1; index < numbers.size(); ++index) {
      if (numbers[index] == numbers[index - 1]) duplicates_[numbers[index]];
    }
    last_number_ = (numbers.empty() ? 0 : numbers.back()) | kRepairShardBits;
  }

  void add_record(Table table, std::string_view key, std::string_view value) {
    std::optional<Record> decoded = try_decode_record(table, key, value);
    if (!decoded) return;
    Record& record = *decoded;
    quotas_.add_record(key, record);
    if (table == Table::kEntry) {
      const KeyParts parts = split_record_key(key);
      ++entry_counts_[std::string(parts.placement)];
      if (parts.placement.empty() && parts.suffix.starts_with(kLostAndFoundName)) {
        used_root_names_.emplace(parts.suffix);
      }
    }
    if (auto* reference = std::get_if<Reference>(&record)) {
      references_.emplace(key, std::move(*reference));
    } else if (std::holds_alternative<SessionRecord>(record)) {
      if (is_holder_key(key)) holder_keys_.emplace_back(key);
    } else if (const auto* removed = std::get_if<RemovedInode>(&record)) {
      add_removed_inode(std::string(key), removed->inode);
    } else if (auto* inode = std::get_if<Inode>(&record)) {
      has_seals_ |= inode->has_seal_fields();
      const auto copies = duplicates_.find(inode->attributes.inode_number);
      if (copies != duplicates_.end()) copies->second.emplace_back(key);
      if (copies != duplicates_.end() || table == Table::kInode || inode->is_directory()) {
        add_node(std::string(key), std::move(*inode));
      }
    }
  }

  void register_quota_roots() {
    QuotaRegistry registry = quotas_.get_registry();
    for (const auto& [inode_number, key] : quotas_.list_unregistered_roots()) {
      registry.push_back({inode_number, key});
      report_problem(ProblemKind::kUnregisteredQuota,
                     fmt::format("registered the quota of inode {}", inode_number));
    }
    if (registry.size() > quotas_.get_registry().size())
      repair_.writes[make_quota_registry_key()] = encode_payload_record(registry);
  }

  void add_removed_inode(const std::string& key, const Inode& inode) {
    const uint64_t number = inode.attributes.inode_number;
    if (duplicates_.contains(number)) {
      report_problem(ProblemKind::kDuplicateInode,
                     fmt::format("inode {}: removed a copy from the trash", number));
      erase_record(key);
    } else if (inode.is_directory()) {
      removed_directories_[key] = inode.placement;
    }
  }

  void erase_removed_directories_in_use() {
    for (const auto& [key, placement] : removed_directories_) {
      if (!directories_.contains(placement) || nodes_.contains(key)) continue;
      report_problem(ProblemKind::kWrongPlacement,
                     fmt::format("directory inode {}: removed its predecessor from the trash",
                                 directories_[placement]->get_number()));
      erase_record(key);
    }
  }

  Node& add_node(const std::string& key, Inode inode) {
    Node& node = nodes_[key] = {key, std::move(inode)};
    if (node.is_inline()) node.links = {key};
    return node;
  }

  void report_problem(ProblemKind kind, std::string description) {
    repair_.problems.push_back({kind, std::move(description)});
  }

  void write_node(const Node& node) { repair_.writes[node.key] = encode_record(node.inode); }

  void erase_record(const std::string& key) {
    repair_.writes[key].clear();
    if (get_record_table(key) == Table::kEntry) --entry_counts_[std::string(get_placement(key))];
  }

  static std::string describe_record(std::string_view key) {
    return get_record_table(key) == Table::kEntry
               ? fmt::format("the name \"{}\"", split_record_key(key).suffix)
               : "the inode";
  }

  // A rename carries an inline inode to another shard, and raises its ctime.
  void erase_older_copies() {
    for (auto& [number, keys] : duplicates_) {
      absl::c_sort(keys, [&](const std::string& left, const std::string& right) {
        return std::tie(nodes_[left].inode.attributes.ctime_ns, left) <
               std::tie(nodes_[right].inode.attributes.ctime_ns, right);
      });
      if (!keys.empty()) keys.pop_back();
      for (const std::string& key : keys) {
        report_problem(
            ProblemKind::kDuplicateInode,
            fmt::format("inode {}: removed {} of an older copy", number, describe_record(key)));
        erase_record(key);
        nodes_.erase(key);
      }
    }
  }

  void resolve_references() {
    for (const auto& [key, reference] : references_) {
      const auto target = nodes_.find(reference.address.key);
      if (target != nodes_.end() && target->second.get_number() == reference.address.inode_number &&
          !target->second.is_inline() && !target->second.inode.is_orphan()) {
        target->second.links.push_back(key);
        continue;
      }
      report_problem(ProblemKind::kDanglingReference,
                     fmt::format("inode {} is lost: removed {}", reference.address.inode_number,
                                 describe_record(key)));
      erase_record(key);
    }
  }

  uint64_t allocate_number() { return last_number_ += kRepairShardBits + 1; }

  Node& create_directory(const std::string& key, uint64_t number, const std::string& placement,
                         uint32_t mode) {
    Node& node = add_node(
        key, {.attributes = {number, S_IFDIR | mode, 1, 0, 0, 0, 0, time_ns_, time_ns_, time_ns_},
              .placement = placement,
              .parent = {kRootInodeNumber, get_root_inode_key()},
              .mtime_set_ns = time_ns_});
    write_node(node);
    return *(directories_[placement] = &node);
  }

  // A directory's inode lies in the slot from which its placement derives.
  void create_missing_directories() {
    for (auto& [key, node] : nodes_) {
      if (node.inode.is_directory()) directories_[node.inode.placement] = &node;
    }
    if (!directories_.contains("")) {
      report_problem(ProblemKind::kMissingRoot, "created the root directory");
      create_directory(get_root_inode_key(), kRootInodeNumber, "", 0755);
    }
    for (const auto& [placement, entry_count] : entry_counts_) {
      if (entry_count == 0 || directories_.contains(placement)) continue;
      const auto placements = list_enclosing_placements(placement);
      const std::string_view parent = placements[placements.size() - 2];
      const char* step = placement.data() + parent.size();
      const bool is_unique = placement.size() - parent.size() == kUniqueStepSize;
      const uint64_t number = is_unique ? load_big_endian64(step + kStepSize) : allocate_number();
      const std::string entry_key =
          make_record_key({parent, uint64_t{load_big_endian32(step)} << 32});
      create_directory(make_inode_key(entry_key, number), number, placement, 0700);
    }
  }

  // Only root may enter it, because the lost ancestors may have protected what it holds.
  const Node& get_lost_and_found() {
    if (lost_and_found_ != nullptr) return *lost_and_found_;
    std::string name(kLostAndFoundName);
    for (int suffix = 1; used_root_names_.contains(name); ++suffix) {
      name = fmt::format("{}.{}", kLostAndFoundName, suffix);
    }
    const std::string key = make_entry_key("", name);
    const uint64_t number = allocate_number();
    lost_and_found_ = &create_directory(key, number, make_unique_placement(key, number), 0700);
    return *lost_and_found_;
  }

  void link_into_lost_and_found(Node& node, ProblemKind kind, std::string_view cause) {
    const Node& directory = get_lost_and_found();
    const std::string name = fmt::format("#{}", node.get_number());
    node.links = {make_entry_key(directory.inode.placement, name)};
    repair_.writes[node.links.front()] = encode_record(
        Reference{{node.get_number(), node.key}, node.inode.attributes.mode & S_IFMT, time_ns_});
    report_problem(kind, fmt::format("inode {} {}: it is now /{}/{}", node.get_number(), cause,
                                     split_record_key(directory.key).suffix, name));
  }

  Node& find_directory_of(std::string_view entry_key) {
    return *directories_.at(std::string(get_placement(entry_key)));
  }

  void repair_links(Node& node) {
    if (node.is_inline() || node.is_root() || node.inode.is_orphan()) return;
    if (node.links.empty())
      link_into_lost_and_found(node, ProblemKind::kOrphan, "has lost its name");
    if (node.inode.is_directory()) {
      absl::c_stable_partition(node.links, [&](const std::string& key) {
        return find_directory_of(key).get_number() == node.inode.parent.inode_number;
      });
      for (; node.links.size() > 1; node.links.pop_back()) {
        report_problem(ProblemKind::kWrongLinkCount,
                       fmt::format("directory inode {} had several names: removed {}",
                                   node.get_number(), describe_record(node.links.back())));
        erase_record(node.links.back());
      }
    }
    uint32_t& link_count = node.inode.attributes.link_count;
    if (link_count == node.links.size()) return;
    report_problem(ProblemKind::kWrongLinkCount,
                   fmt::format("inode {}: changed link_count from {} to {}", node.get_number(),
                               link_count, node.links.size()));
    link_count = node.links.size();
    write_node(node);
  }

  // Every cycle has a renamed directory, because an inline one was created after its parent.
  void break_cycles() {
    for (const auto& [placement, start] : directories_) {
      Node* node = start;
      for (; !node->is_root() && node->visiting_walk == nullptr;
           node = &find_directory_of(node->links.front())) {
        node->visiting_walk = start;
      }
      if (node->visiting_walk != start) continue;
      const Node* first = node;
      do {
        node = &find_directory_of(node->links.front());
      } while (node->is_inline() && node != first);
      if (node->is_inline()) continue;
      erase_record(node->links.front());
      link_into_lost_and_found(*node, ProblemKind::kCycle, "was its own ancestor");
    }
  }

  void repair_parent(Node& node) {
    if (node.is_root()) return;
    const Node& parent = find_directory_of(node.links.front());
    const auto& [number, key] = node.inode.parent;
    // The address of an inline inode stays valid after the inode becomes separate.
    if (number == parent.get_number() &&
        (key == parent.key || make_inode_key(key, number) == parent.key))
      return;
    if (!repair_.writes.contains(node.key) && &parent != lost_and_found_) {
      report_problem(ProblemKind::kWrongParent,
                     fmt::format("directory inode {}: its parent is now inode {}",
                                 node.get_number(), parent.get_number()));
    }
    node.inode.parent = {parent.get_number(), parent.key};
    write_node(node);
  }

  // A seal holds no data, so its owner can restore it.
  void repair_seals(absl::FunctionRef<void(NamespaceVisitor)> scan) {
    TreeChecker checker;
    std::map<std::string, std::string> unsealed_records;
    checker.set_inode_observer([&](std::string_view key, const Inode& inode) {
      if (!inode.has_seal_fields()) return;
      Inode unsealed = inode;
      unsealed.attributes.sealed_tree = 0;
      unsealed.seal = {};
      ++unsealed.attributes.ctime_ns;
      unsealed_records.emplace(key, encode_record(unsealed));
    });
    scan([&](Table table, std::string_view key, std::string_view value) {
      if (table != Table::kDirectoryTime && !repair_.writes.contains(key))
        checker.add_record(table, key, value);
    });
    for (const auto& [key, value] : repair_.writes) {
      if (!value.empty()) checker.add_record(get_record_table(key), key, value);
    }
    for (const FsckProblem& problem : checker.find_problems()) {
      if (problem.kind != ProblemKind::kWrongSeal) continue;
      report_problem(problem.kind, problem.description + ": unsealed all trees");
      for (auto& [key, value] : std::exchange(unsealed_records, {}))
        repair_.writes[key] = std::move(value);
    }
  }

  // The holders of a remaining tree stay, because an unseal must wait for their sessions.
  void erase_unused_holders() {
    const bool is_unsealed =
        std::ranges::count(repair_.problems, ProblemKind::kWrongSeal, &FsckProblem::kind) > 0;
    for (const std::string& key : holder_keys_) {
      const auto top = directories_.find(std::string(get_placement(key)));
      if (is_unsealed || top == directories_.end() || !top->second->inode.seal.is_top())
        repair_.writes[key].clear();
    }
  }

  QuotaChecker quotas_;
  TreeRepair repair_;
  bool has_seals_ = false;
  std::map<uint64_t, std::vector<std::string>> duplicates_;  // Record keys by inode number.
  std::map<std::string, Node> nodes_;  // By key: directories, separate inodes and duplicates.
  std::map<std::string, Node*> directories_;                // By placement.
  std::map<std::string, uint64_t> entry_counts_;            // By placement.
  std::map<std::string, Reference> references_;             // By entry key.
  std::map<std::string, std::string> removed_directories_;  // Placements by key.
  std::vector<std::string> holder_keys_;
  std::set<std::string> used_root_names_;
  const Node* lost_and_found_ = nullptr;
  uint64_t last_number_ = 0;
  Nanoseconds time_ns_ = 0;  // The latest ctime.
};

}  // namespace

TreeRepair plan_tree_repair(absl::FunctionRef<void(NamespaceVisitor)> scan) {
  return TreeRepairPlanner().plan_repair(scan);
}

}  // namespace canopy
