#include "fuse/object_checker.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "client/admin/record_scanner.h"
#include "fuse/import_lock.h"
#include "fuse/settlement.h"
#include "io/configuration.h"
#include "model/inode_number.h"
#include "namespace/operations/sessions.h"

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
  const auto add_object = [&](const ObjectName& name, const std::filesystem::path& path) {
    if (name.inode_number == 0) return unknown_paths_.push_back(path);
    Result<ObjectState> object = read_object_state(AT_FDCWD, path.c_str());
    if (object.get_status().error != ENOENT)
      objects_.push_back({name, get_or_throw(object, path).size});
  };
  for (const DataDirectory* directory : directories_.open_directories())
    directory->list_objects(add_object);
  std::ranges::sort(objects_, {}, &ListedObject::name);
}

void ObjectChecker::begin_attempt() {
  suspected_files_.clear();
  abandoned_placements_.clear();
  for (ListedObject& object : objects_) object.has_inode = false;
}

// A restore or a salvage can lose the first writer of a file, and with it the salt.
ObjectName ObjectChecker::select_object_name(const Attributes& attributes) const {
  if (may_have_object(attributes)) return get_object_name(attributes);
  for (auto listed = std::ranges::lower_bound(objects_, ObjectName{attributes.inode_number}, {},
                                              &ListedObject::name);
       listed != objects_.end() && listed->name.inode_number == attributes.inode_number; ++listed) {
    const ObjectId& id = listed->name.id;
    if (id.salt == derive_object_salt(attributes.ctime_ns))
      return {attributes.inode_number, {id.directory, id.salt}};
  }
  return get_object_name(attributes);
}

void ObjectChecker::add_inode(std::string_view key, const Inode& inode) {
  const Attributes& attributes = inode.attributes;
  if (!S_ISREG(attributes.mode)) return;
  const ObjectName name = select_object_name(attributes);
  const ListedObject* object = nullptr;
  bool has_later_generation = false;
  const ObjectName first{name.inode_number, {name.id.directory, name.id.salt}};
  for (auto listed = std::ranges::lower_bound(objects_, first, {}, &ListedObject::name);
       listed != objects_.end() && listed->name.inode_number == name.inode_number &&
       listed->name.id.has_same_file(name.id);
       ++listed) {
    listed->has_inode = true;
    if (listed->name == name) object = &*listed;
    has_later_generation |= listed->name > name;
  }
  const bool matches =
      !has_later_generation &&
      (object != nullptr ? inode.file_state && name == get_object_name(attributes) &&
                               object->size == attributes.size &&
                               (object->size == 0 || attributes.block_count > 0)
                         : attributes.block_count == 0);
  if ((inode.is_orphan() && !inode.is_retained()) || (matches && attributes.writer_count == 0))
    return;
  SuspectedFile& file = suspected_files_.emplace_back();
  file.address = {attributes.inode_number, std::string(key)};
  file.object = get_object_id(attributes);
  file.handle = encode_handle(file.address);  // An administrator needs no tag.
  file.is_removed = inode.is_orphan();
  if (!inode.file_state) return;
  file.is_recorded = name.id == file.object;
  for (const Writer& writer : inode.file_state->writers)
    file.writers.push_back(writer.registration);
}

void ObjectChecker::add_record(std::string_view key, std::string_view value) {
  if (const auto id = find_data_directory_id(key, value)) expected_directory_id_ = id;
  if (value.find(kImportXattrName) == std::string_view::npos) return;
  try {
    const Record record = decode_record(value);
    const auto* removed = std::get_if<RemovedInode>(&record);
    if (removed != nullptr && removed->inode.is_directory() &&
        std::ranges::count(removed->inode.xattrs, kImportXattrName, &Xattr::name) > 0) {
      abandoned_placements_.insert(removed->inode.placement);
    }
  } catch (const DecodeError&) {
    return;  // The TreeChecker reports it.
  }
}

bool ObjectChecker::is_in_abandoned_import(const SuspectedFile& file) const {
  return file.is_removed &&
         std::ranges::any_of(
             list_enclosing_placements(get_placement(file.address.key)),
             [&](std::string_view placement) { return abandoned_placements_.contains(placement); });
}

void ObjectChecker::finish_report(TreeChecker& tree, FsckReport& report) {
  if (expected_directory_id_ && expected_directory_id_ != data_.get_id()) {
    throw ConfigurationError(
        fmt::format("{} is not this cluster's data directory: its id is {}, expected {}",
                    data_.get_path().native(), data_.get_id(), *expected_directory_id_));
  }
  for (const SuspectedFile& file : suspected_files_)
    check_file(file,
               file.is_removed ? fmt::format("<inode {} in the trash>", file.address.inode_number)
                               : tree.format_inode_path(file.address.key),
               report);
  RaiseInodeCounter request;
  // An object is created after its inode and deleted before it.
  for (const ListedObject& object : objects_) {
    if (object.has_inode) continue;
    const std::filesystem::path path =
        directories_.open_directory(object.name.id.directory).find_object_path(object.name);
    if (path.empty()) continue;
    report.problems.push_back(
        {ProblemKind::kSurplusObject,
         fmt::format("{}: no inode has this object of {} bytes", path.native(), object.size)});
    const uint64_t count = object.name.inode_number >> kInodeShardBits;
    if (object.name.id.salt == 0 && count <= kMaxRequestedInodeCount)
      request.allocated_inode_count = count;
  }
  // A later run would give an object without a salt to a new file with its inode number.
  if (settles_sizes_ && request.allocated_inode_count > 0)
    client_.call_all_shards<RestoreState>(request);
  for (const std::filesystem::path& path : unknown_paths_) {
    if (!std::filesystem::exists(path)) continue;
    report.warnings.push_back(path.native() + " is not an object");
  }
}

bool ObjectChecker::is_in_trash(const InodeAddress& address) {
  const std::string key = make_inode_key(address.key, address.inode_number);
  if (shard_statuses_.empty()) shard_statuses_ = client_.call_all_shards(GetShardStatus{});
  bool is_retained = false;
  const auto visit = [&](Table, const KeyValue& stored) {
    Record record = decode_record(stored.value);
    const Inode* inode = find_any_inode(record);
    is_retained = inode != nullptr && inode->is_retained();
  };
  scan_records(client_, {{Table::kInode, {key, key + '\0'}}}, visit, shard_statuses_);
  return is_retained;
}

bool ObjectChecker::is_import_running(const std::filesystem::path& directory) {
  if (!directory.is_absolute()) return false;
  const auto [cached, is_new] = is_import_running_.try_emplace(directory, false);
  if (!is_new) return cached->second;
  if (directory.has_relative_path() && is_import_running(directory.parent_path()))
    return cached->second = true;
  const FileDescriptor lock_file(
      open((data_.get_path() / kImportLockName).c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock_file.is_open()) return false;
  const Response response = client_.execute_request({.location = {{}, directory.native()}});
  struct flock lock = make_import_lock(response.attributes.inode_number);
  return cached->second = response.error == 0 && fcntl(lock_file.get(), F_OFD_GETLK, &lock) == 0 &&
                          lock.l_type != F_UNLCK;
}

// The listing and the cut are from different times, so this reads both sides again.
void ObjectChecker::check_file(const SuspectedFile& file, const std::string& path,
                               FsckReport& report) {
  // Precedes the lookup of the object, because an import may finish between the two.
  const bool is_importing = is_import_running(std::filesystem::path(path).parent_path());
  const Request stat{.location = {file.handle, {}}};
  Result<Response> before = execute_request(*this, stat);
  if (before.get_status().error == ESTALE) return;
  const ObjectName recorded = get_object_name(get_or_throw(before, path).attributes);
  const ObjectName selected = select_object_name(before.get_value().attributes);
  const DataDirectory& data = directories_.open_directory(selected.id.directory);
  const ObjectName name = get_or_throw(data.find_latest_generation(selected), path);
  const std::optional<ObjectState> object = get_or_throw(data.find_object(name), path);
  Result<Response> after = execute_request(*this, stat);
  if (after.get_status().error == ESTALE) return;
  const Attributes attributes = get_or_throw(after, path).attributes;
  // Once an inode has left the trash, a mount may delete its object.
  if ((attributes.link_count == 0 && !is_in_trash(file.address)) ||
      attributes.content_version != get_or_throw(before, path).attributes.content_version) {
    return;
  }
  if (name != recorded && object && settles_sizes_) {
    if (const Status status = data.sync_object_name(name); !status.is_ok())
      throw std::system_error(status.error, std::generic_category(), path);
    get_or_throw(execute_call(*this, stat.location.base, AdoptGeneration{name.id}), path);
  }
  if (name.id.generation != recorded.id.generation) {
    report.warnings.push_back(fmt::format("{}: the inode has generation {} and its object {}; {}",
                                          path, recorded.id.generation, name.id.generation,
                                          settles_sizes_ ? "adopted" : "run `fsck --settle`"));
  }
  if (!object && attributes.block_count > 0) {
    if (is_importing)
      return report.warnings.push_back(path + ": a running import has not stored its object yet");
    if (is_in_abandoned_import(file))
      return report.warnings.push_back(path + ": an abandoned import has not stored its object");
    return report.problems.push_back(
        {ProblemKind::kMissingObject, fmt::format("{}: inode {} has {} bytes but no object", path,
                                                  attributes.inode_number, attributes.size)});
  }
  // An object with the mtime 0 holds only the zeros that DataDirectory::create_object gave it.
  const bool is_unrecorded =
      object && (!file.is_recorded ||
                 (object->size > 0 && object->mtime_ns != 0 && attributes.block_count == 0));
  const bool is_mismatched = is_unrecorded || (object && object->size != attributes.size);
  if (settles_sizes_) {
    const Status status =
        WriterEviction(*this, directories_).settle_file(*this, file, is_mismatched);
    if (!status.is_ok()) throw std::system_error(status.error, std::generic_category(), path);
  }
  if (!is_mismatched) return;
  const std::string description =
      fmt::format("{}: the inode has {} bytes and its object {}{}", path, attributes.size,
                  object->size, is_unrecorded ? ", of which the inode has no record" : "");
  if (attributes.sealed_tree != 0) {
    report.problems.push_back({ProblemKind::kMismatchedObject,
                               description + "; unseal its tree, and run `fsck --settle`"});
  } else if (settles_sizes_) {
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
