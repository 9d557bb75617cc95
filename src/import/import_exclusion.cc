#include "import/import_exclusion.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include "fuse/import_lock.h"
#include "import/request_pipeline.h"
#include "io/files.h"
#include "io/random.h"

namespace canopy::importer {
namespace {

std::string_view remove_progress(std::string_view mark) {
  constexpr int kRunFieldCount = 5;
  return std::ranges::count(mark, '\0') == kRunFieldCount ? mark.substr(0, mark.rfind('\0')) : mark;
}

}  // namespace

std::string read_birth_time(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_PATH);
  struct statfs file_system {};
  struct statx status {};
  if (fstatfs(file.get(), &file_system) < 0 ||
      statx(file.get(), "", AT_EMPTY_PATH, STATX_BTIME, &status) < 0)
    return {};
  // Elsewhere it can change: overlayfs copies a directory up, and Samba can derive it from mtime.
  const auto type = static_cast<uint32_t>(file_system.f_type);
  const bool is_immutable = type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC ||
                            type == BTRFS_SUPER_MAGIC || type == TMPFS_MAGIC;
  if (!is_immutable || (status.stx_mask & STATX_BTIME) == 0 || status.stx_btime.tv_sec == 0)
    return {};
  return fmt::format("{}.{:09}", status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

std::string make_import_mark(const std::filesystem::path& source, const SourceEntry& root) {
  return fmt::format("{1}{0}{2:016x}{0}{3}{0}{4}{0}{5}", '\0', source.native(),
                     generate_random_id(), root.id.inode_number, root.mtime_ns,
                     read_birth_time(source));
}

ImportProgress get_marked_progress(std::string_view mark) {
  const std::string_view field = mark.substr(remove_progress(mark).size());
  return {field.find('a') != std::string_view::npos, field.find('p') != std::string_view::npos};
}

std::string set_marked_progress(std::string_view mark, const ImportProgress& progress) {
  return fmt::format("{}{}{}{}", remove_progress(mark), '\0', progress.may_have_adopted ? "a" : "",
                     progress.is_publishing ? "p" : "");
}

RootMatch check_marked_root(std::string_view mark, const SourceEntry& root) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(mark), '\0');
  if (fields.size() < 4) return RootMatch::kMtime;
  const bool has_same_number = fields[2] == std::to_string(root.id.inode_number);
  const std::string birth_time =
      fields.size() < 5 || fields[4].empty() ? "" : read_birth_time(fields[0]);
  if (has_same_number && !birth_time.empty() && birth_time == fields[4]) return RootMatch::kInode;
  if (fields[3] == std::to_string(root.mtime_ns)) return RootMatch::kMtime;
  const auto throw_mismatch = [&](std::string_view name, const auto& actual, const auto& expected) {
    throw std::runtime_error(fmt::format(
        "{:?} is not the directory of the unfinished import: it has {} {} and mtime_ns {}, "
        "expected {} or {}; mount the source's file system",
        fields[0], name, actual, root.mtime_ns, expected, fields[3]));
  };
  if (!has_same_number) throw_mismatch("inode number", root.id.inode_number, fields[2]);
  if (!birth_time.empty()) throw_mismatch("birth time", birth_time, fields[4]);
  return RootMatch::kInodeNumber;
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
    if (remove_progress(response.value) == remove_progress(mark)) return;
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
