#pragma once

// The cluster's certificate authority, and the credentials that it issues. All text is PEM.

#include <filesystem>
#include <string>

#include "rpc/transport.h"

namespace capfs {

struct CertificateAuthority {
  std::string certificate;
  std::string private_key;
};

// What one process needs to authenticate itself and its peers.
struct Credentials {
  std::string authority_certificate;
  std::string certificate;
  std::string private_key;
  PeerIdentity identity;         // As stated in `certificate`.
  std::filesystem::path file{};  // Set by read_credentials().
};

// Also that of the authority, whose expiry ends every certificate.
inline constexpr Duration kDefaultCertificateValidity = 20 * 366 * 24h;

// Certificates are valid from one year before their creation, so that a clock step does not
// partition the cluster.
Result<CertificateAuthority> create_certificate_authority(const std::string& cluster_id);

// Creates a key, and a certificate with the role, name and scope of `identity`. The name has 1 to
// 64 letters, digits, '.', '_' and '-'. The serial number is the present time, but at least one
// more than `identity.serial`.
Result<Credentials> issue_credentials(const CertificateAuthority& authority,
                                      const PeerIdentity& identity,
                                      Duration validity = kDefaultCertificateValidity);
inline Result<Credentials> issue_credentials(const CertificateAuthority& authority, Role role,
                                             const std::string& name) {
  return issue_credentials(authority, {.role = role, .name = name});
}

// Each is one file that only its owner can read: the private key, the certificate and, for
// credentials, the authority's certificate. Reading checks that the parts belong together,
// and warns if another user can read the file.
Result<void> write_certificate_authority(const std::filesystem::path& path,
                                         const CertificateAuthority& authority);
Result<CertificateAuthority> read_certificate_authority(const std::filesystem::path& path);
Result<void> write_credentials(const std::filesystem::path& path, const Credentials& credentials);
Result<Credentials> read_credentials(const std::filesystem::path& path);

}  // namespace capfs
