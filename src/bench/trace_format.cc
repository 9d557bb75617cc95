#include "bench/trace_format.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/compile.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <limits>

namespace canopy {
namespace {

// Both are indexed by TraceCall.
constexpr std::array<std::string_view, 12> kCallNames = {"stat",  "readlink", "readdir",  "create",
                                                         "mkdir", "rmdir",    "unlink",   "rename",
                                                         "link",  "symlink",  "truncate", "chmod"};
constexpr std::array<Operation, kCallNames.size()> kCallOperations = {
    Operation::kStat,  Operation::kReadlink, Operation::kReaddir, Operation::kCreate,
    Operation::kMkdir, Operation::kRmdir,    Operation::kUnlink,  Operation::kRename,
    Operation::kLink,  Operation::kSymlink,  Operation::kSetattr, Operation::kSetattr};

constexpr uint64_t kMaxInteger = std::numeric_limits<int64_t>::max();

// Removes an integer and then `terminator` from the front of `text`.
template <typename Integer>
bool consume_integer(std::string_view& text, std::string_view terminator, Integer& value,
                     int base = 10) {
  const auto result = std::from_chars(text.data(), text.data() + text.size(), value, base);
  text.remove_prefix(static_cast<size_t>(result.ptr - text.data()));
  if (result.ec != std::errc() || !text.starts_with(terminator)) return false;
  text.remove_prefix(terminator.size());
  return true;
}

std::string_view parse_path(TsvReader& reader, std::string_view column, std::string_view field) {
  const std::string_view path = reader.unescape_field(column, field);
  if (!path.starts_with('/')) reader.reject_field(column, field, "an absolute path");
  return path;
}

int parse_result(const TsvReader& reader, std::string_view column, std::string_view field) {
  const std::optional<int> result = parse_result_name(field);
  if (!result) reader.reject_field(column, field, "OK or an errno name such as ENOENT");
  return *result;
}

TreeListing read_tree_file(const std::filesystem::path& file, std::string_view type_letters) {
  const auto reader = std::make_shared<TsvReader>(file);
  TreeListing listing{.storage = reader};
  listing.entries.reserve(reader->count_lines());
  for (std::array<std::string_view, 2> fields; reader->read_row(fields);) {
    const auto [type, path] = fields;
    if (type.size() != 1 || type_letters.find(type) == std::string_view::npos) {
      reader->reject_field("type", type, fmt::format("one of {}", fmt::join(type_letters, ", ")));
    }
    listing.entries.push_back({type.front(), parse_path(*reader, "path", path)});
  }
  return listing;
}

class OperationsParser {
 public:
  OperationsParser(TsvReader& reader, OperationTrace& trace) : reader_(reader), trace_(trace) {
    intern_tag(kBackgroundTag);
  }

  TraceOperation parse_row(const std::array<std::string_view, 7>& fields) {
    const auto& [time_us, client, call, path, argument, expected, tag] = fields;
    TraceOperation operation{
        .time_us = parse_time(time_us),
        .client = static_cast<uint32_t>(reader_.parse_integer("client", client, INT32_MAX)),
        .call = parse_call(call),
        .path = parse_path(reader_, "path", path)};
    operation.argument = parse_argument(operation.call, argument);
    operation.expected_index = intern_expected(expected);
    operation.tag_index = intern_tag(tag);
    return operation;
  }

 private:
  int64_t parse_time(std::string_view field) const {
    const auto time_us =
        static_cast<int64_t>(reader_.parse_integer("time_us", field, kMaxTraceTimeUs));
    if (!trace_.operations.empty() && time_us < trace_.operations.back().time_us) {
      reader_.reject_field("time_us", field,
                           fmt::format("at least {}: operations must be sorted by time_us",
                                       trace_.operations.back().time_us));
    }
    return time_us;
  }

  TraceCall parse_call(std::string_view field) const {
    const auto* match = std::find(kCallNames.begin(), kCallNames.end(), field);
    if (match == kCallNames.end()) {
      reader_.reject_field("op", field, fmt::format("one of {}", fmt::join(kCallNames, ", ")));
    }
    return static_cast<TraceCall>(match - kCallNames.begin());
  }

  std::string_view parse_argument(TraceCall call, std::string_view field) {
    switch (call) {
      case TraceCall::kRename:
      case TraceCall::kLink:
        return parse_path(reader_, "arg", field);
      case TraceCall::kSymlink:
        return reader_.unescape_field("arg", field);
      case TraceCall::kTruncate:
        reader_.parse_integer("arg", field, kMaxInteger);
        return field;
      case TraceCall::kChmod:
        reader_.parse_integer("arg", field, ALLPERMS, 8);
        return field;
      default:
        if (field != "-") {
          reader_.reject_field("arg", field, fmt::format("\"-\" for {}", get_call_name(call)));
        }
        return field;
    }
  }

  uint32_t intern_expected(std::string_view field) {
    const auto [entry, is_new] = expected_indexes_.try_emplace(field, expected_indexes_.size());
    if (!is_new) return entry->second;
    std::vector<int>& results = trace_.expected_results.emplace_back();
    for (size_t begin = 0; begin <= field.size();) {
      const size_t end = std::min(field.find('|', begin), field.size());
      results.push_back(
          parse_result(reader_, "a result in expected", field.substr(begin, end - begin)));
      begin = end + 1;
    }
    return entry->second;
  }

  uint32_t intern_tag(std::string_view field) {
    const auto [entry, is_new] = tag_indexes_.try_emplace(field, tag_indexes_.size());
    if (!is_new) return entry->second;
    if (field != kBackgroundTag && !field.starts_with("burst")) {
      reader_.reject_field("tag", field, R"("background" or a name that starts with "burst")");
    }
    trace_.tags.emplace_back(field);
    return entry->second;
  }

  TsvReader& reader_;
  OperationTrace& trace_;
  absl::flat_hash_map<std::string_view, uint32_t> expected_indexes_;
  absl::flat_hash_map<std::string_view, uint32_t> tag_indexes_;
};

}  // namespace

std::string_view get_result_name(int result) {
  if (result == 0) return "OK";
  const char* name = strerrorname_np(result);
  return result == kOutcomeUnknown || name == nullptr ? "UNKNOWN" : name;
}

std::optional<int> parse_result_name(std::string_view name) {
  static const auto kResultsByName = [] {
    absl::flat_hash_map<std::string_view, int> results = {{"ENOTSUP", ENOTSUP},
                                                          {"EWOULDBLOCK", EWOULDBLOCK},
                                                          {"ETIMEDOUT", ETIMEDOUT},
                                                          {"UNKNOWN", kOutcomeUnknown}};
    for (int result = 0; result <= EHWPOISON; ++result) {
      results.try_emplace(get_result_name(result), result);
    }
    return results;
  }();
  const auto entry = kResultsByName.find(name);
  return entry == kResultsByName.end() ? std::nullopt : std::optional(entry->second);
}

char get_type_letter(uint32_t mode) {
  if (S_ISDIR(mode)) return 'd';
  return S_ISLNK(mode) ? 'l' : 'f';
}

TreeListing read_setup_file(const std::filesystem::path& file) {
  return read_tree_file(file, "df");
}

TreeListing read_final_file(const std::filesystem::path& file) {
  return read_tree_file(file, "dfl");
}

void append_tree_line(std::string& output, const TreeEntry& entry) {
  output += entry.type;
  output += '\t';
  append_escaped(output, entry.path);
  output += '\n';
}

std::string_view get_call_name(TraceCall call) { return kCallNames[static_cast<size_t>(call)]; }

bool OperationTrace::is_expected(const TraceOperation& operation, int result) const {
  const std::vector<int>& results = expected_results[operation.expected_index];
  return std::find(results.begin(), results.end(), result) != results.end();
}

OperationTrace read_operations_file(const std::filesystem::path& file) {
  const auto reader = std::make_shared<TsvReader>(file);
  OperationTrace trace{.storage = reader};
  trace.operations.reserve(reader->count_lines());
  OperationsParser parser(*reader, trace);
  for (std::array<std::string_view, 7> fields; reader->read_row(fields);) {
    trace.operations.push_back(parser.parse_row(fields));
  }
  return trace;
}

std::string format_results(const std::vector<int>& results) {
  std::string text;
  for (const int result : results) {
    if (!text.empty()) text += '|';
    text += get_result_name(result);
  }
  return text;
}

void append_operation_line(std::string& output, const TraceOperation& operation,
                           std::string_view expected, std::string_view tag) {
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}\t{}\t{}\t"), operation.time_us,
                 operation.client, get_call_name(operation.call));
  append_escaped(output, operation.path);
  output += '\t';
  append_escaped(output, operation.argument);
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("\t{}\t{}\n"), expected, tag);
}

std::string describe_operation(const TraceOperation& operation) {
  std::string text =
      fmt::format("{} {}", get_call_name(operation.call), escape_text(operation.path));
  if (operation.call >= TraceCall::kRename) text += " " + escape_text(operation.argument);
  return text;
}

Request make_trace_request(const TraceOperation& operation) {
  Request request{.operation = kCallOperations[static_cast<size_t>(operation.call)],
                  .location = {.path = std::string(operation.path)}};
  std::string_view argument = operation.argument;
  switch (operation.call) {
    case TraceCall::kCreate:
      request.flags = kExclusive;
      request.mode = 0644;
      break;
    case TraceCall::kMkdir:
      request.mode = 0755;
      break;
    case TraceCall::kRename:
    case TraceCall::kLink:
      request.destination.path = argument;
      break;
    case TraceCall::kSymlink:
      request.value = argument;
      break;
    case TraceCall::kTruncate:
      request.flags = kFollowSymlink | kSetSize;
      consume_integer(argument, "", request.size);
      break;
    case TraceCall::kChmod:
      request.flags = kFollowSymlink | kSetMode;
      consume_integer(argument, "", request.mode, 8);
      break;
    default:
      break;
  }
  return request;
}

StatValue make_stat_value(const Attributes& attributes) {
  return {get_type_letter(attributes.mode), attributes.inode_number, attributes.link_count,
          attributes.size, attributes.mode & ALLPERMS};
}

void append_stat_value(std::string& output, const StatValue& value) {
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}:{}:{}:{}:{:o}"), value.type,
                 value.inode_number, value.link_count, value.size, value.permissions);
}

std::optional<StatValue> parse_stat_value(std::string_view text) {
  if (!text.starts_with("d:") && !text.starts_with("f:") && !text.starts_with("l:")) {
    return std::nullopt;
  }
  StatValue value{.type = text.front()};
  text.remove_prefix(2);
  const bool is_valid = consume_integer(text, ":", value.inode_number) &&
                        consume_integer(text, ":", value.link_count) &&
                        consume_integer(text, ":", value.size) &&
                        consume_integer(text, "", value.permissions, 8) && text.empty();
  return is_valid ? std::optional(value) : std::nullopt;
}

HistoryListing read_history_file(const std::filesystem::path& file, size_t operation_count) {
  const auto reader = std::make_shared<TsvReader>(file);
  HistoryListing history{.storage = reader};
  history.rows.reserve(reader->count_lines());
  std::vector<bool> is_present(operation_count);
  for (std::array<std::string_view, 5> fields; reader->read_row(fields);) {
    const auto& [index, start_us, end_us, result, value] = fields;
    const HistoryRow row{
        reader->parse_integer("index", index, kMaxInteger),
        static_cast<int64_t>(reader->parse_integer("start_us", start_us, kMaxInteger)),
        static_cast<int64_t>(reader->parse_integer("end_us", end_us, kMaxInteger)),
        parse_result(*reader, "result", result), reader->unescape_field("value", value)};
    if (row.index >= operation_count) {
      reader->reject_field("index", index,
                           fmt::format("less than the operation count, {}", operation_count));
    }
    if (is_present[row.index]) reader->reject_field("index", index, "one line per operation");
    if (row.end_us < row.start_us) reader->reject_field("end_us", end_us, "at least start_us");
    is_present[row.index] = true;
    history.rows.push_back(row);
  }
  return history;
}

void append_history_line(std::string& output, const HistoryRow& row) {
  fmt::format_to(std::back_inserter(output), FMT_COMPILE("{}\t{}\t{}\t{}\t"), row.index,
                 row.start_us, row.end_us, get_result_name(row.result));
  append_escaped(output, row.value);
  output += '\n';
}

}  // namespace canopy
