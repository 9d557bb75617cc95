// The names in the Inode::entry_hint of a non-directory, most recent first.
#pragma once

#include "namespace/record_reader.h"

namespace canopy {

inline constexpr size_t kMaxEntryHintCount = 8;

// Beyond kMaxEntryHintCount, drops the second oldest: the first name often outlives its links.
void add_entry_hint(Inode& inode, EntryAddress entry);
// Precedes the removal of that name. The last name stays, because the trash may restore it.
void erase_entry_hint(Inode& inode, const Node& directory, std::string_view name);
// For a rename of `name` in `directory`.
void replace_entry_hint(Inode& inode, const Node& directory, std::string_view name,
                        EntryAddress entry);

}  // namespace canopy
