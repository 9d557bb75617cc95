#include "io/connection_set.h"

namespace canopy {
namespace {

// A class is read until its time is used up, which is checked after each recv call.
struct ReadBudget {
  size_t receive_size;
  Nanoseconds duration_ns;
};
constexpr ReadBudget kServerBudget = {256 << 10, kMillisecond};
constexpr ReadBudget kClientBudget = {17 << 10, 1500 * kMicrosecond};  // Fits a full TLS record.

// A client's requests stay unread while more than this is queued for it.
constexpr size_t kClientBackpressureBytes = 1 << 20;

constexpr size_t kClientClassIndex = static_cast<size_t>(TrafficClass::kClient);

}  // namespace

ConnectionSet::ConnectionSet(EventLoop& loop)
    : loop_(loop), receive_buffer_(kServerBudget.receive_size) {}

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
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    if (has_pending_input(index)) read_class(index, handler);
  }
}

bool ConnectionSet::write_connections() {
  bool has_work = false;
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    auto& queue = write_queues_[index];
    for (size_t count = queue.size(); count > 0; --count) {
      TlsConnection& connection = *queue.front();
      queue.pop_front();
      connection.is_in_write_queue_ = false;
      if (connection.is_closed_) continue;
      if (connection.stream.send_output()) schedule_write(connection);
      schedule_read(connection);  // Backpressure may have ended.
    }
    has_work = has_work || !queue.empty() || has_pending_input(index);
  }
  if (!closed_connections_.empty()) destroy_closed_connections();
  return has_work;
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
  const ReadBudget& budget = class_index == kClientClassIndex ? kClientBudget : kServerBudget;
  const Clock& clock = loop_.get_clock();
  const Nanoseconds deadline_ns = clock.get_monotonic_ns() + budget.duration_ns;
  auto& queue = read_queues_[class_index];
  do {
    TlsConnection& connection = *queue.front();
    queue.pop_front();
    connection.is_in_read_queue_ = false;
    if (!connection.is_closed_) read_connection(connection, budget.receive_size, handler);
  } while (has_pending_input(class_index) && clock.get_monotonic_ns() < deadline_ns);
}

void ConnectionSet::read_connection(TlsConnection& connection, size_t max_size, Handler& handler) {
  size_t size = 0;
  try {
    size = connection.stream.receive_input({receive_buffer_.data(), max_size});
  } catch (const ConnectionError& error) {
    return handler.handle_failure(connection, error);
  }
  // A short read drains the data, but does not report an end of stream that has already arrived.
  connection.is_readable_ = size == max_size || (size > 0 && connection.has_hangup_);
  handler.handle_input(connection);
  schedule_read(connection);
}

void ConnectionSet::destroy_closed_connections() {
  for (auto& queue : read_queues_) std::erase_if(queue, std::mem_fn(&TlsConnection::is_closed));
  for (TlsConnection* connection : closed_connections_) connections_.erase(connection);
  closed_connections_.clear();
}

}  // namespace canopy
