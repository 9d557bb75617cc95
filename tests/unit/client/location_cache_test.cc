#include "client/location_cache.h"

#include <gtest/gtest.h>

#include "model/record.h"

namespace canopy {
namespace {

std::string make_placement(const std::vector<std::string>& names) {
  std::string placement;
  for (const std::string& name : names) append_predicted_step(placement, name);
  return placement;
}

std::string make_name_slot(const std::vector<std::string>& directories, std::string_view name) {
  return make_slot(make_placement(directories), get_hash32(hash_name(name)));
}

class LocationCacheTest : public testing::Test {
 protected:
  std::string predict_routing_key(const Request& request) {
    std::string routing_key = "previous";
    cache.predict_routing_key(request, routing_key);
    EXPECT_TRUE(is_slot(routing_key));
    return routing_key;
  }
  std::string predict_path(const std::string& path, const Handle& base = {}) {
    return predict_routing_key({.location = {base, path}});
  }

  LocationCache cache;
};

TEST_F(LocationCacheTest, PredictsEquivalentPathsAlike) {
  for (const char* path : {"/a/b/c", "a/b/c", "//a/./b//c//", "/../a/x/../b/c"}) {
    EXPECT_EQ(predict_path(path), make_name_slot({"a", "b"}, "c")) << path;
  }
  EXPECT_EQ(predict_path("//"), round_down_to_boundary(get_root_inode_key()));
}

TEST_F(LocationCacheTest, PredictsFromHandle) {
  const Handle base = encode_directory_handle({5, make_entry_key("", "a")}, make_placement({"a"}));
  EXPECT_EQ(predict_path("b/c", base), make_name_slot({"a", "b"}, "c"));
  EXPECT_EQ(predict_path("../c", base), make_name_slot({}, "c"));
  EXPECT_EQ(predict_path("/c", base), make_name_slot({}, "c"));
  EXPECT_EQ(predict_path("", base), make_name_slot({}, "a"));
  EXPECT_EQ(predict_path("", "not a handle"), predict_path("/"));
}

TEST_F(LocationCacheTest, RoutesLinkByDestinationAndReaddirByCookie) {
  EXPECT_EQ(predict_routing_key({Operation::kLink, {{}, "/a/x"}, {{}, "/b/y"}}),
            make_name_slot({"b"}, "y"));
  EXPECT_EQ(
      predict_routing_key(
          {.operation = Operation::kReaddir, .location = {{}, "/a"}, .cookie = hash_name("x")}),
      make_name_slot({"a"}, "x"));
}

TEST_F(LocationCacheTest, BoundsRoutingKeyOfDeepPath) {
  std::string path;
  for (int depth = 0; depth < 500; ++depth) path += "/d";
  EXPECT_LE(predict_path(path).size(), kMaxPlacementSize + kStepSize);
}

TEST_F(LocationCacheTest, LaterHintForAncestorSupersedesHintBelowIt) {
  cache.apply_placement_hint({.location = {{}, "/a/b/f"}}, {5, make_placement({"x"})});
  EXPECT_EQ(predict_path("/a//b/c/f"), make_name_slot({"x", "c"}, "f"));
  cache.record_placement({}, "/a", make_placement({"y"}));
  EXPECT_EQ(predict_path("/a/b/f"), make_name_slot({"y", "b"}, "f"));
  cache.record_placement({}, "/a/b", make_placement({"z"}));
  cache.record_placement({}, "/a", make_placement({"y"}));  // Repeats what is known.
  EXPECT_EQ(predict_path("/a/b/f"), make_name_slot({"z"}, "f"));
  cache.record_placement({}, "/a", make_placement({"a"}));
  EXPECT_EQ(predict_path("/a/b/f"), make_name_slot({"a", "b"}, "f"));
}

TEST_F(LocationCacheTest, EvictsOldestPlacements) {
  for (size_t index = 0; index <= 3 * LocationCache::kMaxPlacementCount; ++index) {
    cache.record_placement({}, std::to_string(index), make_placement({"x"}));
    ASSERT_EQ(predict_path(std::to_string(index) + "/f"), make_name_slot({"x"}, "f"));
  }
  EXPECT_EQ(predict_path("/0/f"), make_name_slot({"0"}, "f"));
}

TEST_F(LocationCacheTest, KeepsHighestGeneration) {
  cache.apply_range_hints(pack_rows({{"b", "d", {1, 5}}}));
  cache.apply_range_hints(pack_rows({{"a", "c", {2, 3}}}));
  EXPECT_EQ(cache.find_owner("a"), (Ownership{2, 3}));
  EXPECT_EQ(cache.find_owner("b"), (Ownership{1, 5}));
  EXPECT_EQ(cache.find_owner("d").generation, 0U);
}

}  // namespace
}  // namespace canopy
