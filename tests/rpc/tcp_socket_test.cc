#include "rpc/tcp_socket.h"

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <thread>

#include "base/file_descriptor.h"
#include "rpc/idle_window_retainer.h"
#include "support/result_assertions.h"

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

std::string get_congestion_control(const FileDescriptor& descriptor) {
  std::array<char, 32> name{};
  socklen_t size = name.size() - 1;
  EXPECT_EQ(getsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size), 0);
  return name.data();
}

uint32_t get_congestion_window(const FileDescriptor& descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  EXPECT_EQ(getsockopt(descriptor.get(), IPPROTO_TCP, TCP_INFO, &info, &size), 0);
  return info.tcpi_snd_cwnd;
}

TEST(TcpSocketTest, WriteAfterAnIdlePeriodKeepsTheWindowAndTheAlgorithm) {
  const FileDescriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const FileDescriptor sender(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (setsockopt(sender.get(), IPPROTO_TCP, TCP_CONGESTION, "bbr", 3) != 0 ||
      !limit_incast(sender.get(), "worker")) {
    GTEST_SKIP() << "the host does not permit BBR and CUBIC";
  }
  const int segment_size = 1000;
  ASSERT_EQ(setsockopt(sender.get(), IPPROTO_TCP, TCP_MAXSEG, &segment_size, sizeof(int)), 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
  socklen_t size = sizeof(address);
  ASSERT_EQ(bind(listener.get(), generic_address, size), 0);
  ASSERT_EQ(listen(listener.get(), 1), 0);
  ASSERT_EQ(getsockname(listener.get(), generic_address, &size), 0);
  ASSERT_EQ(connect(sender.get(), generic_address, size), 0);
  const FileDescriptor receiver(accept4(listener.get(), nullptr, nullptr, SOCK_CLOEXEC));
  std::string bytes(32 * kKiB, 'x');
  ASSERT_EQ(send_bytes(sender.get(), bytes), bytes.size());
  ASSERT_EQ(recv(receiver.get(), bytes.data(), bytes.size(), MSG_WAITALL), std::ssize(bytes));
  while (get_tcp_state(sender.get()).get_backlog_bytes() > 0) std::this_thread::sleep_for(1ms);

  std::this_thread::sleep_for(3 * IdleWindowRetainer::kMinIdleDuration);
  const uint32_t window = get_congestion_window(sender);
  ASSERT_OK(send_without_window_restart(sender.get(), "x"));
  EXPECT_GE(get_congestion_window(sender), window);
  EXPECT_EQ(get_congestion_control(sender), "cubic");
}

TEST(IdleWindowRetainerTest, OnlyAnIdlePeriodAfterABurstNeedsADecision) {
  IdleWindowRetainer retainer;
  TimePoint now = TimePoint() + 1h;
  EXPECT_FALSE(retainer.record_write(16 * kKiB, now));
  EXPECT_FALSE(retainer.record_write(128 * kKiB, now += 1s));
  EXPECT_FALSE(retainer.record_write(128 * kKiB, now += 100ms));
  EXPECT_TRUE(retainer.record_write(100, now += 1s));
  EXPECT_FALSE(retainer.record_write(128 * kKiB, now));
  EXPECT_TRUE(retainer.record_write(128 * kKiB, now += 1h));
}

constexpr TcpState kFastPath{
    .min_round_trip_time = 2ms, .congestion_window_bytes = 1'000'000, .delivery_rate = 400'000'000};

bool is_window_retained(const TcpState& state, IdleWindowRetainer& retainer, Duration time = {}) {
  retainer.record_write(kMiB, TimePoint() + time);
  return retainer.should_retain_window(state);
}

TEST(IdleWindowRetainerTest, RetainsNoWindowOnAShortOrSlowPathOrDuringATransfer) {
  IdleWindowRetainer retainer;
  EXPECT_TRUE(is_window_retained(kFastPath, retainer));
  std::array states{kFastPath, kFastPath, kFastPath};
  states[0].min_round_trip_time = 100us;
  states[1].delivery_rate = 50'000'000;
  states[2].in_flight_bytes = 1;
  for (const TcpState& state : states) EXPECT_FALSE(is_window_retained(state, retainer));
}

TEST(IdleWindowRetainerTest, LossSuspendsTheRetention) {
  IdleWindowRetainer retainer;
  TcpState state = kFastPath;
  state.retransmission_count = 1;
  EXPECT_FALSE(is_window_retained(state, retainer));
  EXPECT_FALSE(is_window_retained(state, retainer, 1s));
  EXPECT_TRUE(is_window_retained(state, retainer, IdleWindowRetainer::kSuspensionDuration));
}

}  // namespace
}  // namespace capfs
