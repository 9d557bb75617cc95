// Lets only one run of an import change a destination. A second one would replace or remove the
// files that users have written since the first one finished.
#pragma once

#include "import/importer.h"

namespace canopy::importer {

// The value of kImportXattrName for a new run: the path of `source`, a NUL and a random id.
std::string make_import_mark(const std::filesystem::path& source);
// Also accepts a `mark` without an id.
inline std::string_view get_marked_source(std::string_view mark) {
  return mark.substr(0, mark.find('\0'));
}

// Locks the destination `path`, which has `inode_number`, until the result is closed. Throws
// std::runtime_error if another run holds the lock.
FileDescriptor lock_destination(const fuse::DataDirectory& data, uint64_t inode_number,
                                const std::string& path);
// Makes each batch of mutations through `options` throw std::runtime_error instead, once
// `destination` no longer has `mark`. NFS revokes the locks of a host that it cannot reach.
void add_mark_check(ImportOptions& options, const Handle& destination, const std::string& mark);

}  // namespace canopy::importer
