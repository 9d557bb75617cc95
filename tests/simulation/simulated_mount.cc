#include "simulation/simulated_mount.h"

namespace canopy::simulation {
namespace {

void require_ok(Status status) {
  if (!status.is_ok()) throw SimulationFailure(fmt::format("mount task: error={}", status.error));
}

}  // namespace

std::vector<SessionId> fill_first_partition(SimulatedCluster& cluster) {
  const RenewSession call{.timeout_ms = kSessionTimeout / kMillisecond, .data_directory_id = 1};
  std::vector<Future<Response>> futures(kMaxFirstPartitionSize);
  for (Future<Response>& future : futures)
    future =
        cluster.get_client().start_request(make_mount_request(get_session_table_handle(), call));
  std::vector<SessionId> sessions;
  for (const Future<Response>& future : futures) {
    const auto status = decode<SessionStatus>(cluster.wait_for_response(future).value);
    if (!status.is_redirect()) sessions.push_back(status.session);
  }
  return sessions;
}

class SimulatedMount::TaskCaller final : public fuse::Caller {
 public:
  explicit TaskCaller(const SimulatedMount& mount) : mount_(mount) {}
  bool is_interrupted(bool is_repeatable) override { return is_repeatable || mount_.is_crashed_; }

 private:
  const SimulatedMount& mount_;
};

SimulatedMount::SimulatedMount(SimulatedCluster& cluster, SimulatedClient& client,
                               const fuse::DataDirectory& data)
    : session(*this, client.get_host(), kSessionTimeout, /*data_directory_id=*/1),
      files({*this, data, session, inodes, notices}),
      reclaimer({*this, data, session, inodes, notices}),
      cluster_(cluster),
      client_(client),
      tasks_(std::make_shared<SimulatedThreads>(cluster.get_scheduler())) {
  client.set_notice_handler([this, weak = std::weak_ptr(tasks_)](const Registration& recipient,
                                                                 const MountNotice& notice) {
    if (weak.expired() || drops_notices) return;
    ++notice_count_;
    handle_notice(recipient, notice);
  });
  notices.set_task_starter([this](fuse::MountNotices::Task task) {
    tasks_->start_thread([this, task = std::move(task)] {
      TaskCaller caller(*this);
      if (!is_crashed_) task(caller);
    });
  });
  require_ok(session.renew_session(*this));
}

SimulatedMount::~SimulatedMount() {
  is_crashed_ = true;
  tasks_->finish_threads();
}

fuse::PendingResponse SimulatedMount::start_request(Request request) {
  const auto promise = std::make_shared<std::promise<Response>>();
  if (is_crashed_) {
    promise->set_value({.error = EINTR});
  } else if (tasks_->is_inside_thread()) {
    client_.submit_request(std::move(request),
                           [promise, weak = std::weak_ptr(tasks_)](const Response& response) {
                             promise->set_value(response);
                             if (const auto tasks = weak.lock()) tasks->report_change();
                           });
  } else {
    before_request(request);
    const Future<Response> future = client_.start_request(std::move(request));
    on_request();
    promise->set_value(cluster_.wait_for_response(future));
  }
  return promise->get_future();
}

void SimulatedMount::wait_for_change(const void* subject, Nanoseconds timeout_ns) {
  // The test's thread reports no change, so each wait is short.
  timeout_ns = std::min(timeout_ns, 5 * kMillisecond);
  if (tasks_->is_inside_thread()) return tasks_->wait_for_change(subject, timeout_ns);
  const uint64_t notice_count = notice_count_;
  std::ignore = cluster_.run_until([&] { return notice_count_ != notice_count; }, timeout_ns);
}

bool SimulatedMount::wait_until_ready(const fuse::PendingResponse& pending) {
  if (!fuse::is_ready(pending)) wait_for_change(&pending, kSecond);
  return fuse::is_ready(pending);
}

void SimulatedMount::wait_on_condition(std::condition_variable& condition,
                                       std::unique_lock<std::mutex>& lock, Nanoseconds timeout_ns) {
  lock.unlock();
  wait_for_change(&condition, timeout_ns);
  if (!tasks_->is_inside_thread() && cluster_.get_now_ns() >= next_renewal_ns_) {
    next_renewal_ns_ = cluster_.get_now_ns() + session.get_renewal_interval_ns();
    const auto hook = std::exchange(on_request, [] {});
    require_ok(session.renew_session(*this));
    on_request = hook;
  }
  lock.lock();
}

bool SimulatedMount::wait_for_mutex(std::unique_lock<std::timed_mutex>& lock) {
  if (lock.try_lock()) return true;
  wait_for_change(lock.mutex(), kSecond);
  return false;
}

Result<OpenFilePointer> SimulatedMount::open_file(Request request) {
  const uint64_t sequence = session.get_status().sequence;
  ASSIGN_OR_RETURN(response, execute_request(*this, std::move(request)));
  inodes.add_reference({response.handle, response.attributes, sequence});
  return files.open_file(*this, response.attributes.inode_number);
}

Result<OpenFilePointer> SimulatedMount::create_empty_file(const std::string& path) {
  const RegisterWriter writer = files.make_writer_registration(/*writes_at_offsets=*/false);
  Request request = make_create(path);
  request.flags |= kWithContents;
  request.value = encode(RegisterWriter{writer});
  ASSIGN_OR_RETURN(file, open_file(std::move(request)));
  file->writer.adopt_registration(writer, {}, /*mode=*/0);
  return file;
}

Status SimulatedMount::open_for_writing(fuse::OpenFile& file) {
  return file.writer.open_writer(*this, {}, /*writes_at_offsets=*/false, /*will_write=*/false);
}

Status SimulatedMount::change_object(fuse::OpenFile& file, absl::FunctionRef<Status()> change) {
  ASSIGN_OR_RETURN(grant, file.writer.acquire_capability(*this, {}));
  const Status result = file.writer.change_object(*this, nullptr, grant.id, change);
  RETURN_IF_ERROR(file.writer.end_grant(*this, grant.id));
  return result;
}

Status SimulatedMount::write_text(fuse::OpenFile& file, std::string_view text, uint64_t offset,
                                  const Credentials& user) {
  const Status result = file.write_bytes(*this, user, {text, offset}).get_status();
  std::ignore = file.end_unused_grant(*this);
  return result;
}

Status SimulatedMount::set_size(fuse::OpenFile& file, uint64_t size, const Credentials& user) {
  const Status result = file.set_size(*this, user, size);
  std::ignore = file.end_unused_grant(*this);
  return result;
}

Result<Attributes> SimulatedMount::stat_file(const std::string& path) {
  ASSIGN_OR_RETURN(response, execute_request(*this, make_stat(path)));
  inodes.add_reference({response.handle, response.attributes});
  return files.report_attributes(*this, response.attributes.inode_number);
}

Result<OpenFilePointer> SimulatedMount::create_file(const std::string& path) {
  ASSIGN_OR_RETURN(file, create_empty_file(path));
  Status status = write_text(*file, std::to_string(file->get_inode_number()));
  if (status.is_ok()) status = file->writer.settle_writes(*this, fuse::WriterRelease::kNever);
  if (status.is_ok()) return file;
  std::ignore = files.close_file(*this, file);
  return status;
}

Result<bool> SimulatedMount::verify_contents(fuse::OpenFile& file) {
  std::array<char, 32> buffer{};
  ASSIGN_OR_RETURN(size, file.read_bytes(*this, buffer, 0));
  return std::string_view(buffer.data(), size) == std::to_string(file.get_inode_number());
}

Status SimulatedMount::scan_orphans() {
  while (true) {
    ASSIGN_OR_RETURN(has_next_page, reclaimer.scan_page(*this));
    if (!has_next_page) return {};
  }
}

void SimulatedMount::run_periodic_tasks() {
  require_ok(session.renew_session(*this));
  require_ok(files.register_files(*this, session.get_status().sequence));
  require_ok(files.settle_open_files(*this));
  require_ok(files.settle_abandoned_files(*this));
  require_ok(scan_orphans());
}

}  // namespace canopy::simulation
