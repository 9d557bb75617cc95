// canopy quota set | get | list | remove.
#include <fmt/core.h>

#include <charconv>

#include "cli/client_session.h"
#include "client/quota_administration.h"

namespace canopy {
namespace {

struct QuotaArguments {
  std::string path;
  SetQuota limits;
  bool is_json = false;
};

// The suffixes are powers of `base`.
std::optional<uint64_t> parse_quota_limit(std::string_view text, uint64_t base) {
  if (text == "none") return kNoQuotaLimit;
  const size_t exponent = text.empty() ? 0 : std::string_view("KMGTP").find(text.back()) + 1;
  if (exponent > 0) text.remove_suffix(1);
  uint64_t limit = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), limit);
  if (error != std::errc() || end != text.end()) return std::nullopt;
  for (size_t index = 0; index < exponent; ++index) {
    if (__builtin_mul_overflow(limit, base, &limit)) return std::nullopt;
  }
  return limit;
}

ReportJson make_quota_json(const QuotaStatus& status) {
  const auto convert_limit = [](uint64_t limit) {
    return limit == kNoQuotaLimit ? ReportJson() : ReportJson(limit);
  };
  ReportJson report = {{"files", status.usage.inode_count},
                       {"file_limit", convert_limit(status.quota.inode_limit)},
                       {"bytes", status.usage.byte_count},
                       {"byte_limit", convert_limit(status.quota.byte_limit)},
                       {"trash_files", status.trash_inode_count},
                       {"trash_bytes", status.trash_byte_count},
                       {"trash_byte_limit", convert_limit(status.quota.trash_byte_limit)},
                       {"is_at_limit", status.is_at_limit()},
                       {"is_recounting", status.is_recounting},
                       {"measured_ns", status.time_ns}};
  set_bytes_field(report, "path", status.path);
  return report;
}

std::string format_quota(const QuotaStatus& status) {
  const auto format_usage = [](uint64_t count, uint64_t limit) {
    return limit == kNoQuotaLimit ? std::to_string(count) : fmt::format("{} of {}", count, limit);
  };
  return fmt::format(
      "{}{} files, {} bytes{}{}{}", status.path.empty() ? "" : format_name(status.path) + ": ",
      format_usage(status.usage.inode_count, status.quota.inode_limit),
      format_usage(status.usage.byte_count, status.quota.byte_limit),
      status.is_at_limit() ? ", at the limit" : "", status.is_recounting ? ", recounting" : "",
      status.trash_inode_count == 0 && status.quota.trash_byte_limit == kNoQuotaLimit
          ? ""
          : fmt::format("; in the trash: {} files, {} bytes", status.trash_inode_count,
                        format_usage(status.trash_byte_count, status.quota.trash_byte_limit)));
}

void run_quota_get(ClientSession& session, const QuotaArguments& arguments) {
  const Response response =
      session.execute_request(make_quota_query({{}, arguments.path}, GetQuota{}));
  if (response.error == ENODATA)
    throw CommandError(ExitCode::kFailure, format_name(arguments.path) + ": no quota applies");
  if (response.error != 0) return session.report_error(arguments.path, response.error);
  const QuotaStatus status =
      decode_quota_status(session.get_client(), session.get_credentials(), response);
  session.print_line(arguments.is_json ? format_json(make_quota_json(status))
                                       : format_quota(status));
}

void run_quota_set(ClientSession& session, const QuotaArguments& arguments) {
  const SetQuota& limits = arguments.limits;
  if (!limits.inode_limit && !limits.byte_limit && !limits.trash_byte_limit)
    throw CommandError(ExitCode::kUsage, "--files, --bytes or --trash-bytes is required");
  set_quota(session.get_client(), arguments.path, limits);
}

void run_quota_remove(ClientSession& session, const QuotaArguments& arguments) try {
  remove_quota(session.get_client(), arguments.path);
} catch (const std::filesystem::filesystem_error& error) {
  if (error.code().value() != ENODATA) throw;
  throw CommandError(ExitCode::kFailure, format_name(arguments.path) + ": not a quota root");
}

void run_quota_list(ClientSession& session, const QuotaArguments& arguments) {
  ReportJson quotas = ReportJson::array();
  for (const QuotaStatus& status : list_quotas(session.get_client())) {
    quotas.push_back(make_quota_json(status));
    if (!arguments.is_json) session.print_line(format_quota(status));
  }
  if (arguments.is_json) session.print_json({{"quotas", quotas}});
}

void add_limit_option(CLI::App& command, const std::string& name, uint64_t base,
                      std::optional<uint64_t>& limit) {
  const auto parse_option = [name, base, &limit](const std::string& text) {
    limit = parse_quota_limit(text, base);
    if (!limit) throw CLI::ValidationError(name, text + " is neither a 64-bit limit nor 'none'");
  };
  command
      .add_option_function<std::string>(
          name, parse_option,
          fmt::format("A limit or 'none'. The suffixes K, M, G, T and P are powers of {}", base))
      ->type_name("N");
}

void add_quota_commands(CLI::App& program, const GlobalOptions& global_options) {
  const auto commands = SessionCommands<QuotaArguments>{&program, &global_options}.add_group(
      "quota", "Limit the files and bytes below a directory");
  QuotaArguments& arguments = *commands.arguments;
  auto client_commands = commands;
  client_commands.required_role = Role::kClient;
  CLI::App* set = commands.add_command("set", "Set or change a directory's limits", run_quota_set);
  add_limit_option(*set, "--files", 1000, arguments.limits.inode_limit);
  add_limit_option(*set, "--bytes", 1024, arguments.limits.byte_limit);
  add_limit_option(*set, "--trash-bytes", 1024, arguments.limits.trash_byte_limit);
  CLI::App* get = client_commands.add_report(
      "get", "Show the nearest quota at or above a directory", run_quota_get);
  commands.add_report("list", "List all quotas", run_quota_list);
  CLI::App* remove = commands.add_command("remove", "Remove a directory's quota", run_quota_remove);
  for (CLI::App* command : {set, get, remove}) {
    command->add_option("PATH", arguments.path, "A directory")
        ->check(check_absolute_path)
        ->required();
  }
}

const CommandGroup kQuotaCommands(add_quota_commands);

}  // namespace
}  // namespace canopy
