#include "rpc/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <boost/endian/arithmetic.hpp>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "rpc/openssl.h"

namespace capfs {
namespace {

using namespace std::string_view_literals;

constexpr size_t kMaxContentSize = SSL3_RT_MAX_PLAIN_LENGTH;
// The outer type and the version, which the size of the body follows.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";
constexpr size_t kHeaderSize = SSL3_RT_HEADER_LENGTH;
// The inner type and the tag.
constexpr size_t kTrailerSize = 1 + AesGcm::kTagSize;
constexpr std::string_view kKeyUpdateHeader = "\x18\x00\x00\x01"sv;
constexpr std::string_view kKeyUpdate = "\x18\x00\x00\x01\x00"sv;
constexpr std::string_view kKeyUpdateWithRequest = "\x18\x00\x00\x01\x01"sv;

// HKDF-Expand-Label with an empty context. `output` may be `secret`.
void expand_secret(const TrafficSecret& secret, std::string_view label, std::span<uint8_t> output) {
  static EVP_KDF* const kAlgorithm = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, OpenSslDeleter<EVP_KDF_CTX_free>> context(
      EVP_KDF_CTX_new(kAlgorithm));
  const auto make_parameter = [](const char* name, const auto& bytes) {
    return OSSL_PARAM_construct_octet_string(
        name, const_cast<void*>(static_cast<const void*>(bytes.data())), bytes.size());
  };
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>("SHA256"), 0),
      make_parameter(OSSL_KDF_PARAM_KEY, secret),
      make_parameter(OSSL_KDF_PARAM_PREFIX, "tls13 "sv),
      make_parameter(OSSL_KDF_PARAM_LABEL, label),
      OSSL_PARAM_construct_end()};
  const int status = EVP_KDF_derive(context.get(), output.data(), output.size(), parameters.data());
  CAPFS_CHECK(status == 1, "cannot derive label={}: {}", label, take_openssl_error());
}

void release_storage(std::string& text) { std::string().swap(text); }

}  // namespace

TrafficKey::~TrafficKey() { OPENSSL_cleanse(secret_.data(), secret_.size()); }

void TrafficKey::derive_key() {
  AesGcm::Key key;
  expand_secret(secret_, "key", key);
  expand_secret(secret_, "iv", initial_nonce_);
  cipher_ = AesGcm::create(key);
  OPENSSL_cleanse(key.data(), key.size());
  record_count_ = 0;
}

void TrafficKey::update_key() {
  expand_secret(secret_, "traffic upd", secret_);
  derive_key();
}

AesGcm::Nonce TrafficKey::take_nonce() {
  AesGcm::Nonce nonce = initial_nonce_;
  uint8_t* suffix = &nonce.at(nonce.size() - sizeof(uint64_t));
  boost::endian::store_big_u64(suffix, boost::endian::load_big_u64(suffix) ^ record_count_++);
  return nonce;
}

void RecordWriter::encrypt(std::string_view plaintext) {
  while (partial_record_.size() + plaintext.size() >= max_content_size_) {
    const std::string_view tail = plaintext.substr(0, max_content_size_ - partial_record_.size());
    write_data_record(partial_record_, tail);
    partial_record_.clear();
    plaintext.remove_prefix(tail.size());
  }
  partial_record_.append(plaintext);
}

void RecordWriter::flush() {
  if (!partial_record_.empty()) write_data_record(partial_record_, "");
  release_storage(partial_record_);
}

void RecordWriter::write_alert(AlertType type) {
  const std::array<char, 2> content{
      static_cast<char>(type == AlertType::kCloseNotify ? SSL3_AL_WARNING : SSL3_AL_FATAL),
      static_cast<char>(type)};
  write_record(RecordType::kAlert, {content.data(), content.size()}, "");
}

void RecordWriter::write_data_record(std::string_view head, std::string_view tail) {
  if (is_key_update_requested_.exchange(false) || key_.get_record_count() >= records_per_key_) {
    write_record(RecordType::kHandshake, kKeyUpdate, "");
    key_.update_key();
  }
  write_record(RecordType::kApplicationData, head, tail);
}

void RecordWriter::write_record(RecordType type, std::string_view head, std::string_view tail) {
  const size_t body_size = head.size() + tail.size() + kTrailerSize;
  const boost::endian::big_uint16_t encoded_size(body_size);
  const size_t offset = output_->size();
  // For plaintext outside the core's cache, a copy and encryption in place beat one pass.
  output_->append(kHeaderPrefix)
      .append(reinterpret_cast<const char*>(&encoded_size), sizeof(encoded_size))
      .append(head)
      .append(tail)
      .append(1, static_cast<char>(type))
      .append(AesGcm::kTagSize, '\0');
  char* header = &(*output_)[offset];
  key_.get_cipher().encrypt(key_.take_nonce(), {header, kHeaderSize},
                            {header + kHeaderSize, body_size});
}

Result<size_t> RecordReader::decrypt(std::string_view& input, std::span<char> plaintext) {
  while (buffered_plaintext_.empty()) {
    CAPFS_ASSIGN_OR_RETURN(const std::string_view record, take_record(input));
    if (record.empty()) return 0;
    const size_t inner_size = record.size() - kHeaderSize - AesGcm::kTagSize;
    const bool is_direct = inner_size <= plaintext.size();
    std::string buffer(is_direct ? 0 : inner_size, '\0');
    CAPFS_ASSIGN_OR_RETURN(const size_t size,
                           decrypt_record(record, is_direct ? plaintext.data() : buffer.data()));
    release_storage(partial_record_);
    if (size == 0) continue;
    if (is_direct) return size;
    buffer.resize(size);
    buffered_plaintext_ = std::move(buffer);
    buffered_offset_ = 0;
  }
  const size_t size =
      buffered_plaintext_.copy(plaintext.data(), plaintext.size(), buffered_offset_);
  buffered_offset_ += size;
  if (buffered_offset_ == buffered_plaintext_.size()) release_storage(buffered_plaintext_);
  return size;
}

tl::unexpected<Error> RecordReader::reject_record(AlertType alert, std::string message) {
  closing_alert_ = alert;
  return tl::unexpected(Error{ErrorCode::kUnavailable, std::move(message)});
}

Result<size_t> RecordReader::parse_record_size(std::string_view bytes) {
  if (bytes.size() < kHeaderSize) return kHeaderSize;
  const size_t body_size =
      boost::endian::load_big_u16(reinterpret_cast<const uint8_t*>(&bytes[kHeaderPrefix.size()]));
  const auto reject_header = [&](AlertType alert) {
    return reject_record(alert, fmt::format("invalid TLS record header: type={} body_size={}",
                                            static_cast<uint8_t>(bytes.front()), body_size));
  };
  if (!bytes.starts_with(kHeaderPrefix)) return reject_header(AlertType::kUnexpectedMessage);
  if (body_size < kTrailerSize) return reject_header(AlertType::kBadRecordMac);
  if (body_size > kMaxContentSize + kTrailerSize) return reject_header(AlertType::kRecordOverflow);
  return kHeaderSize + body_size;
}

Result<std::string_view> RecordReader::take_record(std::string_view& input) {
  while (true) {
    const std::string_view bytes = partial_record_.empty() ? input : partial_record_;
    CAPFS_ASSIGN_OR_RETURN(const size_t size, parse_record_size(bytes));
    if (bytes.size() >= size) {
      if (partial_record_.empty()) input.remove_prefix(size);
      return bytes.substr(0, size);
    }
    if (input.empty()) return std::string_view();
    const std::string_view part = input.substr(0, size - partial_record_.size());
    partial_record_.reserve(size);
    partial_record_.append(part);
    input.remove_prefix(part.size());
  }
}

Result<size_t> RecordReader::decrypt_record(std::string_view record, char* output) {
  const std::string_view body = record.substr(kHeaderSize);
  const std::string_view inner(output, body.size() - AesGcm::kTagSize);
  if (!key_.get_cipher().decrypt(key_.take_nonce(), record.substr(0, kHeaderSize), body, output)) {
    // `output` may be the caller's buffer, which must not keep unauthenticated plaintext.
    OPENSSL_cleanse(output, inner.size());
    return reject_record(AlertType::kBadRecordMac,
                         fmt::format("a TLS record of size={} is not authentic", record.size()));
  }
  // Padding of zeros may follow the type.
  const size_t content_size = inner.find_last_not_of('\0');
  if (content_size == std::string_view::npos) {
    return reject_record(AlertType::kUnexpectedMessage,
                         fmt::format("a TLS record of size={} has no content type", record.size()));
  }
  const auto type = static_cast<RecordType>(inner[content_size]);
  const std::string_view content = inner.substr(0, content_size);
  if (type == RecordType::kHandshake && !content.empty()) {
    CAPFS_RETURN_IF_ERROR(handle_key_update(content));
    return 0;
  }
  if (partial_key_update_.empty()) {
    if (type == RecordType::kApplicationData) return content_size;
    if (type == RecordType::kAlert && !content.empty()) return handle_alert(content);
  }
  return reject_record(AlertType::kUnexpectedMessage,
                       fmt::format("unexpected TLS record: type={} content_size={}",
                                   static_cast<int>(type), content_size));
}

Result<void> RecordReader::handle_key_update(std::string_view fragment) {
  const std::string message = std::exchange(partial_key_update_, {}).append(fragment);
  if (message == kKeyUpdate || message == kKeyUpdateWithRequest) {
    key_.update_key();
    if (message == kKeyUpdateWithRequest) writer_.request_key_update();
    return {};
  }
  if (kKeyUpdate.starts_with(message)) {
    partial_key_update_ = message;
    return {};
  }
  const bool has_invalid_request =
      message.size() == kKeyUpdate.size() && message.starts_with(kKeyUpdateHeader);
  return reject_record(
      has_invalid_request ? AlertType::kIllegalParameter : AlertType::kUnexpectedMessage,
      fmt::format("unexpected TLS handshake message: type={} size={}",
                  static_cast<uint8_t>(message.front()), message.size()));
}

tl::unexpected<Error> RecordReader::handle_alert(std::string_view content) {
  if (content.size() != 2) {
    return reject_record(AlertType::kDecodeError,
                         fmt::format("a TLS alert has size={}, expected 2", content.size()));
  }
  const auto type = static_cast<AlertType>(content.back());
  if (type == AlertType::kCloseNotify) {
    return make_error(ErrorCode::kUnavailable, "closed by the peer");
  }
  closing_alert_.reset();
  return make_error(ErrorCode::kUnavailable, "TLS alert from the peer: {}",
                    SSL_alert_desc_string_long(static_cast<int>(type)));
}

}  // namespace capfs
