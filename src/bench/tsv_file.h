// Line-oriented input and output of tab-separated files.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <deque>
#include <filesystem>
#include <fstream>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>

namespace canopy {

// A file that cannot be read, written or parsed. The message names the file, line and cause.
class TraceError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Appends `bytes` with %XX in place of '%', control characters and bytes that are not UTF-8.
void append_escaped(std::string& output, std::string_view bytes);
std::string escape_text(std::string_view bytes);

// Maps a file into memory. Every view that it returns is valid while the reader exists. Accepts a
// UTF-8 byte order mark, CRLF and a missing final newline. Every method throws TraceError.
class TsvReader {
 public:
  explicit TsvReader(std::filesystem::path file);
  TsvReader(const TsvReader&) = delete;
  TsvReader& operator=(const TsvReader&) = delete;
  ~TsvReader();

  // An upper bound on the number of remaining rows.
  size_t count_lines() const;
  // Splits the next line that is not empty or a comment into exactly `fields.size()` fields.
  // Returns false at the end of the file.
  bool read_row(std::span<std::string_view> fields);

  // `column` names the field in error messages.
  uint64_t parse_integer(std::string_view column, std::string_view field, uint64_t maximum,
                         int base = 10) const;
  std::string_view unescape_field(std::string_view column, std::string_view field);
  [[noreturn]] void reject_field(std::string_view column, std::string_view field,
                                 std::string_view requirement) const;

 private:
  [[noreturn]] void reject_line(std::string_view cause) const;
  void split_line(std::string_view line, std::span<std::string_view> fields) const;

  std::filesystem::path file_;
  std::span<char> mapping_;
  std::string_view remainder_;
  size_t line_number_ = 0;
  std::deque<std::string> unescaped_fields_;
};

// Creates or truncates a file and buffers the output. Every method throws TraceError.
class TsvWriter {
 public:
  explicit TsvWriter(std::filesystem::path file);

  // The buffer to which the caller appends the next lines.
  std::string& get_buffer();
  // Must be called to write the last lines.
  void flush();

 private:
  void check_stream() const;

  std::filesystem::path file_;
  std::ofstream stream_;
  std::string buffer_;
};

}  // namespace canopy
