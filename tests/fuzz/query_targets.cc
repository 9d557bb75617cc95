// Passes the requests of tree queries to a cluster, their results to the client's decoder, and text
// to the parsers of a filter.
#include "base/check.h"
#include "client/filter_text.h"
#include "client/slice_reader.h"
#include "client/snapshots.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/policy_tree.h"
#include "model/glob.h"
#include "model/snapshot_scan.h"
#include "simulation/cluster_checks.h"

namespace canopy::fuzz {
namespace {

using simulation::SimulatedCluster;

struct QueryCall {
  Location location;
  Location destination;
  uint64_t cookie = 0;
  bool has_client_key = false;
  NumberedVariant<Alternative<0, Encoded<ScanSlice>>, Alternative<1, Encoded<RemovalCondition>>,
                  Alternative<2, Encoded<ScanSnapshot>>,
                  Alternative<3, Encoded<std::vector<Handle>>>>
      argument;
};
CANOPY_FIELDS(QueryCall, location, destination, cookie, has_client_key, argument)

simulation::ClusterOptions make_options() {
  return {
      .server_count = 2, .records_history = false, .server = {.log = {.segment_bytes = 16 << 10}}};
}

void create_tree(SimulatedCluster& cluster) {
  BlockingClient client = cluster.get_client().make_blocking_client();
  create_snapshot(client, "empty");
  for (const Request& request : {simulation::make_mkdir("/old"), simulation::make_create("/old/f"),
                                 simulation::make_link("/old/f", "/old/g")})
    cluster.require_success(request);
  create_snapshot(client, "linked");
  cluster.require_success(simulation::make_unlink("/old/f"));
  create_policy_tree(cluster);  // Its writer would not answer for a later snapshot.
}

std::vector<QueryCall> make_calls(SimulatedCluster& cluster) {
  create_tree(cluster);
  const Response top = cluster.require_success(simulation::make_stat("/q"));
  const Response directory = cluster.require_success(simulation::make_stat("/q/a"));
  const Response file = cluster.require_success(simulation::make_stat("/q/a/f"));
  const uint64_t top_inode_number = top.attributes.inode_number;
  const EntryCondition condition{.uid = 0, .changed_since_ns = 1};
  const auto make_slice = [&](const QuerySpecification& query) {
    return QueryCall{{top.handle, {}},
                     {{}, "/q"},
                     0,
                     false,
                     Encoded<ScanSlice>{encode(ScanSlice{query, {top_inode_number}})}};
  };
  const RemovalCondition removal{
      file.attributes.inode_number, condition, {top_inode_number, "a/", top_inode_number}};
  return {
      make_slice({}),
      make_slice({condition, "[a-f]*", true, true}),
      make_slice({.grouping = UsageGrouping::kAge, .now_ns = INT64_MAX}),
      {{directory.handle, "f"}, {{}, "/q"}, 0, false, Encoded<RemovalCondition>{encode(removal)}},
      {.argument = Encoded<std::vector<Handle>>{encode(std::vector{file.handle, top.handle})}},
      {.argument = Encoded<ScanSnapshot>{encode(ScanSnapshot{2, 1, get_prefix_range({})})}},
      {.argument = Encoded<ScanSnapshot>{encode(
           ScanSnapshot{0, 0, get_prefix_range(get_root_inode_key().substr(0, kStepSize))})}}};
}

Response execute_call(SimulatedCluster& cluster, const QueryCall& call) {
  const Request request{
      .operation = std::array{Operation::kReaddir, Operation::kUnlink, Operation::kAccess,
                              Operation::kStat}[call.argument.index()],
      .location = call.location,
      .destination = call.destination,
      .flags = kIsTreeQuery,
      .value = std::visit([](const auto& encoded) { return encoded.bytes; }, call.argument),
      .cookie = call.cookie};
  return (call.has_client_key ? cluster.add_client(Role::kClient) : cluster.get_client())
      .execute_request(request);
}

std::vector<std::string> make_call_corpus() {
  SimulatedCluster cluster(make_options());
  std::vector<std::string> corpus;
  for (const QueryCall& call : make_calls(cluster)) corpus.push_back(encode(call));
  return corpus;
}

void read_slice(std::string_view value, bool has_attributes) {
  const SliceReader slice(value);
  const SliceResult& result = slice.get_result();
  slice.visit_matches(has_attributes, [&](const SliceMatch& match, const Attributes&) {
    slice.build_relative_path(match.directory_index);
  });
  for (const SliceRemainder& remainder : result.remainders)
    slice.build_relative_path(remainder.directory_index);
  for (const UnresolvedEntry& entry : result.unresolved_entries)
    slice.build_relative_path(entry.directory_index);
}

bool run_call(const QueryCall& call) {
  SimulatedCluster cluster(make_options());
  create_tree(cluster);
  const Response response = execute_call(cluster, call);
  CHECK_INVARIANT(response.error != kOutcomeUnknown, "no reply to call={}",
                  format_key(encode(call)));
  if (const auto* slice = std::get_if<Encoded<ScanSlice>>(&call.argument);
      slice != nullptr && response.error == 0)
    read_slice(response.value, has_match_attributes(decode<ScanSlice>(slice->bytes).query));
  verify_cluster(cluster);
  return response.error == 0;
}

std::vector<std::string> make_result_corpus() {
  SimulatedCluster cluster(make_options());
  const std::vector<QueryCall> calls = make_calls(cluster);
  return {execute_call(cluster, calls[1]).value, execute_call(cluster, calls[2]).value};
}

bool run_result(std::string_view input) try {
  read_slice(input, true);
  return true;
} catch (const DecodeError&) {
  return false;
}

struct FilterText {
  uint8_t kind = 0;
  std::string text;
  std::string name;
};
CANOPY_FIELDS(FilterText, kind, text, name)

std::vector<std::string> make_text_corpus() {
  std::vector<std::string> corpus;
  for (const char* text :
       {"1000", "f,l", "10MiB", "30d", "2027-01-31T08:00:00.5+01:00", "*é[!a-z[:digit:]]?\\*"})
    corpus.push_back(encode(FilterText{static_cast<uint8_t>(corpus.size()), text, "aé-\xff*"}));
  return corpus;
}

bool run_text(const FilterText& input) try {
  uint64_t step_count = 0;
  if (input.kind == 0) parse_owner_id(input.text);
  if (input.kind == 1) parse_type_mask(input.text);
  if (input.kind == 2) parse_byte_size(input.text);
  if (input.kind == 3) parse_age(input.text);
  if (input.kind == 4) parse_time(input.text);
  if (input.kind >= 5) Glob(input.text).matches_name(input.name, step_count);
  CHECK_INVARIANT(step_count <= 2 * input.text.size() * (input.name.size() + 1),
                  "glob={} takes step_count={}", format_key(input.text), step_count);
  return true;
} catch (const std::invalid_argument&) {
  return false;
}

}  // namespace

const FuzzTarget kQueryTarget{"query", make_call_corpus, &Mutator::mutate_encoded<QueryCall>,
                              run_decoded<QueryCall, run_call>, 300};
const FuzzTarget kSliceTarget{"slice", make_result_corpus, &Mutator::mutate_encoded<SliceResult>,
                              run_result, 20'000};
const FuzzTarget kFilterTarget{"filter", make_text_corpus, &Mutator::mutate_encoded<FilterText>,
                               run_decoded<FilterText, run_text>, 10'000};

}  // namespace canopy::fuzz
