#include "shard/message_prefetch.h"

#include "transaction/request_gate.h"

namespace canopy {

size_t prefetch_keyed_messages(const StateStore& state, std::string_view messages) {
  constexpr size_t kMaxMessageCount = 48;
  absl::InlinedVector<TableKey, 3 * kMaxMessageCount> keys;
  absl::InlinedVector<std::string, kMaxMessageCount> request_stream_keys;  // Never reallocates.
  Decoder decoder(messages);
  size_t message_count = 0;
  while (message_count < kMaxMessageCount && !decoder.is_at_end()) {
    ++message_count;
    if (decoder.read<PeerMessageType>() != PeerMessageType::kKeyed) break;
    const auto message = decoder.read<KeyedMessage>();
    if (message.type == KeyedType::kUnlock) {
      keys.push_back({Table::kLock, message.key});
      keys.push_back({get_record_table(message.key), message.key});
      keys.push_back({Table::kDirectoryTime, get_placement(message.key)});
    } else if (message.type == KeyedType::kCompletion) {
      request_stream_keys.push_back(
          make_request_stream_key(decode<Completion>(message.body).request));
      keys.push_back({Table::kRetry, request_stream_keys.back()});
    }
  }
  state.prefetch_records(keys);
  return message_count;
}

}  // namespace canopy
