#include "fuse/mount_notices.h"

#include <spdlog/spdlog.h>

namespace canopy::fuse {
namespace {

// Longer than a renewal interval, after which a new owner of the recipient's session reaches it.
constexpr Nanoseconds kRepetitionTimeoutNs = 6 * kSecond;
constexpr size_t kMaxRequestCount = 1024;  // Bounds the memory while a partition is unavailable.

// The remainder of a sequence number is the kind of the notice.
constexpr uint64_t kDeliveredKindCount = static_cast<uint64_t>(NoticeKind::kSizeChanged) + 1;

NoticeKind get_acknowledged_kind(uint64_t sequence) {
  return static_cast<NoticeKind>(sequence % kDeliveredKindCount);
}

}  // namespace

class MountNotices::TaskCaller final : public Caller {
 public:
  explicit TaskCaller(const MountNotices& notices) : notices_(notices) {}
  bool is_interrupted(bool /*is_repeatable*/) override { return notices_.is_stopping_; }

 private:
  const MountNotices& notices_;
};

MountNotices::TurnWait::TurnWait(MountNotices& notices, uint64_t inode_number) : notices_(notices) {
  const std::lock_guard lock(notices_.mutex_);
  entry_ = notices_.turn_waits_.emplace(inode_number, this);
}

MountNotices::TurnWait::~TurnWait() {
  const std::lock_guard lock(notices_.mutex_);
  notices_.turn_waits_.erase(entry_);
}

Result<bool> MountNotices::TurnWait::wait_for_turn(Caller& caller, Nanoseconds timeout_ns) {
  const Nanoseconds deadline_ns = notices_.session_.get_monotonic_ns() + timeout_ns;
  std::unique_lock lock(notices_.mutex_);
  RETURN_IF_ERROR(notices_.metadata_.wait_until(caller, notified_, lock, [&] {
    return is_notified_ || notices_.session_.get_monotonic_ns() >= deadline_ns;
  }));
  return std::exchange(is_notified_, false);
}

MountNotices::MountNotices(MetadataService& metadata, const Session& session)
    : metadata_(metadata), session_(session) {
  metadata_.set_notice_handler(std::bind_front(&MountNotices::handle_notice, this));
}

MountNotices::~MountNotices() {
  metadata_.set_notice_handler({});
  stop_tasks();
}

void MountNotices::stop_tasks() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  const std::list<std::future<void>> threads = std::exchange(threads_, {});
  lock.unlock();
}

bool MountNotices::start_task(Task task) {
  if (is_stopping_) return false;
  if (task_starter_) {
    task_starter_(std::move(task));
    return true;
  }
  std::erase_if(threads_, [](const std::future<void>& thread) { return is_ready(thread); });
  if (threads_.size() >= kMaxBlockedThreadCount) return false;
  try {
    threads_.push_back(std::async(std::launch::async, [this, task = std::move(task)] {
      TaskCaller caller(*this);
      task(caller);
    }));
  } catch (const std::system_error& error) {
    spdlog::warn("cannot start thread {} for a notice: {}", threads_.size() + 1, error.what());
    return false;
  }
  return true;
}

std::shared_ptr<NoticeRecipient> MountNotices::find_recipient(
    const ReceivedNotice& received) const {
  std::shared_ptr<NoticeRecipient> file = find_file_(received.second.inode_number);
  return file && file->has_open_id(received.first.open_id) ? file : nullptr;
}

void MountNotices::handle_notice(const Registration& recipient, const MountNotice& notice) {
  const ReceivedNotice received{recipient, notice};
  const std::lock_guard lock(mutex_);
  switch (notice.kind) {
    case NoticeKind::kCapabilityAvailable:
      for (auto [wait, end] = turn_waits_.equal_range(notice.inode_number); wait != end; ++wait) {
        wait->second->is_notified_ = true;
        wait->second->notified_.notify_one();
      }
      break;
    case NoticeKind::kPause:
      start_task([this](Caller& caller) { run_pause(caller); });
      break;
    case NoticeKind::kRecall:
      start_task([this, received](Caller& caller) {
        const auto file = find_recipient(received);
        if (received.second.sender.session != 0) {
          if (file) file->finish_releases(caller);
          send_acknowledgement(received, /*is_open=*/true);
        } else if (file) {
          file->handle_recall(caller, received.second.range);
        }
      });
      break;
    case NoticeKind::kWriterJoined:
      start_task([this, received](Caller& /*caller*/) {
        const auto file = find_recipient(received);
        if (file) file->set_offset_writer(received.second.sender, /*is_present=*/true);
        send_acknowledgement(received, file != nullptr);
      });
      break;
    case NoticeKind::kSizeChanged:
      add_size_change(received);
      break;
    case NoticeKind::kWriterLeft:
      start_task([this, received](Caller& /*caller*/) {
        if (const auto file = find_recipient(received))
          file->set_offset_writer(received.second.sender, /*is_present=*/false);
      });
      [[fallthrough]];
    case NoticeKind::kAcknowledgement:
      record_acknowledgement(recipient, notice);
      break;
  }
}

void MountNotices::run_pause(Caller& caller) {
  const auto start_worker = [this](Task task) {
    const std::lock_guard lock(mutex_);
    start_task(std::move(task));
  };
  const auto settle_file = [this](Caller& worker, uint64_t inode_number) {
    if (const auto file = find_file_(inode_number)) file->settle_for_snapshot(worker);
  };
  session_.get_barrier()->run_pause(caller, {start_worker, settle_file});
}

void MountNotices::add_size_change(const ReceivedNotice& received) {
  const uint64_t inode_number = received.second.inode_number;
  if (!size_changes_.contains(inode_number) &&
      !start_task([=, this](Caller& caller) { handle_size_changes(caller, inode_number); }))
    return;
  std::vector<ReceivedNotice>& changes = size_changes_[inode_number];
  // The acknowledgement of a sender's later notice covers its earlier ones.
  std::erase_if(changes, [&](const ReceivedNotice& earlier) {
    return earlier.first == received.first && earlier.second.sender == received.second.sender &&
           earlier.second.sequence <= received.second.sequence;
  });
  changes.push_back(received);
}

// One call of the file serves all notices that have arrived before it.
void MountNotices::handle_size_changes(Caller& caller, uint64_t inode_number) {
  while (true) {
    std::unique_lock lock(mutex_);
    const std::vector<ReceivedNotice> changes = std::exchange(size_changes_[inode_number], {});
    if (changes.empty()) return void(size_changes_.erase(inode_number));
    lock.unlock();
    const std::shared_ptr<NoticeRecipient> file = find_file_(inode_number);
    if (file) file->handle_size_change(caller);
    for (const ReceivedNotice& change : changes)
      send_acknowledgement(change, file && file->has_open_id(change.first.open_id));
  }
}

void MountNotices::send_acknowledgement(const ReceivedNotice& received, bool is_open) {
  const auto& [recipient, notice] = received;
  if (notice.sender.session == 0) return;
  send_notice({notice.sender}, {is_open ? NoticeKind::kAcknowledgement : NoticeKind::kWriterLeft,
                                notice.inode_number, recipient, notice.sequence});
}

void MountNotices::record_acknowledgement(const Registration& recipient,
                                          const MountNotice& notice) {
  const auto entry =
      deliveries_.find({notice.sender, recipient.open_id, get_acknowledged_kind(notice.sequence)});
  if (entry == deliveries_.end()) return;
  Delivery& delivery = entry->second;
  delivery.acknowledged_sequence = std::max(delivery.acknowledged_sequence, notice.sequence);
  // The holder has not announced the sizes since the open stopped waiting.
  if (std::exchange(delivery.is_overdue, false) &&
      delivery.notice.kind == NoticeKind::kWriterJoined)
    add_size_change({recipient, {NoticeKind::kSizeChanged, notice.inode_number}});
  if (notice.sequence >= delivery.notice.sequence) deliveries_.erase(entry);
  acknowledged_.notify_all();
}

void MountNotices::send_notice(std::vector<Registration> recipients, const MountNotice& notice) {
  std::ranges::sort(recipients);
  for (auto next = recipients.begin(); next != recipients.end();) {
    const SessionId session = next->session;
    NotifyMounts call{.notice = notice};
    while (next != recipients.end() && call.recipients.size() < kMaxRecipientCount &&
           get_session_partition(next->session) == get_session_partition(session))
      call.recipients.push_back(*next++);
    std::unique_lock lock(mutex_);
    std::erase_if(requests_, [](const PendingResponse& request) { return is_ready(request); });
    if (requests_.size() >= kMaxRequestCount) return;
    lock.unlock();
    PendingResponse request =
        metadata_.start_request(make_mount_request(get_session_table_handle(session), call));
    lock.lock();
    requests_.push_back(std::move(request));
  }
}

std::vector<Registration> MountNotices::deliver_notice(Caller& caller,
                                                       const std::vector<Registration>& recipients,
                                                       MountNotice notice, bool waits_for_overdue,
                                                       Nanoseconds timeout_ns) {
  if (recipients.empty()) return {};
  const Nanoseconds start_ns = session_.get_monotonic_ns();
  std::unique_lock lock(mutex_);
  notice.sequence = kDeliveredKindCount * ++delivery_count_ + static_cast<uint64_t>(notice.kind);
  std::vector<DeliveryKey> awaited;
  for (const Registration& recipient : recipients) {
    Delivery& delivery = deliveries_[awaited.emplace_back(
        DeliveryKey{recipient, notice.sender.open_id, notice.kind})];
    delivery.notice = notice;
    delivery.sent_ns = start_ns;
  }
  lock.unlock();
  send_notice(recipients, notice);
  lock.lock();
  // All of one sender's notices of kWriterJoined are equal, and a round trip can outlast each wait.
  const uint64_t min_sequence = notice.kind == NoticeKind::kWriterJoined ? 1 : notice.sequence;
  const auto is_acknowledged = [&](const DeliveryKey& key) {
    const auto entry = deliveries_.find(key);
    return entry == deliveries_.end() || entry->second.acknowledged_sequence >= min_sequence;
  };
  const auto is_finished = [&](const DeliveryKey& key) {
    return is_acknowledged(key) || (!waits_for_overdue && deliveries_[key].is_overdue);
  };
  size_t unfinished_count = awaited.size();
  std::ignore = metadata_.wait_until(caller, acknowledged_, lock, [&] {
    while (unfinished_count > 0 && is_finished(awaited[unfinished_count - 1])) --unfinished_count;
    return unfinished_count == 0 || session_.get_monotonic_ns() - start_ns >= timeout_ns;
  });
  // repeat_notices may have forgotten an unacknowledged one.
  if (session_.get_monotonic_ns() - start_ns > kRepetitionTimeoutNs) return recipients;
  std::vector<Registration> unacknowledged;
  for (const DeliveryKey& key : awaited) {
    if (is_acknowledged(key)) continue;
    deliveries_[key].is_overdue = true;
    unacknowledged.push_back(key.recipient);
  }
  return unacknowledged;
}

bool MountNotices::recall_lock(Caller& caller, const Registration& holder, uint64_t inode_number,
                               uint64_t open_id, Nanoseconds timeout_ns) {
  const MountNotice notice{
      NoticeKind::kRecall, inode_number, {session_.get_status().session, open_id}};
  return deliver_notice(caller, {holder}, notice, /*waits_for_overdue=*/false, timeout_ns).empty();
}

void MountNotices::repeat_notices() {
  const Nanoseconds now_ns = session_.get_monotonic_ns();
  std::unique_lock lock(mutex_);
  std::erase_if(deliveries_, [&](const auto& entry) {
    return now_ns - entry.second.sent_ns > kRepetitionTimeoutNs;
  });
  std::vector<std::pair<Registration, MountNotice>> overdue;
  for (const auto& [key, delivery] : deliveries_) {
    if (delivery.is_overdue || now_ns - delivery.sent_ns >= kDeliveryTimeoutNs)
      overdue.emplace_back(key.recipient, delivery.notice);
  }
  lock.unlock();
  for (const auto& [recipient, notice] : overdue) send_notice({recipient}, notice);
}

}  // namespace canopy::fuse
