// The order in which the threads of an import get their tasks.
#include <gtest/gtest.h>

#include "import/task_stack.h"

namespace canopy::importer {
namespace {

ScanTask make_scan(const char* name) { return {nullptr, {name}}; }

std::string get_name(const std::optional<ScanTask>& task) { return task ? task->names.at(0) : ""; }

TEST(ImportTaskStackTest, ThreadWithoutTasksStealsTheOlderHalf) {
  TaskStack tasks(2);
  tasks.push_scans(0, {make_scan("a"), make_scan("b"), make_scan("c"), make_scan("d")});
  EXPECT_EQ(get_name(tasks.pop_scan(1)), "b");
  EXPECT_EQ(get_name(tasks.pop_scan(0)), "d");
  EXPECT_EQ(get_name(tasks.pop_scan(1)), "a");
  EXPECT_EQ(get_name(tasks.pop_scan(1)), "c");
  EXPECT_FALSE(tasks.wait_for_task(0));
}

TEST(ImportTaskStackTest, StartsNoFurtherRoundBeforeATransferOrAfterCancellation) {
  TaskStack tasks(1);
  tasks.push_scans(0, {make_scan("a"), make_scan("b")});
  tasks.push_transfers({ImportedFile{.names = {ImportItem{}}}});
  EXPECT_FALSE(tasks.try_start_scan(0));
  EXPECT_TRUE(tasks.wait_for_task(0));
  EXPECT_EQ(get_name(tasks.try_start_scan(0)), "b");
  tasks.cancel_tasks();
  EXPECT_FALSE(tasks.try_start_scan(0));
}

}  // namespace
}  // namespace canopy::importer
