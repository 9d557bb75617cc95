// A primary's write access to its StateStore.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "storage/mutation_batch.h"
#include "storage/state_store.h"
#include "storage/write_tracker.h"

namespace canopy {

// The mutations of one turn.
struct Changes {
  std::string redo;  // For StateStore::apply_batch.
  std::string undo;  // For apply_undo.
};

// Applies each mutation at once and records its redo and undo. For a small change to a large value,
// both are deltas.
class LoggedStore {
 public:
  explicit LoggedStore(StateStore& state) : state_(state) {}

  const StateStore& get_state() const { return state_; }
  WriteTracker& get_writes() { return writes_; }

  // The arguments must not point into the store.
  void put_record(Table table, std::string_view key, std::string_view value);
  void erase_record(Table table, std::string_view key);  // Logs nothing if `key` is absent.
  void erase_range(Table table, std::string_view begin, std::string_view end);
  // Applies the batch `redo`. The caller knows its inverse, `undo`, which saves a lookup per
  // record.
  void apply_batch(std::string_view redo, std::string_view undo);

  // Unless null, `observer` runs before each mutation is applied.
  void set_observer(std::function<void(const StoreMutation&)> observer) {
    observer_ = std::move(observer);
  }

  size_t get_redo_size() const { return redo_.get_size(); }
  // Returns the mutations since the previous call. They must become one atomic log entry.
  Changes take_changes();

 private:
  void add_undo(const StoreMutation& mutation);
  void add_undo_batch(std::string_view batch);

  StateStore& state_;
  std::function<void(const StoreMutation&)> observer_;
  WriteTracker writes_;
  MutationBatch redo_;
  ByteBuffer undo_;  // One batch per mutation, each followed by its 32-bit size.
};

// Reverts one Changes. Later Changes must have been reverted first.
void apply_undo(StateStore& state, std::string_view undo);
// The MutationBatch that has the effect of apply_undo.
std::string make_undo_batch(std::string_view undo);

}  // namespace canopy
