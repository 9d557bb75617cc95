// canopy fs xattr list | get | set | remove.
#include <absl/strings/str_split.h>

#include "cli/fs_commands.h"

namespace canopy {
namespace {

Response execute_xattr_request(ClientSession& session, const FsArguments& arguments,
                               Operation operation) {
  return session.execute_and_report({.operation = operation,
                                     .location = {{}, arguments.path},
                                     .flags = kFollowSymlink | arguments.flags,
                                     .name = arguments.name,
                                     .value = arguments.value});
}

void run_list(ClientSession& session, const FsArguments& arguments) {
  const Response response = execute_xattr_request(session, arguments, Operation::kListXattr);
  if (response.error != 0) return;
  const std::vector<std::string> names = absl::StrSplit(response.value, '\0', absl::SkipEmpty());
  ReportJson xattrs = ReportJson::array();
  for (const std::string& name : names) {
    set_bytes_field(xattrs.emplace_back(), "name", name);
    if (!arguments.is_json) session.print_line(format_name(name));
  }
  if (arguments.is_json) session.print_json(xattrs);
}

void run_get(ClientSession& session, const FsArguments& arguments) {
  const Response response = execute_xattr_request(session, arguments, Operation::kGetXattr);
  if (response.error != 0) return;
  ReportJson xattr;
  set_bytes_field(xattr, "name", arguments.name);
  set_bytes_field(xattr, "value", response.value);
  session.print_line(arguments.is_json ? format_json(xattr) : format_name(response.value));
}

void run_set(ClientSession& session, const FsArguments& arguments) {
  execute_xattr_request(session, arguments, Operation::kSetXattr);
}

void run_remove(ClientSession& session, const FsArguments& arguments) {
  execute_xattr_request(session, arguments, Operation::kRemoveXattr);
}

}  // namespace

void add_fs_xattr_commands(const FsCommands& commands) {
  FsArguments& arguments = *commands.arguments;
  CLI::App* list = commands.add_report("list", "List the names", run_list);
  CLI::App* get = commands.add_report("get", "Show a value", run_get);
  CLI::App* set = commands.add_command("set", "Set a value", run_set);
  CLI::App* remove = commands.add_command("remove", "Remove an attribute", run_remove);
  for (CLI::App* command : {list, get, set, remove}) {
    command->add_option("PATH", arguments.path)->check(check_absolute_path)->required();
    if (command != list)
      command->add_option("NAME", arguments.name, "Such as user.md5")->required();
  }
  set->add_option("VALUE", arguments.value)->required();
  add_request_flag(*set, arguments, "--create", kExclusive, "Fail if NAME exists");
  add_request_flag(*set, arguments, "--replace", kMustExist, "Fail unless NAME exists")
      ->excludes("--create");
}

}  // namespace canopy
