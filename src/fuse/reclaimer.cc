#include "fuse/reclaimer.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "fuse/file_writer.h"
#include "fuse/orphan_deletion.h"
#include "fuse/settlement.h"

namespace canopy::fuse {
namespace {

constexpr size_t kMaxRememberedCount = 4'000'000;  // Further orphans wait for a later scan.
constexpr std::chrono::seconds kPageTimeout(3);    // Longer than a failover.
// No call reports a user quota of every storage, and each attempt briefly uses all of it.
constexpr Nanoseconds kCopyRetryIntervalNs = 3600 * kSecond;

class PageCaller final : public Caller {
 public:
  explicit PageCaller(Caller& parent) : parent_(parent) {}

  bool is_interrupted(bool is_repeatable) override {
    return has_timed_out() || parent_.is_interrupted(is_repeatable);
  }
  bool has_timed_out() const { return std::chrono::steady_clock::now() >= deadline_; }

 private:
  Caller& parent_;
  const std::chrono::steady_clock::time_point deadline_ =
      std::chrono::steady_clock::now() + kPageTimeout;
};

}  // namespace

Result<bool> Reclaimer::scan_page(Caller& caller) {
  RETURN_IF_ERROR(scan_orphan_page(caller));
  // A failure, as at a shard's disk limit, must not slow the scan of the orphans.
  const bool has_entry_page = scan_entry_page(caller).is_ok() && !entry_cursor_.empty();
  return has_entry_page || !cursor_.empty();
}

Status Reclaimer::scan_entry_page(Caller& caller) {
  if (entry_cursor_.empty()) {
    if (!std::exchange(is_entry_scan_due_, false)) return {};
    entry_cursor_ = get_first_orphan_cursor();
  }
  if (!pending_entry_page_.valid()) {
    pending_entry_page_ =
        services_.metadata.start_request(make_mount_request(entry_cursor_, SeparateWrittenFiles{}));
  } else if (!is_ready(pending_entry_page_)) {
    return {ETIMEDOUT};
  }
  ASSIGN_OR_RETURN(response, wait_for_page(caller, pending_entry_page_));
  entry_cursor_ = decode<Handle>(response.value);
  return {};
}

Result<Response> Reclaimer::wait_for_page(Caller& caller, PendingResponse& pending) {
  PageCaller page_caller(caller);
  Result<Response> response =
      services_.metadata.wait_for_response(page_caller, pending, /*is_repeatable=*/true);
  if (pending.valid() && page_caller.has_timed_out()) return Status{ETIMEDOUT};
  return response;
}

Result<OrphanPage> Reclaimer::fetch_orphan_page(Caller& caller) {
  std::erase_if(overdue_pages_, [](const auto& entry) { return is_ready(entry.second); });
  for (const ShardCursor& entry : shard_cursors_) {
    if (entry.cursor.empty()) return OrphanPage{};
    if (overdue_pages_.contains(entry.shard)) continue;
    PendingResponse pending =
        services_.metadata.start_request(make_mount_request(entry.cursor, ListOrphans{}));
    Result<Response> result = wait_for_page(caller, pending);
    if (result.get_status().error == ETIMEDOUT) {
      overdue_pages_.emplace(entry.shard, std::move(pending));
      continue;
    }
    ASSIGN_OR_RETURN(response, std::move(result));
    return decode<OrphanPage>(response.value);
  }
  // The first page, or one after which no available shard is known.
  ASSIGN_OR_RETURN(response, services_.metadata.execute_call(caller, cursor_, ListOrphans{}));
  return decode<OrphanPage>(response.value);
}

Status Reclaimer::scan_orphan_page(Caller& caller) {
  const Status writability = services_.first_directory.check_writable();
  const bool can_delete_all =
      writability.is_ok() && services_.directories->are_added_directories_writable();
  const bool has_declined = services_.session.set_declines_reclamation(!can_delete_all);
  if (!writability.is_ok() && !has_declined) {
    spdlog::warn("{}: {}; only other mounts can delete the objects of removed files",
                 services_.first_directory.get_path().native(), std::strerror(writability.error));
  }
  if (const SessionStatus session = services_.session.get_status();
      session.is_oldest && session.sequence != inspected_sequence_) {
    InodeFilter unregistered_files = session.unregistered_files;
    ASSIGN_OR_RETURN(may_start,
                     inspect_partitions(caller, session, can_delete_all, unregistered_files));
    inspected_sequence_ = session.sequence;
    if (may_start && cursor_.empty()) {
      cursor_ = get_first_orphan_cursor();
      unregistered_files_ = std::move(unregistered_files);
    }
  }
  if (cursor_.empty()) return {};
  ASSIGN_OR_RETURN(page, fetch_orphan_page(caller));
  if (writability.is_ok()) RETURN_IF_ERROR(reclaim_orphans(caller, page.orphans));
  WriterEviction eviction(services_.metadata, *services_.directories);
  for (const WrittenFile& file : page.written_files) {
    if (eviction.settle_file(caller, file).error == EINTR) return Status{EINTR};
    if (file.issued_generation == 0 || !writability.is_ok()) continue;
    const Status result = file.issued_generation > file.object.generation
                              ? finish_takeover(caller, file)
                              : remove_superseded_objects(caller, file);
    if (result.error == EINTR) return result;
    // ESTALE: the file is gone, or only an administrator key reaches it.
    if (!result.is_ok() && result.error != ESTALE) {
      spdlog::warn("cannot finish generation {} of inode {}: {}", file.issued_generation,
                   file.address.inode_number, std::strerror(result.error));
    }
  }
  if (page.next_cursor.empty()) RETURN_IF_ERROR(finish_scan(caller));
  cursor_ = std::move(page.next_cursor);
  shard_cursors_ = std::move(page.shard_cursors);
  return {};
}

// For a seal, or after the mount that was copying the object has failed.
Status Reclaimer::finish_takeover(Caller& caller, const WrittenFile& file) {
  const Nanoseconds now_ns = services_.session.get_monotonic_ns();
  std::erase_if(copy_retry_times_ns_, [&](const auto& entry) { return entry.second <= now_ns; });
  if (!file.writers.empty() || copy_retry_times_ns_.contains(file.address.inode_number)) return {};
  const uint64_t sequence = services_.session.get_status().sequence;
  ASSIGN_OR_RETURN(response,
                   services_.metadata.execute_request(caller, {.location = {file.handle, {}}}));
  const KnownInode inode{response.handle, response.attributes, sequence};
  services_.inodes.update_inode(file.address.inode_number, inode);
  FileCalls calls(services_, inode);
  const uint64_t open_id = services_.session.allocate_open_id();
  FileRegistration registration(calls, sequence, open_id);
  FileObject object(calls);
  FileWriter writer(calls, registration, object, open_id);
  const Status result = writer.try_fence_holders(caller).get_status();
  if (result.error == EDQUOT) {
    copy_retry_times_ns_[file.address.inode_number] =
        services_.session.get_monotonic_ns() + kCopyRetryIntervalNs;
  }
  RETURN_IF_ERROR(writer.release_writer(caller));
  return result;
}

Status Reclaimer::remove_superseded_objects(Caller& caller, const WrittenFile& file) const {
  const ObjectName name{file.address.inode_number, file.object};
  // A running copy of the data directory may have listed only a superseded generation.
  Result<Response> policy = services_.metadata.execute_call(caller, file.handle, GetTrashPolicy{});
  if (policy.get_status().error == ENOTDIR) return {};  // Another mount has removed them.
  RETURN_IF_ERROR(policy.get_status());
  ASSIGN_OR_RETURN(data, services_.directories->find_directory(name.id.directory));
  const Status removal = data->remove_superseded_objects(
      name, decode<TrashPolicy>(policy.get_value().value).retention_seconds,
      file.frozen_generations);
  // ENOENT: after a restore, the next open adopts a later generation.
  if (removal.error == ENOENT || removal.error == EAGAIN) return {};
  RETURN_IF_ERROR(removal);
  return services_.metadata
      .execute_call(caller, file.handle,
                    ForgetSupersededObjects{file.object, file.frozen_generations})
      .get_status();
}

Result<PartitionStatus> Reclaimer::inspect_partition(Caller& caller, uint32_t partition) {
  const InspectPartition call{partition, services_.session.get_status().session};
  const Handle handle = get_session_table_handle(get_partition_base(partition));
  ASSIGN_OR_RETURN(response, services_.metadata.execute_call(caller, handle, call));
  return decode<PartitionStatus>(response.value);
}

Result<bool> Reclaimer::inspect_partitions(Caller& caller, const SessionStatus& session,
                                           bool can_delete, InodeFilter& unregistered_files) {
  const uint32_t own_partition = get_session_partition(session.session);
  bool is_acknowledged = session.min_acknowledged_sequence > scan_end_sequences_[own_partition];
  if (!session.has_other_partitions) return is_acknowledged;
  for (uint32_t partition = 0; partition < kSessionPartitionCount; ++partition) {
    if (partition == own_partition) continue;
    ASSIGN_OR_RETURN(status, inspect_partition(caller, partition));
    if (!status.min_acknowledged_sequence) continue;
    unregistered_files.add_filter(status.unregistered_files);
    if (std::tuple(status.declines_reclamation, status.is_scanner_squashed, partition) <
        std::tuple(!can_delete, session.is_scanner_squashed, own_partition)) {
      // A partition's sessions expire only while it is inspected. Unless one of them is known to
      // renew, continue, so that the crashed sessions of all partitions expire concurrently.
      const uint64_t previous_sequence =
          std::exchange(inspected_sequences_[partition], status.sequence);
      if (previous_sequence != 0 && previous_sequence != status.sequence) return false;
      is_acknowledged = false;
    }
    is_acknowledged &= *status.min_acknowledged_sequence > scan_end_sequences_[partition];
  }
  return is_acknowledged;
}

// A failure repeats the last page.
Status Reclaimer::finish_scan(Caller& caller) {
  for (uint32_t partition = 0; partition < kSessionPartitionCount; ++partition) {
    ASSIGN_OR_RETURN(status, inspect_partition(caller, partition));
    scan_end_sequences_[partition] = status.sequence;
    is_entry_scan_due_ |=
        std::exchange(expiry_counts_[partition], status.expiry_count) != status.expiry_count;
    if (!status.has_other_partitions) break;
  }
  previous_orphans_ = std::exchange(current_orphans_, {});
  return {};
}

Status Reclaimer::reclaim_orphans(Caller& caller, const std::vector<Orphan>& orphans) {
  MetadataService& metadata = services_.metadata;
  std::vector<const Orphan*> unused_orphans;
  for (const Orphan& orphan : orphans) {
    if (caller.is_interrupted(/*is_repeatable=*/false)) return {EINTR};
    const uint64_t inode_number = orphan.address.inode_number;
    if (current_orphans_.size() < kMaxRememberedCount) current_orphans_.insert(inode_number);
    for (const Registration& registration : orphan.registrations) {
      std::ignore = metadata.evict_ended_session(caller, orphan.handle, registration.session);
    }
    if (!orphan.registrations.empty() || !previous_orphans_.contains(inode_number) ||
        unregistered_files_.may_contain(inode_number))
      continue;
    unused_orphans.push_back(&orphan);
  }
  return delete_orphans(caller, metadata, *services_.directories, unused_orphans);
}

}  // namespace canopy::fuse
