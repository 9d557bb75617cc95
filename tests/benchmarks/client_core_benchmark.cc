// The CPU time of one request and its reply in ClientCore, without a transport.
#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <random>

#include "client/client_core.h"
#include "client/location_cache.h"
#include "io/system_clock.h"

namespace canopy {
namespace {

constexpr uint32_t kShardCount = 16;

// Encodes the reply to the last request, with hints if the request came from a cold cache.
class ReplyingNetwork : public Network {
 public:
  const std::string& get_reply() const { return reply_; }

  void send(NodeId, TrafficClass, std::string_view message) override {
    Decoder decoder(message);
    if (decoder.read<MessageType>() != MessageType::kClientRequest) return;
    const bool is_cache_cold = decoder.read<Ownership>().generation == 0;
    decoder.read_varint();  // The size of the ClientRequest.
    ReplyHeader header{.id = decoder.read<AttemptId>(), .logical_time_ms = 1};
    if (is_cache_cold) header.range_hints = pack_rows({{"", kKeySpaceEnd, {1, 1}}});
    reply_.clear();
    append_encoded(reply_, MessageType::kClientReply, header);
    reply_ += response_;
  }
  void set_address(NodeId, const std::string&) override {}
  bool is_connected(NodeId, TrafficClass) const override { return true; }
  size_t get_queued_bytes(NodeId, TrafficClass) const override { return 0; }
  void set_clients_paused(bool) override {}

 private:
  const Nanoseconds time_ns_ = SystemClock().get_wall_ns();
  const std::string response_ = encode(
      Response{.attributes = {1 << 30, 0100644, 1, 1000, 1000, 0, 0, time_ns_, time_ns_, time_ns_},
               .handle = Handle(56, 'h')});
  std::string reply_;
};

// The argument is the number of logical clients.
void measure_create(benchmark::State& state) {
  const SystemClock clock;
  ReplyingNetwork network;
  ClientCore core({.server_count = kShardCount}, clock, network);
  const ClusterMap map{1, {kShardCount, {.is_up = true}}, {kShardCount, {.epoch = 1}}};
  core.handle_message({}, encode(MessageType::kClusterMap, map));
  std::vector<std::pair<std::shared_ptr<LocationCache>, std::string>> clients(state.range());
  for (size_t index = 0; index < clients.size(); ++index) {
    clients[index] = {make_location_cache(),
                      fmt::format("/projects/p17/task{:05}/sample.chunk0001.bam", index)};
  }
  core.submit_request(clients[0].first, {}, [](const Response&) {});  // Learns the logical time.
  core.handle_message({}, network.get_reply());
  size_t completed_count = 0;
  while (state.KeepRunning()) {
    const auto& [cache, path] = clients[completed_count % clients.size()];
    core.submit_request(cache, {Operation::kCreate, {{}, path}},
                        [&](const Response&) { ++completed_count; });
    core.handle_message({}, network.get_reply());
  }
  state.SetItemsProcessed(static_cast<int64_t>(completed_count));
}
BENCHMARK(measure_create)->Arg(1)->Arg(20'000);

// One lookup and the 25 hints of a forwarded reply, on one of 20,000 caches of up to 320 rows.
void measure_range_hints(benchmark::State& state) {
  constexpr uint32_t kRowCount = 320;
  std::string placement;
  for (const char* name : {"projects", "p17", "work"}) append_predicted_step(placement, name);
  RangeMap map;
  auto move_row = [&, generation = uint64_t{0}](uint32_t row) mutable {
    map.assign_row({{make_slot(placement, row), make_slot(placement, row + 1)}, {0, ++generation}});
  };
  for (uint32_t row = 0; row < kRowCount; ++row) move_row(row);
  std::vector<LocationCache> caches(20'000);
  std::minstd_rand random;
  while (state.KeepRunning()) {
    if (random() % 1000 == 0) move_row(random() % kRowCount);
    const std::string routing_key = make_slot(placement, random() % kRowCount);
    LocationCache& cache = caches[random() % caches.size()];
    benchmark::DoNotOptimize(cache.find_owner(routing_key));
    cache.apply_range_hints(pack_rows(map.list_rows_around(routing_key, 12)));
  }
}
BENCHMARK(measure_range_hints)->Iterations(600'000);

}  // namespace
}  // namespace canopy
