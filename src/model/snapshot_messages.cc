#include "model/snapshot_messages.h"

#include "model/record.h"

namespace canopy {

void validate_backup_record(Table table, std::string_view key, std::string_view value) {
  const bool is_time = table == Table::kDirectoryTime;
  const bool is_valid = is_time ? get_placement(key) == key && value.size() == sizeof(uint64_t)
                                : is_record_key(key) && get_record_table(key) == table;
  if (!is_valid || key.size() > kMaxKeySize) throw DecodeError("invalid key or table");
  if (!is_time) decode_record(value);
}

}  // namespace canopy
