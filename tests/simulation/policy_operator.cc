#include "simulation/policy_operator.h"

#include "client/trash.h"
#include "client/tree_sealer.h"
#include "model/mount_messages.h"
#include "simulation/cluster_checks.h"
#include "simulation/tree_listing.h"

namespace canopy::simulation {
namespace {

// The workload changes each path at any time.
bool is_path_error(int error) {
  return error == ENOENT || error == ENOTDIR || error == ESTALE || error == ELOOP;
}

void require_path_error(const std::string& path, int error) {
  require_condition(is_path_error(error), "a command on {} failed with error={}", path, error);
}

}  // namespace

PolicyOperator::PolicyOperator(SimulatedCluster& cluster, uint64_t seed,
                               std::vector<std::string> names, std::string& failure)
    : cluster_(cluster),
      random_(seed),
      names_(std::move(names)),
      failure_(failure),
      client_(
          make_script_client(cluster.add_client(), threads_, [this] { return is_cancelled_; })) {}

PolicyOperator::~PolicyOperator() {
  is_cancelled_ = true;
  threads_.finish_threads();
}

void PolicyOperator::start_round(Nanoseconds duration_ns) {
  const int64_t count = random_.draw_between(1, 10);
  max_think_time_ns_ = duration_ns / count;
  if (std::exchange(remaining_count_, count) > 0) return;
  const auto run_steps = [this] {
    for (; remaining_count_ > 0; --remaining_count_) run_step();
  };
  start_script(threads_, run_steps, failure_);
}

bool PolicyOperator::explains_refusal(const checker::Call& call) const {
  const int error = call.response.error;
  if (error == EDQUOT) return call.end_time > first_limit_time_;
  if (error != EROFS && error != EBUSY) return false;
  return std::ranges::any_of(seal_periods_, [&](const SealPeriod& period) {
    return period.start_time < call.end_time && call.start_time <= period.end_time;
  });
}

std::string PolicyOperator::draw_path() {
  std::string path;
  do {
    path += "/" + random_.draw_element(names_);
  } while (random_.draw_percent(30));
  return path;
}

void PolicyOperator::run_step() {
  threads_.sleep_for(random_.draw_between(0, max_think_time_ns_));
  const int choice = random_.draw_index(100);
  if (choice < 15) {
    seal_temporarily();
  } else if (choice < 30) {
    const std::string path = "/" + random_.draw_element(names_);
    cluster_.log_event("purge " + path);
    purge_trash({client_,
                 {},
                 [](const std::string& failed_path, int error) {
                   if (error != ENOTEMPTY) require_path_error(failed_path, error);
                 }},
                path);
  } else {
    change_policy();
  }
}

void PolicyOperator::change_policy() {
  const std::string path = random_.draw_percent(25) ? "/" : draw_path() + "/";
  const Response directory = client_.execute_request(make_stat(path));
  if (directory.error != 0) return require_path_error(path, directory.error);
  const uint64_t inode_number = directory.attributes.inode_number;
  MountCall call = RemoveQuota{};
  if (const int choice = random_.draw_index(100); choice < 45) {
    // The mounts measure the retention of superseded objects in real time.
    const uint32_t short_seconds = inode_number == kRootInodeNumber ? 0 : 1;
    call = SetTrashPolicy{random_.draw_element({0U, short_seconds, kMaxRetentionSeconds})};
  } else if (choice < 85) {
    SetQuota limits{.inode_limit = 1'000'000};
    // The limits of the root also apply in kUncheckedDirectory.
    if (sets_limits_ && inode_number != kRootInodeNumber) {
      limits = {random_.draw_log_uniform(1, 30), random_.draw_log_uniform(1000, 4'000'000),
                random_.draw_log_uniform(1000, 4'000'000)};
      first_limit_time_ = std::min(first_limit_time_, cluster_.get_event_count());
    }
    call = limits;
  }
  const int error = client_.execute_request(make_mount_request(directory.handle, call)).error;
  cluster_.log_event(
      fmt::format("policy call {} on inode={}: error={}", call.index(), inode_number, error));
  if (error != 0 && error != ENODATA) require_path_error(path, error);
}

void PolicyOperator::seal_temporarily() {
  seal_periods_.push_back({cluster_.get_event_count()});
  bool is_sealed = false;
  try {
    const std::string path = draw_path();
    cluster_.log_event("seal " + path);
    is_sealed = seal_tree(client_, {}, path);
  } catch (const TreeSealError& refusal) {
    // The last two can mean that a symlink has led to the root.
    if (refusal.error != EXDEV && refusal.error != EBUSY && refusal.error != ETXTBSY)
      require_path_error(refusal.path, refusal.error);
  }
  const std::vector<std::string> paths = list_sealed_paths();
  require_condition(paths.size() == is_sealed, "{} trees are sealed after a seal with is_sealed={}",
                    paths.size(), is_sealed);
  for (const std::string& path : paths) {
    const Tree tree = read_tree(path);
    threads_.sleep_for(random_.draw_log_uniform(kMillisecond, 500 * kMillisecond));
    require_condition(read_tree(path) == tree, "the sealed tree {} has changed", path);
    require_condition(unseal_tree(client_, {}, path), "{} has lost its seal", path);
  }
  seal_periods_.back().end_time = cluster_.get_event_count();
}

std::vector<std::string> PolicyOperator::list_sealed_paths() {
  std::vector<std::string> paths;
  for (const SealedTree& tree : list_sealed_trees(client_, {}, "/")) {
    if (!tree.path.starts_with(kUncheckedDirectory)) paths.push_back(tree.path);
  }
  return paths;
}

PolicyOperator::Tree PolicyOperator::read_tree(const std::string& path) {
  const auto require_success = [](const std::string& entry_path, int error) {
    require_condition(error == 0, "the sealed path {} has error={}", entry_path, error);
  };
  Tree tree;
  for (const std::string& entry_path : list_tree_paths(client_, path, require_success))
    tree[entry_path];
  std::vector<Request> requests;
  for (const auto& [entry_path, summary] : tree) requests.push_back(make_stat(entry_path));
  const std::vector<Response> responses = client_.execute_requests(std::move(requests));
  for (size_t index = 0; auto& [entry_path, summary] : tree) {
    const Response& response = responses[index++];
    require_success(entry_path, response.error);
    const Attributes& inode = response.attributes;
    summary = {inode.inode_number, inode.mode, inode.link_count, inode.size, inode.ctime_ns};
  }
  return tree;
}

}  // namespace canopy::simulation
