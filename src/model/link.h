// The names of an inode. See docs/architecture.md and journal/link-records.md.
//
// An inline inode has one link, its own key. A separate inode holds the link with kFirstLinkId, and
// each further one is a link record directly after it. The record that names the inode holds the
// link's id, so no change of a name searches for its link.
#pragma once

#include "base/codec.h"
#include "model/key.h"
#include "model/trash.h"

namespace canopy {

using LinkId = uint64_t;

// Of a name that release 0.3 or an earlier one has stored, until the link migration reaches it.
inline constexpr LinkId kUnrecordedLinkId = 0;
inline constexpr LinkId kFirstLinkId = 1;

struct Link {
  std::string key;                 // Of an entry or a trash entry.
  std::optional<Removal> removal;  // A copy of the trash entry's, for the shard of the inode.

  bool operator==(const Link&) const = default;
  bool exists() const { return !key.empty(); }
  bool is_in_trash() const { return split_record_key(key).kind == KeyKind::kInode; }
  std::string_view get_name() const { return split_record_key(key).suffix; }  // Not in the trash.
};
CANOPY_EXTENSIBLE_FIELDS(Link, key, removal)

// A part of a separate inode.
struct InodeLinks {
  Link first;                // A new link takes kFirstLinkId whenever this is vacant.
  LinkId last_id = 0;        // The highest id that a link record has had.
  uint32_t trash_count = 0;  // Recorded links in the trash, which Attributes::link_count omits.
  // The root only: no name in the namespace has kUnrecordedLinkId.
  bool is_migration_finished = false;
  uint64_t restored_trash_id = 0;  // A directory only: of the removal that was last restored.
  // Release 0.3 or an earlier one has removed a name into the trash. Stands for the unrecorded
  // links in the trash, until the TrashCollector clears it after the link migration.
  bool has_old_retention = false;

  bool operator==(const InodeLinks&) const = default;
  LinkId get_next_id() const {
    return first.exists() ? std::max(last_id, kFirstLinkId) + 1 : kFirstLinkId;
  }
};
CANOPY_EXTENSIBLE_FIELDS(InodeLinks, first, last_id, trash_count, is_migration_finished,
                         restored_trash_id, has_old_retention)

inline std::string make_link_key(std::string_view inode_key, LinkId id) {
  std::string key(inode_key);
  append_big_endian64(key, id);
  return key;
}

// These require is_record_key(key).
inline bool is_link_key(std::string_view key) {
  const KeyParts parts = split_record_key(key);
  return parts.kind == KeyKind::kInode && parts.suffix.size() == kLinkSuffixSize;
}
inline LinkId get_link_key_id(std::string_view link_key) {
  return load_big_endian64(link_key.data() + link_key.size() - sizeof(LinkId));
}
inline std::string_view get_link_inode_key(std::string_view link_key) {
  return link_key.substr(0, link_key.size() - sizeof(LinkId));
}

}  // namespace canopy
