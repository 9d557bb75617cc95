// The mount calls that seal, cache and unseal a tree. See model/tree_seal.h.
#pragma once

#include "model/key.h"
#include "model/record.h"

namespace canopy {

inline constexpr size_t kMaxSealedTreeDepth = 64;  // Of the top directory.

// A mount registers as a writer of each file that has been open for writing for two such intervals.
inline constexpr Nanoseconds kOpenWriterScanIntervalNs = 250 * kMillisecond;

// On the handle of a directory. Returns TreeSealStatus, and the attributes.
struct GetTreeSeal {};

struct TreeSealStatus {
  TreeSeal seal;
  std::vector<SessionId> holders;  // Some, if there are any.
};
CANOPY_EXTENSIBLE_FIELDS(TreeSealStatus, seal, holders)

// On the handle of a directory, for its owner. Returns the new TreeSeal. Fails with ECANCELED for
// another version, and with EINVAL for a state that does not follow the current one. kMarking fails
// with EROFS below another tree, with EBUSY above one, and with ENAMETOOLONG beyond
// kMaxSealedTreeDepth. kUnmarking fails with EBUSY while the tree has a holder.
struct SetTreeSealState {
  uint64_t expected_version = 0;
  TreeSealState state = TreeSealState::kUnsealed;
};
CANOPY_EXTENSIBLE_FIELDS(SetTreeSealState, expected_version, state)

// On a name in a marked directory, or on the handle of a marked directory; for the owner of `top`.
// Returns the attributes. Fails with ECANCELED unless `top` has `version`.
//
// In kMarking, marks the inode. That fails with EPERM for another user's inode, with EACCES for a
// directory that the caller cannot list, with ETXTBSY for a file with a writer, and with EBUSY for
// an inode of another tree. If a directory is marked already, its inode gets the times that a stat
// returns. In kUnmarking, clears the mark.
struct UpdateSealMark {
  InodeAddress top;
  uint64_t version = 0;
};
CANOPY_EXTENSIBLE_FIELDS(UpdateSealMark, top, version)

// On the handle of any directory of `tree`. Makes `session` a holder, unless it is one. Returns the
// handle of the top directory, and TreeSealStatus with one other holder if it has added this one.
// Fails with ECANCELED unless the tree is in kSealed, and with ENOSPC for too many holders.
struct HoldSealedTree {
  uint64_t tree = 0;
  SessionId session = 0;
};
CANOPY_EXTENSIBLE_FIELDS(HoldSealedTree, tree, session)

// On the handle of any directory of `tree`. The caller must know that `session` has ended, or that
// it caches nothing of the tree. Fails with ECANCELED if the directory has no such mark.
struct ReleaseSealedTree {
  uint64_t tree = 0;
  SessionId session = 0;
};
CANOPY_EXTENSIBLE_FIELDS(ReleaseSealedTree, tree, session)

// The holders are a few SessionRecords in one slot of the top directory.
inline constexpr uint64_t kHolderRecordHash = uint64_t{2} << 32;
inline std::string make_holder_key(std::string_view placement, uint64_t record_index) {
  return make_inode_key(make_record_key({placement, kHolderRecordHash}), record_index);
}
inline bool is_holder_key(std::string_view key) {
  return split_record_key(key).hash == kHolderRecordHash;
}

}  // namespace canopy
