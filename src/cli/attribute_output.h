// The attributes of an inode as text and as JSON.
#pragma once

#include <string>
#include <string_view>

#include "canopy/types.h"

namespace canopy {

struct FileTypeName {
  const char* word;
  char letter;  // As in `ls -l`.
};

FileTypeName get_file_type_name(uint32_t mode);
std::string format_mode(uint32_t mode);
std::string format_timestamp(int64_t time_ns);

// These build no temporary values, which would dominate the time of a large listing.

// The columns of `ls -l` before the name, each followed by a space.
void append_long_columns(std::string& output, const Attributes& attributes);
// The JSON members of set_bytes_field.
void append_bytes_member(std::string& output, std::string_view field, std::string_view bytes);
// A JSON object.
void append_attributes_json(std::string& output, std::string_view name_field, std::string_view name,
                            const Attributes& attributes);

}  // namespace canopy
