#include "import/source_comparison.h"

#include <fmt/core.h>

#include "import/request_pipeline.h"

namespace canopy::importer {
namespace {

constexpr size_t kPagesPerRound = 64;

struct PageTask {
  ImportDirectory directory;
  uint64_t cookie = 0;
};

struct Page {
  ImportDirectory directory;
  std::vector<DirectoryEntry> entries;
};

bool is_same_file(const Attributes& imported, const SourceEntry& source) {
  if ((imported.mode & S_IFMT) != (source.mode & S_IFMT)) return false;
  return S_ISDIR(source.mode) || (imported.mtime_ns == source.mtime_ns &&
                                  imported.size == source.size + source.symlink_target.size());
}

[[noreturn]] void throw_difference(const ImportOptions& options, const std::string& path,
                                   const std::string& description) {
  throw std::runtime_error(fmt::format(
      "{:?} is not the directory of the unfinished import, or has changed: {:?}: {}; mount the "
      "source's file system, or pass --accept-changed-source if it is the right one",
      options.source.native(), path, description));
}

// Appends a task for each subdirectory to `tasks`.
void compare_page(const ImportOptions& options, const Page& page, bool compares_files,
                  std::vector<PageTask>& tasks) {
  const auto require_value = [&]<typename T>(Result<T> result, const std::string& path) {
    if (const int error = result.get_status().error)
      throw_difference(options, path, std::generic_category().message(error));
    return std::move(result.get_value());
  };
  const std::string& directory_path = page.directory.source_path;
  const FileDescriptor directory =
      require_value(open_source_file(directory_path, page.directory.id), directory_path);
  for (const DirectoryEntry& entry : page.entries) {
    if (!entry.attributes) continue;  // It was removed during the listing.
    const std::string path = join_path(directory_path, entry.name);
    const SourceEntry source = require_value(read_source_entry(directory.get(), entry.name), path);
    if (compares_files && !is_same_file(*entry.attributes, source))
      throw_difference(options, path, "its type, size or mtime differs from the imported one");
    // If the source is no directory, the lookup of an imported child fails.
    if (S_ISDIR(entry.attributes->mode)) tasks.push_back({{path, source.id, 0, entry.handle}});
  }
}

// Reads the next pages of `tasks`, and returns those that have entries.
std::vector<Page> fetch_pages(const ImportOptions& options, std::vector<PageTask>& tasks) {
  RequestPipeline pipeline(options);
  std::vector<Page> pages;
  for (size_t count = 0; count < kPagesPerRound && !tasks.empty(); ++count, tasks.pop_back()) {
    const PageTask& task = tasks.back();
    pipeline.add_request({.operation = Operation::kReaddir,
                          .location = {task.directory.handle, {}},
                          .flags = kWithAttributes | kSkipDirectoryTimes,
                          .cookie = task.cookie},
                         [&, directory = task.directory](Response& response) {
                           throw_on_error(response.error, options.destination);
                           if (response.next_cookie != 0)
                             tasks.push_back({directory, response.next_cookie});
                           if (!response.entries.empty())
                             pages.push_back({directory, std::move(response.entries)});
                         });
  }
  pipeline.run_requests();
  return pages;
}

}  // namespace

// Uses all threads, because each lookup may be a request to a network file system.
void check_source_has_imported_entries(const ImportOptions& options, const ImportDirectory& root,
                                       bool compares_files) {
  for (std::vector<PageTask> tasks{{root}}; !tasks.empty();) {
    const std::vector<Page> pages = fetch_pages(options, tasks);
    const size_t thread_count = std::min<size_t>(options.thread_count, pages.size());
    const auto compare_pages = [&](size_t first_index) {
      std::vector<PageTask> subdirectories;
      for (size_t index = first_index; index < pages.size(); index += thread_count)
        compare_page(options, pages[index], compares_files, subdirectories);
      return subdirectories;
    };
    std::vector<std::future<std::vector<PageTask>>> comparisons(thread_count);
    for (size_t index = 0; index < thread_count; ++index) {
      comparisons[index] =
          std::async(index == 0 ? std::launch::deferred : std::launch::async, compare_pages, index);
    }
    for (auto& comparison : comparisons)
      std::ranges::move(comparison.get(), std::back_inserter(tasks));
  }
}

}  // namespace canopy::importer
