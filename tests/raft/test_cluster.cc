#include "raft/test_cluster.h"

#include <gtest/gtest.h>

#include "support/result_assertions.h"

namespace capfs::raft {

bool involves_server(const Message& message, ServerIndex server_index) {
  return message.from_server_index() == server_index || message.to_server_index() == server_index;
}

TestCluster::TestCluster(size_t voter_count, Options options, size_t spare_count)
    : options_(options), random_(options.random_seed), servers_(voter_count + spare_count) {
  Membership membership;
  for (ServerIndex index = 0; index < servers_.size(); ++index) {
    restart_server(index, make_empty_disk());
    if (index < voter_count) membership.push_back({get_replica_id(index), index, true});
  }
  for (const Member& member : membership) {
    EXPECT_OK(get_node(member.server_index).bootstrap(membership));
  }
  deliver_messages();
}

std::optional<ServerIndex> TestCluster::find_leader() {
  std::optional<ServerIndex> leader;
  for (ServerIndex index = 0; index < servers_.size(); ++index) {
    if (!servers_[index].host || !get_node(index).is_leader()) continue;
    if (!leader || get_node(index).get_term() > get_node(*leader).get_term()) leader = index;
  }
  return leader;
}

DiskContent TestCluster::make_empty_disk() {
  return {.log = {.replica_id = random_() | 1, .is_new = true}};
}

void TestCluster::crash_server(ServerIndex index) {
  if (servers_[index].host) checker_.record_crash(get_host(index));
  servers_[index].host.reset();
}

void TestCluster::restart_server(ServerIndex index, std::optional<DiskContent> disk) {
  crash_server(index);
  Server& server = servers_[index];
  if (disk) server.disk = std::move(*disk);
  options_.server_index = index;
  options_.random_seed = random_();
  server.host = std::make_unique<MemoryHost>(options_, server.disk);
  check_server(index);
}

void TestCluster::execute_output(ServerIndex index) {
  MemoryHost& host = get_host(index);
  check_server(index);
  while (host.node->has_output()) {
    Output output = host.node->take_output();
    checker_.check_output(host, output);
    for (Message& message : output.messages) network.push_back(std::move(message));
    if (output.log_write) {
      host.log_write = std::move(output.log_write);
      servers_[index].write_age_ticks = 0;
    }
    std::ranges::move(output.snapshot_reads, std::back_inserter(host.snapshot_reads));
    for (const Entry& entry : output.committed_entries) {
      host.state = compute_next_state(host.state, entry);
      host.applied_index = entry.index;
    }
    host.confirmed_read_id = std::max(host.confirmed_read_id, output.confirmed_read_id);
    if (output.snapshot_step) host.snapshot_step = std::move(output.snapshot_step);
  }
}

void TestCluster::deliver_message(const Message& message) {
  const ServerIndex index = message.to_server_index();
  if (!get_server(index).host) return;
  EXPECT_OK(get_node(index).receive(message));
  check_server(index);
}

ReadId TestCluster::request_read(ServerIndex index) {
  const ReadId read_id = get_node(index).request_read().value();
  checker_.record_read(get_host(index), read_id);
  return read_id;
}

bool TestCluster::complete_io(ServerIndex index) {
  const Server& server = servers_[index];
  MemoryHost& host = *server.host;
  if (!host.snapshot_reads.empty()) {
    host.complete_snapshot_read();
  } else if (server.is_disk_paused) {
    return false;
  } else if (host.snapshot_step) {
    host.complete_snapshot_step();
  } else if (host.log_write && server.write_age_ticks >= server.write_delay_ticks) {
    host.complete_log_write();
  } else {
    return false;
  }
  return true;
}

void TestCluster::deliver_messages() {
  while (true) {
    for (ServerIndex index = 0; index < servers_.size(); ++index) {
      if (!servers_[index].host) continue;
      do {
        execute_output(index);
      } while (complete_io(index));
    }
    // Replicas that have diverged may exchange messages forever.
    if (network.empty() || testing::Test::HasFailure()) return;
    for (const Message& message : std::exchange(network, {})) {
      if (only_candidate_ && message.has_vote_request() &&
          message.from_server_index() != *only_candidate_) {
        continue;
      }
      if (should_drop && should_drop(message)) {
        dropped_messages.push_back(message);
      } else {
        deliver_message(message);
      }
    }
  }
}

void TestCluster::run_ticks(uint32_t tick_count) {
  run_until([] { return false; }, tick_count);
}

bool TestCluster::run_until(const std::function<bool()>& condition, uint32_t max_ticks) {
  deliver_messages();
  for (uint32_t tick = 0; !condition(); ++tick) {
    if (tick == max_ticks) return false;
    for (Server& server : servers_) {
      ++server.write_age_ticks;
      if (server.host) server.host->node->tick();
    }
    deliver_messages();
  }
  return true;
}

bool TestCluster::elect_leader(ServerIndex index) {
  only_candidate_ = index;
  const bool is_elected = run_until([&] { return find_leader() == index; });
  only_candidate_.reset();
  return is_elected;
}

LogIndex TestCluster::replicate_command(ServerIndex index, std::string_view command) {
  const LogPosition position = get_node(index).propose(Buffer::copy_from(command)).value();
  deliver_messages();
  return position.index;
}

void TestCluster::take_snapshot(ServerIndex index, size_t padding_bytes) {
  get_host(index).begin_snapshot(padding_bytes);
  get_host(index).complete_snapshot();
}

void TestCluster::isolate_server(ServerIndex index) {
  should_drop = [index](const Message& message) { return involves_server(message, index); };
}

}  // namespace capfs::raft
