// The failure of a connection.
#pragma once

#include <cstdint>
#include <stdexcept>
#include <string>

namespace canopy {

enum class FailureKind : uint8_t {
  kTransient = 0,
  kRejection = 1,  // A new connection would fail alike.
};

class ConnectionError : public std::runtime_error {
 public:
  explicit ConnectionError(const std::string& cause, FailureKind kind = FailureKind::kTransient)
      : std::runtime_error(cause), kind_(kind) {}

  FailureKind get_kind() const { return kind_; }
  bool is_rejection() const { return kind_ == FailureKind::kRejection; }

 private:
  FailureKind kind_;
};

}  // namespace canopy
