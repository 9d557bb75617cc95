#include "client/admin/backup_file.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "io/files.h"
#include "model/snapshot_catalog.h"
#include "transaction/directory_time.h"

namespace canopy {
namespace {

constexpr std::string_view kMagic = "CANOPYBK";
// Covers the encodings of keys, records and MutationBatch too.
constexpr uint32_t kFormatVersion = 5;
constexpr size_t kFrameHeaderSize = sizeof(uint32_t) + sizeof(uint64_t);
constexpr size_t kFrameSizeThreshold = 1 << 20;
constexpr size_t kMaxFrameSize = 64 << 20;

// Records, the last frame, and the two fields of BackupMetadata.
using Frame = NumberedVariant<Alternative<0, std::string_view>, Alternative<1, BackupSummary>,
                              Alternative<2, Nanoseconds>, Alternative<3, uint32_t>>;

class FrameReader {
 public:
  explicit FrameReader(const std::filesystem::path& file)
      : file_(file), input_(open_file(file, O_RDONLY)) {
    if (read_bytes(kMagic.size()) != kMagic) reject_file("is not a Canopy backup");
    const uint32_t version = load_big_endian32(read_exact_bytes(sizeof(version)).data());
    if (version == 0 || version > kFormatVersion) {
      reject_file(
          fmt::format("has format version {}, expected at most {}", version, kFormatVersion));
    }
  }

  // The result is valid until the next call.
  Frame read_frame() {
    const std::string damage = fmt::format("is damaged in the frame at offset {}", offset_);
    const char* header = read_exact_bytes(kFrameHeaderSize).data();
    const uint32_t size = load_big_endian32(header);
    const uint64_t previous = std::exchange(checksum_, load_big_endian64(header + sizeof(size)));
    if (size > kMaxFrameSize || compute_checksum(read_exact_bytes(size), previous) != checksum_) {
      reject_file(damage);
    }
    return decode<Frame>(buffer_);
  }

  void require_end() {
    if (!read_bytes(1).empty()) reject_file("has data after its last frame");
  }

 private:
  [[noreturn]] void reject_file(std::string_view cause) const {
    throw std::runtime_error(fmt::format("{} {}", file_, cause));
  }

  // Returns fewer than `size` bytes only at the end of the file.
  std::string_view read_bytes(size_t size) {
    buffer_.resize(size);
    size_t filled_size = 0;
    while (const size_t count = check_system_call(
               read(input_.get(), buffer_.data() + filled_size, size - filled_size),
               "cannot read " + file_)) {
      filled_size += count;
    }
    offset_ += filled_size;
    return {buffer_.data(), filled_size};
  }

  std::string_view read_exact_bytes(size_t size) {
    if (read_bytes(size).size() < size) reject_file("is truncated or unfinished");
    return buffer_;
  }

  std::string file_;
  FileDescriptor input_;
  std::string buffer_;
  uint64_t offset_ = 0;
  uint64_t checksum_ = 0;
};

}  // namespace

BackupWriter::BackupWriter(const std::filesystem::path& file)
    : file_(file), temporary_file_(file.string() + ".partial-XXXXXX"), unwritten_bytes_(kMagic) {
  const std::string operation = "cannot create " + file.string();
  if (std::filesystem::exists(std::filesystem::symlink_status(file))) {
    throw std::system_error(EEXIST, std::generic_category(), operation);
  }
  output_ =
      FileDescriptor(check_system_call(mkostemp(temporary_file_.data(), O_CLOEXEC), operation));
  append_big_endian32(unwritten_bytes_, kFormatVersion);
}

BackupWriter::~BackupWriter() { unlink(temporary_file_.c_str()); }

void BackupWriter::add_record(Table table, std::string_view key, std::string_view value) {
  if (table == Table::kEntry) ++entry_count_;
  if (table == Table::kInode && key == get_snapshot_catalog_key()) {
    omitted_snapshot_count_ = decode_payload_record<SnapshotCatalog>(value).snapshots.size();
    return;
  }
  if (table != Table::kDirectoryTime) {
    records_.add_put(table, key, remove_stamp(value));
  } else if (!has_era(value)) {
    records_.add_put(table, key, value);
  } else if (const DirectoryTimePart part = decode_directory_time(value); part.time_ns != 0) {
    records_.add_put(table, key,
                     encode_directory_time({part.time_ns, part.corrected_ns, part.restore_count}));
  }
  if (records_.get_size() >= kFrameSizeThreshold) write_records();
}

BackupSummary BackupWriter::commit_file(Nanoseconds hybrid_time_ns, uint64_t allocated_inode_count,
                                        Nanoseconds trash_delay_ns,
                                        uint32_t retention_bound_seconds) {
  write_records();
  if (trash_delay_ns != 0) write_frame(encode(Frame(trash_delay_ns)));
  if (retention_bound_seconds != 0) write_frame(encode(Frame(retention_bound_seconds)));
  const BackupSummary summary{entry_count_, hybrid_time_ns, allocated_inode_count,
                              compute_checksum(encode(hybrid_time_ns), checksum_)};
  write_frame(encode(Frame(summary)));
  // Reserves the name. NFS lacks RENAME_NOREPLACE, and other file systems lack hard links.
  check_system_call(fsync(output_.get()), "cannot write " + file_.string());
  open_file(file_, O_WRONLY | O_CREAT | O_EXCL);
  commit_temporary_file(output_, temporary_file_, file_);
  return summary;
}

std::filesystem::path BackupWriter::finish_unlinked_file() {
  std::filesystem::remove(temporary_file_);
  write_records();
  write_frame(encode(Frame(BackupSummary{})));
  return fmt::format("/proc/self/fd/{}", output_.get());
}

void BackupWriter::write_records() { write_frame(encode(Frame(records_.take_bytes()))); }

void BackupWriter::write_frame(std::string_view payload) {
  checksum_ = compute_checksum(payload, checksum_);
  append_big_endian32(unwritten_bytes_, payload.size());
  append_big_endian64(unwritten_bytes_, checksum_);
  write_all_bytes(output_, unwritten_bytes_.append(payload), file_);
  unwritten_bytes_.clear();
}

BackupMetadata read_backup_file(const std::filesystem::path& file, NamespaceVisitor visit) {
  Nanoseconds trash_delay_ns = 0;
  uint32_t retention_bound_seconds = 0;
  for (FrameReader frames(file);;) {
    const Frame frame = frames.read_frame();
    if (const auto* summary = std::get_if<BackupSummary>(&frame)) {
      frames.require_end();
      return {*summary, trash_delay_ns, retention_bound_seconds};
    }
    if (const auto* delay_ns = std::get_if<Nanoseconds>(&frame)) {
      trash_delay_ns = *delay_ns;
      continue;
    }
    if (const auto* seconds = std::get_if<uint32_t>(&frame)) {
      retention_bound_seconds = *seconds;
      continue;
    }
    MutationReader reader(std::get<std::string_view>(frame));
    while (const auto record = reader.read_mutation()) {
      visit(record->table, record->key, record->operand);
    }
  }
}

}  // namespace canopy
