// Read-only access to the tree that is imported. Its owners may change it meanwhile, so every file
// that is opened by path is compared with what an earlier stat returned.
#pragma once

#include "base/result.h"
#include "io/file_descriptor.h"
#include "model/import_messages.h"
#include "model/record.h"

namespace canopy::importer {

// A file was replaced or modified between two steps of its import.
inline constexpr int kSourceChanged = ESTALE;

struct FileId {
  uint64_t device = 0;
  uint64_t inode_number = 0;

  bool operator==(const FileId&) const = default;
};

struct SourceEntry : ImportedEntry {
  FileId id;
  uint64_t link_count = 0;
  std::vector<Xattr> xattrs;
};

// Of `name` in the directory `descriptor`, or of `descriptor` itself for the empty name. Follows no
// symlink, and leaves `xattrs` empty.
Result<SourceEntry> read_source_entry(int descriptor, std::string name = {});
// `path` is absolute and may exceed PATH_MAX. Fails with kSourceChanged unless it names `id`.
Result<FileDescriptor> open_source_file(std::string_view path, const FileId& id);
// Without "." and "..", in the order of hash_name.
Result<std::vector<std::string>> list_source_names(const FileDescriptor& directory);

// Reads xattrs without opening each file. Belongs to the thread that constructs it.
class XattrReader {
 public:
  // Paths relative to a working directory are faster than those through /proc/self/fd, but the
  // thread keeps that directory afterwards.
  explicit XattrReader(bool may_change_working_directory);

  // `directory` must stay open during the following reads.
  Status select_directory(const FileDescriptor& directory);
  // Sets the xattrs of `entry`, without those whose name starts with one of `skipped_prefixes`. If
  // that omits the access ACL, reduces the mode so that it grants nothing that the ACL denied.
  Status read_xattrs(const std::string& name, const std::vector<std::string>& skipped_prefixes,
                     SourceEntry& entry);

 private:
  const bool has_own_working_directory_;
  std::string path_prefix_;
};

}  // namespace canopy::importer
