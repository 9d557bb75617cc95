// Physical redo: the payload of log entries, checkpoints, catch-up chunks and handoffs.
#pragma once

#include <string>
#include <string_view>

#include "model/table.h"

namespace canopy {

// Encodes a sequence of mutations for StateStore::apply_batch. Each key is stored as its difference
// from the previous one.
class MutationBatch {
 public:
  void add_put(Table table, std::string_view key, std::string_view value);
  void add_erase(Table table, std::string_view key);
  void add_erase_range(Table table, std::string_view begin, std::string_view end);
  // Appends the mutations of another encoded batch.
  void add_batch(std::string_view batch);

  size_t get_size() const { return bytes_.size(); }
  // Returns the encoding and empties the batch.
  std::string take_bytes();

 private:
  std::string bytes_;
  std::string previous_key_;
};

}  // namespace canopy
