// Turns the contents of source files into objects of the data directory. An object gets its name
// only when its contents are durable, so one that exists is complete.
#pragma once

#include "import/import_context.h"

namespace canopy::importer {

// Copies or adopts each file that has no object yet. Returns the status of each.
std::vector<Status> transfer_objects(const ImportContext& context, const TransferTask& files);
// Whether the object of the imported `item` is a hard link to its source.
bool is_object_adopted(const ImportContext& context, const ImportItem& item);

}  // namespace canopy::importer
