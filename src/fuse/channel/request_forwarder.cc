#include "fuse/channel/request_forwarder.h"

#include <sys/socket.h>

#include <cerrno>

#include "fuse/channel/device.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxBacklogBytes = 256 * kMiB;

}  // namespace

RequestForwarder::RequestForwarder(int socket, FailureHandler on_failure)
    : socket_(socket), on_failure_(std::move(on_failure)) {
  // A message must fit the buffer. Without CAP_NET_ADMIN, net.core.wmem_max limits its size.
  const int buffer_bytes = kMaxMessageBytes;
  if (setsockopt(socket, SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof(buffer_bytes)) != 0) {
    setsockopt(socket, SOL_SOCKET, SO_SNDBUF, &buffer_bytes, sizeof(buffer_bytes));
  }
}

void RequestForwarder::forward_request(std::string_view message) {
  if (get_header(message).opcode == FUSE_WRITE && backlog_bytes_ >= kMaxBacklogBytes) {
    return on_failure_(message);
  }
  backlog_.emplace_back(message);
  backlog_bytes_ += message.size();
  send_backlog();
}

void RequestForwarder::send_backlog() {
  while (has_backlog()) {
    const std::string& message = backlog_.front();
    if (send(socket_, message.data(), message.size(), MSG_DONTWAIT | MSG_NOSIGNAL) < 0) {
      if (errno == EAGAIN) return;
      on_failure_(message);
    }
    backlog_bytes_ -= message.size();
    backlog_.pop_front();
  }
}

}  // namespace capfs::fuse
