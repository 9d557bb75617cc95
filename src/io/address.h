// Network addresses in text form.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace canopy {

inline constexpr size_t kMaxHostSize = 255;

struct Address {
  std::string host;  // A name, or an IP address without brackets.
  uint16_t port = 0;
};

// Parses "host:port" or "[IPv6 address]:port". Throws std::invalid_argument.
Address parse_address(std::string_view text);

// Whether `host` is an IPv4 or IPv6 address, as opposed to a name.
bool is_ip_address(const std::string& host);

}  // namespace canopy
