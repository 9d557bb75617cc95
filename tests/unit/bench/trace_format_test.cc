#include "bench/trace_format.h"

#include <gmock/gmock.h>

#include "unit/bench/temporary_directory.h"

namespace canopy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;
using TraceFormatTest = TemporaryDirectoryTest;

TEST_F(TraceFormatTest, EscapesOnlySeparatorsControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(escape_text("/a b/é€😀"), "/a b/é€😀");
  EXPECT_EQ(escape_text("%\t\r\n\x1b"), "%25%09%0D%0A%1B");
  EXPECT_EQ(escape_text("\xff\xc0\xaf\xed\xa0\x80\xe2\x82"), "%FF%C0%AF%ED%A0%80%E2%82");
}

TEST_F(TraceFormatTest, RoundTripsEveryByteInAPath) {
  std::string path = "/";
  for (int byte = 0; byte < 256; ++byte) path.push_back(static_cast<char>(byte));
  std::string content;
  append_tree_line(content, {'l', path});
  EXPECT_THAT(read_final_file(write_file("final.tsv", content)).entries,
              ElementsAre(TreeEntry{'l', path}));
}

TEST_F(TraceFormatTest, AcceptsByteOrderMarkCrlfCommentsAndMissingFinalNewline) {
  const auto file = write_file("setup.tsv", "\xef\xbb\xbf# tree\r\nd\t/a\r\n\r\n\t\nf\t/a/b");
  EXPECT_THAT(read_setup_file(file).entries,
              ElementsAre(TreeEntry{'d', "/a"}, TreeEntry{'f', "/a/b"}));
  EXPECT_THAT(read_setup_file(write_file("empty.tsv", "")).entries, ElementsAre());
}

TEST_F(TraceFormatTest, RoundTripsOperationsAndBuildsRequests) {
  const std::string content =
      "0\t7\trename\t/a%09\t/b%25\tOK|ENOENT\tburst1\n"
      "5\t0\tchmod\t/b\t640\tOK\tbackground\n"
      "5\t1\ttruncate\t/b\t5000000000\tOK\tburst1\n";
  const OperationTrace trace = read_operations_file(write_file("ops.tsv", content));
  std::string output;
  for (const TraceOperation& operation : trace.operations) {
    append_operation_line(output, operation,
                          format_results(trace.expected_results[operation.expected_index]),
                          trace.tags[operation.tag_index]);
  }
  EXPECT_EQ(output, content);
  EXPECT_THAT(trace.tags, ElementsAre("background", "burst1"));
  EXPECT_TRUE(trace.is_expected(trace.operations[0], ENOENT));
  EXPECT_FALSE(trace.is_expected(trace.operations[1], ENOENT));
  EXPECT_EQ(make_trace_request(trace.operations[0]).destination.path, "/b%");
  EXPECT_EQ(make_trace_request(trace.operations[1]).mode, 0640);
  EXPECT_EQ(make_trace_request(trace.operations[2]).size, 5'000'000'000);
}

TEST_F(TraceFormatTest, NamesFileLineAndCauseOfAnInvalidOperation) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"9 0 stat /a - OK background", "expected 7 tab-separated UTF-8 fields, found 1"},
      {"8\t0\tstat\t/a\t-\tOK\tbackground", "time_us is \"8\", expected at least 9"},
      {"9\t-1\tstat\t/a\t-\tOK\tbackground", "client is \"-1\""},
      {"9\t0\topen\t/a\t-\tOK\tbackground", "op is \"open\""},
      {"9\t0\tstat\ta\t-\tOK\tbackground", "path is \"a\", expected an absolute path"},
      {"9\t0\tstat\t/a%4\t-\tOK\tbackground", "the text after '%' in path is \"4\""},
      {"9\t0\tchmod\t/a\t888\tOK\tbackground", "arg is \"888\", expected an octal integer"},
      {"9\t0\tlink\t/a\t-\tOK\tbackground", "arg is \"-\", expected an absolute path"},
      {"9\t0\tstat\t/a\t-\tOK|ENOPE\tbackground", "a result in expected is \"ENOPE\""},
      {"9\t0\tstat\t/a\t-\tOK\tother", "tag is \"other\""},
      {"# comment\r9\t0\tstat\t/a\t-\tOK\tbackground", "carriage return inside a line"}};
  for (const auto& [line, cause] : cases) {
    const auto file = write_file("ops.tsv", "9\t0\tstat\t/\t-\tOK\tbackground\n\n" + line);
    EXPECT_THAT([&] { read_operations_file(file); },
                ThrowsMessage<TraceError>(HasSubstr("ops.tsv:3: " + cause)));
  }
}

TEST_F(TraceFormatTest, RoundTripsHistoryAndRejectsInvalidIndexes) {
  const HistoryRow readlink{1, 10, 20, 0, "a\tb"};
  const HistoryRow unknown{0, 5, 5, kOutcomeUnknown};
  std::string content;
  append_history_line(content, readlink);
  append_history_line(content, unknown);
  EXPECT_EQ(content, "1\t10\t20\tOK\ta%09b\n0\t5\t5\tUNKNOWN\t-\n");
  const auto file = write_file("history.tsv", content);
  EXPECT_THAT(read_history_file(file, 2).rows, ElementsAre(readlink, unknown));
  EXPECT_THROW(read_history_file(file, 1), TraceError);
  EXPECT_THROW(read_history_file(write_file("duplicates.tsv", content + content), 2), TraceError);
}

TEST_F(TraceFormatTest, RoundTripsStatValue) {
  const StatValue value{'f', 12, 2, 100, 0644};
  std::string text;
  append_stat_value(text, value);
  EXPECT_EQ(text, "f:12:2:100:644");
  EXPECT_EQ(parse_stat_value(text), value);
  EXPECT_EQ(parse_stat_value("f:12:2:100"), std::nullopt);
  EXPECT_EQ(parse_stat_value("f:12:2:100:648"), std::nullopt);
}

TEST_F(TraceFormatTest, ReportsFilesThatCannotBeOpened) {
  EXPECT_THAT([&] { read_setup_file(get_directory() / "absent.tsv"); },
              ThrowsMessage<TraceError>(HasSubstr("absent.tsv: No such file")));
  EXPECT_THAT([&] { TsvWriter writer(get_directory()); },
              ThrowsMessage<TraceError>(HasSubstr("Is a directory")));
}

}  // namespace
}  // namespace canopy
