// Connects network namespaces through TUN devices, with a one-way delay and rate-limited links.
// Segmentation offload stays enabled, so TCP sees an MTU of 1500 at a low cost per byte. Host N has
// the address 192.0.2.(N + 1) on the device "link0". For benchmarks/delayed_handoff.py.

#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <iostream>
#include <map>
#include <string>
#include <vector>

#include "base/check.h"
#include "base/file_descriptor.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;
using std::chrono::microseconds;
using std::chrono::nanoseconds;

constexpr size_t kIpHeaderOffset = 10;  // After the virtio header.
constexpr size_t kDestinationByteOffset = kIpHeaderOffset + 19;
constexpr size_t kMaxPacketSize = 1 << 17;
constexpr int kBatchSize = 16;
// A sleep may end this much too late.
constexpr nanoseconds kPollingDuration = microseconds(300);
constexpr nanoseconds kMaxSleepDuration = microseconds(900'000);

struct SwitchOptions {
  int64_t delay_us = 0;
  double link_mbit = 0;
  int64_t queue_us = 0;
  std::vector<std::string> namespace_paths;
};

FileDescriptor open_device(const std::string& namespace_path) {
  const FileDescriptor network(open(namespace_path.c_str(), O_RDONLY));
  CAPFS_CHECK(setns(network.get(), CLONE_NEWNET) == 0, "setns of {}: errno={}", namespace_path,
              errno);
  FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK));
  ifreq request{};
  std::string_view("link0").copy(request.ifr_name, IFNAMSIZ - 1);
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  CAPFS_CHECK(ioctl(device.get(), TUNSETIFF, &request) == 0 &&
                  ioctl(device.get(), TUNSETOFFLOAD, TUN_F_CSUM | TUN_F_TSO4) == 0,
              "cannot create a TUN device in {}: errno={}", namespace_path, errno);
  return device;
}

class DelaySwitch {
 public:
  explicit DelaySwitch(SwitchOptions options) : options_(std::move(options)) {
    for (const std::string& path : options_.namespace_paths) {
      polls_.push_back({hosts_.emplace_back(open_device(path)).device.get(), POLLIN, 0});
    }
  }

  [[noreturn]] void forward_packets() {
    while (true) {
      const nanoseconds idle_time =
          packets_.empty() ? kMaxSleepDuration : packets_.begin()->first - Clock::now();
      const timespec timeout{
          0, std::clamp(idle_time - kPollingDuration, {}, kMaxSleepDuration).count()};
      ppoll(polls_.data(), polls_.size(), &timeout, nullptr);
      for (size_t index = 0; index < hosts_.size(); ++index) {
        if (polls_[index].revents != 0) receive_packets(hosts_[index]);
      }
      advance_packets();
    }
  }

 private:
  struct Host {
    FileDescriptor device;
    Clock::time_point uplink_free_time{};
    Clock::time_point downlink_free_time{};
  };
  struct Packet {
    std::string bytes;
    size_t destination_index = 0;
    bool has_passed_downlink = false;
  };

  // Returns false if the link's queue is full.
  bool reserve_link(Clock::time_point& free_time, Clock::time_point time, size_t size) const {
    if (free_time - time > microseconds(options_.queue_us)) return false;
    const double duration_ns = static_cast<double>(size) * 8000 / options_.link_mbit;
    free_time = std::max(free_time, time) + nanoseconds(static_cast<int64_t>(duration_ns));
    return true;
  }

  void receive_packets(Host& source) {
    for (int count = 0; count < kBatchSize; ++count) {
      const ssize_t size = read(source.device.get(), buffer_.data(), buffer_.size());
      if (size <= static_cast<ssize_t>(kDestinationByteOffset)) return;
      const size_t index = static_cast<uint8_t>(buffer_[kDestinationByteOffset]) - 1;
      const bool is_ipv4 = buffer_[kIpHeaderOffset] >> 4 == 4;
      if (is_ipv4 && index < hosts_.size() &&
          reserve_link(source.uplink_free_time, Clock::now(), size)) {
        packets_.emplace(source.uplink_free_time + microseconds(options_.delay_us),
                         Packet{buffer_.substr(0, size), index});
      }
    }
  }

  void advance_packets() {
    for (int count = 0; count < 2 * kBatchSize; ++count) {
      if (packets_.empty() || packets_.begin()->first > Clock::now()) return;
      auto node = packets_.extract(packets_.begin());
      Packet& packet = node.mapped();
      Host& host = hosts_[packet.destination_index];
      if (packet.has_passed_downlink) {
        std::ignore = write(host.device.get(), packet.bytes.data(), packet.bytes.size());
      } else if (reserve_link(host.downlink_free_time, node.key(), packet.bytes.size())) {
        packet.has_passed_downlink = true;
        node.key() = host.downlink_free_time;
        packets_.insert(std::move(node));
      }
    }
  }

  SwitchOptions options_;
  std::vector<Host> hosts_;
  std::vector<pollfd> polls_;
  std::multimap<Clock::time_point, Packet> packets_;
  std::string buffer_ = std::string(kMaxPacketSize, 0);
};

}  // namespace
}  // namespace capfs

int main(int argument_count, char** arguments) {  // NOLINT(bugprone-exception-escape)
  capfs::SwitchOptions options;
  CLI::App application("Connects network namespaces with a delay, until it is killed");
  application.add_option("delay_us", options.delay_us, "One way")->required();
  application.add_option("link_mbit", options.link_mbit)->required()->check(CLI::PositiveNumber);
  application.add_option("queue_us", options.queue_us, "Of each link")->required();
  application.add_option("namespace_paths", options.namespace_paths)->required();
  CLI11_PARSE(application, argument_count, arguments);
  capfs::DelaySwitch network(std::move(options));
  prctl(PR_SET_TIMERSLACK, 1);
  std::cout << "ready\n" << std::flush;
  network.forward_packets();
}
