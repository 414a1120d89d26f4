#include "rpc/aes_gcm.h"

#include <openssl/crypto.h>

#ifdef __x86_64__
// Omits old macros whose names collide with those of OpenSSL.
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
#endif

#include "base/check.h"
#include "rpc/openssl.h"

namespace capfs {
namespace {

const uint8_t* get_bytes(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

class OpenSslAesGcm final : public AesGcm {
 public:
  explicit OpenSslAesGcm(const Key& key) {
    check_status(
        EVP_CipherInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, key.data(), nullptr, 1));
  }

  void encrypt(const Nonce& nonce, std::string_view associated_data,
               std::span<char> message) override {
    const size_t size = message.size() - kTagSize;
    start_message(nonce, associated_data, /*is_encryption=*/true);
    process_bytes({message.data(), size}, message.data());
    check_status(finish_message());
    check_status(
        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, &message[size]));
  }

  bool decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input,
               char* output) override {
    const std::string_view ciphertext = input.substr(0, input.size() - kTagSize);
    start_message(nonce, associated_data, /*is_encryption=*/false);
    process_bytes(ciphertext, output);
    check_status(EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize,
                                     const_cast<char*>(&input[ciphertext.size()])));
    return finish_message() == 1;
  }

 private:
  static void check_status(int status) {
    CAPFS_CHECK(status == 1, "AES-GCM: {}", take_openssl_error());
  }

  void start_message(const Nonce& nonce, std::string_view associated_data, bool is_encryption) {
    check_status(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, nullptr, nonce.data(),
                                   is_encryption ? 1 : 0));
    process_bytes(associated_data, /*output=*/nullptr);
  }

  void process_bytes(std::string_view input, char* output) {
    int size = 0;
    check_status(EVP_CipherUpdate(context_.get(), reinterpret_cast<uint8_t*>(output), &size,
                                  get_bytes(input), static_cast<int>(input.size())));
  }

  int finish_message() {
    uint8_t unused_output = 0;
    int size = 0;
    return EVP_CipherFinal_ex(context_.get(), &unused_output, &size);
  }

  std::unique_ptr<EVP_CIPHER_CTX, OpenSslDeleter<EVP_CIPHER_CTX_free>> context_{
      EVP_CIPHER_CTX_new()};
};

#ifdef __x86_64__

// Version 1.3 of the library selects its code by CPUID alone. It would execute an illegal
// instruction where the kernel has disabled AVX, as with `noxsave` or `gather_data_sampling=force`.
bool can_run_library() {
  const auto has_features = [](uint64_t mask) { return (imb_get_feature_flags() & mask) == mask; };
  return has_features(IMB_CPUFLAGS_SSE) &&
         (!has_features(IMB_FEATURE_AVX) || __builtin_cpu_supports("avx")) &&
         (!has_features(IMB_FEATURE_AVX512F) || __builtin_cpu_supports("avx512f"));
}

// Returns null if the library cannot run on this machine. All threads share the manager, because
// the GCM calls only read its function pointers.
const IMB_MGR* get_library_manager() {
  static const IMB_MGR* const kManager = []() -> IMB_MGR* {
    if (!can_run_library()) return nullptr;
    IMB_MGR* manager = alloc_mb_mgr(/*flags=*/0);
    CAPFS_CHECK(manager != nullptr, "alloc_mb_mgr returned null");
    init_mb_mgr_auto(manager, /*arch=*/nullptr);
    CAPFS_CHECK(imb_get_errno(manager) == 0, "init_mb_mgr_auto: error={}", imb_get_errno(manager));
    return manager;
  }();
  return kManager;
}

class IntelAesGcm final : public AesGcm {
 public:
  IntelAesGcm(const IMB_MGR& manager, const Key& key) : manager_(&manager) {
    IMB_AES128_GCM_PRE(manager_, key.data(), &key_data_);
  }
  IntelAesGcm(const IntelAesGcm&) = delete;
  IntelAesGcm& operator=(const IntelAesGcm&) = delete;
  ~IntelAesGcm() override { OPENSSL_cleanse(&key_data_, sizeof(key_data_)); }

  void encrypt(const Nonce& nonce, std::string_view associated_data,
               std::span<char> message) override {
    const size_t size = message.size() - kTagSize;
    auto* bytes = reinterpret_cast<uint8_t*>(message.data());
    gcm_context_data context{};
    IMB_AES128_GCM_ENC(manager_, &key_data_, &context, bytes, bytes, size, nonce.data(),
                       get_bytes(associated_data), associated_data.size(), bytes + size, kTagSize);
  }

  bool decrypt(const Nonce& nonce, std::string_view associated_data, std::string_view input,
               char* output) override {
    const size_t size = input.size() - kTagSize;
    gcm_context_data context{};
    // The library reports a refused parameter only by leaving the tag unchanged, so it starts as a
    // mismatch.
    std::array<uint8_t, kTagSize> tag{static_cast<uint8_t>(~input[size])};
    IMB_AES128_GCM_DEC(manager_, &key_data_, &context, reinterpret_cast<uint8_t*>(output),
                       get_bytes(input), size, nonce.data(), get_bytes(associated_data),
                       associated_data.size(), tag.data(), tag.size());
    return CRYPTO_memcmp(tag.data(), &input[size], tag.size()) == 0;
  }

 private:
  alignas(64) gcm_key_data key_data_{};
  const IMB_MGR* manager_;
};

#endif

}  // namespace

std::unique_ptr<AesGcm> AesGcm::create(const Key& key) {
#ifdef __x86_64__
  if (const IMB_MGR* manager = get_library_manager()) {
    return std::make_unique<IntelAesGcm>(*manager, key);
  }
#endif
  return create_portable(key);
}

std::unique_ptr<AesGcm> AesGcm::create_portable(const Key& key) {
  return std::make_unique<OpenSslAesGcm>(key);
}

}  // namespace capfs
