#include "fuse/reclaimer.h"

#include "fuse/settlement.h"

namespace canopy::fuse {
namespace {

constexpr size_t kMaxRememberedCount = 4'000'000;  // Further orphans wait for a later scan.

}  // namespace

Result<bool> Reclaimer::scan_page(Caller& caller) {
  if (cursor_.empty()) {
    const SessionStatus session = services_.session.get_status();
    if (!session.is_oldest || session.min_acknowledged_sequence <= scan_end_sequence_) return false;
    cursor_ = get_first_orphan_cursor();
  }
  ASSIGN_OR_RETURN(response, services_.metadata.execute_call(caller, cursor_, ListOrphans{}));
  auto page = decode<OrphanPage>(response.value);
  RETURN_IF_ERROR(reclaim_orphans(caller, page.orphans));
  WriterEviction eviction(services_.metadata, services_.data);
  for (const WrittenFile& file : page.written_files) {
    if (eviction.settle_file(caller, file).error == EINTR) return Status{EINTR};
  }
  if (page.next_cursor.empty()) RETURN_IF_ERROR(finish_scan(caller));
  cursor_ = std::move(page.next_cursor);
  return !cursor_.empty();
}

Status Reclaimer::finish_scan(Caller& caller) {
  const CheckSession call{services_.session.get_status().session};
  Result<Response> response =
      services_.metadata.execute_call(caller, get_session_table_handle(), call);
  if (response.get_status().error == ESRCH) {
    current_orphans_.clear();  // The session expired during the scan, so another mount takes over.
    return {};
  }
  RETURN_IF_ERROR(response.get_status());
  scan_end_sequence_ = decode<uint64_t>(response.get_value().value);
  previous_orphans_ = std::exchange(current_orphans_, {});
  return {};
}

// The object goes first, so a crash leaves an orphan that a later scan finds. So does any failure.
Status Reclaimer::reclaim_orphans(Caller& caller, const std::vector<Orphan>& orphans) {
  MetadataService& metadata = services_.metadata;
  std::vector<PendingResponse> erasures;
  for (const Orphan& orphan : orphans) {
    if (caller.is_interrupted(/*is_repeatable=*/false)) return {EINTR};
    const uint64_t inode_number = orphan.address.inode_number;
    const Handle handle = encode_handle(orphan.address);
    if (current_orphans_.size() < kMaxRememberedCount) current_orphans_.insert(inode_number);
    for (const Registration& registration : orphan.registrations) {
      std::ignore = metadata.evict_ended_session(caller, handle, registration.session);
    }
    if (orphan.registrations.empty() && previous_orphans_.contains(inode_number) &&
        services_.data.remove_object(inode_number).is_ok()) {
      erasures.push_back(metadata.start_request(make_mount_request(handle, EraseOrphan{})));
    }
  }
  for (PendingResponse& erasure : erasures) {
    if (metadata.wait_for_response(caller, erasure, false).get_status().error == EINTR)
      return {EINTR};
  }
  return {};
}

}  // namespace canopy::fuse
