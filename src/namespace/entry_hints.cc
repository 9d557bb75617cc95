#include "namespace/entry_hints.h"

namespace canopy {
namespace {

void erase_name(Inode& inode, uint64_t directory_inode_number, std::string_view name) {
  std::erase_if(inode.entry_hint, [&](const EntryAddress& hint) {
    return hint.directory.inode_number == directory_inode_number && hint.name == name;
  });
}

}  // namespace

void add_entry_hint(Inode& inode, EntryAddress entry) {
  std::vector<EntryAddress>& hints = inode.entry_hint;
  if (inode.attributes.link_count == 1) hints.clear();
  erase_name(inode, entry.directory.inode_number, entry.name);
  hints.insert(hints.begin(), std::move(entry));
  if (hints.size() > kMaxEntryHintCount) hints.erase(hints.end() - 2);
}

void erase_entry_hint(Inode& inode, const Node& directory, std::string_view name) {
  if (!inode.is_directory() && inode.attributes.link_count > 1)
    erase_name(inode, directory.get_inode_number(), name);
}

void replace_entry_hint(Inode& inode, const Node& directory, std::string_view name,
                        EntryAddress entry) {
  erase_entry_hint(inode, directory, name);
  add_entry_hint(inode, std::move(entry));
}

}  // namespace canopy
