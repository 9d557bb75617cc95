#include "storage/logged_store.h"

namespace canopy {

void LoggedStore::put_record(Table table, std::string_view key, std::string_view value) {
  apply_with_undo({StoreMutationKind::kPut, table, key, value});
  redo_.add_put(table, key, value);
}

void LoggedStore::erase_record(Table table, std::string_view key) {
  if (apply_with_undo({StoreMutationKind::kErase, table, key})) redo_.add_erase(table, key);
}

void LoggedStore::erase_range(Table table, std::string_view begin, std::string_view end) {
  if (apply_with_undo({StoreMutationKind::kEraseRange, table, begin, end})) {
    redo_.add_erase_range(table, begin, end);
  }
}

void LoggedStore::apply_batch(std::string_view redo, std::string_view undo) {
  if (observer_) {
    MutationReader reader(redo);
    while (const auto mutation = reader.read_mutation()) observer_(*mutation);
  }
  undo_.append_bytes(undo);
  undo_.append_bytes(view_object_bytes(static_cast<uint32_t>(undo.size())));
  redo_.add_batch(redo);
  state_.apply_batch(redo);
}

Changes LoggedStore::take_changes() {
  Changes changes = {redo_.take_bytes(), std::string(undo_.get_bytes())};
  undo_.clear_bytes();
  return changes;
}

bool LoggedStore::apply_with_undo(const StoreMutation& mutation) {
  if (observer_) observer_(mutation);
  const size_t undo_offset = undo_.get_size();
  if (mutation.kind == StoreMutationKind::kEraseRange) {
    MutationBatch records;
    state_.scan_range(mutation.table, mutation.key, mutation.operand,
                      [&](std::string_view key, std::string_view value) {
                        records.add_put(mutation.table, key, value);
                        return true;
                      });
    undo_.append_bytes(records.take_bytes());
  } else if (const auto value = state_.find_value(mutation.table, mutation.key)) {
    append_mutation(undo_, {StoreMutationKind::kPut, mutation.table, mutation.key, *value}, 0);
  } else if (mutation.kind == StoreMutationKind::kPut) {
    append_mutation(undo_, {StoreMutationKind::kErase, mutation.table, mutation.key}, 0);
  }
  if (undo_.get_size() == undo_offset) return false;
  undo_.append_bytes(view_object_bytes(static_cast<uint32_t>(undo_.get_size() - undo_offset)));
  state_.apply_mutation(mutation);
  return true;
}

void apply_undo(StateStore& state, std::string_view undo) {
  while (!undo.empty()) {
    const size_t end = undo.size() - sizeof(uint32_t);
    const size_t begin = end - load_unaligned<uint32_t>(&undo[end]);
    state.apply_batch(undo.substr(begin, end - begin));
    undo = undo.substr(0, begin);
  }
}

}  // namespace canopy
