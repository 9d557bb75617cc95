#include "cli/client_session.h"

#include <fmt/core.h>

#include "bench/tsv_file.h"
#include "canopy/client.h"
#include "cli/mount_path.h"

namespace canopy {

std::string check_absolute_path(const std::string& path) {
  return path.starts_with('/') ? ""
                               : fmt::format(R"("{}" does not start with "/")", escape_text(path));
}

ClientSession::ClientSession(const ClientConfiguration& configuration,
                             const TlsContext& tls_context)
    : configuration_(configuration),
      identity_(tls_context.get_identity()),
      runtime_(configuration, tls_context),
      client_(runtime_.get_core(), runtime_.get_clock(),
              std::bind_front(&ClientSession::run_with_progress, this)),
      credentials_(get_process_credentials()) {
  client_.set_progress_observer(std::bind_front(&ProgressLine::show_progress, &progress_));
}

void ClientSession::run_command(const GlobalOptions& global_options, Role required_role,
                                const std::function<void(ClientSession&)>& command) {
  const auto configuration = load_client_configuration(global_options.get_configuration_file());
  const TlsContext tls_context(configuration.tls);
  if (required_role != Role::kClient && tls_context.get_role() == Role::kClient) {
    throw ConfigurationError(
        fmt::format("this command needs an administrator key; {} is a client key",
                    configuration.tls.key_file.string()));
  }
  ClientSession session(configuration, tls_context);
  try {
    command(session);
  } catch (const UnavailableError& error) {
    session.flush_error();
    throw CommandError(ExitCode::kUnavailable, error.what());
  } catch (const std::filesystem::filesystem_error& error) {
    session.report_error(error.path1().native(), error.code().value());
  } catch (...) {
    session.flush_error();
    throw;
  }
  if (!session.last_error_.empty()) throw CommandError(ExitCode::kFailure, session.last_error_);
}

void ClientSession::run_with_progress(const std::function<bool()>& is_done,
                                      Nanoseconds deadline_ns) {
  while (true) {
    runtime_.run_until(is_done, std::min(deadline_ns, client_.get_monotonic_ns() + kSecond));
    if (is_done() || client_.get_monotonic_ns() >= deadline_ns) return;
    const std::string& cause = runtime_.get_last_network_error();
    progress_.show_progress("waiting for the cluster" + (cause.empty() ? "" : "; " + cause));
  }
}

ClusterSample ClientSession::take_sample(const std::vector<AdminRequest>& requests) {
  runtime_.wait_for_cluster_map(kClusterMapTimeoutNs);
  return take_cluster_sample(client_, requests);
}

Response ClientSession::execute_request(Request request) {
  request.credentials = credentials_;
  return client_.execute_request(std::move(request));
}

Response ClientSession::execute_and_report(const Request& request) {
  Response response = execute_request(request);
  if (response.error != 0) {
    std::string subject = request.location.path;
    if (!request.destination.path.empty()) subject += " -> " + request.destination.path;
    if (!request.name.empty()) subject += ": " + request.name;
    report_error(subject, response.error);
  }
  return response;
}

void ClientSession::flush_error() {
  progress_.erase_line();
  if (!last_error_.empty()) fmt::print(stderr, "canopy: {}\n", std::exchange(last_error_, {}));
}

void ClientSession::report_failure(std::string message) {
  flush_error();
  last_error_ = std::move(message);
}

void ClientSession::report_error(std::string_view subject, int error) {
  report_failure(format_errno_message(subject, error) +
                 (error == ENOENT ? make_mount_path_hint(std::string(subject)) : ""));
  if (error != kOutcomeUnknown) return;
  const std::string& cause = runtime_.get_last_network_error();
  throw CommandError(ExitCode::kUnavailable, std::exchange(last_error_, {}) +
                                                 (cause.empty() ? "" : "; " + escape_text(cause)));
}

void ClientSession::show_entry_count(std::string_view verb, size_t entry_count) {
  if (progress_.is_due()) progress_.show_progress(fmt::format("{} {} entries", verb, entry_count));
}

void ClientSession::print_text(std::string_view text) {
  if (is_stdout_terminal()) progress_.erase_line();
  fmt::print("{}", text);
}

}  // namespace canopy
