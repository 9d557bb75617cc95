// The `canopy fs` commands.
#pragma once

#include <cerrno>
#include <optional>
#include <string>
#include <vector>

#include "cli/client_session.h"

namespace canopy {

// Each command sets the fields that it has options for.
struct FsArguments {
  std::vector<std::string> paths;
  std::string path;
  std::string destination;
  std::string name;
  std::string value;
  std::optional<uint32_t> mode;
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  uint64_t size = 0;
  uint32_t flags = 0;  // RequestFlag bits.
  bool creates_parents = false;
  bool is_symbolic = false;
  bool is_recursive = false;
  bool is_forced = false;
  bool is_long = false;
  bool is_json = false;
};

using FsCommands = SessionCommands<FsArguments>;

// Adds an option that sets `flag` in `arguments.flags`.
CLI::Option* add_request_flag(CLI::App& command, FsArguments& arguments, const std::string& names,
                              RequestFlag flag, const std::string& description);

using ResponseVisitor = std::function<void(const std::string& path, const Response& response)>;

// Executes `request` on each of `paths`, and visits the responses in order. Consecutive paths with
// distinct names in one directory run concurrently.
void execute_on_paths(ClientSession& session, const std::vector<std::string>& paths,
                      Request request, const ResponseVisitor& visit);

// Whether `error`, from a stat that follows a symlink, proves that the symlink has no target.
inline bool is_dangling_symlink_error(int error) {
  return error == ENOENT || error == ENOTDIR || error == ELOOP;
}

void add_fs_read_commands(const FsCommands& commands);
void add_fs_query_commands(const FsCommands& commands);
void add_fs_write_commands(const FsCommands& commands);
void add_fs_xattr_commands(const FsCommands& commands);

}  // namespace canopy
