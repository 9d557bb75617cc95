#include "io/tls_records.h"

#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <random>

#include "io/tls_session.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr TrafficSecret kSecret = {1, 2, 3};

std::string make_random_bytes(size_t size) {
  std::string bytes(size, '\0');
  std::generate(bytes.begin(), bytes.end(), std::mt19937(size));
  return bytes;
}

std::string encrypt_bytes(TlsRecordWriter& writer, std::string_view plaintext) {
  ByteQueue output;
  writer.encrypt_bytes(plaintext, output);
  return std::string(output.get_bytes());
}

// Expects an error, and returns the plaintext that was delivered before it.
std::string decrypt_until_error(std::string_view ciphertext) {
  ByteQueue plaintext;
  EXPECT_THROW(TlsRecordReader(kSecret).decrypt_bytes(ciphertext, plaintext), ConnectionError);
  return std::string(plaintext.get_bytes());
}

TEST(TlsRecordsTest, ReassemblesRecordsFromFragmentsOfAnySize) {
  TlsRecordWriter writer(kSecret, /*max_records_per_key=*/2);
  std::string expected;
  std::string ciphertext;
  for (const size_t size : {0, 1, 16'383, 16'384, 40'000}) {
    const std::string message = make_random_bytes(size) + '\0';  // Padding is zeros too.
    expected += message;
    ciphertext += encrypt_bytes(writer, message);
  }
  for (const size_t fragment_size : {1, 3, 5, 22, 23, 24, 1000, 17 << 10, 1 << 20}) {
    TlsRecordReader reader(kSecret);
    ByteQueue plaintext;
    for (size_t offset = 0; offset < ciphertext.size(); offset += fragment_size) {
      reader.decrypt_bytes(std::string_view(ciphertext).substr(offset, fragment_size), plaintext);
    }
    EXPECT_TRUE(plaintext.get_bytes() == expected) << "fragment_size=" << fragment_size;
  }
}

TEST(TlsRecordsTest, RejectsRecordWithAnyBitChanged) {
  TlsRecordWriter writer(kSecret);
  const std::string record = encrypt_bytes(writer, "request");
  const std::string next_records = encrypt_bytes(writer, make_random_bytes(20'000));
  for (size_t bit = 0; bit < 8 * record.size(); ++bit) {
    std::string ciphertext = record + next_records;
    ciphertext[bit / 8] = static_cast<char>(ciphertext[bit / 8] ^ 1 << bit % 8);
    EXPECT_EQ(decrypt_until_error(ciphertext), "") << "bit=" << bit;
  }
}

TEST(TlsRecordsTest, RejectsRepeatedAndMissingRecords) {
  TlsRecordWriter writer(kSecret);
  const std::string first = encrypt_bytes(writer, "first");
  EXPECT_EQ(decrypt_until_error(first + first), "first");
  EXPECT_EQ(decrypt_until_error(encrypt_bytes(writer, "second")), "");
}

TEST(TlsRecordsTest, RejectsInvalidSizeBeforeTheBodyArrives) {
  EXPECT_EQ(decrypt_until_error({"\x17\x03\x03\x00\x10", 5}), "");
  EXPECT_EQ(decrypt_until_error("\x17\x03\x03\x40\x12"), "");
}

// Connects a TlsSession to a peer that uses libssl for everything.
class TlsInteroperabilityTest : public testing::TestWithParam<TlsSession::Side> {
 protected:
  void SetUp() override {
    generate_cluster_keys(directory_.get_path());
    const TlsFiles files = get_key_files(directory_.get_path(), "server");
    const TlsContext peer_context(files);
    SSL_CTX_set_keylog_callback(peer_context.get_native_handle(), nullptr);
    peer_.reset(SSL_new(peer_context.get_native_handle()));
    SSL_set_bio(peer_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    const bool is_peer_acceptor = GetParam() == TlsSession::Side::kInitiator;
    (is_peer_acceptor ? SSL_set_accept_state : SSL_set_connect_state)(peer_.get());

    session_.emplace(TlsContext(files), GetParam());
    for (bool is_finished = false; !is_finished;) {
      const std::string bytes = take_peer_output();
      std::string_view input = bytes;
      ByteQueue output;
      is_finished = session_->advance_handshake(input, output);
      ASSERT_EQ(input, "");
      ASSERT_EQ(decrypt_at_peer(output.get_bytes()), "");
    }
  }

  std::string take_peer_output() {
    BIO* bio = SSL_get_wbio(peer_.get());
    std::string bytes(BIO_ctrl_pending(bio), '\0');
    BIO_read(bio, bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  std::string decrypt_at_peer(std::string_view ciphertext) {
    BIO_write(SSL_get_rbio(peer_.get()), ciphertext.data(), static_cast<int>(ciphertext.size()));
    std::string plaintext;
    std::array<char, 4096> buffer{};
    for (size_t size = 0; SSL_read_ex(peer_.get(), buffer.data(), buffer.size(), &size) == 1;) {
      plaintext.append(buffer.data(), size);
    }
    return plaintext;
  }

  std::string decrypt_peer_output() {
    ByteQueue plaintext;
    TlsRecordReader(session_->get_read_secret()).decrypt_bytes(take_peer_output(), plaintext);
    return std::string(plaintext.get_bytes());
  }

  TemporaryDirectory directory_;
  std::unique_ptr<SSL, void (*)(SSL*)> peer_{nullptr, SSL_free};
  std::optional<TlsSession> session_;
};

TEST_P(TlsInteroperabilityTest, WritesRecordsAndKeyUpdates) {
  TlsRecordWriter writer(session_->get_write_secret(), /*max_records_per_key=*/300);
  for (size_t size = 1; size < 40'000; size += 61) {
    const std::string message(size, static_cast<char>(size));
    ASSERT_TRUE(decrypt_at_peer(encrypt_bytes(writer, message)) == message) << "size=" << size;
  }
}

TEST_P(TlsInteroperabilityTest, ReadsPaddedRecordsAndKeyUpdates) {
  const std::string message = make_random_bytes(40'000);
  SSL_set_block_padding(peer_.get(), 512);
  for (int count = 0; count < 3; ++count) {
    ASSERT_GT(SSL_write(peer_.get(), message.data(), static_cast<int>(message.size())), 0);
    ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_NOT_REQUESTED), 1);
  }
  EXPECT_TRUE(decrypt_peer_output() == message + message + message);
}

TEST_P(TlsInteroperabilityTest, ReportsCloseNotify) {
  SSL_shutdown(peer_.get());
  EXPECT_THAT([&] { decrypt_peer_output(); },
              ThrowsMessage<ConnectionError>(HasSubstr("closed by the peer")));
}

INSTANTIATE_TEST_SUITE_P(Sides, TlsInteroperabilityTest,
                         testing::Values(TlsSession::Side::kInitiator,
                                         TlsSession::Side::kAcceptor));

}  // namespace
}  // namespace canopy
