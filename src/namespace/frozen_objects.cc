#include "namespace/frozen_objects.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// What the snapshots since the write of `value` need of the object of `inode`, which it encodes.
std::optional<FrozenObject> find_unrecorded_object(const RetainedSnapshots& snapshots,
                                                   std::string_view value, const Inode& inode) {
  if (!inode.file_state || inode.attributes.link_count == 0) return std::nullopt;
  const FileState& state = *inode.file_state;
  const FrozenObject frozen{state.object.generation, get_record_era(value), snapshots.era,
                            state.is_settled() ? inode.attributes.size : UINT64_MAX};
  const bool may_have_object = state.content_version > 0 || !state.writers.empty();
  if (!may_have_object || frozen.size == 0 || !is_needed(snapshots, frozen)) return std::nullopt;
  return frozen;
}

// That of a superseded generation stays until the reclaimer has deleted that.
void add_frozen_object(const RetainedSnapshots& snapshots, const FrozenObject& added,
                       std::vector<FrozenObject>& objects) {
  if (objects.empty() || objects.back().generation != added.generation) {
    objects.push_back(added);
  } else if (FrozenObject& last = objects.back(); is_needed(snapshots, last)) {
    last.end_era = added.end_era;
    last.size = std::max(last.size, added.size);
  } else {
    last = added;
  }
}

}  // namespace

uint64_t compute_frozen_size(Execution& execution, const Node& node) {
  const RetainedSnapshots& snapshots = execution.get_snapshots();
  if (snapshots.is_empty() || !node.inode.file_state) return 0;
  const FileState& state = *node.inode.file_state;
  uint64_t size = 0;
  for (const FrozenObject& frozen : state.frozen_objects) {
    if (frozen.generation == state.object.generation && is_needed(snapshots, frozen))
      size = frozen.size;
  }
  const auto* access = std::ranges::find(execution.get_accesses(), node.key, &Access::key);
  CHECK_INVARIANT(access != execution.get_accesses().end(), "key={} was not read for writing",
                  format_key(node.key));
  const auto unrecorded = find_unrecorded_object(snapshots, access->value, node.inode);
  return std::max(size, unrecorded.value_or(FrozenObject{}).size);
}

void record_frozen_objects(Execution& execution) {
  const RetainedSnapshots& snapshots = execution.get_snapshots();
  if (snapshots.is_empty()) return;
  for (const Access& previous : execution.get_accesses()) {
    if (!previous.write || !is_versioned_record(previous.value) ||
        !snapshots.needs_value(get_record_era(previous.value), snapshots.era)) {
      continue;
    }
    const Record previous_record = decode_record(previous.value);
    const auto* previous_inode = std::get_if<Inode>(&previous_record);
    if (previous_inode == nullptr) continue;
    const auto frozen = find_unrecorded_object(snapshots, previous.value, *previous_inode);
    if (!frozen) continue;
    // The inode may have a new key.
    for (Access& access : execution.get_accesses()) {
      if (!access.write || !is_versioned_record(access.write->value)) continue;
      Record record = decode_record(access.write->value);
      auto* inode = std::get_if<Inode>(&record);
      if (inode == nullptr || !inode->file_state ||
          inode->attributes.inode_number != previous_inode->attributes.inode_number) {
        continue;
      }
      mark_trace_point("snapshots.froze_object");
      add_frozen_object(snapshots, *frozen, inode->file_state->frozen_objects);
      access.write->value = encode_record(*inode);
    }
  }
}

}  // namespace canopy
