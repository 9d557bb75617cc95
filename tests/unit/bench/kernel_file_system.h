// Executes requests as system calls.
#pragma once

#include <map>
#include <optional>

#include "canopy/types.h"

namespace canopy {

// Changes the root and the working directory of the process, so use it in a child process.
// A handle is the number of an O_PATH descriptor, which also keeps the inode's number from reuse.
class KernelFileSystem {
 public:
  explicit KernelFileSystem(const std::string& root_directory);

  // Runs with the credentials of the request if the process has uid 0. Returns std::nullopt, with
  // no effect, if Linux has no equivalent call or if its versions differ in the result.
  std::optional<Response> execute_request(const Request& request);

 private:
  struct Target {
    std::string path;
    bool follows_symlink = false;
  };

  std::string translate_location(const Location& location) const;
  Target translate_target(const Request& request) const;
  bool is_comparable(const Request& request) const;
  bool has_portable_precedence(const Request& request, int error) const;
  int invoke_system_call(const Request& request, Response& response) const;
  void describe_inode(const Target& target, Attributes& attributes, Handle& handle);
  void complete_response(const Request& request, Target target, Response& response);

  Handle root_handle_;
  std::map<uint64_t, Handle> handles_by_number_;
  std::map<uint64_t, int64_t> assigned_atimes_;  // Hides updates by reads, as noatime would.
  uint64_t root_number_ = 0;
};

}  // namespace canopy
