// No tree makes the walk of a path or of a directory's ancestors stall a shard or fill its memory.
#include "simulation/scripted_fixture.h"
#include "support/heap_size.h"

namespace canopy::simulation {
namespace {

std::string repeat_text(std::string_view text, size_t count) {
  std::string repeated;
  while (count-- > 0) repeated += text;
  return repeated;
}

class WalkBoundsTest : public ScriptedTest {
 protected:
  WalkBoundsTest()
      : ScriptedTest([] {
          ClusterOptions options = make_scripted_options();
          options.records_history = false;
          return options;
        }()) {}

  // Returns the handles of the directory `top` and of `depth` new levels below it.
  std::vector<Handle> create_chain(const std::string& top, size_t depth) {
    std::vector<Handle> handles = {require_success(make_stat(top)).handle};
    while (handles.size() <= depth) {
      Request mkdir = make_mkdir("d");
      mkdir.location.base = handles.back();
      handles.push_back(require_success(mkdir).handle);
    }
    return handles;
  }

  void set_large_xattr(const Handle& handle) {
    Request request = make_set_xattr({}, 60'000);
    request.location.base = handle;
    require_success(request);
  }

  int rename_directory_into(const Handle& destination) {
    const std::string source = fmt::format("/a/source{}", get_now_ns());
    require_success(make_mkdir(source));
    return get_error({Operation::kRename, {{}, source}, {destination, "moved"}});
  }
};

TEST_F(WalkBoundsTest, RefusesPathThroughOver4MiBOfDirectories) {
  for (const Handle& handle : create_chain("/a", 1)) set_large_xattr(handle);
  EXPECT_EQ(get_error(make_stat("/a/" + repeat_text("d/../", 30) + "d")), 0);
  EXPECT_EQ(get_error(make_stat("/a/" + repeat_text("d/../", 800) + "d")), ENAMETOOLONG);
}

TEST_F(WalkBoundsTest, CachedPrefixCountsTowardTheLimit) {
  for (const Handle& handle : create_chain("/a", 1)) set_large_xattr(handle);
  size_t count = 0;
  while (count < 100 && get_error(make_stat("/a/" + repeat_text("d/../", count) + "d")) == 0)
    ++count;
  EXPECT_EQ(count, 35);
}

TEST_F(WalkBoundsTest, ResolvesTheLongestPathThroughOrdinaryDirectories) {
  create_chain("/a", 1);
  require_success(make_symlink(repeat_text("d/../", 63) + ".", "/a/s"));
  const std::string directory = "/a/" + repeat_text("s/", 40) + repeat_text("d/../", 800);
  EXPECT_EQ(get_error(make_create(directory + "f")), 0);
  EXPECT_EQ(get_error(make_rename(directory + "f", directory + "g")), 0);
}

TEST_F(WalkBoundsTest, RefusesRenameBelowOver4MiBOfAncestors) {
  const std::vector<Handle> chain = create_chain("/a", 80);
  for (const Handle& handle : chain) set_large_xattr(handle);
  EXPECT_EQ(rename_directory_into(chain[60]), 0);
  EXPECT_EQ(rename_directory_into(chain[80]), ENAMETOOLONG);
}

TEST_F(WalkBoundsTest, RefusesRenameOfDirectoryBeyondDepth4096) {
  const std::vector<Handle> chain = create_chain("/a", 4096);
  EXPECT_EQ(rename_directory_into(chain[4095]), 0);
  EXPECT_EQ(rename_directory_into(chain[4096]), ENAMETOOLONG);
}

TEST_F(WalkBoundsTest, PathCacheKeepsNoCopiesOfALargeDirectory) {
  set_large_xattr(create_chain("/a", 1).front());
  const size_t initial_bytes = get_heap_bytes();
  Request stat = make_stat("/a/d");
  for (; stat.credentials.uid < 2000; ++stat.credentials.uid) require_success(stat);
  EXPECT_LT(get_heap_bytes(), initial_bytes + (20 << 20));
}

}  // namespace
}  // namespace canopy::simulation
