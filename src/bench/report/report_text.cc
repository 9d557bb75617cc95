#include <absl/strings/str_replace.h>

#include "bench/report/report.h"

namespace canopy {
namespace {

std::string format_label(const std::string& key) {
  return absl::StrReplaceAll(key, {{"_per_", "/"}, {"_", " "}, {"p999", "p99.9"}});
}

std::string format_figure(const Report& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return value.get<std::string>();
  if (!value.is_number_float()) return value.dump();
  const auto number = value.get<double>();
  return number >= 1000 ? fmt::format("{:.0f}", number) : fmt::format("{:.4g}", number);
}

void append_table(std::string& text, const ReportTable& table) {
  std::vector<size_t> widths(table.rows.front().size());
  for (const auto& row : table.rows) {
    for (size_t column = 0; column + 1 < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  text += table.title + '\n';
  for (const auto& row : table.rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("  {:{}}", row[column], widths[column]);
    }
    text += '\n';
  }
}

}  // namespace

std::vector<ReportTable> make_report_tables(const Report& report) {
  std::vector<ReportTable> tables;
  for (const auto& [name, section] : report.items()) {
    if (section.empty()) continue;
    ReportTable table{format_label(name), section.is_array()};
    if (section.is_array()) {
      table.rows.emplace_back();
      for (const auto& [key, value] : section.front().items()) {
        table.rows.back().push_back(format_label(key));
      }
      for (const Report& row : section) {
        table.rows.emplace_back();
        for (const Report& value : row) table.rows.back().push_back(format_figure(value));
      }
    } else {
      for (const auto& [key, value] : section.items()) {
        table.rows.push_back({format_label(key), format_figure(value)});
      }
    }
    tables.push_back(std::move(table));
  }
  return tables;
}

std::string format_report_text(const Report& report) {
  std::string text;
  for (const ReportTable& table : make_report_tables(report)) append_table(text, table);
  return text;
}

}  // namespace canopy
