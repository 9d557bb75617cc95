// The model's POSIX ACLs. Unlike the servers, it stores each one as getxattr(2) returns it.
#pragma once

#include "bench/checker/file_system_state.h"
#include "model/acl.h"

namespace canopy::checker {

// Executes a kGetXattr, or a kSetXattr or kRemoveXattr, of an ACL. Each returns an errno value.
int get_acl(const Request& request, const ModelInode& inode, std::string& value);
int change_acl(const Request& request, ModelInode& inode);
// Whether a named entry lets an id other than 0 write.
bool has_named_writer(const ModelInode& inode);
// Follows a chmod.
void copy_mode_to_acl(ModelInode& inode);
// `umask_bits` is Request::limit.
void inherit_acl(const ModelInode& directory, uint32_t umask_bits, ModelInode& child);
// For a user other than root and the owner. Returns std::nullopt if the mode alone decides.
std::optional<bool> evaluate_acl(const Credentials& credentials, const ModelInode& inode,
                                 uint32_t access_mode);

}  // namespace canopy::checker
