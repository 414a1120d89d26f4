#include "rpc/tls_session.h"

#include <openssl/err.h>
#include <openssl/x509v3.h>

#include "base/check.h"
#include "rpc/tls_library.h"

namespace capfs {
namespace {

constexpr long kMaxCertificateListSize = 16 * kKiB;

// Returns kProtocolName in the ALPN wire format.
std::span<const unsigned char> get_protocol_list() {
  static const std::string kList =
      static_cast<char>(kProtocolName.size()) + std::string(kProtocolName);
  return {reinterpret_cast<const unsigned char*>(kList.data()), kList.size()};
}

int select_protocol(SSL* /*ssl*/, const unsigned char** selected, unsigned char* selected_size,
                    const unsigned char* offered, unsigned int offered_size, void* /*argument*/) {
  const int status = SSL_select_next_proto(const_cast<unsigned char**>(selected), selected_size,
                                           get_protocol_list().data(), get_protocol_list().size(),
                                           offered, offered_size);
  return status == OPENSSL_NPN_NEGOTIATED ? SSL_TLSEXT_ERR_OK : SSL_TLSEXT_ERR_ALERT_FATAL;
}

// OpenSSL agrees to a client's max_fragment_length extension (RFC 6066) without asking.
size_t get_max_content_size(const SSL& ssl) {
  const uint8_t code = SSL_SESSION_get_max_fragment_length(SSL_get_session(&ssl));
  const bool is_limited =
      code >= TLSEXT_max_fragment_length_512 && code <= TLSEXT_max_fragment_length_4096;
  return is_limited ? size_t{256} << code : SSL3_RT_MAX_PLAIN_LENGTH;
}

}  // namespace

Result<SslContextPointer> create_tls_context(const Credentials& credentials) {
  CAPFS_ASSIGN_OR_RETURN(const auto authority,
                         parse_certificate(credentials.authority_certificate));
  CAPFS_ASSIGN_OR_RETURN(const auto certificate, parse_certificate(credentials.certificate));
  CAPFS_ASSIGN_OR_RETURN(const auto key, parse_private_key(credentials.private_key));
  // OpenSSL parses extensions at their first use. Do it before the network threads share them.
  X509_check_purpose(authority.get(), /*id=*/-1, /*ca=*/0);
  SslContextPointer pointer(SSL_CTX_new_ex(get_tls_library(), nullptr, TLS_method()));
  SSL_CTX* context = pointer.get();
  const bool is_configured =
      context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) == 1 &&
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") == 1 &&
      SSL_CTX_set1_groups_list(context, "X25519") == 1 &&
      SSL_CTX_set1_sigalgs_list(context, "ECDSA+SHA256") == 1 &&
      X509_STORE_add_cert(SSL_CTX_get_cert_store(context), authority.get()) == 1 &&
      SSL_CTX_use_certificate(context, certificate.get()) == 1 &&
      SSL_CTX_use_PrivateKey(context, key.get()) == 1 && SSL_CTX_check_private_key(context) == 1 &&
      SSL_CTX_set_num_tickets(context, 0) == 1 &&
      SSL_CTX_set_alpn_protos(context, get_protocol_list().data(), get_protocol_list().size()) == 0;
  if (!is_configured) return make_openssl_error("cannot use the credentials for TLS");
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_max_cert_list(context, kMaxCertificateListSize);
  SSL_CTX_set_alpn_select_cb(context, select_protocol, nullptr);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_keylog_callback(context, TlsSession::record_secret);
  SSL_CTX_set_mode(context, SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  return pointer;
}

TlsSession::TlsSession(SSL_CTX& context, TlsSide side, std::string* output,
                       uint64_t records_per_key)
    : ssl_(SSL_new(&context)), output_(output), records_per_key_(records_per_key) {
  CAPFS_CHECK(ssl_ != nullptr, "SSL_new: {}", take_openssl_error());
  SSL_set_app_data(ssl_.get(), this);
  BIO* bio = create_bio(this);
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == TlsSide::kClient) {
    SSL_set_connect_state(ssl_.get());
  } else {
    SSL_set_accept_state(ssl_.get());
  }
}

void TlsSession::set_input(std::string_view ciphertext) { input_ = ciphertext; }

void TlsSession::request_reserved_capacity() {
  std::vector<unsigned char> list(get_protocol_list().begin(), get_protocol_list().end());
  list.push_back(kReservedCapacityName.size());
  list.insert(list.end(), kReservedCapacityName.begin(), kReservedCapacityName.end());
  CAPFS_CHECK(SSL_set_alpn_protos(ssl_.get(), list.data(), list.size()) == 0,
              "SSL_set_alpn_protos: {}", take_openssl_error());
}

BIO* TlsSession::create_bio(TlsSession* session) {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "capfs");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t size, size_t* read_size) {
      std::string_view& input = static_cast<TlsSession*>(BIO_get_data(bio))->input_;
      BIO_clear_retry_flags(bio);
      if (input.empty()) BIO_set_retry_read(bio);
      *read_size = input.copy(data, size);
      input.remove_prefix(*read_size);
      return *read_size > 0 ? 1 : 0;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* write_size) {
      static_cast<TlsSession*>(BIO_get_data(bio))->handshake_output_->append(data, size);
      *write_size = size;
      return 1;
    });
    BIO_meth_set_ctrl(method, [](BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
      return command == BIO_CTRL_FLUSH ? 1L : 0L;
    });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  CAPFS_CHECK(bio != nullptr, "BIO_new: {}", take_openssl_error());
  BIO_set_data(bio, session);
  BIO_set_init(bio, 1);
  return bio;
}

Result<bool> TlsSession::continue_handshake(std::string* output) {
  handshake_output_ = output != nullptr ? output : output_;
  // SSL_get_error() would report an error that other code left in this thread's queue.
  ERR_clear_error();
  if (const int status = SSL_do_handshake(ssl_.get()); status != 1) {
    CAPFS_RETURN_IF_ERROR(check_needs_input(status));
    return false;
  }
  const unsigned char* protocol = nullptr;
  unsigned int protocol_size = 0;
  SSL_get0_alpn_selected(ssl_.get(), &protocol, &protocol_size);
  if (std::string_view(reinterpret_cast<const char*>(protocol), protocol_size) != kProtocolName) {
    return make_error(ErrorCode::kNotSupported, "the peer did not negotiate protocol {}",
                      kProtocolName);
  }
  const X509* certificate = SSL_get0_peer_certificate(ssl_.get());
  if (certificate == nullptr) {
    return make_error(ErrorCode::kPermissionDenied, "the peer sent no certificate");
  }
  CAPFS_ASSIGN_OR_RETURN(peer_, get_certificate_identity(*certificate));
  start_record_layer();
  return true;
}

void TlsSession::write_closing_alert() {
  if (const auto alert = reader_->get_closing_alert()) writer_->write_alert(*alert);
}

void TlsSession::record_secret(const SSL* ssl, const char* line) {
  auto* session = static_cast<TlsSession*>(SSL_get_app_data(ssl));
  const std::string_view text = line;
  const bool is_client_secret = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (session == nullptr || !(is_client_secret || text.starts_with("SERVER_TRAFFIC_SECRET_0 "))) {
    return;
  }
  TrafficSecret& secret =
      (is_client_secret ? session->client_secret_ : session->server_secret_).emplace();
  size_t size = 0;
  const int status = OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size,
                                           line + text.rfind(' ') + 1, /*sep=*/'\0');
  CAPFS_CHECK(status == 1 && size == secret.size(), "traffic secret of size={}", size);
}

// OpenSSL has used neither secret yet, because it reads no record beyond the handshake and sends no
// session ticket.
void TlsSession::start_record_layer() {
  CAPFS_CHECK(client_secret_ && server_secret_, "the handshake revealed no traffic secrets");
  const bool is_server = SSL_is_server(ssl_.get()) == 1;
  writer_ = std::make_unique<RecordWriter>(is_server ? *server_secret_ : *client_secret_, output_,
                                           records_per_key_, get_max_content_size(*ssl_));
  reader_ = std::make_unique<RecordReader>(is_server ? *client_secret_ : *server_secret_, *writer_);
  OPENSSL_cleanse(client_secret_->data(), client_secret_->size());
  OPENSSL_cleanse(server_secret_->data(), server_secret_->size());
  ssl_.reset();
}

Result<void> TlsSession::check_needs_input(int status) const {
  const int error = SSL_get_error(ssl_.get(), status);
  if (error == SSL_ERROR_WANT_READ) return {};
  if (error == SSL_ERROR_ZERO_RETURN) {
    return make_error(ErrorCode::kUnavailable, "closed by the peer");
  }
  if (const int reason = ERR_GET_REASON(ERR_peek_error());
      reason == SSL_R_NO_APPLICATION_PROTOCOL ||
      reason == SSL_AD_REASON_OFFSET + SSL_AD_NO_APPLICATION_PROTOCOL) {
    ERR_clear_error();
    return make_error(ErrorCode::kNotSupported,
                      "the peer does not support the wire protocol {}; all servers, mounts and "
                      "commands of a cluster must have the same release of capfs",
                      kProtocolName);
  }
  const long verify_result = SSL_get_verify_result(ssl_.get());
  if (verify_result == X509_V_OK) return make_openssl_error("TLS handshake");
  ERR_clear_error();
  return make_error(ErrorCode::kPermissionDenied,
                    "the peer's certificate is not valid for this cluster: {}",
                    X509_verify_cert_error_string(verify_result));
}

}  // namespace capfs
