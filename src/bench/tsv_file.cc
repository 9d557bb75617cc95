#include "bench/tsv_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <system_error>
#include <utility>

namespace canopy {
namespace {

constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
constexpr size_t kMaxQuotedSize = 80;
constexpr size_t kWriteBufferSize = 1 << 20;

// Size of the valid multibyte UTF-8 sequence at the start of `bytes`, or 0.
size_t get_multibyte_size(std::string_view bytes) {
  constexpr std::array<uint32_t, 5> kMinimumCodePoint = {0, 0, 0x80, 0x800, 0x10000};
  const auto lead = static_cast<uint8_t>(bytes.front());
  const auto size = static_cast<size_t>(std::countl_one(lead));
  if (size < 2 || size > 4 || size > bytes.size()) return 0;
  uint32_t code_point = lead & (0x7fU >> size);
  for (const char byte : bytes.substr(1, size - 1)) {
    if ((byte & 0xc0) != 0x80) return 0;
    code_point = code_point << 6 | (byte & 0x3f);
  }
  const bool is_surrogate = code_point >= 0xd800 && code_point <= 0xdfff;
  return code_point < kMinimumCodePoint[size] || code_point > 0x10ffff || is_surrogate ? 0 : size;
}

std::string quote_excerpt(std::string_view text) {
  return fmt::format("\"{}\"{}", escape_text(text.substr(0, kMaxQuotedSize)),
                     text.size() > kMaxQuotedSize ? "..." : "");
}

[[noreturn]] void throw_file_error(std::string_view action, const std::filesystem::path& file) {
  const std::string cause = std::generic_category().message(errno);
  throw TraceError(fmt::format("cannot {} {}: {}", action, file.string(), cause));
}

std::span<char> map_file(const std::filesystem::path& file) {
  const int descriptor = open(file.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK);
  if (descriptor < 0) throw_file_error("read", file);
  const absl::Cleanup close_descriptor = [descriptor] { close(descriptor); };
  struct stat status {};
  if (fstat(descriptor, &status) != 0) throw_file_error("read", file);
  if (!S_ISREG(status.st_mode)) {
    throw TraceError(fmt::format("cannot read {}: not a regular file", file.string()));
  }
  const auto size = static_cast<size_t>(status.st_size);
  if (size == 0) return {};
  void* address = mmap(nullptr, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, descriptor, 0);
  if (address == MAP_FAILED) throw_file_error("map", file);
  return {static_cast<char*>(address), size};
}

}  // namespace

void append_escaped(std::string& output, std::string_view bytes) {
  const auto is_plain = [](uint8_t byte) { return byte >= 0x20 && byte < 0x7f && byte != '%'; };
  while (!bytes.empty()) {
    auto size =
        static_cast<size_t>(std::find_if_not(bytes.begin(), bytes.end(), is_plain) - bytes.begin());
    if (size == 0) size = get_multibyte_size(bytes);
    if (size == 0) output += fmt::format("%{:02X}", static_cast<uint8_t>(bytes.front()));
    output += bytes.substr(0, size);
    bytes.remove_prefix(std::max<size_t>(size, 1));
  }
}

std::string escape_text(std::string_view bytes) {
  std::string output;
  append_escaped(output, bytes);
  return output;
}

TsvReader::TsvReader(std::filesystem::path file)
    : file_(std::move(file)),
      mapping_(map_file(file_)),
      remainder_(mapping_.data(), mapping_.size()) {
  if (remainder_.starts_with(kByteOrderMark)) remainder_.remove_prefix(kByteOrderMark.size());
}

TsvReader::~TsvReader() {
  if (!mapping_.empty()) munmap(mapping_.data(), mapping_.size());
}

size_t TsvReader::count_lines() const {
  size_t line_count = 1;
  for (size_t offset = remainder_.find('\n'); offset != std::string_view::npos; ++line_count) {
    offset = remainder_.find('\n', offset + 1);
  }
  return line_count;
}

bool TsvReader::read_row(std::span<std::string_view> fields) {
  while (!remainder_.empty()) {
    std::string_view line = remainder_.substr(0, remainder_.find('\n'));
    remainder_.remove_prefix(std::min(line.size() + 1, remainder_.size()));
    ++line_number_;
    while (line.ends_with('\r')) line.remove_suffix(1);
    if (line.find('\r') != std::string_view::npos) {
      reject_line("carriage return inside a line; lines end with LF or CRLF, and a path uses %0D");
    }
    if (line.find_first_not_of(" \t") == std::string_view::npos || line.front() == '#') continue;
    split_line(line, fields);
    return true;
  }
  return false;
}

void TsvReader::split_line(std::string_view line, std::span<std::string_view> fields) const {
  size_t field_count = 0;
  for (size_t begin = 0; begin <= line.size(); ++field_count) {
    const size_t end = std::min(line.find('\t', begin), line.size());
    if (field_count < fields.size()) fields[field_count] = line.substr(begin, end - begin);
    begin = end + 1;
  }
  if (field_count != fields.size()) {
    reject_line(fmt::format("expected {} tab-separated UTF-8 fields, found {} in {}", fields.size(),
                            field_count, quote_excerpt(line)));
  }
}

uint64_t TsvReader::parse_integer(std::string_view column, std::string_view field, uint64_t maximum,
                                  int base) const {
  uint64_t value = 0;
  const char* end = field.data() + field.size();
  const std::from_chars_result result = std::from_chars(field.data(), end, value, base);
  if (result.ec != std::errc() || result.ptr != end || value > maximum) {
    reject_field(column, field,
                 base == 8 ? fmt::format("an octal integer from 0 to {:o}", maximum)
                           : fmt::format("an integer from 0 to {}", maximum));
  }
  return value;
}

std::string_view TsvReader::unescape_field(std::string_view column, std::string_view field) {
  if (field.find('%') == std::string_view::npos) return field;
  std::string& bytes = unescaped_fields_.emplace_back();
  for (size_t index = 0; index < field.size(); ++index) {
    auto byte = static_cast<uint8_t>(field[index]);
    if (byte == '%') {
      const char* digits = field.data() + index + 1;
      if (index + 3 > field.size() ||
          std::from_chars(digits, digits + 2, byte, 16).ptr != digits + 2) {
        reject_field(fmt::format("the text after '%' in {}", column), field.substr(index + 1, 2),
                     "two hexadecimal digits (a literal '%' is written %25)");
      }
      index += 2;
    }
    bytes.push_back(static_cast<char>(byte));
  }
  return bytes;
}

void TsvReader::reject_field(std::string_view column, std::string_view field,
                             std::string_view requirement) const {
  reject_line(fmt::format("{} is {}, expected {}", column, quote_excerpt(field), requirement));
}

void TsvReader::reject_line(std::string_view cause) const {
  throw TraceError(fmt::format("{}:{}: {}", file_.string(), line_number_, cause));
}

TsvWriter::TsvWriter(std::filesystem::path file) : file_(std::move(file)), stream_(file_) {
  check_stream();
}

std::string& TsvWriter::get_buffer() {
  if (buffer_.size() >= kWriteBufferSize) flush();
  return buffer_;
}

void TsvWriter::flush() {
  stream_ << buffer_ << std::flush;
  check_stream();
  buffer_.clear();
}

void TsvWriter::check_stream() const {
  if (!stream_) throw_file_error("write", file_);
}

}  // namespace canopy
