#include "namespace/snapshot_directory.h"

#include "base/check.h"
#include "model/mount_messages.h"
#include "namespace/operations/file_contents.h"
#include "namespace/operations/tree_queries.h"
#include "namespace/permissions.h"

namespace canopy {
namespace {

// In the handle and the inode number of /.snapshots itself.
constexpr Era kDirectoryNumber = 0;

// Removes and returns the first component of `path` that is not ".". Empty if there is none.
std::string_view take_name(std::string_view& path) {
  while (true) {
    path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
    const std::string_view name = path.substr(0, path.find('/'));
    path.remove_prefix(name.size());
    if (name != ".") return name;
  }
}

bool has_snapshot_base(const Location& location) {
  return !location.path.starts_with('/') && is_snapshot_handle(location.base);
}

bool may_name_snapshot(const Location& location) {
  std::string_view path = location.path;
  return has_snapshot_base(location) || take_name(path) == kSnapshotDirectoryName;
}

struct SnapshotLocation {
  Era number = kDirectoryNumber;
  Location location;       // In the snapshot, whose root is "/".
  size_t path_offset = 0;  // Of that path in the request's.
};

class SnapshotRequest {
 public:
  SnapshotRequest(const Request& request, const InodeAddress& root, Execution& execution,
                  Response& response, OperationRunner run_operation)
      : request_(request),
        root_(root),
        execution_(execution),
        response_(response),
        run_operation_(run_operation) {}

  Status execute_request() {
    const Operation operation = request_.operation;
    const bool is_change = is_mutation(operation) && operation != Operation::kRetainHandle;
    for (const Location* location : {&request_.location, &request_.destination}) {
      if (location == &request_.destination && !is_change) break;
      ASSIGN_OR_RETURN(is_inside, is_in_snapshot_directory(*location));
      if (!is_inside) continue;
      if (operation == Operation::kMountCall && location->path.empty()) return answer_mount_call();
      if (is_change) return {EROFS};
      if (operation == Operation::kStat && has_flag(kWithUsage)) return {ENODATA};  // No quota.
      if (operation == Operation::kStat && has_flag(kEachName)) return look_up_names();
      RETURN_IF_ERROR(
          read_location(operation == Operation::kRetainHandle ? Operation::kStat : operation));
      return {operation == Operation::kAccess && (request_.mode & W_OK) != 0 ? EROFS : 0};
    }
    return run_operation_(request_, root_);
  }

 private:
  bool has_flag(uint32_t flags) const { return (request_.flags & flags) != 0; }

  // Each run reads it before the snapshot's records, which are right for as long as it lists that.
  Status read_catalog() {
    ASSIGN_OR_RETURN(value, execution_.read_shared_record(get_snapshot_catalog_key()));
    catalog_ = decode_payload_record<SnapshotCatalog>(value);
    return {};
  }

  Result<bool> is_in_snapshot_directory(const Location& location) {
    if (!may_name_snapshot(location)) return false;
    if (has_snapshot_base(location)) {
      RETURN_IF_ERROR(read_catalog());
      return true;
    }
    if (!location.path.starts_with('/') && !location.base.empty()) {
      const std::optional<InodeAddress> base = decode_handle(location.base);
      if (!base || base->inode_number != root_.inode_number) return false;
    }
    ASSIGN_OR_RETURN(root, read_addressed_node(execution_, root_, ReadMode::kShared));
    RETURN_IF_ERROR(check_access(request_.credentials, root.inode, X_OK));
    ASSIGN_OR_RETURN(entry,
                     read_entry(execution_, root, kSnapshotDirectoryName, ReadMode::kShared));
    if (entry.exists()) return false;
    RETURN_IF_ERROR(read_catalog());
    return !catalog_.snapshots.empty();
  }

  Result<SnapshotLocation> resolve_location() const {
    const Location& location = request_.location;
    std::string_view path = location.path;
    if (path.size() >= kMaxPathSize) return Status{ENAMETOOLONG};
    if (has_snapshot_base(location)) {
      std::optional<SnapshotHandle> base = split_snapshot_handle(location.base);
      if (!base) return Status{EBADF};
      if (base->number != kDirectoryNumber) {
        if (catalog_.find_snapshot(&Snapshot::number, base->number) == nullptr)
          return Status{ESTALE};
        // The root of a confined key may have had another address.
        if (base->inode_number == root_.inode_number && path == "..") return SnapshotLocation{};
        if (base->inode_number == root_.inode_number)
          return SnapshotLocation{base->number, {{}, path.empty() ? "/" : location.path}};
        return SnapshotLocation{base->number, {std::move(base->handle), location.path}};
      }
    } else {
      take_name(path);
    }
    const std::string_view name = take_name(path);
    if (name.empty()) return SnapshotLocation{};
    const Snapshot* snapshot = catalog_.find_snapshot(&Snapshot::name, name);
    if (snapshot == nullptr) return Status{ENOENT};
    return SnapshotLocation{snapshot->number,
                            {{}, path.empty() ? "/" : std::string(path)},
                            location.path.size() - std::max<size_t>(path.size(), 1)};
  }

  // The key's root has a separate inode, but may have been inline in an entry beside that.
  Result<InodeAddress> find_snapshot_root() {
    if (root_.inode_number == kRootInodeNumber) return root_;
    const Status status = read_addressed_node(execution_, root_, ReadMode::kShared).get_status();
    if (status.is_ok()) return root_;
    if (status.error != ESTALE) return status;
    const KeyParts parts = split_record_key(root_.key);
    ASSIGN_OR_RETURN(
        scan, execution_.scan_directory(
                  {}, {QueryKind::kPartialPage, std::string(parts.placement), parts.hash, 1}));
    for (const ScannedEntry& entry : scan.entries) {
      const Record record = decode_record(entry.value);
      const auto* inode = std::get_if<Inode>(&record);
      if (inode != nullptr && inode->attributes.inode_number == root_.inode_number)
        return InodeAddress{root_.inode_number, make_entry_key(parts.placement, entry.name)};
    }
    if (scan.next_hash == parts.hash) {  // The page has ended at a later lock.
      return execution_.repeat_snapshot_scans();
    }
    return Status{request_.location.path.empty() ? ESTALE : ENOENT};
  }

  Status read_location(Operation operation) {
    Request translated = request_;
    translated.operation = operation;
    if (request_.location.path == ".." && has_snapshot_base(request_.location) &&
        split_snapshot_handle(request_.location.base).value_or(SnapshotHandle{1}).number ==
            kDirectoryNumber) {
      translated.location = {{}, "/"};
      return run_operation_(translated, root_);
    }
    ASSIGN_OR_RETURN(target, resolve_location());
    if (target.number == kDirectoryNumber) return read_snapshot_directory(operation);
    return read_cut(std::move(target), std::move(translated));
  }

  // The path may begin with ".snapshots" and with the name of a snapshot.
  Status look_up_names() {
    const Location& location = request_.location;
    std::vector<DirectoryEntry> entries;
    LookupEnd end;
    const auto add_entry = [&](std::string_view name, const Attributes& attributes, Handle handle) {
      entries.push_back(
          {std::string(name), attributes.inode_number, S_IFDIR, std::move(handle), attributes});
    };
    std::string_view path = location.path;
    const std::optional<SnapshotHandle> base = split_snapshot_handle(location.base);
    const bool is_base_in_snapshot = base && base->number != kDirectoryNumber;
    if (!is_base_in_snapshot) {
      RETURN_IF_ERROR(read_snapshot_directory(Operation::kStat));
      end.base_attributes = response_.attributes;
    }
    if (!base) {
      ASSIGN_OR_RETURN(root, read_addressed_node(execution_, root_, ReadMode::kShared));
      end.base_attributes = root.inode.attributes;
      add_entry(take_name(path), response_.attributes, response_.handle);
    }
    Result<SnapshotLocation> resolved = resolve_location();
    if (resolved.get_status().error == ENOENT) {
      end.error = ENOENT;
    } else {
      ASSIGN_OR_RETURN(target, std::move(resolved));
      if (const Era number = target.number; number != kDirectoryNumber) {
        std::string& inner_path = target.location.path;
        if (inner_path.starts_with('/')) inner_path.erase(0, 1);
        Request translated = request_;
        const bool is_root_last = inner_path.empty() && !is_base_in_snapshot;
        if (is_root_last) {
          inner_path = "/";
          translated.flags = has_flag(kWithAttributes) ? 0 : uint32_t{kSkipDirectoryTimes};
        }
        response_ = {};
        RETURN_IF_ERROR(read_cut(std::move(target), std::move(translated)));
        Attributes inner_base = response_.attributes;
        if (!is_root_last) {
          const Attributes outer_base =
              std::exchange(end, decode<LookupEnd>(response_.value)).base_attributes;
          translate_attributes(number, end.base_attributes);
          inner_base = end.base_attributes;
          if (!is_base_in_snapshot) end.base_attributes = outer_base;
        }
        if (!is_base_in_snapshot)
          add_entry(take_name(path), inner_base,
                    make_snapshot_handle(number, encode_handle(root_)));
      }
    }
    if (end.error != 0 || !has_flag(kWithAttributes)) response_.attributes = {};
    response_.handle.clear();
    response_.entries.insert(response_.entries.begin(), entries.begin(), entries.end());
    response_.value = encode(end);
    return {};
  }

  // The calls of a mount that reads a file. They record nothing.
  Status answer_mount_call() try {
    const auto call = decode_strictly<MountCall>(request_.value);
    const auto* lock = std::get_if<SetFileLock>(&call);
    const auto* settlement = std::get_if<SettleContents>(&call);
    if (lock != nullptr ? !lock->is_test && lock->lock.type == LockType::kExclusive
                        : settlement == nullptr && !std::holds_alternative<RegisterFile>(call) &&
                              !std::holds_alternative<ReleaseFile>(call)) {
      return {EROFS};
    }
    RETURN_IF_ERROR(read_location(Operation::kStat));
    if (lock != nullptr) response_.value = encode(LockResult{});
    if (settlement != nullptr) {
      Settlement result{.attributes = response_.attributes};
      if (settlement->object && result.attributes.writer_count > 0)
        RETURN_IF_ERROR(apply_object(*settlement, result.attributes));
      response_.value = encode(result);
    }
    return {};
  } catch (const DecodeError&) {
    return {EINVAL};
  }

  // Follows read_location of the file.
  Status apply_object(const SettleContents& call, Attributes& attributes) {
    const SnapshotHandle file = split_snapshot_handle(response_.handle).value_or(SnapshotHandle{});
    const Snapshot* snapshot = catalog_.find_snapshot(&Snapshot::number, file.number);
    if (snapshot == nullptr) return {ESTALE};
    ASSIGN_OR_RETURN(
        node, read_addressed_node(execution_, decode_handle(file.handle).value_or(InodeAddress{}),
                                  ReadMode::kShared));
    describe_unsettled_object(std::move(node.inode), *call.object, call.time_granularity_ns,
                              snapshot->time_ns, attributes);
    return {};
  }

  // In a snapshot, a file has writers only if its object is the authority for its size.
  Status remove_settled_writers(const Handle& handle, Attributes& attributes) {
    if (attributes.writer_count == 0) return {};
    ASSIGN_OR_RETURN(node,
                     read_addressed_node(execution_, decode_handle(handle).value_or(InodeAddress{}),
                                         ReadMode::kShared));
    if (node.inode.file_state->is_settled()) attributes.writer_count = 0;
    return {};
  }

  Status read_cut(SnapshotLocation target, Request translated) {
    const Era number = target.number;
    execution_.enter_snapshot(number, target.path_offset);
    execution_.set_repeats_low_inode_bits(get_snapshot(number).repeats_low_inode_bits);
    ASSIGN_OR_RETURN(root, find_snapshot_root());
    translated.location = std::move(target.location);
    RETURN_IF_ERROR(run_operation_(translated, root));
    const bool is_listing = translated.operation == Operation::kReaddir;
    if (is_listing && has_flag(kWithContents) && !has_flag(kIsTreeQuery)) {
      const bool is_root = translated.location.base.empty() && translated.location.path == "/";
      response_.value = encode(get_snapshot(is_root ? kDirectoryNumber : number)
                                   .export_inode_number(decode<uint64_t>(response_.value)));
    }
    if (response_.attributes.writer_count > 0) {
      RETURN_IF_ERROR(remove_settled_writers(
          response_.entries.empty() ? response_.handle : response_.entries.back().handle,
          response_.attributes));
    }
    translate_attributes(number, response_.attributes);
    translate_handle(number, response_.handle);
    for (DirectoryEntry& entry : response_.entries) {
      // The client fetches them, which saves this run a probe for each.
      if (is_listing && entry.attributes && entry.attributes->writer_count > 0)
        entry.attributes.reset();
      if (entry.attributes)
        RETURN_IF_ERROR(remove_settled_writers(entry.handle, *entry.attributes));
      entry.inode_number = get_snapshot(number).export_inode_number(entry.inode_number);
      translate_handle(number, entry.handle);
      if (entry.attributes) translate_attributes(number, *entry.attributes);
    }
    return {};
  }

  // Requires that the catalog lists `number`, or that it is kDirectoryNumber.
  const Snapshot& get_snapshot(Era number) const {
    static const Snapshot directory{.number = kDirectoryNumber};
    if (number == kDirectoryNumber) return directory;
    const Snapshot* snapshot = catalog_.find_snapshot(&Snapshot::number, number);
    CHECK_INVARIANT(snapshot != nullptr, "the catalog lacks snapshot number={}", number);
    return *snapshot;
  }

  static void translate_handle(Era number, Handle& handle) {
    if (!handle.empty()) handle = make_snapshot_handle(number, handle);
  }

  // No quota and no seal applies in a snapshot.
  void translate_attributes(Era number, Attributes& attributes) const {
    if (attributes.inode_number == 0) return;
    attributes.inode_number = get_snapshot(number).export_inode_number(attributes.inode_number);
    attributes.sealed_tree = attributes.quota_flags = 0;
  }

  Status read_snapshot_directory(Operation operation) {
    switch (operation) {
      case Operation::kAccess:
        return {request_.mode > (R_OK | W_OK | X_OK) ? EINVAL : 0};
      case Operation::kReadlink:
        return {EINVAL};
      case Operation::kGetXattr:
        return {ENODATA};
      case Operation::kListXattr:
        return {};
      case Operation::kReaddir:
        list_snapshots();
        return has_flag(kIsTreeQuery) ? convert_listing_to_slice(request_, execution_, response_)
                                      : Status{};
      default:
        const Nanoseconds time_ns = catalog_.change_time_ns;
        response_.attributes = {
            root_.inode_number, S_IFDIR | 0555, 1, 0, 0, 0, 0, time_ns, time_ns, time_ns};
        translate_attributes(kDirectoryNumber, response_.attributes);
        response_.handle = make_snapshot_handle(kDirectoryNumber, encode_handle(root_));
        if (has_flag(kIsTreeQuery)) response_.value = encode(execution_.get_time_ns());
        return {};
    }
  }

  // As in any directory, the cookie is a name's hash. The client fetches the attributes by handle.
  void list_snapshots() {
    if (has_flag(kWithContents)) response_.value = encode(root_.inode_number);
    std::ranges::sort(catalog_.snapshots, {}, [](const Snapshot& snapshot) {
      return std::pair(hash_name(snapshot.name), std::string_view(snapshot.name));
    });
    for (const Snapshot& snapshot : catalog_.snapshots) {
      const uint64_t hash = hash_name(snapshot.name);
      if (hash < request_.cookie) continue;
      if (request_.limit != 0 && response_.entries.size() >= request_.limit &&
          hash != hash_name(response_.entries.back().name)) {
        response_.next_cookie = hash;
        return;
      }
      response_.entries.push_back({snapshot.name, snapshot.export_inode_number(root_.inode_number),
                                   S_IFDIR,
                                   has_flag(kWithAttributes | kIsTreeQuery)
                                       ? make_snapshot_handle(snapshot.number, encode_handle(root_))
                                       : Handle()});
    }
  }

  const Request& request_;
  const InodeAddress& root_;
  Execution& execution_;
  Response& response_;
  OperationRunner run_operation_;
  SnapshotCatalog catalog_;
};

}  // namespace

bool may_name_snapshot(const Request& request) {
  return may_name_snapshot(request.location) || may_name_snapshot(request.destination);
}

Status execute_with_snapshots(const Request& request, const InodeAddress& root,
                              Execution& execution, Response& response,
                              OperationRunner run_operation) {
  return SnapshotRequest(request, root, execution, response, run_operation).execute_request();
}

}  // namespace canopy
