// Expected failures as values.
#pragma once

#include <optional>
#include <utility>

namespace canopy {

// Success (0) or an errno value.
struct [[nodiscard]] Status {
  int error = 0;

  bool is_ok() const { return error == 0; }
};

template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : value_(std::move(value)) {}  // NOLINT(google-explicit-constructor)
  Result(Status failure) : status_(failure) {}   // NOLINT(google-explicit-constructor)

  Status get_status() const { return status_; }
  // Requires get_status().is_ok().
  T& get_value() { return *value_; }

 private:
  Status status_;
  std::optional<T> value_;
};

}  // namespace canopy

#define RETURN_IF_ERROR(expression)                                                   \
  do {                                                                                \
    if (const ::canopy::Status status = (expression); !status.is_ok()) return status; \
  } while (false)

// Declares `name` as a reference to the value of a Result, or returns its failure.
// NOLINTBEGIN(bugprone-macro-parentheses)
#define ASSIGN_OR_RETURN(name, expression)     \
  auto name##_result = (expression);           \
  RETURN_IF_ERROR(name##_result.get_status()); \
  [[maybe_unused]] auto& name = name##_result.get_value()
// NOLINTEND(bugprone-macro-parentheses)
