#include "storage/revocation_file.h"

#include <absl/algorithm/container.h>

#include "base/codec.h"
#include "storage/disk_frame.h"

namespace canopy {
namespace {

constexpr const char* kFileName = "revoked_keys";
constexpr const char* kTemporaryFileName = "revoked_keys.tmp";

// A damaged file counts as empty. The first cluster map restores it.
std::vector<uint64_t> read_key_ids(const Disk& disk, uint64_t checksum_seed) try {
  if (!disk.list_files().contains(kFileName)) return {};
  DiskFrameReader reader(disk, kFileName, checksum_seed);
  const std::optional<DiskFrame> frame = reader.read_frame(0);
  return frame ? decode<std::vector<uint64_t>>(frame->payload) : std::vector<uint64_t>();
} catch (const DamageError&) {
  return {};
}

}  // namespace

RevocationFile::RevocationFile(Disk& disk, uint64_t cluster_id)
    : disk_(disk), checksum_seed_(cluster_id) {
  key_ids_ = read_key_ids(disk, checksum_seed_);
}

void RevocationFile::add_key_ids(const std::vector<uint64_t>& key_ids) {
  if (absl::c_includes(key_ids_, key_ids)) return;
  absl::c_set_union(std::exchange(key_ids_, {}), key_ids, std::back_inserter(key_ids_));
  DiskFrameBuilder builder;
  append_encoded(builder.get_buffer(), key_ids_);
  disk_.write_file(DiskQueue::kBackground, kTemporaryFileName, 0,
                   builder.take_frame(checksum_seed_, 0, 0));
  disk_.sync_file(DiskQueue::kBackground, kTemporaryFileName);
  disk_.rename_file(DiskQueue::kBackground, kTemporaryFileName, kFileName);
  disk_.sync_directory(DiskQueue::kBackground);
  ++pending_write_count_;
  disk_.add_completion(DiskQueue::kBackground, [this] { --pending_write_count_; });
}

}  // namespace canopy
