// canopy fs mkdir | create | mv | ln | rm | rmdir | chmod | chown | truncate.
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <charconv>

#include "bench/tsv_file.h"
#include "cli/fs_commands.h"
#include "client/path.h"
#include "client/tree_walker.h"
#include "model/key.h"

namespace canopy {
namespace {

constexpr uint32_t kDefaultDirectoryMode = 0755;
constexpr uint32_t kDefaultFileMode = 0644;
constexpr int kMaxSymlinkCount = 40;

uint64_t parse_number(std::string_view text, int base, uint64_t maximum,
                      std::string_view expected) {
  uint64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error == std::errc() && end == text.end() && value <= maximum) return value;
  throw CLI::ValidationError(fmt::format("\"{}\" is not {}", escape_text(text), expected));
}

void execute_on_each_path(ClientSession& session, const FsArguments& arguments, Request request) {
  execute_on_paths(session, arguments.paths, std::move(request),
                   [&](const std::string& path, const Response& response) {
                     if (response.error != 0) session.report_error(path, response.error);
                   });
}

// Returns an errno value. An existing directory is not an error.
int make_directory_and_parents(ClientSession& session, const std::string& path, uint32_t mode) {
  const Request mkdir{.operation = Operation::kMkdir, .location = {{}, path}, .mode = mode};
  int error = session.execute_request(mkdir).error;
  const size_t separator = path.rfind('/', path.find_last_not_of('/'));
  if (error == ENOENT && separator != std::string::npos) {
    error = make_directory_and_parents(session, path.substr(0, separator), kDefaultDirectoryMode);
    if (error == 0) error = session.execute_request(mkdir).error;
  }
  if (error != EEXIST) return error;
  const Response existing = session.execute_request(
      {.location = {{}, path}, .flags = kFollowSymlink | kSkipDirectoryTimes});
  if (existing.error != 0 && !is_dangling_symlink_error(existing.error)) return existing.error;
  return S_ISDIR(existing.attributes.mode) ? 0 : EEXIST;
}

void run_mkdir(ClientSession& session, const FsArguments& arguments) {
  const uint32_t mode = arguments.mode.value_or(kDefaultDirectoryMode);
  if (!arguments.creates_parents) {
    return execute_on_each_path(session, arguments, {.operation = Operation::kMkdir, .mode = mode});
  }
  for (const std::string& path : arguments.paths) {
    if (const int error = make_directory_and_parents(session, path, mode))
      session.report_error(path, error);
  }
}

void run_create(ClientSession& session, const FsArguments& arguments) {
  execute_on_each_path(session, arguments,
                       {.operation = Operation::kCreate,
                        .flags = kExclusive,
                        .mode = arguments.mode.value_or(kDefaultFileMode)});
}

void run_mv(ClientSession& session, const FsArguments& arguments) {
  session.execute_and_report(
      {Operation::kRename, {{}, arguments.path}, {{}, arguments.destination}, arguments.flags});
}

void run_ln(ClientSession& session, const FsArguments& arguments) {
  if (!arguments.is_symbolic) {
    const std::string problem = check_absolute_path(arguments.path);
    if (!problem.empty()) throw CommandError(ExitCode::kUsage, "TARGET: " + problem);
  }
  const Location link{{}, arguments.destination};
  session.execute_and_report(
      arguments.is_symbolic
          ? Request{.operation = Operation::kSymlink, .location = link, .value = arguments.path}
          : Request{Operation::kLink, {{}, arguments.path}, link});
}

// Like rm(1), refuses to empty a directory that rmdir(2) could not remove by this path.
bool is_removable_path(const std::string& path) {
  const std::string_view name = get_final_name(trim_trailing_slashes(path));
  return !name.empty() && name != "." && name != "..";
}

// The path of the directory `path` without ".." and symlinks, which may lead through its own
// entries. Returns `path` if it has none, or if a lookup fails.
std::string resolve_directory_path(ClientSession& session, const std::string& path) {
  std::vector<std::string> pending_names;  // The next one is the last.
  const auto push_names = [&](const std::string& text) {
    const std::vector<std::string> names =
        absl::StrSplit(normalize_path(text), '/', absl::SkipEmpty());
    pending_names.insert(pending_names.end(), names.rbegin(), names.rend());
  };
  push_names(path);
  std::string resolved;  // Empty for the root.
  for (int symlink_count = 0; !pending_names.empty();) {
    const std::string name = std::move(pending_names.back());
    pending_names.pop_back();
    if (name == "..") {
      if (!resolved.empty()) resolved.resize(resolved.rfind('/'));
      continue;
    }
    const std::string child = join_path(resolved, name);
    if (child.size() >= kMaxPathSize) break;
    if (pending_names.empty()) return child == normalize_path(path) ? path : child;
    const Response target = session.execute_request({Operation::kReadlink, {{}, child}});
    if (target.error == EINVAL) {
      resolved = child;
      continue;
    }
    if (target.error == kOutcomeUnknown) session.report_error(path, target.error);
    if (target.error != 0 || ++symlink_count > kMaxSymlinkCount) break;
    if (target.value.starts_with('/')) resolved.clear();
    push_names(target.value);
  }
  return path;
}

void run_rm(ClientSession& session, const FsArguments& arguments) {
  size_t entry_count = 0;
  const TreeObserver observer{
      [&](const std::string&, uint32_t) { session.show_entry_count("removing", ++entry_count); },
      [&](const std::string& path, int error) {
        if (error != ENOENT || !arguments.is_forced) session.report_error(path, error);
      }};
  const auto handle_response = [&](const std::string& path, const Response& response) {
    if (response.error == 0) return;
    if (response.error != EISDIR || !arguments.is_recursive) {
      observer.on_error(path, response.error);
    } else if (is_removable_path(path)) {
      remove_tree(session.get_client(), session.get_credentials(),
                  resolve_directory_path(session, path), observer);
    } else {
      session.report_failure(escape_text(path) + R"(: refusing to remove "/", "." or "..")");
    }
  };
  execute_on_paths(session, arguments.paths, {Operation::kUnlink}, handle_response);
}

void run_rmdir(ClientSession& session, const FsArguments& arguments) {
  execute_on_each_path(session, arguments, {.operation = Operation::kRmdir});
}

void run_chmod(ClientSession& session, const FsArguments& arguments) {
  execute_on_each_path(session, arguments,
                       {.operation = Operation::kSetattr,
                        .flags = kFollowSymlink | kSetMode,
                        .mode = *arguments.mode});
}

void run_chown(ClientSession& session, const FsArguments& arguments) {
  const uint32_t flags = (arguments.uid ? kSetUid : 0U) | (arguments.gid ? kSetGid : 0U);
  execute_on_each_path(session, arguments,
                       {.operation = Operation::kSetattr,
                        .flags = kFollowSymlink | flags,
                        .uid = arguments.uid.value_or(0),
                        .gid = arguments.gid.value_or(0)});
}

void run_truncate(ClientSession& session, const FsArguments& arguments) {
  execute_on_each_path(session, arguments,
                       {.operation = Operation::kSetattr,
                        .flags = kFollowSymlink | kSetSize,
                        .size = arguments.size});
}

void parse_mode(FsArguments& arguments, std::string_view text) {
  arguments.mode = parse_number(text, 8, ALLPERMS, "an octal mode from 0 to 7777");
}

void parse_owner(FsArguments& arguments, std::string_view text) {
  constexpr uint32_t kMaxId = UINT32_MAX - 1;
  const size_t colon = text.find(':');
  if (colon != 0) arguments.uid = parse_number(text.substr(0, colon), 10, kMaxId, "a numeric UID");
  if (colon == std::string_view::npos) return;
  arguments.gid = parse_number(text.substr(colon + 1), 10, kMaxId, "a numeric GID");
}

void parse_size(FsArguments& arguments, std::string_view text) {
  arguments.size = parse_number(text, 10, INT64_MAX, "a size in bytes below 2^63");
}

CLI::Option* add_parsed_option(CLI::App& command, FsArguments& arguments, const std::string& names,
                               void (*parse)(FsArguments&, std::string_view),
                               const std::string& description) {
  return command.add_option_function<std::string>(
      names, std::bind_front(parse, std::ref(arguments)), description);
}

void add_entry_commands(const FsCommands& commands, FsArguments& arguments) {
  CLI::App* mkdir = commands.add_command("mkdir", "Create directories", run_mkdir);
  mkdir->add_option("PATH", arguments.paths)->check(check_absolute_path)->required();
  mkdir->add_flag("-p,--parents", arguments.creates_parents,
                  "Create missing parents, and accept an existing directory");
  add_parsed_option(*mkdir, arguments, "-m,--mode", parse_mode, "Octal mode; default: 755");

  CLI::App* create = commands.add_command("create", "Create files that do not exist", run_create);
  create->add_option("PATH", arguments.paths)->check(check_absolute_path)->required();
  add_parsed_option(*create, arguments, "-m,--mode", parse_mode, "Octal mode; default: 644");

  CLI::App* mv = commands.add_command("mv", "Rename atomically, as rename(2) does", run_mv);
  mv->add_option("SOURCE", arguments.path)->check(check_absolute_path)->required();
  mv->add_option("DESTINATION", arguments.destination, "The new path")
      ->check(check_absolute_path)
      ->required();
  add_request_flag(*mv, arguments, "-n,--no-replace", kNoReplace, "Fail if DESTINATION exists");
  add_request_flag(*mv, arguments, "--exchange", kExchange, "Swap two existing paths")
      ->excludes("--no-replace");

  CLI::App* ln = commands.add_command("ln", "Create a hard link or a symlink", run_ln);
  ln->add_option("TARGET", arguments.path)->required();
  ln->add_option("LINK", arguments.destination, "The new path")
      ->check(check_absolute_path)
      ->required();
  ln->add_flag("-s,--symbolic", arguments.is_symbolic, "Create a symlink");

  CLI::App* rm = commands.add_command("rm", "Remove files", run_rm);
  rm->add_option("PATH", arguments.paths)->check(check_absolute_path)->required();
  rm->add_flag("-r,-R,--recursive", arguments.is_recursive,
               "Remove directories with their contents");
  rm->add_flag("-f,--force", arguments.is_forced, "Ignore paths that do not exist");

  CLI::App* rmdir = commands.add_command("rmdir", "Remove empty directories", run_rmdir);
  rmdir->add_option("PATH", arguments.paths)->check(check_absolute_path)->required();
}

void add_attribute_commands(const FsCommands& commands, FsArguments& arguments) {
  CLI::App* chmod = commands.add_command("chmod", "Change permissions", run_chmod);
  add_parsed_option(*chmod, arguments, "MODE", parse_mode, "Octal")->required();
  CLI::App* chown = commands.add_command("chown", "Change the owner or the group", run_chown);
  add_parsed_option(*chown, arguments, "OWNER", parse_owner, "UID, UID:GID or :GID")->required();
  CLI::App* truncate = commands.add_command("truncate", "Set the size of files", run_truncate);
  add_parsed_option(*truncate, arguments, "-s,--size", parse_size, "In bytes")->required();
  for (CLI::App* command : {chmod, chown, truncate}) {
    command->add_option("PATH", arguments.paths)->check(check_absolute_path)->required();
  }
}

}  // namespace

void add_fs_write_commands(const FsCommands& commands) {
  add_entry_commands(commands, *commands.arguments);
  add_attribute_commands(commands, *commands.arguments);
}

}  // namespace canopy
