// TlsSession and FrameStream against a peer that calls libssl directly.
#include "io/tls_session.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>
#include <sys/socket.h>

#include <random>

#include "io/frame_stream.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string make_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  std::generate(bytes.begin(), bytes.end(), std::mt19937(size));
  return bytes;
}

class TlsSessionTest : public testing::TestWithParam<TlsSession::Side> {
 protected:
  TlsSessionTest() {
    generate_cluster_keys(directory_.get_path());
    context_.emplace(get_key_files(directory_.get_path(), "server"));
    peer_.reset(SSL_new(context_->get_native_handle()));
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (is_peer_acceptor() ? SSL_set_accept_state : SSL_set_connect_state)(peer_.get());
    SSL_set_msg_callback_arg(peer_.get(), this);
    SSL_set_msg_callback(peer_.get(), [](int is_sent, int /*version*/, int type, const void* data,
                                         size_t /*size*/, SSL* /*ssl*/, void* argument) {
      const auto* bytes = static_cast<const uint8_t*>(data);
      auto& test = *static_cast<TlsSessionTest*>(argument);
      if (is_sent != 0) return;
      test.key_update_count_ += type == SSL3_RT_HANDSHAKE && bytes[0] == SSL3_MT_KEY_UPDATE;
      if (type == SSL3_RT_ALERT) test.alerts_.push_back(bytes[1]);
    });
  }

  static bool is_peer_acceptor() { return GetParam() == TlsSession::Side::kInitiator; }

  void run_handshake(uint64_t max_records_per_key = UINT64_MAX) {
    session_.emplace(*context_, GetParam(), max_records_per_key);
    for (bool is_finished = false; !is_finished;) {
      const std::string bytes = take_peer_output();
      std::string_view input = bytes;
      ByteQueue output;
      is_finished = session_->advance_handshake(input, output);
      decrypt_at_peer(output.get_bytes());
    }
  }

  std::string take_peer_output() {
    BIO* bio = SSL_get_wbio(peer_.get());
    std::string bytes(BIO_ctrl_pending(bio), '\0');
    BIO_read(bio, bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string encrypt_at_peer(std::string_view plaintext) {
    EXPECT_GT(SSL_write(peer_.get(), plaintext.data(), static_cast<int>(plaintext.size())), 0);
    return take_peer_output();
  }

  std::string decrypt_at_peer(std::string_view ciphertext) {
    BIO_write(SSL_get_rbio(peer_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    std::string plaintext;
    std::array<char, 4096> buffer{};
    for (size_t size = 0; SSL_read_ex(peer_.get(), buffer.data(), buffer.size(), &size) == 1;) {
      plaintext.append(buffer.data(), size);
    }
    take_openssl_error();
    return plaintext;
  }

  void expect_transfer_to_peer(const std::string& message) {
    ByteQueue output;
    ASSERT_TRUE(session_->encrypt_bytes(message, output));
    EXPECT_TRUE(decrypt_at_peer(output.get_bytes()) == message);
  }

  void expect_transfer_from_peer(const std::string& message, size_t fragment_size = 1 << 20) {
    const std::string ciphertext = encrypt_at_peer(message);
    ByteQueue plaintext;
    for (size_t offset = 0; offset < ciphertext.size(); offset += fragment_size) {
      session_->decrypt_bytes(std::string_view(ciphertext).substr(offset, fragment_size),
                              plaintext);
    }
    EXPECT_TRUE(plaintext.get_bytes() == message) << "fragment_size=" << fragment_size;
  }

  // Passes `ciphertext` to a FrameStream, calls `use_stream`, destroys the stream, and passes its
  // output to the peer.
  void run_stream(std::string_view ciphertext,
                  const std::function<void(FrameStream&)>& use_stream) {
    std::array<int, 2> ends{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    const FileDescriptor peer_end(ends[1]);
    ASSERT_EQ(write(peer_end.get(), ciphertext.data(), ciphertext.size()), ciphertext.size());
    {
      FrameStream stream({FileDescriptor(ends[0]), *std::move(session_)});
      use_stream(stream);
    }
    const ssize_t size = read(peer_end.get(), buffer_.data(), buffer_.size());
    decrypt_at_peer({buffer_.data(), static_cast<size_t>(std::max<ssize_t>(size, 0))});
  }

  TemporaryDirectory directory_;
  std::optional<TlsContext> context_;
  std::unique_ptr<SSL, void (*)(SSL*)> peer_{nullptr, SSL_free};
  std::optional<TlsSession> session_;
  std::array<char, 4096> buffer_{};
  int key_update_count_ = 0;  // Received by the peer.
  std::vector<int> alerts_;   // Received by the peer.
};

TEST_P(TlsSessionTest, ReassemblesRecordsFromFragmentsOfAnySize) {
  run_handshake();
  SSL_set_block_padding(peer_.get(), 512);
  for (const size_t fragment_size : {1, 3, 5, 22, 23, 24, 1000, 17 << 10, 1 << 20}) {
    for (const size_t size : {1, 16'383, 16'384, 40'000}) {
      expect_transfer_from_peer(make_random_bytes(size), fragment_size);
    }
  }
}

TEST_P(TlsSessionTest, ConnectsToPeerWithoutX25519) {
  ASSERT_EQ(SSL_set1_groups_list(peer_.get(), "P-256"), 1);
  run_handshake();
  expect_transfer_to_peer("request");
}

TEST_P(TlsSessionTest, UpdatesKeyAfterRecordLimit) {
  run_handshake(/*max_records_per_key=*/300);
  for (int count = 0; count < 350; ++count) expect_transfer_to_peer(make_random_bytes(20'000));
  EXPECT_EQ(key_update_count_, 2);
}

TEST_P(TlsSessionTest, AnswersKeyUpdateThatRequestsIt) {
  run_handshake();
  for (const int type : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(peer_.get(), type), 1);
    expect_transfer_from_peer("request");
    expect_transfer_to_peer("reply");
    EXPECT_EQ(key_update_count_, type == SSL_KEY_UPDATE_REQUESTED ? 1 : 0);
  }
}

TEST_P(TlsSessionTest, AcceptsFragmentedSessionTicketAndObeysMaxFragmentLength) {
  if (is_peer_acceptor()) {
    SSL_set_num_tickets(peer_.get(), 2);
    SSL_set_max_send_fragment(peer_.get(), 512);
  } else {
    SSL_set_tlsext_max_fragment_length(peer_.get(), TLSEXT_max_fragment_length_512);
  }
  run_handshake();
  expect_transfer_from_peer("request");
  expect_transfer_to_peer(make_random_bytes(5000));
}

TEST_P(TlsSessionTest, LogsNoSecrets) {
  EXPECT_EQ(SSL_CTX_get_keylog_callback(context_->get_native_handle()), nullptr);
}

TEST_P(TlsSessionTest, SendsCloseNotify) {
  run_handshake();
  run_stream("", [](FrameStream&) {});
  EXPECT_EQ(alerts_, std::vector{SSL_AD_CLOSE_NOTIFY});
}

TEST_P(TlsSessionTest, DeliversFrameThatPrecedesCloseNotify) {
  run_handshake();
  ByteQueue frame;
  append_frame(frame, "last");
  const std::string record = encrypt_at_peer(frame.get_bytes());
  SSL_shutdown(peer_.get());
  run_stream(record + take_peer_output(), [&](FrameStream& stream) {
    EXPECT_THAT([&] { stream.receive_input(buffer_); },
                ThrowsMessage<ConnectionError>(HasSubstr("closed by the peer")));
    std::string message;
    stream.consume_frames([&](bool /*is_control*/, std::string_view body) { message = body; });
    EXPECT_EQ(message, "last");
  });
}

TEST_P(TlsSessionTest, AnswersDamagedRecordWithAlert) {
  run_handshake();
  std::string record = encrypt_at_peer("request");
  record.back() ^= 1;
  run_stream(record, [&](FrameStream& stream) {
    EXPECT_THAT([&] { stream.receive_input(buffer_); },
                ThrowsMessage<ConnectionError>(HasSubstr("bad record mac")));
  });
  EXPECT_EQ(alerts_, std::vector{SSL_AD_BAD_RECORD_MAC});
}

TEST_P(TlsSessionTest, RejectsRepeatedRecord) {
  run_handshake();
  const std::string record = encrypt_at_peer("first");
  ByteQueue plaintext;
  session_->decrypt_bytes(record, plaintext);
  EXPECT_THROW(session_->decrypt_bytes(record, plaintext), ConnectionError);
  EXPECT_EQ(plaintext.get_bytes(), "first");
}

TEST_P(TlsSessionTest, RejectsRecordAfterMissingOne) {
  run_handshake();
  encrypt_at_peer("first");
  ByteQueue plaintext;
  EXPECT_THROW(session_->decrypt_bytes(encrypt_at_peer("second"), plaintext), ConnectionError);
  EXPECT_EQ(plaintext.get_bytes(), "");
}

INSTANTIATE_TEST_SUITE_P(Sides, TlsSessionTest,
                         testing::Values(TlsSession::Side::kInitiator,
                                         TlsSession::Side::kAcceptor));

}  // namespace
}  // namespace canopy
