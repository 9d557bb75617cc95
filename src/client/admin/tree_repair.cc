#include "client/admin/tree_repair.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <set>

#include "client/admin/link_repair.h"
#include "client/admin/quota_repair.h"
#include "client/admin/tree_seal_repair.h"
#include "model/inode_number.h"
#include "model/mount_messages.h"
#include "model/tree_seal_messages.h"

namespace canopy {
namespace {

// The low bits of an inode number name the shard that allocated it, and no shard has this id.
constexpr uint64_t kRepairShardBits = 0xffff;
constexpr std::string_view kLostAndFoundName = "lost+found";

// Only a settlement counts the blocks, and an orphan outside the trash is about to lose its object.
bool may_need_object(const Inode& inode) {
  return !inode.is_directory() && (!inode.is_orphan() || inode.is_retained()) &&
         (inode.attributes.block_count > 0 || inode.attributes.writer_count > 0);
}

class TreeRepairPlanner {
 public:
  TreeRepairPlanner(uint64_t allocated_inode_count, bool has_lost_records,
                    uint64_t data_directory_id, uint32_t retention_bound_seconds)
      : has_lost_records_(has_lost_records),
        data_directory_id_(data_directory_id),
        retention_bound_seconds_(retention_bound_seconds),
        last_number_(allocated_inode_count << kInodeShardBits) {}

  TreeRepair plan_repair(absl::FunctionRef<void(NamespaceVisitor)> scan) {
    find_duplicate_numbers(scan);
    scan(std::bind_front(&TreeRepairPlanner::add_record, this));
    erase_older_copies();
    for (auto& [key, node] : nodes_) {
      if (node.inode.is_directory()) directories_[node.inode.placement] = &node;
    }
    resolve_references();
    erase_older_trash_entries();
    break_trash_cycles();
    relink_unlisted_inodes();
    if (has_lost_records_) collect_trash_placements();
    skip_numbers_of_placements();
    create_missing_directories();
    erase_removed_directories_in_use();
    for (auto& [key, node] : nodes_) repair_links(node);
    break_cycles();
    for (auto& [placement, node] : directories_) repair_parent(*node);
    enable_trash_lookup();
    repair_trash_entries();
    const auto scan_repaired = [&](NamespaceVisitor visit) { scan_repaired_records(scan, visit); };
    if (has_seals_) repair_seals(scan_repaired, repair_);
    rebuild_links(scan_repaired, repair_);
    if (has_quotas_) repair_quotas(scan_repaired, repair_);
    erase_unused_holders();
    mark_lost_data_directory_id();
    if (has_lost_records_) require_settlement();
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
    last_scanned_number_ = numbers.empty() ? 0 : numbers.back();
    last_number_ = std::max(last_number_, last_scanned_number_);
  }

  void add_record(Table table, std::string_view key, std::string_view value) {
    std::optional<Record> decoded = try_decode_record(table, key, value);
    if (!decoded) return;
    Record& record = *decoded;
    has_quotas_ |= is_quota_record(key, record);
    retention_bound_seconds_ = std::max(retention_bound_seconds_, decode_retention_seconds(value));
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
      if (key == session_header_key_) session_header_ = value;
      // An older shard can have names without links behind the cursor.
      if (key == make_link_migration_key()) repair_.writes[std::string(key)].clear();
      if (key == get_snapshot_catalog_key()) delete_snapshots(value);
    } else if (const auto* removed = std::get_if<RemovedInode>(&record)) {
      has_objects_ |= may_need_object(removed->inode);
      add_removed_inode(std::string(key), removed->inode);
    } else if (const auto* entry = std::get_if<TrashEntry>(&record)) {
      trash_entries_.emplace_back(key, *entry);
    } else if (auto* inode = std::get_if<Inode>(&record)) {
      has_seals_ |= inode->has_seal_fields();
      has_objects_ |= may_need_object(*inode);
      const auto copies = duplicates_.find(inode->attributes.inode_number);
      if (copies != duplicates_.end()) copies->second.emplace_back(key);
      if (copies != duplicates_.end() || table == Table::kInode || inode->is_directory()) {
        add_node(std::string(key), std::move(*inode));
      }
    }
  }

  // Their versions may be lost, and the writes of a repair save none.
  void delete_snapshots(std::string_view value) {
    catalog_ = decode_payload_record<SnapshotCatalog>(value);
    if (catalog_.snapshots.empty() && !catalog_.pending) return;
    report_problem(ProblemKind::kDamagedSnapshot,
                   fmt::format("deleted all {} snapshots", catalog_.snapshots.size()));
    catalog_.snapshots.clear();
    catalog_.pending.reset();
    repair_.writes[get_snapshot_catalog_key()] = encode_payload_record(catalog_);
  }

  // The inode counter, which each repair raises, serves as the id.
  void require_settlement() {
    if (data_directory_id_ == 0 && !has_objects_ && !has_data_directory(session_header_)) return;
    catalog_.recovery = {last_number_, last_scanned_number_};
    repair_.writes[get_snapshot_catalog_key()] = encode_payload_record(catalog_);
  }

  // Otherwise the first mount could fix an empty directory as the cluster's data directory.
  void mark_lost_data_directory_id() {
    if (session_header_.empty() && data_directory_id_ != 0) {
      repair_.writes[session_header_key_] = make_lost_session_header(data_directory_id_);
      return;
    }
    const std::string lost_header = make_lost_session_header(kLostDataDirectoryId);
    if (session_header_.empty() && has_objects_) repair_.writes[session_header_key_] = lost_header;
    if (session_header_ == lost_header && !has_objects_) erase_record(session_header_key_);
  }

  void add_removed_inode(const std::string& key, const Inode& inode) {
    const uint64_t number = inode.attributes.inode_number;
    if (duplicates_.contains(number)) {
      report_problem(ProblemKind::kDuplicateInode,
                     fmt::format("inode {}: removed a copy from the trash", number));
      erase_record(key);
    } else {
      removed_inodes_[key] = inode;
    }
  }

  void erase_removed_directories_in_use() {
    for (const auto& [key, inode] : removed_inodes_) {
      const std::string& placement = inode.placement;
      if (!inode.is_directory() || !directories_.contains(placement) || nodes_.contains(key))
        continue;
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

  // Takes the inode at `key` out of the trash, if it is there. Only one of its shard and that of a
  // name has a removal or a restore. Outside the trash, a mount may be deleting its object.
  void relink_retained_inode(const std::string& key, std::string_view cause = "has a name") {
    if (const auto removed = removed_inodes_.find(key); removed != removed_inodes_.end()) {
      if (removed->second.is_directory() && directories_.contains(removed->second.placement))
        return;
      add_node(key, std::move(removed_inodes_.extract(removed).mapped()));
    }
    const auto found = nodes_.find(key);
    if (found == nodes_.end()) return;
    Node& node = found->second;
    if (node.inode.attributes.link_count > 0 || !node.inode.is_retained()) return;
    report_problem(ProblemKind::kWrongLinkCount,
                   fmt::format("inode {} {}: took it out of the trash", node.get_number(), cause));
    node.inode.attributes.link_count = 1;
    if (node.inode.is_directory()) directories_[node.inode.placement] = &node;
    write_node(node);
  }

  bool has_retained_inode(const TrashEntry& entry) const {
    const std::string key = make_inode_key(entry.address.key, entry.address.inode_number);
    const auto node = nodes_.find(key);
    if (node == nodes_.end()) return removed_inodes_.contains(key) && !repair_.writes.contains(key);
    const Inode& inode = node->second.inode;
    return !inode.is_directory() && (!inode.is_orphan() || inode.is_retained());
  }

  // A directory has one entry, because its restore erases that. An older shard can still have it.
  void erase_older_trash_entries() {
    absl::c_stable_sort(trash_entries_, [](const auto& left, const auto& right) {
      return left.second.removal.time_ns > right.second.removal.time_ns;
    });
    std::set<uint64_t> directory_numbers;
    std::erase_if(trash_entries_, [&](const auto& stored) {
      const auto& [key, entry] = stored;
      const uint64_t number = entry.address.inode_number;
      if (!S_ISDIR(entry.mode) || directory_numbers.insert(number).second) return false;
      report_problem(ProblemKind::kWrongLinkCount,
                     fmt::format("directory inode {}: removed an older trash entry", number));
      erase_record(key);
      return true;
    });
  }

  // Takes one directory of each cycle out of the trash, because no path leads to their entries.
  // repair_trash_entries then erases its entry.
  void break_trash_cycles() {
    struct Link {
      const TrashEntry* entry = nullptr;
      uint64_t visiting_walk = 0;
    };
    std::map<uint64_t, Link> links;  // By the inode number of a removed directory.
    for (const auto& [key, entry] : trash_entries_) {
      if (S_ISDIR(entry.mode) && has_retained_inode(entry))
        links[entry.address.inode_number] = {&entry};
    }
    for (auto start = links.begin(); start != links.end(); ++start) {
      auto link = start;
      for (; link != links.end() && link->second.visiting_walk == 0;
           link = links.find(link->second.entry->directory)) {
        link->second.visiting_walk = start->first;
      }
      if (link == links.end() || link->second.visiting_walk != start->first) continue;
      relink_retained_inode(make_inode_key(link->second.entry->address.key, link->first),
                            "was its own ancestor");
    }
  }

  // Nothing would ever purge an inode that has lost its trash entries, and a restore may have given
  // it a name that is lost too. An empty directory is not worth keeping.
  void relink_unlisted_inodes() {
    std::set<uint64_t> listed_numbers;
    std::set<uint64_t> nonempty_numbers;
    for (const auto& [key, entry] : trash_entries_) {
      listed_numbers.insert(entry.address.inode_number);
      if (has_retained_inode(entry)) nonempty_numbers.insert(entry.directory);
    }
    std::vector<std::string> unlisted_keys;
    const auto check_inode = [&](const std::string& key, const Inode& inode) {
      const uint64_t number = inode.attributes.inode_number;
      if (inode.attributes.link_count > 0 || listed_numbers.contains(number)) return;
      // Earlier releases evicted an entry before its inode, which then has no recorded link.
      const bool has_lost_entry = inode.links.trash_count > 0;
      if (inode.is_directory()
              ? nonempty_numbers.contains(number) && (has_lost_entry || has_lost_records_)
              : has_lost_entry) {
        unlisted_keys.push_back(key);
      } else if (has_lost_entry) {
        report_problem(ProblemKind::kOrphan,
                       fmt::format("directory inode {} has no trash entry: removed it", number));
        erase_record(key);
      }
    };
    for (const auto& [key, inode] : removed_inodes_) check_inode(key, inode);
    for (const auto& [key, node] : nodes_) check_inode(key, node.inode);
    for (const std::string& key : unlisted_keys) relink_retained_inode(key, "has no trash entry");
  }

  void collect_trash_placements() {
    for (const auto& [key, entry] : trash_entries_) {
      if (has_retained_inode(entry)) trash_placements_.emplace(get_placement(key));
    }
    for (const auto& [key, inode] : removed_inodes_) {
      if (inode.is_directory() && !repair_.writes.contains(key))
        trash_placements_.erase(inode.placement);
    }
    for (const std::string& placement : trash_placements_) entry_counts_.try_emplace(placement);
  }

  void repair_trash_entries() {
    for (auto& [key, entry] : trash_entries_) {
      const auto directory = created_numbers_.find(std::string(get_placement(key)));
      if (!has_retained_inode(entry)) {
        // Its restore would fail, and hide the earlier removals of its name.
        report_problem(ProblemKind::kDanglingReference,
                       fmt::format("inode {} is not in the trash: removed its trash entry",
                                   entry.address.inode_number));
        erase_record(key);
      } else if (directory != created_numbers_.end() && entry.directory != directory->second) {
        entry.directory = directory->second;
        repair_.writes[key] = encode_record(entry);
      }
    }
  }

  // The root's shard may be older than the cluster's first trash.
  void enable_trash_lookup() {
    Node& root = *directories_.at("");
    const auto is_top = [](const auto& entry) { return entry.second->inode.is_trash_top(); };
    if ((root.inode.unused_policy_kinds & kTrashPolicy) == 0 ||
        (trash_entries_.empty() && absl::c_none_of(directories_, is_top))) {
      return;
    }
    report_problem(ProblemKind::kInvalidRecord, "recorded in the root that there is a trash");
    root.inode.unused_policy_kinds &= ~kTrashPolicy;
    write_node(root);
  }

  // Any lost ancestor of `directory` may have had a trash, so no later removal may expire sooner.
  void keep_trash_policy(Node& directory) {
    const TrashPolicy& inherited = directories_.at("")->inode.trash_policy;
    if (directory.inode.is_trash_top() || retention_bound_seconds_ <= inherited.retention_seconds)
      return;
    directory.inode.trash_policy = {directory.get_number(), retention_bound_seconds_};
    write_node(directory);
    report_problem(
        ProblemKind::kOrphan,
        fmt::format("directory inode {} may have had a trash: it keeps removals for {} s",
                    directory.get_number(), retention_bound_seconds_));
  }

  void resolve_references() {
    for (const auto& [key, reference] : references_) {
      relink_retained_inode(reference.address.key);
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

  uint64_t allocate_number() {
    return last_number_ = (last_number_ | kRepairShardBits) + kRepairShardBits + 1;
  }

  // The inode number that the last step of `placement` contains, if that is a unique one.
  static std::optional<uint64_t> find_placement_number(std::string_view placement,
                                                       std::string_view parent) {
    if (placement.size() - parent.size() != kUniqueStepSize) return std::nullopt;
    return load_big_endian64(placement.data() + parent.size() + kStepSize);
  }

  // A lost directory of an earlier repair can have a number above every counter.
  void skip_numbers_of_placements() {
    for (const auto& [placement, entry_count] : entry_counts_) {
      std::string_view parent;
      for (const std::string_view enclosing : list_enclosing_placements(placement)) {
        last_number_ = std::max(last_number_, find_placement_number(enclosing, parent).value_or(0));
        parent = enclosing;
      }
    }
  }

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
    if (!directories_.contains("")) {
      report_problem(ProblemKind::kMissingRoot, "created the root directory");
      keep_trash_policy(create_directory(get_root_inode_key(), kRootInodeNumber, "", 0755));
      created_numbers_[""] = kRootInodeNumber;
    }
    for (const auto& [placement, entry_count] : entry_counts_) {
      if (entry_count == 0 && !trash_placements_.contains(placement)) continue;
      if (directories_.contains(placement)) continue;
      const auto placements = list_enclosing_placements(placement);
      const std::string_view parent = placements[placements.size() - 2];
      const char* step = placement.data() + parent.size();
      const std::optional<uint64_t> lost_number = find_placement_number(placement, parent);
      const uint64_t number = lost_number ? *lost_number : allocate_number();
      const std::string entry_key =
          make_record_key({parent, uint64_t{load_big_endian32(step)} << 32});
      create_directory(make_inode_key(entry_key, number), number, placement, 0700);
      created_numbers_[placement] = number;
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
    if (node.inode.is_directory()) keep_trash_policy(node);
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

  // Visits the records as the planned writes leave them.
  void scan_repaired_records(absl::FunctionRef<void(NamespaceVisitor)> scan,
                             NamespaceVisitor visit) {
    scan([&](Table table, std::string_view key, std::string_view value) {
      if (table != Table::kDirectoryTime && !repair_.writes.contains(key)) visit(table, key, value);
    });
    for (const auto& [key, value] : repair_.writes) {
      if (!value.empty()) visit(get_record_table(key), key, value);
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

  const bool has_lost_records_;
  const uint64_t data_directory_id_;
  uint32_t retention_bound_seconds_;
  SnapshotCatalog catalog_;
  uint64_t last_scanned_number_ = 0;
  TreeRepair repair_;
  bool has_seals_ = false;
  bool has_quotas_ = false;
  bool has_objects_ = false;
  const std::string session_header_key_ = make_session_table_key(0, 0);
  std::string session_header_;
  std::map<uint64_t, std::vector<std::string>> duplicates_;  // Record keys by inode number.
  std::map<std::string, Node> nodes_;  // By key: directories, separate inodes and duplicates.
  std::map<std::string, Node*> directories_;                       // By placement.
  std::map<std::string, uint64_t> entry_counts_;                   // By placement.
  std::map<std::string, Reference> references_;                    // By entry key.
  std::map<std::string, Inode> removed_inodes_;                    // By key.
  std::vector<std::pair<std::string, TrashEntry>> trash_entries_;  // With their keys.
  std::set<std::string> trash_placements_;           // Their trash entries need a live directory.
  std::map<std::string, uint64_t> created_numbers_;  // Of the recreated directories, by placement.
  std::vector<std::string> holder_keys_;
  std::set<std::string> used_root_names_;
  const Node* lost_and_found_ = nullptr;
  uint64_t last_number_ = 0;
  Nanoseconds time_ns_ = 0;  // The latest ctime.
};

}  // namespace

std::optional<Record> try_decode_record(Table table, std::string_view key,
                                        std::string_view value) try {
  if (!is_record_key(key) || get_record_table(key) != table) return std::nullopt;
  return decode_record(value);
} catch (const DecodeError&) {
  return std::nullopt;
}

TreeRepair plan_tree_repair(absl::FunctionRef<void(NamespaceVisitor)> scan,
                            uint64_t allocated_inode_count, bool has_lost_records,
                            uint64_t data_directory_id, uint32_t retention_bound_seconds) {
  return TreeRepairPlanner(allocated_inode_count, has_lost_records, data_directory_id,
                           retention_bound_seconds)
      .plan_repair(scan);
}

}  // namespace canopy
