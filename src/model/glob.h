// Shell patterns for one name, as in find -name.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

namespace canopy {

// Has `*`, `?`, `[a-z]`, `[!a-z]`, the ASCII classes such as `[[:digit:]]`, and `\` to quote. A
// character is a UTF-8 sequence, or a byte that is not part of one. No locale applies.
class Glob {
 public:
  // The empty pattern matches every name. Throws std::invalid_argument, with the cause.
  explicit Glob(std::string_view pattern);

  // Adds its steps to `step_count`: at most the product of the sizes of the name and the pattern.
  bool matches_name(std::string_view name, uint64_t& step_count) const;

 private:
  using CharacterRange = std::pair<char32_t, char32_t>;  // Inclusive.

  // Unless it is a star, matches one character by the ranges [first_index, end_index).
  struct Token {
    bool is_star = false;
    bool is_negated = false;
    uint16_t first_index = 0;
    uint16_t end_index = 0;
  };

  // Each consumes what follows the opening bracket.
  void parse_set(std::string_view& pattern, Token& token);
  void parse_class(std::string_view& pattern);
  bool matches_character(const Token& token, char32_t character) const;

  std::vector<Token> tokens_;
  std::vector<CharacterRange> ranges_;
};

}  // namespace canopy
