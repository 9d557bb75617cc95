// The notices between the mounts that write one file.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <map>

#include "fuse/session.h"

namespace canopy::fuse {

// An open file. The calls come on worker threads, and may block.
class NoticeRecipient {
 public:
  virtual ~NoticeRecipient() = default;
  // Whether it may have a registration with `open_id`.
  virtual bool has_open_id(uint64_t open_id) = 0;
  virtual void handle_recall(Caller& caller, ByteInterval range) = 0;
  virtual void handle_size_change(Caller& caller) = 0;
  // Waits until the descriptions that have been closed have no locks.
  virtual void finish_releases(Caller& caller) = 0;
  // Whether `writer` needs NoticeKind::kSizeChanged.
  virtual void set_offset_writer(const Registration& writer, bool is_present) = 0;
  // Runs during a pause of the SnapshotBarrier.
  virtual void settle_for_snapshot(Caller& caller) = 0;
};

// Thread-safe.
class MountNotices {
 public:
  static constexpr Nanoseconds kDeliveryTimeoutNs = 100 * kMillisecond;
  using Task = std::function<void(Caller&)>;
  // Returns nullptr if the inode is not open.
  using FileFinder = std::function<std::shared_ptr<NoticeRecipient>(uint64_t inode_number)>;

  // A wait for NoticeKind::kCapabilityAvailable. Exists from before the first request, because the
  // notice can overtake the reply.
  class TurnWait {
   public:
    TurnWait(MountNotices& notices, uint64_t inode_number);
    ~TurnWait();
    // Returns whether the notice has arrived since the previous call, or false after `timeout_ns`.
    Result<bool> wait_for_turn(Caller& caller, Nanoseconds timeout_ns);

   private:
    friend class MountNotices;
    MountNotices& notices_;
    std::multimap<uint64_t, TurnWait*>::iterator entry_;
    std::condition_variable notified_;
    bool is_notified_ = false;
  };

  MountNotices(MetadataService& metadata, const Session& session);
  ~MountNotices();

  // These two precede the first registration. By default each task gets a thread.
  void set_file_finder(FileFinder finder) { find_file_ = std::move(finder); }
  void set_task_starter(std::function<void(Task)> starter) { task_starter_ = std::move(starter); }
  // Interrupts the tasks, waits for them, and ignores all further notices. Must precede the
  // destruction of what the FileFinder uses.
  void stop_tasks();

  // These two do not block. A notice without a sender gets no acknowledgement.
  void handle_notice(const Registration& recipient, const MountNotice& notice);
  void request_recall(uint64_t inode_number, uint64_t open_id, ByteInterval range) {
    handle_notice({.open_id = open_id}, {.inode_number = inode_number, .range = range});
  }

  // Sends `notice` once, and does not wait.
  void send_notice(std::vector<Registration> recipients, const MountNotice& notice);
  // Sends `notice`, and waits at most `timeout_ns` for the acknowledgements. Does not wait for a
  // recipient whose previous one is overdue, unless `waits_for_overdue`. Returns the recipients
  // that have not acknowledged it.
  std::vector<Registration> deliver_notice(Caller& caller,
                                           const std::vector<Registration>& recipients,
                                           MountNotice notice, bool waits_for_overdue = false,
                                           Nanoseconds timeout_ns = kDeliveryTimeoutNs);
  // Delivers a NoticeKind::kRecall that has a sender, and so stands for
  // NoticeRecipient::finish_releases. Returns whether `holder` has acknowledged it.
  bool recall_lock(Caller& caller, const Registration& holder, uint64_t inode_number,
                   uint64_t open_id, Nanoseconds timeout_ns);
  // Periodic. Repeats each notice whose acknowledgement is overdue, for a few seconds.
  void repeat_notices();

 private:
  class TaskCaller;

  struct DeliveryKey {
    Registration recipient;
    uint64_t sender_open_id = 0;
    NoticeKind kind = NoticeKind::kSizeChanged;

    auto operator<=>(const DeliveryKey&) const = default;
  };
  struct Delivery {
    MountNotice notice;  // The latest.
    Nanoseconds sent_ns = 0;
    uint64_t acknowledged_sequence = 0;
    bool is_overdue = false;
  };
  using ReceivedNotice = std::pair<Registration, MountNotice>;

  // These three require `mutex_`. The first returns false if the task will not run.
  bool start_task(Task task);
  void add_size_change(const ReceivedNotice& received);
  void record_acknowledgement(const Registration& recipient, const MountNotice& notice);
  std::shared_ptr<NoticeRecipient> find_recipient(const ReceivedNotice& received) const;
  void send_acknowledgement(const ReceivedNotice& received, bool is_open);
  void run_pause(Caller& caller);
  void handle_size_changes(Caller& caller, uint64_t inode_number);

  MetadataService& metadata_;
  const Session& session_;
  FileFinder find_file_ = [](uint64_t) { return nullptr; };
  std::function<void(Task)> task_starter_;
  std::atomic<bool> is_stopping_ = false;

  std::mutex mutex_;  // Guards the members below. Never held during a call of MetadataService.
  std::condition_variable acknowledged_;
  std::multimap<uint64_t, TurnWait*> turn_waits_;  // By inode number.
  std::map<DeliveryKey, Delivery> deliveries_;     // Until they are acknowledged.
  uint64_t delivery_count_ = 0;
  // By inode number. An entry exists while its task runs.
  absl::flat_hash_map<uint64_t, std::vector<ReceivedNotice>> size_changes_;
  std::list<PendingResponse> requests_;
  std::list<std::future<void>> threads_;
};

}  // namespace canopy::fuse
