#include "simulation/random_workload.h"

#include <algorithm>

#include "model/record.h"
#include "simulation/feature_workload.h"

namespace canopy::simulation {
namespace {

constexpr size_t kMaxPlacementCount = 12;
constexpr size_t kMaxScatteredCount = 24;
// The bulk workers below it publish files with a large xattr, each through one temporary name.
constexpr std::string_view kSpoolDirectory = "/spool";
constexpr size_t kPublishedXattrSize = 10'000;
constexpr int64_t kSliceCount = 16;
constexpr int64_t kSliceSize = kSlotCount / kSliceCount;

KeyRange make_name_range(std::string_view placement, std::string_view name) {
  return get_prefix_range(make_slot(placement, get_hash32(hash_name(name))));
}

}  // namespace

RandomWorkload::RandomWorkload(SimulatedCluster& cluster, uint64_t seed,
                               bool requires_large_records)
    : cluster_(cluster),
      random_(seed),
      generator_(random_.draw_seed(),
                 cluster.get_options().server.shard.file_system.forwarding_retention_ns <
                     ShardSettings().file_system.forwarding_retention_ns),
      max_move_count_(random_.draw_element({1, 4, 4, 12})),
      slot_move_percent_(random_.draw_element({0, 2, 10, 25})),
      scatters_directories_(random_.draw_percent(65)) {
  std::vector<SimulatedClient*> clients(random_.draw_between(1, 3));
  for (SimulatedClient*& client : clients) {
    client = &cluster.add_client(random_.draw_percent(20) ? Role::kClient : Role::kAdministrator);
  }
  const auto add_workers = [&](int64_t count, const std::string& bulk_directory) {
    for (; count > 0; --count) {
      workers_.push_back(
          {static_cast<uint32_t>(workers_.size()), random_.draw_element(clients), bulk_directory});
    }
  };
  add_workers(random_.draw_between(2, 7), "");
  for (int64_t count = random_.draw_between(0, 3); count > 0; --count) {
    add_workers(1, "");
    workers_.back().is_poller = true;
  }
  scatter_directory({});
  std::vector<Request> setup_requests = generator_.draw_setup_requests();
  const bool has_bulk_directory = random_.draw_percent(30);
  if (has_bulk_directory) {
    add_workers(random_.draw_between(1, 6), "/bulk");
    setup_requests.push_back(make_mkdir("/bulk", 0777));
  }
  if (random_.draw_percent(12) || requires_large_records) {
    // In one directory, they would leave the checker too many orders for a concurrent listing.
    for (int count = random_.draw_element({2, 20}); count > 0; --count) {
      add_workers(1, fmt::format("{}/{}", kSpoolDirectory, count));
    }
    setup_requests.push_back(make_mkdir(std::string(kSpoolDirectory), 0777));
  }
  for (const Request& request : setup_requests) {
    handle_response(workers_[0], request, cluster.execute_request(request));
  }
  for (const Worker& worker : workers_) {
    if (worker.bulk_directory.starts_with(kSpoolDirectory)) {
      cluster.execute_request(make_mkdir(worker.bulk_directory, 0777));
    }
  }
  if (has_bulk_directory && scatters_directories_) {
    const std::string placement = cluster.fetch_placement("/bulk");
    for (int64_t slice = 0; slice < kSliceCount; ++slice) {
      start_move(make_slice_range(placement, slice * kSliceSize, (slice + 1) * kSliceSize));
    }
  }
  for (int64_t count = random_.draw_between(0, 12); count > 0; --count) start_move(draw_range());
}

void RandomWorkload::start_round(Nanoseconds duration_ns) {
  if (features_ != nullptr) features_->start_round(duration_ns);
  // A write that is observed soon leaves the checker few orders to search.
  if (tree_read_->outstanding_count == 0) tree_read_ = start_tree_read(cluster_.get_client());
  for (Worker& worker : workers_) {
    const int64_t count = random_.draw_between(1, worker.bulk_directory.empty() ? 30 : 50);
    worker.max_think_time_ns =
        random_.draw_element<Nanoseconds>({0, 0, kMillisecond, 2 * duration_ns / count});
    if (std::exchange(worker.remaining_count, count) == 0) schedule_request(worker);
  }
  for (int64_t count = random_.draw_between(0, max_move_count_); count > 0; --count) {
    cluster_.get_scheduler().schedule_after(random_.draw_log_uniform(kMillisecond / 2, duration_ns),
                                            [this] { start_move(draw_range()); });
  }
}

bool RandomWorkload::is_idle() const {
  if (features_ != nullptr && !features_->is_idle()) return false;
  return outstanding_admin_count_ == 0 && tree_read_->outstanding_count == 0 &&
         std::all_of(workers_.begin(), workers_.end(),
                     [](const Worker& worker) { return worker.remaining_count == 0; });
}

uint64_t RandomWorkload::measure_max_forward_count() {
  uint64_t max_count = 0;
  for (Worker& worker : workers_) {
    const uint64_t initial_count = worker.client->get_counters().forward_count;
    worker.planned_requests = {{Operation::kStat, generator_.draw_request().location}};
    worker.remaining_count = 1;
    worker.max_think_time_ns = 0;
    schedule_request(worker);
    if (!cluster_.run_until([this] { return is_idle(); })) {
      throw SimulationFailure("a read of the quiescent cluster did not finish");
    }
    max_count = std::max(max_count, worker.client->get_counters().forward_count - initial_count);
  }
  return max_count;
}

void RandomWorkload::schedule_request(Worker& worker) {
  const Nanoseconds think_time_ns = random_.draw_between(0, worker.max_think_time_ns);
  cluster_.get_scheduler().schedule_after(think_time_ns, [this, &worker] {
    std::deque<Request>& planned = worker.planned_requests;
    if (planned.empty() && !worker.bulk_directory.empty()) plan_bulk_requests(worker);
    if (planned.empty() && worker.is_poller) plan_polls(worker);
    if (planned.empty()) planned.push_back(generator_.draw_request());
    const auto finish_request = [this, &worker,
                                 request = planned.front()](const Response& response) {
      handle_response(worker, request, response);
      if (--worker.remaining_count > 0) schedule_request(worker);
    };
    worker.client->submit_request(std::move(planned.front()), finish_request, worker.index);
    planned.pop_front();
  });
}

void RandomWorkload::plan_bulk_requests(Worker& worker) {
  std::deque<Request>& planned = worker.planned_requests;
  const bool is_publisher = worker.bulk_directory.starts_with(kSpoolDirectory);
  if (!is_publisher && random_.draw_percent(4)) {
    planned.push_back(make_request(Operation::kReaddir, worker.bulk_directory));
    planned.back().limit = random_.draw_element({0, 10, 50});
    return;
  }
  const std::string path = fmt::format("{}/file{}", worker.bulk_directory, ++bulk_file_count_);
  if (is_publisher) {
    const std::string temporary = worker.bulk_directory + "/tmp";
    planned = {make_create(temporary), make_set_xattr(temporary, kPublishedXattrSize),
               make_link(temporary, path), make_unlink(temporary), make_chmod(path, 0600)};
    return;
  }
  planned.push_back(make_create(path));
  if (random_.draw_percent(30)) planned.push_back(make_rename(path, path + ".done"));
}

void RandomWorkload::plan_polls(Worker& worker) {
  Request request = generator_.draw_request();
  if (is_mutation(request.operation)) request = {Operation::kStat, request.location};
  worker.planned_requests.assign(random_.draw_between(2, 12), request);
}

void RandomWorkload::handle_response(Worker& worker, const Request& request,
                                     const Response& response) {
  if (response.next_cookie != 0) {
    worker.planned_requests.emplace_front(request).cookie = response.next_cookie;
  }
  if (!worker.bulk_directory.empty()) {
    for (const DirectoryEntry& entry : response.entries) {
      if (!random_.draw_percent(10)) continue;
      worker.planned_requests.push_front(make_unlink(worker.bulk_directory + "/" + entry.name));
    }
    return;
  }
  generator_.record_response(request, response);
  const std::string placement(get_handle_placement(response.handle));
  if (is_mutation(request.operation) && !response.handle.empty() &&
      random_.draw_percent(slot_move_percent_)) {
    const std::string key = decode_handle(response.handle)->key;
    start_move(get_prefix_range(round_down_to_boundary(key)));
  }
  if (request.operation == Operation::kMkdir && response.error == 0 &&
      random_.draw_percent(4 * slot_move_percent_)) {
    start_move(draw_slice(placement));
  }
  scatter_directory(placement);
  if (std::find(placements_.begin(), placements_.end(), placement) != placements_.end()) return;
  // The root stays at index 0.
  if (placements_.size() == kMaxPlacementCount) {
    placements_.erase(placements_.begin() + random_.draw_between(1, kMaxPlacementCount - 1));
  }
  placements_.push_back(placement);
}

void RandomWorkload::scatter_directory(const std::string& placement) {
  if (!scatters_directories_ || scattered_placements_.size() == kMaxScatteredCount ||
      !scattered_placements_.insert(placement).second) {
    return;
  }
  for (const std::string& name : generator_.get_names()) {
    start_move(make_name_range(placement, name));
  }
}

KeyRange RandomWorkload::draw_range() {
  const std::string& placement = random_.draw_element(placements_);
  return random_.draw_percent(placement.empty() || scatters_directories_ ? 5 : 30)
             ? get_prefix_range(placement)
             : draw_slice(placement);
}

KeyRange RandomWorkload::draw_slice(std::string_view placement) {
  // A slice includes subtrees, so its move reunites scattered names.
  if (scatters_directories_ && random_.draw_percent(95)) {
    return make_name_range(placement, random_.draw_element(generator_.get_names()));
  }
  const int64_t first_slice = random_.draw_index(kSliceCount);
  const int64_t end_slice = std::min(first_slice + random_.draw_between(1, 8), kSliceCount);
  return make_slice_range(placement, first_slice * kSliceSize, end_slice * kSliceSize);
}

void RandomWorkload::start_move(const KeyRange& range) {
  const auto shard_count = static_cast<ShardId>(cluster_.get_cluster_map().shards.size());
  const MoveRange move{range, random_.draw_index(shard_count)};
  cluster_.log_event(fmt::format("move [{}, {}) to shard {}", format_key(move.range.begin),
                                 format_key(move.range.end), move.importer));
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    ++outstanding_admin_count_;
    cluster_.get_client().submit_admin_request(
        shard, move, [this](const AdminReply&) { --outstanding_admin_count_; });
  }
}

}  // namespace canopy::simulation
