#include "cli/sorted_listing.h"

#include <algorithm>
#include <span>

#include "model/client_messages.h"
#include "model/key.h"

namespace canopy {
namespace {

constexpr size_t kPrefetchDistance = 16;

struct SortKey {
  uint64_t head = 0;  // Eight bytes of the name, so that a comparison causes no cache miss.
  std::string_view encoded_entry;

  bool operator<(const SortKey& other) const { return head < other.head; }
};

void decode_entry(Decoder& decoder, DirectoryEntry& entry) {
  decoder.read_into(entry.name);
  decoder.read_into(entry.file_type);
  decoder.read_into(entry.attributes);
}

// Sorts `keys`, whose names agree in their first `offset` bytes.
void sort_by_name(std::span<SortKey> keys, size_t offset) {
  for (SortKey& key : keys) {
    const auto name = Decoder(key.encoded_entry).read<std::string_view>();
    key.head = load_padded_big_endian64(name, offset);
  }
  if (!std::is_sorted(keys.begin(), keys.end())) std::sort(keys.begin(), keys.end());
  for (auto begin = keys.begin(); begin != keys.end();) {
    const auto end =
        std::find_if(begin, keys.end(), [&](const SortKey& key) { return *begin < key; });
    // A name contains no zero byte.
    if (end - begin > 1 && begin->head != 0)
      sort_by_name({begin, end}, offset + sizeof(begin->head));
    begin = end;
  }
}

}  // namespace

void SortedListing::add_entries(const std::vector<DirectoryEntry>& entries) {
  ByteBuffer page;
  for (const DirectoryEntry& entry : entries)
    append_encoded(page, entry.name, entry.file_type, entry.attributes);
  encoded_pages_.emplace_back(page.get_bytes());
  entry_count_ += entries.size();
}

void SortedListing::visit_entries(absl::FunctionRef<void(const DirectoryEntry&)> visit) const {
  std::vector<SortKey> keys;
  keys.reserve(entry_count_);
  DirectoryEntry entry;
  for (const std::string& page : encoded_pages_) {
    for (Decoder decoder(page); !decoder.is_at_end(); decode_entry(decoder, entry)) {
      keys.push_back({0, decoder.get_remainder()});
    }
  }
  sort_by_name(keys, 0);
  for (size_t index = 0; index < keys.size(); ++index) {
    __builtin_prefetch(
        keys[std::min(index + kPrefetchDistance, keys.size() - 1)].encoded_entry.data());
    Decoder decoder(keys[index].encoded_entry);
    decode_entry(decoder, entry);
    visit(entry);
  }
}

}  // namespace canopy
