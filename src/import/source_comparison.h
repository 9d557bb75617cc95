// Compares what an unfinished import has stored with the tree that is now at its source path.
#pragma once

#include "import/import_context.h"
#include "import/import_item.h"

namespace canopy::importer {

// Throws std::runtime_error, and changes nothing, if the source of `root` lacks one of the entries
// below its destination. With `compares_files`, each entry must also have the same type, and each
// non-directory the same size and mtime. Ignores modes and owners, which a correction may change.
void check_source_has_imported_entries(const ImportOptions& options, const ImportDirectory& root,
                                       bool compares_files);

}  // namespace canopy::importer
