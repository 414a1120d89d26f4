#pragma once

#include <openssl/types.h>

namespace capfs {

// Returns the process's OpenSSL library context for handshakes: the default provider, less the key
// types and key encodings that no capfs certificate or key exchange uses. For each certificate that
// it receives, OpenSSL 3.0 searches all of those under locks that every thread shares. See
// journal/tls-transport.md. With any other version, returns null, which selects the default
// context.
OSSL_LIB_CTX* get_tls_library();

}  // namespace capfs
