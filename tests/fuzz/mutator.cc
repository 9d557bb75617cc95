#include "fuzz/mutator.h"

namespace canopy::fuzz {
namespace {

using namespace std::string_view_literals;

// Significant in paths, keys, varints or trace files.
constexpr std::array kTokens = {"/"sv,
                                "/.."sv,
                                "/."sv,
                                "/a"sv,
                                "\0"sv,
                                "\1"sv,
                                "\2"sv,
                                "\xff"sv,
                                "\xff\xff\xff\xff\1"sv,
                                "\xff\xff\xff\xff\xff\xff\xff\xff\xff\1"sv,
                                "\t"sv,
                                "\n"sv,
                                "\r"sv,
                                "%"sv,
                                "%00"sv,
                                "|"sv,
                                "-"sv,
                                "\xef\xbb\xbf"sv,
                                "4294967295"sv,
                                "9223372036854775807"sv};

}  // namespace

void Mutator::mutate_bytes(std::string& bytes) {
  const size_t offset = random_.draw_index(bytes.size() + 1);
  const size_t size = random_.draw_element({0, 1, 1, 2, 5, 13, 64});
  const std::string part = bytes.substr(random_.draw_percent(30) ? 0 : offset, size);
  switch (random_.draw_index(8)) {
    case 0:
      bytes.resize(offset);
      break;
    case 1:
      bytes.erase(offset, size);
      break;
    case 2:
    case 3:
      bytes.replace(offset, size, random_.draw_element(kTokens));
      break;
    case 4:
      for (int count = random_.draw_element({1, 1, 33, 101, 205, 900}); count > 0; --count) {
        bytes.insert(bytes.starts_with(part) ? 0 : offset, part);
      }
      break;
    case 5:
      bytes.resize(random_.draw_element({255, 256, 513, 1025, 4095, 4096}), 'x');
      break;
    default:
      if (offset == bytes.size()) bytes.push_back('\0');
      bytes[offset] = static_cast<char>(mutate_integer(static_cast<uint8_t>(bytes[offset])));
  }
}

uint64_t Mutator::mutate_integer(uint64_t value) {
  const uint64_t delta = random_.draw_between(-2, 2);
  switch (random_.draw_index(5)) {
    case 0:
      return delta;
    case 1:
      return value + delta;
    case 2:
      return value ^ (uint64_t{1} << (random_.draw_log_uniform(1, 64) - 1));
    case 3:
      return (uint64_t{1} << random_.draw_element({8, 16, 31, 32, 63})) + delta;
    default:
      return random_.draw_index(32);
  }
}

}  // namespace canopy::fuzz
