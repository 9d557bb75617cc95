// A detached process with a directory of its own.
#pragma once

#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace canopy {

// The directory is the process's working directory, and holds the files `log` (its stdout and
// stderr), `pid` and `lock`. The process is identified as the holder of a record lock on `lock`, so
// a zombie counts as stopped, and a stale `pid` file is harmless: it is never read.
class Daemon {
 public:
  Daemon(std::filesystem::path directory, std::vector<std::string> command)
      : directory_(std::move(directory)), command_(std::move(command)) {}

  const std::filesystem::path& get_directory() const { return directory_; }

  // Waits for a process that has been killed but has not yet exited.
  bool is_running() const;
  // Requires a stopped process.
  void start() const;
  // Throws std::runtime_error with the last line of the log, unless the process is running.
  void check_running() const;

  // Sends SIGTERM, then SIGKILL after a timeout, and waits until all have exited.
  static void stop_all(std::span<const Daemon> daemons);

 private:
  std::optional<pid_t> find_pid() const;

  std::filesystem::path directory_;
  std::vector<std::string> command_;
};

}  // namespace canopy
