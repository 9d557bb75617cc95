// Reads the links of an inode from the servers of a scripted cluster.
#pragma once

#include "client/admin/record_scanner.h"
#include "model/record.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {

// The records of Table::kInode that start with `prefix`.
inline std::map<std::string, Record> fetch_inode_records(SimulatedCluster& cluster,
                                                         std::string_view prefix) {
  BlockingClient client = cluster.get_client().make_blocking_client();
  std::map<std::string, Record> records;
  scan_records(client, {{Table::kInode, get_prefix_range(prefix)}},
               [&](Table, const KeyValue& record) {
                 records.emplace(record.key, decode_record(record.value));
               });
  return records;
}

inline std::string fetch_inode_key(SimulatedCluster& cluster, const std::string& path) {
  const InodeAddress address =
      decode_handle(cluster.require_success(make_stat(path)).handle).value_or(InodeAddress{});
  return make_inode_key(address.key, address.inode_number);
}

// The names in the links of the separate inode at `path`, by their ids.
inline std::map<LinkId, std::string> fetch_link_names(SimulatedCluster& cluster,
                                                      const std::string& path) {
  std::map<LinkId, std::string> names;
  for (const auto& [key, record] : fetch_inode_records(cluster, fetch_inode_key(cluster, path))) {
    const bool is_inode = std::holds_alternative<Inode>(record);
    const Link& link = is_inode ? std::get<Inode>(record).links.first : std::get<Link>(record);
    if (link.exists()) names[is_inode ? kFirstLinkId : get_link_key_id(key)] = link.get_name();
  }
  return names;
}

}  // namespace canopy::simulation
