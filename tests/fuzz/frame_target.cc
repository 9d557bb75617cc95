// Splits a connection's plaintext into frames, which must encode to the same bytes again.
#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "io/wire_format.h"

namespace canopy::fuzz {
namespace {

constexpr NodeId kReceiver{NodeKind::kServer, 1};

std::vector<std::string> make_corpus() {
  ByteQueue stream;
  const Hello hello{.source = {NodeKind::kClient, 77}, .destination = kReceiver};
  append_frame(stream, encode(ControlFrame(hello)), kControlFlag);
  append_frame(stream, "message");
  append_frame(stream, "");
  append_frame(stream, encode(ControlFrame(CloseNotice{.cause = "cause"})), kControlFlag);
  return {std::string(stream.get_bytes())};
}

bool run_stream(std::string_view stream) try {
  std::string_view remainder = stream;
  ByteQueue copy;
  while (const std::optional<Frame> frame = take_frame(remainder, kMaxClientMessageSize)) {
    append_frame(copy, frame->body, frame->is_control ? kControlFlag : 0);
    if (!frame->is_control) continue;
    const ControlFrame control = decode_control_frame(frame->body);
    if (const auto* hello = std::get_if<Hello>(&control)) {
      validate_hello(*hello, Role::kClient, kReceiver);
      CHECK_INVARIANT(hello->source.kind == NodeKind::kClient, "a client key identified {}",
                      format_node(hello->source));
    }
  }
  CHECK_INVARIANT(std::string(copy.get_bytes()).append(remainder) == stream,
                  "the frames differ from the stream of size={}", stream.size());
  return true;
} catch (const DecodeError&) {
  return false;
}

}  // namespace

const FuzzTarget kFrameTarget{"frame", make_corpus, &Mutator::mutate_bytes, run_stream, 20'000};

}  // namespace canopy::fuzz
