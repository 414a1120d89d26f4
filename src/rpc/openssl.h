#pragma once

// OpenSSL helpers that are private to the rpc layer.

#include <openssl/evp.h>
#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <string_view>

#include "rpc/transport.h"

namespace capfs {

template <auto kFree>
struct OpenSslDeleter {
  void operator()(auto* object) const { kFree(object); }
};

using BioPointer = std::unique_ptr<BIO, OpenSslDeleter<BIO_free>>;
using CertificatePointer = std::unique_ptr<X509, OpenSslDeleter<X509_free>>;
using KeyPointer = std::unique_ptr<EVP_PKEY, OpenSslDeleter<EVP_PKEY_free>>;
using SslContextPointer = std::unique_ptr<SSL_CTX, OpenSslDeleter<SSL_CTX_free>>;
using SslPointer = std::unique_ptr<SSL, OpenSslDeleter<SSL_free>>;

// Returns the oldest reason in the calling thread's OpenSSL error queue, and clears the queue.
std::string take_openssl_error();
tl::unexpected<Error> make_openssl_error(std::string_view operation);

// Returns the certificate at `index` among those in `pem`.
Result<CertificatePointer> parse_certificate(std::string_view pem, size_t index = 0);
Result<KeyPointer> parse_private_key(std::string_view pem);

// The role is the subject's organizational unit, and the name is its common name. The description
// has the restrictions.
Result<PeerIdentity> get_certificate_identity(const X509& certificate);
// Returns the subject's description: "ro" or "rw", ",root-squash" if set, ":" and the subtree.
std::string encode_scope(const AccessScope& scope);

}  // namespace capfs
