// The text forms of a query's filter, and its glob.
#include "client/filter_text.h"

#include <fnmatch.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <random>

#include "base/ids.h"
#include "canopy/query.h"
#include "model/glob.h"

namespace canopy {
namespace {

bool matches_glob(std::string_view pattern, std::string_view name) {
  uint64_t step_count = 0;
  return Glob(pattern).matches_name(name, step_count);
}

TEST(GlobTest, AgreesWithFnmatch) {
  const std::vector<std::string> tokens = {
      "a",           "b",   "-",    "]",    "*",     "*",    "?",
      "\\*",         "\\[", "[ab]", "[!a]", "[]-b]", "[a-]", "[[:punct:]1]",
      "[^[:alpha:]]"};
  std::mt19937 random(1);
  int match_count = 0;
  for (int round = 0; round < 50'000; ++round) {
    std::string pattern;
    std::string name;
    for (size_t count = 1 + random() % 5; count > 0; --count)
      pattern += tokens[random() % tokens.size()];
    for (size_t count = 1 + random() % 6; count > 0; --count) name += "aab-]*[1.\n"[random() % 10];
    const bool expected = fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
    ASSERT_EQ(matches_glob(pattern, name), expected) << pattern << " " << name;
    match_count += expected ? 1 : 0;
  }
  EXPECT_GT(match_count, 2000);
}

TEST(GlobTest, CharacterIsUtf8SequenceOrInvalidByte) {
  EXPECT_TRUE(matches_glob("?", "é"));
  EXPECT_FALSE(matches_glob("??", "é"));
  EXPECT_TRUE(matches_glob("[à-ü]x", "éx"));
  EXPECT_FALSE(matches_glob("*\xa9", "é"));
  EXPECT_TRUE(matches_glob("\xff?", "\xff\xc3"));
  EXPECT_FALSE(matches_glob("\xe9", "é"));
  EXPECT_FALSE(matches_glob("a", "\xc1\xa1"));  // An overlong encoding.
}

TEST(GlobTest, ManyStarsTakeBoundedSteps) {
  std::string pattern;
  while (pattern.size() + 3 < kMaxGlobSize) pattern += "*a";
  uint64_t step_count = 0;
  EXPECT_FALSE(Glob(pattern.substr(0, 200) + "*b").matches_name(std::string(255, 'a'), step_count));
  EXPECT_LT(step_count, 1000);
}

TEST(GlobTest, RejectsMalformedPattern) {
  for (const char* pattern :
       {"[", "[]", "[!]", "[a", "[a-", "a\\", "[\\", "[z-a]", "[[:word:]]", "a/b"})
    EXPECT_THROW(Glob{pattern}, std::invalid_argument) << pattern;
  EXPECT_THROW(Glob(std::string(kMaxGlobSize + 1, 'a')), std::invalid_argument);
}

TEST(FilterTextTest, ParsesEachForm) {
  EXPECT_EQ(parse_owner_id("010"), 10);
  EXPECT_EQ(parse_type_mask("f,l"), get_type_bit(S_IFREG) | get_type_bit(S_IFLNK));
  EXPECT_EQ(parse_byte_size("0"), 0);
  EXPECT_EQ(parse_byte_size("10M"), 10 << 20);
  EXPECT_EQ(parse_byte_size("2GiB"), uint64_t{2} << 30);
  EXPECT_EQ(parse_byte_size("3kB"), 3000);
  EXPECT_EQ(parse_age("30d"), kSecond * 30 * 86400);
  EXPECT_EQ(parse_time("1970-01-02"), 86400 * kSecond);
  EXPECT_EQ(parse_time("2027-01-31T08:00:00Z"), parse_time("@1801382400"));
  EXPECT_EQ(parse_time("2027-01-31 09:30+01:30"), parse_time("@1801382400"));
  EXPECT_EQ(parse_time("1969-12-31T23:59:59.25"), -750 * kMillisecond);
}

TEST(FilterTextTest, RejectsEverythingElse) {
  for (const char* text : {"", "-1", "root", "1 ", "4294967296"})
    EXPECT_THROW(parse_owner_id(text), std::invalid_argument) << text;
  for (const char* text : {"", "x", "fd", "f,", ",f", "file"})
    EXPECT_THROW(parse_type_mask(text), std::invalid_argument) << text;
  for (const char* text : {"", "M", "-1", "1.5G", "1X", "1Mi", "16384P", "18446744073709551616"})
    EXPECT_THROW(parse_byte_size(text), std::invalid_argument) << text;
  for (const char* text : {"", "30", "d", "-1d", "1.5h", "1M", "1sm", "200000d"})
    EXPECT_THROW(parse_age(text), std::invalid_argument) << text;
  for (const char* text : {"", "yesterday", "2027-02-29", "2027-1-1", "2027-01-31T24:00",
                           "9999-01-01", "@", "@99999999999", "1801382400"})
    EXPECT_THROW(parse_time(text), std::invalid_argument) << text;
}

}  // namespace
}  // namespace canopy
