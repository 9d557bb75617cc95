#include "client/directory_reader.h"

#include <gtest/gtest.h>

#include <map>

#include "model/key.h"

namespace canopy {
namespace {

// A directory in seven segments, at whose ends pages stop early.
struct DirectoryReaderTest : testing::Test {
  static constexpr uint64_t kSegmentWidth = UINT64_MAX / 7 + 1;

  void add_names(size_t name_count, uint64_t max_hash = UINT64_MAX) {
    for (size_t index = 0; names.size() < name_count; ++index) {
      const std::string name = std::to_string(index);
      if (hash_name(name) <= max_hash) names[hash_name(name)] = name;
    }
  }

  Response read_page(uint64_t cookie) const {
    if (cookie > failing_cookie) return {.error = ESTALE};
    const uint64_t segment = cookie / kSegmentWidth;
    Response page;
    page.next_cookie = segment == 6 ? 0 : (segment + 1) * kSegmentWidth;
    for (auto name = names.lower_bound(cookie);
         name != names.end() && name->first / kSegmentWidth == segment; ++name) {
      if (page.entries.size() == kMaxPageEntryCount) {
        page.next_cookie = name->first;
        break;
      }
      page.entries.push_back({name->second});
    }
    return page;
  }

  int read_directory() {
    listed_names.clear();
    const auto execute = [&](const std::vector<Request>& requests) {
      ++round_trip_count;
      std::vector<Response> pages;
      pages.reserve(requests.size());
      for (const Request& request : requests) pages.push_back(read_page(request.cookie));
      return pages;
    };
    return read_all_pages({Operation::kReaddir}, execute,
                          [&](std::vector<DirectoryEntry>& entries, uint64_t) {
                            for (const DirectoryEntry& entry : entries)
                              listed_names.push_back(entry.name);
                          });
  }

  void expect_complete_listing() {
    ASSERT_EQ(read_directory(), 0);
    std::vector<std::string> expected;
    expected.reserve(names.size());
    for (const auto& [hash, name] : names) expected.push_back(name);
    EXPECT_TRUE(listed_names == expected) << "name_count=" << names.size();
  }

  std::map<uint64_t, std::string> names;  // By hash.
  std::vector<std::string> listed_names;
  uint64_t failing_cookie = UINT64_MAX;
  size_t round_trip_count = 0;
};

TEST_F(DirectoryReaderTest, ListsEachNameOnceInCookieOrder) {
  for (const size_t name_count : {0, 1, 1024, 1025, 7000, 30'000}) {
    add_names(name_count);
    expect_complete_listing();
  }
}

TEST_F(DirectoryReaderTest, ListsNamesWhoseHashesAreNotUniform) {
  add_names(20'000, UINT64_MAX / 4);
  expect_complete_listing();
  add_names(100'000);
  std::erase_if(
      names, [](const auto& name) { return name.first < UINT64_MAX / 2 && name.first % 16 != 0; });
  expect_complete_listing();
}

TEST_F(DirectoryReaderTest, ReadsManyPagesPerRoundTrip) {
  add_names(size_t{200} * kMaxPageEntryCount);
  expect_complete_listing();
  EXPECT_LT(round_trip_count, 25);
}

TEST_F(DirectoryReaderTest, ReturnsTheErrorOfALaterPage) {
  add_names(30'000);
  failing_cookie = UINT64_MAX / 2;
  EXPECT_EQ(read_directory(), ESTALE);
}

}  // namespace
}  // namespace canopy
