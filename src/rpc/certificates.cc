#include "rpc/certificates.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <initializer_list>

#include "base/check.h"
#include "base/text.h"
#include "base/whole_file.h"
#include "rpc/openssl.h"

namespace capfs {
namespace {

constexpr int kBackdatingDays = 366;
constexpr mode_t kKeyFileMode = 0600;

struct Field {
  int id;
  std::string value;
};

struct KeyPair {
  CertificatePointer certificate;
  KeyPointer key;
};

std::string get_memory_content(BIO& output, int write_status) {
  CAPFS_CHECK(write_status == 1, "PEM encoding failed: {}", take_openssl_error());
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(&output, &data));
  return {data, size};
}

std::string format_certificate(const X509& certificate) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  return get_memory_content(*output, PEM_write_bio_X509(output.get(), &certificate));
}

std::string format_private_key(const EVP_PKEY& key) {
  const BioPointer output(BIO_new(BIO_s_mem()));
  return get_memory_content(
      *output, PEM_write_bio_PrivateKey(output.get(), &key, nullptr, nullptr, 0, nullptr, nullptr));
}

bool add_subject(X509* certificate, std::initializer_list<Field> fields) {
  return std::ranges::all_of(fields, [&](const Field& field) {
    return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), field.id, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(field.value.c_str()),
                                      -1, -1, 0) == 1;
  });
}

bool add_extensions(X509* certificate, X509* issuer, std::initializer_list<Field> fields) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(fields, [&](const Field& field) {
    const std::unique_ptr<X509_EXTENSION, OpenSslDeleter<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, field.id, field.value.c_str()));
    return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
  });
}

// The certificate is self-signed if `issuer` is null.
Result<KeyPair> create_key_pair(const KeyPair* issuer, uint64_t previous_serial, Duration validity,
                                std::initializer_list<Field> subject,
                                std::initializer_list<Field> extensions) {
  KeyPair pair{CertificatePointer(X509_new()),
               KeyPointer(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  if (issuer == nullptr) issuer = &pair;
  X509* certificate = pair.certificate.get();
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  const uint64_t serial_number = std::max<uint64_t>(now.count(), previous_serial + 1);
  const bool is_created =
      certificate != nullptr && pair.key && X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatingDays, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), 0, validity / 1s, nullptr) != nullptr &&
      X509_set_pubkey(certificate, pair.key.get()) == 1 && add_subject(certificate, subject) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) == 1 &&
      add_extensions(certificate, issuer->certificate.get(), extensions) &&
      X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0;
  if (!is_created) return make_openssl_error("cannot create a certificate");
  return pair;
}

// Reads the private key and the first certificate.
Result<KeyPair> parse_key_pair(std::string_view pem) {
  KeyPair pair;
  CAPFS_ASSIGN_OR_RETURN(pair.key, parse_private_key(pem));
  CAPFS_ASSIGN_OR_RETURN(pair.certificate, parse_certificate(pem));
  if (X509_check_private_key(pair.certificate.get(), pair.key.get()) != 1) {
    return make_openssl_error("the private key does not belong to the certificate");
  }
  return pair;
}

CertificateAuthority make_authority(const KeyPair& pair) {
  return {format_certificate(*pair.certificate), format_private_key(*pair.key)};
}

Result<Credentials> make_credentials(const X509& authority_certificate, const KeyPair& pair) {
  CAPFS_ASSIGN_OR_RETURN(PeerIdentity identity, get_certificate_identity(*pair.certificate));
  return Credentials{format_certificate(authority_certificate),
                     format_certificate(*pair.certificate), format_private_key(*pair.key),
                     std::move(identity)};
}

Result<CertificateAuthority> parse_authority(std::string_view pem) {
  CAPFS_ASSIGN_OR_RETURN(const KeyPair pair, parse_key_pair(pem));
  if (X509_check_ca(pair.certificate.get()) != 1) {
    return make_error(ErrorCode::kInvalidArgument, "not the key of a certificate authority");
  }
  return make_authority(pair);
}

Result<Credentials> parse_credentials(std::string_view pem) {
  CAPFS_ASSIGN_OR_RETURN(const KeyPair pair, parse_key_pair(pem));
  CAPFS_ASSIGN_OR_RETURN(const CertificatePointer authority, parse_certificate(pem, 1));
  if (X509_verify(pair.certificate.get(), X509_get0_pubkey(authority.get())) != 1) {
    return make_openssl_error("the certificate was not issued by the authority in this file");
  }
  return make_credentials(*authority, pair);
}

template <typename Value>
Result<Value> read_pem_file(const std::filesystem::path& path,
                            Result<Value> (*parse)(std::string_view)) {
  CAPFS_ASSIGN_OR_RETURN(const std::string pem, read_whole_file(path));
  Result<Value> value = parse(pem);
  if (!value)
    return make_error(value.error().code, "{}: {}", escape_bytes(path.native()),
                      value.error().message);
  if (struct stat status{}; stat(path.c_str(), &status) == 0 && (status.st_mode & S_IROTH) != 0) {
    spdlog::warn("every user can read the private key in {}; run chmod 600 on it",
                 escape_bytes(path.native()));
  }
  return value;
}

}  // namespace

Result<CertificateAuthority> create_certificate_authority(const std::string& cluster_id) {
  CAPFS_RETURN_IF_ERROR(check_identifier(cluster_id));
  CAPFS_ASSIGN_OR_RETURN(
      const KeyPair pair,
      create_key_pair(nullptr, 0, kDefaultCertificateValidity,
                      {{NID_organizationName, "capfs"}, {NID_commonName, cluster_id}},
                      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                       {NID_key_usage, "critical,keyCertSign,cRLSign"},
                       {NID_subject_key_identifier, "hash"}}));
  return make_authority(pair);
}

Result<Credentials> issue_credentials(const CertificateAuthority& authority,
                                      const PeerIdentity& identity, Duration validity) {
  CAPFS_RETURN_IF_ERROR(check_identifier(identity.name));
  AccessScope scope = identity.scope;
  CAPFS_ASSIGN_OR_RETURN(scope.subtree, normalize_path(scope.subtree));
  if (scope.is_restricted() && identity.role != Role::kWorker) {
    return make_error(ErrorCode::kInvalidArgument, "only a worker can be restricted, not role={}",
                      get_role_name(identity.role));
  }
  if (validity < 1s || validity > kDefaultCertificateValidity) {
    return make_error(ErrorCode::kInvalidArgument, "the validity must be between 1s and {}d",
                      kDefaultCertificateValidity / 24h);
  }
  CAPFS_ASSIGN_OR_RETURN(const KeyPair issuer,
                         parse_key_pair(authority.private_key + authority.certificate));
  CAPFS_ASSIGN_OR_RETURN(
      const KeyPair pair,
      create_key_pair(&issuer, identity.serial, validity,
                      {{NID_organizationalUnitName, std::string(get_role_name(identity.role))},
                       {NID_commonName, identity.name},
                       {NID_description, encode_scope(scope)}},
                      {{NID_basic_constraints, "critical,CA:FALSE"},
                       {NID_key_usage, "critical,digitalSignature"},
                       {NID_ext_key_usage, "serverAuth,clientAuth"},
                       {NID_authority_key_identifier, "keyid"}}));
  return make_credentials(*issuer.certificate, pair);
}

Result<void> write_certificate_authority(const std::filesystem::path& path,
                                         const CertificateAuthority& authority) {
  return write_whole_file(path, authority.private_key + authority.certificate, kKeyFileMode);
}

Result<CertificateAuthority> read_certificate_authority(const std::filesystem::path& path) {
  return read_pem_file(path, parse_authority);
}

Result<void> write_credentials(const std::filesystem::path& path, const Credentials& credentials) {
  return write_whole_file(
      path, credentials.private_key + credentials.certificate + credentials.authority_certificate,
      kKeyFileMode);
}

Result<Credentials> read_credentials(const std::filesystem::path& path) {
  CAPFS_ASSIGN_OR_RETURN(Credentials credentials, read_pem_file(path, parse_credentials));
  credentials.file = path;
  return credentials;
}

}  // namespace capfs
