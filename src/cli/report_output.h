// Output of names, errors and progress. File names are arbitrary bytes.
#pragma once

#include <chrono>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace canopy {

using ReportJson = nlohmann::ordered_json;

bool is_stdout_terminal();
// For standard output: with %XX escapes on a terminal, unchanged otherwise.
std::string format_name(std::string_view bytes);
// "subject: No such file or directory (ENOENT)", with `subject` escaped.
std::string format_errno_message(std::string_view subject, int error);

// Sets object[field]. If `bytes` is not UTF-8, also sets "<field>_hex" to the exact bytes.
void set_bytes_field(ReportJson& object, const std::string& field, const std::string& bytes);
// One line, with U+FFFD in place of invalid UTF-8.
std::string format_json(const ReportJson& value);

// Shows the state of long work on standard error: in one line that is overwritten on a terminal,
// and in an occasional line otherwise. Work that ends quickly shows nothing.
class ProgressLine {
 public:
  ProgressLine();
  ~ProgressLine() { erase_line(); }

  bool is_due() const { return std::chrono::steady_clock::now() >= next_time_; }
  // Does nothing unless `is_due`.
  void show_progress(std::string_view description);
  // Call before other output.
  void erase_line();

 private:
  const bool is_terminal_;
  const std::chrono::milliseconds interval_;
  std::chrono::steady_clock::time_point next_time_;
  bool is_visible_ = false;
};

}  // namespace canopy
