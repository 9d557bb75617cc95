// `trash list` while another client changes the tree.
#include "simulation/trash_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

// The rmdir runs after each batch of the listing's requests in turn.
TEST_F(TrashTest, ListShowsEarlierRemovalDuringRmdirOfItsDirectory) {
  execute_as_owner({make_mkdir("/a/top/parent")});
  std::vector<int> incomplete_steps;
  for (int rmdir_step = 1; rmdir_step <= 8; ++rmdir_step) {
    const std::string directory = fmt::format("/a/top/parent/{}", rmdir_step);
    const std::string file = directory + "/file";
    execute_as_owner({make_mkdir(directory), make_create(file), make_unlink(file)});
    int step_count = 0;
    client.set_progress_observer([&](std::string_view) {
      if (++step_count == rmdir_step) execute_as_owner({make_rmdir(directory)});
    });
    if (std::ranges::count(list_paths("/a/top/parent"), file) == 0)
      incomplete_steps.push_back(rmdir_step);
    client.set_progress_observer({});
    ASSERT_THAT(list_paths("/a/top/parent"), testing::Contains(file));
  }
  EXPECT_KNOWN_BUG(EXPECT_THAT(incomplete_steps, IsEmpty()));
}

}  // namespace
}  // namespace canopy::simulation
