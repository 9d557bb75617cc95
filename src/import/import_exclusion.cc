#include "import/import_exclusion.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>

#include "fuse/import_lock.h"
#include "import/request_pipeline.h"
#include "io/files.h"
#include "io/random.h"

namespace canopy::importer {

std::string make_import_mark(const std::filesystem::path& source, const SourceEntry& root) {
  return fmt::format("{1}{0}{2:016x}{0}{3}{0}{4}", '\0', source.native(), generate_random_id(),
                     root.id.inode_number, root.mtime_ns);
}

void check_marked_root(std::string_view mark, const SourceEntry& root) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(mark), '\0');
  if (fields.size() < 4) return;  // Release 0.2 stores only the path.
  if (fields[2] == std::to_string(root.id.inode_number) ||
      fields[3] == std::to_string(root.mtime_ns))
    return;
  throw std::runtime_error(fmt::format(
      "{:?} is not the directory of the unfinished import: it has inode number {} and mtime_ns {}, "
      "expected {} or {}; mount the source's file system",
      fields[0], root.id.inode_number, root.mtime_ns, fields[2], fields[3]));
}

FileDescriptor lock_destination(const fuse::DataDirectory& data, uint64_t inode_number,
                                const std::string& path) {
  const std::filesystem::path lock_path = data.get_path() / fuse::kImportLockName;
  FileDescriptor file = open_file(lock_path, O_RDWR | O_CREAT);
  const struct flock range = fuse::make_import_lock(inode_number);
  const int result = fcntl(file.get(), F_OFD_SETLK, &range);
  if (result < 0 && errno == EAGAIN) {
    throw std::runtime_error(fmt::format(
        "another import into {:?} is still running; wait for that process, or kill it", path));
  }
  check_system_call(result, lock_path.native());
  return file;
}

void add_mark_check(ImportOptions& options, const Handle& destination, const std::string& mark) {
  const auto check_mark = [options, destination, mark] {
    const Response response =
        RequestPipeline(options).execute_request({.operation = Operation::kGetXattr,
                                                  .location = {destination, {}},
                                                  .name = kImportXattrName});
    if (response.value == mark) return;
    if (response.error != 0 && response.error != ENODATA)
      throw std::system_error(response.error, std::generic_category(),
                              fmt::format("{:?}", options.destination));
    throw std::runtime_error(
        fmt::format("another import into {:?} has superseded this one", options.destination));
  };
  const auto wrap_function = [&](auto& function) {
    function = [check_mark, inner = function](std::vector<Request> requests) {
      if (std::ranges::any_of(requests, is_mutation, &Request::operation)) check_mark();
      return inner(std::move(requests));
    };
  };
  wrap_function(options.execute_requests);
  if (options.start_requests) wrap_function(options.start_requests);
}

}  // namespace canopy::importer
