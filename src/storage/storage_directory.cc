#include "storage/storage_directory.h"

#include <fmt/core.h>

#include <charconv>

#include "storage/byte_strings.h"

namespace canopy {
namespace {

constexpr uint64_t kFormatVersion = 4;
constexpr const char* kIdentityName = "identity";
constexpr const char* kTemporaryIdentityName = "identity.tmp";
constexpr const char* kQuarantinePrefix = "damaged-";
constexpr std::string_view kChecksumLabel = "checksum=";

// The decimal number after the first `label` in `text`, or 0.
uint64_t parse_number_after(std::string_view text, std::string_view label) {
  uint64_t number = 0;
  if (const size_t offset = text.find(label); offset != std::string_view::npos) {
    std::from_chars(text.data() + offset + label.size(), text.data() + text.size(), number);
  }
  return number;
}

std::string format_identity(const DirectoryIdentity& identity, uint64_t version) {
  const std::string fields =
      fmt::format("canopy_format_version={}\ncluster_id={}\nserver_id={}\ncreated_ns={}\n", version,
                  identity.cluster_id, identity.server, identity.created_ns);
  return fmt::format("{}{}{}\n", fields, kChecksumLabel, compute_checksum(fields, 0));
}

// Every format version ends its fields with this checksum of them.
bool has_wrong_checksum(std::string_view text) {
  const size_t offset = text.find(kChecksumLabel);
  return offset != std::string_view::npos &&
         parse_number_after(text, kChecksumLabel) != compute_checksum(text.substr(0, offset), 0);
}

// Returns an empty string, which is no valid identity, if the file is unreadable.
std::string read_identity_text(const Disk& disk) try {
  return disk.read_file(kIdentityName, 0, kDiskBlockSize);
} catch (const DamageError&) {
  return {};
}

}  // namespace

std::string make_file_name(DataFileKind kind, uint64_t number) {
  return fmt::format("{}-{:012}", kind == DataFileKind::kSegment ? "log" : "checkpoint", number);
}

StorageDirectory::StorageDirectory(Disk& disk, const DirectoryIdentity& identity)
    : disk_(disk), new_identity_(identity), file_sizes_(disk.list_files()) {
  if (!file_sizes_.contains(kIdentityName)) return;
  const std::string text = read_identity_text(disk);
  if (has_wrong_checksum(text)) return;
  const uint64_t version = parse_number_after(text, "canopy_format_version=");
  if (version > kFormatVersion) {
    throw DiskError(
        fmt::format("data directory {} has format version {}, but this program reads only versions "
                    "up to {}; run a newer release",
                    disk.get_path(), version, kFormatVersion));
  }
  const DirectoryIdentity stored = {parse_number_after(text, "cluster_id="),
                                    static_cast<ServerId>(parse_number_after(text, "server_id=")),
                                    parse_number_after(text, "created_ns=")};
  if (!text.starts_with(format_identity(stored, version))) return;
  if (stored.cluster_id != identity.cluster_id) {
    throw DiskError(
        fmt::format("data directory {} belongs to another cluster: cluster_id={}, expected {}",
                    disk.get_path(), stored.cluster_id, identity.cluster_id));
  }
  if (stored.server != identity.server) {
    throw DiskError(
        fmt::format("data directory {} belongs to another server: server_id={}, expected {}",
                    disk.get_path(), stored.server, identity.server));
  }
  stored_identity_ = stored;
  stored_version_ = version;
}

std::map<uint64_t, uint64_t> StorageDirectory::list_files(DataFileKind kind) const {
  std::map<uint64_t, uint64_t> sizes;
  for (const auto& [name, size] : file_sizes_) {
    const uint64_t number = parse_number_after(name, "-");
    if (name == make_file_name(kind, number)) sizes[number] = size;
  }
  return sizes;
}

bool StorageDirectory::has_quarantined_files() const {
  const auto file = file_sizes_.lower_bound(kQuarantinePrefix);
  return file != file_sizes_.end() && file->first.starts_with(kQuarantinePrefix);
}

uint64_t StorageDirectory::get_file_seed(DataFileKind kind, uint64_t number) const {
  return compute_checksum(encode(stored_identity_.value(), kind, number), 0);
}

DiskFrameReader StorageDirectory::open_file(DataFileKind kind, uint64_t number) const {
  return {disk_, make_file_name(kind, number), get_file_seed(kind, number)};
}

void StorageDirectory::quarantine_file(const std::string& name) {
  if (file_sizes_.erase(name) == 0) return;
  disk_.rename_file(DiskQueue::kLog, name,
                    fmt::format("{}{}-{}", kQuarantinePrefix, new_identity_.created_ns, name));
  disk_.sync_directory(DiskQueue::kLog);
}

void StorageDirectory::initialize_directory() {
  // The identity goes first: after a crash, the remaining segments must not pass as a whole log.
  quarantine_file(kIdentityName);
  for (const DataFileKind kind : {DataFileKind::kSegment, DataFileKind::kCheckpoint}) {
    for (const auto& [number, size] : list_files(kind))
      quarantine_file(make_file_name(kind, number));
  }
  stored_identity_ = new_identity_;
  write_identity();
}

void StorageDirectory::upgrade_format_version() {
  if (stored_version_ != kFormatVersion) write_identity();
}

void StorageDirectory::write_identity() {
  stored_version_ = kFormatVersion;
  disk_.write_file(DiskQueue::kLog, kTemporaryIdentityName, 0,
                   fmt::format("{:{}}\n", format_identity(stored_identity_.value(), kFormatVersion),
                               kDiskBlockSize - 1));
  disk_.sync_file(DiskQueue::kLog, kTemporaryIdentityName);
  disk_.rename_file(DiskQueue::kLog, kTemporaryIdentityName, kIdentityName);
  disk_.sync_directory(DiskQueue::kLog);
}

}  // namespace canopy
