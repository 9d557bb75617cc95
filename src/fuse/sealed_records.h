// What a mount has read of sealed trees and of the paths to them. Performs no I/O.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "fuse/inode_table.h"

namespace canopy::fuse {

// Each record belongs to one tree, and is valid while the mount holds that tree. The times of an
// ancestor are not. Identifies inodes by st_ino. Not thread-safe.
class SealedRecords {
 public:
  struct InodeRecord {
    uint64_t tree = 0;
    KnownInode inode;
    uint64_t validated_node = 0;   // The kernel's node whose pages are current.
    uint64_t open_scan_count = 0;  // Of the scans of the open files that have found it.
  };

  struct NameRecord {
    uint64_t tree = 0;
    const InodeRecord* directory = nullptr;
    const InodeRecord* child = nullptr;  // Null for an absent name.
  };

  // Beyond `max_byte_count`, all records are dropped.
  explicit SealedRecords(size_t max_byte_count) : max_byte_count_(max_byte_count) {}

  // The results are valid until the next change.
  const InodeRecord* find_inode(uint64_t inode_number) const;
  // Returns std::nullopt also if `user` may not search `directory`.
  std::optional<NameRecord> find_name(uint64_t directory, const std::string& name,
                                      const Credentials& user) const;
  // The response to a kStat or a kReaddir, if the records determine it. Stores its tree in `tree`.
  std::optional<Response> find_response(const Request& request, uint64_t& tree) const;
  // Makes a kReaddir of a sealed directory fetch the attributes too.
  void extend_listing(Request& request) const;

  // Keeps what a successful kStat or kReaddir has returned of the trees that are `is_held`.
  void store_response(const Request& request, const Response& response,
                      absl::FunctionRef<bool(uint64_t tree)> is_held);
  void set_validated_node(uint64_t inode_number, uint64_t node);
  // Returns the new InodeRecord::open_scan_count, or 0 for an unknown inode.
  uint64_t count_open_scan(uint64_t inode_number);
  void erase_tree(uint64_t tree);

 private:
  struct Name {
    uint64_t tree = 0;
    uint64_t inode_number = 0;  // 0 for an absent name.
  };

  struct Page {
    uint64_t tree = 0;
    std::vector<DirectoryEntry> entries;  // Without handles and attributes.
    uint64_t next_cookie = 0;
  };

  // The record of the request's base, if `access` to it is permitted and it is in a sealed tree.
  const InodeRecord* find_sealed_base(const Request& request, uint32_t access) const;
  std::optional<Response> find_lookups(const Request& request, uint64_t& tree) const;
  void store_lookups(const Request& request, const Response& response,
                     absl::FunctionRef<bool(uint64_t tree)> is_held);
  void store_page(const InodeRecord& directory, uint64_t cookie, const Response& response);
  void store_inode(uint64_t tree, KnownInode inode);
  void store_name(uint64_t directory, std::string name, Name value);

  const size_t max_byte_count_;
  absl::flat_hash_map<uint64_t, size_t> byte_counts_;  // By tree. Estimates.
  absl::flat_hash_map<uint64_t, InodeRecord> inodes_;
  absl::flat_hash_map<std::pair<uint64_t, std::string>, Name> names_;  // By directory and name.
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Page> pages_;     // By directory and cookie.
};

}  // namespace canopy::fuse
