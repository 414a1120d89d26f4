#include "rpc/tcp_socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"

namespace capfs {
namespace {

int measure_send_buffer(const std::string& remote_host) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  int byte_count = 32 * kKiB;
  socklen_t size = sizeof(byte_count);
  EXPECT_EQ(setsockopt(descriptor.get(), SOL_SOCKET, SO_SNDBUF, &byte_count, size), 0);
  limit_incast(descriptor.get(), remote_host);
  EXPECT_EQ(getsockopt(descriptor.get(), SOL_SOCKET, SO_SNDBUF, &byte_count, &size), 0);
  return byte_count;
}

// No socket is connected. The kernel reports twice the size that was set.
TEST(TcpSocketTest, IncastLimitAppliesExceptOnLoopback) {
  EXPECT_EQ(measure_send_buffer("worker"), 256 * kKiB);
  EXPECT_EQ(measure_send_buffer("127.0.0.1"), 64 * kKiB);
  EXPECT_EQ(measure_send_buffer("::1"), 64 * kKiB);
}

}  // namespace
}  // namespace capfs
