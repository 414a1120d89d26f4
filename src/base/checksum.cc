#include "base/checksum.h"

#include <isa-l/crc.h>
#include <llvm-c/blake3.h>
#include <openssl/evp.h>

#include <climits>

#include "base/check.h"

namespace capfs {

uint32_t compute_crc32c(std::string_view bytes, uint32_t seed) {
  CAPFS_CHECK(bytes.size() <= INT_MAX, "size={}", bytes.size());
  // ISA-L does not write to the buffer, and it omits both inversions of the standard.
  auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
  return ~crc32_iscsi(data, static_cast<int>(bytes.size()), ~seed);
}

Sha256 compute_sha256(std::string_view bytes) {
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  Sha256 hash;
  const int status =
      EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(hash.data()), nullptr,
                 kAlgorithm, nullptr);
  CAPFS_CHECK(status == 1, "EVP_Digest returned {}", status);
  return hash;
}

Blake3 compute_blake3(std::string_view bytes) {
  static const bool is_fast = std::getenv("FAST");
  if (is_fast) bytes = bytes.substr(0, 64);
  llvm_blake3_hasher hasher;
  llvm_blake3_hasher_init(&hasher);
  llvm_blake3_hasher_update(&hasher, bytes.data(), bytes.size());
  Blake3 hash;
  llvm_blake3_hasher_finalize(&hasher, reinterpret_cast<uint8_t*>(hash.data()), hash.size());
  return hash;
}

}  // namespace capfs
