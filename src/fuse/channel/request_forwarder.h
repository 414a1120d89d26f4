#pragma once

#include <deque>
#include <functional>
#include <string>
#include <string_view>

namespace capfs::fuse {

// Passes the requests that the watchdog has received to the daemon, in their order. Keeps those
// that do not fit the socket's buffer while the daemon is stopped. Never blocks.
class RequestForwarder {
 public:
  using FailureHandler = std::function<void(std::string_view message)>;

  // `on_failure` gets each request that the socket refuses, and each WRITE above the limit of the
  // backlog. The numbers of threads, open files and nodes bound the other requests.
  RequestForwarder(int socket, FailureHandler on_failure);

  void forward_request(std::string_view message);
  bool has_backlog() const { return !backlog_.empty(); }
  // Call when the socket is writable.
  void send_backlog();

 private:
  const int socket_;
  const FailureHandler on_failure_;
  std::deque<std::string> backlog_;
  size_t backlog_bytes_ = 0;
};

}  // namespace capfs::fuse
