#pragma once

#include <filesystem>

#include "cli/command_line.h"
#include "rpc/certificates.h"

namespace capfs {

// certificate issue, certificate renew, certificate revoke, certificate list
void add_certificate_commands(Command parent);

// Writes credentials/NAME.pem beside `cluster_file`, with the key in the authority.pem there. Fails
// with kAlreadyExists if that name has a file.
Result<Credentials> issue_certificate_file(const std::filesystem::path& cluster_file,
                                           const PeerIdentity& identity,
                                           Duration validity = kDefaultCertificateValidity);

}  // namespace capfs
