// Changes the fields of the calls of quotas, the trash, links and seals, which the server target
// sees only as bytes. Afterwards the cluster must become quiescent and pass fsck.
#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "fuzz/policy_tree.h"
#include "model/mount_messages.h"
#include "simulation/cluster_checks.h"

namespace canopy::fuzz {
namespace {

using simulation::SimulatedCluster;

using Argument =
    NumberedVariant<Alternative<0, Encoded<MountCall>>, Alternative<1, Encoded<QuotaQuery>>>;

struct Call {
  Handle base;
  std::string path;
  bool has_client_key = false;
  Argument argument;
};
CANOPY_FIELDS(Call, base, path, has_client_key, argument)

using Calls = std::vector<Call>;

simulation::ClusterOptions make_options() {
  return {
      .server_count = 2, .records_history = false, .server = {.log = {.segment_bytes = 16 << 10}}};
}

Call make_call(const Handle& base, const MountCall& call, const std::string& path = {}) {
  return {base, path, false, Encoded<MountCall>{encode(call)}};
}

Call make_query(const Handle& base, const QuotaQuery& query) {
  return {base, {}, false, Encoded<QuotaQuery>{encode(query)}};
}

std::vector<std::string> make_corpus() {
  SimulatedCluster cluster(make_options());
  create_policy_tree(cluster);
  const auto fetch_handle = [&](const char* path) {
    return cluster.require_success(simulation::make_stat(path)).handle;
  };
  const Handle outer = fetch_handle("/q");
  const Handle inner = fetch_handle("/q/b");
  const Handle sealed = fetch_handle("/q/sealed");
  const Handle other = fetch_handle("/other");
  const Handle file = fetch_handle("/q/a/f");
  const InodeAddress root = decode_handle(inner).value_or(InodeAddress{});
  const InodeAddress top = decode_handle(sealed).value_or(InodeAddress{});
  const auto seal = decode<TreeSealStatus>(
                        cluster.require_success(make_mount_request(sealed, GetTreeSeal{})).value)
                        .seal;
  std::vector<std::string> corpus = {
      encode(Calls{make_call(other, SetQuota{3, 4000, 100}), make_query(other, GetQuota{}),
                   make_call(file, ReserveBytes{3000, 5000}), make_query(inner, ListQuotas{})}),
      encode(Calls{make_call(outer, SetQuota{.trash_byte_limit = 0}),
                   make_call(file, ReserveBytes{10, 0, true}), make_call(inner, RemoveQuota{}),
                   make_call(outer, SetTrashPolicy{1})}),
      encode(Calls{make_call(inner, RecountEntries{root}), make_call(inner, RecountName{root}),
                   make_call(inner, FinishRecount{root, 1}), make_call(inner, AdoptOldQuota{root}),
                   make_call({}, RecordLink{root.key}), make_call({}, AdvanceLinkMigration{}),
                   make_call({}, AgreeOnHandleSecret{{1, 2}})}),
      encode(Calls{make_call(sealed, HoldSealedTree{top.inode_number, 1}),
                   make_call(sealed, ReleaseSealedTree{top.inode_number, 1}),
                   make_call(sealed, UpdateSealMark{top, seal.version}, "s"),
                   make_call(sealed, SetTreeSealState{seal.version, TreeSealState::kRevoking})})};
  const Response page = cluster.require_success(make_mount_request(inner, ListTrash{inner}));
  for (const ListedTrashEntry& listed : decode<TrashPage>(page.value).entries) {
    corpus.push_back(encode(Calls{make_call(inner, ListTrash{inner, listed.entry.name}),
                                  make_call(other, RestoreTrashEntry{inner, listed.key}, "new"),
                                  make_call(inner, PurgeTrashEntry{inner, listed.key})}));
  }
  return corpus;
}

bool run_calls(const Calls& calls) {
  SimulatedCluster cluster(make_options());
  create_policy_tree(cluster);
  simulation::SimulatedClient& squashed_client = cluster.add_client(Role::kClient);
  bool is_accepted = true;
  for (const Call& call : calls) {
    Request request = call.argument.index() == 0 ? Request{Operation::kMountCall}
                                                 : make_quota_query({}, GetQuota{});
    request.location = {call.base, call.path};
    request.value = std::visit([](const auto& encoded) { return encoded.bytes; }, call.argument);
    const int error = (call.has_client_key ? squashed_client : cluster.get_client())
                          .execute_request(request)
                          .error;
    CHECK_INVARIANT(error != kOutcomeUnknown, "no reply to {}", checker::format_call({request}));
    is_accepted &= error != EBADF && error != ESTALE;
  }
  verify_cluster(cluster);
  return is_accepted;
}

}  // namespace

const FuzzTarget kCallTarget{"call", make_corpus, &Mutator::mutate_encoded<Calls>,
                             run_decoded<Calls, run_calls>, 500};

}  // namespace canopy::fuzz
