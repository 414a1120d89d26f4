#include "replica/test_group.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/store/store_factories.h"
#include "sim/store/simulated_store.h"

namespace capfs {
namespace {

constexpr Duration kPollInterval = 10ms;

}  // namespace

TestGroup::TestGroup(const TestGroupOptions& options)
    : rocksdb_directory_(options.rocksdb_directory),
      world_(options.seed),
      servers_(options.server_count) {
  // The tests cause many errors on purpose. SPDLOG_LEVEL=info shows them.
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  ClusterConfig config{.cluster_id = "test-cluster"};
  for (uint32_t index = 0; index < options.server_count; ++index) {
    const std::string name = fmt::format("metadata-{}", index);
    config.metadata_servers.push_back({.name = name, .address = {name, 7000}});
    servers_[index].host = &world_.get_host(name);
  }
  for (uint32_t index = 0; index < options.server_count; ++index) {
    servers_[index].options = {.config = config,
                               .server_index = index,
                               .store_factory = create_simulated_store_factory(get_disk(index)),
                               .snapshot_threshold_bytes = options.snapshot_threshold_bytes,
                               .log_segment_bytes = kKiB,
                               .raft_options = {.max_batch_bytes = kKiB,
                                                .max_in_flight_bytes = 16 * kKiB,
                                                .snapshot_chunk_bytes = kKiB,
                                                .min_retained_bytes = 512,
                                                .max_retained_bytes = 4 * kKiB}};
  }
}

TestGroup::~TestGroup() { world_.crash_all_processes(); }

proto::GetReplicaStatusResponse TestGroup::get_status(uint32_t index) const {
  return is_running(index) ? servers_[index].replica->get_status()
                           : proto::GetReplicaStatusResponse();
}

double TestGroup::get_metric(uint32_t index, const std::string& name) const {
  return servers_[index].metrics.get_value(name);
}

bool TestGroup::is_running(uint32_t index) const {
  return servers_[index].replica && servers_[index].process->is_running();
}

Result<void> TestGroup::start_server(uint32_t index) {
  kill_server(index);
  Server& server = servers_[index];
  server.process = &server.host->start_process();
  Disk* disk = &server.host->get_disk();
  if (!rocksdb_directory_.empty()) {
    const std::filesystem::path directory = rocksdb_directory_ / std::to_string(index);
    CAPFS_ASSIGN_OR_RETURN(server.real_disk, PosixDisk::open(directory));
    server.options.store_factory = create_rocksdb_store_factory(directory);
    disk = server.real_disk.get();
  }
  const auto create_service = [this, &server](ReplicaContext& context) {
    auto service = std::make_unique<RecordingService>(context, history_);
    server.service = service.get();
    return service;
  };
  server.replica = Replica::create(
      {server.process->get_loop(), server.process->get_transport(), *disk, server.metrics},
      server.options, {{ServiceId::kFiles, create_service}});

  const auto start = server.process->start_task(server.replica->start());
  EXPECT_TRUE(world_.run_until([&] { return start.is_complete() || !is_running(index); }));
  const Result<void> result =
      start.is_complete() ? start.get_result()
                          : make_error(ErrorCode::kUnavailable, "server_index={} crashed", index);
  if (!result) kill_server(index);
  return result;
}

void TestGroup::kill_server(uint32_t index) {
  Server& server = servers_[index];
  server.host->crash_processes();
  server.service = nullptr;
  server.replica.reset();
  server.real_disk.reset();
}

void TestGroup::start_stopped_servers() {
  for (uint32_t index = 0; index < get_server_count(); ++index) {
    if (!is_running(index)) EXPECT_OK(start_server(index));
  }
}

uint32_t TestGroup::start_and_wait_for_leader() {
  start_stopped_servers();
  EXPECT_TRUE(wait_until_replicated());
  return find_leader().value_or(0);
}

std::optional<uint32_t> TestGroup::find_leader() const {
  std::optional<uint32_t> leader;
  for (uint32_t index = 0; index < get_server_count(); ++index) {
    if (is_running(index) && servers_[index].service->get_context().is_leading() &&
        (!leader || get_status(index).term() > get_status(*leader).term())) {
      leader = index;
    }
  }
  return leader;
}

bool TestGroup::is_replicated() const {
  const std::optional<uint32_t> leader = find_leader();
  if (!leader) return false;
  const proto::GetReplicaStatusResponse leader_status = get_status(*leader);
  return leader_status.is_fully_replicated() &&
         std::ranges::all_of(leader_status.members(), [&](const auto& member) {
           const proto::GetReplicaStatusResponse status = get_status(member.server_index());
           return member.is_voter() && member.replica_id() == status.replica_id() &&
                  status.term() == leader_status.term() && !status.is_waiting_after_restart() &&
                  status.applied_index() == member.match_index() &&
                  status.applied_index() == leader_status.commit_index();
         });
}

bool TestGroup::wait_until_replicated(Duration timeout) {
  const Duration deadline = world_.get_time() + timeout;
  while (!is_replicated() && world_.get_time() < deadline) world_.advance_time(kPollInterval);
  return is_replicated();
}

std::string TestGroup::generate_command() { return fmt::format("command-{:08}", ++command_count_); }

bool TestGroup::commit_commands(size_t count, Duration timeout) {
  const Duration deadline = world_.get_time() + timeout;
  while (count > 0 && world_.get_time() < deadline) {
    const std::optional<uint32_t> leader = find_leader();
    const std::string command = generate_command();
    if (!leader || !get_service(*leader).propose(command)) {
      world_.advance_time(kPollInterval);
    } else if (world_.run_until([&] { return history_.acknowledged_commands.contains(command); },
                                10 * kPollInterval)) {
      --count;
    }
  }
  return count == 0;
}

bool TestGroup::has_applied_command(uint32_t index, const std::string& command) {
  ReplicaContext& context = get_service(index).get_context();
  bool is_stored = false;
  const auto read_record = [&] { is_stored = context.get_store().get(command).has_value(); };
  EXPECT_OK(world_.run_task(get_process(index), context.run_with_store(read_record)));
  return is_stored;
}

void TestGroup::expect_full_recovery() {
  start_stopped_servers();
  const bool is_recovered = commit_commands(1) && wait_until_replicated();
  for (uint32_t index = 0; index < get_server_count(); ++index) {
    const proto::GetReplicaStatusResponse status = get_status(index);
    EXPECT_TRUE(is_recovered) << fmt::format(
        "server_index={} role={} term={} applied_index={} is_waiting={} member_count={} {}", index,
        static_cast<int>(status.role()), status.term(), status.applied_index(),
        status.is_waiting_after_restart(), status.members_size(), status.failure_message());
    if (!is_recovered) continue;
    for (const std::string& command : history_.acknowledged_commands) {
      ASSERT_TRUE(has_applied_command(index, command))
          << "server_index=" << index << " lost " << command;
    }
  }
}

}  // namespace capfs
