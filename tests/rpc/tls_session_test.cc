#include "rpc/tls_session.h"

#include <openssl/err.h>

#include "rpc/tls_process.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

class TlsSessionTest : public testing::Test {
 protected:
  struct Side {
    Side(SSL_CTX& context, TlsSide side) : session(context, side, &output, /*records_per_key=*/2) {}

    std::string output;
    std::string input;
    TlsSession session;
  };

  static void transfer_output(Side& sender, Side& receiver) {
    receiver.input = std::exchange(sender.output, {});
    receiver.session.set_input(receiver.input);
  }

  void SetUp() override {
    ASSERT_FALSE(client.session.continue_handshake().value());
    transfer_output(client, server);
    ASSERT_FALSE(server.session.continue_handshake().value());
    transfer_output(server, client);
    ASSERT_TRUE(client.session.continue_handshake().value());
    transfer_output(client, server);
    ASSERT_TRUE(server.session.continue_handshake().value());
  }

  static std::string decrypt_input(Side& side) {
    std::string plaintext;
    std::array<char, 5000> block{};
    while (const size_t size = side.session.decrypt(block).value()) {
      plaintext.append(block.data(), size);
    }
    return plaintext;
  }

  SslContextPointer context =
      create_tls_context(issue_test_credentials(Role::kServer, "peer")).value();
  Side client{*context, TlsSide::kClient};
  Side server{*context, TlsSide::kServer};
};

TEST_F(TlsSessionTest, SmallWritesShareOneRecord) {
  constexpr size_t kRecordOverhead = 22;
  for (int index = 0; index < 100; ++index) client.session.encrypt("0123456789");
  client.session.flush();
  EXPECT_EQ(client.output.size(), 1000 + kRecordOverhead);
}

TEST_F(TlsSessionTest, KeyUpdatePrecedesTheFirstRecordAboveTheLimit) {
  std::vector<size_t> output_sizes;
  for (int index = 0; index < 3; ++index) {
    client.session.encrypt("x");
    client.session.flush();
    output_sizes.push_back(std::exchange(client.output, {}).size());
  }
  EXPECT_EQ(output_sizes[1], output_sizes[0]);
  EXPECT_GT(output_sizes[2], output_sizes[1]);
}

TEST_F(TlsSessionTest, StreamSurvivesKeyUpdatesInBothDirections) {
  for (size_t size = 1; size < 200'000; size = (size * 2) + 1) {
    const std::string plaintext = fmt::format("{:x>{}}", size % 10, size);
    for (Side* side : {&client, &server}) {
      side->session.encrypt("head");
      side->session.encrypt(plaintext);
      side->session.flush();
    }
    transfer_output(client, server);
    transfer_output(server, client);
    EXPECT_EQ(decrypt_input(server), "head" + plaintext);
    EXPECT_EQ(decrypt_input(client), "head" + plaintext);
  }
}

TEST_F(TlsSessionTest, ModifiedCiphertextIsRejected) {
  client.session.encrypt("plaintext");
  client.session.flush();
  client.output[10] ^= 1;
  transfer_output(client, server);
  std::array<char, 100> block{};
  EXPECT_FALSE(server.session.decrypt(block));
}

TEST_F(TlsSessionTest, ReplayedRecordIsRejected) {
  client.session.encrypt("plaintext");
  client.session.flush();
  client.output += client.output;
  transfer_output(client, server);
  std::array<char, 100> block{};
  EXPECT_EQ(server.session.decrypt(block).value(), 9);
  EXPECT_FALSE(server.session.decrypt(block));
}

TEST_F(TlsSessionTest, OversizedRecordIsRejectedAtItsHeader) {
  server.session.set_input("\x17\x03\x03\x40\x12");
  std::array<char, 100> block{};
  EXPECT_FALSE(server.session.decrypt(block));
}

TEST_F(TlsSessionTest, InputMayEndAtAnyByte) {
  const std::string expected = fmt::format("{:x>40000}", "end");
  client.session.encrypt(expected);
  client.session.flush();
  std::string plaintext;
  for (size_t offset = 0; offset < client.output.size(); ++offset) {
    server.session.set_input(std::string_view(client.output).substr(offset, 1));
    plaintext += decrypt_input(server);
  }
  EXPECT_EQ(plaintext, expected);
}

// The client is OpenSSL with its own record layer.
class TlsInteroperabilityTest : public TlsSessionTest {
 protected:
  void SetUp() override {
    configure_peer();
    SSL_set_bio(peer.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    SSL_set_connect_state(peer.get());
    do {
      SSL_do_handshake(peer.get());
      exchange_output();
    } while (!server.session.continue_handshake().value());
  }

  virtual void configure_peer() {}

  void exchange_output() {
    BIO_write(SSL_get_rbio(peer.get()), server.output.data(),
              static_cast<int>(server.output.size()));
    server.output.clear();
    server.input.resize(BIO_ctrl_pending(SSL_get_wbio(peer.get())));
    BIO_read(SSL_get_wbio(peer.get()), server.input.data(), static_cast<int>(server.input.size()));
    server.session.set_input(server.input);
  }

  std::string read_from_peer() {
    std::string plaintext;
    std::array<char, 5000> block{};
    for (size_t size = 0; SSL_read_ex(peer.get(), block.data(), block.size(), &size) == 1;) {
      plaintext.append(block.data(), size);
    }
    return plaintext;
  }

  SslPointer peer{SSL_new(context.get())};
};

TEST_F(TlsInteroperabilityTest, OpenSslExchangesPaddedRecordsAcrossKeyUpdates) {
  ASSERT_EQ(SSL_set_block_padding(peer.get(), 512), 1);
  for (int size = 1; size < 200'000; size = (size * 2) + 1) {
    const std::string plaintext = fmt::format("{:x>{}}", size % 10, size) + '\0';
    ASSERT_EQ(SSL_key_update(peer.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    ASSERT_EQ(SSL_write(peer.get(), plaintext.data(), size + 1), size + 1);
    server.session.encrypt("head");
    server.session.encrypt(plaintext);
    server.session.flush();
    exchange_output();
    EXPECT_EQ(decrypt_input(server), plaintext);
    EXPECT_EQ(read_from_peer(), "head" + plaintext);
  }
}

TEST_F(TlsInteroperabilityTest, CloseNotificationEndsTheStream) {
  SSL_shutdown(peer.get());
  exchange_output();
  std::array<char, 100> block{};
  EXPECT_EQ(server.session.decrypt(block).error().message, "closed by the peer");
}

TEST_F(TlsInteroperabilityTest, OpenSslReceivesCloseNotification) {
  server.session.write_closing_alert();
  exchange_output();
  EXPECT_EQ(read_from_peer(), "");
  EXPECT_EQ(SSL_get_error(peer.get(), 0), SSL_ERROR_ZERO_RETURN);
}

TEST_F(TlsInteroperabilityTest, OpenSslReceivesTheAlertForAModifiedRecord) {
  ASSERT_EQ(SSL_write(peer.get(), "text", 4), 4);
  exchange_output();
  server.input.back() ^= 1;
  std::array<char, 100> block{};
  ASSERT_FALSE(server.session.decrypt(block));
  server.session.write_closing_alert();
  exchange_output();
  EXPECT_EQ(read_from_peer(), "");
  EXPECT_EQ(ERR_GET_REASON(ERR_get_error()), SSL_R_SSLV3_ALERT_BAD_RECORD_MAC);
}

class TlsFragmentLengthTest : public TlsInteroperabilityTest {
  void configure_peer() override {
    SSL_set_tlsext_max_fragment_length(peer.get(), TLSEXT_max_fragment_length_512);
  }
};

TEST_F(TlsFragmentLengthTest, RecordsRespectTheNegotiatedLimit) {
  const std::string expected(5000, 'x');
  server.session.encrypt(expected);
  server.session.flush();
  exchange_output();
  EXPECT_EQ(read_from_peer(), expected);
}

TEST(AesGcmTest, BothImplementationsAgreeAndRejectAModifiedTag) {
  const AesGcm::Key key{1, 2, 3};
  const AesGcm::Nonce nonce{4, 5, 6};
  const std::array ciphers{AesGcm::create(key), AesGcm::create_portable(key)};
  for (size_t size = 1; size < 20'000; size += 1 + (size / 8)) {
    const std::string plaintext = fmt::format("{:x>{}}", size % 10, size);
    for (size_t index = 0; index < ciphers.size(); ++index) {
      std::string ciphertext = plaintext + std::string(AesGcm::kTagSize, '\0');
      ciphers.at(index)->encrypt(nonce, "header", ciphertext);
      std::string output(size, '\0');
      AesGcm& other = *ciphers.at(1 - index);
      ASSERT_TRUE(other.decrypt(nonce, "header", ciphertext, output.data())) << size;
      ASSERT_EQ(output, plaintext);
      ciphertext.back() ^= 1;
      ASSERT_FALSE(other.decrypt(nonce, "header", ciphertext, output.data())) << size;
    }
  }
}

}  // namespace
}  // namespace capfs
