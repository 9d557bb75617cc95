// What the commands that talk to a cluster share.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "cli/command.h"
#include "cli/monitoring/cluster_sample.h"
#include "cli/report_output.h"
#include "client/blocking_client.h"
#include "client/client_runtime.h"

namespace canopy {

inline constexpr Nanoseconds kClusterMapTimeoutNs = 10 * kSecond;  // For diagnostic commands.

class ClientSession {
 public:
  // Runs `command` in a new session, and converts its failures to a CommandError.
  static void run_command(const GlobalOptions& global_options, Role required_role,
                          const std::function<void(ClientSession&)>& command);

  ClientRuntime& get_runtime() { return runtime_; }
  BlockingClient& get_client() { return client_; }
  const ClientConfiguration& get_configuration() const { return configuration_; }
  const Identity& get_identity() const { return identity_; }
  const Credentials& get_credentials() const { return credentials_; }

  // See take_cluster_sample.
  ClusterSample take_sample(const std::vector<AdminRequest>& requests);

  // Uses the credentials of the process.
  Response execute_request(Request request);
  // Also passes a failure to `report_error`.
  Response execute_and_report(const Request& request);
  // The command goes on to its remaining arguments and then fails. A timeout ends it at once.
  void report_error(std::string_view subject, int error);
  void report_failure(std::string message);

  void show_entry_count(std::string_view verb, size_t entry_count);
  void print_text(std::string_view text);
  void print_line(const std::string& line) { print_text(line + "\n"); }
  void print_json(const ReportJson& value) { print_line(format_json(value)); }

 private:
  ClientSession(const ClientConfiguration& configuration, const TlsContext& tls_context);
  void flush_error();
  void run_with_progress(const std::function<bool()>& is_done, Nanoseconds deadline_ns);

  const ClientConfiguration& configuration_;
  const Identity& identity_;
  ClientRuntime runtime_;
  BlockingClient client_;
  Credentials credentials_;
  ProgressLine progress_;
  std::string last_error_;  // Not printed yet: it becomes the message of the CommandError.
};

// A CLI11 validator: returns an error message, or the empty string. The namespace has no working
// directory.
std::string check_absolute_path(const std::string& path);

// Adds subcommands that run in a ClientSession to one parent command.
template <typename Arguments>
struct SessionCommands {
  CLI::App* add_command(const std::string& name, const std::string& description,
                        void (*run)(ClientSession&, const Arguments&)) const {
    return parent->add_subcommand(name, description)->callback([*this, run] {
      ClientSession::run_command(*global_options, required_role,
                                 [&](ClientSession& session) { run(session, *arguments); });
    });
  }

  // Adds the --json flag as well.
  CLI::App* add_report(const std::string& name, const std::string& description,
                       void (*run)(ClientSession&, const Arguments&)) const {
    CLI::App* command = add_command(name, description, run);
    command->add_flag("--json", arguments->is_json, "Print JSON");
    return command;
  }

  SessionCommands add_group(const std::string& name, const std::string& description) const {
    return {parent->add_subcommand(name, description)->require_subcommand(1), global_options,
            required_role, arguments};
  }

  CLI::App* parent = nullptr;
  const GlobalOptions* global_options = nullptr;
  Role required_role = Role::kAdministrator;
  std::shared_ptr<Arguments> arguments = std::make_shared<Arguments>();
};

}  // namespace canopy
