// The sequential specification of the namespace: Linux with fs.protected_hardlinks=1 and noatime.
// It shares no logic with the server.
#pragma once

#include "bench/checker/file_system_state.h"

namespace canopy::checker {

struct Outcome {
  int error = 0;
  // The inode that the response describes or lists, or the directory that was not empty.
  InodeId inode = kNoInode;
  bool created = false;
  std::string value;
};

// Whether a successful Response has `attributes` and `handle`.
bool returns_attributes(Operation operation);

// An inode that the request creates gets the id `new_inode`. A failed request changes nothing.
Outcome execute_request(FileSystemState& state, const Request& request, InodeId new_inode);

// The two parts of execute_request: operations that add or remove entries, and those on one inode.
Outcome execute_entry_operation(FileSystemState& state, const Request& request, InodeId new_inode);
Outcome execute_inode_operation(FileSystemState& state, const Request& request);

// The response, without handles, for the `outcome` of `request`. A listing is one page, sorted by
// name, and inode numbers that are not bound are 0.
Response make_response(const FileSystemState& state, const Request& request,
                       const Outcome& outcome);

}  // namespace canopy::checker
