#include "bench/driver/system_calls.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <climits>
#include <set>

namespace canopy {
namespace {

int get_error(ssize_t result) { return result < 0 ? errno : 0; }

int create_file(const std::string& path, mode_t mode, std::string_view content) {
  const int descriptor = open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, mode);
  if (descriptor < 0) return errno;
  int error = 0;
  while (!content.empty() && error == 0) {
    const ssize_t size = write(descriptor, content.data(), content.size());
    error = get_error(size);
    if (size > 0) content.remove_prefix(size);
  }
  const int close_error = get_error(close(descriptor));
  return error != 0 ? error : close_error;
}

int describe_inode(const std::string& path, std::string& value) {
  struct stat status {};
  if (lstat(path.c_str(), &status) < 0) return errno;
  value.clear();
  append_stat_value(value, {get_type_letter(status.st_mode), status.st_ino,
                            static_cast<uint32_t>(status.st_nlink),
                            static_cast<uint64_t>(status.st_size), status.st_mode & ALLPERMS});
  return 0;
}

int read_target(const std::string& path, std::string& value) {
  std::array<char, PATH_MAX> target;
  const ssize_t size = readlink(path.c_str(), target.data(), target.size());
  if (size < 0) return errno;
  value.assign(target.data(), size);
  return 0;
}

int count_entries(const std::string& path, std::string& value) {
  std::error_code error;
  uint64_t entry_count = 0;
  for (std::filesystem::directory_iterator entry(path, error); !error && entry != end(entry);
       entry.increment(error)) {
    ++entry_count;
  }
  if (!error) value = std::to_string(entry_count);
  return error.value();
}

}  // namespace

int execute_system_call(const std::string& root, const TraceOperation& operation,
                        std::string_view content, std::string& value) {
  const Request request = make_trace_request(operation);
  const std::string path = root + request.location.path;
  const std::string destination = root + request.destination.path;
  switch (operation.call) {
    case TraceCall::kStat:
      return describe_inode(path, value);
    case TraceCall::kReadlink:
      return read_target(path, value);
    case TraceCall::kReaddir:
      return count_entries(path, value);
    case TraceCall::kCreate:
      return create_file(path, request.mode, content);
    case TraceCall::kMkdir:
      return get_error(mkdir(path.c_str(), request.mode));
    case TraceCall::kRmdir:
      return get_error(rmdir(path.c_str()));
    case TraceCall::kUnlink:
      return get_error(unlink(path.c_str()));
    case TraceCall::kRename:
      return get_error(rename(path.c_str(), destination.c_str()));
    case TraceCall::kLink:
      return get_error(link(path.c_str(), destination.c_str()));
    case TraceCall::kSymlink:
      return get_error(symlink(request.value.c_str(), path.c_str()));
    case TraceCall::kTruncate:
      return get_error(truncate(path.c_str(), static_cast<off_t>(request.size)));
    case TraceCall::kChmod:
      return get_error(chmod(path.c_str(), request.mode));
  }
  return ENOSYS;
}

void reject_parent_component(std::string_view path) {
  if (path.ends_with("/..") || path.find("/../") != std::string_view::npos) {
    throw std::invalid_argument(
        fmt::format("{} contains \"..\", which could leave the mount", escape_text(path)));
  }
}

uint64_t create_local_entries(const std::string& root, std::span<const TreeEntry> entries) {
  uint64_t existing_count = 0;
  std::string unused_value;
  for (const TreeEntry& entry : entries) {
    reject_parent_component(entry.path);
    const TraceCall call = entry.type == 'd' ? TraceCall::kMkdir : TraceCall::kCreate;
    const int error =
        execute_system_call(root, {.call = call, .path = entry.path}, {}, unused_value);
    if (error != 0 && error != EEXIST) {
      throw std::system_error(error, std::generic_category(),
                              "cannot create " + root + escape_text(entry.path));
    }
    existing_count += error == EEXIST && entry.type != 'd';
  }
  return existing_count;
}

TreeDifferences compare_local_tree(const std::string& root, std::span<const TreeEntry> expected,
                                   std::span<const TreeEntry> setup) {
  std::set<std::string_view> top_level_paths;
  for (const std::span<const TreeEntry> entries : {expected, setup}) {
    for (const TreeEntry& entry : entries) {
      reject_parent_component(entry.path);
      top_level_paths.insert(entry.path.substr(0, entry.path.find('/', 1)));
    }
  }
  std::set<TreeEntry> unseen_entries(expected.begin(), expected.end());
  TreeDifferences differences;
  std::vector<std::string> pending_paths(top_level_paths.begin(), top_level_paths.end());
  while (!pending_paths.empty()) {
    const std::string path = std::move(pending_paths.back());
    pending_paths.pop_back();
    struct stat status {};
    if (lstat((root + path).c_str(), &status) < 0) continue;
    const char type = get_type_letter(status.st_mode);
    if (unseen_entries.erase({type, path}) == 0) {
      differences.add_difference(path, fmt::format("is not in final.tsv with type {}", type));
    }
    if (type != 'd') continue;
    for (const auto& child : std::filesystem::directory_iterator(root + path)) {
      pending_paths.push_back(path + '/' + child.path().filename().native());
    }
  }
  for (const TreeEntry& entry : unseen_entries)
    differences.add_difference(entry.path, "is missing");
  return differences;
}

}  // namespace canopy
