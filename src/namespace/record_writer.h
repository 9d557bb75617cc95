// The changes to inodes that several operations share.
#pragma once

#include "namespace/record_reader.h"

namespace canopy {

// Sets the ctime of `node` and writes it.
void update_node(Execution& execution, Node& node);
// The value of a new entry that refers to the separate inode `node`.
std::string make_reference(Execution& execution, const Node& node);
// Makes `node` separate if it is inline. The caller must then write it.
Status separate_node(Execution& execution, Node& node);
// Accounts for the removal of one entry of `node`. The caller overwrites or erases that entry.
// An inode with a FileState outlives its last link as an orphan.
Status drop_link(Execution& execution, Node& node);

}  // namespace canopy
