// Access to the session table outside an operation.
#pragma once

#include "base/ids.h"
#include "storage/logged_store.h"

namespace canopy {

// For a frozen shard whose part of the table may be old: prevents the renewal of all sessions so
// far, and skips their ids. Each one stays open until its deadline, because its mount may have a
// lease.
void end_all_sessions(LoggedStore& store, Nanoseconds wall_ns);

// The id of the cluster's data directory, if `key` and `value` are the record that has fixed it.
std::optional<uint64_t> find_data_directory_id(std::string_view key, std::string_view value);
// The same id from `state`, or 0.
uint64_t read_data_directory_id(const StateStore& state);

}  // namespace canopy
