// The text forms of the fields of an EntryFilter. Each function throws std::invalid_argument, with
// the expected form.
#pragma once

#include <cstdint>
#include <string_view>

namespace canopy {

uint32_t parse_owner_id(std::string_view text);
// Letters as in find -type, separated by commas.
uint32_t parse_type_mask(std::string_view text);
// K, M, G, T and P, alone or with "iB", are powers of 1,024; with "B", of 1,000.
uint64_t parse_byte_size(std::string_view text);
// A number and one of s, m, h, d and w. Returns nanoseconds.
int64_t parse_age(std::string_view text);
// A date, a time as in RFC 3339, or "@" and seconds. Returns nanoseconds since the Unix epoch.
int64_t parse_time(std::string_view text);

}  // namespace canopy
