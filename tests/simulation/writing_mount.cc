#include "simulation/writing_mount.h"

#include <absl/cleanup/cleanup.h>

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kPollIntervalNs = 50 * kMillisecond;
// Follows every size that a snapshot has recorded, but not an unknown one.
constexpr uint64_t kAppendOffset = UINT64_MAX - 1;
constexpr FileLock kLock{.type = LockType::kExclusive};

}  // namespace

WritingFile::WritingFile(WritingMount& mount, const fuse::KnownInode& inode)
    : calls(mount.services, inode),
      open_id(mount.session.allocate_open_id()),
      registration(calls, inode.linked_sequence, open_id),
      mount_(mount) {
  writer.set_listener(this);
}

auto WritingFile::begin_use() {
  while (is_busy_) mount_.get_threads().wait_for_change(&is_busy_, kPollIntervalNs);
  is_busy_ = true;
  return absl::Cleanup([this] {
    is_busy_ = false;
    mount_.get_threads().report_change();
  });
}

Status WritingFile::run_change(const fuse::CapabilityRequest& request, uint64_t first_offset,
                               absl::FunctionRef<Status()> change) {
  while (true) {
    ASSIGN_OR_RETURN(grant, writer.acquire_capability(mount_, request));
    if (std::exchange(grant_id_, grant.id) != grant.id) yielded_range_ = {};
    auto use = begin_use();
    write_page_back();
    // A recall may have yielded a range while this thread was waiting.
    if (request.capability == Capability::kExclusive && !yielded_range_.is_empty()) continue;
    Status result = writer.check_other_holders(mount_);
    if (result.is_ok())
      result = writer.change_object(mount_, nullptr, grant.id, change, first_offset);
    if (result.error == fuse::kObjectFrozen) {
      std::move(use).Invoke();
      RETURN_IF_ERROR(writer.unfreeze_object(mount_, /*discards_contents=*/false));
      continue;
    }
    if (result.error != fuse::kGrantLost) return result;
    RETURN_IF_ERROR(writer.end_grant(mount_, grant.id));
  }
}

Result<uint64_t> WritingFile::append_bytes(std::string_view bytes) {
  uint64_t offset = 0;
  RETURN_IF_ERROR(run_change({}, kAppendOffset, [&] {
    ASSIGN_OR_RETURN(size, object.read_size(mount_));
    on_change();
    return object.write_all_bytes(mount_, bytes, offset = size);
  }));
  writer.announce_size(mount_);
  return offset;
}

Status WritingFile::write_bytes(std::string_view bytes, uint64_t offset) {
  return run_change({Capability::kShared, {offset, offset + bytes.size()}}, offset, [&] {
    on_change();
    return object.write_all_bytes(mount_, bytes, offset);
  });
}

Status WritingFile::store_bytes(std::string_view bytes, uint64_t offset) {
  return run_change({}, offset / kPageSize * kPageSize, [&] {
    const uint64_t begin = offset / kPageSize * kPageSize;
    Page page{{begin, begin + kPageSize}, std::string(kPageSize, '\0'), grant_id_};
    RETURN_IF_ERROR(object.read_bytes(mount_, page.bytes, begin).get_status());
    page.bytes.replace(offset - begin, bytes.size(), bytes);
    page_ = std::move(page);
    return Status{};
  });
}

void WritingFile::write_page_back() {
  const std::optional<Page> page = std::exchange(page_, {});
  if (!page) return;
  const auto write_page = [&] {
    on_change();
    return object.write_all_bytes(mount_, page->bytes, page->range.begin);
  };
  has_lost_store_ |= !writer.change_object(mount_, nullptr, page->grant_id, write_page).is_ok();
}

Status WritingFile::sync_page() {
  const auto use = begin_use();
  write_page_back();
  return {std::exchange(has_lost_store_, false) ? EIO : 0};
}

Result<std::string> WritingFile::read_contents() {
  std::string contents(1 << 20, '\0');
  ASSIGN_OR_RETURN(size, object.read_bytes(mount_, contents, 0));
  contents.resize(size);
  return contents;
}

Result<bool> WritingFile::try_lock() {
  ASSIGN_OR_RETURN(conflict, registration.set_lock(mount_, kLock, nullptr));
  if (conflict) return false;
  RETURN_IF_ERROR(writer.recall_for_lock(mount_));
  return true;
}

Status WritingFile::release_lock() {
  return registration.set_lock(mount_, FileLock{}, nullptr).get_status();
}

Status WritingFile::flush_file() {
  const Status writeback = sync_page();
  RETURN_IF_ERROR(writer.end_grant(mount_, grant_id_));
  RETURN_IF_ERROR(writer.settle_writes(mount_, fuse::WriterRelease::kFirstTime));
  RETURN_IF_ERROR(object.errors.report_error());
  return writeback;
}

Status WritingFile::close_file() {
  const Status flush = flush_file();
  while (!mount_.is_killed() &&
         (registration.needs_retry(writer.release_writer(mount_)) ||
          registration.needs_retry(registration.release_registration(mount_))))
    mount_.get_threads().sleep_for(kPollIntervalNs);
  return flush;
}

void WritingFile::handle_recall(fuse::Caller& caller, uint64_t grant_id,
                                std::optional<ByteInterval> range, bool /*is_lost*/) {
  const auto use = begin_use();
  if (range && page_ && grant_id == grant_id_) {
    const ByteInterval yielded = fuse::join_intervals(yielded_range_, *range);
    if (yielded.end <= page_->range.begin || page_->range.end <= yielded.begin) {
      yielded_range_ = yielded;
      ++yield_count;
      std::ignore = writer.yield_range(caller, grant_id, yielded);
      return;
    }
  }
  write_page_back();
  std::ignore = writer.end_grant(caller, grant_id);
}

void WritingFile::handle_size_change(fuse::Caller& caller) {
  Result<uint64_t> size = object.read_size(caller);
  if (size.get_status().is_ok()) announced_size = size.get_value();
}

WritingMount::WritingMount(SimulatedCluster& cluster, SimulatedClient& client, const Clock& clock,
                           const fuse::DataDirectory& data, Nanoseconds session_timeout_ns)
    : session(*this, clock, session_timeout_ns, /*data_directory_id=*/1),
      services{*this, data, session, inodes, notices},
      cluster_(cluster),
      client_(client),
      threads_(std::make_shared<SimulatedThreads>(cluster.get_scheduler())) {
  client.set_notice_handler([this, weak = std::weak_ptr(threads_)](const Registration& recipient,
                                                                   const MountNotice& notice) {
    if (weak.expired() || is_killed_) return;
    handle_notice(recipient, notice);
    threads_->report_change();
  });
  notices.set_task_starter([this](fuse::MountNotices::Task task) {
    if (!is_killed_) threads_->start_thread([this, task = std::move(task)] { task(*this); });
  });
  notices.set_file_finder([this](uint64_t inode_number) -> std::shared_ptr<fuse::NoticeRecipient> {
    const std::shared_ptr<WritingFile> file = files_[inode_number].lock();
    if (!file) return nullptr;
    return {file, &file->writer};
  });
  start_periodic_thread([this] {
    std::ignore = session.renew_session(*this);
    threads_->report_change();
  });
  start_periodic_thread([this] {
    const uint64_t sequence = session.get_status().sequence;
    bool is_registered = true;
    for (const std::shared_ptr<WritingFile>& file : list_files()) {
      is_registered &= file->registration.register_if_older(*this, sequence).is_ok();
      std::ignore = file->writer.renew_writer(*this);
      file->writer.release_idle_capability(*this);
    }
    if (is_registered) session.acknowledge_sequence(sequence);
    notices.repeat_notices();
  });
  start_periodic_thread([this] {
    while (runs_reclaimer) {
      Result<bool> has_next_page = reclaimer_.scan_page(*this);
      if (!has_next_page.get_status().is_ok() || !has_next_page.get_value()) break;
      threads_->sleep_for(kMillisecond);
    }
  });
}

WritingMount::~WritingMount() {
  kill_mount();
  threads_->finish_threads();
}

void WritingMount::start_periodic_thread(std::function<void()> step) {
  threads_->start_thread([this, step = std::move(step)] {
    while (!is_killed_) {
      step();
      threads_->sleep_for(session.get_renewal_interval_ns());
    }
  });
}

void WritingMount::run_thread(const std::function<void()>& body) {
  bool has_returned = false;
  threads_->start_thread([&] {
    body();
    has_returned = true;
  });
  if (cluster_.run_until([&] { return has_returned; })) return;
  kill_mount();
  threads_->finish_threads();
  throw SimulationFailure("a thread of the mount has not returned");
}

fuse::PendingResponse WritingMount::start_request(Request request) {
  const auto promise = std::make_shared<std::promise<Response>>();
  if (is_killed_) {
    promise->set_value({.error = EINTR});
    return promise->get_future();
  }
  on_request(request);
  client_.submit_request(std::move(request),
                         [promise, weak = std::weak_ptr(threads_)](const Response& response) {
                           promise->set_value(response);
                           if (const auto threads = weak.lock()) threads->report_change();
                         });
  return promise->get_future();
}

bool WritingMount::is_interrupted(bool /*is_repeatable*/) {
  on_interruption_check();
  return is_killed_;
}

bool WritingMount::wait_until_ready(const fuse::PendingResponse& pending) {
  if (!fuse::is_ready(pending)) threads_->wait_for_change(&pending, kSecond);
  if (!fuse::is_ready(pending)) return false;
  threads_->report_change();
  return true;
}

void WritingMount::wait_on_condition(std::condition_variable& condition,
                                     std::unique_lock<std::mutex>& lock, Nanoseconds timeout_ns) {
  lock.unlock();
  threads_->wait_for_change(&condition, timeout_ns);
  lock.lock();
}

bool WritingMount::wait_for_mutex(std::unique_lock<std::timed_mutex>& lock) {
  if (lock.try_lock()) return true;
  threads_->wait_for_change(lock.mutex(), kPollIntervalNs);
  return false;
}

Result<std::shared_ptr<WritingFile>> WritingMount::add_file(Request request) {
  const uint64_t sequence = session.get_status().sequence;
  ASSIGN_OR_RETURN(response, execute_request(*this, std::move(request)));
  const fuse::KnownInode inode{response.handle, response.attributes, sequence};
  inodes.add_reference(inode);
  auto file = std::make_shared<WritingFile>(*this, inode);
  files_[inode.attributes.inode_number] = file;
  return file;
}

Result<std::shared_ptr<WritingFile>> WritingMount::create_file(const std::string& path) {
  RETURN_IF_ERROR(session.wait_for_lease(*this).get_status());
  RegisterWriter writer =
      fuse::make_new_writer(services, session.allocate_open_id(), /*writes_at_offsets=*/false);
  writer.object.salt = kSaltMarker;  // A random one would determine the key of a trash entry.
  Request request = make_create(path);
  request.flags |= kWithContents;
  request.value = encode(writer);
  ASSIGN_OR_RETURN(file, add_file(std::move(request)));
  file->writer.adopt_registration(writer, {}, /*mode=*/0);
  return file;
}

Result<std::shared_ptr<WritingFile>> WritingMount::open_file(const Location& location,
                                                             bool is_writable,
                                                             bool writes_at_offsets) {
  RETURN_IF_ERROR(session.wait_for_lease(*this).get_status());
  ASSIGN_OR_RETURN(file, add_file({.location = location}));
  const Status result = is_writable ? file->writer.open_writer(*this, {}, writes_at_offsets,
                                                               /*will_write=*/!writes_at_offsets)
                                    : file->object.open_for_reading(*this).get_status();
  if (result.is_ok()) return file;
  std::ignore = file->close_file();
  return result;
}

std::vector<std::shared_ptr<WritingFile>> WritingMount::list_files() {
  std::vector<std::shared_ptr<WritingFile>> files;
  for (const auto& entry : files_) {
    if (auto file = entry.second.lock()) files.push_back(std::move(file));
  }
  return files;
}

}  // namespace canopy::simulation
