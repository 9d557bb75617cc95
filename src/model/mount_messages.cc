#include "model/mount_messages.h"

#include "model/key.h"

namespace canopy {
namespace {

constexpr uint64_t kSessionTableHash = uint64_t{1} << 32;

// The first key after the step with which `key` exceeds kMaxPlacementSize.
std::string skip_overlong_step(std::string_view key) {
  const size_t valid_size = get_placement(key.substr(0, kMaxPlacementSize)).size();
  return get_prefix_range(key.substr(0, valid_size + kStepSize)).end;
}

// The first slot of any directory that is not below `boundary`; empty if there is none.
std::string round_up_to_slot(std::string boundary) {
  while (true) {
    const size_t placement_size = get_placement(boundary).size();
    const size_t tag_index = placement_size + kStepSize - 1;
    boundary.resize(std::max(boundary.size(), tag_index + 1));
    if (placement_size > kMaxPlacementSize) {
      boundary = skip_overlong_step(boundary);
    } else if (boundary[tag_index] == 0) {
      return boundary.substr(0, tag_index + 1);
    } else if (boundary[tag_index] == 2) {
      boundary.resize(placement_size + kUniqueStepSize);  // Completes a unique step.
    } else if (boundary.find_first_not_of('\xff') >= tag_index) {
      return {};
    } else {
      boundary = get_prefix_range(boundary.substr(0, tag_index)).end;
    }
  }
}

}  // namespace

Request make_mount_request(Handle handle, const MountCall& call) {
  return {.operation = Operation::kMountCall,
          .location = {std::move(handle), {}},
          .value = encode(call)};
}

std::string make_session_table_key(uint32_t partition, uint64_t record_index) {
  const std::string first_key = make_record_key({.hash = kSessionTableHash});
  if (partition == 0) return make_inode_key(first_key, record_index);
  std::string placement = make_unique_placement(first_key, /*inode_number=*/0);
  append_predicted_step(placement, std::to_string(partition));
  return make_inode_key(make_record_key({placement}), record_index);
}

bool is_session_table_key(std::string_view record_key) {
  static const std::string first_key = make_session_table_key(0, 0);
  static const std::string end_key = make_session_table_key(0, kSessionRecordCount);
  static const std::string other_prefix = make_unique_placement(first_key, /*inode_number=*/0);
  return (first_key <= record_key && record_key < end_key) || record_key.starts_with(other_prefix);
}

bool has_data_directory(std::string_view session_header) {
  if (session_header.empty()) return false;
  const Record record = decode_record(session_header);
  const auto* header = std::get_if<SessionRecord>(&record);
  return header != nullptr && !header->payload.empty() &&
         Decoder(header->payload).read_varint() != 0;
}

std::string make_lost_session_header(uint64_t data_directory_id) {
  return encode_payload_record(data_directory_id);  // The first field; the others are omitted.
}

Handle get_session_table_handle(SessionId session) {
  return encode_handle({0, make_session_table_key(get_session_partition(session), 0)});
}

Handle make_orphan_cursor(std::string key) {
  // A hash boundary is no record key, and no name is less than this one.
  if (!is_record_key(key) && is_record_key(key + '\0')) key += '\0';
  if (is_record_key(key)) return encode_handle({0, std::move(key)});
  const std::string slot = round_up_to_slot(std::move(key));
  if (slot.empty()) return {};
  const std::string_view placement = get_placement(slot);
  const uint64_t hash = uint64_t{load_big_endian32(slot.data() + placement.size())} << 32;
  return encode_handle({0, make_inode_key(make_record_key({placement, hash}), 0)});
}

}  // namespace canopy
