#include "client/filter_text.h"

#include <sys/stat.h>

#include <array>
#include <charconv>
#include <chrono>
#include <regex>
#include <stdexcept>

#include "base/ids.h"
#include "canopy/query.h"

namespace canopy {
namespace {

constexpr size_t kMaxTimeSize = 64;  // std::regex needs stack in proportion to its input.

// Removes the leading digits of `text`, and returns their value.
uint64_t take_number(std::string_view& text, const char* expectation) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error == std::errc::result_out_of_range)
    throw std::invalid_argument("the value is too large");
  if (error != std::errc()) throw std::invalid_argument(expectation);
  text.remove_prefix(end - text.data());
  return number;
}

uint64_t multiply_within(uint64_t number, uint64_t factor, uint64_t limit) {
  if (number > limit / factor) throw std::invalid_argument("the value is too large");
  return number * factor;
}

// `fraction` has at most nine digits.
int64_t convert_to_nanoseconds(int64_t seconds, std::string fraction) {
  if (std::abs(seconds) >= INT64_MAX / kSecond)
    throw std::invalid_argument("expected a time between the years 1678 and 2261");
  fraction.resize(9, '0');
  return seconds * kSecond + std::stoll(fraction);
}

}  // namespace

uint32_t parse_owner_id(std::string_view text) {
  constexpr const char* kExpectation =
      "expected a decimal id, as `id -u NAME` or `id -g NAME` prints";
  const uint64_t id = take_number(text, kExpectation);
  if (!text.empty()) throw std::invalid_argument(kExpectation);
  return static_cast<uint32_t>(multiply_within(id, 1, UINT32_MAX));
}

uint32_t parse_type_mask(std::string_view text) {
  constexpr std::array<uint32_t, 7> kTypes = {S_IFREG,  S_IFDIR, S_IFLNK, S_IFIFO,
                                              S_IFSOCK, S_IFCHR, S_IFBLK};
  for (uint32_t mask = 0; !text.empty(); text.remove_prefix(2)) {
    const size_t index = std::string_view("fdlpscb").find(text.front());
    if (index >= kTypes.size()) break;
    mask |= get_type_bit(kTypes[index]);
    if (text.size() == 1) return mask;
    if (text[1] != ',') break;
  }
  throw std::invalid_argument("expected f, d, l, p, s, c or b, or several with commas");
}

uint64_t parse_byte_size(std::string_view text) {
  constexpr const char* kExpectation =
      "expected whole bytes with an optional unit K, M, G, T or P, such as 4096, 10M or 2GiB";
  uint64_t size = take_number(text, kExpectation);
  if (text.empty() || text == "B") return size;
  const size_t index = std::string_view("KMGTPkmgtp").find(text.front());
  text.remove_prefix(1);
  if (index == std::string_view::npos || !(text.empty() || text == "iB" || text == "B"))
    throw std::invalid_argument(kExpectation);
  for (size_t power = 0; power <= index % 5; ++power)
    size = multiply_within(size, text == "B" ? 1000 : 1024, UINT64_MAX);
  return size;
}

int64_t parse_age(std::string_view text) {
  constexpr const char* kExpectation =
      "expected a whole number and one of the units s, m, h, d and w, such as 30d";
  constexpr std::array<uint64_t, 5> kUnitSeconds = {1, 60, 3600, 86400, 604800};
  const uint64_t count = take_number(text, kExpectation);
  const size_t index = std::string_view("smhdw").find(text);
  if (text.size() != 1 || index >= kUnitSeconds.size()) throw std::invalid_argument(kExpectation);
  return static_cast<int64_t>(multiply_within(count, kUnitSeconds[index] * kSecond, INT64_MAX));
}

int64_t parse_time(std::string_view text) {
  const std::regex epoch_form(R"(@(\d{1,18})(?:\.(\d{1,9}))?)");
  const std::regex calendar_form(
      R"((\d{4})-(\d\d)-(\d\d))"
      R"((?:[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d)(?:\.(\d{1,9}))?)?)"
      R"((?:Z|([+-])([01]\d|2[0-3]):?([0-5]\d))?)?)");
  const std::string subject(text.size() <= kMaxTimeSize ? text : "");
  std::smatch match;
  if (std::regex_match(subject, match, epoch_form))
    return convert_to_nanoseconds(std::stoll(match[1]), match[2]);
  if (!std::regex_match(subject, match, calendar_form)) {
    throw std::invalid_argument(
        "expected a time such as 2027-01-31, 2027-01-31T08:00:00Z, 2027-01-31T08:00+01:00 or "
        "@1801382400; without an offset it is UTC");
  }
  const auto get_number = [&](size_t index) {
    return match[index].matched ? std::stoi(match[index]) : 0;
  };
  const auto date = std::chrono::year(get_number(1)) / get_number(2) / get_number(3);
  if (!date.ok()) throw std::invalid_argument("this date does not exist");
  const int offset_minutes = (get_number(9) * 60 + get_number(10)) * (match[8] == "-" ? -1 : 1);
  const std::chrono::sys_seconds time =
      std::chrono::sys_days(date) + std::chrono::hours(get_number(4)) +
      std::chrono::minutes(get_number(5) - offset_minutes) + std::chrono::seconds(get_number(6));
  return convert_to_nanoseconds(time.time_since_epoch().count(), match[7]);
}

}  // namespace canopy
