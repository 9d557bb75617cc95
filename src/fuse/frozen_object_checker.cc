#include "fuse/frozen_object_checker.h"

#include <fmt/core.h>

#include "client/snapshots.h"

namespace canopy::fuse {
namespace {

bool is_too_short(uint64_t size, const FrozenObject& frozen) {
  return frozen.size != UINT64_MAX && size < frozen.size;
}

}  // namespace

void FrozenObjectChecker::add_inode(std::string_view key, const Inode& inode,
                                    bool is_current_checked) {
  if (!inode.file_state) return;
  const ObjectId& current = inode.file_state->object;
  for (const FrozenObject& frozen : inode.file_state->frozen_objects) {
    const ObjectName name{inode.attributes.inode_number,
                          {current.directory, current.salt, frozen.generation}};
    // A file without blocks gets its object before that is superseded.
    const bool reports_absence =
        name.id != current || (!is_current_checked && inode.attributes.block_count > 0);
    const ListedObject* object = objects_.find_object(name);
    if (object != nullptr ? is_too_short(object->size, frozen) : reports_absence)
      suspected_objects_.push_back(
          {std::string(inode.is_orphan() ? "" : key), name, frozen, reports_absence});
  }
}

// An object stays while a snapshot needs it, so the catalog is read after the objects.
void FrozenObjectChecker::finish_report(TreeChecker& tree, FsckReport& report) {
  std::vector<std::pair<const SuspectedObject*, std::optional<ObjectState>>> damaged_objects;
  for (const SuspectedObject& suspected : suspected_objects_) {
    const DataDirectory& data = directories_.open_directory(suspected.name.id.directory);
    const std::optional<ObjectState> object =
        get_or_throw(data.find_object(suspected.name), data.get_path());
    if (object ? is_too_short(object->size, suspected.frozen) : suspected.reports_absence)
      damaged_objects.emplace_back(&suspected, object);
  }
  if (damaged_objects.empty()) return;
  const std::vector<Snapshot> snapshots = fetch_snapshot_catalog(client_).snapshots;
  for (const auto& [suspected, object] : damaged_objects) {
    const FrozenObject& frozen = suspected->frozen;
    const auto snapshot =
        std::ranges::upper_bound(snapshots, frozen.begin_era, {}, &Snapshot::number);
    if (snapshot == snapshots.end() || snapshot->number > frozen.end_era) continue;
    const std::string subject = fmt::format(
        "{}: the snapshot \"{}\" needs generation {} of inode {}",
        suspected->key.empty() ? "<removed file>" : tree.format_inode_path(suspected->key),
        snapshot->name, frozen.generation, suspected->name.inode_number);
    report.problems.push_back(
        object ? FsckProblem{ProblemKind::kMismatchedObject,
                             fmt::format("{}, which has {} bytes, expected at least {}", subject,
                                         object->size, frozen.size)}
               : FsckProblem{ProblemKind::kMissingObject, subject + ", which has no object"});
  }
}

}  // namespace canopy::fuse
