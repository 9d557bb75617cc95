// An interrupted run leaves entries without objects, which a later run visits only if it finds them
// in the source.
#pragma once

#include "import/import_context.h"

namespace canopy::importer {

// Removes each file below the destination of `root` whose object is missing, unless it belongs to
// an unfinished import into a subdirectory. Throws std::system_error if it cannot read a directory
// or an object's state.
// With `reports_shared_objects`, each object that has a further link is a problem.
void remove_incomplete_files(ImportContext& context,
                             const std::shared_ptr<const ImportDirectory>& root,
                             bool reports_shared_objects);

}  // namespace canopy::importer
