#include "fuse/object_checker.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "client/admin/cut_reader.h"
#include "client/admin/record_scanner.h"
#include "client/snapshots.h"
#include "fuse/import_lock.h"
#include "fuse/settlement.h"
#include "io/configuration.h"
#include "model/inode_number.h"
#include "namespace/operations/sessions.h"

namespace canopy::fuse {
namespace {

constexpr int kMaxRetryCount = 3;
constexpr size_t kMaxPlausibleWriteCount = 4;  // In any number of objects.
constexpr const char* kUnsealAdvice = "unseal its tree, and run `fsck --settle`";

std::optional<UnsettledRecovery> fetch_recovery(BlockingClient& client) try {
  return fetch_snapshot_catalog(client).recovery;
} catch (const SnapshotError& error) {
  if (error.get_error() == EBUSY) throw UnavailableError(describe_unfinished_restore());
  throw;
}

}  // namespace

ObjectChecker::ObjectChecker(BlockingClient& client, const DataDirectory& data, bool settles_sizes)
    : client_(client),
      data_(data),
      settles_sizes_(settles_sizes),
      recovery_(settles_sizes ? fetch_recovery(client) : std::nullopt) {}

void ObjectChecker::begin_attempt() {
  suspected_files_.clear();
  abandoned_placements_.clear();
  frozen_objects_.begin_attempt();
  for (ListedObject& object : objects_.get_all()) object.has_inode = false;
}

// A restore or a salvage can lose the first writer of a file, and with it the salt.
ObjectName ObjectChecker::select_object_name(const Attributes& attributes) {
  if (may_have_object(attributes)) return get_object_name(attributes);
  const std::span<ListedObject> objects = objects_.find_objects(attributes.inode_number);
  const auto get_first_name = [](const ListedObject& object) {
    return ObjectName{object.name.inode_number, {object.name.id.directory, object.name.id.salt}};
  };
  for (const ListedObject& object : objects) {
    if (object.name.id.salt == derive_object_salt(attributes.ctime_ns))
      return get_first_name(object);
  }
  // The change of the ctime may be lost too. An earlier object is that of a lost file with this
  // number.
  const bool is_restored = recovery_ && recovery_->backup_time_ns != 0;
  const Nanoseconds min_mtime_ns =
      std::min(attributes.ctime_ns, is_restored ? recovery_->backup_time_ns : INT64_MAX);
  if (recovery_ && attributes.inode_number <= recovery_->last_inode_number && !objects.empty() &&
      objects.front().name.id.has_same_file(objects.back().name.id) &&
      objects.back().mtime_ns > min_mtime_ns) {
    return get_first_name(objects.front());
  }
  return get_object_name(attributes);
}

// A copy without times raises an object's mtime too, and a false result would replace the file's
// mtime. See journal/bug-settle-keeps-mtime-of-overwritten-file.md.
ObjectChecker::LaterWrite ObjectChecker::find_later_write(const Inode& inode,
                                                          const ListedObject& object) const {
  if (!settles_sizes_ || !inode.file_state || !inode.file_state->writers.empty())
    return LaterWrite::kNone;
  const FileState& state = *inode.file_state;
  const Nanoseconds settled_ns =
      state.object_mtime_ns != 0 ? state.object_mtime_ns : inode.attributes.ctime_ns;
  if (object.mtime_ns <= std::max(settled_ns, inode.attributes.mtime_ns)) return LaterWrite::kNone;
  if (object.name.id.generation > state.object.generation) return LaterWrite::kInNewGeneration;
  const bool is_original = object.birth_time_ns != 0 && object.birth_time_ns <= settled_ns &&
                           objects_.get_id_mtime_ns(object.name.id.directory) <= settled_ns;
  return recovery_ && !are_writes_implausible_ && is_original &&
                 object.mtime_ns > recovery_->backup_time_ns
             ? LaterWrite::kInPlace
             : LaterWrite::kNone;
}

// Programs hardly overwrite most files, but a copy onto the objects does.
void ObjectChecker::discard_implausible_writes(FsckReport& report) {
  const auto is_in_place = [](const SuspectedFile& file) {
    return file.later_write == LaterWrite::kInPlace;
  };
  const size_t count = std::ranges::count_if(suspected_files_, is_in_place);
  if (count <= std::max(kMaxPlausibleWriteCount, objects_.get_all().size() / 2)) return;
  report.warnings.push_back(
      fmt::format("{} of {} objects have later mtimes than their files, as after a copy without "
                  "times; the files keep theirs",
                  count, objects_.get_all().size()));
  for (SuspectedFile& file : suspected_files_) {
    if (is_in_place(file)) file.later_write = LaterWrite::kNone;
  }
  are_writes_implausible_ = true;
}

std::optional<ObjectChecker::SuspectedFile> ObjectChecker::compare_with_listing(
    std::string_view key, const Inode& inode) {
  const Attributes& attributes = inode.attributes;
  const ObjectName name = select_object_name(attributes);
  const ListedObject* latest = nullptr;
  for (ListedObject& listed : objects_.find_objects(name.inode_number)) {
    if (!listed.name.id.has_same_file(name.id)) continue;
    listed.has_inode = true;
    if (listed.name >= name) latest = &listed;
  }
  const LaterWrite later_write =
      latest != nullptr ? find_later_write(inode, *latest) : LaterWrite::kNone;
  const bool matches =
      latest != nullptr ? inode.file_state && latest->name == get_object_name(attributes) &&
                              latest->size == attributes.size && later_write == LaterWrite::kNone &&
                              (latest->size == 0 || attributes.block_count > 0)
                        : attributes.block_count == 0;
  if ((inode.is_orphan() && !inode.is_retained()) || (matches && attributes.writer_count == 0))
    return std::nullopt;
  SuspectedFile file;
  file.address = {attributes.inode_number, std::string(key)};
  file.object = get_object_id(attributes);
  file.handle = encode_handle(file.address);  // An administrator needs no tag.
  file.is_removed = inode.is_orphan();
  file.later_write = later_write;
  file.mtime_ns = attributes.mtime_ns;
  if (!inode.file_state) return file;
  file.is_recorded = name.id == file.object;
  for (const Writer& writer : inode.file_state->writers)
    file.writers.push_back(writer.registration);
  return file;
}

void ObjectChecker::add_inode(std::string_view key, const Inode& inode) {
  if (!S_ISREG(inode.attributes.mode)) return;
  frozen_objects_.add_inode(key, inode, !inode.is_orphan() || inode.is_retained());
  if (std::optional<SuspectedFile> file = compare_with_listing(key, inode))
    suspected_files_.push_back(std::move(*file));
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
  for (SuspectedFile& file : suspected_files_) {
    file.path = file.is_removed ? fmt::format("<inode {} in the trash>", file.address.inode_number)
                                : tree.format_inode_path(file.address.key);
  }
  discard_implausible_writes(report);
  const bool is_complete = check_suspected_files(report);
  frozen_objects_.finish_report(tree, report);
  report_surplus_objects(report);
  for (const std::filesystem::path& path : objects_.get_unknown_paths()) {
    if (!std::filesystem::exists(path)) continue;
    report.warnings.push_back(path.native() + " is not an object");
  }
  if (!recovery_) return;
  if (!is_complete || has_unsettled_sealed_file_)
    return report.warnings.push_back(
        "snapshots are refused until `fsck --settle` has settled every file");
  // Their names hold content versions and snapshot numbers, which will occur again. A salvage keeps
  // snapshots only if it has lost none, and they need their copies.
  if (fetch_snapshot_catalog(client_).snapshots.empty()) objects_.remove_snapshot_copies();
  finish_recovery(client_, *recovery_);
}

std::vector<ObjectChecker::SuspectedFile> ObjectChecker::locate_files(
    const std::vector<SuspectedFile>& files) {
  std::map<uint64_t, std::string_view> paths;  // By inode number.
  for (const SuspectedFile& file : files) paths[file.address.inode_number] = file.path;
  std::vector<SuspectedFile> located_files;
  const auto visit_record = [&](Table table, std::string_view key, std::string_view value) {
    if (table == Table::kDirectoryTime) return;
    Record record;
    try {
      record = decode_record(value);
    } catch (const DecodeError&) {
      return;  // The TreeChecker reports it.
    }
    const auto* inode = std::get_if<Inode>(&record);
    const auto path = inode != nullptr ? paths.find(inode->attributes.inode_number) : paths.end();
    if (path == paths.end()) return;
    if (std::optional<SuspectedFile> file = compare_with_listing(key, *inode)) {
      file->path = path->second;
      located_files.push_back(std::move(*file));
    }
  };
  read_cut(
      client_, CutOrder::kDependencies, [&] { located_files.clear(); }, visit_record);
  return located_files;
}

bool ObjectChecker::check_suspected_files(FsckReport& report) {
  std::vector<SuspectedFile> files = std::move(suspected_files_);
  for (int location_count = 0;; ++location_count) {
    std::erase_if(files, [&](const SuspectedFile& file) {
      const Status status = check_file(file, report);
      if (status.error != ESTALE) check_status(status, file.path);
      return status.is_ok();
    });
    if (!files.empty()) files = locate_files(files);
    if (files.empty()) return true;
    if (location_count == kMaxRetryCount) break;
  }
  for (const SuspectedFile& file : files) {
    report.problems.push_back(
        {ProblemKind::kUncheckedObject,
         fmt::format("{}: inode {} was renamed before each check; repeat the command", file.path,
                     file.address.inode_number)});
  }
  return false;
}

void ObjectChecker::report_surplus_objects(FsckReport& report) {
  RaiseInodeCounter request;
  // An object is created after its inode and deleted before it.
  for (const ListedObject& object : objects_.get_all()) {
    if (object.has_inode) continue;
    const std::filesystem::path path =
        directories_.open_directory(object.name.id.directory).find_object_path(object.name);
    if (path.empty()) continue;
    report.problems.push_back(
        {ProblemKind::kSurplusObject,
         fmt::format("{}: no inode has this object of {} bytes", path.native(), object.size)});
    const uint64_t count = object.name.inode_number >> kInodeShardBits;
    if (count <= kMaxRequestedInodeCount) request.allocated_inode_count = count;
  }
  // No new file gets the number of a lost one. A later run would give it an object without a salt.
  if (settles_sizes_ && request.allocated_inode_count > 0)
    client_.call_all_shards<RestoreState>(request);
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

Status ObjectChecker::settle_file(const SuspectedFile& file, const ObjectName& name,
                                  bool is_forced) {
  const Request stat{.location = {file.handle, {}}};
  RETURN_IF_ERROR(WriterEviction(*this, directories_).settle_file(*this, file, is_forced));
  // That ignores ESTALE.
  ASSIGN_OR_RETURN(response, execute_request(*this, stat));
  if (!file.has_outdated_mtime(response.attributes) || response.attributes.writer_count > 0)
    return {};
  ASSIGN_OR_RETURN(object, directories_.open_directory(name.id.directory).find_object(name));
  if (!object) return {};
  // A mount that has settled a write meanwhile causes a conflict, and has set the mtime itself.
  const uint64_t content_version = response.attributes.content_version;
  return execute_call(
             *this, file.handle,
             SettleContents{content_version, object, LastWrite{object->mtime_ns, content_version}})
      .get_status();
}

// The listing and the cut are from different times, so this reads both sides again.
Status ObjectChecker::check_file(const SuspectedFile& file, FsckReport& report, int retry_count) {
  const std::string& path = file.path;
  // Precedes the lookup of the object, because an import may finish between the two.
  const bool is_importing = is_import_running(std::filesystem::path(path).parent_path());
  const Request stat{.location = {file.handle, {}}};
  ASSIGN_OR_RETURN(before, execute_request(*this, stat));
  const bool is_sealed = before.attributes.sealed_tree != 0;
  const ObjectName recorded = get_object_name(before.attributes);
  const ObjectName selected = select_object_name(before.attributes);
  const DataDirectory& data = directories_.open_directory(selected.id.directory);
  ASSIGN_OR_RETURN(latest, data.find_latest_generation(selected));
  // A sealed file keeps its generation.
  const ObjectName name = is_sealed && may_have_object(before.attributes) ? recorded : latest;
  ASSIGN_OR_RETURN(object, data.find_object(name));
  ASSIGN_OR_RETURN(after, execute_request(*this, stat));
  const Attributes attributes = after.attributes;
  // Once an inode has left the trash, a mount may delete its object.
  if (attributes.link_count == 0 && !is_in_trash(file.address)) return {};
  // One change can be an adoption by a reader, which leaves the size. Several mean a writer.
  if (attributes.content_version != before.attributes.content_version)
    return retry_count < kMaxRetryCount ? check_file(file, report, retry_count + 1) : Status{};
  const bool settles = settles_sizes_ && !is_sealed;
  if (name != recorded && object && settles) {
    RETURN_IF_ERROR(data.sync_object_name(name));
    const bool accepts_any_salt =
        !may_have_object(attributes) && name.id.salt != derive_object_salt(attributes.ctime_ns);
    RETURN_IF_ERROR(
        execute_call(*this, file.handle, AdoptGeneration{name.id, accepts_any_salt}).get_status());
  }
  // An object with the mtime 0 holds only the zeros that DataDirectory::create_object gave it.
  const bool is_unrecorded =
      object && (!file.is_recorded ||
                 (object->size > 0 && object->mtime_ns != 0 && attributes.block_count == 0));
  const bool is_mismatched = is_unrecorded || (object && object->size != attributes.size);
  const bool is_missing = !object && attributes.block_count > 0;
  if (settles && !is_missing) RETURN_IF_ERROR(settle_file(file, name, is_mismatched));

  if (latest.id.generation != recorded.id.generation) {
    report.warnings.push_back(fmt::format("{}: the inode has generation {} and its object {}; {}",
                                          path, recorded.id.generation, latest.id.generation,
                                          is_sealed ? kUnsealAdvice
                                          : settles ? "adopted"
                                                    : "run `fsck --settle`"));
  }
  if (is_missing) {
    if (is_importing) {
      report.warnings.push_back(path + ": a running import has not stored its object yet");
    } else if (is_in_abandoned_import(file)) {
      report.warnings.push_back(path + ": an abandoned import has not stored its object");
    } else {
      report.problems.push_back(
          {ProblemKind::kMissingObject, fmt::format("{}: inode {} has {} bytes but no object", path,
                                                    attributes.inode_number, attributes.size)});
    }
    return {};
  }
  if (!is_mismatched && !(file.has_outdated_mtime(attributes) && name == latest && object))
    return {};
  const std::string description =
      is_mismatched
          ? fmt::format("{}: the inode has {} bytes and its object {}{}", path, attributes.size,
                        object->size, is_unrecorded ? ", of which the inode has no record" : "")
          : path + ": the object was written after the inode's mtime";
  if (is_sealed) {
    has_unsettled_sealed_file_ = true;
    report.problems.push_back({ProblemKind::kMismatchedObject, description + "; " + kUnsealAdvice});
  } else if (settles) {
    report.warnings.push_back(description + "; settled");
  } else if (attributes.writer_count > 0) {
    report.warnings.push_back(description + "; a mount is writing it, or has crashed");
  } else {
    report.problems.push_back({ProblemKind::kMismatchedObject, description});
  }
  return {};
}

PendingResponse ObjectChecker::start_request(Request request) {
  std::promise<Response> promise;
  promise.set_value(client_.execute_request(std::move(request)));
  return promise.get_future();
}

}  // namespace canopy::fuse
