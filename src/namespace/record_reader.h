// Reads entries and inodes, following references and forwarding records.
#pragma once

#include "namespace/node.h"
#include "transaction/execution.h"

namespace canopy {

// Each missing grant restarts a walk, so its work is quadratic in the depth.
inline constexpr uint64_t kMaxAncestorCount = 4096;

enum class ReadMode : uint8_t {
  kShared,     // Execution::read_shared_record.
  kExclusive,  // Execution::read_record.
};

// A name in a directory.
struct Entry {
  std::string key;
  std::string_view value;

  bool exists() const { return !value.empty(); }
};

// Fails with ENAMETOOLONG.
Result<Entry> read_entry(Execution& execution, const Node& directory, std::string_view name,
                         ReadMode mode);
// The inode of `entry`; fails with ENOENT. The mode applies to a separate inode, by its type.
Result<Node> read_entry_node(Execution& execution, const Entry& entry, ReadMode file_mode,
                             ReadMode directory_mode);
inline Result<Node> read_entry_node(Execution& execution, const Entry& entry) {
  return read_entry_node(execution, entry, ReadMode::kExclusive, ReadMode::kExclusive);
}
// Fails with ESTALE.
Result<Node> read_addressed_node(Execution& execution, InodeAddress address, ReadMode mode);
// The same for a directory, which may be in the trash.
Result<Node> read_any_node(Execution& execution, const InodeAddress& address, ReadMode mode);
// Whether `directory` is `inode_number` or lies below it. Fails with ENAMETOOLONG if
// its nearest 4,096 ancestors do not decide that.
Result<bool> is_within(Execution& execution, const Node& directory, uint64_t inode_number);
// The same, with the address of `inode_number` for true.
Result<std::optional<InodeAddress>> find_ancestor(Execution& execution, const Node& directory,
                                                  uint64_t inode_number);

}  // namespace canopy
