#include "storage/revocation_file.h"

#include <absl/algorithm/container.h>

#include "base/codec.h"
#include "storage/disk_frame.h"

namespace canopy {
namespace {

constexpr const char* kFileName = "revoked_keys";
constexpr const char* kTemporaryFileName = "revoked_keys.tmp";

}  // namespace

RevocationFile::RevocationFile(Disk& disk, uint64_t cluster_id)
    : disk_(disk), checksum_seed_(cluster_id) {
  if (!disk.list_files().contains(kFileName)) return;
  DiskFrameReader reader(disk, kFileName, checksum_seed_);
  if (const auto frame = reader.read_frame(0)) decode_into(frame->payload, key_ids_);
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
