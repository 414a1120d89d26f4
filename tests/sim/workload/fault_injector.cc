#include "sim/workload/fault_injector.h"

#include <spdlog/spdlog.h>

#include <span>

#include "base/shard_placement.h"
#include "sim/workload/random_selection.h"

namespace capfs::sim {
namespace {

// Two clocks that drift in opposite directions use half of the lease's margin.
constexpr int64_t kMaxDriftPpm = 50'000;
// A client refuses writes until it has uploaded the chunks that were refused, which any fault may
// delay.
constexpr Duration kNoSpaceRetryTimeout = 10s;

LinkConditions generate_link_conditions(Random& random) {
  return {.latency = {50us, select_one<Duration>(random, {300us, 5ms, 40ms})},
          .bytes_per_second = select_one<uint64_t>(random, {kGiB, kGiB, 2 * kMiB}),
          .loss_rate = select_one(random, {0.0, 0.01, 0.1}),
          .duplication_rate = select_one(random, {0.0, 0.05, 0.3}),
          .reordering_rate = select_one(random, {0.0, 0.05, 0.3}),
          .reordering_delay = {1ms, select_one<Duration>(random, {10ms, 200ms, 3s})}};
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, ClientPool& clients, Recorder& recorder)
    : cluster_(cluster),
      clients_(clients),
      recorder_(recorder),
      random_(cluster.get_world().get_random()) {
  World& world = cluster.get_world();
  const std::vector<std::string> metadata_hosts = cluster.list_metadata_hosts();
  const size_t minority_count = get_metadata_replica_count(cluster.get_config()) / 2;
  const size_t victim_count = random_.generate_between(0, minority_count);
  const size_t first_victim_index = random_.generate_below(metadata_hosts.size());
  for (size_t index = 0; index < metadata_hosts.size(); ++index) {
    const bool is_victim = (index + first_victim_index) % metadata_hosts.size() < victim_count;
    // Under the restart rule, a restart beside that many lost disks needs an administrator.
    hosts_.push_back({&world.get_host(metadata_hosts[index]), HostKind::kMetadata, index, is_victim,
                      is_victim || victim_count < minority_count});
  }
  const std::vector<std::string> data_hosts = cluster.list_data_hosts();
  const size_t victim_index = random_.generate_below(data_hosts.size());
  for (size_t index = 0; index < data_hosts.size(); ++index) {
    hosts_.push_back(
        {&world.get_host(data_hosts[index]), HostKind::kData, index, index == victim_index});
  }
  for (size_t index = 0; index < cluster.get_client_count(); ++index) {
    hosts_.push_back({&cluster.get_client(index).get_host(), HostKind::kClient, index, true});
  }

  const std::vector<FaultKind> all_kinds{
      {"degraded network", &FaultInjector::degrade_network, false},
      {"degraded link", &FaultInjector::degrade_link, false},
      {"delayed link", &FaultInjector::delay_link, false},
      {"connection reset", &FaultInjector::reset_connections, false},
      {"one-way partition", &FaultInjector::block_link, false},
      {"isolated host", &FaultInjector::isolate_host, false},
      {"split network", &FaultInjector::split_network, false},
      {"clock drift", &FaultInjector::drift_clock, false},
      {"wall clock step", &FaultInjector::step_wall_clock, false},
      {"pause", &FaultInjector::pause_host, true},
      {"crash", &FaultInjector::crash_host, true},
      {"power loss", &FaultInjector::cut_power, true},
      {"stop at a disk operation", &FaultInjector::stop_at_disk_operation, true},
      {"power loss of all servers", &FaultInjector::cut_power_of_servers, false},
      {"client shutdown", &FaultInjector::shut_down_client, false},
      {"empty or old disk", &FaultInjector::replace_disk, true},
      {"old disk in the only quorum", &FaultInjector::roll_back_quorum_member, true},
      {"disk errors", &FaultInjector::fail_disk, true},
      {"slow disk", &FaultInjector::slow_disk, true},
      {"bit rot", &FaultInjector::flip_bits, false},
      {"full disks", &FaultInjector::fill_disks, false},
      {"wrong bytes from a peer", &FaultInjector::corrupt_peer_replies, false},
  };
  // A run with few kinds has many faults of each, and few excuses for an error.
  const double selection_rate = select_one(random_, {0.15, 0.4, 1.0});
  for (const FaultKind& kind : all_kinds) {
    if (random_.generate_bool(selection_rate)) kinds_.push_back(kind);
  }
  kinds_.push_back(select_one(random_, {all_kinds[5], all_kinds[9]}));
}

void FaultInjector::add_full_data_servers() {
  kinds_.insert(kinds_.end(), 1 + (kinds_.size() / 3),
                {"full disks", &FaultInjector::fill_data_disks, false});
}

void FaultInjector::add_long_lack_of_space() {
  kinds_.insert(kinds_.end(), kinds_.size(),
                {"full disks", &FaultInjector::fill_data_disks, false, 20s});
}

void FaultInjector::inject_fault() {
  const FaultKind& kind = kinds_[random_.generate_below(kinds_.size())];
  Host& host = select_host();
  if (kind.is_exclusive && host.has_fault) return;
  Callback end_callback = (this->*kind.inject)(host);
  if (!end_callback) return;

  const Duration lease = cluster_.get_config().lease_duration;
  const Duration duration =
      kind.min_duration +
      random_.generate_duration({1ms, select_one<Duration>(random_, {100ms, lease, 2 * lease})});
  spdlog::info("fault_id={} begins: {} at host={} for duration_ms={}", fault_count_ + 1, kind.name,
               host.simulated->get_name(), duration / 1ms);
  recorder_.count_probe(fmt::format("fault: {}", kind.name));
  host.has_fault |= kind.is_exclusive;
  schedule_fault_end(duration, [&host, is_exclusive = kind.is_exclusive,
                                end_callback = std::move(end_callback)]() mutable {
    if (is_exclusive) host.has_fault = false;
    end_callback();
  });
}

void FaultInjector::schedule_fault_end(Duration delay, Callback end_callback) {
  const size_t fault_id = ++fault_count_;
  active_faults_[fault_id] = [this, end_callback = std::move(end_callback),
                              records = std::exchange(new_records_, {})]() mutable {
    end_callback();
    for (FaultRecord* record : records) record->end = recorder_.get_history().advance_tick();
  };
  cluster_.get_world().schedule_callback(delay, [this, fault_id] { end_fault(fault_id); });
}

void FaultInjector::end_fault(size_t fault_id) {
  auto node = active_faults_.extract(fault_id);
  if (!node) return;
  spdlog::info("fault_id={} ends", fault_id);
  node.mapped()();
}

void FaultInjector::end_all_faults() {
  while (!active_faults_.empty()) end_fault(active_faults_.begin()->first);
  restart_exited_processes();
  if (no_space_record_ == nullptr) return;
  cluster_.get_world().schedule_callback(kNoSpaceRetryTimeout, [this] {
    no_space_record_->end = recorder_.get_history().advance_tick();
  });
}

void FaultInjector::restart_exited_processes() {
  for (Host& host : hosts_) {
    if (host.has_fault || is_running(host)) continue;
    restart_host(host);
    // With both copies of its identity damaged, a data server tells the administrator to do this.
    if (host.kind == HostKind::kData && host.has_flipped_bits && !is_running(host)) {
      recorder_.count_probe("data disks emptied after a refused start");
      host.simulated->get_disk().erase_all();
      restart_host(host);
    }
  }
}

FaultInjector::Host& FaultInjector::select_host() {
  const SimulatedHost* leader = random_.generate_bool(0.15) ? cluster_.find_leader_host() : nullptr;
  if (leader != nullptr) return *std::ranges::find(hosts_, leader, &Host::simulated);
  const size_t candidate_count =
      random_.generate_bool(0.25) ? cluster_.get_client_count() : hosts_.size();
  return hosts_[hosts_.size() - 1 - random_.generate_below(candidate_count)];
}

bool FaultInjector::is_running(const Host& host) {
  if (host.kind == HostKind::kMetadata) return cluster_.is_metadata_server_running(host.index);
  if (host.kind == HostKind::kData) return cluster_.find_data_server(host.index) != nullptr;
  return clients_.find_calls(host.index) != nullptr;
}

void FaultInjector::restart_host(Host& host) {
  spdlog::info("host={} restarts", host.simulated->get_name());
  if (host.kind == HostKind::kMetadata) cluster_.start_metadata_server(host.index);
  if (host.kind == HostKind::kData) cluster_.start_data_server(host.index);
  if (host.kind == HostKind::kClient) clients_.restart_client(host.index);
}

Callback FaultInjector::make_restart(Host& host) {
  if (host.kind == HostKind::kClient) record_fault(FaultEffect::kSessionEnd, host.index);
  return [this, &host] {
    host.simulated->get_disk().set_operation_trigger(0, nullptr);
    if (!is_running(host)) restart_host(host);
  };
}

void FaultInjector::record_fault(FaultEffect effect, std::optional<size_t> client_index) {
  new_records_.push_back(&recorder_.start_fault(effect, client_index));
}

void FaultInjector::record_link_fault(const Host& source, const Host& destination) {
  for (const auto& [client, server] :
       {std::pair(&source, &destination), std::pair(&destination, &source)}) {
    if (client->kind == HostKind::kClient && server->kind == HostKind::kMetadata) {
      record_fault(FaultEffect::kSessionEnd, client->index);
    }
  }
}

// ---- Network ----

Callback FaultInjector::degrade_network(Host& /*host*/) {
  record_fault(FaultEffect::kSessionEnd, std::nullopt);
  cluster_.get_network().set_default_conditions(generate_link_conditions(random_));
  return [this] { cluster_.get_network().set_default_conditions({}); };
}

Callback FaultInjector::corrupt_peer_replies(Host& host) {
  if (host.kind != HostKind::kClient) return nullptr;
  const auto set_rate = [this, &host](double rate) {
    for (const Host& peer : hosts_) {
      if (peer.kind != HostKind::kClient) continue;
      cluster_.get_network()
          .get_link(host.simulated->get_name(), peer.simulated->get_name())
          .payload_corruption_rate = rate;
    }
  };
  set_rate(1);
  return [set_rate] { set_rate(0); };
}

Callback FaultInjector::degrade_link(Host& host) {
  const Host& peer = select_host();
  record_link_fault(host, peer);
  const std::string& source = host.simulated->get_name();
  const std::string& destination = peer.simulated->get_name();
  cluster_.get_network().set_link_conditions(source, destination,
                                             generate_link_conditions(random_));
  return [this, source, destination] {
    cluster_.get_network().set_link_conditions(source, destination, std::nullopt);
  };
}

Callback FaultInjector::delay_link(Host& host) {
  const Host& peer = select_host();
  record_link_fault(host, peer);
  const std::string& source = host.simulated->get_name();
  const std::string& destination = peer.simulated->get_name();
  cluster_.get_network().hold_frames(source, destination);
  return
      [this, source, destination] { cluster_.get_network().release_frames(source, destination); };
}

Callback FaultInjector::reset_connections(Host& host) {
  for (const Host& peer : hosts_) {
    if (&peer != &host && random_.generate_bool(0.7)) {
      cluster_.get_network().reset_connections(host.simulated->get_name(),
                                               peer.simulated->get_name());
    }
  }
  return [] {};
}

Callback FaultInjector::block_links(std::vector<std::pair<Host*, Host*>> links) {
  std::vector<Link*> blocked_links;
  for (const auto& [source, destination] : links) {
    record_link_fault(*source, *destination);
    Link& link = cluster_.get_network().get_link(source->simulated->get_name(),
                                                 destination->simulated->get_name());
    if (!std::exchange(link.is_blocked, true)) blocked_links.push_back(&link);
  }
  return [blocked_links] {
    for (Link* link : blocked_links) link->is_blocked = false;
  };
}

Callback FaultInjector::block_link(Host& host) {
  std::vector<std::pair<Host*, Host*>> links;
  const bool is_outbound = random_.generate_bool(0.5);
  const double peer_rate = select_one(random_, {0.3, 1.0});
  for (Host& peer : hosts_) {
    if (!random_.generate_bool(peer_rate)) continue;
    links.emplace_back(is_outbound ? &host : &peer, is_outbound ? &peer : &host);
  }
  return block_links(std::move(links));
}

Callback FaultInjector::isolate_host(Host& host) {
  std::vector<std::pair<Host*, Host*>> links;
  // From all hosts, or from one kind of server.
  const HostKind reachable_kind =
      select_one(random_, {HostKind::kMetadata, HostKind::kData, HostKind::kClient});
  const bool is_total = random_.generate_bool(0.5);
  for (Host& peer : hosts_) {
    if (is_total || peer.kind != reachable_kind)
      links.insert(links.end(), {{&host, &peer}, {&peer, &host}});
  }
  return block_links(std::move(links));
}

Callback FaultInjector::split_network(Host& /*host*/) {
  const uint64_t sides = random_.generate();
  std::vector<std::pair<Host*, Host*>> links;
  for (size_t source = 0; source < hosts_.size(); ++source) {
    for (size_t destination = 0; destination < hosts_.size(); ++destination) {
      if ((((sides >> source) ^ (sides >> destination)) & 1) != 0)
        links.emplace_back(&hosts_[source], &hosts_[destination]);
    }
  }
  return block_links(std::move(links));
}

// ---- Clocks and processes ----

Callback FaultInjector::drift_clock(Host& host) {
  host.simulated->get_clock().set_drift_ppm(select_one(random_, {-kMaxDriftPpm, kMaxDriftPpm}));
  return [] {};
}

Callback FaultInjector::step_wall_clock(Host& host) {
  const auto step = select_one<Duration>(random_, {2s, 1h});
  host.simulated->get_clock().step_wall_clock(random_.generate_bool(0.5) ? step : -step);
  return [] {};
}

Callback FaultInjector::pause_host(Host& host) {
  if (host.kind == HostKind::kClient) record_fault(FaultEffect::kSessionEnd, host.index);
  host.simulated->pause_processes();
  return [&host] { host.simulated->resume_processes(); };
}

Callback FaultInjector::crash_host(Host& host) {
  if (!host.may_restart) return nullptr;
  host.simulated->crash_processes();
  return make_restart(host);
}

Callback FaultInjector::cut_power(Host& host) {
  if (!host.may_restart) return nullptr;
  host.simulated->cut_power();
  return make_restart(host);
}

Callback FaultInjector::stop_at_disk_operation(Host& host) {
  if (!host.may_restart) return nullptr;
  const uint64_t operation_index = random_.generate_below(20);
  if (random_.generate_bool(0.3)) {
    host.simulated->crash_at_disk_operation(operation_index);
  } else {
    host.simulated->cut_power_at_disk_operation(operation_index);
  }
  return make_restart(host);
}

Callback FaultInjector::cut_power_of_servers(Host& /*host*/) {
  if (!std::ranges::all_of(hosts_, &Host::may_restart)) return nullptr;
  std::vector<Host*> servers;
  for (Host& host : hosts_) {
    if (host.kind == HostKind::kClient) continue;
    host.simulated->cut_power();
    if (!std::exchange(host.has_fault, true)) servers.push_back(&host);
  }
  return [this, servers] {
    for (Host* host : servers) host->has_fault = false;
    restart_exited_processes();
  };
}

Callback FaultInjector::shut_down_client(Host& host) {
  if (host.kind != HostKind::kClient) return nullptr;
  clients_.shut_down_client(host.index);
  return [] {};
}

// ---- Disks ----

Callback FaultInjector::replace_disk(Host& host) {
  if (!host.may_lose_disk) return nullptr;
  SimulatedDisk& disk = host.simulated->get_disk();
  host.simulated->cut_power();
  const DiskImage old_image = std::exchange(host.old_image, disk.copy_image());
  if (old_image) {
    recorder_.count_probe("old disks");
    disk.restore_image(old_image);
  } else if (random_.generate_bool(0.6)) {
    recorder_.count_probe("empty disks");
    disk.erase_all();
  }
  return make_restart(host);
}

Callback FaultInjector::roll_back_quorum_member(Host& host) {
  if (host.kind != HostKind::kMetadata || !host.may_lose_disk) return nullptr;
  const size_t replica_count = cluster_.get_config().metadata_servers.size();
  // Blocks the replicas from `first_distance` after `host` on, just short of a majority.
  const auto block_minority = [this, &host, replica_count](size_t first_distance) {
    std::vector<std::pair<Host*, Host*>> links;
    for (size_t count = 0; count < replica_count / 2; ++count) {
      Host& replica = hosts_[(host.index + first_distance + count) % replica_count];
      for (Host& peer : std::span(hosts_).first(replica_count)) {
        links.insert(links.end(), {{&replica, &peer}, {&peer, &replica}});
      }
    }
    return block_links(std::move(links));
  };
  return [this, &host, replica_count, block_minority, unblock = block_minority(1),
          image = host.simulated->get_disk().copy_image()]() mutable {
    unblock();
    schedule_fault_end(2s, block_minority(1 + (replica_count / 2)));
    host.simulated->cut_power();
    host.simulated->get_disk().restore_image(image);
    restart_host(host);
  };
}

Callback FaultInjector::fail_disk(Host& host) {
  // A replica restarts after a storage error.
  if (!host.may_restart) return nullptr;
  if (host.kind == HostKind::kClient) record_fault(FaultEffect::kDamagedSpill, host.index);
  const auto select_rate = [this] { return select_one(random_, {0.0, 0.05, 0.3, 1.0}); };
  // A block that cannot be read counts as lost.
  host.simulated->get_disk().set_conditions(
      {.read_error_rate = host.may_lose_disk ? select_rate() : 0,
       .write_error_rate = select_rate(),
       .sync_error_rate = select_rate(),
       .store_miss_rate = select_rate()});
  return [&host] { host.simulated->get_disk().set_conditions({}); };
}

Callback FaultInjector::slow_disk(Host& host) {
  host.simulated->get_disk().set_conditions(
      {.operation_delay = {0ms, select_one<Duration>(random_, {5ms, 100ms})},
       .store_miss_rate = select_one(random_, {0.0, 0.05, 0.5}),
       .store_miss_delay = select_one<Duration>(random_, {0s, 0s, 0s, kMaxStoreMissDelay})});
  return [&host] { host.simulated->get_disk().set_conditions({}); };
}

Callback FaultInjector::flip_bits(Host& host) {
  if (!host.may_lose_disk || !host.simulated->is_up()) return nullptr;
  if (host.kind == HostKind::kClient) record_fault(FaultEffect::kDamagedSpill, host.index);
  host.has_flipped_bits = true;
  for (uint64_t count = select_one(random_, {1, 5, 40}); count > 0; --count) {
    host.simulated->get_disk().flip_random_bit();
  }
  return [] {};
}

Callback FaultInjector::fill_data_disks(Host& /*host*/) {
  return fill_disks(*std::ranges::find(hosts_, HostKind::kData, &Host::kind));
}

Callback FaultInjector::fill_disks(Host& host) {
  const bool fills_all_data_servers = host.kind == HostKind::kData && random_.generate_bool(0.5);
  if (host.kind == HostKind::kData && no_space_record_ == nullptr) {
    no_space_record_ = &recorder_.start_fault(FaultEffect::kNoSpace, std::nullopt);
  }
  std::vector<SimulatedDisk*> disks;
  for (const Host& other : hosts_) {
    if (!other.may_restart || (fills_all_data_servers ? other.kind != host.kind : &other != &host))
      continue;
    SimulatedDisk* disk = disks.emplace_back(&other.simulated->get_disk());
    disk->set_conditions(
        {.capacity_bytes = disk->get_used_bytes() + random_.generate_below(16 * kKiB),
         .store_miss_rate = select_one(random_, {0.0, 0.3})});
  }
  if (disks.empty()) return nullptr;
  return [disks] {
    for (SimulatedDisk* disk : disks) disk->set_conditions({});
  };
}

}  // namespace capfs::sim
