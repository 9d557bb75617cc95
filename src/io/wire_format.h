// The byte stream inside TLS: a sequence of frames, each a 4-byte little-endian header and a body.
// The header holds the body's size, and kControlFlag if the body is an encoded ControlFrame instead
// of a message for the Process. The initiator sends a Hello, and the acceptor answers with its own.
// Neither sends a message before it has accepted the other's Hello.
#pragma once

#include <bit>
#include <cstring>
#include <string>
#include <variant>

#include "io/byte_queue.h"
#include "io/connection_error.h"
#include "runtime/environment.h"

namespace canopy {

// See docs/protocol.md for when to raise these. The minimums are the earliest versions of a client,
// and of a server or controller, that this release works with.
inline constexpr uint32_t kProtocolVersion = 8;
inline constexpr uint32_t kMinClientProtocolVersion = 8;
inline constexpr uint32_t kMinServerProtocolVersion = 8;

using FrameHeader = uint32_t;
static_assert(std::endian::native == std::endian::little);
inline constexpr FrameHeader kControlFlag = 1U << 31;
inline constexpr size_t kMaxControlFrameSize = 4096;

// A later version may append fields; decode_control_frame ignores them.
struct Hello {
  uint32_t version = kProtocolVersion;  // The first field in every version.
  uint32_t min_client_version = kMinClientProtocolVersion;
  uint32_t min_server_version = kMinServerProtocolVersion;
  NodeId source;
  NodeId destination;
  TrafficClass traffic_class = TrafficClass::kClient;
  uint64_t incarnation = 0;  // Random for each TlsNetwork.
  uint64_t sequence = 0;     // Rises with each Hello of an incarnation.
};
CANOPY_FIELDS(Hello, version, min_client_version, min_server_version, source, destination,
              traffic_class, incarnation, sequence)

// Tells the peer why the connection is being closed. The same in every version.
struct CloseNotice {
  FailureKind kind = FailureKind::kTransient;
  std::string cause;
};
CANOPY_FIELDS(CloseNotice, kind, cause)

using ControlFrame = NumberedVariant<Alternative<0, Hello>, Alternative<1, CloseNotice>>;

inline void append_frame(ByteQueue& output, std::string_view body, FrameHeader flags = 0) {
  const FrameHeader header = static_cast<FrameHeader>(body.size()) | flags;
  char* frame = output.reserve_bytes(sizeof header + body.size()).data();
  std::memcpy(frame, &header, sizeof header);
  output.commit_bytes(sizeof header + body.copy(frame + sizeof header, body.size()));
}

struct Frame {
  bool is_control = false;
  std::string_view body;
};

// Removes the first frame from `input`, if it is complete. Throws DecodeError once its header
// announces an oversized frame.
std::optional<Frame> take_frame(std::string_view& input, size_t max_message_size);

// Throws DecodeError, also for a Hello of a version below both minimums.
ControlFrame decode_control_frame(std::string_view body);

// Throws DecodeError unless a peer with `peer_role` may send `hello` to `self`, and each side
// accepts the version of the other.
void validate_hello(const Hello& hello, Role peer_role, NodeId self);

// Returns, for example, "server 3".
std::string format_node(NodeId node);

}  // namespace canopy
