// Tests of what a server answers to the first frame of a connection.
#pragma once

#include "support/network_node.h"

namespace canopy {

// Sends `body`, if present, as one frame on a new TLS connection to `address`, and returns the
// cause in the server's CloseNotice, or the empty string after a timeout. Runs `nodes` meanwhile.
inline std::string fetch_close_cause(const TlsFiles& key, const std::string& address,
                                     std::optional<std::string_view> body, FrameHeader flags,
                                     std::vector<NetworkNode*> nodes = {}) {
  NetworkNode node(key, make_client_node());
  nodes.push_back(&node);
  HandshakeWorker worker(node.loop, TlsContext(key), 60 * kSecond);
  std::optional<FrameStream> stream;
  worker.connect_to(address, [&](HandshakeResult result) {
    stream.emplace(std::get<SecureSocket>(std::move(result)));
    if (body) append_frame(stream->get_output(), *body, flags);
    stream->send_output();
  });
  std::string cause;
  const bool is_closed = run_nodes_until(nodes, [&] {
    std::array<char, 4096> buffer{};
    if (!stream) return false;
    try {
      stream->receive_input(buffer);
    } catch (const ConnectionError& error) {
      cause = error.what();  // Replaced by a CloseNotice that precedes it.
    }
    stream->consume_frames([&](bool /*is_control*/, std::string_view frame) {
      cause = std::get<CloseNotice>(decode_control_frame(frame)).cause;
    });
    return !cause.empty();
  });
  return is_closed ? cause : "";
}

}  // namespace canopy
