#pragma once

#include <functional>
#include <thread>

#include "rpc/certificates.h"

namespace capfs {

// Reads `current.file`. Fails unless it has the same authority, role, name and scope.
Result<Credentials> read_renewal(const Credentials& current);

// Starts a thread that reads `credentials.file` once a second, and calls `handle_renewal` with each
// new certificate that has the same authority, role, name and scope. It logs any other content of
// the file, and warns when the certificate in use is about to expire.
std::jthread watch_credentials(Credentials credentials,
                               std::function<void(const Credentials&)> handle_renewal);

}  // namespace capfs
