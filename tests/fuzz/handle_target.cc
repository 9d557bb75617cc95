// Passes arbitrary bytes to the handle decoders. No mutation may yield a valid tag of another
// inode.
#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "model/record.h"

namespace canopy::fuzz {
namespace {

constexpr HandleSecret kSecret{3, 4};
constexpr uint64_t kFileNumber = 0x50001;
constexpr uint64_t kDirectoryNumber = 0x60002;
constexpr uint64_t kOrphanNumber = 0x70000;

std::vector<std::string> make_corpus() {
  const std::string key = make_entry_key("", "a");
  std::string placement;
  append_predicted_step(placement, "a");
  Handle file = encode_handle({kFileNumber, make_entry_key(placement, "f")});
  Handle directory = encode_directory_handle({kDirectoryNumber, key}, placement);
  Handle orphan = encode_handle({kOrphanNumber, make_inode_key(key, kOrphanNumber)});
  add_handle_tag(kSecret, HandleRights::kFull, file);
  add_handle_tag(kSecret, HandleRights::kFull, directory);
  add_handle_tag(kSecret, HandleRights::kMaintenance, orphan);
  Handle confined = file;
  append_handle_entry(confined, {{kDirectoryNumber, key}, "f"});
  return {file, directory, orphan, confined, make_snapshot_handle(1, remove_handle_tag(confined))};
}

bool run_handle(std::string_view handle) {
  const std::optional<HandleRights> rights = verify_handle_tag(kSecret, handle);
  const std::optional<InodeAddress> address = decode_handle(handle);
  decode_handle_entry(handle);
  get_handle_placement(handle);
  if (const std::optional<SnapshotHandle> snapshot = split_snapshot_handle(handle)) {
    CHECK_INVARIANT(is_snapshot_handle(handle) && decode_handle(snapshot->handle) && !rights,
                    "handle={} holds no valid handle, or has a valid tag", format_key(handle));
    return true;
  }
  if (!rights || !address) return false;
  const uint64_t number = address->inode_number;
  const bool is_issued = rights == HandleRights::kFull
                             ? number == kFileNumber || number == kDirectoryNumber
                             : number == kOrphanNumber;
  CHECK_INVARIANT(is_issued || number == 0 || number == kRootInodeNumber,
                  "handle={} is valid for inode={}", format_key(handle), number);
  return true;
}

}  // namespace

const FuzzTarget kHandleTarget{"handle", make_corpus, &Mutator::mutate_bytes, run_handle, 50'000};

}  // namespace canopy::fuzz
