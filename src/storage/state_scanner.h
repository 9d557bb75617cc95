// The incremental scan behind checkpoints and replica catch-up.
#pragma once

#include <string>

#include "storage/state_store.h"

namespace canopy {

// Copies all tables of one store, which may change between the calls. A record that exists from the
// first call to the last is copied at least once.
class StateScanner {
 public:
  // Returns the next records as input for StateStore::apply_batch. Stops after the record that
  // reaches `max_bytes`. The batch is empty only at the end of the scan.
  std::string read_batch(const StateStore& state, size_t max_bytes);
  bool is_finished() const { return table_index_ == kTableCount; }

 private:
  size_t table_index_ = 0;
  std::string cursor_;
};

}  // namespace canopy
