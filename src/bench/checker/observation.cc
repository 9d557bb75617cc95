#include "bench/checker/observation.h"

#include "bench/checker/model.h"

namespace canopy::checker {
namespace {

// Each outweighs any sum of the lesser differences.
constexpr uint64_t kErrorDistance = uint64_t{1} << 56;
constexpr uint64_t kInodeDistance = uint64_t{1} << 40;

uint64_t get_difference(uint64_t left, uint64_t right) {
  return std::min(left > right ? left - right : right - left, kInodeDistance);
}

uint64_t compare_time(int64_t expected, int64_t observed) {
  return expected != kUnpredictedTime && expected != observed;
}

uint64_t compare_attributes(FileSystemState& state, InodeId id, const Observation& observation) {
  const Attributes& expected = state.get_inode(id).attributes;
  const Attributes& observed = observation.call.response.attributes;
  uint64_t distance = 0;
  if (observation.fields & kBasicAttributes) {
    if (!state.bind_inode_number(id, observed.inode_number)) return kInodeDistance;
    distance += (expected.mode != observed.mode) + (expected.size != observed.size);
  }
  if (observation.fields & kLinkCount) {
    distance += get_difference(expected.link_count, observed.link_count);
  }
  if (observation.fields & kOtherAttributes) {
    distance += (expected.uid != observed.uid) + (expected.gid != observed.gid) +
                (expected.device != observed.device) +
                compare_time(expected.atime_ns, observed.atime_ns) +
                compare_time(expected.mtime_ns, observed.mtime_ns);
  }
  return distance;
}

uint64_t compare_listing(FileSystemState& state, InodeId directory,
                         const Observation& observation) {
  uint64_t missing_count = 0;
  for (const DirectoryEntry& entry : observation.call.response.entries) {
    const InodeId child = state.find_entry(directory, entry.name);
    missing_count += child == kNoInode || !state.bind_inode_number(child, entry.inode_number) ||
                     (state.get_inode(child).attributes.mode & S_IFMT) != entry.file_type;
  }
  if (!(observation.fields & kEntryCount)) return missing_count;
  const uint64_t entry_count = state.get_entries(directory).size() + missing_count;
  return missing_count + get_difference(entry_count, observation.entry_count);
}

uint64_t compare_entry_attributes(FileSystemState& state, const Outcome& listing,
                                  const Observation& observation) {
  // The inode may have been renamed after its entry was read, so prefer its number to its name.
  InodeId id = state.find_by_number(observation.call.response.attributes.inode_number);
  if (id == kNoInode && listing.error == 0) {
    id = state.find_entry(listing.inode, observation.call.request.name);
  }
  if (id == kNoInode || state.get_inode(id).attributes.link_count == 0) return kErrorDistance;
  return compare_attributes(state, id, observation);
}

uint64_t compare_response(FileSystemState& state, const Outcome& outcome,
                          const Observation& observation) {
  const Call& call = observation.call;
  if (has_unknown_outcome(call)) return outcome.error == 0 ? 0 : kErrorDistance;
  if (outcome.error != call.response.error) {
    const bool has_entries = outcome.error == ENOTEMPTY && outcome.inode != kNoInode;
    return has_entries ? state.get_entries(outcome.inode).size() : kErrorDistance;
  }
  if (outcome.error != 0) return 0;
  const Operation operation = call.request.operation;
  if (operation == Operation::kReaddir) return compare_listing(state, outcome.inode, observation);
  if (operation == Operation::kCreate && outcome.created != call.response.created) {
    return kErrorDistance;
  }
  if (returns_attributes(operation)) return compare_attributes(state, outcome.inode, observation);
  return outcome.value != call.response.value;
}

}  // namespace

bool may_write(const Call& call) {
  const Operation operation = call.request.operation;
  if (!is_mutation(operation) || operation == Operation::kRetainHandle) return false;
  if (has_unknown_outcome(call)) return true;
  return call.response.error == 0 && (operation != Operation::kCreate || call.response.created);
}

uint64_t apply_observation(FileSystemState& state, const Observation& observation,
                           InodeId new_inode) {
  const Request& request = observation.call.request;
  const Outcome outcome = execute_request(state, request, new_inode);
  switch (observation.kind) {
    case ObservationKind::kEntryAttributes:
      return compare_entry_attributes(state, outcome, observation);
    case ObservationKind::kAbsentEntry:
      return outcome.error != 0 || state.find_entry(outcome.inode, request.name) != kNoInode;
    default:
      return compare_response(state, outcome, observation);
  }
}

}  // namespace canopy::checker
