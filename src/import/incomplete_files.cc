#include "import/incomplete_files.h"

#include "import/entry_writer.h"

namespace canopy::importer {
namespace {

constexpr size_t kPagesPerRound = 64;

struct PageTask {
  std::shared_ptr<const ImportDirectory> directory;
  uint64_t cookie = 0;
};

// Uses all threads, because each lookup may be a request to a network file system.
std::vector<const ImportItem*> find_missing_objects(const ImportContext& context,
                                                    const std::vector<ImportItem>& files) {
  const size_t thread_count = context.options.thread_count;
  const auto search_files = [&](size_t first_index) {
    std::vector<const ImportItem*> missing;
    for (size_t index = first_index; index < files.size(); index += thread_count) {
      auto object = context.data.find_object(files[index].destination.inode_number);
      throw_on_error(object.get_status().error, context.data.get_path());
      if (!object.get_value()) missing.push_back(&files[index]);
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

}  // namespace

void remove_incomplete_files(ImportContext& context,
                             const std::shared_ptr<const ImportDirectory>& root) {
  RequestPipeline pipeline(context.options);
  EntryWriter writer(context);
  std::vector<PageTask> tasks{{root}};
  std::vector<ImportItem> files;
  const auto handle_page = [&](const std::shared_ptr<const ImportDirectory>& directory,
                               Response& page) {
    throw_on_error(page.error, context.options.destination);
    if (page.next_cookie != 0) tasks.push_back({directory, page.next_cookie});
    for (DirectoryEntry& entry : page.entries) {
      const Attributes attributes = entry.attributes.value_or(Attributes{});
      ImportItem item{directory, {{std::move(entry.name)}}, {entry.inode_number}};
      if (S_ISDIR(attributes.mode)) {
        tasks.push_back({std::make_shared<ImportDirectory>(ImportDirectory{
            item.get_source_path(), {}, attributes.mtime_ns, std::move(entry.handle)})});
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
    for (const ImportItem* file : find_missing_objects(context, files))
      writer.remove_entry(*file, S_IFREG);
    writer.flush_requests();
  }
}

}  // namespace canopy::importer
