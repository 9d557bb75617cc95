#include "client/admin/tree_checker.h"

#include <fmt/core.h>

#include <algorithm>

#include "model/acl.h"

namespace canopy {
namespace {

bool is_valid_name(std::string_view name) {
  return name != "." && name != ".." && name.find('/') == name.npos && name.find('\0') == name.npos;
}

}  // namespace

void TreeChecker::add_problem(ProblemKind kind, std::string_view key, std::string detail) {
  record_problems_.push_back({std::string(key), {kind, std::move(detail)}});
}

void TreeChecker::add_record(Table table, std::string_view key, std::string_view value) {
  if (table == Table::kLock) {
    return add_problem(ProblemKind::kLeftoverLock, key, "the record is locked");
  }
  if (!is_record_key(key) || get_record_table(key) != table) {
    return add_problem(ProblemKind::kInvalidRecord, key, "the key is malformed");
  }
  try {
    add_decoded_record(key, decode_record(value));
  } catch (const DecodeError& error) {
    add_problem(ProblemKind::kInvalidRecord, key, error.what());
  }
}

void TreeChecker::add_decoded_record(std::string_view key, const Record& record) {
  const KeyParts parts = split_record_key(key);
  const bool is_entry = parts.kind == KeyKind::kEntry;
  const uint32_t directory_index = directories_.get_node_index(parts.placement);
  quotas_.add_record(key, record);
  if (is_link_key(key) != std::holds_alternative<Link>(record))
    throw DecodeError("only a link key must hold a link");
  links_.add_record(key, record);
  if (is_entry) {
    ++counts_.entry_count;
    directories_.add_entry(directory_index);
    if (!is_valid_name(parts.suffix)) throw DecodeError("the name is not a valid file name");
    if (parts.hash != hash_name(parts.suffix)) {
      add_problem(ProblemKind::kMisplacedRecord, key, "the key does not hold the name's hash");
    }
  }
  if (const auto* inode = std::get_if<Inode>(&record)) {
    inodes_.push_back({inode->attributes.inode_number, directory_index});
    add_inode(key, *inode);
    if (inode_observer_) inode_observer_(key, *inode);
  } else if (const auto* reference = std::get_if<Reference>(&record)) {
    if (!is_entry) throw DecodeError("an inode key holds a reference");
    LinkTarget& target = link_targets_[reference->address.key];
    target.links.push_back(
        {std::string(key), reference->address.inode_number, reference->file_type});
  } else if (is_entry) {
    throw DecodeError("an entry holds a forwarding record");
  } else if (const auto* removed = std::get_if<RemovedInode>(&record)) {
    inodes_.push_back({removed->inode.attributes.inode_number, directory_index});
    add_removed_inode(key, removed->inode);
  } else if (const auto* entry = std::get_if<TrashEntry>(&record)) {
    if (parts.hash != hash_name(entry->name))
      add_problem(ProblemKind::kMisplacedRecord, key,
                  "the key does not hold the removed name's hash");
    if (!trash_.add_entry(*entry)) {
      add_problem(
          ProblemKind::kWrongLinkCount, key,
          fmt::format("directory inode {} has several trash entries", entry->address.inode_number));
    }
  }
}

void TreeChecker::add_removed_inode(std::string_view key, const Inode& inode) {
  const Attributes& attributes = inode.attributes;
  if (inode.is_directory()) trash_.add_removed_directory(inode);
  if (key != make_inode_key(key, attributes.inode_number)) {
    add_problem(ProblemKind::kMisplacedRecord, key,
                fmt::format("the key does not hold the inode number {}", attributes.inode_number));
  }
}

void TreeChecker::add_inode(std::string_view key, const Inode& inode) {
  const Attributes& attributes = inode.attributes;
  const bool is_inline = get_record_table(key) == Table::kEntry;
  ++(inode.is_directory() ? counts_.directory_count : counts_.file_count);
  if ((is_inline || inode.is_directory()) && attributes.link_count != 1) {
    add_problem(ProblemKind::kWrongLinkCount, key,
                fmt::format("link_count is {}, expected 1", attributes.link_count));
  }
  if (!has_consistent_acls(inode))
    add_problem(ProblemKind::kInvalidAcl, key, "an ACL is invalid, or does not match acl_summary");
  std::optional<uint32_t> directory_index;
  if (inode.is_directory()) directory_index = directories_.add_directory(key, inode);
  if (directory_index) {
    seals_.add_directory(*directory_index, inode);
    trash_.add_directory(*directory_index, inode);
  }
  const uint64_t inherited_mark = inode.seal.is_top() ? 0 : attributes.sealed_tree;
  if (is_inline) {
    seals_.add_entry(key, inherited_mark, /*is_hard_link=*/false);
    if (directory_index) directories_.set_link(*directory_index, key);
    return;
  }
  if (key != make_inode_key(key, attributes.inode_number)) {
    add_problem(ProblemKind::kMisplacedRecord, key,
                fmt::format("the key does not hold the inode number {}", attributes.inode_number));
  }
  if (inode.is_orphan()) return;  // It awaits reclamation, and a reference to it is dangling.
  LinkTarget& target = link_targets_[std::string(key)];
  target.inode_number = attributes.inode_number;
  target.file_type = attributes.mode & S_IFMT;
  target.link_count = key == get_root_inode_key() ? 0 : attributes.link_count;
  target.inherited_mark = inherited_mark;
  target.directory_index = directory_index;
}

void TreeChecker::check_links(const std::string& inode_key, const LinkTarget& target) {
  for (const Name& link : target.links) {
    seals_.add_entry(link.entry_key, target.inherited_mark, target.links.size() > 1);
    if (link.inode_number == target.inode_number && link.file_type == target.file_type) continue;
    add_problem(ProblemKind::kDanglingReference, link.entry_key,
                fmt::format("no inode {} of file type {:o} is at key {}", link.inode_number,
                            link.file_type, format_key(inode_key)));
  }
  if (target.inode_number == 0) return;
  if (target.links.empty() && inode_key != get_root_inode_key()) {
    add_problem(ProblemKind::kOrphan, inode_key,
                fmt::format("no entry refers to inode {}", target.inode_number));
  } else if (target.links.size() != target.link_count) {
    add_problem(ProblemKind::kWrongLinkCount, inode_key,
                fmt::format("inode {} has link_count {} and {} entries, such as {}",
                            target.inode_number, target.link_count, target.links.size(),
                            directories_.format_entry_path(target.links.front().entry_key)));
  }
}

void TreeChecker::check_duplicates() {
  std::sort(inodes_.begin(), inodes_.end(),
            [](const InodeSummary& left, const InodeSummary& right) {
              return std::tie(left.inode_number, left.directory_index) <
                     std::tie(right.inode_number, right.directory_index);
            });
  for (size_t index = 1; index < inodes_.size(); ++index) {
    const InodeSummary& first = inodes_[index - 1];
    const InodeSummary& second = inodes_[index];
    if (first.inode_number != second.inode_number) continue;
    problems_.push_back(
        {ProblemKind::kDuplicateInode,
         fmt::format("inode {} is stored twice, in {} and in {}", first.inode_number,
                     directories_.format_directory_path(first.directory_index),
                     directories_.format_directory_path(second.directory_index))});
  }
}

std::string TreeChecker::format_inode_path(const std::string& key) {
  if (get_record_table(key) == Table::kEntry) return directories_.format_entry_path(key);
  const auto target = link_targets_.find(key);
  if (target == link_targets_.end() || target->second.links.empty())
    return "key " + format_key(key);
  return directories_.format_entry_path(target->second.links.front().entry_key);
}

std::vector<FsckProblem> TreeChecker::find_problems() {
  for (const auto& [inode_key, target] : link_targets_) {
    if (target.directory_index && !target.links.empty()) {
      directories_.set_link(*target.directory_index, target.links.front().entry_key);
    }
  }
  for (const auto& [inode_key, target] : link_targets_) check_links(inode_key, target);
  for (LinkChecker::Problem& problem : links_.find_problems())
    add_problem(ProblemKind::kWrongLink, problem.key, std::move(problem.description));
  for (FsckProblem& problem : quotas_.find_problems()) problems_.push_back(std::move(problem));
  directories_.check_structure();
  seals_.check_trees();
  trash_.check_directories();
  check_duplicates();
  for (auto& [key, problem] : record_problems_) {
    const bool is_entry = is_record_key(key) && get_record_table(key) == Table::kEntry;
    problem.description = fmt::format(
        "{}: {}", is_entry ? directories_.format_entry_path(key) : "key " + format_key(key),
        problem.description);
    problems_.push_back(std::move(problem));
  }
  return std::move(problems_);
}

}  // namespace canopy
