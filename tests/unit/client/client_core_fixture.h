// A ClientCore on a manual clock and a network that records what is sent.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "client/client_core.h"
#include "model/map_update.h"

namespace canopy {

struct SentMessage {
  NodeId destination;
  std::string payload;  // After the MessageType.
};

struct SentRequest {
  uint64_t server = 0;
  Ownership ownership;
  ClientRequest message;
};

class ClientCoreTest : public testing::Test, private Clock, private Network {
 protected:
  static constexpr uint32_t kServerCount = 4;
  static constexpr uint64_t kLogicalTimeMs = 5000;

  ClientCoreTest() {
    for (ServerId server = 0; server < kServerCount; ++server) {
      map.servers.push_back({.address = "server", .is_up = true});
      map.shards.push_back({.epoch = 1, .primary = server});
    }
    core.finish_turn();
  }

  template <typename... Fields>
  void deliver_message(uint64_t server, const Fields&... fields) {
    connected_servers.insert(server);
    core.handle_message({{NodeKind::kServer, server}, Role::kServer}, encode(fields...));
    core.finish_turn();
  }

  void publish_map(ServerId source = 0) {
    ++map.version;
    deliver_message(source, MessageType::kClusterMap, map);
  }

  void replace_primary(ShardId shard, ServerId primary) {
    ++map.shards[shard].epoch;
    map.shards[shard].primary = primary;
    publish_map();
  }

  void disconnect_server(uint64_t server) {
    connected_servers.erase(server);
    core.handle_disconnect({NodeKind::kServer, server}, "connection reset");
    core.finish_turn();
  }

  // Runs a turn only at the times that the core asks for.
  void advance_time(Nanoseconds duration_ns) {
    const Nanoseconds end_ns = now_ns + duration_ns;
    while (core.get_next_timer_ns() <= end_ns) {
      now_ns = std::max(now_ns, core.get_next_timer_ns());
      core.finish_turn();
    }
    now_ns = end_ns;
  }

  void submit_request(Request request) {
    core.submit_request(cache, std::move(request),
                        [this](Response response) { responses.push_back(std::move(response)); });
  }
  void submit_create(const std::string& path) { submit_request({Operation::kCreate, {{}, path}}); }

  void send_reply(const SentRequest& request, ReplyHeader header = {},
                  const Response& response = {}) {
    header.id = request.message.id;
    if (header.logical_time_ms == 0) header.logical_time_ms = kLogicalTimeMs;
    if (header.status == ReplyStatus::kExecuted) {
      deliver_message(request.server, MessageType::kClientReply, header, response);
    } else {
      deliver_message(request.server, MessageType::kClientReply, header);
    }
  }

  // Supplies the cluster map and the logical time, and caches `owner` for all keys.
  void warm_cache(Ownership owner) {
    publish_map();
    submit_request({Operation::kStat, {{}, "/"}});
    send_reply(requests.back(), {.range_hints = pack_rows({{"", kKeySpaceEnd, owner}})});
    connected_servers.insert(owner.shard);
    requests.clear();
    responses.clear();
  }

  Nanoseconds now_ns = kSecond;
  ClusterMap map;
  std::set<uint64_t> connected_servers;
  std::map<uint64_t, Nanoseconds> last_acknowledgements_ns;  // Of servers with data waiting.
  std::vector<uint64_t> opened_servers;
  std::vector<NodeId> subscriptions;
  std::deque<SentRequest> requests;
  std::deque<SentMessage> admin_messages;
  std::vector<Response> responses;
  std::shared_ptr<LocationCache> cache = make_location_cache();
  ClientCore core{{.controller_count = 1, .server_count = kServerCount}, *this, *this};

 private:
  Nanoseconds get_monotonic_ns() const override { return now_ns; }
  Nanoseconds get_wall_ns() const override { return 0; }
  Nanoseconds get_busy_ns() const override { return 0; }

  void set_address(NodeId, const std::string&) override {}
  void open_connection(NodeId node, TrafficClass) override { opened_servers.push_back(node.index); }
  bool is_connected(NodeId node, TrafficClass) const override {
    return connected_servers.contains(node.index);
  }
  bool is_stalled(NodeId node, Nanoseconds duration_ns) const override {
    const auto entry = last_acknowledgements_ns.find(node.index);
    return entry != last_acknowledgements_ns.end() && now_ns - entry->second >= duration_ns;
  }
  size_t get_queued_bytes(NodeId, TrafficClass) const override { return 0; }
  void set_clients_paused(bool) override {}
  void send(NodeId destination, TrafficClass, std::string_view message) override {
    Decoder decoder(message);
    const auto type = decoder.read<MessageType>();
    if (type == MessageType::kSubscribeClusterMap) {
      subscriptions.push_back(destination);
    } else if (type == MessageType::kClientRequest) {
      SentRequest& request = requests.emplace_back();
      request.server = destination.index;
      decoder.read_into(request.ownership);
      decoder.read_into(request.message);
    } else {
      admin_messages.push_back({destination, std::string(decoder.get_remainder())});
    }
  }
};

}  // namespace canopy
