#include "check/connection.h"

#include <absl/cleanup/cleanup.h>
#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/util/delimited_message_util.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <sstream>

#include "base/text.h"
#include "base/units.h"

namespace capfs::check {
namespace {

constexpr uint32_t kMaxMessageSize = 16 * kMiB;
constexpr timeval kSocketTimeout = {.tv_sec = 5};

template <typename Value>
void set_option(int socket, int level, int option, Value value) {
  ::setsockopt(socket, level, option, &value, sizeof(value));
}

// Returns the first socket for `address` on which `set_up` succeeds.
Result<FileDescriptor> open_socket(const Address& address, std::string_view operation,
                                   bool (*set_up)(int socket, const addrinfo& candidate)) {
  const std::string description = fmt::format("{} {}", operation, escape_bytes(address.format()));
  const addrinfo hints = {.ai_socktype = SOCK_STREAM};
  addrinfo* candidates = nullptr;
  const int status = ::getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(),
                                   &hints, &candidates);
  if (status != 0) {
    return make_error(ErrorCode::kUnavailable, "{}: {}", description, gai_strerror(status));
  }
  const absl::Cleanup free_candidates = [&] { ::freeaddrinfo(candidates); };
  int error_number = 0;
  for (const addrinfo* entry = candidates; entry != nullptr; entry = entry->ai_next) {
    FileDescriptor socket(::socket(entry->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    if (socket.is_open() && set_up(socket.get(), *entry)) return socket;
    error_number = errno;
  }
  return make_system_error(error_number, description);
}

}  // namespace

Result<FileDescriptor> listen_on_address(const Address& address) {
  return open_socket(address, "listen on", [](int socket, const addrinfo& candidate) {
    set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
    return ::bind(socket, candidate.ai_addr, candidate.ai_addrlen) == 0 &&
           ::listen(socket, SOMAXCONN) == 0;
  });
}

uint16_t get_local_port(const FileDescriptor& socket) {
  sockaddr_in6 address = {};  // The port has the same offset in sockaddr_in.
  socklen_t size = sizeof(address);
  ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

Result<FileDescriptor> connect_to_address(const Address& address) {
  return open_socket(address, "connect to", [](int socket, const addrinfo& candidate) {
    set_option(socket, SOL_SOCKET, SO_SNDTIMEO, kSocketTimeout);
    set_option(socket, SOL_SOCKET, SO_RCVTIMEO, kSocketTimeout);
    return ::connect(socket, candidate.ai_addr, candidate.ai_addrlen) == 0;
  });
}

Connection::Connection(FileDescriptor socket)
    : socket_(std::move(socket)), input_stream_(socket_.get()) {
  set_option(socket_.get(), IPPROTO_TCP, TCP_NODELAY, 1);
  // A peer that loses power does not close its connections.
  set_option(socket_.get(), SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket_.get(), IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(socket_.get(), IPPROTO_TCP, TCP_KEEPINTVL, 5);
}

bool Connection::send_message(const google::protobuf::MessageLite& message) {
  std::ostringstream stream;
  google::protobuf::util::SerializeDelimitedToOstream(message, &stream);
  const std::string_view bytes = stream.view();
  return ::send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL) == std::ssize(bytes);
}

bool Connection::receive_message(google::protobuf::MessageLite& message) {
  // Parsing directly from the socket would block on a read past the end of the message.
  google::protobuf::io::CodedInputStream stream(&input_stream_);
  uint32_t size = 0;
  std::string bytes;
  return stream.ReadVarint32(&size) && size <= kMaxMessageSize &&
         stream.ReadString(&bytes, static_cast<int>(size)) && message.ParseFromString(bytes);
}

void Connection::shut_down() { ::shutdown(socket_.get(), SHUT_RDWR); }

}  // namespace capfs::check
