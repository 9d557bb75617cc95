// The files of a workload (setup.tsv, ops.tsv, final.tsv) and of its history; see
// docs/benchmarks.md. Views hold unescaped bytes, and readers throw TraceError.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bench/tsv_file.h"
#include "canopy/types.h"

namespace canopy {

// A result is 0 ("OK"), kOutcomeUnknown ("UNKNOWN") or another errno value.
std::string_view get_result_name(int result);
std::optional<int> parse_result_name(std::string_view name);

// 'd' for a directory, 'l' for a symlink and 'f' for any other file type in `mode`.
char get_type_letter(uint32_t mode);

struct TreeEntry {
  char type = 'f';
  std::string_view path;

  auto operator<=>(const TreeEntry&) const = default;
};

struct TreeListing {
  std::vector<TreeEntry> entries;
  std::shared_ptr<const TsvReader> storage;  // Owns the viewed bytes.
};

TreeListing read_setup_file(const std::filesystem::path& file);
TreeListing read_final_file(const std::filesystem::path& file);
void append_tree_line(std::string& output, const TreeEntry& entry);

enum class TraceCall : uint8_t {
  kStat,
  kReadlink,
  kReaddir,
  kCreate,
  kMkdir,
  kRmdir,
  kUnlink,
  kRename,
  kLink,
  kSymlink,
  kTruncate,
  kChmod,
};

constexpr bool is_write(TraceCall call) { return call >= TraceCall::kCreate; }
std::string_view get_call_name(TraceCall call);

inline constexpr std::string_view kBackgroundTag = "background";
inline constexpr uint32_t kBackgroundTagIndex = 0;
inline constexpr int64_t kMaxTraceTimeUs = int64_t{7} * 24 * 3600 * 1'000'000;

struct TraceOperation {
  int64_t time_us = 0;
  uint32_t client = 0;
  TraceCall call = TraceCall::kStat;
  std::string_view path;
  std::string_view argument = "-";
  uint32_t expected_index = 0;  // Into OperationTrace::expected_results.
  uint32_t tag_index = 0;       // Into OperationTrace::tags.
};

struct OperationTrace {
  std::vector<TraceOperation> operations;          // Sorted by `time_us`.
  std::vector<std::vector<int>> expected_results;  // The distinct sets of alternatives.
  std::vector<std::string> tags;  // kBackgroundTag, then the bursts in order of appearance.
  std::shared_ptr<const TsvReader> storage;

  bool is_expected(const TraceOperation& operation, int result) const;
};

OperationTrace read_operations_file(const std::filesystem::path& file);
// The `expected` column: result names joined by '|'.
std::string format_results(const std::vector<int>& results);
// Ignores the two indexes in `operation`.
void append_operation_line(std::string& output, const TraceOperation& operation,
                           std::string_view expected, std::string_view tag);
// The call and its escaped arguments, for reports.
std::string describe_operation(const TraceOperation& operation);
// The request, without credentials, that performs `operation` (for kReaddir, its first page).
Request make_trace_request(const TraceOperation& operation);

// The value of a successful stat.
struct StatValue {
  char type = 'f';
  uint64_t inode_number = 0;
  uint32_t link_count = 0;
  uint64_t size = 0;
  uint32_t permissions = 0;

  bool operator==(const StatValue&) const = default;
};

StatValue make_stat_value(const Attributes& attributes);
void append_stat_value(std::string& output, const StatValue& value);
std::optional<StatValue> parse_stat_value(std::string_view text);

struct HistoryRow {
  uint64_t index = 0;
  int64_t start_us = 0;
  int64_t end_us = 0;
  int result = 0;
  std::string_view value = "-";  // Its meaning depends on the operation.

  bool operator==(const HistoryRow&) const = default;
};

struct HistoryListing {
  std::vector<HistoryRow> rows;  // In file order.
  std::shared_ptr<const TsvReader> storage;
};

// Rejects an index that repeats or is not below `operation_count`. Indexes may be missing.
HistoryListing read_history_file(const std::filesystem::path& file, size_t operation_count);
void append_history_line(std::string& output, const HistoryRow& row);

}  // namespace canopy
