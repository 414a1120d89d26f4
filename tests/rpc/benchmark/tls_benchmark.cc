// Measures the CPU time of TLS in memory, as the sum of both sides: handshakes with and without
// get_tls_library(), and records with OpenSSL's record layer and with that of tls_records.h.

#include <ctime>
#include <thread>

#include "rpc/tls_process.h"
#include "rpc/tls_session.h"

namespace capfs {
namespace {

constexpr int kHandshakesPerThread = 1000;
constexpr int kRecordSize = 16 * kKiB;

SslContextPointer create_default_library_context(SSL_CTX& model) {
  SslContextPointer context(SSL_CTX_new(TLS_method()));
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  SSL_CTX_set1_groups_list(context.get(), "X25519");
  SSL_CTX_set1_cert_store(context.get(), SSL_CTX_get_cert_store(&model));
  SSL_CTX_use_certificate(context.get(), SSL_CTX_get0_certificate(&model));
  SSL_CTX_use_PrivateKey(context.get(), SSL_CTX_get0_privatekey(&model));
  SSL_CTX_set_num_tickets(context.get(), 0);
  SSL_CTX_set_verify(context.get(), SSL_CTX_get_verify_mode(&model), nullptr);
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN);
  return context;
}

struct OpenSslPair {
  explicit OpenSslPair(SSL_CTX& context) : client(SSL_new(&context)), server(SSL_new(&context)) {
    BIO* client_bio = nullptr;
    BIO* server_bio = nullptr;
    BIO_new_bio_pair(&client_bio, 0, &server_bio, 0);
    SSL_set_bio(client.get(), client_bio, client_bio);
    SSL_set_bio(server.get(), server_bio, server_bio);
    SSL_connect(client.get());
    SSL_accept(server.get());
    CAPFS_CHECK(SSL_connect(client.get()) == 1 && SSL_accept(server.get()) == 1, "{}",
                take_openssl_error());
  }

  SslPointer client;
  SslPointer server;
};

double measure_cpu_seconds(const std::function<void()>& work) {
  const std::clock_t start_time = std::clock();
  work();
  return static_cast<double>(std::clock() - start_time) / CLOCKS_PER_SEC;
}

void measure_handshakes(std::string_view name, SSL_CTX& context, int thread_count) {
  const double seconds = measure_cpu_seconds([&] {
    std::vector<std::jthread> threads(thread_count);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        for (int index = 0; index < kHandshakesPerThread; ++index) const OpenSslPair pair(context);
      });
    }
  });
  fmt::print("Handshake, {}, thread_count={}: {:.0f} us\n", name, thread_count,
             1e6 * seconds / kHandshakesPerThread / thread_count);
}

void measure_records(std::string_view name,
                     const std::function<size_t(const std::string&, std::string&)>& transfer) {
  const std::string plaintext(kRecordSize, 'x');
  std::string received(kRecordSize + kKiB, 0);
  const double seconds = measure_cpu_seconds([&] {
    for (size_t size = 0; size < kGiB; size += kRecordSize) {
      CAPFS_CHECK(transfer(plaintext, received) == kRecordSize, "short record at size={}", size);
    }
  });
  CAPFS_CHECK(received.starts_with(plaintext), "wrong plaintext");
  fmt::print("Records, {}: {:.3f} s/GiB\n", name, seconds);
}

void measure_record_layers(SSL_CTX& context, SSL_CTX& default_context) {
  const OpenSslPair pair(default_context);
  measure_records("OpenSSL", [&](const std::string& plaintext, std::string& received) {
    SSL_write(pair.client.get(), plaintext.data(), kRecordSize);
    return SSL_read(pair.server.get(), received.data(), kRecordSize);
  });

  std::string output;
  TlsSession client(context, TlsSide::kClient, &output);
  TlsSession server(context, TlsSide::kServer, &output);
  for (TlsSession* session : {&client, &server, &client, &server}) {
    const std::string input = std::exchange(output, {});
    session->set_input(input);
    get_checked_value(session->continue_handshake());
  }
  measure_records("capfs", [&](const std::string& plaintext, std::string& received) {
    output.clear();
    client.encrypt(plaintext);
    client.flush();
    server.set_input(output);
    return get_checked_value(server.decrypt(received));
  });
}

void run_benchmark() {
  fmt::print("{}\n", OpenSSL_version(OPENSSL_VERSION));
  const SslContextPointer context =
      get_checked_value(create_tls_context(issue_test_credentials(Role::kServer, "server")));
  const SslContextPointer default_context = create_default_library_context(*context);
  for (const int thread_count : {1, 8}) {
    measure_handshakes("all algorithms", *default_context, thread_count);
    measure_handshakes("capfs", *context, thread_count);
  }
  measure_record_layers(*context, *default_context);
}

}  // namespace
}  // namespace capfs

int main() { capfs::run_benchmark(); }
