#include "io/connection_set.h"

namespace canopy {
namespace {

// A class is read until its time is used up, which is checked after each recv call.
struct ReadBudget {
  size_t receive_size;
  Nanoseconds duration_ns;
};
constexpr ReadBudget kServerBudget = {256 << 10, kMillisecond};
constexpr ReadBudget kClientBudget = {ReceiverPool::kReceiveSize, 1500 * kMicrosecond};
// In a client. A small size would queue a hot shard's replies behind those of all other shards, and
// a short turn would keep a client that is behind from batching its requests.
constexpr ReadBudget kReplyBudget = {kServerBudget.receive_size, 6 * kMillisecond};

// A client's requests stay unread while more than this is queued for it.
constexpr size_t kClientBackpressureBytes = 1 << 20;

// The estimated cost of a send is this, plus one nanosecond per two bytes.
constexpr Nanoseconds kSendCallCostNs = 10 * kMicrosecond;
// Fewer sends with fewer bytes in total are finished sooner without a handover to a thread.
constexpr size_t kMinBackgroundStreamCount = 24;
constexpr size_t kMinBackgroundSize = 32 << 10;
// The estimated cost of receiving and decrypting a request.
constexpr Nanoseconds kReceiveCallCostNs = 4 * kMicrosecond;
// Less output for a server is sent at once, so that a commit does not queue behind replies.
constexpr size_t kMinServerBackgroundSize = 16 << 10;

constexpr size_t kReplicationClassIndex = static_cast<size_t>(TrafficClass::kReplication);
constexpr size_t kClientClassIndex = static_cast<size_t>(TrafficClass::kClient);

ReadBudget get_read_budget(const TlsConnection& connection) {
  if (connection.traffic_class != TrafficClass::kClient) return kServerBudget;
  return connection.peer.node.kind == NodeKind::kClient ? kClientBudget : kReplyBudget;
}

bool may_send_in_background(const TlsConnection& connection) {
  const size_t size = connection.stream.get_queued_bytes();
  return size <= FrameStream::kMaxSendSize &&
         (connection.traffic_class == TrafficClass::kClient || size >= kMinServerBackgroundSize);
}

}  // namespace

ConnectionSet::ConnectionSet(EventLoop& loop, size_t sender_thread_count)
    : loop_(loop),
      receive_buffer_(kServerBudget.receive_size),
      receiver_thread_count_(sender_thread_count * 2 / 3),
      senders_(loop, sender_thread_count) {}

ConnectionSet::~ConnectionSet() {
  for (const auto& connection : connections_) close_connection(*connection);
}

TlsConnection& ConnectionSet::add_connection(SecureSocket socket) {
  const std::string& root = *roots_.insert(socket.peer.root).first;
  TlsConnection& connection =
      **connections_.insert(std::make_unique<TlsConnection>(std::move(socket), root)).first;
  loop_.watch_descriptor(connection.stream.get_descriptor(),
                         EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, &connection);
  connection.is_readable_ = true;
  schedule_read(connection);
  return connection;
}

void ConnectionSet::close_connection(TlsConnection& connection) {
  if (std::exchange(connection.is_closed_, true)) return;
  loop_.unwatch_descriptor(connection.stream.get_descriptor());
  closed_connections_.push_back(&connection);
}

void ConnectionSet::read_connections(std::span<const epoll_event> events, Handler& handler) {
  for (const epoll_event& event : events) {
    auto& connection = *static_cast<TlsConnection*>(event.data.ptr);
    connection.has_hangup_ |= (event.events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR)) != 0;
    connection.is_readable_ |= event.events != EPOLLOUT;
    schedule_read(connection);
    if (connection.stream.get_queued_bytes() > 0) schedule_write(connection);
  }
  const bool has_replication_input = has_pending_input(kReplicationClassIndex);
  read_classes(0, kReplicationClassIndex + 1, handler);
  // Ending the turn here starts syncs, and sends acknowledgements and committed replies, before the
  // next batch of requests runs. See journal/commit-latency.md.
  has_deferred_requests_ = has_replication_input && !has_deferred_requests_;
  if (!has_deferred_requests_)
    read_classes(kReplicationClassIndex + 1, kTrafficClassCount, handler);
}

void ConnectionSet::read_classes(size_t begin_index, size_t end_index, Handler& handler) {
  for (size_t index = begin_index; index < end_index; ++index) {
    if (!has_pending_input(index)) continue;
    if (index == kClientClassIndex && should_use_receivers()) {
      read_clients_with_receivers(handler);
    } else {
      read_class(index, handler);
    }
  }
}

bool ConnectionSet::write_connections() {
  const bool may_use_senders = senders_.is_enabled() && should_use_senders();
  bool has_work = false;
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    auto& queue = write_queues_[index];
    for (size_t count = queue.size(); count > 0; --count) {
      TlsConnection& connection = *queue.front();
      queue.pop_front();
      connection.is_in_write_queue_ = false;
      if (!connection.is_closed_) has_work |= write_connection(connection, may_use_senders);
    }
    has_work |= has_pending_input(index);
  }
  if (!background_streams_.empty()) senders_.send_streams(background_streams_);
  background_streams_.clear();
  if (!closed_connections_.empty()) destroy_closed_connections();
  return has_work;
}

// A handover costs extra CPU time, so the loop sends by itself if it was idle for as long as the
// sends will take.
bool ConnectionSet::should_use_senders() {
  const Nanoseconds previous_idle_ns = std::exchange(total_idle_ns_, loop_.get_idle_ns());
  size_t stream_count = 0;
  size_t byte_count = 0;
  for (const auto& queue : write_queues_) {
    for (const TlsConnection* connection : queue) {
      if (!may_send_in_background(*connection)) continue;
      ++stream_count;
      byte_count += connection->stream.get_queued_bytes();
    }
  }
  const auto cost_ns = static_cast<Nanoseconds>(stream_count * kSendCallCostNs + byte_count / 2);
  return (stream_count >= kMinBackgroundStreamCount || byte_count >= kMinBackgroundSize) &&
         cost_ns >= total_idle_ns_ - previous_idle_ns;
}

bool ConnectionSet::write_connection(TlsConnection& connection, bool may_use_senders) {
  FrameStream& stream = connection.stream;
  if (stream.request_wakeup()) {
    schedule_write(connection);
    return false;
  }
  // After a background send, no backpressure ends and no output remains unless the socket is full.
  static_assert(2 * FrameStream::kMaxSendSize <= kClientBackpressureBytes);
  bool has_output = false;
  if (may_use_senders && may_send_in_background(connection)) {
    background_streams_.push_back(&stream);
  } else {
    has_output = stream.send_output();
  }
  if (has_output) schedule_write(connection);
  schedule_read(connection);  // Backpressure may have ended.
  return has_output;
}

bool ConnectionSet::has_pending_input(size_t class_index) const {
  return !read_queues_[class_index].empty() &&
         !(class_index == kClientClassIndex && are_clients_paused_);
}

void ConnectionSet::schedule_read(TlsConnection& connection) {
  if (!connection.is_readable_ || connection.is_in_read_queue_) return;
  if (connection.peer.node.kind == NodeKind::kClient &&
      connection.stream.get_queued_bytes() > kClientBackpressureBytes) {
    return;
  }
  connection.is_in_read_queue_ = true;
  read_queues_[static_cast<size_t>(connection.traffic_class)].push_back(&connection);
}

void ConnectionSet::read_class(size_t class_index, Handler& handler) {
  auto& queue = read_queues_[class_index];
  const ReadBudget budget = get_read_budget(*queue.front());
  const Clock& clock = loop_.get_clock();
  const Nanoseconds deadline_ns = clock.get_monotonic_ns() + budget.duration_ns;
  size_t skipped_count = 0;  // Since the last read.
  do {
    TlsConnection& connection = *queue.front();
    queue.pop_front();
    if (connection.stream.is_session_busy()) {
      queue.push_back(&connection);
      ++skipped_count;
      continue;
    }
    skipped_count = 0;
    connection.is_in_read_queue_ = false;
    if (connection.is_closed_) continue;
    read_connection(connection, budget.receive_size, handler, [&] {
      return connection.stream.receive_input({receive_buffer_.data(), budget.receive_size});
    });
  } while (has_pending_input(class_index) && skipped_count < queue.size() &&
           clock.get_monotonic_ns() < deadline_ns);
}

// The loop waits for a receiver that has lost its core, so some must be unused.
bool ConnectionSet::should_use_receivers() {
  const size_t stream_count = read_queues_[kClientClassIndex].size();
  return receiver_thread_count_ > 0 && stream_count >= kMinBackgroundStreamCount &&
         static_cast<Nanoseconds>(stream_count * kReceiveCallCostNs) >=
             loop_.get_idle_ns() - total_idle_ns_ &&
         loop_.get_idle_cores().has_spare_cores(loop_.get_clock().get_monotonic_ns());
}

void ConnectionSet::read_clients_with_receivers(Handler& handler) {
  if (!receivers_) receivers_ = std::make_unique<ReceiverPool>(receiver_thread_count_);
  auto& queue = read_queues_[kClientClassIndex];
  std::vector<TlsConnection*> connections;
  std::vector<FrameStream*> streams;
  for (; !queue.empty() && streams.size() < ReceiverPool::kMaxStreamCount; queue.pop_front()) {
    if (queue.front()->is_closed_) continue;
    connections.push_back(queue.front());
    streams.push_back(&queue.front()->stream);
  }
  receivers_->start_batch(streams);
  std::vector<TlsConnection*> skipped_connections;
  for (size_t index = 0; index < connections.size(); ++index) {
    TlsConnection& connection = *connections[index];
    connection.is_in_read_queue_ = false;
    if (read_connection(connection, ReceiverPool::kReceiveSize, handler,
                        [&] { return receivers_->wait_for_input(index); }))
      continue;
    connection.is_in_read_queue_ = true;
    skipped_connections.push_back(&connection);
  }
  queue.insert(queue.begin(), skipped_connections.begin(), skipped_connections.end());
}

bool ConnectionSet::read_connection(TlsConnection& connection, size_t max_size, Handler& handler,
                                    absl::FunctionRef<std::optional<size_t>()> receive_input) {
  size_t size = 0;
  try {
    const std::optional<size_t> result = receive_input();
    if (!result) return false;
    size = *result;
  } catch (const ConnectionError& error) {
    handler.handle_input(connection);  // A CloseNotice precedes the peer's close_notify alert.
    if (!connection.is_closed_) handler.handle_failure(connection, error);
    return true;
  }
  // A short read drains the data, but does not report an end of stream that has already arrived.
  connection.is_readable_ = size == max_size || (size > 0 && connection.has_hangup_);
  handler.handle_input(connection);
  schedule_read(connection);
  return true;
}

void ConnectionSet::destroy_closed_connections() {
  for (auto& queue : read_queues_) std::erase_if(queue, std::mem_fn(&TlsConnection::is_closed));
  for (TlsConnection* connection : closed_connections_) connections_.erase(connection);
  closed_connections_.clear();
}

}  // namespace canopy
