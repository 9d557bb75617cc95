// canopy fs find | du.
#include <fmt/core.h>

#include "bench/trace_format.h"
#include "cli/attribute_output.h"
#include "cli/filter_options.h"
#include "cli/fs_commands.h"
#include "cli/mount_path.h"
#include "client/tree_query.h"
#include "model/quota_messages.h"

namespace canopy {
namespace {

constexpr size_t kOutputBufferSize = 64 << 10;

struct QueryArguments {
  std::vector<std::string> paths;
  std::string path;
  EntryFilter filter;
  std::string grouping_name;
  // Sums the entries below a quota root too. It is off because the quota's counters need no scan.
  // Turn it on to count the entries as they are now. See journal/tree-queries.md.
  bool must_scan = false;
  bool removes_matches = false;
  bool is_long = false;
  bool is_json = false;
  bool is_tsv = false;
  bool is_null_terminated = false;
};

const std::map<std::string, UsageGrouping> kGroupings = {{"age", UsageGrouping::kAge},
                                                         {"directory", UsageGrouping::kDirectory},
                                                         {"group", UsageGrouping::kGroup},
                                                         {"user", UsageGrouping::kUser}};

bool has_condition(const EntryFilter& filter) {
  return filter.uid || filter.gid || filter.type_mask != 0 || !filter.name_glob.empty() ||
         filter.larger_than_bytes || filter.older_than_ns || filter.changed_since_ns;
}

class MatchPrinter {
 public:
  MatchPrinter(ClientSession& session, const QueryArguments& arguments)
      : session_(session), arguments_(arguments) {}

  uint64_t get_match_count() const { return match_count_; }

  void print_match(std::string_view path, const Attributes& attributes) {
    if (arguments_.is_json) {
      append_json(path, attributes);
    } else if (arguments_.is_tsv) {
      if (path != "/") append_tree_line(buffer_, {get_type_letter(attributes.mode), path});
    } else {
      append_text(path, attributes);
    }
    ++match_count_;
    if (buffer_.size() >= kOutputBufferSize) flush_output();
  }

  void flush_output() {
    if (!buffer_.empty()) session_.print_text(buffer_);
    buffer_.clear();
  }

 private:
  void append_json(std::string_view path, const Attributes& attributes) {
    buffer_.push_back(match_count_ == 0 ? '[' : ',');
    if (arguments_.is_long) {
      append_attributes_json(buffer_, "path", path, attributes);
    } else {
      buffer_.append(R"({"type":")").append(get_file_type_name(attributes.mode).word).append("\",");
      append_bytes_member(buffer_, "path", path);
      buffer_.push_back('}');
    }
    buffer_.push_back('\n');
  }

  // No name can forge a line.
  void append_text(std::string_view path, const Attributes& attributes) {
    if (arguments_.is_long) append_long_columns(buffer_, attributes);
    const bool is_line = !arguments_.is_null_terminated;
    if (is_stdout_terminal() || (is_line && (arguments_.is_long || path.find('\n') != path.npos))) {
      append_escaped(buffer_, path);
    } else {
      buffer_.append(path);
    }
    buffer_.push_back(arguments_.is_null_terminated ? '\0' : '\n');
  }

  ClientSession& session_;
  const QueryArguments& arguments_;
  std::string buffer_;
  uint64_t match_count_ = 0;
};

void run_find(ClientSession& session, const QueryArguments& arguments) {
  BlockingClient& client = session.get_client();
  MatchPrinter printer(session, arguments);
  TreeQuery query({client, session.get_credentials()},
                  resolve_mount_path(session, arguments.path, arguments.removes_matches),
                  {arguments.filter, arguments.is_long, arguments.removes_matches}, std::nullopt,
                  {std::bind_front(&MatchPrinter::print_match, &printer),
                   [&](const std::string& path, int error) {
                     printer.flush_output();
                     session.report_error(path, error);
                   }});
  while (query.run_step()) {
    printer.flush_output();
    client.report_progress(fmt::format("examined {} entries, {} {}", query.get_examined_count(),
                                       arguments.removes_matches ? "removed" : "found",
                                       printer.get_match_count()));
  }
  if (arguments.is_json) session.print_line(printer.get_match_count() == 0 ? "[]" : "]");
}

// std::nullopt unless `top` is a quota root that is not being recounted.
std::optional<QuotaStatus> fetch_counters(ClientSession& session, const Response& top) {
  if ((top.attributes.quota_flags & kIsQuotaRoot) == 0) return std::nullopt;
  const Response status = session.execute_request(make_quota_query({top.handle, {}}, GetQuota{}));
  if (status.error != 0 || (status.attributes.quota_flags & kIsQuotaRoot) == 0) return std::nullopt;
  auto counters = decode<QuotaStatus>(status.value);
  return counters.is_recounting ? std::nullopt : std::optional(std::move(counters));
}

ReportJson convert_counts(const UsageRow& row) {
  return {
      {"files", row.file_count}, {"directories", row.directory_count}, {"bytes", row.byte_count}};
}

// std::nullopt for the oldest row.
std::optional<uint64_t> find_end_day(uint64_t first_day) {
  const auto* bound = std::ranges::upper_bound(kAgeBoundDays, first_day);
  return bound == kAgeBoundDays.end() ? std::nullopt : std::optional(*bound);
}

ReportJson convert_row(const UsageRow& row, UsageGrouping grouping) {
  ReportJson object;
  if (grouping == UsageGrouping::kDirectory) {
    set_bytes_field(object, "path", row.path);
  } else if (grouping == UsageGrouping::kAge) {
    const auto end_day = find_end_day(row.key / kAgeUnitSeconds);
    object["min_age_days"] = row.key / kAgeUnitSeconds;
    object["max_age_days"] = end_day ? ReportJson(*end_day) : ReportJson();
  } else {
    object[grouping == UsageGrouping::kUser ? "uid" : "gid"] = row.key;
  }
  object.update(convert_counts(row));
  return object;
}

std::string format_row_label(const UsageRow& row, UsageGrouping grouping) {
  if (grouping == UsageGrouping::kDirectory) return escape_text(row.path);
  if (grouping != UsageGrouping::kAge) return std::to_string(row.key);
  const uint64_t first_day = row.key / kAgeUnitSeconds;
  const auto end_day = find_end_day(first_day);
  return end_day ? fmt::format("{}d-{}d", first_day, *end_day) : fmt::format("{}d+", first_day);
}

void print_rows(ClientSession& session, const std::vector<UsageRow>& rows, UsageGrouping grouping) {
  constexpr std::array<const char*, 5> kLabels = {"", "UID", "GID", "AGE", "DIRECTORY"};
  const auto print_row = [&](auto bytes, auto files, auto directories, const auto& label) {
    session.print_line(fmt::format("{:>18} {:>12} {:>12}  {}", bytes, files, directories, label));
  };
  print_row("BYTES", "FILES", "DIRECTORIES", kLabels[static_cast<size_t>(grouping)]);
  for (const UsageRow& row : rows)
    print_row(row.byte_count, row.file_count, row.directory_count, format_row_label(row, grouping));
}

void print_usage(ClientSession& session, const QueryArguments& arguments, const std::string& path,
                 UsageGrouping grouping, TreeUsage report,
                 std::optional<Nanoseconds> counter_time_ns) {
  if (grouping != UsageGrouping::kAge)
    std::ranges::stable_sort(report.rows, std::greater<>(), &UsageRow::byte_count);
  if (!arguments.is_json) {
    if (grouping != UsageGrouping::kNone) print_rows(session, report.rows, grouping);
    return session.print_line(fmt::format("{}: {} files ({} of them directories), {} bytes{}",
                                          format_name(path), report.total.file_count,
                                          report.total.directory_count, report.total.byte_count,
                                          counter_time_ns ? " by the quota's counters" : ""));
  }
  ReportJson object = convert_counts(report.total);
  if (counter_time_ns) object["measured_ns"] = *counter_time_ns;
  set_bytes_field(object, "path", path);
  if (grouping != UsageGrouping::kNone) object["rows"] = ReportJson::array();
  for (const UsageRow& row : report.rows) object["rows"].push_back(convert_row(row, grouping));
  session.print_json(object);
}

void run_du(ClientSession& session, const QueryArguments& arguments) {
  const UsageGrouping grouping = arguments.grouping_name.empty()
                                     ? UsageGrouping::kNone
                                     : kGroupings.at(arguments.grouping_name);
  const bool must_scan =
      arguments.must_scan || grouping != UsageGrouping::kNone || has_condition(arguments.filter);
  for (const std::string& argument : arguments.paths) {
    const std::string path = resolve_mount_path(session, argument);
    const Response top =
        session.execute_and_report({Operation::kStat, {{}, path}, {}, kSkipDirectoryTimes});
    if (top.error != 0) continue;
    if (const auto stored = must_scan ? std::nullopt : fetch_counters(session, top)) {
      const Usage& usage = stored->usage;
      const UsageRow total{0, {}, usage.inode_count, usage.directory_count, usage.byte_count};
      print_usage(session, arguments, path, grouping, {total}, stored->time_ns);
    } else {
      print_usage(
          session, arguments, path, grouping,
          measure_usage(session.get_client(), session.get_credentials(), path, arguments.filter,
                        grouping, std::bind_front(&ClientSession::report_error, &session)),
          std::nullopt);
    }
  }
}

}  // namespace

void add_fs_query_commands(const FsCommands& fs_commands) {
  const SessionCommands<QueryArguments> commands{fs_commands.parent, fs_commands.global_options,
                                                 Role::kClient};
  QueryArguments& arguments = *commands.arguments;
  CLI::App* find = commands.add_report("find", "List or remove the entries of a tree", run_find);
  find->add_option("PATH", arguments.path)->check(check_cluster_or_mount_path)->required();
  add_filter_options(*find, arguments.filter);
  find->add_flag("-l,--long", arguments.is_long, "Show attributes");
  find->add_flag("--print0", arguments.is_null_terminated, "End each entry with NUL")
      ->excludes("--json");
  find->add_flag("--tsv", arguments.is_tsv, "Print type and path, as in final.tsv")
      ->excludes("--json", "--long", "--print0");
  find->add_flag("--delete", arguments.removes_matches,
                 "Remove each match that still matches, and print those; a directory only if it is "
                 "then empty, and not PATH");

  CLI::App* du = commands.add_report("du", "Count the files and bytes below a path", run_du);
  du->add_option("PATH", arguments.paths)->check(check_cluster_or_mount_path)->required();
  du->add_option("--by", arguments.grouping_name,
                 "Show a row for each user, group, age of the mtime, or subdirectory")
      ->check(CLI::IsMember(kGroupings));
  add_filter_options(*du, arguments.filter);
  du->add_flag("--scan", arguments.must_scan,
               "Scan a quota root too, instead of showing its counters");
}

}  // namespace canopy
