#include "sim/world/network.h"

#include "sim/world/transport.h"

namespace capfs::sim {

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
  if (wire_size < 16 * kKiB) return nullptr;
  const auto entry = interfaces_.find(host);
  return entry == interfaces_.end() ? nullptr : &entry->second;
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
