// canopy fs du.
#include <fmt/core.h>

#include "cli/fs_commands.h"
#include "client/path.h"
#include "client/usage_scan.h"
#include "model/quota_messages.h"

namespace canopy {
namespace {

Usage scan_usage(ClientSession& session, const std::string& path, const Response& top) {
  if (!S_ISDIR(top.attributes.mode)) {
    Usage usage;
    usage.add_inode(top.attributes);
    return usage;
  }
  UsageScan scan(session.get_client(), session.get_credentials(), normalize_path(path), top,
                 std::bind_front(&ClientSession::report_error, &session));
  scan.finish_scan();
  return scan.get_usage();
}

// std::nullopt unless `top` is a quota root that is not being recounted.
std::optional<QuotaStatus> fetch_counters(ClientSession& session, const Response& top) {
  if ((top.attributes.quota_flags & kIsQuotaRoot) == 0) return std::nullopt;
  const Response status = session.execute_request(make_quota_query({top.handle, {}}, GetQuota{}));
  if (status.error != 0 || (status.attributes.quota_flags & kIsQuotaRoot) == 0) return std::nullopt;
  auto counters = decode<QuotaStatus>(status.value);
  return counters.is_recounting ? std::nullopt : std::optional(std::move(counters));
}

void run_du(ClientSession& session, const FsArguments& arguments) {
  for (const std::string& path : arguments.paths) {
    const Response top =
        session.execute_and_report({Operation::kStat, {{}, path}, {}, kSkipDirectoryTimes});
    if (top.error != 0) continue;
    const auto stored = arguments.must_scan ? std::nullopt : fetch_counters(session, top);
    const Usage usage = stored ? stored->usage : scan_usage(session, path, top);
    ReportJson report = {{"files", usage.inode_count},
                         {"directories", usage.directory_count},
                         {"bytes", usage.byte_count}};
    if (stored) report["measured_ns"] = stored->time_ns;
    set_bytes_field(report, "path", path);
    session.print_line(arguments.is_json
                           ? format_json(report)
                           : fmt::format("{}: {} files ({} of them directories), {} bytes{}",
                                         format_name(path), usage.inode_count,
                                         usage.directory_count, usage.byte_count,
                                         stored ? " by the quota's counters" : ""));
  }
}

}  // namespace

void add_fs_usage_command(const FsCommands& commands) {
  CLI::App* command = commands.add_report("du", "Count the files and bytes below a path", run_du);
  command->add_flag("--scan", commands.arguments->must_scan,
                    "Scan a quota root too, instead of showing its counters");
  command->add_option("PATH", commands.arguments->paths)->check(check_absolute_path)->required();
}

}  // namespace canopy
