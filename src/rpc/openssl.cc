#include "rpc/openssl.h"

#include <openssl/err.h>
#include <openssl/pem.h>

#include <algorithm>
#include <ctime>

#include "base/text.h"

namespace capfs {
namespace {

BioPointer open_memory(std::string_view bytes) {
  return BioPointer(BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())));
}

// Keeps OpenSSL from prompting on the terminal for an encrypted PEM block.
int refuse_password(char* /*buffer*/, int /*size*/, int /*is_writing*/, void* /*argument*/) {
  return -1;
}

// Returns an empty string if the subject lacks the field.
std::string_view get_subject_field(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  if (index < 0) return {};
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

// An unknown restriction is an error, so that no version grants more than the certificate states.
Result<AccessScope> decode_scope(std::string_view text) {
  AccessScope scope;
  if (text.empty()) return scope;
  const size_t separator = text.find(':');
  scope.is_read_only = text.starts_with("ro");
  scope.squashes_root = text.substr(0, separator).find(',') != std::string_view::npos;
  CAPFS_ASSIGN_OR_RETURN(scope.subtree, normalize_path(text.substr(separator + 1)));
  if (encode_scope(scope) == text) return scope;
  return make_error(ErrorCode::kNotSupported, "the certificate has the unknown restriction \"{}\"",
                    escape_bytes(text));
}

}  // namespace

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown OpenSSL error";
}

tl::unexpected<Error> make_openssl_error(std::string_view operation) {
  return make_error(ErrorCode::kInvalidArgument, "{}: {}", operation, take_openssl_error());
}

Result<CertificatePointer> parse_certificate(std::string_view pem, size_t index) {
  const BioPointer input = open_memory(pem);
  for (size_t position = 0; input; ++position) {
    CertificatePointer certificate(
        PEM_read_bio_X509(input.get(), nullptr, refuse_password, nullptr));
    if (!certificate) break;
    if (position == index) return certificate;
  }
  return make_openssl_error(fmt::format("PEM certificate {} is missing or invalid", index + 1));
}

Result<KeyPointer> parse_private_key(std::string_view pem) {
  const BioPointer input = open_memory(pem);
  KeyPointer key(input ? PEM_read_bio_PrivateKey(input.get(), nullptr, refuse_password, nullptr)
                       : nullptr);
  if (!key) return make_openssl_error("the PEM private key is missing or invalid");
  return key;
}

Result<PeerIdentity> get_certificate_identity(const X509& certificate) {
  CAPFS_ASSIGN_OR_RETURN(const Role role,
                         parse_role(get_subject_field(certificate, NID_organizationalUnitName)));
  const std::string_view name = get_subject_field(certificate, NID_commonName);
  CAPFS_RETURN_IF_ERROR(check_identifier(name));
  PeerIdentity identity{.role = role, .name = std::string(name)};
  CAPFS_ASSIGN_OR_RETURN(identity.scope,
                         decode_scope(get_subject_field(certificate, NID_description)));
  tm expiry_time{};
  if (ASN1_INTEGER_get_uint64(&identity.serial, X509_get0_serialNumber(&certificate)) != 1 ||
      ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry_time) != 1) {
    return make_openssl_error("the certificate's serial number or expiry time is invalid");
  }
  identity.expiry_time_ns =
      std::clamp<int64_t>(timegm(&expiry_time), 1, Duration::max() / 1s) * (1s / 1ns);
  return identity;
}

std::string encode_scope(const AccessScope& scope) {
  return fmt::format("{}{}:{}", scope.is_read_only ? "ro" : "rw",
                     scope.squashes_root ? ",root-squash" : "", scope.subtree);
}

}  // namespace capfs
