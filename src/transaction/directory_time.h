// A shard's part of a directory's mtime: the time of the last change to an entry that it holds.
#pragma once

#include "base/ids.h"
#include "storage/logged_store.h"

namespace canopy {

struct DirectoryTime {
  std::string placement;
  Nanoseconds time_ns = 0;
};
CANOPY_FIELDS(DirectoryTime, placement, time_ns)

inline std::string encode_directory_time(Nanoseconds time_ns) {
  std::string value;
  append_big_endian64(value, time_ns);
  return value;
}

inline Nanoseconds decode_directory_time(std::string_view value) {
  return static_cast<Nanoseconds>(load_big_endian64(value.data()));
}

// Returns 0 if no entry has changed.
inline Nanoseconds get_directory_time(const StateStore& state, std::string_view placement) {
  const auto value = state.find_value(Table::kDirectoryTime, placement);
  return value ? decode_directory_time(*value) : 0;
}

inline void raise_directory_time(LoggedStore& store, std::string_view placement,
                                 Nanoseconds time_ns) {
  if (time_ns <= get_directory_time(store.get_state(), placement)) return;
  store.put_record(Table::kDirectoryTime, placement, encode_directory_time(time_ns));
}

// For a change of an entry at `time_ns`. Alters the time even if it is in the future.
inline void advance_directory_time(LoggedStore& store, std::string_view placement,
                                   Nanoseconds time_ns) {
  time_ns = std::max(time_ns, get_directory_time(store.get_state(), placement) + 1);
  store.put_record(Table::kDirectoryTime, placement, encode_directory_time(time_ns));
}

}  // namespace canopy
