// The changes of a file's writers that several calls share.
#pragma once

#include "namespace/operations/mount_calls.h"

namespace canopy {

// The user on whose behalf the caller has written; root without `claimed_user`.
Credentials get_writing_user(const OperationContext& context,
                             const std::optional<Credentials>& claimed_user);
// Takes the capability of `writer`, whose session has ended and which may still change the object.
void expire_capability(FileState& state, Writer& writer);
// Takes the capability of `holder`, which has no change in progress.
void release_capability(FileState& state, const Registration& holder);
// Follows the two previous functions.
void notify_capability_waiters(const OperationContext& context, const Inode& inode);

}  // namespace canopy
