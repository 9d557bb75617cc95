#include "import/incomplete_files.h"

#include <fcntl.h>

#include <map>

#include "import/entry_writer.h"

namespace canopy::importer {
namespace {

constexpr size_t kPagesPerRound = 64;

struct VisitedDirectory : ImportDirectory {
  std::shared_ptr<const VisitedDirectory> parent;  // Null for the destination.
};

struct PageTask {
  std::shared_ptr<const VisitedDirectory> directory;
  uint64_t cookie = 0;
};

// Uses all threads, because each lookup may be a request to a network file system.
std::vector<const ImportItem*> find_missing_objects(const ImportContext& context,
                                                    const std::vector<ImportItem>& files) {
  const size_t thread_count = context.options.thread_count;
  const auto search_files = [&](size_t first_index) {
    std::vector<const ImportItem*> missing;
    for (size_t index = first_index; index < files.size(); index += thread_count) {
      if (context.is_object_missing(files[index].get_object_name()))
        missing.push_back(&files[index]);
    }
    return missing;
  };
  std::vector<std::future<std::vector<const ImportItem*>>> searches(thread_count - 1);
  for (size_t index = 0; index < searches.size(); ++index)
    searches[index] = std::async(std::launch::async, search_files, index + 1);
  std::vector<const ImportItem*> missing = search_files(0);
  for (auto& search : searches) std::ranges::copy(search.get(), std::back_inserter(missing));
  return missing;
}

const VisitedDirectory* get_parent(const ImportItem& file) {
  return std::static_pointer_cast<const VisitedDirectory>(file.parent).get();
}

// Returns those of `files` that are in no unfinished import into a subdirectory.
std::vector<ImportItem> exclude_nested_imports(const ImportContext& context,
                                               const std::vector<const ImportItem*>& files) {
  RequestPipeline pipeline(context.options);
  std::map<const VisitedDirectory*, bool> has_mark;
  for (const ImportItem* file : files) {
    for (const VisitedDirectory* directory = get_parent(*file);
         directory->parent && has_mark.emplace(directory, false).second;
         directory = directory->parent.get()) {
      const auto handle_mark = [&, directory](const Response& mark) {
        if (mark.error == ENODATA) return;
        throw_on_error(mark.error, context.options.destination);
        has_mark[directory] = true;
      };
      pipeline.add_request({.operation = Operation::kGetXattr,
                            .location = {directory->handle, {}},
                            .name = kImportXattrName},
                           handle_mark);
    }
  }
  pipeline.run_requests();
  std::vector<ImportItem> own_files;
  for (const ImportItem* file : files) {
    const VisitedDirectory* directory = get_parent(*file);
    while (directory->parent && !has_mark.at(directory)) directory = directory->parent.get();
    if (!directory->parent) own_files.push_back(*file);
  }
  return own_files;
}

// The walk has replaced the adopted objects of the names that the source still has.
void report_shared_objects(ImportContext& context, const std::vector<ImportItem>& files) {
  for (const ImportItem& file : files) {
    const fuse::ObjectName name = file.get_object_name();
    const std::string path = context.get_directory(name).find_object_path(name);
    if (path.empty()) continue;
    Result<SourceEntry> object = read_source_entry(AT_FDCWD, path);
    throw_on_error(object.get_status().error, path);
    if (object.get_value().link_count == 1) continue;
    context.report_problem({file.get_source_path(),
                            "has left the source, but its imported file is still a link that "
                            "--adopt has made; remove that file",
                            EMLINK});
  }
}

}  // namespace

void remove_incomplete_files(ImportContext& context,
                             const std::shared_ptr<const ImportDirectory>& root,
                             bool reports_shared_objects) {
  RequestPipeline pipeline(context.options);
  EntryWriter writer(context);
  std::vector<PageTask> tasks{{std::make_shared<VisitedDirectory>(VisitedDirectory{*root})}};
  std::vector<ImportItem> files;
  const auto handle_page = [&](const std::shared_ptr<const VisitedDirectory>& directory,
                               Response& page) {
    throw_on_error(page.error, context.options.destination);
    if (page.next_cookie != 0) tasks.push_back({directory, page.next_cookie});
    for (DirectoryEntry& entry : page.entries) {
      const Attributes attributes = entry.attributes.value_or(Attributes{});
      ImportItem item{directory,
                      {{std::move(entry.name)}},
                      {entry.inode_number, {}, get_object_id(attributes)}};
      if (S_ISDIR(attributes.mode)) {
        tasks.push_back({std::make_shared<VisitedDirectory>(VisitedDirectory{
            {item.get_source_path(), {}, attributes.mtime_ns, std::move(entry.handle)},
            directory})});
      } else if (S_ISREG(attributes.mode) && attributes.block_count > 0) {
        files.push_back(std::move(item));
      }
    }
  };
  for (; !tasks.empty(); files.clear()) {
    for (size_t count = 0; count < kPagesPerRound && !tasks.empty(); ++count, tasks.pop_back()) {
      pipeline.add_request({.operation = Operation::kReaddir,
                            .location = {tasks.back().directory->handle, {}},
                            .flags = kWithAttributes,
                            .cookie = tasks.back().cookie},
                           std::bind_front(handle_page, tasks.back().directory));
    }
    pipeline.run_requests();
    if (reports_shared_objects) report_shared_objects(context, files);
    // A nested import sets its mark before its first entry, and removes it after its last object.
    // So the marks are read after the entries, and the missing objects again after the marks.
    files = exclude_nested_imports(context, find_missing_objects(context, files));
    if (files.empty()) continue;
    for (const ImportItem* file : find_missing_objects(context, files))
      writer.remove_entry(*file, {.inode_number = file->destination.inode_number,
                                  .mode = S_IFREG,
                                  .object_directory = file->destination.object.directory,
                                  .object_salt = file->destination.object.salt});
    writer.flush_requests();
  }
}

}  // namespace canopy::importer
