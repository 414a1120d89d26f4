#include "sim/world/network.h"

#include "sim/world/transport.h"

namespace capfs::sim {
namespace {

constexpr uint64_t kMinLimitedFrameSize = 16 * kKiB;

}  // namespace

void SimulatedNetwork::partition_hosts(const std::vector<std::string>& left,
                                       const std::vector<std::string>& right) {
  for (const std::string& left_host : left) {
    for (const std::string& right_host : right) {
      block_link(left_host, right_host);
      block_link(right_host, left_host);
    }
  }
}

void SimulatedNetwork::isolate_host(const std::string& host) {
  for (const auto& [other_host, is_powered] : is_powered_by_host_) {
    if (other_host != host) partition_hosts({host}, {other_host});
  }
}

void SimulatedNetwork::heal_partitions() {
  for (auto& [hosts, link] : links_) link.is_blocked = false;
}

void SimulatedNetwork::reset_connections(const std::string& left, const std::string& right) {
  for (SimulatedTransport* transport : transports_) {
    if (transport->get_host() == left) transport->reset_connections(right);
    if (transport->get_host() == right) transport->reset_connections(left);
  }
}

void SimulatedNetwork::hold_frames(const std::string& source, const std::string& destination,
                                   FrameFilter filter) {
  if (!filter) filter = [](const Frame&) { return true; };
  get_link(source, destination).hold_filter = std::move(filter);
}

void SimulatedNetwork::release_frames(const std::string& source, const std::string& destination) {
  Link& link = get_link(source, destination);
  link.hold_filter = nullptr;
  for (Callback& deliver : std::exchange(link.held_deliveries, {})) deliver();
}

HostInterface* SimulatedNetwork::find_interface(const std::string& host, uint64_t wire_size) {
  if (wire_size < kMinLimitedFrameSize) return nullptr;
  const auto entry = interfaces_.find(host);
  return entry == interfaces_.end() ? nullptr : &entry->second;
}

Duration SimulatedNetwork::pass_uplinks(const std::string& source, const std::string& destination,
                                        uint64_t wire_size, Duration time) {
  const auto find_uplink = [this](const std::string& host) {
    const auto entry = uplinks_by_host_.find(host);
    return entry == uplinks_by_host_.end() ? nullptr : entry->second;
  };
  if (wire_size < kMinLimitedFrameSize) return time;
  RackUplink* const source_uplink = find_uplink(source);
  RackUplink* const destination_uplink = find_uplink(destination);
  if (source_uplink == destination_uplink) return time;
  if (destination_uplink != nullptr) destination_uplink->received_bytes += wire_size;
  for (const auto& [uplink, end_time] :
       {std::pair(source_uplink, &HostInterface::send_end_time),
        std::pair(destination_uplink, &HostInterface::receive_end_time)}) {
    if (uplink == nullptr || uplink->interface.bytes_per_second == 0) continue;
    // From now, because frames are not sent in the order of their departures.
    HostInterface& interface = uplink->interface;
    interface.*end_time = std::max(interface.*end_time, scheduler_.get_time()) +
                          interface.get_transfer_time(wire_size);
    time = std::max(time, interface.*end_time);
  }
  return time;
}

HostProcessor* SimulatedNetwork::find_processor(const std::string& host) {
  const auto entry = processors_.find(host);
  return entry == processors_.end() ? nullptr : &entry->second;
}

size_t SimulatedNetwork::count_connections(const std::string& host,
                                           const std::string& remote_host) const {
  size_t connection_count = 0;
  for (const SimulatedTransport* transport : transports_) {
    if (transport->get_host() == host)
      connection_count += transport->count_connections(remote_host);
  }
  return connection_count;
}

void SimulatedNetwork::set_host_powered(const std::string& host, bool is_powered) {
  is_powered_by_host_[host] = is_powered;
  HostProcessor* processor = find_processor(host);
  if (processor != nullptr && !is_powered) processor->discard_work();
}

bool SimulatedNetwork::is_host_powered(const std::string& host) const {
  const auto entry = is_powered_by_host_.find(host);
  return entry != is_powered_by_host_.end() && entry->second;
}

}  // namespace capfs::sim
