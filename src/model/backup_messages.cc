#include "model/backup_messages.h"

#include "model/record.h"

namespace canopy {

void validate_backup_record(Table table, std::string_view key, std::string_view value) {
  const bool is_time = table == Table::kDirectoryTime;
  // One or two times, and an optional count.
  const bool has_time_size = value.size() >= sizeof(uint64_t) &&
                             value.size() <= 2 * sizeof(uint64_t) + 1 &&
                             value.size() % sizeof(uint64_t) <= 1;
  const bool is_valid = is_time ? get_placement(key) == key && has_time_size
                                : is_record_key(key) && get_record_table(key) == table;
  if (!is_valid || key.size() > kMaxKeySize) throw DecodeError("invalid key or table");
  if (!is_time) decode_record(value);
}

}  // namespace canopy
