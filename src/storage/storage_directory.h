// The names of a data directory's files, and its identity file.
#pragma once

#include <map>
#include <string>

#include "base/ids.h"
#include "runtime/disk.h"
#include "storage/disk_frame.h"

namespace canopy {

enum class DataFileKind : uint8_t { kSegment, kCheckpoint };

inline constexpr uint64_t kFirstFileNumber = 1;

std::string make_file_name(DataFileKind kind, uint64_t number);

struct DirectoryIdentity {
  uint64_t cluster_id = 0;
  ServerId server = 0;
  uint64_t created_ns = 0;  // Salts the checksums, so that a payload cannot imitate a frame.
};
CANOPY_FIELDS(DirectoryIdentity, cluster_id, server, created_ns)

// All changes go through DiskQueue::kLog, so they precede the first frame of this process.
class StorageDirectory {
 public:
  // Changes nothing. Throws DiskError if the identity file has a newer format, or names another
  // cluster or server than `identity`.
  StorageDirectory(Disk& disk, const DirectoryIdentity& identity);

  Disk& get_disk() const { return disk_; }
  // False if the identity file is missing or corrupt.
  bool has_identity() const { return stored_identity_.has_value(); }
  // The sizes, by file number, of the files that existed at start-up and are not quarantined.
  std::map<uint64_t, uint64_t> list_files(DataFileKind kind) const;
  // Whether an earlier process has quarantined a file that still exists.
  bool has_quarantined_files() const;
  uint64_t get_file_seed(DataFileKind kind, uint64_t number) const;
  DiskFrameReader open_file(DataFileKind kind, uint64_t number) const;

  // Renames a file so that recovery ignores it.
  void quarantine_file(const std::string& name);
  // Quarantines all segments and checkpoints, and writes a new identity file.
  void initialize_directory();
  // Makes earlier releases refuse the directory. Call before writing anything else.
  void upgrade_format_version();

 private:
  void write_identity();

  Disk& disk_;
  DirectoryIdentity new_identity_;
  std::optional<DirectoryIdentity> stored_identity_;
  uint64_t stored_version_ = 0;
  std::map<std::string, uint64_t> file_sizes_;
};

}  // namespace canopy
