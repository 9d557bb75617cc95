#include "model/handle_tag.h"

#include <array>
#include <bit>

#include "model/key.h"

namespace canopy {
namespace {

// A tagged handle starts with these bytes and the tag. Without a tag, they would be the inode
// number 0 and an empty key.
constexpr std::string_view kTagMarker("\0\0", 2);
constexpr size_t kTagPrefixSize = kTagMarker.size() + sizeof(uint64_t);

size_t get_prefix_size(std::string_view handle) {
  return handle.size() > kTagPrefixSize && handle.starts_with(kTagMarker) ? kTagPrefixSize : 0;
}

void mix_words(uint64_t& sum, uint64_t& addend, int bit_count) {
  sum += addend;
  addend = std::rotl(addend, bit_count) ^ sum;
}

uint64_t compute_tag(const HandleSecret& secret, HandleRights rights, uint64_t inode_number) {
  return compute_siphash(secret, inode_number, static_cast<uint8_t>(rights));
}

}  // namespace

uint64_t compute_siphash(const HandleSecret& key, uint64_t word, uint8_t last_byte) {
  uint64_t v0 = key.low ^ 0x736f6d6570736575;
  uint64_t v1 = key.high ^ 0x646f72616e646f6d;
  uint64_t v2 = key.low ^ 0x6c7967656e657261;
  uint64_t v3 = key.high ^ 0x7465646279746573;
  const auto run_rounds = [&](int round_count) {
    for (int round = 0; round < round_count; ++round) {
      mix_words(v0, v1, 13);
      mix_words(v2, v3, 16);
      v0 = std::rotl(v0, 32);
      mix_words(v0, v3, 21);
      mix_words(v2, v1, 17);
      v2 = std::rotl(v2, 32);
    }
  };
  for (const uint64_t block : {word, uint64_t{sizeof(word) + 1} << 56 | last_byte}) {
    v3 ^= block;
    run_rounds(2);
    v0 ^= block;
  }
  v2 ^= 0xff;
  run_rounds(4);
  return v0 ^ v1 ^ v2 ^ v3;
}

std::string_view remove_handle_tag(std::string_view handle) {
  return handle.substr(get_prefix_size(handle));
}

std::string get_handle_tag(std::string_view handle) {
  return std::string(handle.substr(0, get_prefix_size(handle)));
}

void set_handle_tag(Handle& handle, std::string_view tag) {
  handle.replace(0, get_prefix_size(handle), tag);
}

void add_handle_tag(const HandleSecret& secret, HandleRights rights, Handle& handle) {
  if (handle.empty() || get_prefix_size(handle) != 0) return;
  const auto tag = std::bit_cast<std::array<char, sizeof(uint64_t)>>(
      __builtin_bswap64(compute_tag(secret, rights, Decoder(handle).read_varint())));
  handle.insert(0, kTagPrefixSize, 0);
  std::ranges::copy(tag, handle.begin() + kTagMarker.size());
}

std::optional<HandleRights> verify_handle_tag(const HandleSecret& secret,
                                              std::string_view handle) try {
  if (handle.empty()) return HandleRights::kFull;
  const uint64_t inode_number = Decoder(remove_handle_tag(handle)).read_varint();
  if (inode_number == 0 || inode_number == kRootInodeNumber) return HandleRights::kFull;
  if (get_prefix_size(handle) == 0) return std::nullopt;
  const uint64_t tag = load_big_endian64(handle.data() + kTagMarker.size());
  for (const HandleRights rights : {HandleRights::kFull, HandleRights::kMaintenance}) {
    if (tag == compute_tag(secret, rights, inode_number)) return rights;
  }
  return std::nullopt;
} catch (const DecodeError&) {
  return HandleRights::kFull;
}

}  // namespace canopy
