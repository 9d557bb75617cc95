#include "import/object_transfer.h"

#include <fcntl.h>

#include "fuse/object_copy.h"

namespace canopy::importer {
namespace {

using fuse::get_call_status;

Status check_unchanged(const FileDescriptor& input, const SourceEntry& expected) {
  ASSIGN_OR_RETURN(actual, read_source_entry(input.get()));
  const bool is_unchanged = actual.size == expected.size && actual.mtime_ns == expected.mtime_ns;
  return {is_unchanged ? 0 : kSourceChanged};
}

// A write through Canopy must not change a file outside the source, and the mounts, which run as
// this user, must be able to open the object.
bool may_adopt(const ImportedFile& file) {
  const SourceEntry& source = file.names.front().source;
  constexpr uint32_t kAccess = S_IRUSR | S_IWUSR;
  return !file.has_outside_links &&
         (geteuid() == 0 || (source.uid == geteuid() && (source.mode & kAccess) == kAccess));
}

// Whether the names of `file` and its object are the only links of `input`. The scan's link count
// proves nothing, because another import may have adopted the file since.
bool is_adoption_exclusive(const ImportedFile& file, const FileDescriptor& input) {
  Result<SourceEntry> actual = read_source_entry(input.get());
  // The names follow the count, in which a foreign link could replace a removed name.
  return actual.get_status().is_ok() && actual.get_value().link_count == file.names.size() + 1 &&
         std::ranges::all_of(file.names, [](const ImportItem& item) {
           return open_source_file(item.get_source_path(), item.source.id).get_status().is_ok();
         });
}

// Returns the staged copy, or a closed descriptor if the file has its object.
Result<FileDescriptor> start_transfer(const ImportContext& context, const ImportedFile& file) {
  const ImportItem& item = file.names.front();
  const fuse::ObjectName name = item.get_object_name();
  const fuse::DataDirectory& data = context.get_directory(name);
  if (std::ranges::any_of(file.names, &ImportItem::is_from_earlier_run)) {
    data.remove_staged_object(name);
    if (item.source.link_count > 1 && is_object_adopted(context, item)) {
      // The earlier run may have ended before is_adoption_exclusive.
      if (context.options.adopts_contents && item.source.link_count <= file.names.size() + 1) {
        ++context.counters.adopted_file_count;
        return FileDescriptor();
      }
      RETURN_IF_ERROR(data.remove_object(name));
    }
    ASSIGN_OR_RETURN(object, data.find_object(name));
    if (object) return FileDescriptor();
  }
  ASSIGN_OR_RETURN(input, open_source_file(item.get_source_path(), item.source.id));
  if (context.options.adopts_contents && may_adopt(file)) {
    RETURN_IF_ERROR(check_unchanged(input, item.source));
    if (data.link_object(name, input).is_ok()) {
      if (is_adoption_exclusive(file, input)) {
        ++context.counters.adopted_file_count;
        return FileDescriptor();
      }
      RETURN_IF_ERROR(data.remove_object(name));
    }
  }
  ASSIGN_OR_RETURN(output, data.create_staged_object(name));
  static_assert(kSourceChanged == ESTALE);
  RETURN_IF_ERROR(
      fuse::copy_contents(input.get(), output.get(), item.source.size, [&](uint64_t size) {
        context.counters.copied_bytes += size;
        return Status{};
      }));
  RETURN_IF_ERROR(check_unchanged(input, item.source));
  RETURN_IF_ERROR(fuse::set_object_mtime(output.get(), item.source.mtime_ns));
  // Starts the write-back, so that one journal commit serves all files of the task.
  RETURN_IF_ERROR(get_call_status(sync_file_range(output.get(), 0, 0, SYNC_FILE_RANGE_WRITE)));
  return std::move(output);
}

Status commit_copy(const ImportContext& context, const fuse::ObjectName& name,
                   const FileDescriptor& copy) {
  RETURN_IF_ERROR(context.get_directory(name).link_object(name, copy));
  ++context.counters.copied_file_count;
  return {};
}

}  // namespace

std::vector<Status> transfer_objects(const ImportContext& context, const TransferTask& files) {
  std::vector<Status> statuses(files.size());
  std::vector<FileDescriptor> copies(files.size());
  for (size_t index = 0; index < files.size(); ++index) {
    Result<FileDescriptor> copy = start_transfer(context, files[index]);
    statuses[index] = copy.get_status();
    if (statuses[index].is_ok()) copies[index] = std::move(copy.get_value());
  }
  for (size_t index = 0; index < files.size(); ++index) {
    if (copies[index].is_open()) statuses[index] = get_call_status(fsync(copies[index].get()));
  }
  for (size_t index = 0; index < files.size(); ++index) {
    Status& status = statuses[index];
    if (status.is_ok() && !copies[index].is_open()) continue;
    const fuse::ObjectName name = files[index].names.front().get_object_name();
    if (status.is_ok()) status = commit_copy(context, name, copies[index]);
    copies[index] = {};  // NFS renames an open file instead of removing it.
    context.get_directory(name).remove_staged_object(name);
  }
  return statuses;
}

bool is_object_adopted(const ImportContext& context, const ImportItem& item) {
  const fuse::ObjectName name = item.get_object_name();
  const std::string path = context.get_directory(name).find_object_path(name);
  if (path.empty()) return false;
  Result<SourceEntry> object = read_source_entry(AT_FDCWD, path);
  return object.get_status().is_ok() && object.get_value().id == item.source.id;
}

}  // namespace canopy::importer
