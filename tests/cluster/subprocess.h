// Runs programs from tests.
#pragma once

#include <array>
#include <ostream>
#include <string>
#include <vector>

#include "io/file_descriptor.h"

namespace canopy {

struct CommandResult {
  int exit_code = 0;  // 128 plus the signal's number if a signal ended the process.
  std::string output;
  std::string errors;
};
std::ostream& operator<<(std::ostream& stream, const CommandResult& result);

// A child process whose stdout and stderr are captured. The destructor kills it. stderr is a file,
// so a process that runs in the background never blocks on its log or on a sanitizer's report.
class Subprocess {
 public:
  // Searches PATH for command[0].
  explicit Subprocess(std::vector<std::string> command);
  ~Subprocess();

  pid_t get_pid() const { return pid_; }
  // Returns false if the process closes stdout before it has written `text` to stderr.
  [[nodiscard]] bool wait_for_error_text(std::string_view text);
  // Waits for the end of stdout, and for the exit. Call it at most once.
  CommandResult wait_for_exit();

 private:
  bool read_streams(int timeout_ms);

  pid_t pid_ = 0;  // 0 once reaped.
  FileDescriptor output_pipe_;
  FileDescriptor error_file_;
  CommandResult result_;
};

}  // namespace canopy
