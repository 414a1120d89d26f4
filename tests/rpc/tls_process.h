#pragma once

#include <optional>

#include "base/check.h"
#include "base/system_event_loop.h"
#include "rpc/tls_transport.h"

namespace capfs {

template <typename T>
T get_checked_value(Result<T> result) {
  CAPFS_CHECK(result.has_value(), "{}", result.error().format());
  return std::move(*result);
}

inline Credentials issue_test_credentials(Role role, const std::string& name) {
  static const CertificateAuthority kAuthority =
      get_checked_value(create_certificate_authority("test-cluster"));
  return get_checked_value(issue_credentials(kAuthority, role, name));
}

// The event loop, the threads and the transport that a real process would have.
struct TlsProcess {
  explicit TlsProcess(const Credentials& credentials, const TlsTransportOptions& options = {},
                      size_t network_thread_count = 2)
      : threads(std::make_shared<NetworkThreads>(network_thread_count)),
        transport(get_checked_value(TlsTransport::create(loop, threads, credentials, options))) {
    loop.start();
  }
  TlsProcess(const TlsProcess&) = delete;
  TlsProcess& operator=(const TlsProcess&) = delete;
  ~TlsProcess() { loop.stop(); }

  // Returns the result of `function`, which runs on the loop.
  template <typename Function>
  auto run_on_loop(Function function) {
    std::optional<decltype(function())> value;
    CAPFS_CHECK(loop.run_and_wait([&] { value.emplace(function()); }), "the loop is stopped");
    return std::move(value).value();
  }

  Address listen_on_loopback() {
    const Result<void> result = run_on_loop([&] { return transport->listen({"127.0.0.1", 0}); });
    CAPFS_CHECK(result.has_value(), "{}", result.error().format());
    return {"127.0.0.1", transport->get_listen_port()};
  }

  SystemEventLoop loop;
  std::shared_ptr<NetworkThreads> threads;
  std::unique_ptr<TlsTransport> transport;
};

}  // namespace capfs
