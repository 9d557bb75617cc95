// Each test has a correct history, and the anomaly that the checker must tell from it.
#include "bench/checker/checker.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <deque>

namespace canopy::checker {
namespace {

using enum Operation;
using testing::HasSubstr;

Response make_file(uint64_t number, uint32_t link_count = 1) {
  return {.attributes = {number, S_IFREG, link_count}, .handle = std::to_string(number)};
}

Response make_directory(uint64_t number) { return {.attributes = {number, S_IFDIR, 1}}; }

// The file "a" has inode number 10, "b" has 11, and so on.
Response make_page(std::string_view names, uint64_t next_cookie = 0) {
  Response response{.next_cookie = next_cookie};
  for (const char name : names) response.entries.push_back({{name}, name - 'a' + 10U, S_IFREG});
  return response;
}

Request make_request(Operation operation, const char* path, const char* destination = "") {
  return {operation, {.path = path}, {.path = destination}};
}

class CheckerTest : public testing::Test {
 protected:
  Call& add_call(int64_t start, int64_t end, const Request& request,
                 const Response& response = {}) {
    return calls_.emplace_back(Call{request, response, start, end});
  }

  void add_files(std::string_view names) {
    for (const DirectoryEntry& entry : make_page(names).entries) {
      add_call(0, 0, make_request(kMknod, entry.name.c_str()), make_file(entry.inode_number));
    }
  }

  // Creates of `names` in `directory` during [7, 8], whose orders exhaust a backtracking search.
  void add_concurrent_creates(const std::string& directory, std::string_view names) {
    for (const DirectoryEntry& entry : make_page(names).entries) {
      add_call(7, 8, make_request(kMknod, (directory + entry.name).c_str()),
               make_file(entry.inode_number));
    }
  }

  CheckResult run_check(const CheckSettings& settings = {}) const {
    return check_history(std::vector(calls_.begin(), calls_.end()), settings);
  }

  // Expects the history to be linearizable, but not after `anomaly` is assigned to `field`.
  template <typename Field>
  void expect_anomaly(Field& field, std::type_identity_t<Field> anomaly) {
    EXPECT_EQ(run_check().explanation, "");
    std::swap(field, anomaly);
    EXPECT_EQ(run_check().verdict, Verdict::kViolation);
    std::swap(field, anomaly);
  }

 private:
  std::deque<Call> calls_;
};

TEST_F(CheckerTest, RejectsLostCreate) {
  add_call(1, 5, make_request(kMknod, "a"), make_file(10));
  expect_anomaly(add_call(5, 9, make_request(kStat, "a"), {ENOENT}).start_time, 6);
}

TEST_F(CheckerTest, RejectsTwoWinnersOfOneName) {
  add_call(1, 5, make_request(kMknod, "a"), make_file(10));
  expect_anomaly(add_call(1, 2, make_request(kMknod, "a"), {EEXIST}).response, make_file(11));
}

TEST_F(CheckerTest, RejectsRetryThatExecutedTwice) {
  add_files("a");
  Call& unlink = add_call(1, 5, make_request(kUnlink, "a"));
  add_call(6, 7, make_request(kStat, "a"), {ENOENT});
  expect_anomaly(unlink.response.error, ENOENT);
}

TEST_F(CheckerTest, RejectsHalfAppliedRename) {
  add_files("a");
  add_call(1, 9, make_request(kRename, "a", "b"));
  Call& first = add_call(2, 3, make_request(kStat, "b"), make_file(10));
  Call& second = add_call(4, 5, make_request(kStat, "a"), {ENOENT});
  expect_anomaly(second.response, make_file(10));
  std::swap(first.request, second.request);
  std::swap(first.response, second.response);
  expect_anomaly(second.response, {ENOENT});
}

TEST_F(CheckerTest, RejectsDirectoryCycle) {
  add_call(0, 0, make_request(kMkdir, "a"), make_directory(10));
  add_call(0, 0, make_request(kMkdir, "b"), make_directory(11));
  add_call(1, 9, make_request(kRename, "a", "b/a"));
  expect_anomaly(add_call(1, 9, make_request(kRename, "b", "a/b"), {ENOENT}).response.error, 0);
}

TEST_F(CheckerTest, RejectsCreateThroughRenamedAncestor) {
  add_call(0, 0, make_request(kMkdir, "a"), make_directory(10));
  add_call(1, 2, make_request(kRename, "a", "b"));
  expect_anomaly(add_call(2, 9, make_request(kMknod, "a/file"), make_file(11)).start_time, 3);
}

TEST_F(CheckerTest, RejectsStalePermission) {
  add_call(1, 2, {kSetattr, {.path = "/"}, {}, kSetMode}, make_directory(kRootInodeNumber));
  Call& lookup = add_call(3, 4, make_request(kStat, "a"), {EACCES});
  lookup.request.credentials = {101, 201};
  expect_anomaly(lookup.response.error, ENOENT);
}

TEST_F(CheckerTest, RejectsCreateInRemovedDirectory) {
  add_call(0, 0, make_request(kMkdir, "a"), make_directory(10));
  add_call(1, 9, make_request(kMknod, "a/file"), make_file(11));
  expect_anomaly(add_call(1, 2, make_request(kRmdir, "a"), {ENOTEMPTY}).response.error, 0);
}

TEST_F(CheckerTest, RejectsChangedOrReusedInodeNumberAndHandle) {
  add_files("a");
  Call& stat = add_call(1, 1, make_request(kStat, "a"), make_file(10));
  expect_anomaly(stat.response, make_file(12));
  add_call(2, 2, make_request(kUnlink, "a"));
  Call& create = add_call(3, 3, make_request(kMknod, "a"), make_file(11));
  expect_anomaly(create.response, make_file(10));
  expect_anomaly(create.response.handle, "10");
}

TEST_F(CheckerTest, FollowsHandleThroughRenameUntilLastUnlink) {
  add_files("a");
  add_call(1, 1, make_request(kRename, "a", "b"));
  Call& link = add_call(2, 2, make_request(kLink, "b", "c"), make_file(10, 2));
  expect_anomaly(link.response.attributes.link_count, 1);
  add_call(3, 3, make_request(kUnlink, "b"));
  expect_anomaly(add_call(4, 4, {kStat, {"10"}}, make_file(10)).response, {ESTALE});
  add_call(5, 5, make_request(kUnlink, "c"));
  expect_anomaly(add_call(6, 6, {kStat, {"10"}}, {ESTALE}).response, make_file(10));
}

TEST_F(CheckerTest, PredictsOnlyExplicitTimes) {
  add_files("a");
  Response response = make_file(10);
  response.attributes.mtime_ns = 7;
  add_call(1, 1, {kSetattr, {.path = "a"}, {}, kSetMtime}, response).request.mtime_ns = 7;
  response.attributes.atime_ns = response.attributes.ctime_ns = 99;
  expect_anomaly(add_call(2, 2, make_request(kStat, "a"), response).response.attributes.mtime_ns,
                 8);
}

TEST_F(CheckerTest, AppliesUnknownOutcomeAtMostOnceAndOnlyAfterItsStart) {
  Call& create = add_call(1, 2, make_request(kMknod, "a"), {kOutcomeUnknown});
  add_call(3, 3, make_request(kStat, "a"), {ENOENT});
  add_call(4, 4, make_request(kStat, "a"), make_file(10));
  expect_anomaly(create.start_time, 5);
  add_call(6, 6, make_request(kUnlink, "a"));
  expect_anomaly(add_call(7, 7, make_request(kStat, "a"), {ENOENT}).response, make_file(11));
}

TEST_F(CheckerTest, RejectsSinglePageThatIsNotAtomic) {
  add_call(2, 3, make_request(kMknod, "a"), make_file(10));
  add_call(4, 5, make_request(kMknod, "b"), make_file(11));
  Call& listing = add_call(1, 9, make_request(kReaddir, "/"), make_page("a"));
  expect_anomaly(listing.response, make_page("b"));
  expect_anomaly(listing.response, make_page("aa"));
}

TEST_F(CheckerTest, ReadsAttributesOfListedEntriesSeparately) {
  add_files("ab");
  add_call(0, 0, make_request(kMkdir, "z"), make_directory(20));
  add_call(2, 3, make_request(kLink, "a", "z/a"), make_file(10, 2));
  add_call(4, 5, make_request(kLink, "b", "z/b"), make_file(11, 2));
  Call& listing = add_call(1, 9, {kReaddir, {.path = "/"}, {}, kWithAttributes});
  listing.response.entries = {{"a", 10, S_IFREG, "", make_file(10, 1).attributes},
                              {"b", 11, S_IFREG, "", make_file(11, 2).attributes},
                              {"z", 20, S_IFDIR, "", make_directory(20).attributes}};
  expect_anomaly(listing.start_time, 4);
  expect_anomaly(listing.response.entries[0].attributes, make_file(11).attributes);
}

TEST_F(CheckerTest, RequiresEachStableEntryOnceInPagedListing) {
  add_files("abcd");
  add_call(1, 2, make_request(kReaddir, "/"), make_page("a", 77));
  add_call(3, 3, make_request(kUnlink, "b"));
  add_call(3, 3, make_request(kMknod, "e"), make_file(14));
  Call& page = add_call(4, 5, make_request(kReaddir, "/"), make_page("cd"));
  page.request.cookie = 77;
  expect_anomaly(page.response, make_page("c"));
  expect_anomaly(page.response, make_page("acd"));
  expect_anomaly(page.response, make_page("bcd"));
}

TEST_F(CheckerTest, ExplainsViolationWithRelatedCallsOnly) {
  add_files("ab");
  add_call(1, 2, make_request(kStat, "a"), {ENOENT});
  const std::string explanation = run_check().explanation;
  EXPECT_THAT(explanation, HasSubstr(R"([1, 2] client 0: stat("a") as 0:0 -> ENOENT)"));
  EXPECT_THAT(explanation, HasSubstr(R"(mknod("a"))"));
  EXPECT_THAT(explanation, Not(HasSubstr(R"(mknod("b"))")));
}

// The greedy strategy appends the first exchange before the unlink, where it has no effect. After
// that write is postponed, the greedy strategy also fails again on the stat.
TEST_F(CheckerTest, PostponesLongWritePastManyConcurrentCallsAndAnotherConflict) {
  const std::string names = "cdefghijklmnopqrstuvwxyz";
  add_call(-1, -1, make_request(kMkdir, "main"), make_directory(102));
  add_call(0, 0, make_request(kMknod, "main/a"), make_file(10));
  add_call(1, 1, make_request(kLink, "main/a", "main/b"), make_file(10, 2));
  add_call(2, 20, make_request(kRename, "main/a", "main/b")).request.flags = kExchange;
  add_call(3, 4, make_request(kUnlink, "main/b"));
  add_call(5, 6, make_request(kMknod, "main/b"), make_file(11));
  add_concurrent_creates("main/", names);

  add_call(0, 0, make_request(kMkdir, "one"), make_directory(100));
  add_call(0, 0, make_request(kMkdir, "two"), make_directory(101));
  add_call(10, 13, make_request(kRename, "one", "two")).request.flags = kExchange;
  add_call(11, 12, make_request(kMknod, "one/A"), make_file(200));
  add_call(14, 15, make_request(kStat, "one/A"), make_file(200));

  Response listing = make_page("ab" + names);
  std::swap(listing.entries[0].inode_number, listing.entries[1].inode_number);
  add_call(21, 22, make_request(kReaddir, "main"), listing);
  EXPECT_EQ(run_check({.work_limit = 1'000'000}).verdict, Verdict::kLinearizable);
}

// The greedy strategy appends the exchange before the unlink, where it has no effect.
TEST_F(CheckerTest, PostponesLongWritePastManyConcurrentCalls) {
  const std::string names = "cdefghijklmnopqrstuvwxyz";
  add_files("a");
  add_call(1, 1, make_request(kLink, "a", "b"), make_file(10, 2));
  add_call(2, 9, make_request(kRename, "a", "b")).request.flags = kExchange;
  add_call(3, 4, make_request(kUnlink, "b"));
  add_call(5, 6, make_request(kMknod, "b"), make_file(11));
  add_concurrent_creates("/", names);
  Response listing = make_page("ab" + names);
  std::swap(listing.entries[0].inode_number, listing.entries[1].inode_number);
  add_call(10, 11, make_request(kReaddir, "/"), listing);
  EXPECT_EQ(run_check({.work_limit = 100'000}).verdict, Verdict::kLinearizable);
}

// The greedy strategy appends the create first, because it is due first.
TEST_F(CheckerTest, AdvancesWriteBeforeManyConcurrentCalls) {
  const std::string names = "bcdefghijklmnopqrstuvwxyz";
  add_call(0, 0, make_request(kMkdir, "one"), make_directory(100));
  add_call(0, 0, make_request(kMkdir, "two"), make_directory(101));
  add_call(1, 5, make_request(kRename, "one", "two")).request.flags = kExchange;
  add_call(2, 3, make_request(kMknod, "one/a"), make_file(10));
  add_concurrent_creates("one/", names);
  add_call(10, 11, make_request(kReaddir, "one"), make_page("a" + names));
  EXPECT_EQ(run_check({.work_limit = 100'000}).verdict, Verdict::kLinearizable);
}

// Each create reduces the distance of the first listing, but only the exchange is required.
TEST_F(CheckerTest, RemovesUnknownOutcomesBeforeManyConcurrentCalls) {
  const std::string names = "defghijklmnopqrstuvwxyz";
  add_call(-2, -2, make_request(kMkdir, "one"), make_directory(100));
  add_call(-2, -2, make_request(kMkdir, "two"), make_directory(101));
  for (const char* path : {"two/a", "two/b", "two/c"}) {  // No result reveals their inode numbers.
    add_call(-1, -1, make_request(kMknod, path), {kOutcomeUnknown});
    add_call(0, 0, make_request(kMknod, path), {EEXIST});
  }
  add_call(1, 1, make_request(kMknod, "one/a"), {kOutcomeUnknown});
  add_call(1, 1, make_request(kMknod, "one/b"), {kOutcomeUnknown});
  add_call(2, 2, make_request(kRename, "one", "two"), {kOutcomeUnknown}).request.flags = kExchange;
  add_call(3, 4, make_request(kReaddir, "one"), make_page("abc"));
  add_concurrent_creates("two/", names);
  add_call(10, 11, make_request(kReaddir, "two"), make_page(names));
  EXPECT_EQ(run_check({.work_limit = 100'000}).verdict, Verdict::kLinearizable);
}

// When the stat is due, the path of the truncation no longer exists.
TEST_F(CheckerTest, InsertsUnknownOutcomeBeforeManyConcurrentCalls) {
  add_files("a");
  add_call(1, 1, {.operation = kSetattr, .location = {.path = "a"}, .flags = kSetSize, .size = 5},
           {kOutcomeUnknown});
  add_call(2, 3, make_request(kRename, "a", "b"));
  for (uint32_t index = 0; index < 24; ++index) {
    add_call(7, 8,
             {.operation = kSetXattr,
              .location = {.path = "b"},
              .name = "user." + std::to_string(index)});
  }
  Response stat = make_file(10);
  stat.attributes.size = 5;
  add_call(10, 11, make_request(kStat, "b"), stat);
  EXPECT_EQ(run_check({.work_limit = 100'000}).verdict, Verdict::kLinearizable);
}

// The listing needs the create and the rename, and precedes the other creates.
TEST_F(CheckerTest, InsertsTwoUnknownOutcomesAndLongReadBeforeManyConcurrentCalls) {
  add_call(1, 1, make_request(kMknod, "a"), {kOutcomeUnknown});
  add_call(2, 2, make_request(kRename, "a", "b"), {kOutcomeUnknown});
  add_concurrent_creates("/", "cdefghijklmnopqrstuvwxyz");
  for (int64_t time = 9; time < 2000; time += 2) {
    add_call(time, time, make_request(kMkdir, "directory"), make_directory(100 + time));
    add_call(time + 1, time + 1, make_request(kRmdir, "directory"));
  }
  add_call(3, 3000, make_request(kReaddir, "/"), make_page("b"));
  EXPECT_EQ(run_check({.work_limit = 1'000'000}).verdict, Verdict::kLinearizable);
}

// An unknown unlink reduces the listing's distance, but fails after the exchange, which the listing
// needs. The other listing then fits only before that exchange.
TEST_F(CheckerTest, InsertsUnknownOutcomeThatExcludesAnotherOne) {
  const std::string names = "cdefghijklmnopqrstuvwxyz";
  add_call(-1, -1, make_request(kMkdir, "one"), make_directory(100));
  add_call(-1, -1, make_request(kMkdir, "two"), make_directory(101));
  add_call(0, 0, make_request(kMknod, "one/a"), make_file(10));
  add_call(0, 0, make_request(kMknod, "one/b"), make_file(11));
  add_call(1, 1, make_request(kUnlink, "one/a"), {kOutcomeUnknown});
  add_call(2, 2, make_request(kRename, "one", "two"), {kOutcomeUnknown}).request.flags = kExchange;
  add_call(3, 20, make_request(kReaddir, "two"), make_page(""));
  add_concurrent_creates("one/", names);
  add_call(10, 11, make_request(kReaddir, "one"), make_page(names));
  EXPECT_EQ(run_check({.work_limit = 1'000'000}).verdict, Verdict::kLinearizable);
}

// The greedy strategy appends both long creates before the first rename, after which they would
// fail.
TEST_F(CheckerTest, DelaysTwoWritesPastManyConcurrentCalls) {
  const std::string names = "cdefghijklmnopqrstuvwxyz";
  add_call(0, 0, make_request(kMkdir, "one"), make_directory(100));
  add_call(0, 0, make_request(kMkdir, "two"), make_directory(101));
  add_call(1, 6, make_request(kMknod, "one/a"), make_file(10));
  add_call(1, 6, make_request(kMknod, "one/b"), make_file(11));
  add_call(2, 3, make_request(kRename, "one", "old"));
  add_call(4, 5, make_request(kRename, "two", "one"));
  add_concurrent_creates("one/", names);
  add_call(10, 11, make_request(kReaddir, "one"), make_page("ab" + names));
  EXPECT_EQ(run_check({.work_limit = 1'000'000}).verdict, Verdict::kLinearizable);
}

// The unknown symlink changes nothing that the stat reads, but redirects the create before it.
TEST_F(CheckerTest, InsertsUnknownOutcomeThatRedirectsAnotherWrite) {
  add_call(0, 0, make_request(kMkdir, "one"), make_directory(100));
  add_call(0, 0, make_request(kMkdir, "two"), make_directory(101));
  add_call(1, 1, {.operation = kSymlink, .location = {.path = "one/a"}, .value = "../two/b"},
           {kOutcomeUnknown});
  Response created = make_file(10);
  created.created = true;
  add_call(2, 3, make_request(kCreate, "one/a"), created);
  add_concurrent_creates("two/", "cdefghijklmnopqrstuvwxyz");
  add_call(10, 11, make_request(kStat, "two/b"), make_file(10));
  EXPECT_EQ(run_check({.work_limit = 1'000'000}).verdict, Verdict::kLinearizable);
}

TEST_F(CheckerTest, AcceptsUnknownOutcomeThatTakesEffectAfterItsReturn) {
  add_call(1, 2, make_request(kMknod, "a"), {kOutcomeUnknown});
  for (int64_t time = 3; time < 9; ++time) add_call(time, time, make_request(kStat, "a"), {ENOENT});
  add_call(10, 11, make_request(kStat, "a"), make_file(10));
  EXPECT_EQ(run_check().verdict, Verdict::kLinearizable);
}

TEST_F(CheckerTest, IsInconclusiveWhenWorkLimitIsReached) {
  add_files("abcdefghij");
  add_call(1, 2, make_request(kStat, "a"), {ENOENT});
  EXPECT_EQ(run_check({.work_limit = 100}).verdict, Verdict::kInconclusive);
  EXPECT_EQ(run_check().verdict, Verdict::kViolation);
}

}  // namespace
}  // namespace canopy::checker
