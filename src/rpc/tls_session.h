#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "rpc/certificates.h"
#include "rpc/openssl.h"
#include "rpc/tls_records.h"

namespace capfs {

// The application protocol (ALPN) that both sides must name in the handshake.
inline constexpr std::string_view kProtocolName = "capfs/6";

// A second name that servers and administrators offer. It is never selected: a listener finds it in
// the bytes of the ClientHello, and uses its reserved capacity for the handshake.
inline constexpr std::string_view kReservedCapacityName = "capfs-reserved";

// Returns a context for both sides: TLS 1.3 only, and a peer certificate that the authority of
// `credentials` issued.
Result<SslContextPointer> create_tls_context(const Credentials& credentials);

enum class TlsSide : uint8_t { kClient, kServer };

// The TLS state of one connection, without I/O: ciphertext comes from and goes to memory, so that
// one system call can move many records. OpenSSL makes the handshake, and the record layer of
// tls_records.h continues with its secrets. Not thread-safe. Every error is final.
class TlsSession {
 public:
  // RFC 8446 section 5.5 allows 2^24.5 records for each AES-GCM key.
  static constexpr uint64_t kRecordsPerKey = uint64_t{1} << 22;

  // Appends all ciphertext to `*output`, which must outlive the session.
  TlsSession(SSL_CTX& context, TlsSide side, std::string* output,
             uint64_t records_per_key = kRecordsPerKey);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // `ciphertext` must stay valid until continue_handshake() or decrypt() has asked for more.
  void set_input(std::string_view ciphertext);
  // Returns the part that is not consumed yet.
  std::string_view get_input() const { return input_; }

  // Offers kReservedCapacityName. Call it before the handshake.
  void request_reserved_capacity();

  // Returns false if it needs more input. Appends its records to `output`, if set, and then touches
  // nothing outside this object.
  Result<bool> continue_handshake(std::string* output = nullptr);

  // The remaining methods require a complete handshake.
  const PeerIdentity& get_peer() const { return peer_; }

  // Returns the number of bytes stored in `plaintext`, which is 0 if it needs more input. May
  // overwrite the rest of `plaintext`.
  Result<size_t> decrypt(std::span<char> plaintext) { return reader_->decrypt(input_, plaintext); }

  // Packs consecutive calls into full records. flush() encrypts the remainder.
  void encrypt(std::string_view plaintext) { writer_->encrypt(plaintext); }
  void flush() { writer_->flush(); }
  // Replaces the constructor's `output`. These three methods may run concurrently with decrypt().
  void set_output(std::string* output) { writer_->set_output(output); }

  // Appends the last record: close_notify, or the alert for the error of decrypt().
  void write_closing_alert();

 private:
  friend Result<SslContextPointer> create_tls_context(const Credentials& credentials);

  static BIO* create_bio(TlsSession* session);
  // OpenSSL reveals the traffic secrets only as lines of its key log.
  static void record_secret(const SSL* ssl, const char* line);
  void start_record_layer();
  Result<void> check_needs_input(int status) const;

  SslPointer ssl_;  // Null after the handshake.
  std::string_view input_;
  std::string* output_;
  std::string* handshake_output_ = nullptr;
  uint64_t records_per_key_;
  std::optional<TrafficSecret> client_secret_;
  std::optional<TrafficSecret> server_secret_;
  std::unique_ptr<RecordWriter> writer_;
  std::unique_ptr<RecordReader> reader_;
  PeerIdentity peer_;
};

}  // namespace capfs
