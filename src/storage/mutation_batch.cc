#include "storage/mutation_batch.h"

#include "base/check.h"

namespace canopy {
namespace {

constexpr int kTableBitCount = 5;
constexpr size_t kMaxVarintsSize = 16;  // Of the tag and the three sizes.

}  // namespace

void append_mutation(ByteBuffer& batch, const StoreMutation& mutation, size_t shared_size) {
  const int tag =
      static_cast<int>(mutation.kind) << kTableBitCount | static_cast<int>(mutation.table);
  const std::string_view suffix = mutation.key.substr(shared_size);
  CHECK_INVARIANT(mutation.key.size() <= kMaxStoreKeySize, "key_size={}", mutation.key.size());
  char* end = batch.reserve_bytes(kMaxVarintsSize + suffix.size() + mutation.operand.size());
  end = write_varint(write_varint(write_varint(end, tag), shared_size), suffix.size());
  end = write_bytes(end, suffix);
  if (mutation.kind != StoreMutationKind::kErase) end = write_varint(end, mutation.operand.size());
  batch.commit_bytes(write_bytes(end, mutation.operand));
}

void MutationBatch::add_put(Table table, std::string_view key, std::string_view value) {
  add_mutation({StoreMutationKind::kPut, table, key, value});
}

void MutationBatch::add_erase(Table table, std::string_view key) {
  add_mutation({StoreMutationKind::kErase, table, key});
}

void MutationBatch::add_erase_range(Table table, std::string_view begin, std::string_view end) {
  add_mutation({StoreMutationKind::kEraseRange, table, begin, end});
}

void MutationBatch::add_batch(std::string_view batch) {
  bytes_.append_bytes(batch);
  previous_key_.assign_key({});
}

std::string MutationBatch::take_bytes() {
  // The copy has no spare capacity, and the next batch reuses the buffer.
  std::string bytes(bytes_.get_bytes());
  bytes_.clear_bytes();
  previous_key_.assign_key({});
  return bytes;
}

void MutationBatch::add_mutation(const StoreMutation& mutation) {
  if (mutation.table == Table::kRetry) return append_mutation(bytes_, mutation, 0);
  append_mutation(bytes_, mutation, get_common_prefix_size(previous_key_.get_view(), mutation.key));
  previous_key_.assign_key(mutation.key);
}

std::optional<StoreMutation> MutationReader::read_mutation() {
  if (decoder_.is_at_end()) return std::nullopt;
  const auto tag = decoder_.read<uint8_t>();
  const auto kind = static_cast<StoreMutationKind>(tag >> kTableBitCount);
  const size_t table = tag % (1U << kTableBitCount);
  if (kind > StoreMutationKind::kDelta || table >= kTableCount ||
      (kind == StoreMutationKind::kEraseRange && static_cast<Table>(table) == Table::kRetry)) {
    throw DecodeError("invalid mutation tag " + std::to_string(tag));
  }
  const uint64_t shared_size = decoder_.read_varint();
  const auto suffix = decoder_.read<std::string_view>();
  if (shared_size > key_.get_view().size() || shared_size + suffix.size() > kMaxStoreKeySize) {
    throw DecodeError("mutation key size out of range");
  }
  StoreMutation mutation = {kind, static_cast<Table>(table), suffix};
  if (mutation.table != Table::kRetry) {
    key_.replace_suffix(shared_size, suffix);
    mutation.key = key_.get_view();
  }
  if (kind != StoreMutationKind::kErase) decoder_.read_into(mutation.operand);
  return mutation;
}

}  // namespace canopy
