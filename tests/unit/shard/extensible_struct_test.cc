// Two versions of the same messages read each other's encodings.
#include <gtest/gtest.h>

#include "base/codec.h"

namespace canopy {
namespace {

struct EarlierItem {
  std::string name;
};
CANOPY_RECORD_FIELDS(EarlierItem, name)

struct LaterItem {
  std::string name;
  uint32_t limit = 5;
  std::string note;
};
CANOPY_RECORD_FIELDS(LaterItem, name, limit, note)

struct EarlierMessage {
  std::vector<EarlierItem> items;
  uint64_t count = 0;
};
CANOPY_EXTENSIBLE_FIELDS(EarlierMessage, items, count)

struct LaterMessage {
  std::vector<LaterItem> items;
  uint64_t count = 0;
  std::optional<uint64_t> deadline;
};
CANOPY_EXTENSIBLE_FIELDS(LaterMessage, items, count, deadline)

TEST(ExtensibleStructTest, EarlierReaderSkipsFieldsOfEverySize) {
  for (const size_t size : {0, 1, 120, 121, 122, 123, 124, 128, 16'370, 16'384, 3'000'000}) {
    const std::string bytes =
        encode(LaterMessage{{{"a", 1, std::string(size, 'x')}, {"b"}}, 7, 9}, 11);
    Decoder decoder(bytes);
    EXPECT_EQ(encode(decoder.read<EarlierMessage>()), encode(EarlierMessage{{{"a"}, {"b"}}, 7}));
    EXPECT_EQ(decoder.read_varint(), 11);
    EXPECT_EQ(Decoder(bytes).read<LaterMessage>().items.at(0).note, std::string(size, 'x'));
  }
}

TEST(ExtensibleStructTest, LaterReaderResetsMissingFieldsToTheirDefaults) {
  LaterMessage message{.deadline = 9};
  decode_into(encode(EarlierMessage{{{"a"}}, 7}), message);
  EXPECT_EQ(encode(message), encode(LaterMessage{{{"a"}}, 7}));

  LaterItem item{"b", 1, "stale"};
  decode_into(encode(EarlierItem{"a"}), item);
  EXPECT_EQ(encode(item), encode(std::string("a"), 5, std::string()));
}

TEST(ExtensibleStructTest, StrictReaderRefusesOnlyFieldsThatAreSet) {
  EXPECT_EQ(decode_strictly<EarlierMessage>(encode(LaterMessage{{{"a", 0}}, 7})).count, 7);
  for (const LaterMessage& message : {LaterMessage{{{"a", 1}}}, LaterMessage{.deadline = 0}}) {
    EXPECT_THROW(decode_strictly<EarlierMessage>(encode(message)), UnsupportedError);
  }
}

TEST(ExtensibleStructTest, FieldMustEndWithinItsStruct) {
  const std::string bytes = encode(std::string("\0\x80", 2), 1);
  EXPECT_THROW(Decoder(bytes).read<EarlierMessage>(), DecodeError);
}

TEST(ExtensibleStructTest, VariantSkipsOnlyOptionalAlternatives) {
  using Earlier = NumberedVariant<Alternative<0, std::monostate>, Alternative<9, EarlierItem>>;
  using Later = NumberedVariant<Alternative<1, LaterMessage>, Alternative<64, EarlierMessage>,
                                Alternative<9, LaterItem>>;
  EXPECT_EQ(std::get<EarlierItem>(decode<Earlier>(encode(Later(LaterItem{"a"})))).name, "a");
  EXPECT_EQ(decode<Earlier>(encode(Later(EarlierMessage{}))).get_number(), 0);
  EXPECT_THROW(decode<Earlier>(encode(Later(LaterMessage{}))), UnsupportedError);
}

}  // namespace
}  // namespace canopy
