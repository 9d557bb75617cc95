// Reads the values of Table::kOutbox.
#pragma once

#include "channel/key_router.h"
#include "model/format1.h"

namespace canopy {

inline constexpr PeerMessageType kFormat1HandoffType{1};

// Returns the messages in `value`, in the current format. Throws DecodeError.
inline std::string read_outbox_messages(std::string_view value) {
  std::string messages;
  for (Decoder decoder(value); !decoder.is_at_end();) {
    const auto type = decoder.read<PeerMessageType>();
    if (type == PeerMessageType::kKeyed) {
      append_encoded(messages, type, decoder.read<KeyedMessage>());
    } else if (type == kFormat1HandoffType) {
      append_encoded(messages, PeerMessageType::kHandoff, format1::read_handoff_fields(decoder));
    } else {
      append_encoded(messages, type, decoder.read<std::string_view>());
    }
  }
  return messages;
}

}  // namespace canopy
