#include "import/scan_round.h"

#include "base/check.h"
#include "import/import_exclusion.h"
#include "import/object_transfer.h"

namespace canopy::importer {
namespace {

constexpr size_t kMaxTaskNameCount = 1024;
// A round takes no further task once it has this many names.
constexpr size_t kRoundNameCount = 1024;

bool has_several_links(const SourceEntry& source) {
  return source.link_count > 1 && !S_ISDIR(source.mode);
}

// Whether `source` is a data directory, or the destination as seen through a mount.
bool is_import_output(const ImportContext& context, const SourceEntry& source) {
  return std::ranges::count(context.data_directory_ids, source.id) > 0 ||
         std::ranges::any_of(source.xattrs, [&](const Xattr& xattr) {
           return xattr.name == kImportXattrName &&
                  get_marked_source(xattr.value) == context.options.source;
         });
}

// Leaves at most kMaxTaskNameCount names in `task`, and returns tasks for the others.
std::vector<ScanTask> split_task(ScanTask& task) {
  std::vector<ScanTask> parts;
  while (task.names.size() > kMaxTaskNameCount) {
    const auto end = std::make_move_iterator(task.names.end());
    parts.push_back({task.directory, {end - kMaxTaskNameCount, end}});
    task.names.resize(task.names.size() - kMaxTaskNameCount);
  }
  return parts;
}

}  // namespace

void ScanRound::scan_tasks(ScanTask first_task) {
  items_.reserve(kRoundNameCount + kMaxTaskNameCount);
  for (std::optional task = std::move(first_task); task;) {
    const auto directory = task->directory;
    if (const int error = scan_directory(std::move(*task)).error)
      context_.report_problem({directory->source_path, "cannot read the directory", error});
    task = items_.size() < kRoundNameCount ? context_.tasks.pop_scan(thread_index_) : std::nullopt;
  }
}

void ScanRound::finish_tasks() {
  writer_.flush_requests();
  create_links();
  push_next_tasks();
}

Status ScanRound::scan_directory(ScanTask task) {
  const std::string& path = task.directory->source_path;
  ASSIGN_OR_RETURN(directory, open_source_file(path, task.directory->id));
  RETURN_IF_ERROR(xattr_reader_.select_directory(directory));
  if (task.names.empty()) {
    ASSIGN_OR_RETURN(names, list_source_names(directory));
    task.names = std::move(names);
    context_.tasks.push_scans(thread_index_, split_task(task));
  }
  CHECK_INVARIANT(items_.size() + task.names.size() <= items_.capacity(),
                  "item_count={} plus name_count={} exceeds capacity={}", items_.size(),
                  task.names.size(), items_.capacity());
  std::vector<ImportItem*> new_inodes;
  new_inodes.reserve(task.names.size());
  for (const std::string& name : task.names) {
    Result<SourceEntry> entry = read_entry(directory, name);
    if (const int error = entry.get_status().error) {
      context_.report_problem({join_path(path, name), "cannot read the attributes", error});
    } else if (!is_import_output(context_, entry.get_value())) {
      items_.push_back({task.directory, std::move(entry.get_value())});
      if (claim_inode(items_.back())) new_inodes.push_back(&items_.back());
    }
  }
  writer_.create_entries(new_inodes);
  return {};
}

Result<SourceEntry> ScanRound::read_entry(const FileDescriptor& directory,
                                          const std::string& name) {
  ASSIGN_OR_RETURN(entry, read_source_entry(directory.get(), name));
  RETURN_IF_ERROR(xattr_reader_.read_xattrs(name, context_.options.skipped_xattr_prefixes, entry));
  return std::move(entry);
}

bool ScanRound::claim_inode(ImportItem& item) {
  if (!has_several_links(item.source)) return true;
  HardLinkTable::Claim claim = context_.hard_links.claim_file(item.source);
  if (auto* promise = std::get_if<std::promise<LinkTarget>>(&claim)) {
    first_names_.emplace_back(&item, std::move(*promise));
    return true;
  }
  further_names_.emplace_back(&item, std::get<std::shared_future<LinkTarget>>(claim));
  return false;
}

void ScanRound::create_links() {
  for (auto& [item, promise] : first_names_) {
    const bool is_adopted = item->is_from_earlier_run && is_object_adopted(context_, *item);
    promise.set_value({item->get_location(), item->destination.inode_number,
                       item->source.link_count - (is_adopted ? 1 : 0)});
  }
  for (const auto& [item, target] : further_names_) {
    if (target.get().inode_number != 0) {
      writer_.create_link(*item, target.get());
    } else {
      context_.report_problem(
          {item->get_source_path(), "another link of this file was not imported", ENOENT});
    }
  }
  writer_.flush_requests();
}

void ScanRound::push_next_tasks() {
  context_.counters.entry_count += std::ranges::count_if(items_, &ImportItem::is_imported);
  context_.counters.existing_entry_count +=
      std::ranges::count_if(items_, &ImportItem::is_from_earlier_run);
  std::vector<ScanTask> scans;
  std::vector<ImportedFile> files;
  for (ImportItem& item : items_) {
    if (!item.is_imported()) continue;
    const SourceEntry& source = item.source;
    const bool has_contents = source.size > 0;
    if (S_ISDIR(source.mode) && source.id.device != item.parent->id.device) {
      context_.report_problem({item.get_source_path(), "a mount point is left empty", EXDEV});
    } else if (S_ISDIR(source.mode)) {
      scans.push_back({std::make_shared<ImportDirectory>(
          ImportDirectory{item.get_source_path(), source.id, source.mtime_ns,
                          std::move(item.destination.directory_handle)})});
    } else if (has_several_links(source)) {
      std::optional<ImportedFile> file = context_.hard_links.add_name(std::move(item));
      if (file && has_contents) files.push_back(std::move(*file));
    } else if (has_contents) {
      files.emplace_back().names.push_back(std::move(item));
    }
  }
  context_.tasks.push_transfers(std::move(files));
  context_.tasks.push_scans(thread_index_, std::move(scans));
}

}  // namespace canopy::importer
