#include "cli/cluster/init_command.h"

#include <fmt/format.h>

#include <set>

#include "cli/cluster/configuration_text.h"
#include "cli/cluster/ports.h"
#include "cli/cluster/private_etcd.h"
#include "cli/command.h"
#include "cli/monitoring/dashboard_token.h"
#include "io/address.h"
#include "io/certificates.h"
#include "io/etcd_store.h"
#include "io/files.h"

namespace canopy {
namespace {

using Path = std::filesystem::path;

struct InitOptions {
  Path directory;
  std::vector<std::string> servers;  // "ADDRESS" or "ADDRESS=DOMAIN".
  std::vector<std::string> controllers;
  EtcdConfiguration etcd;
  // Also writes the configuration of an etcd. It is off because that is another service to operate.
  // Turn it on if the site has none. See journal/control-plane-faults.md.
  bool has_dedicated_etcd = false;
  uint16_t metrics_port_offset = 0;  // 0: no metrics. See ServerConfiguration::metrics_address.
  uint16_t dashboard_port = 0;       // 0: no dashboard. See ControllerConfiguration::dashboard.
  std::string data_root = "/var/lib/canopy";
};

[[noreturn]] void reject_option(std::string_view option, const std::string& problem) {
  throw CommandError(ExitCode::kUsage, fmt::format("{}: {}", option, problem));
}

std::vector<std::string> list_server_addresses(const InitOptions& options) {
  std::vector<std::string> addresses = options.servers;
  for (std::string& address : addresses) address = address.substr(0, address.find('='));
  return addresses;
}

std::string get_failure_domain(const std::string& server) {
  const size_t separator = server.find('=');
  return separator == std::string::npos ? parse_address(server).host : server.substr(separator + 1);
}

std::string add_to_port(const std::string& address, int offset) {
  return fmt::format("{}:{}", address.substr(0, address.rfind(':')),
                     parse_address(address).port + offset);
}

// Empty without metrics.
std::string get_metrics_address(const InitOptions& options, const std::string& address) {
  return options.metrics_port_offset == 0 ? "" : add_to_port(address, options.metrics_port_offset);
}

std::vector<std::string> list_metrics_addresses(const InitOptions& options) {
  if (options.metrics_port_offset == 0) return {};
  std::vector<std::string> addresses = list_server_addresses(options);
  addresses.insert(addresses.end(), options.controllers.begin(), options.controllers.end());
  for (std::string& address : addresses) address = get_metrics_address(options, address);
  return addresses;
}

// The peer port of a member follows its client port.
std::vector<EtcdMember> list_etcd_members(const InitOptions& options) {
  std::vector<EtcdMember> members;
  for (const std::string& endpoint : options.etcd.endpoints) {
    members.push_back({fmt::format("etcd-{}", members.size()), endpoint, add_to_port(endpoint, 1)});
  }
  return members;
}

void check_addresses(const InitOptions& options) {
  std::set<std::string> used_addresses;
  const auto check_address = [&](std::string_view option, const std::string& address) {
    try {
      const auto [host, port] = parse_address(address);
      if (host == "0.0.0.0" || host == "::" || port == 0) {
        reject_option(option, fmt::format("peers cannot connect to the wildcard {}", address));
      }
    } catch (const std::invalid_argument& error) {
      reject_option(option, error.what());
    }
    if (!used_addresses.insert(address).second) reject_option(option, address + " is used twice");
  };
  for (const auto& address : list_server_addresses(options)) check_address("--servers", address);
  for (const auto& address : options.controllers) check_address("--controllers", address);
  for (const auto& address : options.etcd.endpoints) check_address("--etcd", address);
  for (const auto& address : list_metrics_addresses(options)) {
    check_address("--metrics-port-offset", address);
  }
  if (!options.has_dedicated_etcd) return;
  for (const EtcdMember& member : list_etcd_members(options)) {
    check_address("--etcd (peer port)", member.peer_address);
  }
}

void check_options(const InitOptions& options) {
  if (options.servers.size() < kMinServerCount || options.servers.size() > kMaxServerCount) {
    reject_option("--servers", fmt::format("expected {} to {} servers, found {}", kMinServerCount,
                                           kMaxServerCount, options.servers.size()));
  }
  check_addresses(options);
  for (const std::string& server : options.servers) {
    const std::string domain = get_failure_domain(server);
    const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
    if (domain.empty() || domain.size() > kMaxHostSize ||
        !std::all_of(domain.begin(), domain.end(), is_printable)) {
      reject_option(
          "--servers",
          fmt::format("{:?}: expected a failure domain of 1 to {} printable ASCII characters",
                      server, kMaxHostSize));
    }
  }
  if (options.has_dedicated_etcd == !options.etcd.tls.ca_file.empty()) {
    reject_option("--etcd", "pass --etcd-ca, --etcd-cert and --etcd-key, or else --dedicated-etcd");
  }
  if (exists(options.directory) && !is_empty(options.directory)) {
    reject_option(options.directory.string(), "the directory is not empty");
  }
}

void check_etcd_access(const EtcdConfiguration& etcd) {
  for (const std::string& endpoint : etcd.endpoints) {
    if (const std::optional<std::string> failure = probe_etcd_endpoint(endpoint, etcd.tls)) {
      throw CommandError(ExitCode::kUnavailable,
                         fmt::format("cannot read from etcd at {}: {}", endpoint, *failure));
    }
  }
}

void copy_key(const TlsFiles& source, const Path& directory, std::string_view name) {
  const TlsFiles destination = get_key_files(directory, name);
  for (const auto file : {&TlsFiles::ca_file, &TlsFiles::certificate_file, &TlsFiles::key_file}) {
    write_configuration_file(destination.*file, read_small_file(source.*file));
  }
}

// Writes `file` with `settings`, and the key of `role` beside it.
void write_bundle(const InitOptions& options, const Path& file, Role role,
                  const std::string& settings) {
  const std::string_view key_name = get_role_name(role);
  write_configuration_file(options.directory / file,
                           format_address_array("controllers", options.controllers) + settings +
                               format_tls_table("tls", "keys", key_name));
  copy_key(get_key_files(options.directory / "keys", key_name),
           options.directory / file.parent_path() / "keys", key_name);
}

void write_server_and_client_bundles(const InitOptions& options) {
  const std::vector<std::string> addresses = list_server_addresses(options);
  for (ServerId server = 0; server < addresses.size(); ++server) {
    const Path name = fmt::format("server-{}", server);
    write_bundle(
        options, name / "server.toml", Role::kServer,
        fmt::format("id = {}\naddress = {:?}\nfailure_domain = {:?}\ndata_directory = {:?}\n",
                    server, addresses[server], get_failure_domain(options.servers[server]),
                    (options.data_root / name).string()) +
            format_metrics_key(get_metrics_address(options, addresses[server])));
  }
  for (const Role role : {Role::kAdministrator, Role::kClient}) {
    write_bundle(options, fmt::format("{0}/{0}.toml", get_role_name(role)), role,
                 format_address_array("servers", addresses));
  }
}

void write_controller_bundles(const InitOptions& options, const TlsFiles& etcd_key) {
  for (size_t index = 0; index < options.controllers.size(); ++index) {
    const Path name = fmt::format("controller-{}", index);
    std::string settings =
        fmt::format("id = {}\nserver_count = {}\n", index, options.servers.size()) +
        format_metrics_key(get_metrics_address(options, options.controllers[index]));
    if (options.dashboard_port != 0) {
      settings += format_dashboard_table(format_loopback_address(options.dashboard_port + index),
                                         kDashboardTokenFile);
    }
    write_bundle(options, name / "controller.toml", Role::kServer,
                 settings + "\n[etcd]\n" +
                     format_address_array("endpoints", options.etcd.endpoints) +
                     format_tls_table("etcd.tls", "etcd-keys", "controller"));
    copy_key(etcd_key, options.directory / name / "etcd-keys", "controller");
    std::filesystem::copy_file(options.directory / kDashboardTokenFile,
                               options.directory / name / kDashboardTokenFile);
  }
}

// Returns the controllers' key.
TlsFiles write_etcd_bundles(const InitOptions& options) {
  const Path key_directory = options.directory / "etcd-keys";
  // etcd checks a peer's source address, which is 127.0.0.1 for every loopback destination.
  std::vector<std::string> addresses = options.etcd.endpoints;
  if (addresses.front().starts_with("127.")) addresses.emplace_back("127.0.0.1:1");
  generate_etcd_keys(key_directory, addresses);
  const std::vector<EtcdMember> members = list_etcd_members(options);
  for (const EtcdMember& member : members) {
    const Path bundle = options.directory / member.name;
    write_configuration_file(
        bundle / "etcd.json",
        format_etcd_configuration(member, members, Path(options.data_root) / member.name));
    copy_key(get_key_files(key_directory, "etcd"), bundle / "keys", "etcd");
  }
  return get_key_files(key_directory, "controller");
}

void print_next_steps(const InitOptions& options) {
  fmt::print("Copy each directory in {} to its machine, and run in it:\n",
             options.directory.string());
  const auto print_step = [](const char* kind, size_t count, const char* command) {
    fmt::print("  {:<20}{}\n", fmt::format("{}-{{0..{}}}", kind, count - 1), command);
  };
  if (options.has_dedicated_etcd) {
    print_step("etcd", options.etcd.endpoints.size(), "etcd --config-file etcd.json");
  }
  print_step("controller", options.controllers.size(),
             "canopy controller run --config controller.toml");
  print_step("server", options.servers.size(), "canopy server run --config server.toml");
  fmt::print(
      "  administrator       canopy cluster create --config administrator.toml\n"
      "                      canopy status --config administrator.toml\n"
      "  client              canopy fs ls / --config client.toml\n"
      "Keep {} offline: it can issue keys.\n",
      (options.directory / "keys/ca.key").string());
}

void run_cluster_init(const InitOptions& options) {
  check_options(options);
  if (!options.has_dedicated_etcd) check_etcd_access(options.etcd);
  generate_cluster_keys(options.directory / "keys");
  generate_dashboard_token(options.directory / kDashboardTokenFile);
  write_prometheus_targets(options.directory, list_metrics_addresses(options));
  write_server_and_client_bundles(options);
  write_controller_bundles(
      options, options.has_dedicated_etcd ? write_etcd_bundles(options) : options.etcd.tls);
  print_next_steps(options);
}

}  // namespace

void add_init_command(CLI::App& cluster_group) {
  auto options = std::make_shared<InitOptions>();
  CLI::App* command = cluster_group.add_subcommand(
      "init", "Write the keys and configuration of a cluster on separate machines");
  command->add_option("DIR", options->directory, "Output directory; absent or empty")->required();
  const auto add_list = [&](const char* name, auto& values, const char* type, const char* help) {
    command->add_option(name, values, help)->required()->delimiter(',')->type_name(type);
  };
  add_list("--servers", options->servers, "HOST:PORT[=DOMAIN]",
           "Servers 0, 1 and so on; the failure domain defaults to the host");
  add_list("--controllers", options->controllers, "HOST:PORT", "Controllers; use three");
  add_list("--etcd", options->etcd.endpoints, "HOST:PORT", "Client addresses of etcd");
  const auto add_file = [&](const char* name, Path& file, const char* help) {
    return command->add_option(name, file, help)->type_name("FILE");
  };
  TlsFiles& tls = options->etcd.tls;
  CLI::Option* authority = add_file("--etcd-ca", tls.ca_file, "CA certificate of etcd");
  CLI::Option* certificate =
      add_file("--etcd-cert", tls.certificate_file, "Client certificate for the controllers");
  CLI::Option* key = add_file("--etcd-key", tls.key_file, "Private key of --etcd-cert");
  authority->needs(certificate->needs(key->needs(authority)));
  command->add_flag("--dedicated-etcd", options->has_dedicated_etcd,
                    "Also configure a new etcd at --etcd; its peers use the next port");
  command->add_option("--metrics-port-offset", options->metrics_port_offset,
                      "Serve /metrics and /health on each process's port plus this offset");
  command
      ->add_option("--dashboard-port", options->dashboard_port,
                   "Controller N serves the dashboard on 127.0.0.1, on this port plus N")
      ->check(CLI::Range(1, 65'000));
  command->add_option("--data-root", options->data_root, "Parent of the data directories")
      ->capture_default_str();
  command->callback([options] { run_cluster_init(*options); });
}

}  // namespace canopy
