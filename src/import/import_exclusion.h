// Lets only one run of an import change a destination. A second one would replace or remove the
// files that users have written since the first one finished.
#pragma once

#include "import/importer.h"
#include "import/source_reader.h"

namespace canopy::importer {

// "SECONDS.NANOSECONDS", or empty unless the file system of `path` has immutable birth times.
std::string read_birth_time(const std::filesystem::path& path);
// The value of kImportXattrName for a new run: the path of `source`, a random id, and the inode
// number, mtime and birth time of `root`, which is at that path. NULs separate them.
std::string make_import_mark(const std::filesystem::path& source, const SourceEntry& root);

// What a run must know of the earlier ones. It is the optional last field of a mark.
struct ImportProgress {
  bool may_have_adopted = false;
  bool is_publishing = false;  // The tree is complete, and users may have entered it.
};
ImportProgress get_marked_progress(std::string_view mark);
std::string set_marked_progress(std::string_view mark, const ImportProgress& progress);

// The strongest evidence that a source's top directory is that of an earlier run.
enum class RootMatch : uint8_t {
  kInode,        // The inode number and the birth time. Only this is a proof.
  kMtime,        // A copy has it too. Also for a mark of release 0.2, which has only the path.
  kInodeNumber,  // The roots of all file systems of one type have the same one.
};

// Throws std::runtime_error if `root` has neither the inode nor the mtime in `mark`, like the mount
// point of the unmounted source. Either one alone can change between two runs. An inode is
// identified by its number, and by its birth time if both runs have one.
[[nodiscard]] RootMatch check_marked_root(std::string_view mark, const SourceEntry& root);
// Also accepts a `mark` without an id.
inline std::string_view get_marked_source(std::string_view mark) {
  return mark.substr(0, mark.find('\0'));
}

// Locks the destination `path`, which has `inode_number`, until the result is closed. Throws
// std::runtime_error if another run holds the lock.
FileDescriptor lock_destination(const fuse::DataDirectory& data, uint64_t inode_number,
                                const std::string& path);
// Makes each batch of mutations through `options` throw std::runtime_error instead, once
// `destination` no longer has `mark`, with any ImportProgress. NFS revokes the locks of
// a host that it cannot reach.
void add_mark_check(ImportOptions& options, const Handle& destination, const std::string& mark);

}  // namespace canopy::importer
