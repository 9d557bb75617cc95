#include "shard/channel_batch_check.h"

#include <fmt/core.h>

#include "migration/handoff.h"
#include "namespace/quota/credit_messages.h"
#include "transaction/directory_removal.h"
#include "transaction/request_gate.h"

namespace canopy {
namespace {

void check_keyed_message(const KeyedMessage& message) {
  switch (message.type) {
    case KeyedType::kTransaction:
      decode_strictly<Transaction>(message.body);
      break;
    case KeyedType::kUnlock:
      decode_strictly<Unlock>(message.body);
      break;
    case KeyedType::kCompletion:
      decode_strictly<Completion>(message.body);
      break;
    case KeyedType::kDirectoryRemoval:
      decode_strictly<DirectoryRemoval>(message.body);
      break;
    case KeyedType::kUsageReport:
      if (!parse_ledger_key(message.key)) throw DecodeError("a usage report has no ledger's key");
      decode_strictly<UsageReport>(message.body);
      break;
    case KeyedType::kRecountNotice:
      if (!is_record_key(message.key)) throw DecodeError("a recount notice has no record key");
      decode_strictly<RecountNotice>(message.body);
      break;
    default:
      throw UnsupportedError(fmt::format("unknown keyed message type {} in a channel",
                                         static_cast<int>(message.type)));
  }
}

void check_retry_records(const std::vector<KeyValue>& records) {
  for (const KeyValue& record : records) decode<RetryRecord>(record.value);
}

void check_handoff(const Handoff& handoff) {
  for (MutationReader reader(handoff.records); reader.read_mutation();) continue;
  check_retry_records(handoff.retry_records);
  for (const SlotList& list : handoff.deferred_slots) {
    const auto is_valid_slot = [&](std::string_view slot) {
      return is_slot(slot) && handoff.row.range.begin <= slot && slot < list.end;
    };
    if (list.end > handoff.row.range.end || list.end.size() > kMaxKeySize ||
        !list.visit_slots(is_valid_slot)) {
      throw DecodeError("a deferred slot is outside its handoff");
    }
  }
}

void check_deferred_entries(const DeferredEntries& entries) {
  for (MutationReader reader(entries.records); const auto record = reader.read_mutation();) {
    if (record->kind != StoreMutationKind::kPut || record->table != Table::kEntry ||
        !is_record_key(record->key)) {
      throw DecodeError("a deferred record is no entry");
    }
  }
}

}  // namespace

void check_channel_messages(std::string_view messages) {
  Decoder decoder(messages);
  while (!decoder.is_at_end()) {
    switch (const auto type = decoder.read<PeerMessageType>()) {
      case PeerMessageType::kKeyed:
        check_keyed_message(decoder.read<KeyedMessage>());
        break;
      case PeerMessageType::kHandoff:
        check_handoff(decoder.read<Handoff>());
        break;
      case PeerMessageType::kDeferredEntries:
        check_deferred_entries(decoder.read<DeferredEntries>());
        break;
      case PeerMessageType::kRetryRecordCopy:
        check_retry_records(decoder.read<RetryRecordCopy>().records);
        break;
      default:
        throw UnsupportedError(
            fmt::format("unknown message type {} in a channel", static_cast<int>(type)));
    }
  }
  decoder.require_known_fields();
}

}  // namespace canopy
