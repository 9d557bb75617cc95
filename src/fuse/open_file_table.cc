#include "fuse/open_file_table.h"

#include "fuse/request_scheduler.h"
#include "fuse/settlement.h"

namespace canopy::fuse {
namespace {

// Per settle_abandoned_files. Each can cost a request to the session table.
constexpr size_t kMaxWrittenFileCount = 64;

Status end_registrations(Caller& caller, OpenFile& file) {
  RETURN_IF_ERROR(file.end_unused_grant(caller));  // No recall reaches a closed file.
  const Status settlement = file.writer.release_writer(caller);
  RETURN_IF_ERROR(file.registration.release_registration(caller));
  return settlement;
}

// Returns nullptr if every entry of the inode is lost.
auto* find_usable_entry(auto& entries, uint64_t inode_number) {
  auto [begin, end] = entries.equal_range(inode_number);
  return begin == end || (--end)->second.file->is_lost() ? nullptr : &end->second;
}

// Runs `step` as a subtask for each of `files`. Ignores the errors of lost files.
Status run_for_files(Caller& caller, const auto& files, const auto& step) {
  std::vector<Caller::Subtask> subtasks;
  subtasks.reserve(files.size());
  for (const std::shared_ptr<OpenFile>& file : files) {
    const auto run_step = [file, step](Caller& worker) {
      const Status status = step(worker, file);
      return file->is_lost() ? Status{} : status;
    };
    subtasks.push_back({reinterpret_cast<uintptr_t>(file.get()), run_step});
  }
  return caller.run_subtasks(std::move(subtasks));
}

}  // namespace

OpenFileTable::OpenFileTable(const MountServices& services) : services_(services) {
  services_.notices.set_file_finder([this](uint64_t inode_number) {
    const std::shared_ptr<OpenFile> file = find_file(inode_number);
    return file ? std::shared_ptr<NoticeRecipient>(file, &file->writer) : nullptr;
  });
}

RegisterWriter OpenFileTable::make_writer_registration(bool writes_at_offsets) {
  return make_new_writer(services_, services_.session.allocate_open_id(), writes_at_offsets);
}

Result<std::shared_ptr<OpenFile>> OpenFileTable::open_file(Caller& caller, uint64_t inode_number) {
  while (true) {
    ASSIGN_OR_RETURN(inode, services_.inodes.find_inode(inode_number));
    if (std::shared_ptr<OpenFile> file = add_open(inode)) return file;
    const uint64_t sequence = services_.session.get_status().sequence;
    const auto stat_inode = [&](const Handle& handle) {
      return services_.metadata.execute_request(caller, {.location = {handle, {}}});
    };
    ASSIGN_OR_RETURN(response,
                     services_.inodes.execute_with_handles(inode_number, inode.handle, stat_inode));
    if (response.attributes.link_count == 0) return Status{ESTALE};
    services_.inodes.update_inode(inode_number, {response.handle, response.attributes, sequence});
  }
}

std::shared_ptr<OpenFile> OpenFileTable::add_open(const KnownInode& inode,
                                                  bool may_replace_lost_file) {
  const std::lock_guard lock(mutex_);
  Entry* entry = find_usable_entry(entries_, inode.attributes.inode_number);
  if (entry == nullptr) {
    if (inode.linked_sequence < min_linked_sequence_) return nullptr;
    if (!may_replace_lost_file && entries_.contains(inode.attributes.inode_number)) return nullptr;
    auto file = std::make_shared<OpenFile>(services_, inode, services_.session.allocate_open_id());
    if (const auto error = unreported_errors_.extract(inode.attributes.inode_number))
      std::ignore = file->object.errors.record_result(error.mapped());
    entry = &entries_.emplace(inode.attributes.inode_number, Entry{std::move(file)})->second;
  }
  ++entry->open_count;
  return entry->file;
}

Status OpenFileTable::close_file(Caller& caller, const std::shared_ptr<OpenFile>& file) {
  std::unique_lock lock(mutex_);
  auto entry = entries_.lower_bound(file->get_inode_number());
  while (entry->second.file != file) ++entry;
  const bool is_last = --entry->second.open_count == 0;
  if (is_last) {
    entries_.erase(entry);
    const Status writeback = file->object.errors.get_unreported_error();
    if (!writeback.is_ok() && !file->is_lost())
      unreported_errors_[file->get_inode_number()] = writeback;
  }
  lock.unlock();
  if (is_last) return release_file(caller, file);
  if (file->writable_description_count > 0) return {};
  std::ignore = file->end_unused_grant(caller);
  return file->writer.settle_writes(caller, WriterRelease::kAlways);
}

Status OpenFileTable::release_file(Caller& caller, const std::shared_ptr<OpenFile>& file) {
  const Status status = end_registrations(caller, *file);
  if (file->registration.needs_retry(status)) {
    const std::lock_guard lock(mutex_);
    unreleased_files_.insert(file);
  }
  return status;
}

void OpenFileTable::abandon_writer(const KnownInode& inode, const RegisterWriter& writer) {
  auto file = std::make_shared<OpenFile>(services_, inode, 0);
  file->writer.adopt_registration(writer, {}, inode.attributes.mode);
  const std::lock_guard lock(mutex_);
  unreleased_files_.insert(std::move(file));
}

void OpenFileTable::abandon_creation(PendingResponse creation, const RegisterWriter& writer) {
  const std::lock_guard lock(mutex_);
  abandoned_creations_.emplace_back(writer, std::move(creation));
}

void OpenFileTable::retain_removed_file(uint64_t inode_number, const Attributes& trashed) {
  Result<KnownInode> inode = services_.inodes.find_inode(inode_number);
  if (!inode.get_status().is_ok()) return;
  const Attributes& attributes = inode.get_value().attributes;
  if (!S_ISREG(attributes.mode) || attributes.link_count != 1) return;
  const uint64_t sequence = services_.session.get_status().sequence;
  const std::lock_guard lock(mutex_);
  pending_retentions_.push_back(
      {inode_number, inode.get_value().generation, sequence,
       trashed.inode_number == inode_number ? trashed.ctime_ns : INT64_MAX});
}

// A restore from the trash gives the inode a dentry, which the kernel may keep indefinitely.
bool OpenFileTable::has_retention_ended(const Retention& retention) const {
  Result<KnownInode> inode = services_.inodes.find_inode(retention.inode_number);
  return !inode.get_status().is_ok() || inode.get_value().generation != retention.generation ||
         inode.get_value().linked_sequence > retention.removal_sequence ||
         inode.get_value().linked_ctime_ns > retention.removal_ctime_ns;
}

bool OpenFileTable::erase_ended_retention(const std::shared_ptr<OpenFile>& file) {
  const std::lock_guard lock(mutex_);
  for (auto [entry, end] = removed_files_.equal_range(file); entry != end; ++entry) {
    if (!has_retention_ended(entry->second)) continue;
    removed_files_.erase(entry);
    return true;
  }
  return false;
}

void OpenFileTable::open_removed_files() {
  std::unique_lock lock(mutex_);
  const std::vector<Retention> retentions = std::exchange(pending_retentions_, {});
  lock.unlock();
  for (const Retention& retention : retentions) {
    Result<KnownInode> inode = services_.inodes.find_inode(retention.inode_number);
    if (!inode.get_status().is_ok() || has_retention_ended(retention)) continue;
    // After the session of the removal, the file may have been reclaimed. A new entry would hide
    // that from is_file_lost until its registration fails.
    const SessionId session = services_.session.get_status().session;
    const bool is_session_current =
        inode.get_value().linked_sequence >= session && services_.session.has_lease(session);
    const std::shared_ptr<OpenFile> file =
        add_open(inode.get_value(), /*may_replace_lost_file=*/is_session_current);
    if (file == nullptr) continue;
    const std::lock_guard guard(mutex_);
    removed_files_.emplace(file, retention);
  }
}

Status OpenFileTable::resume_releases(Caller& caller) {
  std::unique_lock lock(mutex_);
  auto creations = std::exchange(abandoned_creations_, {});
  lock.unlock();
  for (auto& [writer, creation] : creations) {
    if (!is_ready(creation)) {
      abandon_creation(std::move(creation), writer);
    } else if (const Response response = creation.get(); response.error == 0 && response.created) {
      abandon_writer({response.handle, response.attributes}, writer);
    }
  }
  lock.lock();
  std::set<std::shared_ptr<OpenFile>> files = unreleased_files_;
  for (const auto& [file, retention] : removed_files_) {
    if (has_retention_ended(retention)) files.insert(file);
  }
  lock.unlock();
  return run_for_files(caller, files, [this](Caller& worker, const auto& file) {
    if (erase_ended_retention(file)) return close_file(worker, file);
    const Status status = end_registrations(worker, *file);
    if (const std::lock_guard guard(mutex_); !file->registration.needs_retry(status))
      unreleased_files_.erase(file);
    return status;
  });
}

std::shared_ptr<OpenFile> OpenFileTable::find_file(uint64_t inode_number) const {
  const std::lock_guard lock(mutex_);
  const Entry* entry = find_usable_entry(entries_, inode_number);
  return entry == nullptr ? nullptr : entry->file;
}

bool OpenFileTable::is_file_lost(uint64_t inode_number) const {
  const std::lock_guard lock(mutex_);
  return entries_.contains(inode_number) && find_usable_entry(entries_, inode_number) == nullptr;
}

uint64_t OpenFileTable::find_lost_mappable_node(uint64_t inode_number) const {
  const std::lock_guard lock(mutex_);
  uint64_t node = 0;  // Those of older entries have been retired already.
  for (auto [entry, end] = entries_.equal_range(inode_number); entry != end; ++entry) {
    const OpenFile& file = *entry->second.file;
    if (file.is_lost() && file.writable_description_count > 0 && file.mappable_node != 0)
      node = file.mappable_node;
  }
  return node;
}

Result<Attributes> OpenFileTable::read_attributes(
    Caller& caller, uint64_t inode_number, SizeReply reply,
    absl::FunctionRef<Result<Attributes>(OpenFile&)> read_unsettled) {
  const std::shared_ptr<OpenFile> open_file = find_file(inode_number);
  // In this order, a concurrent settlement cannot hide a write from both sources.
  const bool is_settled = !open_file || open_file->writer.is_inode_current();
  ASSIGN_OR_RETURN(inode, services_.inodes.find_inode(inode_number));
  Attributes& attributes = inode.attributes;
  if (open_file ? !is_settled : attributes.writer_count > 0) {
    prepare_storage_call();
    const auto file = open_file ? open_file : std::make_shared<OpenFile>(services_, inode, 0);
    ASSIGN_OR_RETURN(current, read_unsettled(*file));
    attributes = current;
  }
  if (open_file == nullptr) return attributes;
  ASSIGN_OR_RETURN(size, open_file->report_size(caller, attributes.size, reply));
  attributes.size = size;
  return attributes;
}

Result<Attributes> OpenFileTable::report_size(Caller& caller, uint64_t inode_number,
                                              SizeReply reply) {
  return read_attributes(caller, inode_number, reply, [&](OpenFile& file) -> Result<Attributes> {
    ASSIGN_OR_RETURN(object, file.object.read_state(caller));
    Attributes attributes = services_.inodes.find_attributes(inode_number);
    if (object) attributes.size = object->size;
    return attributes;
  });
}

Result<Attributes> OpenFileTable::report_attributes(Caller& caller, uint64_t inode_number) {
  return read_attributes(caller, inode_number, SizeReply::kDiscardable,
                         [&](OpenFile& file) { return settle_for_report(caller, file); });
}

Result<std::optional<Attributes>> OpenFileTable::settle_own_writes(Caller& caller,
                                                                   uint64_t inode_number) {
  const std::shared_ptr<OpenFile> file = find_file(inode_number);
  if (!file || !file->writer.has_unsettled_writes()) return std::optional<Attributes>();
  ASSIGN_OR_RETURN(attributes, settle_for_report(caller, *file));
  ASSIGN_OR_RETURN(size, file->report_size(caller, attributes.size, SizeReply::kDiscardable));
  attributes.size = size;
  return std::optional(attributes);
}

Result<Attributes> OpenFileTable::settle_for_report(Caller& caller, OpenFile& file) {
  Result<Settlement> result = file.writer.settle_object(caller, WriterRelease::kFirstTime);
  ASSIGN_OR_RETURN(settlement, file.is_lost() && !result.get_status().is_ok() ? Status{ESTALE}
                                                                              : std::move(result));
  record_writers(file.get_inode_number(), std::move(settlement.writers));
  return settlement.attributes;
}

void OpenFileTable::record_writers(uint64_t inode_number, std::vector<Registration> writers) {
  const SessionId session = services_.session.get_status().session;
  std::erase_if(writers, [&](const Registration& writer) { return writer.session == session; });
  Result<KnownInode> inode = services_.inodes.find_inode(inode_number);
  if (writers.empty() || !inode.get_status().is_ok()) return;
  const std::lock_guard lock(mutex_);
  if (written_files_.size() == kMaxWrittenFileCount) return;
  written_files_[inode_number] = {
      .address = {inode_number}, .writers = std::move(writers), .handle = inode.get_value().handle};
}

Status OpenFileTable::set_attributes(Caller& caller, uint64_t inode_number, Request request) {
  ASSIGN_OR_RETURN(inode, services_.inodes.find_inode(inode_number));
  std::shared_ptr<OpenFile> file = find_file(inode_number);
  if (file == nullptr) file = std::make_shared<OpenFile>(services_, inode, 0);
  // The write-back of an earlier store would count as a later write.
  const bool sets_privilege =
      (request.flags & kSetMode) != 0 && (request.mode & (S_ISUID | S_ISGID)) != 0;
  if (const std::shared_ptr<FileCache> cache = file->find_cache();
      cache && (sets_privilege || (request.flags & (kSetMtime | kSetMtimeNow)) != 0))
    cache->pages.write_back_under_inode_lock();
  const Status status = file->writer.set_attributes(caller, std::move(request));
  return status.error == EIO && file->is_lost() ? Status{ESTALE} : status;
}

void OpenFileTable::RegistrationPass::acknowledge_sequence(Session& session) {
  const std::lock_guard lock(mutex);
  InodeFilter filter;
  for (const auto& [file, inode_number] : unregistered_files) filter.add_inode(inode_number);
  session.acknowledge_sequence(sequence, std::move(filter));
}

Status OpenFileTable::register_files(Caller& caller, uint64_t sequence,
                                     const std::function<bool(uint64_t)>& is_sealed) {
  if (last_pass_) last_pass_->acknowledge_sequence(services_.session);
  open_removed_files();
  {
    const std::lock_guard lock(mutex_);
    min_linked_sequence_ = sequence;
  }
  std::vector<std::shared_ptr<OpenFile>> files = list_files();
  std::erase_if(files, [&](const auto& file) {
    return is_sealed && !file->was_lock_interrupted && is_sealed(file->get_inode_number());
  });
  const auto pass = last_pass_ = std::make_shared<RegistrationPass>();
  pass->sequence = sequence;
  for (const auto& file : files)
    pass->unregistered_files.emplace(file.get(), file->get_inode_number());
  if (files.empty()) pass->acknowledge_sequence(services_.session);
  return run_for_files(caller, files, [=, this](Caller& worker, const auto& file) {
    const Status status = file->registration.register_if_older(worker, sequence);
    if (!status.is_ok() && !file->is_lost()) return status;
    std::unique_lock lock(pass->mutex);
    pass->unregistered_files.erase(file.get());
    const bool is_complete = pass->unregistered_files.empty();
    lock.unlock();
    if (is_complete) pass->acknowledge_sequence(services_.session);
    return status;
  });
}

Status OpenFileTable::register_open_writers(Caller& caller) {
  std::vector<std::shared_ptr<OpenFile>> files;
  std::unique_lock lock(mutex_);
  for (auto& [inode_number, entry] : entries_) {
    const bool is_writable = entry.file->writable_description_count > 0;
    if (std::exchange(entry.was_writable, is_writable) && is_writable) files.push_back(entry.file);
  }
  lock.unlock();
  return run_for_files(caller, files, std::bind_front(&OpenFileTable::register_open_writer, this));
}

Status OpenFileTable::register_open_writer(Caller& caller, const std::shared_ptr<OpenFile>& file) {
  if (file->is_lost()) file->abandon_node(caller);
  std::unique_lock lock(mutex_);
  Entry* entry = find_usable_entry(entries_, file->get_inode_number());
  if (entry == nullptr || entry->file != file || file->writable_description_count == 0) return {};
  ++entry->open_count;  // A concurrent last close would precede the registration.
  lock.unlock();
  file->writer.keep_registration(caller);
  file->maintain_grant(caller);
  return close_file(caller, file);
}

Status OpenFileTable::evict_unleased_pages(Caller& caller) {
  const uint64_t count = services_.session.count_ended_leases();
  if (std::exchange(ended_lease_count_, count) == count) return {};
  return run_for_files(caller, list_files(), [](Caller& worker, const auto& file) {
    if (const std::shared_ptr<FileCache> cache = file->find_cache())
      cache->pages.start_eviction(worker);
    return Status{};
  });
}

Status OpenFileTable::settle_open_files(Caller& caller, bool is_unmounting) {
  return run_for_files(caller, list_files(), [=](Caller& worker, const auto& file) {
    if (!is_unmounting) return file->writer.renew_writer(worker);
    file->abandon_node(worker);
    return file->writer.release_writer(worker);
  });
}

Status OpenFileTable::settle_abandoned_files(Caller& caller) {
  std::unique_lock lock(mutex_);
  const auto files = std::exchange(written_files_, {});
  lock.unlock();
  const auto eviction =
      std::make_shared<WriterEviction>(services_.metadata, *services_.directories);
  std::vector<Caller::Subtask> subtasks;
  for (const auto& entry : files) {
    const auto settle_file = [eviction, file = entry.second](Caller& worker) {
      return eviction->settle_file(worker, file);
    };
    subtasks.push_back({entry.first, settle_file});
  }
  return caller.run_subtasks(std::move(subtasks));
}

std::vector<std::shared_ptr<OpenFile>> OpenFileTable::list_files() const {
  const std::lock_guard lock(mutex_);
  std::vector<std::shared_ptr<OpenFile>> files;
  files.reserve(entries_.size());
  for (const auto& [inode_number, entry] : entries_) files.push_back(entry.file);
  return files;
}

}  // namespace canopy::fuse
