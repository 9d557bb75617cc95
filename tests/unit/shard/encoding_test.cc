#include <gtest/gtest.h>

#include "model/record.h"
#include "transaction/stored_response.h"

namespace canopy {
namespace {

std::string encode_varint_bytewise(uint64_t value) {
  std::string bytes;
  for (; value >= 0x80; value >>= 7) bytes.push_back(static_cast<char>(value | 0x80));
  return bytes + static_cast<char>(value);
}

TEST(EncodingTest, VarintsOfEveryWidthMatchLeb128) {
  for (int shift = 0; shift < 64; ++shift) {
    for (const uint64_t value :
         {uint64_t{1} << shift, UINT64_MAX >> shift, 0x9e3779b97f4a7c15 >> shift}) {
      const std::string expected = encode_varint_bytewise(value);
      EXPECT_EQ(encode(value), expected);
      EXPECT_EQ(decode<uint64_t>(expected), value);
      EXPECT_THROW(decode<uint64_t>(expected.substr(0, expected.size() - 1)), DecodeError);

      const std::string followed = expected + "following bytes";
      Decoder decoder(followed);
      EXPECT_EQ(decoder.read_varint(), value);
      EXPECT_EQ(decoder.get_remainder(), "following bytes");
    }
  }
  EXPECT_THROW(decode<uint64_t>(std::string(kMaxVarintSize, '\x80') + '\1'), DecodeError);
}

// Checks that a response with `handle` survives storage, and returns its stored size.
size_t check_stored_response(const Handle& handle) {
  const ClientRequest request{.routing_key = make_slot("", get_hash32(hash_name("file"))),
                              .request = {Operation::kCreate, {{}, "/file"}}};
  Response response{
      .attributes = {.inode_number = 7, .atime_ns = -1, .mtime_ns = 300, .ctime_ns = 300},
      .handle = handle};
  const std::string expected = encode(response);
  ByteBuffer stored;
  append_stored_response(stored, request, response);
  EXPECT_EQ(encode(decode_stored_response(stored.get_bytes(), request)), expected);
  return stored.get_size();
}

TEST(EncodingTest, StoredResponseOmitsOnlyTheImpliedHandle) {
  const std::string key = make_entry_key("", "file");
  std::string placement;
  append_predicted_step(placement, "file");
  const size_t size_without_handle = check_stored_response({});
  EXPECT_EQ(check_stored_response(encode_handle({7, key})), size_without_handle);
  for (const Handle& handle :
       {encode_handle({8, key}), encode_handle({7, make_entry_key("", "target")}),
        encode_handle({7, make_entry_key(placement, "file")}),
        encode_handle({7, make_inode_key(key, 7)}), encode_directory_handle({7, key}, placement)}) {
    EXPECT_GT(check_stored_response(handle), size_without_handle);
  }
}

TEST(EncodingTest, OnlyDirectoriesAndSymlinksAreTraversable) {
  constexpr uint64_t kInodeNumber = uint64_t{1} << 40;
  const std::string key = make_inode_key(make_entry_key("", "name"), kInodeNumber);
  for (const uint32_t type : {S_IFDIR, S_IFLNK, S_IFREG, S_IFCHR, S_IFBLK, S_IFIFO, S_IFSOCK}) {
    const bool expected = type == S_IFDIR || type == S_IFLNK;
    EXPECT_EQ(is_traversable(encode_record(Inode{{kInodeNumber, type | 0755}})), expected);
    EXPECT_EQ(is_traversable(encode_record(Reference{{kInodeNumber, key}, type})), expected);
  }
  EXPECT_FALSE(is_traversable(encode_record(Forwarding{key, 1})));
  EXPECT_FALSE(is_traversable(encode_record(SessionRecord{"payload"})));
  EXPECT_FALSE(is_traversable(""));
}

}  // namespace
}  // namespace canopy
