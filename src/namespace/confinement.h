// Keeps a request inside the subtree that its key is confined to. See docs/security.md.
//
// Each use of a handle proves, with the transaction's own reads, that the inode is in
// the subtree at the linearization point: a directory by its chain of parents, and any other inode
// by the entry in the handle, or else by one of its links, in such a directory.
#pragma once

#include "namespace/record_reader.h"

namespace canopy {

// Serves one execution of one request.
class Confinement {
 public:
  Confinement(Execution& execution, InodeAddress root)
      : execution_(execution), root_(std::move(root)) {}

  uint64_t get_root_inode_number() const { return root_.inode_number; }
  // The empty handle names the root of the subtree. Fails with EBADF, or with ESTALE whether the
  // inode is absent or outside.
  Result<Node> read_handle_node(std::string_view handle, ReadMode mode);

  // Records the entry through which the request reaches its target.
  void set_target_entry(EntryAddress entry) { target_entry_ = std::move(entry); }
  // Adds the target's entry to the handle of a non-directory in `response`.
  void extend_target_handle(Response& response) const;
  // Adds their entries to the handles of the non-directories in a page of `directory`.
  static void extend_page_handles(const Node& directory, std::vector<DirectoryEntry>& page);

 private:
  Status check_directory(const Node& directory);
  Status check_links(const Node& file);
  Result<Node> read_named_node(const EntryAddress& address, uint64_t inode_number, ReadMode mode);

  Execution& execution_;
  InodeAddress root_;
  EntryAddress target_entry_;
};

}  // namespace canopy
