#include "rpc/tls_session.h"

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
  for (int index = 0; index < 100; ++index) ASSERT_OK(client.session.encrypt("0123456789"));
  ASSERT_OK(client.session.flush());
  EXPECT_EQ(client.output.size(), 1000 + kRecordOverhead);
}

TEST_F(TlsSessionTest, KeyUpdatePrecedesTheFirstRecordAboveTheLimit) {
  std::vector<size_t> output_sizes;
  for (int index = 0; index < 3; ++index) {
    ASSERT_OK(client.session.encrypt("x"));
    ASSERT_OK(client.session.flush());
    output_sizes.push_back(std::exchange(client.output, {}).size());
  }
  EXPECT_EQ(output_sizes[1], output_sizes[0]);
  EXPECT_GT(output_sizes[2], output_sizes[1]);
}

TEST_F(TlsSessionTest, StreamSurvivesKeyUpdatesInBothDirections) {
  for (size_t size = 1; size < 200'000; size = (size * 2) + 1) {
    const std::string plaintext = fmt::format("{:x>{}}", size % 10, size);
    for (Side* side : {&client, &server}) {
      ASSERT_OK(side->session.encrypt("head"));
      ASSERT_OK(side->session.encrypt(plaintext));
      ASSERT_OK(side->session.flush());
    }
    transfer_output(client, server);
    transfer_output(server, client);
    EXPECT_EQ(decrypt_input(server), "head" + plaintext);
    EXPECT_EQ(decrypt_input(client), "head" + plaintext);
  }
}

TEST_F(TlsSessionTest, ModifiedCiphertextIsRejected) {
  ASSERT_OK(client.session.encrypt("plaintext"));
  ASSERT_OK(client.session.flush());
  client.output[10] ^= 1;
  transfer_output(client, server);
  std::array<char, 100> block{};
  EXPECT_FALSE(server.session.decrypt(block));
}

}  // namespace
}  // namespace capfs
