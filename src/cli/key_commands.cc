// canopy key issue, list and revoke.
#include <absl/algorithm/container.h>
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <map>

#include "bench/tsv_file.h"
#include "cli/client_session.h"
#include "cli/cluster/configuration_text.h"
#include "client/admin/server_lifecycle.h"
#include "client/admin/subtree_ranges.h"
#include "io/certificates.h"
#include "io/files.h"
#include "replication/membership.h"

namespace canopy {
namespace {

constexpr size_t kMaxKeyNameSize = 64;  // The limit of an X.509 common name.
constexpr Nanoseconds kConfirmationTimeoutNs = 10 * kSecond;

struct KeyArguments {
  bool is_json = false;
  std::string name;
  std::string key_directory;
  std::string output_directory;
  std::string role = "client";
  std::string subtree;
  int validity_days = 3650;

  std::filesystem::path get_certificate_file() const {
    return get_key_files(key_directory, name).certificate_file;
  }
};

std::string check_key_name(const std::string& name) {
  const auto is_allowed = [](char character) {
    return absl::ascii_isalnum(character) || character == '.' || character == '-' ||
           character == '_';
  };
  const bool is_valid =
      !name.empty() && name.size() <= kMaxKeyNameSize && absl::c_all_of(name, is_allowed);
  return is_valid
             ? ""
             : fmt::format("expected 1 to {} letters, digits, '.', '-' or '_'", kMaxKeyNameSize);
}

void check_key_directory(const ClientSession& session, const KeyArguments& arguments) {
  const std::filesystem::path ca_file = get_key_files(arguments.key_directory, "ca").ca_file;
  if (read_cluster_id(ca_file) == session.get_identity().cluster_id) return;
  throw ConfigurationError(ca_file.string() + " belongs to another cluster than --config");
}

Handle resolve_subtree(ClientSession& session, const std::string& path) {
  // The trailing slash follows a symlink, and requires a directory.
  return session.execute_and_report({.location = {{}, path + "/"}, .flags = kSkipDirectoryTimes})
      .handle;
}

// Indexed by server, and empty for a drained one.
std::vector<std::string> list_server_addresses(const ClusterMap& map) {
  std::vector<std::string> addresses;
  addresses.reserve(map.servers.size());
  for (ServerId server = 0; server < map.servers.size(); ++server) {
    addresses.push_back(has_finished_drain(map, server) ? "" : map.servers[server].address);
  }
  return addresses;
}

void run_issue_command(ClientSession& session, const KeyArguments& arguments) {
  check_key_directory(session, arguments);
  // Otherwise two commands could issue one name, of which `revoke` would find only one key.
  const FileDescriptor lock = open_file(arguments.key_directory, O_RDONLY | O_DIRECTORY);
  check_system_call(flock(lock.get(), LOCK_EX), "cannot lock the directory of --keys");
  const std::filesystem::path output = arguments.output_directory;
  if (exists(arguments.get_certificate_file())) {
    throw std::runtime_error(
        fmt::format("a key named {} exists; choose another name", arguments.name));
  }
  if (output.empty() || (exists(output) && !is_empty(output))) {
    throw CommandError(ExitCode::kUsage, "--output: expected a new or empty directory");
  }
  Identity identity{.role = arguments.role == "client" ? Role::kClient : Role::kAdministrator};
  if (!arguments.subtree.empty()) {
    if (identity.role != Role::kClient) {
      throw CommandError(ExitCode::kUsage, "--subtree: only a client key can be confined");
    }
    identity.root = resolve_subtree(session, arguments.subtree);
    if (identity.root.empty()) return;  // The session has recorded the error.
    require_live_directory(arguments.subtree, identity.root);
    identity.root_path = absl::CHexEscape(arguments.subtree);
  }

  const ClientConfiguration& configuration = session.get_configuration();
  session.get_runtime().wait_for_cluster_map(kClusterMapTimeoutNs);
  const std::vector<std::string> servers =
      list_server_addresses(session.get_client().wait_for_cluster_map());
  create_directories(output);
  permissions(output, std::filesystem::perms::owner_all);
  issue_cluster_key(arguments.key_directory, output, arguments.name, identity,
                    arguments.validity_days);
  const TlsFiles files = get_key_files(output, arguments.name);
  write_private_file(files.ca_file, read_small_file(configuration.tls.ca_file));
  write_private_file(output / "client.toml",
                     format_address_array("controllers", configuration.controllers) +
                         format_address_array("servers", servers) +
                         format_tls_table("tls", ".", arguments.name));
  session.print_line(fmt::format("issued key {}; use it with --config {}", arguments.name,
                                 (output / "client.toml").string()));
}

void run_list_command(ClientSession& session, const KeyArguments& arguments) {
  check_key_directory(session, arguments);
  std::map<std::string, CertificateSummary> keys;
  for (const auto& entry : std::filesystem::directory_iterator(arguments.key_directory)) {
    if (entry.path().extension() != ".crt" || entry.path().stem() == "ca") continue;
    keys[escape_text(entry.path().stem().string())] = read_certificate_summary(entry.path());
  }
  const std::vector<uint64_t>& revoked_ids =
      session.get_client().wait_for_cluster_map().revoked_key_ids;
  constexpr const char* kRowFormat = "{:<20} {:<17} {:<14} {:<11} {:<8} {}\n";
  std::string table =
      fmt::format(kRowFormat, "NAME", "ID", "ROLE", "EXPIRES", "REVOKED", "SUBTREE");
  ReportJson rows = ReportJson::array();
  for (const auto& [name, key] : keys) {
    const std::string id = fmt::format("{:016x}", key.identity.key_id);
    const std::string_view role = get_role_name(key.identity.role);
    const bool is_revoked = absl::c_binary_search(revoked_ids, key.identity.key_id);
    const std::string subtree =
        key.identity.root.empty() ? "/" : escape_text(key.identity.root_path);
    table += fmt::format(kRowFormat, name, id, role, key.expiry_date, is_revoked ? "yes" : "no",
                         subtree);
    rows.push_back({{"name", name},
                    {"id", id},
                    {"role", role},
                    {"expiry_date", key.expiry_date},
                    {"is_revoked", is_revoked},
                    {"subtree", subtree}});
  }
  arguments.is_json ? session.print_json(rows) : session.print_text(table);
}

// Returns the servers that have not confirmed the revocation when the timeout ends.
std::vector<ServerId> wait_for_revocation(BlockingClient& client, uint64_t key_id) {
  const ClusterMap& map = client.wait_for_cluster_map();
  const Nanoseconds start_ns = client.get_monotonic_ns();
  while (true) {
    const uint64_t version =
        absl::c_binary_search(map.revoked_key_ids, key_id) ? map.version : UINT64_MAX;
    const auto statuses = client.fetch_server_statuses(kSecond);
    std::vector<ServerId> unconfirmed;
    for (ServerId server = 0; server < statuses.size(); ++server) {
      const bool is_confirmed = statuses[server] ? statuses[server]->map_version >= version &&
                                                       !statuses[server]->has_unsaved_revocations
                                                 : has_finished_drain(map, server);
      if (!is_confirmed) unconfirmed.push_back(server);
    }
    if (unconfirmed.empty() || client.get_monotonic_ns() - start_ns > kConfirmationTimeoutNs) {
      return unconfirmed;
    }
    client.wait_poll_interval(start_ns);
  }
}

void run_revoke_command(ClientSession& session, const KeyArguments& arguments) {
  check_key_directory(session, arguments);
  const Identity key = read_certificate_summary(arguments.get_certificate_file()).identity;
  if (key.cluster_id != session.get_identity().cluster_id) {
    throw ConfigurationError(arguments.get_certificate_file().string() +
                             " belongs to another cluster than --config");
  }
  if (key.role == Role::kServer) throw std::runtime_error("a server key cannot be revoked");
  if (key.key_id == session.get_identity().key_id) {
    throw std::runtime_error("a key cannot revoke itself; use another administrator key");
  }
  call_controller(session.get_client(), RevokeKey{key.key_id});
  const std::vector<ServerId> unconfirmed = wait_for_revocation(session.get_client(), key.key_id);
  if (unconfirmed.empty()) return session.print_line("revoked key " + arguments.name);
  throw UnavailableError(
      fmt::format("the revocation is saved, but server {} has not confirmed it; a server applies "
                  "it as soon as it reaches a controller, and confirms it once its disk has it",
                  fmt::join(unconfirmed, ", ")));
}

void add_key_commands(CLI::App& program, const GlobalOptions& global_options) {
  const auto group = SessionCommands<KeyArguments>{&program, &global_options}.add_group(
      "key", "Manage client and administrator keys");
  KeyArguments& arguments = *group.arguments;
  CLI::App* issue =
      group.add_command("issue", "Write a new key and its client.toml", run_issue_command);
  CLI::App* list = group.add_report("list", "List the issued keys", run_list_command);
  CLI::App* revoke = group.add_command(
      "revoke", "Revoke a key permanently, and close its connections", run_revoke_command);
  for (CLI::App* command : {issue, revoke}) {
    command->add_option("NAME", arguments.name, "Name of the key")
        ->required()
        ->check(check_key_name);
  }
  for (CLI::App* command : {issue, list, revoke}) {
    command->add_option("--keys", arguments.key_directory, "The cluster's key directory")
        ->required()
        ->check(CLI::ExistingDirectory);
  }
  issue->add_option("--output", arguments.output_directory, "New directory for the key's files")
      ->required();
  issue->add_option("--role", arguments.role, "Rights of the key")
      ->check(CLI::IsMember({"client", "administrator"}))
      ->capture_default_str();
  issue->add_option("--subtree", arguments.subtree, "Confine the key to this directory")
      ->check(check_absolute_path);
  issue->add_option("--days", arguments.validity_days, "Days until the key expires")
      ->check(CLI::Range(1, 7300))
      ->capture_default_str();
}

const CommandGroup kKeyCommands(add_key_commands);

}  // namespace
}  // namespace canopy
