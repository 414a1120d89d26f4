#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "base/cluster_config.h"
#include "base/result.h"

namespace capfs {

struct HttpDocument {
  std::string content_type;
  std::string body;
};

struct HttpLimits {
  // A further connection displaces the oldest, so idle connections cannot exclude a request.
  size_t max_connection_count = 64;
  uint32_t max_request_bytes = 16 * kKiB;
  // For receiving the request, and again for sending the response.
  Duration timeout = 10s;
};

// A read-only HTTP/1.1 server without TLS or authentication. It answers one GET or HEAD request per
// connection, on a thread of its own that sleeps while no connection is open. Its documents may run
// no script and load nothing.
//
// On `localhost` or a loopback address it refuses any other Host header, so that a foreign web page
// cannot read it through DNS rebinding.
class HttpServer {
 public:
  // Receives the path without the query. Calls do not overlap. The error kNotFound becomes the
  // status 404, and any other error 503.
  using Handler = std::function<Result<HttpDocument>(std::string_view path)>;

  static Result<std::unique_ptr<HttpServer>> start(const Address& address, Handler handler,
                                                   const HttpLimits& limits = {});
  HttpServer(const HttpServer&) = delete;
  HttpServer& operator=(const HttpServer&) = delete;
  // Waits for a running handler, and closes the connections.
  ~HttpServer();

  // Has the bound port.
  const Address& get_address() const { return address_; }

 private:
  class Implementation;
  HttpServer(std::unique_ptr<Implementation> implementation, Address address);

  std::unique_ptr<Implementation> implementation_;
  Address address_;
};

}  // namespace capfs
