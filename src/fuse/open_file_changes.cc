// The members of OpenFile that change its contents.
#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/uio.h>

#include <cstring>

#include "fuse/open_file.h"

namespace canopy::fuse {
namespace {

// A request holds 256 pages, and each buffer of its system call occupies at least one.
constexpr size_t kMinPartSize = 256;
constexpr size_t kMinFullPartSize = 255 * 4096 + 1;
// Random bytes rarely contain this many adjacent zeros, so other mounts are told only of those.
constexpr size_t kMinZeroCount = 4;
// That write can be waiting for a recall, which waits for the write-back.
constexpr std::chrono::seconds kCachedWriteTimeout{10};

// The last index at which kMinZeroCount zeros begin, or 0 if fewer `bytes` are all zeros.
std::optional<size_t> find_last_zeros(std::string_view bytes) {
  const size_t count = std::min(bytes.size(), kMinZeroCount);
  for (size_t end = bytes.size() - count + 1; count > 0;) {
    const void* zero = memrchr(bytes.data(), 0, end);
    if (zero == nullptr) break;
    end = static_cast<const char*>(zero) - bytes.data();
    if (bytes.substr(end, count).find_first_not_of('\0') == std::string_view::npos) return end;
  }
  return std::nullopt;
}

// Whether the system call can continue with another request.
bool may_have_next_part(const KernelWrite& write) {
  return write.is_cached || write.bytes.size() >= kMinPartSize;
}

// The pages that a change of [offset, end_offset) outdates. If the kernel raises its size for it,
// those include the last one, which ends with zeros where another mount may have written.
PageRange get_changed_pages(const FileCache& cache, uint64_t offset, uint64_t end_offset) {
  const uint64_t kernel_size = cache.size.get_min_size();
  const bool may_expose_zeros = end_offset > kernel_size && !cache.pages.is_mappable();
  return get_page_range(may_expose_zeros ? std::min(offset, kernel_size) : offset, end_offset);
}

}  // namespace

Status OpenFile::change_contents(Caller& caller, const Credentials* user, uint64_t grant_id,
                                 uint64_t first_offset, absl::FunctionRef<Status()> change) {
  const auto run_change = [&] {
    const Status status = change();
    if (!status.is_ok()) grants_.set_size(std::nullopt);
    return status;
  };
  const Status result = writer.change_object(caller, user, grant_id, run_change, first_offset);
  if (result.is_ok() || result.error == kGrantLost || result.error == kObjectFrozen ||
      user == nullptr)
    return result;
  // No settlement ends the reservation of a call that has changed nothing.
  if (Result<uint64_t> size = object.read_size(caller); size.get_status().is_ok())
    quota.release_bytes(caller, calls.services, calls.inode_number, size.get_value());
  return result;
}

Status OpenFile::run_with_grant(Caller& caller, const CapabilityRequest& request, bool drops_pages,
                                absl::FunctionRef<Status(const GrantHolder::Use&)> attempt) {
  while (true) {
    RETURN_IF_ERROR(registration.check_locks(caller));
    uint64_t grant_id = 0;
    Status result;
    {
      ASSIGN_OR_RETURN(use, grants_.use_grant(caller, request, drops_pages));
      grant_id = use.grant_id;
      result = attempt(use);
    }
    if (result.error == kGrantLost) {
      abandon_grant(caller, grant_id);
    } else if (result.error == kObjectFrozen) {
      result = writer.unfreeze_object(caller, request.discards_contents);
      if (request.discards_contents) grants_.set_size(std::nullopt);
      RETURN_IF_ERROR(result);
    } else {
      return result;
    }
  }
}

Status OpenFile::reserve_bytes(Caller& caller, uint64_t size, uint64_t end_offset) {
  return quota.reserve_bytes(caller, calls.services, calls.inode_number, size, end_offset,
                             writer.is_file_new());
}

void OpenFile::set_open_call(std::optional<OpenCall> call) {
  const std::lock_guard lock(mutex_);
  open_call_ = call;
}

void OpenFile::trace_write(WriteState& state) {
  if (std::exchange(state.is_traced, true)) return;
  state.call = state.write.read_call();
  has_traced_write_ = true;
  if (!state.write.has_append_mode) {
    if (!state.call) has_untraceable_write_ = true;
    state.cache.size.needs_exact_sizes = has_untraceable_write_.load();
  }
  if (!state.call || state.placement != Placement::kUnknown) return;
  const int flags = state.call->flags;
  const bool is_append =
      (flags & RWF_APPEND) != 0 || (state.write.has_append_mode && (flags & kNoAppendFlag) == 0);
  state.placement = is_append ? Placement::kEnd : Placement::kOffset;
}

// A request has no flag for RWF_APPEND or RWF_NOAPPEND. But the offset of an append is the kernel's
// size, and if that is the file's size, both placements are the same.
Status OpenFile::find_placement(WriteState& state) {
  const KernelWrite& write = state.write;
  if (state.cache.size.get_usable_sizes().contains(write.offset)) {
    const bool is_at_end = grants_.get_size() == write.offset ||
                           (write.offset == 0 && !has_remote_size_change_ && writer.is_file_new());
    if (!write.has_append_mode && !is_at_end) trace_write(state);
    return {};
  }
  if (!write.has_append_mode) {
    state.placement = Placement::kOffset;
    // A traceable caller spares the mount a wait for the inode lock after each change of the size.
    if (has_remote_size_change_ && !has_traced_write_) trace_write(state);
    return {};
  }
  trace_write(state);
  if (state.call) return {};
  // A mistake would overwrite another append, so the kernel must confirm that its size differs.
  const std::optional<uint64_t> kernel_size = state.cache.size.fetch_kernel_size();
  if (!kernel_size) return {EOPNOTSUPP};
  state.placement = *kernel_size == write.offset ? Placement::kEnd : Placement::kOffset;
  return {};
}

// The capability has changed hands since the previous part only after a takeover, or if the recall
// could not wait for the inode lock.
bool OpenFile::is_split_append(WriteState& state, uint64_t size) {
  const std::optional<OpenCall> previous = get_open_call();
  const bool may_be_append =
      previous && (previous->placement == Placement::kEnd ||
                   (previous->placement == Placement::kUnknown && previous->is_full));
  if (!may_be_append || previous->thread != state.write.thread ||
      previous->end_offset != state.write.offset || previous->object_end_offset == size)
    return false;
  trace_write(state);
  const std::optional<uint64_t> call_size = state.call ? state.call->size : std::nullopt;
  return call_size.value_or(UINT64_MAX) >= previous->size + state.write.bytes.size();
}

// `size` is the file's, under the exclusive capability.
Status OpenFile::check_placement(Caller& caller, WriteState& state, uint64_t size) {
  const KernelWrite& write = state.write;
  if (write.offset != size) trace_write(state);
  if (state.placement == Placement::kUnknown && write.has_append_mode)
    state.placement = Placement::kEnd;
  if (state.placement == Placement::kEnd && is_split_append(state, size)) return {EIO};
  if (state.placement != Placement::kUnknown || write.offset == size) return {};
  // Mounts that write disjoint ranges of a growing file send such requests all the time.
  if (write.offset < size && !writer.may_have_missed_growth(write.offset)) {
    const bool needs_hole = std::min(write.bytes.size(), size - write.offset) < kMinZeroCount ||
                            writer.may_have_remote_zeros(write.offset);
    ASSIGN_OR_RETURN(is_hole,
                     object.is_unwritten(caller, write.offset, write.bytes.size(), needs_hole));
    if (is_hole) return {};
  } else if (write.offset > size && state.cache.size.has_lowering_failed() &&
             write.offset != state.cache.size.get_usable_sizes().max) {
    return {};  // Each repetition would fail too.
  }
  correct_cached_size(caller, state, size);
  return {ESTALE};
}

// The kernel has cached the bytes of an append at its own size, where they can hide others.
void OpenFile::evict_append(WriteState& state) {
  const KernelWrite& write = state.write;
  const std::optional<uint64_t> size = grants_.get_size();
  if (!state.is_in_pages || size == write.offset) return;
  state.cache.pages.evict_written_pages(write.offset, write.offset + write.bytes.size(),
                                        /*may_overwrite=*/!size || write.offset < *size);
  state.is_in_pages = false;
}

// Follows a refusal. Neither the repetition of the call nor a truncation must be ambiguous.
void OpenFile::correct_cached_size(Caller& caller, const WriteState& state, uint64_t size) {
  CachedSize& cached_size = state.cache.size;
  cached_size.record_call_boundary();
  if (state.is_in_pages) {
    *state.write.outdated_pages =
        get_page_range(std::min(state.write.offset, cached_size.get_min_size()));
    cached_size.raise_size(size);
    if (size < state.write.offset) cached_size.start_synchronization();
  } else {
    std::ignore = cached_size.update_size(caller, size, /*may_lower=*/size < state.write.offset);
  }
  cached_size.forget_earlier_sizes();
}

void OpenFile::record_write(const WriteState& state, uint64_t offset, size_t size,
                            bool is_exclusive) {
  const KernelWrite& write = state.write;
  grants_.raise_size(offset + size);
  state.cache.size.record_write(write.offset + size, offset + size);
  std::optional<OpenCall> call;
  if (is_exclusive && state.placement != Placement::kOffset && may_have_next_part(write))
    call = {write.thread,        state.placement, size,
            write.offset + size, offset + size,   size >= kMinFullPartSize};
  set_open_call(call);
}

Result<size_t> OpenFile::execute_write(Caller& caller, const Credentials& user, WriteState& state,
                                       const GrantHolder::Use& use) {
  const KernelWrite& write = state.write;
  FileCache& cache = state.cache;
  const uint64_t kernel_size = cache.size.get_min_size();
  ASSIGN_OR_RETURN(old_size, use.is_exclusive ? grants_.read_size(caller) : kernel_size);
  if (state.placement != Placement::kOffset)
    RETURN_IF_ERROR(check_placement(caller, state, old_size));
  const uint64_t offset = state.placement == Placement::kEnd ? old_size : write.offset;
  const uint64_t end_offset = offset + write.bytes.size();
  RETURN_IF_ERROR(reserve_bytes(caller, old_size, end_offset));

  size_t size = 0;
  const auto write_object = [&] {
    return change_contents(caller, &user, use.grant_id, offset, [&]() -> Status {
      if (const auto index = find_last_zeros(write.bytes)) writer.record_zeros(offset + *index);
      ASSIGN_OR_RETURN(written_size, object.write_bytes(caller, write.bytes, offset));
      size = written_size;
      state.has_changed_size = offset + size > old_size;
      state.may_leave_hole = offset > old_size;
      record_write(state, offset, size, use.is_exclusive);
      // The failed rest may have had a partial effect.
      if (size < write.bytes.size()) grants_.set_size(std::nullopt);
      return {};
    });
  };
  Status status;
  const PageRange changed_pages = get_changed_pages(cache, offset, end_offset);
  if (offset != write.offset) evict_append(state);
  if (state.is_in_pages) {
    const bool has_old_zeros = offset > kernel_size && !cache.pages.is_mappable() &&
                               (!use.is_exclusive || old_size > kernel_size);
    if (cache.pages.take_unordered_fills(changed_pages) || has_old_zeros)
      *write.outdated_pages = changed_pages;
    status = write_object();
  } else {
    cache.pages.drop_pages(changed_pages, [&] { status = write_object(); });
    // An asynchronous read would end before the appended bytes.
    if (status.is_ok() && offset > write.offset) cache.size.raise_size(offset + size);
  }
  if (!status.is_ok()) {
    if (status.error != kGrantLost && status.error != kObjectFrozen && offset > write.offset)
      correct_cached_size(caller, state, old_size);
    return status;
  }
  if (offset < write.offset) cache.size.start_synchronization();
  return size;
}

Result<size_t> OpenFile::write_bytes(Caller& caller, const Credentials& user,
                                     const KernelWrite& write) {
  const std::shared_ptr<FileCache> cache = get_cache();
  CachedPages& pages = cache->pages;
  WriteState state{write, *cache};
  const ByteInterval bytes{write.offset, write.offset + write.bytes.size()};
  const PageRange range = get_page_range(bytes.begin, bytes.end);
  std::optional<size_t> size;
  bool is_stalled = false;
  const auto attempt_write = [&](const GrantHolder::Use& use) -> Status {
    ++started_write_count_;
    const absl::Cleanup finish_write = [&] { ++finished_write_count_; };
    RETURN_IF_ERROR(writer.check_other_holders(caller));
    if (state.is_in_pages &&
        !pages.try_add_written_pages(bytes.begin, bytes.end, use.is_exclusive, is_stalled))
      return {};
    ASSIGN_OR_RETURN(written_size, execute_write(caller, user, state, use));
    size = written_size;
    return {};
  };
  Status status = find_placement(state);
  // The wait for a grant can be long.
  if (state.placement == Placement::kEnd && grants_.get_exclusive_grant_id() == 0 &&
      !pages.may_have_dirty_pages())
    evict_append(state);
  while (status.is_ok() && !size) {
    CapabilityRequest request{.capability = Capability::kShared, .range = bytes, .user = &user};
    if (state.placement != Placement::kOffset) {
      request = {.capability = Capability::kExclusive, .user = &user};
    } else if (pages.is_mappable() && (write.is_cached || pages.has_pages(range))) {
      request.capability = Capability::kExclusive;
      request.range = {range.offset, range.end_offset};
    }
    status = run_with_grant(caller, request, /*drops_pages=*/!state.is_in_pages, attempt_write);
    if (status.is_ok() && !size) is_stalled = pages.wait_until_addable(range);
  }
  if (state.has_changed_size) writer.announce_size(caller, state.may_leave_hole);
  if (status.is_ok() && *size == write.bytes.size()) return *size;
  cache->size.record_failed_write();
  // The kernel may have sent the further parts of an asynchronous append already.
  std::optional<OpenCall> call;
  if (state.placement == Placement::kEnd && write.bytes.size() >= kMinFullPartSize)
    call = {write.thread, Placement::kEnd, write.bytes.size(), bytes.end, UINT64_MAX};
  set_open_call(call);
  if (!status.is_ok()) return status;
  return *size;
}

void OpenFile::drop_written_pages(Caller& caller, PageRange range) {
  const std::shared_ptr<FileCache> cache = get_cache();
  cache->pages.invalidate_pages(range);
  if (Result<uint64_t> size = object.read_size(caller); size.get_status().is_ok())
    std::ignore = cache->size.update_size(caller, size.get_value(), /*may_lower=*/false);
}

// Takes no GrantHolder::Use, because the pages themselves keep the grant from ending.
Status OpenFile::write_back_pages(Caller& caller, std::string_view bytes, uint64_t offset) {
  const std::shared_ptr<FileCache> cache = get_cache();
  const PageRange range = get_page_range(offset, offset + bytes.size());
  // A close or fsync that waits for this request holds the inode lock, and suspends further ones.
  const int progress = cache->kernel->writes_back_copies() ? 1 : 0;
  started_write_count_ += progress;
  const absl::Cleanup finish_write = [&] { finished_write_count_ += progress; };
  Status storage;
  const auto write_pages = [&]() -> Status {
    RETURN_IF_ERROR(registration.check_locks(caller));
    // The request of the cached write that has added a page may still be waiting for its grant.
    if (cache->size.has_cached_reads && !cache->pages.has_pages(range))
      writes.wait_for_current_requests(kCachedWriteTimeout);
    const uint64_t unplaced_offset = std::max(offset, cache->size.get_unplaced_offset());
    // In this order, because the pages of a lost grant are outdated before the next one begins.
    const uint64_t grant_id = grants_.get_exclusive_grant_id();
    if (!cache->pages.accept_writeback(range) || grant_id == 0) return {EIO};
    const auto write_object = [&]() -> Status {
      ASSIGN_OR_RETURN(size, grants_.read_size(caller));
      bytes = bytes.substr(0, std::max(size, offset) - offset);
      // Such bytes would overwrite another mount's append, and cannot be told from a store.
      if (unplaced_offset < offset + bytes.size()) {
        std::string stored(offset + bytes.size() - unplaced_offset, '\0');
        RETURN_IF_ERROR(object.read_bytes(caller, stored, unplaced_offset).get_status());
        if (!bytes.ends_with(stored)) return {EIO};
      }
      return storage = object.write_all_bytes(caller, bytes, offset);
    };
    Status status = change_contents(caller, nullptr, grant_id, offset, write_object);
    while (status.error == kObjectFrozen) {
      RETURN_IF_ERROR(storage = writer.unfreeze_object(caller, /*discards_contents=*/false));
      status = change_contents(caller, nullptr, grant_id, offset, write_object);
    }
    if (status.error != kGrantLost) return status;
    abandon_grant(caller, grant_id);
    return {EIO};
  };
  if (write_pages().is_ok()) return {};
  return storage.is_ok() ? object.errors.record_loss() : object.errors.record_result(storage);
}

// The kernel suspends write-backs until the reply, and then drops the pages itself.
Status OpenFile::set_size(Caller& caller, const Credentials& user, uint64_t size,
                          bool may_be_rollback, pid_t thread) {
  const std::shared_ptr<FileCache> cache = get_cache();
  may_be_rollback = may_be_rollback && cache->size.get_usable_sizes().contains(size);
  bool is_shrunk = size == 0;
  const auto truncate_object = [&](const GrantHolder::Use& use) -> Status {
    if (size > 0 || may_be_rollback) {
      ASSIGN_OR_RETURN(old_size, grants_.read_size(caller));
      is_shrunk = size < old_size;
      if (may_be_rollback && is_shrunk) {
        cache->size.record_call_boundary();
        std::ignore = cache->size.update_size(caller, old_size, /*may_lower=*/false);
        cache->size.forget_earlier_sizes();
        return {ESTALE};
      }
      RETURN_IF_ERROR(reserve_bytes(caller, old_size, size));
    }
    if (size == 0) RETURN_IF_ERROR(writer.settle_empty_object(caller));
    return change_contents(caller, &user, use.grant_id, size, [&] {
      RETURN_IF_ERROR(object.set_size(size));
      grants_.set_size(size);
      cache->size.record_truncation(size);
      set_open_call(cache->pages.is_mappable() ? std::optional(OpenCall{thread}) : std::nullopt);
      return Status{};
    });
  };
  RETURN_IF_ERROR(run_with_grant(caller,
                                 {.capability = Capability::kExclusive,
                                  .user = &user,
                                  .discards_contents = size == 0 && !may_be_rollback},
                                 /*drops_pages=*/false, truncate_object));
  if (is_shrunk) quota.release_bytes(caller, calls.services, calls.inode_number, size);
  writer.announce_size(caller, /*may_leave_hole=*/!is_shrunk);
  return {};
}

// After the reply, the kernel zeroes the range in its pages, still under the inode lock.
Status OpenFile::allocate_range(Caller& caller, const Credentials& user, int mode, uint64_t offset,
                                uint64_t length, pid_t thread) {
  const std::shared_ptr<FileCache> cache = get_cache();
  const bool is_zeroing = (mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) != 0;
  const bool keeps_size = (mode & FALLOC_FL_KEEP_SIZE) != 0;
  const uint64_t end_offset = offset + length;
  bool has_changed_size = false;
  const auto allocate = [&](const GrantHolder::Use& use) -> Status {
    ASSIGN_OR_RETURN(old_size, grants_.read_size(caller));
    if ((mode & FALLOC_FL_PUNCH_HOLE) == 0)
      RETURN_IF_ERROR(reserve_bytes(caller, old_size, end_offset));
    if (keeps_size) RETURN_IF_ERROR(writer.settle_empty_object(caller));
    cache->size.record_call_boundary();
    RETURN_IF_ERROR(cache->size.update_size(caller, old_size, /*may_lower=*/false).get_status());
    const auto change_object = [&] {
      RETURN_IF_ERROR(object.allocate_range(caller, mode, offset, length));
      set_open_call(is_zeroing ? std::optional(OpenCall{thread}) : std::nullopt);
      if (keeps_size) return Status{};
      has_changed_size = end_offset > old_size;
      grants_.raise_size(end_offset);
      cache->size.record_write(end_offset, end_offset);
      return Status{};
    };
    const uint64_t first_offset = (mode & ~FALLOC_FL_KEEP_SIZE) == 0 ? old_size : offset;
    if (!is_zeroing)
      return change_contents(caller, &user, use.grant_id, first_offset, change_object);
    Status status;
    cache->pages.drop_pages(get_page_range(offset, end_offset), [&] {
      status = change_contents(caller, &user, use.grant_id, first_offset, change_object);
    });
    return status;
  };
  RETURN_IF_ERROR(run_with_grant(caller, {.capability = Capability::kExclusive, .user = &user},
                                 /*drops_pages=*/true, allocate));
  if (has_changed_size) writer.announce_size(caller, /*may_leave_hole=*/true);
  return {};
}

}  // namespace canopy::fuse
