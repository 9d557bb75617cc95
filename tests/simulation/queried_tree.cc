#include "simulation/queried_tree.h"

#include "client/tree_query.h"

namespace canopy::simulation {

Result<QueriedTree> query_tree(BlockingClient& client, const std::string& top) {
  QueriedTree tree;
  Usage expected;
  std::set<uint64_t> inodes;
  Status result;
  const auto record_error = [&](const std::string&, int error) { result = {error}; };
  const auto record_match = [&](std::string_view path, const Attributes& attributes) {
    if (path == top) return;
    Attributes promised{.inode_number = attributes.inode_number};  // See FoundEntry.
    copy_match_attributes(attributes, promised);
    require_condition(tree.emplace(path.substr(top.size()), promised).second,
                      "a query has found {} twice", path);
    const uint64_t size = S_ISREG(attributes.mode) ? attributes.size : 0;
    if (inodes.insert(attributes.inode_number).second)
      expected.add_usage({1, S_ISDIR(attributes.mode), size});
  };
  TreeQuery query({client, {}}, top, {.includes_attributes = true}, std::nullopt,
                  {record_match, record_error});
  while (query.run_step()) continue;
  const UsageRow total =
      measure_usage(client, {}, top, {}, UsageGrouping::kNone, record_error).total;
  RETURN_IF_ERROR(result);
  // The settlement of a crashed mount changes a size at any time.
  if (!top.starts_with("/.snapshots/")) expected.byte_count = total.byte_count;
  require_condition(Usage{total.file_count, total.directory_count, total.byte_count} == expected,
                    "du counts {} files and {} bytes in {}, but find has {} and {}",
                    total.file_count, total.byte_count, top, expected.inode_count,
                    expected.byte_count);
  return tree;
}

}  // namespace canopy::simulation
