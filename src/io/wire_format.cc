#include "io/wire_format.h"

#include <fmt/core.h>

#include <array>

#include "io/certificates.h"

namespace canopy {
namespace {

// Returns, for example, "7 (release 0.3)".
std::string format_version(uint64_t version) {
  constexpr uint64_t kVersionOfFirstRelease = 5;
  constexpr std::array kReleases = {"0.1", "0.2", "0.3", "0.4"};
  const uint64_t index = std::max(version, kVersionOfFirstRelease) - kVersionOfFirstRelease;
  if (index >= kReleases.size()) return fmt::format("{} (a later release)", version);
  return fmt::format("{} (release {})", version, kReleases.at(index));
}

void check_sender_version(uint64_t version, uint32_t min_version) {
  if (version >= min_version) return;
  throw DecodeError(
      fmt::format("protocol version mismatch: the sender uses {}, but the receiver uses {} and "
                  "needs at least {}; upgrade the sender",
                  format_version(version), format_version(kProtocolVersion), min_version));
}

}  // namespace

std::optional<Frame> take_frame(std::string_view& input, size_t max_message_size) {
  FrameHeader header = 0;
  if (input.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, input.data(), sizeof header);
  const bool is_control = (header & kControlFlag) != 0;
  const size_t size = header & ~kControlFlag;
  if (const size_t limit = is_control ? kMaxControlFrameSize : max_message_size; size > limit) {
    throw DecodeError(fmt::format("size of {} bytes exceeds the limit of {}", size, limit));
  }
  if (input.size() < sizeof header + size) return std::nullopt;
  const Frame frame{is_control, input.substr(sizeof header, size)};
  input.remove_prefix(sizeof header + size);
  return frame;
}

ControlFrame decode_control_frame(std::string_view body) {
  Decoder prefix(body);
  const bool is_hello = prefix.read_varint() == ControlFrame(Hello()).get_number();
  // The layout of an earlier Hello differs after its version.
  if (is_hello)
    check_sender_version(prefix.read_varint(),
                         std::min(kMinClientProtocolVersion, kMinServerProtocolVersion));
  return Decoder(body).read<ControlFrame>();
}

void validate_hello(const Hello& hello, Role peer_role, NodeId self) {
  const bool is_client = hello.source.kind == NodeKind::kClient;
  if (hello.source.kind > NodeKind::kClient || hello.traffic_class > TrafficClass::kClient ||
      (is_client && hello.traffic_class != TrafficClass::kClient)) {
    throw DecodeError("invalid node kind or traffic class");
  }
  check_sender_version(hello.version,
                       is_client ? kMinClientProtocolVersion : kMinServerProtocolVersion);
  const uint32_t min_version =
      self.kind == NodeKind::kClient ? hello.min_client_version : hello.min_server_version;
  if (kProtocolVersion < min_version) {
    throw DecodeError(
        fmt::format("protocol version mismatch: the receiver uses {}, but the sender needs at "
                    "least {}; upgrade the receiver",
                    format_version(kProtocolVersion), format_version(min_version)));
  }
  if (!is_client && peer_role != Role::kServer) {
    throw DecodeError(fmt::format("a key with the role '{}' cannot identify {}",
                                  get_role_name(peer_role), format_node(hello.source)));
  }
  if (hello.destination != self) {
    throw DecodeError(fmt::format("the address belongs to {}, not to {}", format_node(self),
                                  format_node(hello.destination)));
  }
}

std::string format_node(NodeId node) {
  if (node.kind == NodeKind::kServer) return fmt::format("server {}", node.index);
  if (node.kind == NodeKind::kController) return fmt::format("controller {}", node.index);
  return fmt::format("client {:016x}", node.index);
}

}  // namespace canopy
