// A name of the source, and its counterpart in the cluster.
#pragma once

#include <memory>

#include "client/path.h"
#include "fuse/data_directory.h"
#include "import/source_reader.h"

namespace canopy::importer {

// A directory that exists on both sides.
struct ImportDirectory {
  std::string source_path;
  FileId id;
  Nanoseconds mtime_ns = 0;
  Handle handle;
};

struct ImportItem {
  std::shared_ptr<const ImportDirectory> parent;
  SourceEntry source;
  ImportResult destination;  // Has the inode number 0 unless the name has been imported.
  bool is_from_earlier_run = false;

  bool is_imported() const { return destination.inode_number != 0; }
  fuse::ObjectName get_object_name() const {
    return {destination.inode_number, destination.object};
  }
  Location get_location() const { return {parent->handle, source.name}; }
  std::string get_source_path() const { return join_path(parent->source_path, source.name); }
};

// A non-directory after the import of all its names.
struct ImportedFile {
  std::vector<ImportItem> names;
  bool has_outside_links = false;  // In the source's file system.
};

}  // namespace canopy::importer
