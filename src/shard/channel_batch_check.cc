#include "shard/channel_batch_check.h"

#include <fmt/core.h>

#include <numeric>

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

// Compares hashes where it can, because a handoff lists thousands of slots.
void check_slot_lists(const KeyRange& range, std::span<const SlotList> lists) {
  std::string lower_bound = range.begin;
  for (const SlotList& list : lists) {
    bool is_valid = !list.runs.empty() && list.end <= range.end && list.end.size() <= kMaxKeySize;
    for (const SlotRun& run : list.runs) {
      const std::vector<uint32_t>& gaps = run.hash_gaps;
      const uint64_t last_hash32 = std::accumulate(gaps.begin(), gaps.end(), uint64_t{0});
      is_valid = is_valid && !gaps.empty() && last_hash32 < kSlotCount &&
                 std::find(gaps.begin() + 1, gaps.end(), 0) == gaps.end() &&
                 is_slot(make_slot(run.placement, 0)) &&
                 lower_bound <= make_slot(run.placement, gaps.front());
      lower_bound = get_slot_tree(make_slot(run.placement, last_hash32)).end;
    }
    if (!is_valid || list.end < lower_bound)
      throw DecodeError("the deferred slots are not ascending, or are outside their handoff");
    lower_bound = list.end;
  }
}

void check_handoff(const Handoff& handoff) {
  for (MutationReader reader(handoff.records); reader.read_mutation();) continue;
  check_retry_records(handoff.retry_records);
  check_slot_lists(handoff.row.range, handoff.deferred_slots);
}

void check_deferred_entries(const DeferredEntries& entries) {
  std::string previous_key;
  for (MutationReader reader(entries.records); const auto record = reader.read_mutation();) {
    if (record->kind != StoreMutationKind::kPut || record->table != Table::kEntry ||
        !is_record_key(record->key) || record->key <= previous_key) {
      throw DecodeError("a deferred record is no entry, or is out of order");
    }
    previous_key = record->key;
  }
  check_slot_lists(get_prefix_range(""), entries.deferred_slots);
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
