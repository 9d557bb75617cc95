// Compares the inodes with the objects in the data directories, for `canopy fsck`.
#pragma once

#include <map>
#include <set>

#include "client/admin/fsck.h"
#include "fuse/frozen_object_checker.h"
#include "fuse/metadata_service.h"
#include "model/snapshot_catalog.h"

namespace canopy::fuse {

// Mounts may run meanwhile.
class ObjectChecker : public InodeChecker, private MetadataService, private Caller {
 public:
  // With `settles_sizes`, the object's size replaces a different one in the inode, and a complete
  // check ends an UnsettledRecovery. Throws
  // std::runtime_error if this host cannot use a directory that was added to `data`.
  ObjectChecker(BlockingClient& client, const DataDirectory& data, bool settles_sizes);

  void begin_attempt() override;
  void add_inode(std::string_view key, const Inode& inode) override;
  void add_record(std::string_view key, std::string_view value) override;
  // Throws ConfigurationError, before any change, if the cluster has another data directory.
  void finish_report(TreeChecker& tree, FsckReport& report) override;

 private:
  // Of an object, after the last settlement that its inode has.
  enum class LaterWrite : uint8_t { kNone, kInPlace, kInNewGeneration };

  struct SuspectedFile : WrittenFile {
    bool is_recorded = false;  // Whether the inode has a FileState with the salt of the object.
    bool is_removed = false;
    LaterWrite later_write = LaterWrite::kNone;
    Nanoseconds mtime_ns = 0;  // Of the inode in the cut.
    std::string path;

    bool has_outdated_mtime(const Attributes& current) const {
      return later_write != LaterWrite::kNone && current.mtime_ns == mtime_ns;
    }
  };

  PendingResponse start_request(Request request) override;
  bool is_interrupted(bool /*is_repeatable*/) override { return false; }
  ObjectName select_object_name(const Attributes& attributes);
  LaterWrite find_later_write(const Inode& inode, const ListedObject& object) const;
  void discard_implausible_writes(FsckReport& report);
  // std::nullopt if the inode agrees with the listed objects.
  std::optional<SuspectedFile> compare_with_listing(std::string_view key, const Inode& inode);
  // Returns those of `files` that are still suspected in a new cut, with their current handles.
  std::vector<SuspectedFile> locate_files(const std::vector<SuspectedFile>& files);
  // Returns false if a file has remained unchecked.
  bool check_suspected_files(FsckReport& report);
  void report_surplus_objects(FsckReport& report);
  bool is_in_trash(const InodeAddress& address);
  bool is_in_abandoned_import(const SuspectedFile& file) const;
  // Whether `directory` or an ancestor is the destination of a running import.
  bool is_import_running(const std::filesystem::path& directory);
  // These two fail with ESTALE if the file was removed, or its handle has expired after a rename.
  Status check_file(const SuspectedFile& file, FsckReport& report, int retry_count = 0);
  Status settle_file(const SuspectedFile& file, const ObjectName& name, bool is_forced);

  BlockingClient& client_;
  const DataDirectory& data_;
  DataDirectorySet directories_{data_};
  const bool settles_sizes_;
  // Only with `settles_sizes_`. Read before the listing, so no snapshot needs a listed copy.
  const std::optional<UnsettledRecovery> recovery_;
  ListedObjects objects_{directories_, recovery_.has_value()};  // Listed before the cut.
  FrozenObjectChecker frozen_objects_{client_, directories_, objects_};
  std::vector<SuspectedFile> suspected_files_;
  bool are_writes_implausible_ = false;
  bool has_unsettled_sealed_file_ = false;
  std::map<std::filesystem::path, bool> is_import_running_;  // By directory.
  // Of the destinations of unfinished imports that are in the trash.
  std::set<std::string, std::less<>> abandoned_placements_;
  std::optional<uint64_t> expected_directory_id_;
  std::vector<ShardStatus> shard_statuses_;  // Fetched once, as a hint for scan_records.
};

}  // namespace canopy::fuse
