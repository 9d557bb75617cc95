#include "fuse/kernel/timed_replies.h"

#include "fuse/kernel/authorization.h"
#include "fuse/kernel/root_squash.h"
#include "model/acl.h"
#include "model/client_messages.h"

namespace canopy::fuse {
namespace {

// The close of a duplicate, as after a fork, can end the registration of a writer for this long.
constexpr Nanoseconds kRegistrationGapNs = kSecond;

// An older one may be that of an identical call which the kernel has refused by itself.
constexpr Nanoseconds kMaxOpenAttemptAgeNs = kSecond;

CacheAges& get_ages(const KernelRequest& request) { return get_connection(request.native).ages; }

double compute_remaining_seconds(const KernelRequest& request, const FetchStamp& stamp) {
  const Nanoseconds remaining_ns =
      stamp.time_ns + get_ages(request).timeout_ns - read_system_clock(CLOCK_MONOTONIC);
  return static_cast<double>(std::max<Nanoseconds>(remaining_ns, 0)) / kSecond;
}

// Programs coordinate through the existence of new files, such as SQLite through its journal.
double compute_entry_timeout(const KernelRequest& request, uint64_t directory,
                             const Attributes& attributes, const FetchStamp& stamp) {
  return may_cache_names(request, request.file_system.inodes.find_attributes(directory)) &&
                 !may_have_writer(request, attributes)
             ? compute_remaining_seconds(request, stamp)
             : 0;
}

// How long the mount or the kernel may use `attributes`. See compute_attribute_timeout.
double compute_attribute_lifetime(const KernelRequest& request, uint64_t inode_number,
                                  const Attributes& attributes, const FetchStamp& stamp) {
  if (!has_timed_replies(request) || attributes.link_count == 0 ||
      may_have_writer(request, attributes) ||
      get_ages(request).find_age(inode_number).changed_ns > stamp.time_ns)
    return 0;
  const bool is_kept = S_ISDIR(attributes.mode) && needs_root_squash(request, attributes);
  get_ages(request).record_fetch(inode_number, stamp,
                                 is_kept ? std::make_shared<Attributes>(attributes) : nullptr);
  return compute_remaining_seconds(request, stamp);
}

Status send_known_attributes(KernelRequest& request, const Attributes& attributes,
                             const struct stat& reply, double lifetime_s) {
  if (!needs_root_squash(request, attributes)) return request.send_attributes(reply, lifetime_s);
  RETURN_IF_ERROR(check_root_squash(request, attributes));
  return request.send_attributes(reply);
}

std::optional<SystemCall> read_caller_call(const KernelRequest& request) {
  FileDescriptor proc_file;
  return read_system_call(request.get_thread(), proc_file);
}

// Selects the node for an inode that the kernel may know under another name, after a rename by
// another mount.
void prepare_renamed_inode(const KernelRequest& request, const EntryName& name,
                           LookupResult& found) {
  const Attributes& attributes = found.inode.attributes;
  if (request.nodes.is_only_name(attributes.inode_number, name)) return;
  const std::optional<SystemCall> call = read_caller_call(request);
  found.is_retriable = call && !call->locks_parent;
  // The source of a rename can be an outdated name, for which the kernel sends no lookup.
  if (S_ISDIR(attributes.mode)) return;
  if (!call) {
    found.needs_new_node =
        read_kernel_stack(request.get_thread()).find("rename") != std::string::npos;
  } else if (call->paths.size() == 2 && !is_link_of_entry(*call)) {
    const std::string& destination = call->paths.back().path;
    found.needs_new_node =
        attributes.link_count == 1 || destination.substr(destination.rfind('/') + 1) == name.name;
  }
}

// The kernel asks again after each change of an entry, mostly for a permission check. The times of
// a divided directory would cost a request to each of its shards.
std::optional<Status> try_changed_directory_getattr(KernelRequest& request, uint64_t inode_number,
                                                    const CacheAges::Age& age) {
  if (age.attributes && age.changed_ns <= age.fetch.time_ns &&
      compute_remaining_seconds(request, age.fetch) > 0)
    return send_known_attributes(request, *age.attributes, convert_attributes(*age.attributes), 0);
  if (compute_remaining_seconds(request, {age.changed_ns}) == 0) return std::nullopt;
  const std::optional<SystemCall> call = read_caller_call(request);
  if (!call || call->is_stat) return std::nullopt;
  if (compute_remaining_seconds(request, age.fetch) == 0) {
    const FetchStamp stamp = make_fetch_stamp(request);
    if (!request.refresh_inode(inode_number).get_status().is_ok()) return std::nullopt;
    get_ages(request).record_fetch(inode_number, stamp);
  }
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  return send_known_attributes(request, attributes, convert_attributes(attributes), 0);
}

// Whether `name` still leads to the inode. If so, that is refreshed.
Result<bool> refresh_by_name(KernelRequest& request, uint64_t inode_number, const EntryName& name) {
  InodeTable& inodes = request.file_system.inodes;
  Result<KnownInode> directory = inodes.find_inode(request.nodes.get_inode_number(name.parent));
  if (!directory.get_status().is_ok()) return false;
  const uint64_t sequence = request.file_system.session.get_status().sequence;
  Result<KnownInode> found = request.fetch_entry(directory.get_value().handle, name.name);
  if (found.get_status().error == EINTR) return found.get_status();
  if (!found.get_status().is_ok() || found.get_value().attributes.inode_number != inode_number)
    return false;
  found.get_value().linked_sequence = sequence;
  inodes.update_inode(inode_number, found.get_value());
  return true;
}

Result<fuse_entry_param> fetch_timed_entry(KernelRequest& request, uint64_t directory,
                                           const EntryName& name) {
  ASSIGN_OR_RETURN(parent, request.file_system.inodes.find_inode(directory));
  RETURN_IF_ERROR(check_node_access(request, parent.attributes, X_OK));
  const FetchStamp stamp = make_fetch_stamp(request);
  const uint64_t node_version = request.nodes.get_version();
  const uint64_t sequence = request.file_system.session.get_status().sequence;
  Result<Response> result = request.execute_as_caller(
      {.location = {parent.handle, name.name}, .flags = kEachName | kWithAttributes});
  // ESTALE of a removed directory makes the kernel look up the path again. For these calls, only
  // that of the creation does.
  if (result.get_status().error == ESTALE &&
      is_in_call(request.get_thread(), is_creation_without_open))
    return Status{ENOENT};
  ASSIGN_OR_RETURN(response, std::move(result));
  auto end = decode<LookupEnd>(response.value);
  if (response.entries.empty()) return Status{end.error};
  const Attributes attributes = *response.entries.front().attributes;
  LookupResult found{{std::move(response.entries.front().handle), attributes, sequence,
                      std::move(end.symlink_target)},
                     node_version};
  prepare_renamed_inode(request, name, found);
  // The kernel would not update a second node for a change through the first.
  const bool is_second_node = found.needs_new_node;
  ASSIGN_OR_RETURN(entry, request.make_entry(name, std::move(found)));
  if (is_second_node) return entry;
  entry.entry_timeout = compute_entry_timeout(request, directory, attributes, stamp);
  if (S_ISDIR(attributes.mode)) {
    // A response from the SealedCache can lack the times. The InodeTable always does.
    if (response.attributes.inode_number != attributes.inode_number) return entry;
    entry.attr = convert_attributes(response.attributes);
  }
  entry.attr_timeout =
      compute_attribute_timeout(request, attributes.inode_number, attributes, stamp);
  return entry;
}

}  // namespace

bool has_timed_replies(const KernelRequest& request) { return get_ages(request).timeout_ns > 0; }

FetchStamp make_fetch_stamp(const KernelRequest& request) {
  return {read_system_clock(CLOCK_MONOTONIC), get_ages(request).get_change_count()};
}

void record_own_change(const KernelRequest& request) {
  record_own_change(request, request.node);
  record_own_change(request, request.destination_parent);
}

void record_own_change(const KernelRequest& request, KernelNodeId node) {
  if (!has_timed_replies(request) || node == 0) return;
  get_ages(request).record_change(request.nodes.get_inode_number(node),
                                  read_system_clock(CLOCK_MONOTONIC));
}

void expire_attributes(const KernelRequest& request) {
  if (!has_timed_replies(request)) return;
  record_own_change(request);
  fuse_lowlevel_notify_inval_inode(get_connection(request.native).session, request.node, -1, 0);
}

bool has_recent_attributes(const KernelRequest& request, uint64_t inode_number) {
  return has_timed_replies(request) &&
         compute_remaining_seconds(request, get_ages(request).find_age(inode_number).fetch) > 0;
}

bool may_cache_names(const KernelRequest& request, const Attributes& directory) {
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  return has_timed_replies(request) &&
         (!request.file_system.squashes_root ||
          (get_acl_digest(directory) == 0 && (directory.mode & kSearchBits) == kSearchBits));
}

bool may_have_writer(const KernelRequest& request, const Attributes& attributes) {
  if (!S_ISREG(attributes.mode)) return false;
  const std::shared_ptr<OpenFile> file =
      request.file_system.files.find_file(attributes.inode_number);
  return attributes.writer_count > 0 || (file && file->writable_description_count > 0) ||
         attributes.mtime_ns > read_system_clock(CLOCK_REALTIME) - kRegistrationGapNs;
}

double compute_attribute_timeout(const KernelRequest& request, uint64_t inode_number,
                                 const Attributes& attributes, const FetchStamp& stamp) {
  const double lifetime_s = compute_attribute_lifetime(request, inode_number, attributes, stamp);
  return needs_root_squash(request, attributes) ? 0 : lifetime_s;
}

void set_creation_timeouts(const KernelRequest& request, uint64_t directory,
                           const FetchStamp& stamp, fuse_entry_param& entry) {
  if (!has_timed_replies(request)) return;
  const Attributes attributes = request.file_system.inodes.find_attributes(entry.attr.st_ino);
  entry.entry_timeout = compute_entry_timeout(request, directory, attributes, stamp);
  entry.attr_timeout = compute_attribute_timeout(request, entry.attr.st_ino, attributes, stamp);
}

Result<fuse_entry_param> make_timed_entry(KernelRequest& request, uint64_t directory,
                                          const EntryName& name) {
  OpenAttempts& attempts = get_connection(request.native).open_attempts;
  std::optional<OpenAttempt> attempt = attempts.take_attempt(request.get_thread());
  ASSIGN_OR_RETURN(entry, fetch_timed_entry(request, directory, name));
  const bool is_ambiguous =
      S_ISREG(entry.attr.st_mode) && !request.nodes.is_only_name(entry.attr.st_ino, name);
  if (!attempt && !is_ambiguous) return entry;
  std::optional<SystemCall> call = read_caller_call(request);
  // An unknown call counts as an open only after a refusal.
  if (attempt ? attempt->call != call && !(call && is_ambiguous) : !call) return entry;
  // Directories and a symlink can lead to a descriptor of the refused node.
  if (S_ISREG(entry.attr.st_mode)) attempt = {std::move(call), entry.ino, name};
  attempt->time_ns = read_system_clock(CLOCK_MONOTONIC);
  attempts.store_attempt(request.get_thread(), std::move(*attempt));
  return entry;
}

fuse_entry_param make_listed_entry(KernelRequest& request, const DirectoryEntry& listed,
                                   const FetchStamp& stamp, uint64_t session_sequence) {
  // A listing has neither the times of a directory nor the target of a symlink.
  if (!S_ISREG(listed.file_type) || !listed.attributes) return {};
  if (may_have_writer(request, *listed.attributes)) return {};
  Result<fuse_entry_param> entry =
      request.make_entry({request.node, listed.name},
                         LookupResult{{listed.handle, *listed.attributes, session_sequence}});
  if (!entry.get_status().is_ok()) return {};
  const double lifetime_s =
      compute_attribute_lifetime(request, listed.inode_number, *listed.attributes, stamp);
  entry.get_value().entry_timeout = lifetime_s;
  entry.get_value().attr_timeout = needs_root_squash(request, *listed.attributes) ? 0 : lifetime_s;
  return entry.get_value();
}

std::optional<Status> try_timed_getattr(KernelRequest& request, uint64_t inode_number) {
  request.nodes.begin_getattr(request.get_thread(), request.node, std::nullopt,
                              /*is_new_call=*/true);
  const CacheAges::Age age = get_ages(request).find_age(inode_number);
  const Attributes attributes = request.file_system.inodes.find_attributes(inode_number);
  if (S_ISDIR(attributes.mode)) return try_changed_directory_getattr(request, inode_number, age);
  // An unlink or rename changes a file without an update of the InodeTable.
  if (age.fetch.change_count != get_ages(request).get_change_count()) return std::nullopt;
  const double lifetime_s =
      compute_attribute_lifetime(request, inode_number, attributes, age.fetch);
  if (lifetime_s == 0) return std::nullopt;
  ASSIGN_OR_RETURN(current, request.make_stat(inode_number));
  return send_known_attributes(request, attributes, current, lifetime_s);
}

Status revalidate_for_open(KernelRequest& request, uint64_t inode_number) {
  const FetchStamp stamp = make_fetch_stamp(request);
  std::optional<OpenAttempt> attempt =
      get_connection(request.native).open_attempts.take_attempt(request.get_thread());
  if (attempt && attempt->call != read_caller_call(request)) attempt.reset();
  const bool has_lookup = attempt && attempt->node == request.node && attempt->name.parent != 0;
  const EntryName name = has_lookup ? attempt->name : request.nodes.get_name(request.node);
  ASSIGN_OR_RETURN(has_name, has_lookup || request.nodes.is_only_name(inode_number, name)
                                 ? refresh_by_name(request, inode_number, name)
                                 : false);
  if (!has_name) {
    // The name has changed during this call, or the repetition has needed no lookup of a file,
    // because its path names a descriptor.
    if (!attempt || attempt->node != request.node ||
        stamp.time_ns - attempt->time_ns > kMaxOpenAttemptAgeNs)
      return {ESTALE};
    const Status status = request.refresh_inode(inode_number).get_status();
    if (!status.is_ok()) return status.error == ESTALE ? Status{} : status;
  }
  get_ages(request).record_fetch(inode_number, stamp);
  return {};
}

void record_refused_open(const KernelRequest& request) {
  get_connection(request.native)
      .open_attempts.store_attempt(
          request.get_thread(),
          {read_caller_call(request), request.node, {}, read_system_clock(CLOCK_MONOTONIC)});
}

}  // namespace canopy::fuse
