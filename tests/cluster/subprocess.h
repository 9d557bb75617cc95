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

// A child process whose stdout and stderr are captured. The destructor kills it.
class Subprocess {
 public:
  // Searches PATH for command[0].
  explicit Subprocess(std::vector<std::string> command);
  ~Subprocess();

  pid_t get_pid() const { return pid_; }
  // Returns false if the process closes its output before it has written `text` to stderr.
  [[nodiscard]] bool wait_for_error_text(std::string_view text);
  // Waits for the end of both streams, and for the exit. Call it at most once.
  CommandResult wait_for_exit();

 private:
  bool read_output();

  pid_t pid_ = 0;  // 0 once reaped.
  std::array<FileDescriptor, 2> pipes_;
  CommandResult result_;
};

}  // namespace canopy
