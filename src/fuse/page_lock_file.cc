#include "fuse/page_lock_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>

#include "io/random.h"

namespace canopy::fuse {
namespace {

// An offset has two bits for its region, and then these fields. All mounts must agree on them.
//   A token:   file hash, mount id, sequence number.
//   A recall:  mount id, file hash, sequence number.
//   A range:   file hash, page index.
constexpr uint64_t kRangeRegion = uint64_t{1} << 61;
constexpr uint64_t kTokenRegion = uint64_t{2} << 61;
constexpr uint64_t kRecallRegion = uint64_t{3} << 61;
constexpr int kHashBits = 30;
constexpr int kMountBits = 21;
constexpr int kSequenceBits = 10;
constexpr int kTokenIndexBits = kMountBits + kSequenceBits;
constexpr uint64_t kRangePageSize = 4096;  // The same on all hosts.
constexpr uint64_t kRangePageCount = uint64_t{1} << kTokenIndexBits;

uint64_t get_low_bits(uint64_t value, int bit_count) { return value % (uint64_t{1} << bit_count); }

uint64_t compute_file_offset(uint64_t inode_number) {
  return (inode_number * 0x9e3779b97f4a7c15) >> (64 - kHashBits) << kTokenIndexBits;
}

// Exchanges the two fields above the sequence number of `offset`, and removes its region.
uint64_t swap_fields(uint64_t offset, int high_bit_count, int low_bit_count) {
  const uint64_t low = get_low_bits(offset >> kSequenceBits, low_bit_count);
  const uint64_t high = get_low_bits(offset >> (kSequenceBits + low_bit_count), high_bit_count);
  return (low << high_bit_count | high) << kSequenceBits | get_low_bits(offset, kSequenceBits);
}

// The offset of a recall whose sequence number is `flag`.
uint64_t compute_flag_offset(PageToken token, PageFlag flag) {
  return kRecallRegion |
         swap_fields(token - get_low_bits(token, kSequenceBits) + static_cast<uint64_t>(flag),
                     kHashBits, kMountBits);
}

// A `range` that reaches the last page index stands for the whole file.
std::pair<uint64_t, uint64_t> compute_interval(uint64_t inode_number, ByteRange range) {
  const uint64_t file_offset = kRangeRegion | compute_file_offset(inode_number);
  const uint64_t last_index =
      (range.offset + std::max<uint64_t>(range.size, 1) - 1) / kRangePageSize;
  return {file_offset + std::min(range.offset / kRangePageSize, kRangePageCount - 1),
          file_offset + std::min(last_index + 1, kRangePageCount)};
}

}  // namespace

PageLockFile::PageLockFile(const DataDirectory& data)
    : path_(data.get_path() / kImportLockName),
      mount_id_(get_low_bits(generate_random_id(), kMountBits)) {
  get_descriptor();  // Before the mount can reach its descriptor limit.
}

// The sequence numbers are even, because the kernel merges adjacent locks.
Result<PageToken> PageLockFile::acquire_token(uint64_t inode_number) {
  const PageToken token = kTokenRegion | compute_file_offset(inode_number) |
                          mount_id_ << kSequenceBits |
                          get_low_bits(2 * token_count_++, kSequenceBits);
  RETURN_IF_ERROR(set_lock(F_RDLCK, token));
  return token;
}

void PageLockFile::release_token(PageToken token) { std::ignore = set_lock(F_UNLCK, token); }

std::vector<PageToken> PageLockFile::list_tokens(uint64_t inode_number) {
  return list_locks(kTokenRegion | compute_file_offset(inode_number),
                    uint64_t{1} << kTokenIndexBits);
}

bool PageLockFile::is_token_held(PageToken token) { return !list_locks(token, 1).empty(); }

Status PageLockFile::set_recall(PageToken token, bool is_recalled) {
  return set_lock(is_recalled ? F_RDLCK : F_UNLCK,
                  kRecallRegion | swap_fields(token, kHashBits, kMountBits));
}

std::vector<PageToken> PageLockFile::list_recalled_tokens() {
  constexpr int kRecallBits = kHashBits + kSequenceBits;
  std::vector<PageToken> tokens =
      list_locks(kRecallRegion | mount_id_ << kRecallBits, (uint64_t{1} << kRecallBits) - 1);
  for (PageToken& token : tokens) token = kTokenRegion | swap_fields(token, kMountBits, kHashBits);
  return tokens;
}

Status PageLockFile::set_flag(uint64_t inode_number, PageFlag flag, bool is_set) {
  const PageToken token = compute_file_offset(inode_number) | mount_id_ << kSequenceBits;
  return set_lock(is_set ? F_RDLCK : F_UNLCK, compute_flag_offset(kTokenRegion | token, flag));
}

bool PageLockFile::has_flag(PageToken token, PageFlag flag) {
  return !list_locks(compute_flag_offset(token, flag), 1).empty();
}

Status PageLockFile::add_recalled_ranges(uint64_t inode_number, std::span<const ByteRange> ranges) {
  const std::lock_guard lock(interval_mutex_);
  Status status;
  for (const ByteRange range : ranges) {
    const auto [begin_offset, end_offset] =
        *recalled_intervals_.insert(compute_interval(inode_number, range));
    if (status.is_ok()) status = set_lock(F_RDLCK, begin_offset, end_offset - begin_offset);
  }
  return status;
}

// All threads share one lock owner, so only the parts that no other interval covers are unlocked.
void PageLockFile::remove_recalled_ranges(uint64_t inode_number,
                                          std::span<const ByteRange> ranges) {
  const std::lock_guard lock(interval_mutex_);
  for (const ByteRange range : ranges) {
    auto [offset, end_offset] =
        recalled_intervals_.extract(compute_interval(inode_number, range)).value();
    for (const Interval& other : recalled_intervals_) {
      if (other.first >= end_offset) break;
      if (other.first > offset) std::ignore = set_lock(F_UNLCK, offset, other.first - offset);
      offset = std::max(offset, other.second);
    }
    if (offset < end_offset) std::ignore = set_lock(F_UNLCK, offset, end_offset - offset);
  }
}

std::vector<ByteRange> PageLockFile::list_recalled_ranges(uint64_t inode_number) {
  const uint64_t file_offset = kRangeRegion | compute_file_offset(inode_number);
  bool has_failed = false;
  std::vector<ByteRange> ranges;
  for (const auto& [begin_offset, end_offset] :
       list_locked_intervals(file_offset, kRangePageCount, &has_failed)) {
    if (has_failed || end_offset == file_offset + kRangePageCount) return {};
    ranges.push_back({(begin_offset - file_offset) * kRangePageSize,
                      (end_offset - begin_offset) * kRangePageSize});
  }
  return ranges;
}

int PageLockFile::get_descriptor() {
  const std::lock_guard lock(open_mutex_);
  if (!file_.is_open())
    file_ = FileDescriptor(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  return file_.get();
}

Status PageLockFile::set_lock(int16_t type, uint64_t offset, uint64_t length) {
  const struct flock lock {
    .l_type = type, .l_start = static_cast<off_t>(offset), .l_len = static_cast<off_t>(length)
  };
  const Status status = get_call_status(fcntl(get_descriptor(), F_OFD_SETLK, &lock));
  return status.error == EACCES ? Status{EAGAIN} : status;
}

// F_OFD_GETLK reports any one of the conflicts, so both sides of it are searched again.
std::vector<PageLockFile::Interval> PageLockFile::list_locked_intervals(uint64_t offset,
                                                                        uint64_t length,
                                                                        bool* has_failed) {
  std::vector<Interval> intervals;
  std::vector<Interval> ranges{{offset, offset + length}};
  while (!ranges.empty()) {
    const auto [begin_offset, end_offset] = ranges.back();
    ranges.pop_back();
    if (begin_offset == end_offset) continue;
    struct flock lock {
      .l_type = F_WRLCK, .l_start = static_cast<off_t>(begin_offset),
      .l_len = static_cast<off_t>(end_offset - begin_offset)
    };
    const bool is_answered = fcntl(get_descriptor(), F_OFD_GETLK, &lock) == 0;
    if (is_answered && lock.l_type == F_UNLCK) continue;
    const auto lock_offset = static_cast<uint64_t>(lock.l_start);
    const Interval found{
        std::max(begin_offset, lock_offset),
        lock.l_len == 0 ? end_offset
                        : std::min(end_offset, lock_offset + static_cast<uint64_t>(lock.l_len))};
    if (!is_answered || found.first >= found.second) {
      if (has_failed != nullptr) *has_failed = true;
      continue;
    }
    intervals.push_back(found);
    ranges.emplace_back(begin_offset, found.first);
    ranges.emplace_back(found.second, end_offset);
  }
  return intervals;
}

std::vector<uint64_t> PageLockFile::list_locks(uint64_t offset, uint64_t length) {
  std::vector<uint64_t> offsets;
  for (const Interval& interval : list_locked_intervals(offset, length))
    offsets.push_back(interval.first);
  return offsets;
}

}  // namespace canopy::fuse
