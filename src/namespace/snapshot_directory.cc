#include "namespace/snapshot_directory.h"

#include "model/snapshot_catalog.h"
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
                  Response& response)
      : request_(request), root_(root), execution_(execution), response_(response) {}

  Status execute_request(OperationRunner run_operation) {
    const Operation operation = request_.operation;
    const bool is_change = is_mutation(operation) && operation != Operation::kRetainHandle;
    for (const Location* location : {&request_.location, &request_.destination}) {
      if (location == &request_.destination && !is_change) break;
      ASSIGN_OR_RETURN(is_inside, is_in_snapshot_directory(*location));
      if (!is_inside) continue;
      if (is_change) return {EROFS};
      if (has_flag(kEachName | kWithContents)) return {kUnsupportedRequest};
      if (operation == Operation::kStat && has_flag(kWithUsage)) return {kUnsupportedRequest};
      ASSIGN_OR_RETURN(target, resolve_location());
      RETURN_IF_ERROR(target.number == kDirectoryNumber
                          ? read_snapshot_directory()
                          : read_snapshot(std::move(target), run_operation));
      return {operation == Operation::kAccess && (request_.mode & W_OK) != 0 ? EROFS : 0};
    }
    return run_operation(request_, root_);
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

  Status read_snapshot(SnapshotLocation target, OperationRunner run_operation) {
    const Era number = target.number;
    execution_.enter_snapshot(number, target.path_offset);
    ASSIGN_OR_RETURN(root, find_snapshot_root());
    Request translated = request_;
    translated.location = std::move(target.location);
    if (translated.operation == Operation::kRetainHandle) translated.operation = Operation::kStat;
    RETURN_IF_ERROR(run_operation(translated, root));
    translate_attributes(number, response_.attributes);
    translate_handle(number, response_.handle);
    for (DirectoryEntry& entry : response_.entries) {
      entry.inode_number = toggle_snapshot_inode_number(number, entry.inode_number);
      translate_handle(number, entry.handle);
      if (entry.attributes) translate_attributes(number, *entry.attributes);
    }
    return {};
  }

  static void translate_handle(Era number, Handle& handle) {
    if (!handle.empty()) handle = make_snapshot_handle(number, handle);
  }

  // No quota and no seal applies in a snapshot.
  static void translate_attributes(Era number, Attributes& attributes) {
    if (attributes.inode_number == 0) return;
    attributes.inode_number = toggle_snapshot_inode_number(number, attributes.inode_number);
    attributes.sealed_tree = attributes.quota_flags = 0;
  }

  Status read_snapshot_directory() {
    switch (request_.operation) {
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

  // The cookie is a snapshot's number. The client fetches the attributes by handle.
  void list_snapshots() {
    for (const Snapshot& snapshot : catalog_.snapshots) {
      if (snapshot.number < request_.cookie) continue;
      if (request_.limit != 0 && response_.entries.size() == request_.limit) {
        response_.next_cookie = snapshot.number;
        return;
      }
      response_.entries.push_back(
          {snapshot.name, toggle_snapshot_inode_number(snapshot.number, root_.inode_number),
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
  SnapshotCatalog catalog_;
};

}  // namespace

bool may_name_snapshot(const Request& request) {
  return may_name_snapshot(request.location) || may_name_snapshot(request.destination);
}

Status execute_with_snapshots(const Request& request, const InodeAddress& root,
                              Execution& execution, Response& response,
                              OperationRunner run_operation) {
  return SnapshotRequest(request, root, execution, response).execute_request(run_operation);
}

}  // namespace canopy
