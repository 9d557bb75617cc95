#include "client/admin/link_checker.h"

#include <fmt/core.h>

#include <set>

namespace canopy {

std::optional<std::string> LinkChecker::Repair::update_record(std::string_view key,
                                                              std::string_view value) const {
  const auto links = inode_links.find(key);
  const auto link_id = link_ids.find(key);
  if (links == inode_links.end() && link_id == link_ids.end()) return std::nullopt;
  Record record = decode_record(value);
  if (auto* reference = std::get_if<Reference>(&record)) {
    reference->link_id = link_id->second;
  } else if (auto* entry = std::get_if<TrashEntry>(&record)) {
    entry->link_id = link_id->second;
  } else {
    find_any_inode(record)->links = links->second;
  }
  return std::visit([](const auto& updated) { return encode_record(updated); }, record);
}

void LinkChecker::add_record(std::string_view key, const Record& record) {
  const auto* removed = std::get_if<RemovedInode>(&record);
  const Inode* inode = removed != nullptr ? &removed->inode : std::get_if<Inode>(&record);
  if (const auto* reference = std::get_if<Reference>(&record)) {
    targets_[reference->address.key].names.push_back({{std::string(key)}, reference->link_id});
  } else if (const auto* entry = std::get_if<TrashEntry>(&record)) {
    targets_[make_inode_key(entry->address.key, entry->address.inode_number)].names.push_back(
        {{std::string(key), entry->removal}, entry->link_id});
  } else if (const auto* link = std::get_if<Link>(&record); link != nullptr && is_link_key(key)) {
    targets_[std::string(get_link_inode_key(key))].records[get_link_key_id(key)] = *link;
  } else if (inode != nullptr && split_record_key(key).kind == KeyKind::kInode) {
    targets_[std::string(key)].links = inode->links;
    if (key == get_root_inode_key()) is_migration_finished_ = inode->links.is_migration_finished;
  }
}

bool LinkChecker::needs_link(const Name& name) const {
  return name.link_id != kUnrecordedLinkId || is_migration_finished_;
}

std::optional<LinkChecker::Problem> LinkChecker::check_target(const std::string& inode_key,
                                                              const Target& target) const {
  if (!target.links) {
    for (const Name& name : target.names) {
      if (name.link.is_in_trash() && needs_link(name))
        return Problem{name.link.key, "the trash entry has no inode"};
    }
    if (target.records.empty()) return std::nullopt;
    return Problem{inode_key, fmt::format("{} link records have no inode", target.records.size())};
  }
  const InodeLinks& links = *target.links;
  size_t name_count = 0;
  uint32_t trash_count = 0;
  for (const Name& name : target.names) {
    if (!needs_link(name)) continue;
    const auto record = target.records.find(name.link_id);
    const bool is_recorded = name.link_id == kFirstLinkId
                                 ? links.first == name.link
                                 : name.link_id > kFirstLinkId && name.link_id <= links.last_id &&
                                       record != target.records.end() &&
                                       record->second == name.link;
    if (!is_recorded)
      return Problem{name.link.key,
                     fmt::format("the inode's link {} is not this name", name.link_id)};
    ++name_count;
    if (name.link.is_in_trash()) ++trash_count;
  }
  const size_t link_count = target.records.size() + (links.first.exists() ? 1 : 0);
  if (link_count == name_count && links.trash_count == trash_count) return std::nullopt;
  return Problem{inode_key,
                 fmt::format("the inode has {} links and a trash_count of {}, expected {} and {}",
                             link_count, links.trash_count, name_count, trash_count)};
}

std::vector<LinkChecker::Problem> LinkChecker::find_problems() const {
  std::vector<Problem> problems;
  for (const auto& [inode_key, target] : targets_) {
    if (auto problem = check_target(inode_key, target)) problems.push_back(std::move(*problem));
  }
  return problems;
}

// A name keeps its id unless an earlier name has the same one.
void LinkChecker::repair_target(const std::string& inode_key, const Target& target,
                                Repair& repair) const {
  for (const auto& [id, link] : target.records)
    repair.link_writes[make_link_key(inode_key, id)] = "";
  if (!target.links) return;
  InodeLinks links = *target.links;
  links.first = {};
  links.trash_count = 0;
  const auto store_link = [&](LinkId id, const Link& link) {
    if (link.is_in_trash()) ++links.trash_count;
    if (id == kFirstLinkId) {
      links.first = link;
      return;
    }
    links.last_id = std::max(links.last_id, id);
    const auto record = target.records.find(id);
    if (record != target.records.end() && record->second == link) {
      repair.link_writes.erase(make_link_key(inode_key, id));
    } else {
      repair.link_writes[make_link_key(inode_key, id)] = encode_record(link);
    }
  };
  std::set<LinkId> used_ids = {kUnrecordedLinkId};
  std::vector<Link> links_without_id;
  for (const Name& name : target.names) {
    if (!needs_link(name)) continue;
    if (used_ids.insert(name.link_id).second) {
      store_link(name.link_id, name.link);
    } else {
      links_without_id.push_back(name.link);
    }
  }
  for (const Link& link : links_without_id)
    store_link(repair.link_ids[link.key] = links.get_next_id(), link);
  if (links != *target.links) repair.inode_links[inode_key] = std::move(links);
}

LinkChecker::Repair LinkChecker::plan_repair() const {
  Repair repair;
  for (const auto& [inode_key, target] : targets_) {
    if (!check_target(inode_key, target)) continue;
    ++repair.inode_count;
    repair_target(inode_key, target, repair);
  }
  return repair;
}

}  // namespace canopy
