// The changes to inodes that several operations share.
#pragma once

#include "namespace/record_reader.h"

namespace canopy {

// The new value of the atime or mtime `previous_ns` of `inode`, for a change that sets it to the
// current time. It is later than `previous_ns`, unless a caller had set that to a future time.
Nanoseconds compute_next_time(Execution& execution, const Inode& inode, Nanoseconds previous_ns);
void raise_ctime(Execution& execution, Inode& inode);
// Raises the ctime of `node` and writes it.
void update_node(Execution& execution, Node& node);
// Writes or, with an empty `value`, erases the entry `key` of `directory`.
void write_entry(Execution& execution, const Node& directory, std::string_view key,
                 std::string value);
// The value of a new entry that refers to the separate inode `node`.
std::string make_reference(const Node& node, LinkId link_id);
// Makes `node` separate if it is inline. The caller must then write it.
Status separate_node(Execution& execution, Node& node);
// Writes or erases `node` after remove_link. The caller overwrites or erases the entry. An inode
// with a FileState outlives its last link as an orphan.
Status write_unlinked_node(Execution& execution, Node& node);

}  // namespace canopy
