#include "cli/attribute_output.h"

#include <fmt/compile.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <chrono>

#include "base/ids.h"
#include "cli/report_output.h"

namespace canopy {
namespace {

// Writes the lowest `count` decimal digits of `value`, and then `suffix`.
char* write_digits(char* output, int64_t value, int count, char suffix) {
  for (int index = count; index-- > 0; value /= 10)
    output[index] = static_cast<char>('0' + value % 10);
  output[count] = suffix;
  return output + count + 1;
}

// Every int64_t time has a year of four digits.
char* write_timestamp(char* output, int64_t time_ns) {
  const int64_t remainder_ns = time_ns % kSecond;
  const std::chrono::sys_seconds time(
      std::chrono::seconds(time_ns / kSecond - (remainder_ns < 0 ? 1 : 0)));
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const std::chrono::year_month_day date(day);
  const int64_t seconds = (time - day).count();
  output = write_digits(output, static_cast<int>(date.year()), 4, '-');
  output = write_digits(output, static_cast<unsigned>(date.month()), 2, '-');
  output = write_digits(output, static_cast<unsigned>(date.day()), 2, 'T');
  output = write_digits(output, seconds / 3600, 2, ':');
  output = write_digits(output, seconds / 60 % 60, 2, ':');
  output = write_digits(output, seconds % 60, 2, '.');
  return write_digits(output, (remainder_ns + kSecond) % kSecond, 9, 'Z');
}

// Right-aligns `value`, and adds a space.
char* write_column(char* output, uint64_t value, size_t width) {
  const fmt::format_int digits(value);
  output = std::fill_n(output, width - std::min(width, digits.size()), ' ');
  output = std::copy_n(digits.data(), digits.size(), output);
  *output = ' ';
  return output + 1;
}

}  // namespace

FileTypeName get_file_type_name(uint32_t mode) {
  if (S_ISDIR(mode)) return {"directory", 'd'};
  if (S_ISLNK(mode)) return {"symlink", 'l'};
  if (S_ISFIFO(mode)) return {"fifo", 'p'};
  if (S_ISSOCK(mode)) return {"socket", 's'};
  if (S_ISCHR(mode)) return {"character_device", 'c'};
  if (S_ISBLK(mode)) return {"block_device", 'b'};
  return {"file", '-'};
}

std::string format_mode(uint32_t mode) {
  std::string text = "-rwxrwxrwx";
  text[0] = get_file_type_name(mode).letter;
  for (size_t bit = 0; bit < 9; ++bit) {
    if ((mode & (1U << bit)) == 0) text[9 - bit] = '-';
  }
  if ((mode & S_ISUID) != 0) text[3] = text[3] == 'x' ? 's' : 'S';
  if ((mode & S_ISGID) != 0) text[6] = text[6] == 'x' ? 's' : 'S';
  if ((mode & S_ISVTX) != 0) text[9] = text[9] == 'x' ? 't' : 'T';
  return text;
}

std::string format_timestamp(int64_t time_ns) {
  std::array<char, 32> buffer{};
  return {buffer.data(), write_timestamp(buffer.data(), time_ns)};
}

void append_long_columns(std::string& output, const Attributes& attributes) {
  std::array<char, 128> buffer;
  char* end = std::ranges::copy(format_mode(attributes.mode) + ' ', buffer.data()).out;
  end = write_column(end, attributes.link_count, 3);
  end = write_column(end, attributes.uid, 5);
  end = write_column(end, attributes.gid, 5);
  end = write_column(end, attributes.size, 10);
  end = write_timestamp(end, attributes.mtime_ns);
  *end++ = ' ';
  output.append(buffer.data(), end - buffer.data());
}

void append_bytes_member(std::string& output, std::string_view field, std::string_view bytes) {
  uint8_t needs_escape = 0;
  for (const uint8_t byte : bytes)
    needs_escape |= static_cast<int>(byte < ' ') | static_cast<int>(byte > '~') |
                    static_cast<int>(byte == '"') | static_cast<int>(byte == '\\');
  if (needs_escape == 0) {
    output.append("\"").append(field).append("\":\"").append(bytes).push_back('"');
    return;
  }
  ReportJson object;
  set_bytes_field(object, std::string(field), std::string(bytes));
  const std::string text = format_json(object);
  output.append(text, 1, text.size() - 2);
}

void append_attributes_json(std::string& output, std::string_view name_field, std::string_view name,
                            const Attributes& attributes) {
  output.push_back('{');
  append_bytes_member(output, name_field, name);
  std::array<char, 384> buffer;
  const char* end = fmt::format_to(
      buffer.data(),
      FMT_COMPILE(R"(,"type":"{}","inode":{},"mode":"{:04o}","nlink":{},"uid":{},"gid":{},)"
                  R"("size":{},"device":{},"atime_ns":{},"mtime_ns":{},"ctime_ns":{}}})"),
      get_file_type_name(attributes.mode).word, attributes.inode_number, attributes.mode & ALLPERMS,
      attributes.link_count, attributes.uid, attributes.gid, attributes.size, attributes.device,
      attributes.atime_ns, attributes.mtime_ns, attributes.ctime_ns);
  output.append(buffer.data(), end - buffer.data());
}

}  // namespace canopy
