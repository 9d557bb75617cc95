// `trash list` while another client changes the tree.
#include "simulation/trash_fixture.h"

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
    if (std::ranges::count(list_paths("/a/top/parent"), file) != 1)
      incomplete_steps.push_back(rmdir_step);
    client.set_progress_observer({});
    ASSERT_THAT(list_paths("/a/top/parent"), testing::Contains(file));
  }
  EXPECT_THAT(incomplete_steps, IsEmpty());
}

TEST_F(TrashTest, ListShowsRemovalDuringRestoreOfItsDirectory) {
  BlockingClient restorer = add_client().make_blocking_client();
  for (int restore_step = 1; restore_step <= 6; ++restore_step) {
    const std::string directory = fmt::format("/a/top/{}", restore_step);
    const std::string file = directory + "/file";
    execute_as_owner(
        {make_mkdir(directory), make_create(file), make_unlink(file), make_rmdir(directory)});
    const TrashFilter filter{list_trash(root, directory).at(0).entry.removal.time_ns};
    int step_count = 0;
    client.set_progress_observer([&](std::string_view) {
      if (++step_count == restore_step)
        restore_from_trash({restorer, {}, fail_on_error}, directory, filter);
    });
    EXPECT_EQ(std::ranges::count(list_paths("/a/top"), file), 1) << restore_step;
    client.set_progress_observer({});
  }
}

}  // namespace
}  // namespace canopy::simulation
