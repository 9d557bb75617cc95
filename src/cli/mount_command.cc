// canopy mount.
#include <absl/strings/match.h>
#include <fcntl.h>
#include <spdlog/sinks/syslog_sink.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include "cli/command.h"
#include "cli/decimal_options.h"
#include "cli/mount_flags.h"
#include "cli/prefaulted_heap.h"
#include "client/blocking_client.h"
#include "fuse/mount.h"
#include "fuse/mount_point.h"
#include "io/cpu_affinity.h"
#include "io/files.h"
#include "io/tls_context.h"
#include "model/mount_messages.h"

namespace canopy {
namespace {

struct MountArguments {
  GlobalOptions global_options;
  std::string mount_point;
  std::string data_directory;
  std::string subtree = "/";
  uint32_t session_timeout_s = kDefaultSessionTimeoutMs / 1000;
  // MountOptions explains the next four.
  uint32_t cache_timeout_s = 0;
  std::string polling = "on";
  std::string unknown_storage = "refuse";
  bool records_accesses = false;
  bool is_foreground = false;
  std::vector<std::string> mount_options;
};

// Accepts only the value that selects the current behavior. CLI11's own errors would omit the name
// of a hidden option, so the callback checks the value, also a missing one.
void add_removed_option(CLI::App& command, const std::string& name, const char* accepted_value,
                        const char* cause) {
  const auto check_value = [=](const std::string& value) {
    if (value != accepted_value)
      throw CLI::ValidationError(name, fmt::format("{}; remove this option", cause));
  };
  command.add_option_function<std::string>(name, check_value)
      ->expected(0, 1)
      ->take_last()
      ->group("");
}

// The options that an fstab entry can give as -o NAME=VALUE.
void add_value_options(CLI::App& command, MountArguments& arguments) {
  command
      .add_option("--data-directory", arguments.data_directory,
                  "Directory for file contents, on storage that all mounts share (required)")
      ->check(CLI::ExistingDirectory);
  command
      .add_option("--session-timeout", arguments.session_timeout_s,
                  "Seconds without contact until this mount loses its locks")
      ->check(CLI::Range(1, 3600))
      ->capture_default_str();
  command
      .add_option("--cache-seconds", arguments.cache_timeout_s,
                  "Seconds for which names and attributes may be outdated, as on NFS")
      ->check(CLI::Range(0, 3600))
      ->capture_default_str();
  add_removed_option(command, "--passthrough", "off", "release 0.4 has no passthrough");
  command
      .add_option("--polling", arguments.polling,
                  "While calls are frequent, spend CPU time on busy polling to shorten them")
      ->check(CLI::IsMember({"on", "off"}))
      ->capture_default_str();
  command
      .add_option(
          "--unknown-storage", arguments.unknown_storage,
          "Whether to trust the locks and cache of a data directory on an unknown file system")
      ->check(CLI::IsMember({"refuse", "trust"}))
      ->capture_default_str();
  command.add_option("--subtree", arguments.subtree, "Directory of the cluster to mount")
      ->check([](const std::string& path) {
        return path.starts_with('/') ? "" : "expected an absolute path";
      })
      ->capture_default_str();
}

// Applies the -o options that are Canopy's, and returns the others.
std::vector<std::string> apply_mount_options(MountArguments& arguments) {
  CLI::App parser;
  add_value_options(parser, arguments);
  parser.add_option("--config", arguments.global_options.config_option);
  std::vector<std::string> own_options;
  std::vector<std::string> fuse_options;
  for (const std::string& option : arguments.mount_options) {
    if (option == "acl=full") continue;  // The default of release 0.3.
    if (parser.get_option_no_throw("--" + option.substr(0, option.find('='))) != nullptr) {
      own_options.push_back("--" + option);
    } else {
      fuse_options.push_back(option);
    }
  }
  make_integer_options_decimal(parser);
  parser.parse(own_options);
  return fuse_options;
}

// The values of the options that are Canopy's. A remount cannot change them.
std::map<std::string, std::string> list_settings(const MountArguments& arguments) {
  return {{"atime", arguments.records_accesses ? "relatime" : "noatime"},
          {"cache-seconds", std::to_string(arguments.cache_timeout_s)},
          {"config", arguments.global_options.config_option},
          {"data-directory", arguments.data_directory},
          {"polling", arguments.polling},
          {"session-timeout", std::to_string(arguments.session_timeout_s)},
          {"subtree", arguments.subtree},
          {"unknown-storage", arguments.unknown_storage}};
}

std::string format_settings(const MountArguments& arguments, uint64_t cluster_id) {
  std::string text = fmt::format("cluster-id={:016x}\n", cluster_id);
  for (const auto& [name, value] : list_settings(arguments))
    text += fmt::format("{}={}\n", name, value);
  return text;
}

// mount(8) repeats the options of the fstab entry, so only a changed one is an error.
void remount(const std::filesystem::path& mount_point, const MountArguments& arguments,
             const MountFlags& flags) {
  const std::string current_settings = "\n" + fuse::read_mount_settings(mount_point);
  const auto defaults = list_settings({});
  for (const auto& [name, value] : list_settings(arguments)) {
    const std::string setting = fmt::format("{}={}", name, value);
    const bool is_given = value != defaults.at(name) ||
                          (name == "atime" && flags.records_accesses) ||
                          std::ranges::count(arguments.mount_options, setting) > 0;
    if (is_given && !absl::StrContains(current_settings, "\n" + setting + "\n")) {
      throw ConfigurationError(
          fmt::format("a remount cannot change {} to {}; unmount and mount again", name, value));
    }
  }
  // Without an atime flag, the kernel keeps the current one.
  check_system_call(
      mount(nullptr, mount_point.c_str(), nullptr, MS_REMOUNT | flags.kernel_flags, nullptr),
      "cannot remount " + mount_point.native());
}

// Returns only in a child process. The parent exits with 0 once the child writes to the returned
// pipe, or else with the child's exit code.
FileDescriptor fork_daemon() {
  std::array<int, 2> ends{};
  check_system_call(pipe2(ends.data(), O_CLOEXEC), "pipe2");
  const FileDescriptor read_end(ends[0]);
  FileDescriptor write_end(ends[1]);
  const pid_t child = check_system_call(fork(), "fork");
  if (child == 0) return write_end;
  write_end = {};
  if (char byte = 0; read(read_end.get(), &byte, 1) == 1) _exit(0);
  int status = 0;
  check_system_call(waitpid(child, &status, 0), "waitpid");
  _exit(WIFEXITED(status) ? WEXITSTATUS(status) : static_cast<int>(ExitCode::kFailure));
}

void detach_daemon(const FileDescriptor& parent_pipe) {
  spdlog::set_default_logger(spdlog::syslog_logger_mt("mount", "canopy", LOG_PID, LOG_DAEMON));
  check_system_call(setsid(), "setsid");
  std::filesystem::current_path("/");
  const FileDescriptor null_device = open_file("/dev/null", O_RDWR);
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO})
    check_system_call(dup2(null_device.get(), stream), "dup2");
  check_system_call(write(parent_pipe.get(), "", 1), "write");
}

void run_mount_command(MountArguments arguments) {
  MountFlags flags = parse_mount_flags(apply_mount_options(arguments));
  const std::filesystem::path mount_point = fuse::resolve_mount_point(arguments.mount_point);
  arguments.records_accesses = flags.records_accesses.value_or(false);
  if (flags.is_remount) return remount(mount_point, arguments, flags);
  if (arguments.data_directory.empty()) throw CLI::RequiredError("--data-directory");
  const auto configuration =
      load_client_configuration(arguments.global_options.get_configuration_file());
  const Identity identity = TlsContext(configuration.tls).get_identity();
  if (!identity.root.empty()) {
    throw ConfigurationError(
        "a key that is confined to a subtree cannot mount; use an unconfined key with --subtree");
  }
  fuse::check_mount_point_is_free(mount_point);
  const fuse::MountOptions options{mount_point,
                                   arguments.data_directory,
                                   arguments.session_timeout_s * kSecond,
                                   std::move(flags.fuse_options),
                                   format_settings(arguments, identity.cluster_id),
                                   arguments.subtree,
                                   arguments.polling == "on" && get_core_count() > 1,
                                   arguments.unknown_storage == "trust",
                                   arguments.records_accesses,
                                   arguments.cache_timeout_s * kSecond};
  const FileDescriptor parent_pipe = arguments.is_foreground ? FileDescriptor() : fork_daemon();
  enable_idle_heap_release();
  try {
    fuse::run_mount(configuration, options, [&] {
      if (parent_pipe.is_open()) detach_daemon(parent_pipe);
      spdlog::info("mounted on {}", options.mount_point.native());
    });
  } catch (const UnavailableError& error) {
    throw CommandError(ExitCode::kUnavailable, error.what());
  }
}

void add_mount_command(CLI::App& program, const GlobalOptions& global_options) {
  const auto arguments = std::make_shared<MountArguments>();
  CLI::App* command = program.add_subcommand("mount", "Mount the cluster as a file system");
  command->add_option("MOUNT_POINT", arguments->mount_point)->required();
  add_value_options(*command, *arguments);
  add_removed_option(*command, "--acl", "full", "ACLs always apply in full");
  command->add_flag("--foreground", arguments->is_foreground,
                    "Keep running until the unmount, and log to stderr instead of syslog");
  command->add_option("-o", arguments->mount_options, "Mount options, as in fstab")
      ->delimiter(',')
      ->allow_extra_args(false);
  command->callback([arguments, &global_options] {
    arguments->global_options = global_options;
    run_mount_command(*arguments);
  });
}

const CommandGroup kMountCommand(add_mount_command);

}  // namespace
}  // namespace canopy
