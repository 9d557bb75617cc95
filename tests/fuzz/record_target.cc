// Passes arbitrary keys and records to the record and handle decoders and to fsck.
#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "model/record.h"
#include "simulation/simulated_cluster.h"
#include "support/shard_dump_check.h"

namespace canopy::fuzz {
namespace {

struct Tree {
  std::vector<KeyValue> entries;
  std::vector<KeyValue> inodes;
};
CANOPY_FIELDS(Tree, entries, inodes)

std::vector<std::string> make_corpus() {
  simulation::SimulatedCluster cluster({.server_count = 1});
  for (const Request& request :
       {simulation::make_mkdir("/a"), simulation::make_mkdir("/a/b"),
        simulation::make_mkdir("/a/b/c"), simulation::make_create("/a/f"),
        simulation::make_symlink("a/f", "/s"), simulation::make_link("/a/f", "/g"),
        simulation::make_link("/g", "/a/h"), simulation::make_rename("/a/b", "/b"),
        simulation::make_rename("/s", "/b/s"),
        Request{.operation = Operation::kSetXattr, .location = {{}, "/g"}, .name = "user.a"}}) {
    cluster.require_success(request);
  }
  const auto dump_table = [&](Table table) {
    const DumpRecords request{table, get_prefix_range({})};
    return std::get<RecordPage>(cluster.get_client().execute_admin_request(0, request)).records;
  };
  return {encode(Tree{dump_table(Table::kEntry), dump_table(Table::kInode)})};
}

std::string reencode_record(std::string_view value) {
  return std::visit([](const auto& record) { return encode_record(record); }, decode_record(value));
}

void check_round_trips(const KeyValue& record) {
  const std::string value = reencode_record(record.value);
  const std::optional<InodeAddress> address = decode_handle(encode_handle({1, record.key}));
  CHECK_INVARIANT(reencode_record(value) == value && address && address->key == record.key,
                  "the record or the handle of key={} changes in a round trip",
                  format_key(record.key));
}

bool run_tree(const Tree& tree) {
  const std::vector<ShardDump> shards = {
      {{{get_prefix_range({}), {0, 1}}}, tree.entries, tree.inodes}};
  if (!check_shard_dumps(shards).empty()) return false;
  for (const KeyValue& record : tree.entries) check_round_trips(record);
  for (const KeyValue& record : tree.inodes) check_round_trips(record);
  return true;
}

}  // namespace

const FuzzTarget kRecordTarget{"record", make_corpus, &Mutator::mutate_encoded<Tree>,
                               run_decoded<Tree, run_tree>, 20'000};

}  // namespace canopy::fuzz
