#include "cli/takeover_socket.h"

#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstring>

namespace capfs {
namespace {

constexpr size_t kMaxMessageBytes = 64 * kKiB;
constexpr size_t kMaxDescriptorCount = 64;
constexpr int kBacklogSize = 16;

struct ControlBuffer {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptorCount * sizeof(int))> bytes{};
};

// An abstract address needs no writable disk, and ends with its socket. A dead daemon's last thread
// can keep that socket for a while, so each daemon has its own address. Any user can bind that
// address first, but cannot predict the one `with_key`.
std::string make_socket_name(const fuse::MountRecord& mount, bool with_key) {
  return fmt::format("capfs-takeover-{}-{}{}", mount.device_number, mount.daemon_id,
                     with_key ? fmt::format("-{}", mount.socket_key) : "");
}

// Without `timeout`, the result does not block.
Result<FileDescriptor> open_socket(const std::string& name, std::optional<Duration> timeout,
                                   int (*attach)(int, const sockaddr*, socklen_t)) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  const size_t name_size = name.copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  FileDescriptor descriptor(
      socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | (timeout ? 0 : SOCK_NONBLOCK), 0));
  const timeval send_timeout{.tv_sec = timeout.value_or(0s) / 1s, .tv_usec = 0};
  if (!descriptor.is_open() ||
      setsockopt(descriptor.get(), SOL_SOCKET, SO_SNDTIMEO, &send_timeout, sizeof(send_timeout)) !=
          0 ||
      attach(descriptor.get(), reinterpret_cast<const sockaddr*>(&address),
             offsetof(sockaddr_un, sun_path) + 1 + name_size) != 0) {
    return make_system_error(errno, fmt::format("socket @{}", name));
  }
  return descriptor;
}

Result<TakeoverPeer> authenticate_peer(FileDescriptor descriptor) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  if (getsockopt(descriptor.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0) {
    return make_system_error(errno, "getsockopt(SO_PEERCRED)");
  }
  if (peer.uid == geteuid()) return TakeoverPeer{std::move(descriptor), peer.pid};
  return make_error(ErrorCode::kPermissionDenied, "the other process has uid={}, expected {}",
                    peer.uid, geteuid());
}

}  // namespace

Result<FileDescriptor> listen_for_takeover(const fuse::MountRecord& mount) {
  auto listener = open_socket(make_socket_name(mount, /*with_key=*/false), std::nullopt, bind);
  if (!listener)
    listener = open_socket(make_socket_name(mount, /*with_key=*/true), std::nullopt, bind);
  if (listener && listen(listener->get(), kBacklogSize) != 0)
    return make_system_error(errno, "listen");
  return listener;
}

Result<TakeoverPeer> accept_takeover(const FileDescriptor& listener) {
  FileDescriptor descriptor(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, "accept");
  return authenticate_peer(std::move(descriptor));
}

Result<TakeoverPeer> connect_for_takeover(const fuse::MountRecord& mount, Duration timeout) {
  auto descriptor = open_socket(make_socket_name(mount, /*with_key=*/true), timeout, connect);
  if (!descriptor)
    descriptor = open_socket(make_socket_name(mount, /*with_key=*/false), timeout, connect);
  if (!descriptor) return tl::unexpected(descriptor.error());
  return authenticate_peer(std::move(*descriptor));
}

Result<void> send_takeover_message(const TakeoverPeer& peer, std::string bytes,
                                   std::span<const int> descriptors) {
  iovec part{bytes.data(), bytes.size()};
  msghdr message{};
  message.msg_iov = &part;
  message.msg_iovlen = 1;
  ControlBuffer control;
  if (!descriptors.empty()) {
    message.msg_control = control.bytes.data();
    message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* header = CMSG_FIRSTHDR(&message);
    header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    header->cmsg_level = SOL_SOCKET;
    header->cmsg_type = SCM_RIGHTS;
    std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  }
  if (sendmsg(peer.socket.get(), &message, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0) return {};
  return make_system_error(errno, "cannot reach the other process");
}

Result<TakeoverMessage> receive_takeover_message(const TakeoverPeer& peer, Duration timeout) {
  pollfd event{.fd = peer.socket.get(), .events = POLLIN};
  const auto timeout_ms = static_cast<int>(std::min<Duration>(timeout, 24h) / 1ms);
  if (TEMP_FAILURE_RETRY(poll(&event, 1, timeout_ms)) <= 0) {
    return make_error(ErrorCode::kTimeout, "process_id={} has sent nothing within timeout_ms={}",
                      peer.process_id, timeout_ms);
  }
  TakeoverMessage received{.bytes = std::string(kMaxMessageBytes, '\0'), .descriptors = {}};
  iovec part{received.bytes.data(), received.bytes.size()};
  ControlBuffer control;
  msghdr message{};
  message.msg_iov = &part;
  message.msg_iovlen = 1;
  message.msg_control = control.bytes.data();
  message.msg_controllen = control.bytes.size();
  const ssize_t size = recvmsg(peer.socket.get(), &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size <= 0) {
    return make_error(ErrorCode::kUnavailable, "process_id={} has closed the connection",
                      peer.process_id);
  }
  received.bytes.resize(size);
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr) {
    std::vector<int> numbers((header->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(numbers.data(), CMSG_DATA(header), numbers.size() * sizeof(int));
    for (const int number : numbers) received.descriptors.emplace_back(number);
  }
  if ((message.msg_flags & (MSG_TRUNC | MSG_CTRUNC)) == 0) return received;
  return make_error(ErrorCode::kIoError, "the message of process_id={} is truncated",
                    peer.process_id);
}

}  // namespace capfs
