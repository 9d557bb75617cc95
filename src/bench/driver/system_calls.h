// The steps of a workload as system calls below a directory, which stands for the workload's "/".
#pragma once

#include "bench/driver/tree_setup.h"

namespace canopy {

// Returns 0 or the errno value. A create also writes `content` and closes the file. After a
// successful read, sets `value` as in a history.
int execute_system_call(const std::string& root, const TraceOperation& operation,
                        std::string_view content, std::string& value);

// Throws std::invalid_argument if `path` has the component "..", which could leave the root.
void reject_parent_component(std::string_view path);

// As create_entries and compare_tree, in one thread.
uint64_t create_local_entries(const std::string& root, std::span<const TreeEntry> entries);
TreeDifferences compare_local_tree(const std::string& root, std::span<const TreeEntry> expected,
                                   std::span<const TreeEntry> setup);

}  // namespace canopy
