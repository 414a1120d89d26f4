#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "rpc/transport.h"
#include "sim/world/processor.h"

namespace capfs::sim {

class SimulatedTransport;

struct LinkConditions {
  DurationRange latency{50us, 300us};  // One way.
  uint64_t bytes_per_second = 1'250'000'000;
  // Probabilities per frame.
  double loss_rate = 0;
  double duplication_rate = 0;
  double reordering_rate = 0;
  // The extra delay of a reordered frame and of a duplicate.
  DurationRange reordering_delay{1ms, 50ms};
};

// Returns true for the frames to hold.
using FrameFilter = std::function<bool(const Frame&)>;

// One direction between two hosts. Its connections share its bandwidth.
struct Link {
  uint64_t count_packets() const {
    return sent_frame_count - coalesced_frame_count + acknowledgement_count;
  }

  std::optional<LinkConditions> conditions;
  bool is_blocked = false;
  // The probability that a payload has a wrong byte or is cut short, as from a faulty sender.
  double payload_corruption_rate = 0;
  FrameFilter hold_filter;
  std::vector<Callback> held_deliveries;
  Duration busy_until{};
  uint64_t sent_frame_count = 0;
  uint64_t coalesced_frame_count = 0;  // Those in the packet of an earlier frame.
  uint64_t sent_bytes = 0;
  // Those without a frame. Counted only if one of the hosts has a HostProcessor.
  uint64_t acknowledgement_count = 0;
};

// A host's rate in each direction, which all its links share.
struct HostInterface {
  Duration get_transfer_time(uint64_t size) const {
    return Duration(size * std::nano::den / bytes_per_second);
  }

  uint64_t bytes_per_second = 0;
  Duration send_end_time{};
  Duration receive_end_time{};
};

// The link between a rack and the rest of the network.
struct RackUplink {
  HostInterface interface{};  // Without a rate, it only counts.
  uint64_t received_bytes = 0;
};

// The links between hosts, which are named by Address::host. A fault applies to the frames that
// leave the sender's queue while it is active.
class SimulatedNetwork {
 public:
  explicit SimulatedNetwork(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Applies to each link that has no conditions of its own.
  void set_default_conditions(const LinkConditions& conditions) { conditions_ = conditions; }
  // nullopt restores the default.
  void set_link_conditions(const std::string& source, const std::string& destination,
                           const std::optional<LinkConditions>& conditions) {
    get_link(source, destination).conditions = conditions;
  }
  // Limits the large frames of `host`. Small ones pass them, as under fair queueing.
  void set_host_rate(const std::string& host, uint64_t bytes_per_second) {
    interfaces_[host].bytes_per_second = bytes_per_second;
  }
  // A large frame between `host` and a host outside `rack` also passes the rack's uplink.
  void set_host_rack(const std::string& host, const std::string& rack) {
    uplinks_by_host_[host] = &get_rack_uplink(rack);
  }
  RackUplink& get_rack_uplink(const std::string& rack) { return uplinks_[rack]; }
  // Gives `host` a finite capacity. Call it once. By default, network work takes no time.
  HostProcessor& set_host_costs(const std::string& host, const HostCosts& costs) {
    return processors_.try_emplace(host, scheduler_, costs).first->second;
  }
  // Returns null before set_host_costs().
  HostProcessor* find_processor(const std::string& host);
  // Counts the open connections that all processes of `host` have with `remote_host`.
  size_t count_connections(const std::string& host, const std::string& remote_host) const;
  // Bounds the send queue of each connection and priority. An empty queue accepts any frame.
  void set_queue_capacity(uint64_t byte_count) { queue_capacity_bytes_ = byte_count; }

  // A blocked link silently drops frames and close notifications. Connection attempts time out
  // unless both directions are open.
  void block_link(const std::string& source, const std::string& destination) {
    get_link(source, destination).is_blocked = true;
  }
  // Blocks both directions between each host of `left` and each host of `right`.
  void partition_hosts(const std::vector<std::string>& left, const std::vector<std::string>& right);
  // Blocks both directions between `host` and every other host that exists now.
  void isolate_host(const std::string& host);
  void heal_partitions();
  // Breaks the connections between two hosts. Both ends see kUnavailable.
  void reset_connections(const std::string& left, const std::string& right);

  // Retains the frames from `source` to `destination`: all, or those that `filter` selects.
  void hold_frames(const std::string& source, const std::string& destination,
                   FrameFilter filter = nullptr);
  // Stops holding, and delivers the held frames in order to the connections that are still open.
  void release_frames(const std::string& source, const std::string& destination);
  size_t get_held_frame_count(const std::string& source, const std::string& destination) {
    return get_link(source, destination).held_deliveries.size();
  }

  Link& get_link(const std::string& source, const std::string& destination) {
    return links_[{source, destination}];
  }
  // A host without power answers nothing, not even with a refusal.
  void set_host_powered(const std::string& host, bool is_powered);

 private:
  friend class SimulatedTransport;

  const LinkConditions& get_conditions(const Link& link) const {
    return link.conditions ? *link.conditions : conditions_;
  }
  Duration generate_latency(const Link& link) {
    return scheduler_.get_random().generate_duration(get_conditions(link).latency);
  }
  bool is_host_powered(const std::string& host) const;
  // Returns null if no host rate applies to a frame of `wire_size`.
  HostInterface* find_interface(const std::string& host, uint64_t wire_size);
  // Returns the time at which a frame that leaves `source` at `time` has passed the rack uplinks.
  Duration pass_uplinks(const std::string& source, const std::string& destination,
                        uint64_t wire_size, Duration time);

  Scheduler& scheduler_;
  LinkConditions conditions_;
  uint64_t queue_capacity_bytes_ = 64 * kMiB;
  std::map<std::pair<std::string, std::string>, Link> links_;
  std::map<std::string, HostInterface> interfaces_;
  std::map<std::string, RackUplink> uplinks_;
  std::map<std::string, RackUplink*> uplinks_by_host_;
  std::map<std::string, HostProcessor> processors_;
  std::map<std::string, bool> is_powered_by_host_;
  std::map<Address, SimulatedTransport*> listeners_;
  std::vector<SimulatedTransport*> transports_;
};

}  // namespace capfs::sim
