// Erases the directory times of a removed directory, on every shard that owns a part of its range.
#pragma once

#include "channel/shard_transport.h"
#include "transaction/directory_time.h"

namespace canopy {

// Sent to `placement`. Visits each row of the directory's range in key order.
struct DirectoryRemoval {
  static constexpr KeyedType kType = KeyedType::kDirectoryRemoval;
  std::string_view placement;
  Nanoseconds time_ns = 0;  // A later time belongs to a new directory with the same placement.
};
CANOPY_RECORD_FIELDS(DirectoryRemoval, placement, time_ns)

inline void handle_directory_removal(ShardTransport& transport, std::string_view key,
                                     const DirectoryRemoval& removal) {
  ShardContext& context = transport.context;
  const Nanoseconds time_ns = get_directory_time(context.get_state(), removal.placement).time_ns;
  if (time_ns != 0 && time_ns <= removal.time_ns) erase_directory_time(context, removal.placement);
  const std::string_view row_end = transport.ownership.get_map().find_row(key).end;
  if (row_end < get_prefix_range(removal.placement).end) {
    transport.router.send_to_key(row_end, removal);
  }
}

}  // namespace canopy
