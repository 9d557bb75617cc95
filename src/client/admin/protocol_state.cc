#include "client/admin/protocol_state.h"

#include <fmt/core.h>

#include "channel/outbox_messages.h"
#include "client/admin/ownership_check.h"
#include "namespace/quota/credit_messages.h"
#include "transaction/directory_time.h"

namespace canopy {

void ProtocolState::add_record(ShardId shard, Table table, const KeyValue& record) {
  const auto& [key, value] = record;
  if (table == Table::kChannel) {
    const ShardId peer = load_big_endian32(key.data());
    highest_shard_ = std::max(highest_shard_, peer);
    channels_[{shard, peer}] = decode<ChannelSequences>(value);
  } else if (table == Table::kOutbox) {
    const auto [receiver, sequence] = split_outbox_key(key);
    const Epoch epoch = channels_[{shard, receiver}].get_sent_epoch(sequence);
    if (!channels_[{receiver, shard}].has_received(sequence, epoch))
      add_channel_messages(shard, read_outbox_messages(value));
  } else if (table == Table::kParked) {
    add_parked_record(shard, record);
  } else if (table == Table::kLock) {
    locks_.emplace(key, value);
    lock_shards_.emplace(std::pair(key, value), shard);
  } else {
    const auto ownership = decode<Ownership>(value);
    highest_shard_ = std::max(highest_shard_, ownership.shard);
    range_maps_[shard].assign_row({{key, std::string(kKeySpaceEnd)}, ownership});
  }
}

void ProtocolState::add_channel_messages(ShardId sender, std::string_view messages) {
  for (Decoder decoder(messages); !decoder.is_at_end();) {
    const auto type = decoder.read<PeerMessageType>();
    if (type == PeerMessageType::kHandoff) {
      add_handoff(decoder.read<Handoff>());
    } else if (type == PeerMessageType::kDeferredEntries) {
      add_deferred_entries(sender, decoder.read<DeferredEntries>());
    } else if (type == PeerMessageType::kRetryRecordCopy) {
      decoder.read<RetryRecordCopy>();
    } else if (type == PeerMessageType::kKeyed) {
      add_keyed_message(decoder.read<KeyedMessage>());
    } else {
      throw DecodeError("an outbox holds a message of unknown type");
    }
  }
}

void ProtocolState::add_handoff(const Handoff& handoff) {
  handoff_rows_.push_back(handoff.row);
  for (const SlotList& list : handoff.deferred_slots)
    deferred_entries_.add_slot_list(handoff.row.ownership, list);
  for (MutationReader reader(handoff.records); const auto record = reader.read_mutation();) {
    const auto [kind, table, key, value] = *record;
    if (table == Table::kLock) {
      locks_.emplace(key, value);
      lock_shards_.emplace(std::pair(key, value), handoff.row.ownership.shard);
    } else if (table == Table::kEntry || table == Table::kInode) {
      handoff_records_.push_back(
          {table, {std::string(key), std::string(value)}, handoff.row.ownership});
    }
  }
  handoff.visit_directory_times([&](const std::string& placement, const DirectoryTimePart& part) {
    handoff_records_.push_back(
        {Table::kDirectoryTime, {placement, encode_directory_time(part)}, handoff.row.ownership});
  });
}

// Its lists are not needed, because the importer's lists still cover the whole trees.
void ProtocolState::add_deferred_entries(ShardId sender, const DeferredEntries& entries) {
  for (MutationReader reader(entries.records); const auto record = reader.read_mutation();) {
    sent_records_.push_back({Table::kEntry,
                             {std::string(record->key), std::string(record->operand)},
                             {sender, entries.generation}});
  }
  for (const auto& [placement, part] : entries.time_records) {
    sent_records_.push_back({Table::kDirectoryTime,
                             {placement, encode_directory_time(part)},
                             {sender, entries.generation}});
  }
}

void ProtocolState::add_keyed_message(const KeyedMessage& message) {
  if (message.type == KeyedType::kTransaction) {
    add_transaction(message.body);
  } else if (message.type == KeyedType::kUsageReport) {
    ledger_updates_[std::string(message.key)].apply_update(
        decode<UsageReport>(message.body).update);
  } else if (message.type == KeyedType::kUnlock) {
    const auto unlock = decode<Unlock>(message.body);
    claims_.emplace(message.key, encode(unlock.holder));
    if (!unlock.write) return;
    redo_.emplace(message.key, *unlock.write);
    unlock_writes_.emplace(std::pair(message.key, encode(unlock.holder)), *unlock.write);
  }
}

void ProtocolState::add_transaction(std::string_view encoded) {
  const auto transaction = decode<Transaction>(encoded);
  for (const HeldLock& lock : transaction.locks) claims_.emplace(lock.key, encode(transaction.id));
  if (!oldest_transaction_ || transaction.id < oldest_transaction_->id)
    oldest_transaction_ = transaction;
}

std::optional<std::string> ProtocolState::find_wait_warning(Nanoseconds hybrid_time_ns) const {
  constexpr Nanoseconds kMaxOrdinaryWaitNs = 60 * kSecond;
  if (!oldest_transaction_) return std::nullopt;
  const Nanoseconds age_ns = hybrid_time_ns - oldest_transaction_->id.start_time_ns;
  if (age_ns <= kMaxOrdinaryWaitNs) return std::nullopt;
  const Request& request = oldest_transaction_->client_request.request;
  return fmt::format("a transaction for the path \"{}\" has waited for {} s; run `canopy blocked`",
                     request.location.path, age_ns / kSecond);
}

void ProtocolState::add_parked_record(ShardId shard, const KeyValue& record) {
  if (record.key.starts_with(kParkedTransactionPrefix)) return add_transaction(record.value);
  if (record.key.starts_with(kParkedSlotListPrefix))
    return deferred_entries_.add_slot_list({shard}, decode<SlotList>(record.value));
  if (record.key.starts_with(kParkedDeferredRangePrefix))
    return deferred_entries_.add_range(shard, decode<DeferredRange>(record.value).range);
  if (record.key.starts_with(kParkedUsagePrefix)) {
    return ledger_updates_[make_ledger_key(get_parked_update_id(record.key))].apply_update(
        decode<QuotaLedger>(record.value));
  }
  const auto message = decode<KeyedMessage>(record.value);
  held_messages_.emplace_back(shard, message.key, message.generation);
  add_keyed_message(message);
}

std::vector<RangeRow> ProtocolState::list_owned_rows(ShardId shard) const {
  std::vector<RangeRow> rows = list_clipped_rows(range_maps_[shard], get_prefix_range(""));
  std::erase_if(rows, [&](const RangeRow& row) { return row.ownership.shard != shard; });
  return rows;
}

bool ProtocolState::has_records_in_flight() const {
  for (ShardId shard = 0; shard < range_maps_.size(); ++shard) {
    if (!deferred_entries_.list_source_ranges(shard).empty()) return true;
  }
  return !handoff_rows_.empty() || !sent_records_.empty() || !unlock_writes_.empty();
}

bool ProtocolState::has_redo(std::string_view key) const { return redo_.contains(key); }

std::vector<std::string> ProtocolState::list_erased_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, write] : redo_) {
    if (write.value.empty()) keys.push_back(key);
  }
  return keys;
}

ResolvedOwners ProtocolState::resolve_conflicts() {
  const auto merge_row = [](RangeMap& map, const RangeRow& row) {
    for (const RangeRow& part : map.find_newer_parts(make_row_view(row))) map.assign_row(part);
  };
  ResolvedOwners resolved;
  RangeMap hints;
  for (ShardId shard = 0; shard < range_maps_.size(); ++shard) {
    for (const RangeRow& row : list_clipped_rows(range_maps_[shard], get_prefix_range(""))) {
      merge_row(row.ownership.shard == shard ? resolved.owners : hints, row);
      resolved.highest_generation = std::max(resolved.highest_generation, row.ownership.generation);
    }
  }
  for (const RangeRow& row : handoff_rows_) merge_row(resolved.owners, row);
  for (const RangeRow& row : handoff_rows_) {
    for (RangeRow& part : list_clipped_rows(resolved.owners, row.range)) {
      if (part.ownership == row.ownership) resolved.handoff_rows.push_back(std::move(part));
    }
  }
  std::erase_if(handoff_records_, [&](const HandoffRecord& stored) {
    return stored.table != Table::kDirectoryTime &&
           resolved.owners.find_owner(stored.record.key) != stored.ownership;
  });
  deferred_entries_.resolve_conflicts(resolved.owners, resolved.handoff_rows);
  redo_.clear();
  for (const auto& [lock, shard] : lock_shards_) {
    const auto write = unlock_writes_.find(lock);
    if (write != unlock_writes_.end() && resolved.owners.find_owner(lock.first).shard == shard) {
      redo_.emplace(lock.first, write->second);
    }
  }
  for (const RangeRow& row : list_clipped_rows(resolved.owners, get_prefix_range(""))) {
    if (row.ownership.generation != 0) continue;
    for (const RangeRow& hint : list_clipped_rows(hints, row.range))
      resolved.owners.assign_row(hint);
  }
  return resolved;
}

void ProtocolState::visit_records_in_flight(NamespaceVisitor visit) {
  for (const auto& [table, record, sender] : sent_records_) {
    if (deferred_entries_.accept_record(sender.shard, record.key, sender.generation) &&
        !has_redo(record.key)) {
      visit(table, record.key, record.value);
    }
  }
  for (const auto& [table, record, ownership] : handoff_records_) {
    if (!has_redo(record.key)) visit(table, record.key, record.value);
  }
  for (const auto& [key, write] : redo_) {
    if (!write.value.empty()) visit(get_record_table(key), key, write.value);
    if (write.directory_time_ns == 0) continue;
    visit(Table::kDirectoryTime, get_placement(key),
          encode_directory_time({write.directory_time_ns}));
  }
}

void ProtocolState::check_locks(std::vector<FsckProblem>& problems) const {
  for (const auto& lock : locks_) {
    if (claims_.contains(lock)) continue;
    problems.push_back(
        {ProblemKind::kLeftoverLock,
         fmt::format("key {}: no transaction holds the lock", format_key(lock.first))});
  }
  for (const auto& claim : claims_) {
    if (locks_.contains(claim)) continue;
    problems.push_back(
        {ProblemKind::kLeftoverTransaction,
         fmt::format("key {}: a transaction has lost its lock", format_key(claim.first))});
  }
}

std::vector<FsckProblem> ProtocolState::find_problems() const {
  std::vector<RangeRow> rows = handoff_rows_;
  for (ShardId shard = 0; shard < range_maps_.size(); ++shard) {
    for (RangeRow& row : list_owned_rows(shard)) rows.push_back(std::move(row));
  }
  std::vector<FsckProblem> problems = check_ownership(std::move(rows));
  check_locks(problems);
  const KeyRangeSet moving_keys(handoff_rows_);
  for (const auto& [shard, key, generation] : held_messages_) {
    if (moving_keys.contains_key(key) ||
        is_routable(range_maps_[shard].find_owner(key), shard, generation))
      continue;
    problems.push_back({ProblemKind::kLeftoverTransaction,
                        fmt::format("shard {} holds a message for key {}, which is in no handoff",
                                    shard, format_key(key))});
  }
  return problems;
}

}  // namespace canopy
