// What a shard does with input from a later release, and with channel batches that it cannot
// decode.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "migration/handoff.h"
#include "model/mount_messages.h"
#include "shard/shard.h"
#include "transaction/owned_records.h"

namespace canopy {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr int kUnknownType = 31;
constexpr int kUnknownOptionalType = 100;

// The encoding of the extensible struct `value` with another field.
template <typename T, typename Field>
std::string encode_with_field(const T& value, const Field& field) {
  return encode(decode<std::string>(encode(value)) + encode(field));
}

// Shard 1 of two, which owns no key until it imports a range.
class LaterReleaseTest : public testing::Test, private ShardOutput, private Clock {
 protected:
  void send_peer_messages(const std::string& messages) {
    shard_.handle_shard_messages(encode(PeerHeader{}) + messages);
  }
  void send_batch(const std::string& messages) {
    send_peer_messages(encode(ChannelBatch::kType, ChannelBatch{1, messages}));
  }

  // The messages of `Message::kType` that the shard sends at the end of the turn.
  template <typename Message>
  std::vector<Message> finish_turn() {
    payloads_.clear();
    shard_.finish_turn();
    std::vector<Message> messages;
    for (const std::string& payload : payloads_) {
      Decoder decoder(payload);
      for (decoder.read<PeerHeader>(); !decoder.is_at_end();) {
        const auto type = decoder.read<PeerMessageType>();
        if (type == Message::kType) {
          messages.push_back(decoder.read<Message>());
        } else if (type == PeerMessageType::kKeyed) {
          decoder.read<KeyedMessage>();
        } else {
          decoder.read<std::string_view>();
        }
      }
    }
    return messages;
  }

  // `request` is the encoding of a Request.
  void send_request(const std::string& request) {
    ClientRequest message{.id = {{.sequence = ++sequence_}}, .routing_key = make_slot("", 0)};
    message.request.value = "placeholder";
    const std::string placeholder = encode(message.request);
    auto fields = decode<std::string>(encode_with_field(message, std::string("advisory")));
    fields.replace(fields.find(placeholder), placeholder.size(), request);
    shard_.handle_client_request({}, {.role = Role::kAdministrator}, encode(0, fields));
  }

  int take_error() {
    shard_.finish_turn();
    Decoder decoder(last_reply_);
    decoder.read<MessageType>();
    EXPECT_EQ(decoder.read<ReplyHeader>().id.request.sequence, sequence_);
    return decoder.read<Response>().error;
  }

  int execute_request(const std::string& request) {
    send_request(request);
    return take_error();
  }

  const std::string root_value_ =
      encode_record(Inode{.attributes = {kRootInodeNumber, S_IFDIR | 0777, 1},
                          .parent = {kRootInodeNumber, get_root_inode_key()},
                          .handle_secret = {1, 2}});
  const std::string records_ = [&] {
    MutationBatch batch;
    batch.add_put(Table::kInode, get_root_inode_key(), root_value_);
    return batch.take_bytes();
  }();
  const Handoff handoff_{.row = {get_prefix_range(""), {1, 2}}, .records = records_};
  const std::string valid_batch_ = encode(Handoff::kType, handoff_);
  const Request mkdir_{Operation::kMkdir, {.path = "/directory"}};
  std::string last_reply_;
  StateStore state_;

 private:
  Nanoseconds get_monotonic_ns() const override { return kSecond; }
  Nanoseconds get_wall_ns() const override { return kSecond; }
  Nanoseconds get_busy_ns() const override { return 0; }
  void send_to_shard(ShardId /*shard*/, std::string_view payload) override {
    payloads_.emplace_back(payload);
  }
  void send_to_client(const ClientRoute& /*route*/, std::string_view message) override {
    last_reply_ = message;
  }

  uint64_t sequence_ = 0;
  std::vector<std::string> payloads_;
  LoggedStore store_{state_};

 protected:
  Shard shard_{
      {.shard = 1, .epoch = 1, .shard_count = 2, .clock = *this, .store = store_, .output = *this},
      {},
      {}};
};

TEST_F(LaterReleaseTest, AcknowledgesNoBatchThatItCannotDecode) {
  const auto encode_keyed = [](int type, const std::string& body) {
    return encode(KeyedMessage::kType,
                  KeyedMessage{static_cast<KeyedType>(type), 1, 0, get_root_inode_key(), body});
  };
  Handoff with_bad_records = handoff_;
  with_bad_records.records.remove_suffix(1);
  Handoff with_bad_retry_record = handoff_;
  with_bad_retry_record.retry_records.push_back({std::string(12, 'k'), "\xff"});
  for (const std::string& bad_message :
       {valid_batch_.substr(0, valid_batch_.size() - 1), encode(Handoff::kType, with_bad_records),
        encode(Handoff::kType, with_bad_retry_record),
        encode(Handoff::kType) + encode_with_field(handoff_, 1),
        encode(kUnknownType, std::string()), encode(kUnknownOptionalType, std::string()),
        encode_keyed(kUnknownType, ""), encode_keyed(static_cast<int>(Unlock::kType), "\xff"),
        encode_keyed(static_cast<int>(Unlock::kType), encode(Unlock{}) + encode(1)),
        encode_keyed(static_cast<int>(Transaction::kType), encode_with_field(Transaction{}, 1))}) {
    SCOPED_TRACE(format_key(bad_message));
    EXPECT_THROW(send_batch(valid_batch_ + bad_message), DecodeError);
    ASSERT_THAT(finish_turn<ChannelAck>(), IsEmpty());
    ASSERT_EQ(state_.get_record_count(Table::kInode), 0);
  }
  // A field that is not set loses nothing.
  send_batch(encode(Handoff::kType) + encode_with_field(handoff_, 0));
  EXPECT_THAT(finish_turn<ChannelAck>(),
              ElementsAre(testing::Field(&ChannelAck::received_sequence, 1)));
  EXPECT_EQ(state_.find_value(Table::kInode, get_root_inode_key()), root_value_);
}

TEST_F(LaterReleaseTest, SkipsOnlyOptionalMessages) {
  const std::string query = encode(ChannelQuery::kType) + encode_with_field(ChannelQuery{}, 1);
  const std::string keyed_hint =
      encode(KeyedMessage::kType, KeyedMessage{KeyedType{kUnknownOptionalType}, 0, 0, "key"});
  const std::string balancer_hint =
      encode(PeerMessageType::kBalancer,
             encode(encode(std::string(), kUnknownOptionalType, std::string("hint"))));
  send_peer_messages(encode(kUnknownOptionalType, std::string("hint")) + keyed_hint +
                     balancer_hint + query);
  EXPECT_EQ(finish_turn<ChannelAck>().size(), 1);
  EXPECT_THROW(send_peer_messages(encode(kUnknownType, std::string()) + query), DecodeError);
}

TEST_F(LaterReleaseTest, RefusesUnknownOperationsFlagsAndFields) {
  send_batch(valid_batch_);
  Request with_flag = mkdir_;
  with_flag.flags = kKnownRequestFlags + 1;
  Request mount_call = make_mount_request(get_session_table_handle(), CloseSession{});
  mount_call.value =
      encode(MountCall(CloseSession{}).get_number()) + encode_with_field(CloseSession{}, 1);
  Request unknown_call = mount_call;
  unknown_call.value = encode(63, std::string());
  for (const std::string& request :
       {encode(Request{Operation{200}, {.path = "/"}}), encode(with_flag),
        encode_with_field(mkdir_, 1), encode(mount_call), encode(unknown_call)}) {
    EXPECT_EQ(execute_request(request), kUnsupportedRequest) << format_key(request);
  }
  EXPECT_EQ(execute_request(encode_with_field(mkdir_, 0)), 0);
}

TEST_F(LaterReleaseTest, ForwardedRequestFailsIfItHasLostAField) {
  send_request(encode_with_field(mkdir_, 1));
  const std::string forwarded = encode(KeyedMessage::kType, finish_turn<KeyedMessage>().at(0));
  send_batch(valid_batch_);
  send_peer_messages(forwarded);
  EXPECT_EQ(take_error(), kUnsupportedRequest);
}

TEST_F(LaterReleaseTest, AnswersUnknownAdminRequestWithAnError) {
  const AdminRequest pause = SetBalancerPaused{true};
  for (const std::string& request :
       {encode(63, std::string()),
        encode(pause.get_number()) + encode_with_field(SetBalancerPaused{true}, 1)}) {
    shard_.handle_admin_request({}, encode(7) + request);
    Decoder decoder(last_reply_);
    EXPECT_EQ(decoder.read<MessageType>(), MessageType::kAdminReply);
    EXPECT_EQ(decoder.read_varint(), 7);
    EXPECT_THAT(std::get<AdminError>(decoder.read<AdminReply>()).message,
                testing::HasSubstr("upgrade"));
  }
}

}  // namespace
}  // namespace canopy
