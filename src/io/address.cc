#include "io/address.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

namespace canopy {

Address parse_address(std::string_view text) {
  const size_t colon = text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool is_ipv6 = host.starts_with('[') && host.ends_with(']');
  if (is_ipv6) host = host.substr(1, host.size() - 2);
  const std::string_view punctuation = is_ipv6 ? ":.%" : ".-_";
  const bool is_host_valid =
      !host.empty() && host.size() <= kMaxHostSize &&
      std::all_of(host.begin(), host.end(), [&](char character) {
        return absl::ascii_isalnum(character) || punctuation.find(character) != std::string::npos;
      });

  uint16_t port = 0;
  const std::string_view digits = text.substr(colon + 1);
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), port);
  if (colon == std::string::npos || !is_host_valid || error != std::errc() || end != digits.end()) {
    throw std::invalid_argument(fmt::format(
        R"(invalid address {:?}: expected "host:port" or "[IPv6]:port" with a port up to 65535)",
        text));
  }
  return {std::string(host), port};
}

bool is_ip_address(const std::string& host) {
  in6_addr address{};
  return inet_pton(AF_INET, host.c_str(), &address) == 1 ||
         inet_pton(AF_INET6, host.c_str(), &address) == 1;
}

}  // namespace canopy
