#include "model/format1.h"

#include "model/mount_messages.h"

namespace canopy::format1 {
namespace {

template <typename T>
auto convert_values(const std::vector<T>& values) {
  std::vector<decltype(convert_value(values.front()))> converted;
  converted.reserve(values.size());
  for (const T& value : values) converted.push_back(convert_value(value));
  return converted;
}

template <typename T>
auto convert_optional(const std::optional<T>& value) {
  return value ? std::optional(convert_value(*value)) : std::nullopt;
}

struct Registration {
  uint64_t session = 0;
  uint64_t open_id = 0;
};
CANOPY_FIELDS(Registration, session, open_id)

canopy::Registration convert_value(const Registration& value) {
  return {.session = value.session, .open_id = value.open_id};
}

struct FileLock {
  Registration registration;
  LockOwner owner;
  uint8_t type = 0;
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  uint32_t pid = 0;
};
CANOPY_FIELDS(FileLock, registration, owner, type, first_offset, last_offset, pid)

canopy::FileLock convert_value(const FileLock& value) {
  return {.registration = convert_value(value.registration),
          .owner = value.owner,
          .type = static_cast<LockType>(value.type),
          .first_offset = value.first_offset,
          .last_offset = value.last_offset,
          .pid = value.pid};
}

struct FileState {
  uint64_t content_version = 0;
  std::vector<Registration> registrations;
  std::vector<FileLock> locks;
};
CANOPY_FIELDS(FileState, content_version, registrations, locks)

canopy::FileState convert_value(const FileState& value) {
  canopy::FileState state{.content_version = value.content_version,
                          .registrations = convert_values(value.registrations),
                          .locks = convert_values(value.locks),
                          .has_object = value.content_version > 0};
  // Any of these may have left writes that the size lacks.
  for (const canopy::Registration& registration : state.registrations)
    state.writers.push_back({registration});
  return state;
}

// The elements of a braced list are evaluated in order.
MountCall read_mount_call(Decoder& decoder) {
  const auto read_registration = [&] { return convert_value(decoder.read<Registration>()); };
  switch (decoder.read_varint()) {
    case 0:
      return RenewSession{.session = decoder.read_varint(),
                          .acknowledged_sequence = decoder.read_varint(),
                          .timeout_ms = decoder.read_varint(),
                          .data_directory_id = decoder.read_varint()};
    case 1:
      return CloseSession{.session = decoder.read_varint()};
    case 2:
      return CheckSession{.session = decoder.read_varint()};
    case 4:  // PublishContents. Its mount has ended without a response, so it need have no effect.
      decoder.read_varint();
      decoder.read<bool>();
      [[fallthrough]];
    case 3:  // AttachContents.
      return SettleContents{.content_version = UINT64_MAX};
    case 5:
      return RegisterFile{.registration = read_registration(), .must_exist = decoder.read<bool>()};
    case 6:
      return ReleaseFile{.registration = read_registration()};
    case 7:
      return EvictSession{.session = decoder.read_varint()};
    case 8:
      return SetFileLock{.lock = convert_value(decoder.read<FileLock>()),
                         .must_exist = decoder.read<bool>(),
                         .is_test = decoder.read<bool>()};
    case 9:
      return EraseOrphan{};
    case 10:
      return ListOrphans{};
    default:
      throw DecodeError("unknown mount call");
  }
}

// A malformed call becomes the empty one, so that its request still fails with EINVAL.
std::string convert_mount_call(std::string_view call) try {
  Decoder decoder(call);
  return encode(read_mount_call(decoder));
} catch (const DecodeError&) {
  return {};
}

struct Credentials {
  uint32_t uid = 0;
  uint32_t gid = 0;
  std::vector<uint32_t> groups;
};
CANOPY_FIELDS(Credentials, uid, gid, groups)

canopy::Credentials convert_value(const Credentials& value) {
  return {.uid = value.uid, .gid = value.gid, .groups = value.groups};
}

struct Request {
  Operation operation = Operation::kStat;
  Location location;
  Location destination;
  uint32_t flags = 0;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  uint64_t device = 0;
  int64_t atime_ns = 0;
  int64_t mtime_ns = 0;
  std::string name;
  std::string value;
  uint64_t cookie = 0;
  uint32_t limit = 0;
  Credentials credentials;
};
CANOPY_FIELDS(Request, operation, location, destination, flags, mode, uid, gid, size, device,
              atime_ns, mtime_ns, name, value, cookie, limit, credentials)

canopy::Request convert_value(const Request& value) {
  return {.operation = value.operation,
          .location = value.location,
          .destination = value.destination,
          .flags = value.flags,
          .mode = value.mode,
          .uid = value.uid,
          .gid = value.gid,
          .size = value.size,
          .device = value.device,
          .atime_ns = value.atime_ns,
          .mtime_ns = value.mtime_ns,
          .name = value.name,
          .value = value.operation == Operation::kMountCall ? convert_mount_call(value.value)
                                                            : value.value,
          .cookie = value.cookie,
          .limit = value.limit,
          .credentials = convert_value(value.credentials)};
}

struct ClientRequest {
  AttemptId id;
  std::string routing_key;
  uint64_t logical_time_ms = 0;
  int64_t hybrid_time_ns = 0;
  bool is_region_unknown = false;
  uint64_t hints_after_ms = 0;
  Request request;
  std::string root;
};
CANOPY_FIELDS(ClientRequest, id, routing_key, logical_time_ms, hybrid_time_ns, is_region_unknown,
              hints_after_ms, request, root)

canopy::ClientRequest convert_value(const ClientRequest& value) {
  return {.id = value.id,
          .routing_key = value.routing_key,
          .logical_time_ms = value.logical_time_ms,
          .hybrid_time_ns = value.hybrid_time_ns,
          .is_region_unknown = value.is_region_unknown,
          .follows_idle_period = value.hints_after_ms != 0,
          .request = convert_value(value.request),
          .root = value.root};
}

struct Attributes {
  uint64_t inode_number = 0;
  uint32_t mode = 0;
  uint32_t link_count = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint64_t size = 0;
  uint64_t device = 0;
  int64_t atime_ns = 0;
  int64_t mtime_ns = 0;
  int64_t ctime_ns = 0;
};
CANOPY_FIELDS(Attributes, inode_number, mode, link_count, uid, gid, size, device, atime_ns,
              mtime_ns, ctime_ns)

canopy::Attributes convert_value(const Attributes& value) {
  return {.inode_number = value.inode_number,
          .mode = value.mode,
          .link_count = value.link_count,
          .uid = value.uid,
          .gid = value.gid,
          .size = value.size,
          .device = value.device,
          .atime_ns = value.atime_ns,
          .mtime_ns = value.mtime_ns,
          .ctime_ns = value.ctime_ns};
}

// Only mutations have a stored response, so `entry_count` is 0.
struct Response {
  int error = 0;
  Attributes attributes;
  std::string handle;
  bool created = false;
  std::string value;
  uint64_t entry_count = 0;
  uint64_t next_cookie = 0;
};
CANOPY_FIELDS(Response, error, attributes, handle, created, value, entry_count, next_cookie)

canopy::Response convert_value(const Response& value) {
  return {.error = value.error,
          .attributes = convert_value(value.attributes),
          .handle = value.handle,
          .created = value.created,
          .value = value.value};
}

struct ServerEntry {
  std::string address;
  std::string failure_domain;
  bool is_up = false;
  uint64_t incarnation = 0;
  uint64_t changed_version = 0;
  uint8_t mode = 0;
};
CANOPY_FIELDS(ServerEntry, address, failure_domain, is_up, incarnation, changed_version, mode)

canopy::ServerEntry convert_value(const ServerEntry& value) {
  return {.address = value.address,
          .failure_domain = value.failure_domain,
          .is_up = value.is_up,
          .incarnation = value.incarnation,
          .changed_version = value.changed_version,
          .mode = static_cast<ServerMode>(value.mode)};
}

struct MemberChange {
  std::optional<uint32_t> leaving;
  uint32_t joining = 0;
  bool is_voting = false;
};
CANOPY_FIELDS(MemberChange, leaving, joining, is_voting)

canopy::MemberChange convert_value(const MemberChange& value) {
  return {.leaving = value.leaving, .joining = value.joining, .is_voting = value.is_voting};
}

struct ShardEntry {
  uint64_t epoch = 0;
  uint32_t primary = 0;
  std::vector<uint32_t> members;
  uint64_t primary_incarnation = 0;
  std::vector<uint32_t> preferred_members;
  std::optional<MemberChange> change;
  uint64_t changed_version = 0;
  uint64_t failover_count = 0;
};
CANOPY_FIELDS(ShardEntry, epoch, primary, members, primary_incarnation, preferred_members, change,
              changed_version, failover_count)

canopy::ShardEntry convert_value(const ShardEntry& value) {
  return {.epoch = value.epoch,
          .primary = value.primary,
          .members = value.members,
          .primary_incarnation = value.primary_incarnation,
          .preferred_members = value.preferred_members,
          .change = convert_optional(value.change),
          .changed_version = value.changed_version,
          .failover_count = value.failover_count};
}

struct ClusterMap {
  uint64_t version = 0;
  std::vector<ServerEntry> servers;
  std::vector<ShardEntry> shards;
  uint32_t active_controller = 0;
  std::vector<uint64_t> revoked_key_ids;
};
CANOPY_FIELDS(ClusterMap, version, servers, shards, active_controller, revoked_key_ids)

canopy::ClusterMap convert_value(const ClusterMap& value) {
  return {.version = value.version,
          .servers = convert_values(value.servers),
          .shards = convert_values(value.shards),
          .active_controller = value.active_controller,
          .revoked_key_ids = value.revoked_key_ids};
}

struct DirectoryTime {
  std::string_view placement;
  int64_t time_ns = 0;
};
CANOPY_FIELDS(DirectoryTime, placement, time_ns)

struct Handoff {
  RangeRowView row;
  uint8_t reason = 0;
  uint64_t record_count = 0;
  std::string_view records;
  std::vector<DirectoryTime> directory_times;
  std::vector<KeyValue> retry_records;
  uint64_t retry_watermark_ms = 0;
  uint64_t allocated_inode_count = 0;
};
CANOPY_FIELDS(Handoff, row, reason, record_count, records, directory_times, retry_records,
              retry_watermark_ms, allocated_inode_count)

}  // namespace

canopy::FileState read_file_state(Decoder& decoder) {
  return convert_value(decoder.read<FileState>());
}

canopy::ClientRequest read_client_request(Decoder& decoder) {
  return convert_value(decoder.read<ClientRequest>());
}

canopy::Response read_response(Decoder& decoder) { return convert_value(decoder.read<Response>()); }

canopy::ClusterMap read_cluster_map(Decoder& decoder) {
  return convert_value(decoder.read<ClusterMap>());
}

std::string_view read_handoff_fields(Decoder& decoder) {
  const std::string_view input = decoder.get_remainder();
  decoder.read<Handoff>();
  return input.substr(0, input.size() - decoder.get_remainder().size());
}

}  // namespace canopy::format1
