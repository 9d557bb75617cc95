#include "cli/report_output.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <unistd.h>

#include <cstring>

#include "bench/trace_format.h"

namespace canopy {
namespace {

constexpr std::string_view kEraseLine = "\r\x1b[K";

}  // namespace

bool is_stdout_terminal() {
  static const bool is_terminal = isatty(STDOUT_FILENO) != 0;
  return is_terminal;
}

std::string format_name(std::string_view bytes) {
  return is_stdout_terminal() ? escape_text(bytes) : std::string(bytes);
}

std::string format_errno_message(std::string_view subject, int error) {
  if (error == kOutcomeUnknown) {
    return escape_text(subject) +
           ": the cluster did not answer; the outcome is unknown (ETIMEDOUT)";
  }
  return fmt::format("{}: {} ({})", escape_text(subject), std::strerror(error),
                     get_result_name(error));
}

void set_bytes_field(ReportJson& object, const std::string& field, const std::string& bytes) {
  try {
    (object[field] = bytes).dump();
  } catch (const ReportJson::type_error&) {
    object[field + "_hex"] = absl::BytesToHexString(bytes);
  }
}

std::string format_json(const ReportJson& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true, ReportJson::error_handler_t::replace);
}

ProgressLine::ProgressLine()
    : is_terminal_(isatty(STDERR_FILENO) != 0),
      interval_(is_terminal_ ? 500 : 5000),
      next_time_(std::chrono::steady_clock::now() + interval_) {}

void ProgressLine::show_progress(std::string_view description) {
  if (!is_due()) return;
  next_time_ = std::chrono::steady_clock::now() + interval_;
  erase_line();
  fmt::print(stderr, "{}{}", escape_text(description), is_terminal_ ? "" : "\n");
  is_visible_ = is_terminal_;
}

void ProgressLine::erase_line() {
  if (std::exchange(is_visible_, false)) fmt::print(stderr, "{}", kEraseLine);
}

}  // namespace canopy
