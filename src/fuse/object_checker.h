// Compares the inodes with the objects in the data directories, for `canopy fsck`.
#pragma once

#include <map>
#include <set>

#include "client/admin/fsck.h"
#include "fuse/data_directory_set.h"
#include "fuse/metadata_service.h"

namespace canopy::fuse {

// Mounts may run meanwhile. Keeps 40 bytes per object.
class ObjectChecker : public InodeChecker, private MetadataService, private Caller {
 public:
  // With `settles_sizes`, the object's size replaces a different one in the inode. Throws
  // std::runtime_error if this host cannot use a directory that was added to `data`.
  ObjectChecker(BlockingClient& client, const DataDirectory& data, bool settles_sizes);

  void begin_attempt() override;
  void add_inode(std::string_view key, const Inode& inode) override;
  void add_record(std::string_view key, std::string_view value) override;
  // Throws ConfigurationError, before any change, if the cluster has another data directory.
  void finish_report(TreeChecker& tree, FsckReport& report) override;

 private:
  struct ListedObject {
    ObjectName name;
    uint64_t size = 0;
    bool has_inode = false;
  };

  struct SuspectedFile : WrittenFile {
    bool is_recorded = false;  // Whether the inode has a FileState with the salt of the object.
    bool is_removed = false;
  };

  PendingResponse start_request(Request request) override;
  bool is_interrupted(bool /*is_repeatable*/) override { return false; }
  ObjectName select_object_name(const Attributes& attributes) const;
  bool is_in_trash(const InodeAddress& address);
  bool is_in_abandoned_import(const SuspectedFile& file) const;
  // Whether `directory` or an ancestor is the destination of a running import.
  bool is_import_running(const std::filesystem::path& directory);
  void check_file(const SuspectedFile& file, const std::string& path, FsckReport& report);

  BlockingClient& client_;
  const DataDirectory& data_;
  DataDirectorySet directories_{data_};
  const bool settles_sizes_;
  std::vector<ListedObject> objects_;  // Sorted by name. Listed before the cut.
  std::vector<std::filesystem::path> unknown_paths_;
  std::vector<SuspectedFile> suspected_files_;
  std::map<std::filesystem::path, bool> is_import_running_;  // By directory.
  // Of the destinations of unfinished imports that are in the trash.
  std::set<std::string, std::less<>> abandoned_placements_;
  std::optional<uint64_t> expected_directory_id_;
  std::vector<ShardStatus> shard_statuses_;  // Fetched once, as a hint for scan_records.
};

}  // namespace canopy::fuse
