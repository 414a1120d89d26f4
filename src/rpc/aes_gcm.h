#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace capfs {

// AES-128-GCM with one key. Not thread-safe.
class AesGcm {
 public:
  static constexpr size_t kTagSize = 16;
  using Key = std::array<uint8_t, 16>;
  using Nonce = std::array<uint8_t, 12>;

  // Uses the Intel multi-buffer crypto library where the processor supports it: unlike OpenSSL 3.0,
  // it has code for the VAES instructions. See journal/tls-transport.md.
  static std::unique_ptr<AesGcm> create(const Key& key);
  // Uses OpenSSL.
  static std::unique_ptr<AesGcm> create_portable(const Key& key);
  virtual ~AesGcm() = default;

  // Encrypts `message` in place, except for its last kTagSize bytes, which receive the tag.
  virtual void encrypt(const Nonce& nonce, std::string_view associated_data,
                       std::span<char> message) = 0;
  // `input` is a ciphertext and its tag. Stores the plaintext at `output`, and returns false if it
  // is not authentic; it must then not be used.
  [[nodiscard]] virtual bool decrypt(const Nonce& nonce, std::string_view associated_data,
                                     std::string_view input, char* output) = 0;
};

}  // namespace capfs
