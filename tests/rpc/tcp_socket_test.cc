#include "rpc/tcp_socket.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"

namespace capfs {
namespace {

// A fixed size would turn off the kernel's tuning, and limit the bytes per round trip.
TEST(TcpSocketTest, IncastLimitLeavesTheSendBufferUnchanged) {
  const FileDescriptor descriptor(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const auto get_send_buffer_size = [&] {
    int byte_count = 0;
    socklen_t size = sizeof(byte_count);
    EXPECT_EQ(getsockopt(descriptor.get(), SOL_SOCKET, SO_SNDBUF, &byte_count, &size), 0);
    return byte_count;
  };
  const int initial_size = get_send_buffer_size();
  limit_incast(descriptor.get(), "worker");
  EXPECT_EQ(get_send_buffer_size(), initial_size);
}

}  // namespace
}  // namespace capfs
