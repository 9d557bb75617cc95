// Physical redo: the payload of log entries, checkpoints, catch-up chunks and handoffs.
#pragma once

#include <string>
#include <string_view>

#include "model/table.h"
#include "storage/byte_strings.h"

namespace canopy {

enum class StoreMutationKind : uint8_t {
  kPut,
  kErase,
  kEraseRange,
  // Has no effect unless the record has the value that the delta was made from. A fuzzy copy of the
  // record is a later version, which therefore stays unchanged until the replay has reached it.
  kDelta,
};

struct StoreMutation {
  StoreMutationKind kind = StoreMutationKind::kPut;
  Table table = Table::kEntry;
  std::string_view key;
  // The value of kPut, the end of kEraseRange, the result of make_delta, or empty for kErase.
  std::string_view operand;
};

// Appends `mutation` to an encoded batch, omitting the first `shared_size` bytes of its key, which
// must equal those of the previous key.
void append_mutation(ByteBuffer& batch, const StoreMutation& mutation, size_t shared_size);

// Encodes a sequence of mutations for StateStore::apply_batch. Each key is stored as its difference
// from the previous one, disregarding the unrelated keys of Table::kRetry, which are stored whole.
// The concatenation of encoded batches is an encoded batch.
class MutationBatch {
 public:
  void add_put(Table table, std::string_view key, std::string_view value);
  void add_erase(Table table, std::string_view key);
  void add_erase_range(Table table, std::string_view begin, std::string_view end);
  void add_mutation(const StoreMutation& mutation);
  // Appends the mutations of another encoded batch.
  void add_batch(std::string_view batch);

  size_t get_size() const { return bytes_.get_size(); }
  // Returns the encoding and empties the batch.
  std::string take_bytes();

 private:
  ByteBuffer bytes_;
  KeyCopy previous_key_;
};

// Decodes a batch that it does not own.
class MutationReader {
 public:
  explicit MutationReader(std::string_view batch) : decoder_(batch) {}

  // Returns std::nullopt at the end. The key is valid until the next call. Throws DecodeError.
  std::optional<StoreMutation> read_mutation();

 private:
  Decoder decoder_;
  KeyCopy key_;
};

}  // namespace canopy
