#include "model/glob.h"

#include <algorithm>
#include <array>
#include <bit>
#include <stdexcept>
#include <string>

#include "canopy/query.h"

namespace canopy {
namespace {

constexpr char32_t kFirstInvalidByte = 0x110000;  // Above every code point.

// Each name has pairs of inclusive bounds.
constexpr std::array<std::pair<std::string_view, std::string_view>, 12> kCharacterClasses = {{
    {"alnum", "09AZaz"},
    {"alpha", "AZaz"},
    {"blank", "\t\t  "},
    {"cntrl", "\x01\x1f\x7f\x7f"},
    {"digit", "09"},
    {"graph", "!~"},
    {"lower", "az"},
    {"print", " ~"},
    {"punct", "!/:@[`{~"},
    {"space", "\t\r  "},
    {"upper", "AZ"},
    {"xdigit", "09AFaf"},
}};

// Requires that `text` is not empty.
char32_t take_character(std::string_view& text) {
  const auto lead = static_cast<uint8_t>(text.front());
  text.remove_prefix(1);
  if (lead < 0x80) return lead;
  const size_t tail_size = std::countl_one(lead) - 1;
  if (tail_size == 0 || tail_size > std::min<size_t>(3, text.size()))
    return kFirstInvalidByte + lead;
  char32_t character = lead & (0x3f >> tail_size);
  for (const char byte : text.substr(0, tail_size)) {
    if ((byte & 0xc0) != 0x80) return kFirstInvalidByte + lead;
    character = character << 6 | (byte & 0x3f);
  }
  constexpr std::array<char32_t, 4> kLowestCharacters = {0, 0x80, 0x800, 0x10000};
  if (character < kLowestCharacters[tail_size] || character >= kFirstInvalidByte ||
      (character >= 0xd800 && character < 0xe000)) {
    return kFirstInvalidByte + lead;
  }
  text.remove_prefix(tail_size);
  return character;
}

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

char32_t take_literal(std::string_view& pattern) {
  if (consume_prefix(pattern, "\\") && pattern.empty())
    throw std::invalid_argument("the glob ends with a backslash");
  return take_character(pattern);
}

}  // namespace

Glob::Glob(std::string_view pattern) {
  if (pattern.size() > kMaxGlobSize)
    throw std::invalid_argument("the glob has over " + std::to_string(kMaxGlobSize) + " bytes");
  if (pattern.find_first_of(std::string_view("/\0", 2)) != std::string_view::npos)
    throw std::invalid_argument("the glob is for one name, which cannot contain \"/\" or NUL");
  while (!pattern.empty()) {
    Token token{.first_index = static_cast<uint16_t>(ranges_.size())};
    if (consume_prefix(pattern, "*")) {
      token.is_star = true;
    } else if (consume_prefix(pattern, "?")) {
      token.is_negated = true;
    } else if (consume_prefix(pattern, "[")) {
      parse_set(pattern, token);
    } else {
      const char32_t character = take_literal(pattern);
      ranges_.emplace_back(character, character);
    }
    token.end_index = static_cast<uint16_t>(ranges_.size());
    tokens_.push_back(token);
  }
}

void Glob::parse_set(std::string_view& pattern, Token& token) {
  token.is_negated = consume_prefix(pattern, "!") || consume_prefix(pattern, "^");
  do {  // A closing bracket is a literal in the first position.
    if (pattern.empty())
      throw std::invalid_argument(R"(the glob has "[" without "]"; write "\[" for a literal one)");
    if (consume_prefix(pattern, "[:")) {
      parse_class(pattern);
      continue;
    }
    const char32_t low = take_literal(pattern);
    const bool is_range = pattern.size() > 1 && pattern[1] != ']' && consume_prefix(pattern, "-");
    const char32_t high = is_range ? take_literal(pattern) : low;
    if (high < low) throw std::invalid_argument("the glob has a range that ends below its start");
    ranges_.emplace_back(low, high);
  } while (!consume_prefix(pattern, "]"));
}

void Glob::parse_class(std::string_view& pattern) {
  for (const auto& [name, bounds] : kCharacterClasses) {
    if (!consume_prefix(pattern, std::string(name) + ":]")) continue;
    for (size_t index = 0; index < bounds.size(); index += 2)
      ranges_.emplace_back(bounds[index], bounds[index + 1]);
    return;
  }
  throw std::invalid_argument("the glob has an unknown character class");
}

bool Glob::matches_character(const Token& token, char32_t character) const {
  for (size_t index = token.first_index; index < token.end_index; ++index) {
    if (ranges_[index].first <= character && character <= ranges_[index].second)
      return !token.is_negated;
  }
  return token.is_negated;
}

// Only the last star backtracks: it can absorb whatever a longer match of an earlier one would.
bool Glob::matches_name(std::string_view name, uint64_t& step_count) const {
  if (tokens_.empty()) return true;
  size_t index = 0;
  size_t index_after_star = 0;
  std::string_view name_after_star;
  while (!name.empty()) {
    if (index < tokens_.size()) {
      const Token& token = tokens_[index++];
      step_count += 1 + token.end_index - token.first_index;
      if (token.is_star) {
        if (index == tokens_.size()) return true;
        index_after_star = index;
        name_after_star = name;
        continue;
      }
      if (matches_character(token, take_character(name))) continue;
    }
    if (index_after_star == 0) return false;
    take_character(name_after_star);
    name = name_after_star;
    index = index_after_star;
  }
  while (index < tokens_.size() && tokens_[index].is_star) ++index;
  return index == tokens_.size();
}

}  // namespace canopy
