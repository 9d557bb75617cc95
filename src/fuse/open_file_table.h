// The open files of a mount.
//
// An open for reading writes nothing to the cluster. Instead, an orphan is reclaimed only after
// every session has acknowledged a sequence number that was issued after the orphan was listed, and
// a mount acknowledges one only after it has registered the open files that it has not seen linked
// since.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "fuse/open_file.h"

namespace canopy::fuse {

// Thread-safe.
class OpenFileTable {
 public:
  // Receives the MountNotices of `services`, and stops them at its end.
  explicit OpenFileTable(const MountServices& services);
  ~OpenFileTable() { services_.notices.stop_tasks(); }

  // For the Request::value of a kCreate with kWithContents.
  RegisterWriter make_writer_registration(bool writes_at_offsets);
  // Requires an inode that is in the InodeTable. Fails with ESTALE if it may have been reclaimed.
  Result<std::shared_ptr<OpenFile>> open_file(Caller& caller, uint64_t inode_number);
  // Undoes one open_file, also if it fails to settle the writes. After EINTR or EIO,
  // resume_releases finishes a last close.
  Status close_file(Caller& caller, const std::shared_ptr<OpenFile>& file);
  // Makes resume_releases end `writer`, which the kCreate of `inode` has registered and which no
  // open file has adopted.
  void abandon_writer(const KnownInode& inode, const RegisterWriter& writer);
  // The same for a kCreate that may still take effect.
  void abandon_creation(PendingResponse creation, const RegisterWriter& writer);
  // Follows the removal of a name, whose response has the attributes `trashed`. If it was the last
  // one of a regular file, that counts as open until the kernel forgets it or a later request finds
  // it linked.
  void retain_removed_file(uint64_t inode_number, const Attributes& trashed = {});
  // Returns nullptr if the inode is not open, or lost.
  std::shared_ptr<OpenFile> find_file(uint64_t inode_number) const;
  // Whether the inode is open, but only as a lost file.
  bool is_file_lost(uint64_t inode_number) const;
  // The kernel's node whose pages a mapping of a lost file can dirty, or 0. No new description may
  // share it, because the kernel writes pages back through any description of their node.
  uint64_t find_lost_mappable_node(uint64_t inode_number) const;

  // The next four are for any regular file in the InodeTable.

  // The attributes in that table, with the current size, for which it prepares the kernel.
  Result<Attributes> report_size(Caller& caller, uint64_t inode_number,
                                 SizeReply reply = SizeReply::kDiscardable);
  // The same with all attributes. Settles any writes, so that no mount reports another mtime for
  // them.
  Result<Attributes> report_attributes(Caller& caller, uint64_t inode_number);
  // Settles this mount's writes, which also fetches the current attributes. Returns std::nullopt,
  // without a request, if it has no unsettled write.
  Result<std::optional<Attributes>> settle_own_writes(Caller& caller, uint64_t inode_number);
  // See FileWriter::set_attributes.
  Status set_attributes(Caller& caller, uint64_t inode_number, Request request);

  // The remaining ones are periodic, and pass one subtask per file to Caller::run_subtasks.

  // Registers the files that `sequence` requires, and acknowledges it. The next call does so with
  // the exception of those that are still unregistered. `is_sealed` tells by the
  // inode number that a file is certain to have a link.
  Status register_files(Caller& caller, uint64_t sequence,
                        const std::function<bool(uint64_t)>& is_sealed = {});
  // Registers as a writer of each file that has been open for writing since the previous call, so
  // that its tree cannot be sealed. Also calls OpenFile::maintain_grant.
  Status register_open_writers(Caller& caller);
  // Once per ended lease, removes all mappable pages, which a takeover could outdate. Their next
  // fill waits for a new lease.
  Status evict_unleased_pages(Caller& caller);
  Status settle_open_files(Caller& caller, bool is_unmounting = false);
  // Settles the files in which report_attributes has found writers whose sessions have ended.
  Status settle_abandoned_files(Caller& caller);
  Status resume_releases(Caller& caller);

 private:
  struct Entry {
    std::shared_ptr<OpenFile> file;
    uint64_t open_count = 0;
    bool was_writable = false;  // At the previous register_open_writers.
  };

  // One register_files.
  struct RegistrationPass {
    void acknowledge_sequence(Session& session);

    uint64_t sequence = 0;
    std::mutex mutex;                                        // Guards the next member.
    std::map<const OpenFile*, uint64_t> unregistered_files;  // With their inode numbers.
  };

  struct Retention {
    uint64_t inode_number = 0;
    uint64_t generation = 0;           // KnownInode::generation at the removal.
    uint64_t removal_sequence = 0;     // SessionStatus::sequence after the removal.
    Nanoseconds removal_ctime_ns = 0;  // INT64_MAX unless the file went to a trash.
  };

  std::shared_ptr<OpenFile> add_open(const KnownInode& inode, bool may_replace_lost_file = true);
  void open_removed_files();
  // Once true, it stays true.
  bool has_retention_ended(const Retention& retention) const;
  // Returns whether `removed_files_` had an ended retention of `file`.
  bool erase_ended_retention(const std::shared_ptr<OpenFile>& file);
  // Calls `read_unsettled` if the object is the authority and may differ from the inode.
  Result<Attributes> read_attributes(
      Caller& caller, uint64_t inode_number, SizeReply reply,
      absl::FunctionRef<Result<Attributes>(OpenFile&)> read_unsettled);
  Result<Attributes> settle_for_report(Caller& caller, OpenFile& file);
  Status release_file(Caller& caller, const std::shared_ptr<OpenFile>& file);
  Status register_open_writer(Caller& caller, const std::shared_ptr<OpenFile>& file);
  void record_writers(uint64_t inode_number, std::vector<Registration> writers);
  std::vector<std::shared_ptr<OpenFile>> list_files() const;

  const MountServices services_;
  std::shared_ptr<RegistrationPass> last_pass_;  // Only for register_files.
  // Only for evict_unleased_pages.
  uint64_t ended_lease_count_ = services_.session.count_ended_leases();
  mutable std::mutex mutex_;  // Guards the members below.
  // By inode number. All but the last entry of one inode are lost.
  std::multimap<uint64_t, Entry> entries_;
  std::vector<std::pair<RegisterWriter, PendingResponse>> abandoned_creations_;
  std::set<std::shared_ptr<OpenFile>> unreleased_files_;  // For resume_releases.
  // Of retain_removed_file. Most are forgotten before register_files would open them.
  std::vector<Retention> pending_retentions_;
  std::multimap<std::shared_ptr<OpenFile>, Retention> removed_files_;  // Each counts as one open.
  std::map<uint64_t, WrittenFile> written_files_;
  // Of write-backs that failed after the last close of a descriptor. The next open takes them over.
  std::map<uint64_t, Status> unreported_errors_;
  uint64_t min_linked_sequence_ = 0;  // Of a new entry.
};

}  // namespace canopy::fuse
