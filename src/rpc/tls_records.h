#pragma once

// The TLS 1.3 record layer after the handshake (RFC 8446, sections 4.6.3, 5 and 7), for
// TLS_AES_128_GCM_SHA256. Unlike OpenSSL's, it can use a faster cipher, and it decrypts directly
// into the caller's buffer. Not thread-safe. Every error is final.

#include <atomic>
#include <optional>
#include <string>

#include "base/result.h"
#include "rpc/aes_gcm.h"

namespace capfs {

using TrafficSecret = std::array<uint8_t, 32>;

enum class RecordType : uint8_t { kAlert = 21, kHandshake = 22, kApplicationData = 23 };

enum class AlertType : uint8_t {
  kCloseNotify = 0,
  kUnexpectedMessage = 10,
  kBadRecordMac = 20,
  kRecordOverflow = 22,
  kIllegalParameter = 47,
  kDecodeError = 50,
};

// The key and the sequence number of one direction.
class TrafficKey {
 public:
  explicit TrafficKey(const TrafficSecret& secret) : secret_(secret) { derive_key(); }
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;
  ~TrafficKey();

  // Moves to the next generation of the secret.
  void update_key();
  // Returns the nonce of the next record, and counts that record.
  AesGcm::Nonce take_nonce();
  AesGcm& get_cipher() { return *cipher_; }
  uint64_t get_record_count() const { return record_count_; }

 private:
  void derive_key();

  TrafficSecret secret_;
  AesGcm::Nonce initial_nonce_{};
  std::unique_ptr<AesGcm> cipher_;
  uint64_t record_count_ = 0;
};

class RecordWriter {
 public:
  // Appends all records to `*output`, which must outlive the writer.
  RecordWriter(const TrafficSecret& secret, std::string* output, uint64_t records_per_key,
               size_t max_content_size)
      : key_(secret),
        output_(output),
        records_per_key_(records_per_key),
        max_content_size_(max_content_size) {}

  // Packs consecutive calls into full records. flush() encrypts the remainder.
  void encrypt(std::string_view plaintext);
  void flush();
  // No record may follow.
  void write_alert(AlertType type);
  void set_output(std::string* output) { output_ = output; }
  // Makes a key update precede the next record. Thread-safe.
  void request_key_update() { is_key_update_requested_ = true; }

 private:
  void write_data_record(std::string_view head, std::string_view tail);
  void write_record(RecordType type, std::string_view head, std::string_view tail);

  TrafficKey key_;
  std::string* output_;
  uint64_t records_per_key_;
  size_t max_content_size_;
  std::atomic<bool> is_key_update_requested_ = false;
  std::string partial_record_;
};

class RecordReader {
 public:
  // `writer` answers the peer's requests for a key update, and must outlive the reader.
  RecordReader(const TrafficSecret& secret, RecordWriter& writer) : key_(secret), writer_(writer) {}

  // Consumes a prefix of `input`, and returns the number of bytes stored in `plaintext`. That is 0
  // only if all input is consumed. May overwrite the rest of `plaintext`.
  Result<size_t> decrypt(std::string_view& input, std::span<char> plaintext);
  // Returns the alert that must precede the end of the connection: the cause of an error of
  // decrypt(), and otherwise kCloseNotify. There is none after an error alert from the peer.
  std::optional<AlertType> get_closing_alert() const { return closing_alert_; }

 private:
  // Records `alert` as the closing alert, and returns the error.
  tl::unexpected<Error> reject_record(AlertType alert, std::string message);
  // Returns the size of the record that starts with `bytes`, or of a header if `bytes` has less.
  Result<size_t> parse_record_size(std::string_view bytes);
  // Returns an empty view if the record is incomplete.
  Result<std::string_view> take_record(std::string_view& input);
  // Returns the size of the application data at `output`, which is 0 for other records.
  Result<size_t> decrypt_record(std::string_view record, char* output);
  Result<void> handle_key_update(std::string_view fragment);
  tl::unexpected<Error> handle_alert(std::string_view content);

  TrafficKey key_;
  RecordWriter& writer_;
  // Both are empty, and hold no memory, between frames.
  std::string partial_record_;
  std::string buffered_plaintext_;
  size_t buffered_offset_ = 0;
  // A handshake message may span records.
  std::string partial_key_update_;
  std::optional<AlertType> closing_alert_ = AlertType::kCloseNotify;
};

}  // namespace capfs
