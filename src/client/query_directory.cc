#include "client/query_directory.h"

#include "client/path.h"
#include "model/record.h"

namespace canopy {
namespace {

// Bounds the size of a request and its reads. A deeper directory is guarded from an ancestor.
constexpr uint64_t kMaxGuardDepth = 128;

Location make_top_guard_base(const std::string& path, const Handle& handle) {
  const std::string_view name = get_final_name(path);
  if (!name.empty() && name != "..") return {{}, path};
  return path.size() + 2 < kMaxPathSize ? Location{{}, path + "/."} : Location{handle, "."};
}

}  // namespace

QueryDirectory::QueryDirectory(const std::string& top_path, const Response& top)
    : path(normalize_path(top_path)),
      handle(top.handle),
      guard_base(std::make_shared<Location>(make_top_guard_base(top_path, top.handle))),
      guard{top.attributes.inode_number} {}

QueryDirectory::QueryDirectory(const QueryDirectory& ancestor, std::string_view relative_path,
                               Handle directory_handle)
    : path(ancestor.path, std::string(trim_trailing_slashes(relative_path))),
      handle(std::move(directory_handle)),
      depth(ancestor.depth + std::ranges::count(relative_path, '/')),
      top_name(ancestor.is_top() ? relative_path.substr(0, relative_path.find('/'))
                                 : ancestor.top_name),
      guard_base(ancestor.guard_base),
      guard(ancestor.guard),
      guard_depth(ancestor.guard_depth + depth - ancestor.depth) {
  if (guard_depth > kMaxGuardDepth) {
    guard_base = std::make_shared<Location>(Location{ancestor.handle, "."});
    guard = {decode_handle(ancestor.handle).value_or(InodeAddress{}).inode_number};
    guard_depth = depth - ancestor.depth;
  }
  guard.path += relative_path;
}

std::string QueryDirectory::build_prefix() const { return join_path(path.build_string(), ""); }

}  // namespace canopy
