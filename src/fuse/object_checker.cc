#include "fuse/object_checker.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "fuse/settlement.h"

namespace canopy::fuse {
namespace {

template <typename T>
T get_or_throw(Result<T> result, const std::string& subject) {
  if (result.get_status().is_ok()) return std::move(result.get_value());
  throw std::system_error(result.get_status().error, std::generic_category(), subject);
}

}  // namespace

ObjectChecker::ObjectChecker(BlockingClient& client, const DataDirectory& data, bool settles_sizes)
    : client_(client), data_(data), settles_sizes_(settles_sizes) {
  data.list_objects([&](uint64_t inode_number, const std::filesystem::path& path) {
    if (inode_number == 0) return unknown_paths_.push_back(path);
    Result<ObjectState> object = read_object_state(AT_FDCWD, path.c_str());
    if (object.get_status().error != ENOENT)
      objects_.push_back({inode_number, get_or_throw(object, path).size});
  });
  std::ranges::sort(objects_, {}, &ListedObject::inode_number);
}

void ObjectChecker::begin_attempt() {
  suspected_files_.clear();
  for (ListedObject& object : objects_) object.has_inode = false;
}

void ObjectChecker::add_inode(std::string_view key, const Inode& inode) {
  if (!inode.file_state) return;
  const Attributes& attributes = inode.attributes;
  const auto object =
      std::ranges::lower_bound(objects_, attributes.inode_number, {}, &ListedObject::inode_number);
  const bool is_listed =
      object != objects_.end() && object->inode_number == attributes.inode_number;
  if (is_listed) object->has_inode = true;
  const bool matches = is_listed ? object->size == attributes.size : attributes.block_count == 0;
  if (inode.is_orphan() || (matches && attributes.writer_count == 0)) return;
  WrittenFile& file =
      suspected_files_.emplace_back(WrittenFile{{attributes.inode_number, std::string(key)}});
  for (const Writer& writer : inode.file_state->writers)
    file.writers.push_back(writer.registration);
}

void ObjectChecker::finish_report(TreeChecker& tree, FsckReport& report) {
  for (const WrittenFile& file : suspected_files_)
    check_file(file, tree.format_inode_path(file.address.key), report);
  // An object is created after its inode and deleted before it.
  for (const ListedObject& object : objects_) {
    if (object.has_inode) continue;
    const std::filesystem::path path = data_.find_object_path(object.inode_number);
    if (path.empty()) continue;
    report.problems.push_back(
        {ProblemKind::kSurplusObject,
         fmt::format("{}: no inode has this object of {} bytes", path.native(), object.size)});
  }
  for (const std::filesystem::path& path : unknown_paths_) {
    if (!std::filesystem::exists(path)) continue;
    report.warnings.push_back(path.native() + " is not an object");
  }
}

// The listing and the snapshot are from different times, so this reads both sides again.
void ObjectChecker::check_file(const WrittenFile& file, const std::string& path,
                               FsckReport& report) {
  const Request stat{.location = {encode_handle(file.address), {}}};
  Result<Response> before = execute_request(*this, stat);
  const std::optional<ObjectState> object =
      get_or_throw(data_.find_object(file.address.inode_number), path);
  Result<Response> after = execute_request(*this, stat);
  if (after.get_status().error == ESTALE) return;
  const Attributes attributes = get_or_throw(after, path).attributes;
  if (attributes.link_count == 0 ||
      attributes.content_version != get_or_throw(before, path).attributes.content_version) {
    return;
  }
  if (!object && attributes.block_count > 0) {
    return report.problems.push_back(
        {ProblemKind::kMissingObject, fmt::format("{}: inode {} has {} bytes but no object", path,
                                                  attributes.inode_number, attributes.size)});
  }
  const bool is_mismatched = object && object->size != attributes.size;
  if (settles_sizes_) {
    const Status status = WriterEviction(*this, data_).settle_file(*this, file, is_mismatched);
    if (!status.is_ok()) throw std::system_error(status.error, std::generic_category(), path);
  }
  if (!is_mismatched) return;
  const std::string description = fmt::format("{}: the inode has {} bytes and its object {}", path,
                                              attributes.size, object->size);
  if (settles_sizes_) {
    report.warnings.push_back(description + "; settled");
  } else if (attributes.writer_count > 0) {
    report.warnings.push_back(description + "; a mount is writing it, or has crashed");
  } else {
    report.problems.push_back({ProblemKind::kMismatchedObject, description});
  }
}

PendingResponse ObjectChecker::start_request(Request request) {
  std::promise<Response> promise;
  promise.set_value(client_.execute_request(std::move(request)));
  return promise.get_future();
}

}  // namespace canopy::fuse
