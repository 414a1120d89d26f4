#include "rpc/tcp_socket.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <array>
#include <atomic>
#include <boost/asio/ip/address.hpp>

namespace capfs {
namespace {

struct SocketOption {
  int level;
  int name;
  int value;
};

constexpr auto kSocketOptions = std::to_array<SocketOption>({
    {IPPROTO_TCP, TCP_NODELAY, 1},
    // The ephemeral port of a connection may be the port of a server that is about to restart.
    {SOL_SOCKET, SO_REUSEADDR, 1},
    // Keeps waiting frames in the send queue, where a kHigh frame can overtake them.
    {IPPROTO_TCP, TCP_NOTSENT_LOWAT, 512 * kKiB},
    // Only after silence, so never on a connection that carries renewals. A client keeps about 60
    // idle connections to peers and data servers.
    {SOL_SOCKET, SO_KEEPALIVE, 1},
    {IPPROTO_TCP, TCP_KEEPIDLE, 60s / 1s},
    {IPPROTO_TCP, TCP_KEEPINTVL, 3s / 1s},
    // Also ends a connection whose retransmission backoff would outlast a healed partition.
    {IPPROTO_TCP, TCP_USER_TIMEOUT, 20s / 1ms},
});

Result<void> set_socket_option(int descriptor, const SocketOption& option) {
  if (setsockopt(descriptor, option.level, option.name, &option.value, sizeof(int)) == 0) return {};
  return make_system_error(errno, "setsockopt");
}

bool set_congestion_control(int descriptor, std::string_view name) {
  return setsockopt(descriptor, IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
}

}  // namespace

Result<void> configure_socket(int descriptor) {
  for (const SocketOption& option : kSocketOptions) {
    CAPFS_RETURN_IF_ERROR(set_socket_option(descriptor, option));
  }
  return {};
}

bool limit_incast(int descriptor, const std::string& remote_host) {
  boost::system::error_code error;
  // If the host does not permit this algorithm, its default stays.
  return !boost::asio::ip::make_address(remote_host, error).is_loopback() &&
         set_congestion_control(descriptor, "cubic");
}

void set_max_pacing_rate(int descriptor, std::optional<uint32_t> bytes_per_second) {
  const int value = static_cast<int>(bytes_per_second.value_or(UINT32_MAX));
  std::ignore = set_socket_option(descriptor, {SOL_SOCKET, SO_MAX_PACING_RATE, value});
}

void enable_reset_on_close(int descriptor) {
  const linger option{.l_onoff = 1, .l_linger = 0};
  setsockopt(descriptor, SOL_SOCKET, SO_LINGER, &option, sizeof(option));
}

void set_receive_threshold(int descriptor, int byte_count) {
  std::ignore = set_socket_option(descriptor, {SOL_SOCKET, SO_RCVLOWAT, byte_count});
}

void delay_acknowledgments(int descriptor) {
  std::ignore = set_socket_option(descriptor, {IPPROTO_TCP, TCP_QUICKACK, 0});
}

void set_corked(int descriptor, bool is_corked) {
  std::ignore = set_socket_option(descriptor, {IPPROTO_TCP, TCP_CORK, is_corked ? 1 : 0});
}

void push_unsent_bytes(int descriptor) {
  std::ignore = set_socket_option(descriptor, {IPPROTO_TCP, TCP_NODELAY, 1});
}

int take_socket_error(int descriptor) {
  int error_number = 0;
  socklen_t size = sizeof(error_number);
  getsockopt(descriptor, SOL_SOCKET, SO_ERROR, &error_number, &size);
  return error_number;
}

Result<std::string_view> receive_bytes(int descriptor, std::span<char> buffer) {
  const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
  if (size > 0) return std::string_view(buffer.data(), size);
  if (size == 0) return make_error(ErrorCode::kUnavailable, "closed by the peer");
  if (errno == EAGAIN || errno == EINTR) return std::string_view();
  return make_system_error(errno, "receive");
}

Result<size_t> send_bytes(int descriptor, std::string_view bytes) {
  const ssize_t size = ::send(descriptor, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) return static_cast<size_t>(size);
  if (errno == EAGAIN || errno == EINTR) return 0;
  return make_system_error(errno, "send");
}

Result<size_t> send_without_window_restart(int descriptor, std::string_view bytes) {
  // Each attempt would make the kernel search for the module.
  static std::atomic<bool> is_bbr_available = true;
  if (!is_bbr_available || !set_congestion_control(descriptor, "bbr")) {
    is_bbr_available = false;
    return send_bytes(descriptor, bytes);
  }
  Result<size_t> sent_size = send_bytes(descriptor, bytes);
  set_congestion_control(descriptor, "cubic");
  return sent_size;
}

}  // namespace capfs
