// The rules of RFC 8446 for records that RecordWriter never produces.

#include "rpc/tls_records.h"

#include <gmock/gmock.h>

#include "support/result_assertions.h"

namespace capfs {
namespace {

using namespace std::string_literals;

constexpr size_t kMaxContentSize = 16384;
constexpr TrafficSecret kSecret{1, 2, 3};

class TlsRecordsTest : public testing::Test {
 protected:
  // `inner_plaintext` is the content, the type and the padding.
  void append_record(const std::string& inner_plaintext) {
    std::string body = inner_plaintext + std::string(AesGcm::kTagSize, '\0');
    const std::string header =
        "\x17\x03\x03"s + static_cast<char>(body.size() >> 8) + static_cast<char>(body.size());
    peer_key.get_cipher().encrypt(peer_key.take_nonce(), header, body);
    ciphertext += header + body;
  }

  Result<std::string> decrypt_records() {
    std::string plaintext;
    for (std::string_view input = ciphertext; !input.empty();) {
      CAPFS_ASSIGN_OR_RETURN(const size_t size, reader.decrypt(input, block));
      plaintext.append(block.data(), size);
    }
    return plaintext;
  }

  TrafficKey peer_key{kSecret};
  std::string ciphertext;
  std::string output;
  std::vector<char> block = std::vector<char>(2 * kMaxContentSize);
  RecordWriter writer{TrafficSecret{4}, &output, /*records_per_key=*/100, kMaxContentSize};
  RecordReader reader{kSecret, writer};
};

TEST_F(TlsRecordsTest, KeyUpdateMaySpanRecords) {
  for (const char byte : "\x18\x00\x00\x01\x01"s) append_record(byte + "\x16"s);
  peer_key.update_key();
  append_record("text\x17");
  EXPECT_EQ(decrypt_records(), "text");
}

TEST_F(TlsRecordsTest, EmptyAndFullyPaddedRecordsAreAccepted) {
  append_record("\x17");
  append_record("x\x17" + std::string(kMaxContentSize - 1, '\0'));
  EXPECT_EQ(decrypt_records(), "x");
  EXPECT_EQ(reader.get_closing_alert(), AlertType::kCloseNotify);
}

TEST_F(TlsRecordsTest, UnauthenticatedPlaintextDoesNotStayInTheBuffer) {
  append_record("text\x17");
  ciphertext.back() ^= 1;
  EXPECT_ERROR(decrypt_records(), ErrorCode::kUnavailable);
  EXPECT_THAT(block, testing::Each('\0'));
  EXPECT_EQ(reader.get_closing_alert(), AlertType::kBadRecordMac);
}

struct InvalidRecords {
  std::string name;
  std::vector<std::string> inner_plaintexts;
  std::optional<AlertType> expected_alert = AlertType::kUnexpectedMessage;
};

void PrintTo(const InvalidRecords& records, std::ostream* stream) { *stream << records.name; }

class InvalidRecordsTest : public TlsRecordsTest,
                           public testing::WithParamInterface<InvalidRecords> {};

TEST_P(InvalidRecordsTest, EndsTheStreamWithItsAlert) {
  for (const std::string& plaintext : GetParam().inner_plaintexts) append_record(plaintext);
  EXPECT_ERROR(decrypt_records(), ErrorCode::kUnavailable);
  EXPECT_EQ(reader.get_closing_alert(), GetParam().expected_alert);
}

INSTANTIATE_TEST_SUITE_P(
    Rfc8446, InvalidRecordsTest,
    testing::ValuesIn(std::vector<InvalidRecords>{
        {"OnlyPadding", {"\0\0\0"s}},
        {"ProtectedChangeCipherSpec", {"\x01\x14"}},
        {"EmptyHandshake", {"\x16"}},
        {"EmptyAlert", {"\x15"}},
        {"DataWithinKeyUpdate", {"\x18\x16", "text\x17"}},
        {"BytesAfterKeyUpdate", {"\x18\x00\x00\x01\x00\x18\x16"s}},
        {"InvalidUpdateRequest", {"\x18\x00\x00\x01\x02\x16"s}, AlertType::kIllegalParameter},
        {"FragmentedAlert", {"\x02\x15"}, AlertType::kDecodeError},
        {"ExcessPadding",
         {"x\x17" + std::string(kMaxContentSize, '\0')},
         AlertType::kRecordOverflow},
        {"ErrorAlertFromPeer", {"\x02\x14\x15"}, std::nullopt}}));

}  // namespace
}  // namespace capfs
