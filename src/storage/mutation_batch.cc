#include "storage/mutation_batch.h"

#include "base/check.h"

namespace canopy {
namespace {

constexpr int kTableBitCount = 5;
constexpr size_t kMaxVarintsSize = 16;  // Of the tag and the three sizes.

}  // namespace

void append_mutation(std::string& batch, const StoreMutation& mutation, size_t shared_size) {
  const int tag =
      static_cast<int>(mutation.kind) << kTableBitCount | static_cast<int>(mutation.table);
  const std::string_view suffix = mutation.key.substr(shared_size);
  CHECK_INVARIANT(mutation.key.size() <= kMaxStoreKeySize, "key_size={}", mutation.key.size());
  // One append of a local buffer is cheaper than one for each field.
  std::array<char, kMaxStoreKeySize + kMaxVarintsSize> head;
  char* end =
      write_varint(write_varint(write_varint(head.data(), tag), shared_size), suffix.size());
  end = write_bytes(end, suffix);
  if (mutation.kind != StoreMutationKind::kErase) end = write_varint(end, mutation.operand.size());
  batch.append(head.data(), end - head.data()).append(mutation.operand);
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
  bytes_.append(batch);
  previous_key_.clear();
}

std::string MutationBatch::take_bytes() {
  // The copy has no spare capacity, and the next batch reuses the buffer.
  std::string bytes = bytes_;
  bytes_.clear();
  previous_key_.clear();
  return bytes;
}

void MutationBatch::add_mutation(const StoreMutation& mutation) {
  append_mutation(bytes_, mutation, get_common_prefix_size(previous_key_, mutation.key));
  previous_key_ = mutation.key;
}

std::optional<StoreMutation> MutationReader::read_mutation() {
  if (decoder_.is_at_end()) return std::nullopt;
  const auto tag = decoder_.read<uint8_t>();
  const auto kind = static_cast<StoreMutationKind>(tag >> kTableBitCount);
  const size_t table = tag % (1U << kTableBitCount);
  if (kind > StoreMutationKind::kEraseRange || table >= kTableCount ||
      (kind == StoreMutationKind::kEraseRange && static_cast<Table>(table) == Table::kRetry)) {
    throw DecodeError("invalid mutation tag " + std::to_string(tag));
  }
  const uint64_t shared_size = decoder_.read_varint();
  const auto suffix = decoder_.read<std::string_view>();
  if (shared_size > key_size_ || shared_size + suffix.size() > key_.size()) {
    throw DecodeError("mutation key size out of range");
  }
  key_size_ = shared_size + suffix.copy(key_.data() + shared_size, suffix.size());
  StoreMutation mutation = {kind, static_cast<Table>(table), {key_.data(), key_size_}};
  if (kind != StoreMutationKind::kErase) decoder_.read_into(mutation.operand);
  return mutation;
}

}  // namespace canopy
