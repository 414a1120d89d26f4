#include "fuse/channel/request_forwarder.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "base/file_descriptor.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {
namespace {

std::string make_message(uint32_t opcode, uint64_t unique, size_t size) {
  std::string message(size, '\0');
  const fuse_in_header header{.opcode = opcode, .unique = unique};
  std::memcpy(message.data(), &header, sizeof(header));
  return message;
}

TEST(RequestForwarderTest, StoppedDaemonLosesOnlyWritesAboveTheLimit) {
  std::array<int, 2> sockets{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0, sockets.data()), 0);
  const FileDescriptor sender(sockets[0]);
  const FileDescriptor receiver(sockets[1]);
  size_t failure_count = 0;
  RequestForwarder forwarder(sender.get(), [&](std::string_view) { ++failure_count; });
  constexpr size_t kWriteBytes = 128 * kKiB;
  uint64_t write_count = 0;
  while (failure_count == 0) {
    forwarder.forward_request(make_message(FUSE_WRITE, write_count++, kWriteBytes));
  }
  EXPECT_GE(write_count * kWriteBytes, 256 * kMiB);
  forwarder.forward_request(make_message(FUSE_RELEASE, write_count - 1, kKiB));

  std::string buffer(kWriteBytes, '\0');
  for (uint64_t unique = 0; unique < write_count; ++unique) {
    forwarder.send_backlog();
    ASSERT_GT(read(receiver.get(), buffer.data(), buffer.size()), 0);
    ASSERT_EQ(get_header(buffer).unique, unique);
  }
  EXPECT_EQ(get_header(buffer).opcode, FUSE_RELEASE);
  EXPECT_FALSE(forwarder.has_backlog());
  EXPECT_EQ(failure_count, 1U);
}

}  // namespace
}  // namespace capfs::fuse
