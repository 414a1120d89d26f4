#include "rpc/tls_library.h"

#include <openssl/core_dispatch.h>
#include <openssl/provider.h>

#include <array>
#include <vector>

#include "base/check.h"
#include "rpc/openssl.h"

namespace capfs {
namespace {

constexpr const char* kProviderName = "capfs";

bool is_needed_algorithm(int operation_id, const OSSL_ALGORITHM& algorithm) {
  const std::string_view names = algorithm.algorithm_names;
  const std::string_view name = names.substr(0, names.find(':'));
  if (operation_id == OSSL_OP_KEYMGMT) return name == "EC" || name == "X25519" || name == "HMAC";
  return name == "EC" &&
         std::string_view(algorithm.property_definition).find("SubjectPublicKeyInfo") !=
             std::string_view::npos;
}

// Offers the default provider's own implementations.
class FilteredProvider {
 public:
  // Never destroyed, because OpenSSL keeps pointers into it.
  static const FilteredProvider& get_instance() {
    static const auto* const kInstance = new FilteredProvider();
    return *kInstance;
  }

  static int initialize_provider(const OSSL_CORE_HANDLE* /*core*/,
                                 const OSSL_DISPATCH* /*core_functions*/,
                                 const OSSL_DISPATCH** functions, void** context) {
    static const auto kFunctions = std::to_array<OSSL_DISPATCH>(
        {{OSSL_FUNC_PROVIDER_QUERY_OPERATION, reinterpret_cast<void (*)()>(query_operation)},
         {OSSL_FUNC_PROVIDER_GET_CAPABILITIES, reinterpret_cast<void (*)()>(get_capabilities)},
         {}});
    *functions = kFunctions.data();
    *context = OSSL_PROVIDER_get0_provider_ctx(get_instance().default_provider_);
    return 1;
  }

 private:
  static const OSSL_ALGORITHM* query_operation(void* /*context*/, int operation_id, int* no_cache) {
    const FilteredProvider& provider = get_instance();
    *no_cache = 0;
    if (operation_id == OSSL_OP_KEYMGMT) return provider.key_managers_.data();
    if (operation_id == OSSL_OP_DECODER) return provider.decoders_.data();
    return OSSL_PROVIDER_query_operation(provider.default_provider_, operation_id, no_cache);
  }

  static int get_capabilities(void* /*context*/, const char* capability, OSSL_CALLBACK* callback,
                              void* argument) {
    return OSSL_PROVIDER_get_capabilities(get_instance().default_provider_, capability, callback,
                                          argument);
  }

  // The list ends with an empty entry.
  std::vector<OSSL_ALGORITHM> list_needed_algorithms(int operation_id) const {
    CAPFS_CHECK(default_provider_ != nullptr, "OSSL_PROVIDER_load: {}", take_openssl_error());
    std::vector<OSSL_ALGORITHM> algorithms;
    int no_cache = 0;
    for (const OSSL_ALGORITHM* algorithm =
             OSSL_PROVIDER_query_operation(default_provider_, operation_id, &no_cache);
         algorithm->algorithm_names != nullptr; ++algorithm) {
      if (is_needed_algorithm(operation_id, *algorithm)) algorithms.push_back(*algorithm);
    }
    algorithms.emplace_back();
    return algorithms;
  }

  OSSL_PROVIDER* default_provider_ = OSSL_PROVIDER_load(OSSL_LIB_CTX_new(), "default");
  std::vector<OSSL_ALGORITHM> key_managers_ = list_needed_algorithms(OSSL_OP_KEYMGMT);
  std::vector<OSSL_ALGORITHM> decoders_ = list_needed_algorithms(OSSL_OP_DECODER);
};

}  // namespace

OSSL_LIB_CTX* get_tls_library() {
  if (OPENSSL_version_major() != 3 || OPENSSL_version_minor() != 0) return nullptr;
  static OSSL_LIB_CTX* const kLibrary = [] {
    FilteredProvider::get_instance();  // Outside the locks that OpenSSL holds for a provider's
                                       // start.
    OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
    CAPFS_CHECK(library != nullptr &&
                    OSSL_PROVIDER_add_builtin(library, kProviderName,
                                              FilteredProvider::initialize_provider) == 1 &&
                    OSSL_PROVIDER_load(library, kProviderName) != nullptr,
                "cannot create an OpenSSL library context: {}", take_openssl_error());
    return library;
  }();
  return kLibrary;
}

}  // namespace capfs
