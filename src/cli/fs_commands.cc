#include "cli/fs_commands.h"

#include <set>
#include <span>

#include "model/key.h"

namespace canopy {
namespace {

constexpr size_t kMaxConcurrentPathCount = 1024;

// At least 1. Other paths may depend on an earlier one, as in `mkdir /a /a/b`.
size_t count_leading_siblings(std::span<const std::string> paths) {
  const auto get_parent = [](std::string_view path) { return path.substr(0, path.rfind('/')); };
  std::set<std::string_view> names;
  for (const std::string& path : paths.first(std::min(paths.size(), kMaxConcurrentPathCount))) {
    const std::string_view name = get_final_name(path);
    if (get_parent(path) != get_parent(paths.front()) || name.empty() || name == "." ||
        name == ".." || !names.insert(name).second) {
      break;
    }
  }
  return std::max<size_t>(names.size(), 1);
}

void add_fs_commands(CLI::App& program, const GlobalOptions& global_options) {
  const FsCommands commands = FsCommands{&program, &global_options, Role::kClient}.add_group(
      "fs", "Read and change the namespace");
  add_fs_read_commands(commands);
  add_fs_query_commands(commands);
  add_fs_write_commands(commands);
  add_fs_xattr_commands(commands.add_group("xattr", "Read and change extended attributes"));
}

const CommandGroup kFsCommands(add_fs_commands);

}  // namespace

void execute_on_paths(ClientSession& session, const std::vector<std::string>& paths,
                      Request request, const ResponseVisitor& visit) {
  request.credentials = session.get_credentials();
  for (std::span<const std::string> remaining = paths; !remaining.empty();) {
    std::vector<Request> requests(count_leading_siblings(remaining), request);
    for (size_t index = 0; index < requests.size(); ++index)
      requests[index].location.path = remaining[index];
    const std::vector<Response> responses =
        session.get_client().execute_requests(std::move(requests));
    for (size_t index = 0; index < responses.size(); ++index)
      visit(remaining[index], responses[index]);
    remaining = remaining.subspan(responses.size());
  }
}

CLI::Option* add_request_flag(CLI::App& command, FsArguments& arguments, const std::string& names,
                              RequestFlag flag, const std::string& description) {
  return command.add_flag_callback(
      names, [&arguments, flag] { arguments.flags |= flag; }, description);
}

}  // namespace canopy
