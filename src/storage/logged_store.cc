#include "storage/logged_store.h"

#include "storage/value_delta.h"

namespace canopy {
namespace {

// An undo is kept only until the commit, so copying a smaller value costs less than its delta.
constexpr size_t kMinUndoDeltaValueSize = 1024;

// Passes to `add_mutation` the smaller of a put and a delta that changes `base` into `value`.
void emit_change(Table table, std::string_view key, std::string_view base, std::string_view value,
                 const auto& add_mutation) {
  if (const std::optional<std::string> delta = make_delta(base, value)) {
    add_mutation({StoreMutationKind::kDelta, table, key, *delta});
  } else {
    add_mutation({StoreMutationKind::kPut, table, key, value});
  }
}

}  // namespace

void LoggedStore::put_record(Table table, std::string_view key, std::string_view value) {
  if (observer_) observer_({StoreMutationKind::kPut, table, key, value});
  if (const auto previous = state_.find_value(table, key)) {
    emit_change(table, key, *previous, value,
                [this](const StoreMutation& redo) { redo_.add_mutation(redo); });
    if (previous->size() < kMinUndoDeltaValueSize) {
      add_undo({StoreMutationKind::kPut, table, key, *previous});
    } else {
      emit_change(table, key, value, *previous,
                  [this](const StoreMutation& undo) { add_undo(undo); });
    }
  } else {
    redo_.add_put(table, key, value);
    add_undo({StoreMutationKind::kErase, table, key});
  }
  writes_.record_write(table, key);
  state_.put_record(table, key, value);
}

void LoggedStore::erase_record(Table table, std::string_view key) {
  if (observer_) observer_({StoreMutationKind::kErase, table, key});
  const auto previous = state_.find_value(table, key);
  if (!previous) return;
  redo_.add_erase(table, key);
  add_undo({StoreMutationKind::kPut, table, key, *previous});
  writes_.record_write(table, key);
  state_.erase_record(table, key);
}

void LoggedStore::erase_range(Table table, std::string_view begin, std::string_view end) {
  if (observer_) observer_({StoreMutationKind::kEraseRange, table, begin, end});
  MutationBatch records;
  state_.scan_range(table, begin, end, [&](std::string_view key, std::string_view value) {
    records.add_put(table, key, value);
    return true;
  });
  if (records.get_size() == 0) return;
  redo_.add_erase_range(table, begin, end);
  add_undo_batch(records.take_bytes());
  if (table == Table::kEntry || table == Table::kInode || table == Table::kDirectoryTime) {
    writes_.record_range_write();
  }
  state_.erase_range(table, begin, end);
}

void LoggedStore::apply_batch(std::string_view redo, std::string_view undo) {
  if (observer_) {
    MutationReader reader(redo);
    while (const auto mutation = reader.read_mutation()) observer_(*mutation);
  }
  add_undo_batch(undo);
  redo_.add_batch(redo);
  writes_.record_range_write();
  state_.apply_batch(redo);
}

Changes LoggedStore::take_changes() {
  Changes changes = {redo_.take_bytes(), std::string(undo_.get_bytes())};
  undo_.clear_bytes();
  if (!changes.redo.empty()) writes_.finish_entry();
  return changes;
}

void LoggedStore::add_undo(const StoreMutation& mutation) {
  const size_t offset = undo_.get_size();
  append_mutation(undo_, mutation, 0);
  undo_.append_bytes(view_object_bytes(static_cast<uint32_t>(undo_.get_size() - offset)));
}

void LoggedStore::add_undo_batch(std::string_view batch) {
  undo_.append_bytes(batch);
  undo_.append_bytes(view_object_bytes(static_cast<uint32_t>(batch.size())));
}

std::string make_undo_batch(std::string_view undo) {
  std::string batch;
  while (!undo.empty()) {
    const size_t end = undo.size() - sizeof(uint32_t);
    const size_t begin = end - load_unaligned<uint32_t>(&undo[end]);
    batch += undo.substr(begin, end - begin);
    undo = undo.substr(0, begin);
  }
  return batch;
}

void apply_undo(StateStore& state, std::string_view undo) {
  state.apply_batch(make_undo_batch(undo));
}

}  // namespace canopy
