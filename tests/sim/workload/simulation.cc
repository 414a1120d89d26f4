#include "sim/workload/simulation.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <array>

#include "base/shard_placement.h"
#include "metadata/files/state_machine/invariants.h"
#include "protocol/cluster.pb.h"
#include "protocol/limits.h"
#include "rpc/leader_client.h"
#include "sim/checker/checker.h"
#include "sim/workload/authority_observer.h"
#include "sim/workload/fault_injector.h"
#include "sim/workload/quota_administrator.h"
#include "sim/workload/quota_refusal_checker.h"
#include "sim/workload/random_options.h"
#include "sim/workload/random_selection.h"
#include "sim/workload/reconfigurer.h"

namespace capfs::sim {
namespace {

constexpr Duration kMaxFaultPhaseDuration = 40s;
// For each condition that must hold once the faults have stopped.
constexpr Duration kProgressTimeout = 60s;
constexpr Duration kPollInterval = 100ms;
constexpr uint64_t kOperationsAfterFaults = 50;

constexpr std::array kProbedMetadataMetrics{
    "capfs_shard_name_filter_builds_total", "capfs_replica_created_snapshots_total",
    "capfs_replica_failures_total",         "capfs_replica_installed_snapshots_total",
    "capfs_replica_store_waits_total",      "capfs_shard_refused_renewals_total"};
constexpr std::array kProbedDataMetrics{
    "capfs_data_collected_chunks_total", "capfs_data_damaged_chunks_total",
    "capfs_data_degraded_writes_total",  "capfs_data_assembled_chunks_total",
    "capfs_data_rejected_recipes_total", "capfs_data_repaired_chunks_total"};

// Prefixes the lines of the default logger with the simulated time.
class SimulatedTimeFormatter final : public spdlog::formatter {
 public:
  explicit SimulatedTimeFormatter(const World& world) : world_(world) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    fmt::format_to(std::back_inserter(output), "{:>9} {} {}\n", world_.get_time() / 1us,
                   spdlog::level::to_short_c_str(message.level), message.payload);
  }
  std::unique_ptr<formatter> clone() const override {
    return std::make_unique<SimulatedTimeFormatter>(world_);
  }

 private:
  const World& world_;
};

class Simulation {
 public:
  Simulation(uint64_t seed, uint32_t shard_count, bool is_reconfigured)
      : options_(generate_cluster_options(seed)),
        cluster_(add_shards_and_observers(options_, shard_count, is_reconfigured)),
        world_(cluster_.get_world()),
        administrator_(world_.get_host("administrator").start_process(Role::kAdministrator)),
        endpoint_(administrator_.get_loop(), administrator_.get_transport()),
        reconfigurer_(is_reconfigured
                          ? std::make_unique<Reconfigurer>(cluster_, recorder_, shard_count)
                          : nullptr),
        workload_(world_.get_random(), shard_count > 1, /*has_shifted_content=*/seed % 7 == 5),
        clients_(cluster_, workload_, recorder_),
        faults_(cluster_, clients_, recorder_) {
    if (seed % 11 == 7) {
      workload_.add_temporary_files();
      faults_.add_full_data_servers();
    }
    if (seed % 1'000'000 > 900'000) {
      workload_.add_protected_files();
    } else if (seed % 1'000'000 > 800'000) {
      workload_.add_changes_that_free_space();
      faults_.add_long_lack_of_space();
    } else if (seed % 1'000'000 > 700'000) {
      clients_.add_subscriptions();
    } else if (seed % 1'000'000 > 600'000) {
      if (seed % 13 < 3) workload_.add_protected_files();
      workload_.add_copies();
    } else if (seed % 1'000'000 > 200'000 && seed % 1'000'000 <= 300'000) {
      workload_.add_cold_reads();
    }
    if (seed % 1'000'000 > 400'000 && seed % 1'000'000 <= 500'000) {
      if (seed % 2 == 0) workload_.add_copies();
      quotas_ = std::make_unique<QuotaAdministrator>(cluster_, recorder_);
    }
    recorder_.set_world(world_);
    spdlog::set_formatter(std::make_unique<SimulatedTimeFormatter>(world_));
  }

  ~Simulation() {
    world_.crash_all_processes();
    spdlog::set_pattern("%+");
  }

  SimulationResult run_phases() {
    spdlog::info(
        "seed={} metadata_server_count={} data_server_count={} client_count={} lease_ms={}",
        options_.seed, options_.metadata_server_count, options_.data_server_count,
        options_.client_count, options_.lease_duration / 1ms);
    for (const auto phase : {&Simulation::run_faults, &Simulation::finish_workload,
                             &Simulation::read_all_files, &Simulation::check_healing}) {
      if (recorder_.get_verdict()) recorder_.report_violation((this->*phase)());
    }
    world_.crash_all_processes();
    for (size_t index = 0; index < options_.client_count; ++index) clients_.record_exit(index);
    if (recorder_.get_verdict()) recorder_.report_violation(check_history(recorder_.get_history()));
    if (recorder_.get_verdict()) {
      recorder_.report_violation(quota_refusals_.check_refusals(recorder_.get_history()));
    }
    count_final_probes();
    return {recorder_.get_verdict(), std::move(recorder_.get_probes()), world_.get_trace_hash()};
  }

 private:
  ClusterOptions add_shards_and_observers(ClusterOptions options, uint32_t shard_count,
                                          bool is_reconfigured) {
    options.shard_count = is_reconfigured ? 1 : shard_count;
    for (ShardId shard_id = 0; shard_id < shard_count; ++shard_id) {
      authorities_.emplace_back(recorder_, shard_id,
                                [this](size_t index) { check_client_bits(index); });
    }
    options.observe_command = [this](ShardId shard_id, const CommittedCommand& command) {
      authorities_.at(shard_id).observe_command(command);
      quota_refusals_.record_shares(
          shard_id, world_.get_time(),
          authorities_.at(shard_id).get_state().get_namespace().get_totals().quotas());
    };
    options.create_kernel_cache = [this](World& world, SimulatedHost& host,
                                         SimulatedProcess& process) {
      const auto max_delay =
          select_one<Duration>(world.get_random(), {100us, 2ms, options_.lease_duration / 20});
      return std::make_unique<KernelModel>(world, host, process, recorder_,
                                           DurationRange{0us, max_delay});
    };
    return options;
  }

  // ---- Invariants across processes ----

  // The log's invariants exclude conflicts among held bits, so this also excludes them among used
  // bits.
  void check_client_bits(size_t index) {
    SimulatedClient& client = cluster_.get_client(index);
    if (!client.get_process().is_running()) return;
    const auto check_bits = [&](std::string_view user, const auto& used_bits) {
      for (const auto& [inode_id, bits] : used_bits) {
        const CapabilityBits held_bits =
            authorities_.at(get_shard_id(inode_id)).get_held_bits(index, inode_id);
        if (has_bits(held_bits, bits)) continue;
        recorder_.report_violation(make_error(
            ErrorCode::kCorrupt,
            "the {} of client={} uses bits={:#x} of inode_id={}, but the log has held_bits={:#x}",
            user, index, bits, inode_id, held_bits));
      }
    };
    auto daemon_bits = client.get_client().list_usable_bits();
    for (auto& [inode_id, bits] : daemon_bits) {
      if (!has_bits(bits, kStage)) continue;
      bits &= ~kStage;
      recorder_.report_violation(
          authorities_.at(get_shard_id(inode_id))
              .check_stage(index, inode_id, client.get_client().list_staged_extents(inode_id)));
    }
    check_bits("daemon", daemon_bits);
    check_bits("kernel", client.get_kernel_cache<KernelModel>().list_used_bits());
  }

  // Tests `predicate` periodically. A violation also ends the wait.
  template <typename Predicate>
  Result<void> wait_until(std::string_view condition, Predicate predicate) {
    for (const Duration deadline = world_.get_time() + kProgressTimeout; !predicate();) {
      CAPFS_RETURN_IF_ERROR(recorder_.get_verdict());
      if (world_.get_time() >= deadline) {
        const Operation* operation = recorder_.find_running_operation();
        return make_error(ErrorCode::kTimeout, "no progress: timeout until {}{}", condition,
                          operation == nullptr ? "" : "; oldest operation: " + operation->format());
      }
      advance_time(kPollInterval);
    }
    return {};
  }

  void advance_time(Duration duration) {
    world_.advance_time(duration);
    for (size_t index = 0; index < options_.client_count; ++index) check_client_bits(index);
    if (authorities_.size() > 1 && !has_decided_transaction()) {
      std::vector<const files::FileState*> states;
      states.reserve(authorities_.size());
      for (const AuthorityObserver& authority : authorities_)
        states.push_back(&authority.get_state());
      recorder_.report_violation(files::check_tree(states));
    }
  }

  bool has_decided_transaction() const {
    return std::ranges::any_of(authorities_, [](const AuthorityObserver& authority) {
      return std::ranges::any_of(authority.get_state().get_tables().transactions.get_transactions(),
                                 [](const auto& entry) { return entry.second.has_decision(); });
    });
  }

  // ---- Phases ----

  uint64_t get_operation_count() { return recorder_.get_finished_count(); }

  Result<void> run_faults() {
    // The first start needs every server.
    CAPFS_RETURN_IF_ERROR(
        wait_until("the cluster has formed", [&] { return is_metadata_replicated(); }));
    if (reconfigurer_) reconfigurer_->start_changes();
    if (quotas_) quotas_->start_changes();
    Random& random = world_.get_random();
    const DurationRange interval{0ms, select_one<Duration>(random, {300ms, 1s, 3s})};
    while (faults_.get_fault_count() == 0 || (get_operation_count() < kMinOperationCount &&
                                              world_.get_time() < kMaxFaultPhaseDuration)) {
      CAPFS_RETURN_IF_ERROR(recorder_.get_verdict());
      faults_.inject_fault();
      advance_time(random.generate_duration(interval));
      faults_.restart_exited_processes();
    }
    faults_.end_all_faults();
    return wait_until("the topology changes are finished", [&] {
      faults_.restart_exited_processes();
      return !reconfigurer_ || reconfigurer_->finish_changes();
    });
  }

  Result<void> finish_workload() {
    const uint64_t target_count =
        std::max(kMinOperationCount, get_operation_count() + kOperationsAfterFaults);
    while (get_operation_count() < target_count) {
      CAPFS_RETURN_IF_ERROR(wait_until("an operation finishes", [&, count = get_operation_count()] {
        faults_.restart_exited_processes();
        return get_operation_count() > count;
      }));
    }
    workload_.stop_applications();
    if (quotas_) quotas_->stop_changes();
    CAPFS_RETURN_IF_ERROR(wait_until("all operations finish", [&] {
      faults_.restart_exited_processes();
      return !clients_.has_running_application();
    }));
    for (size_t index = 0; index < options_.client_count; ++index) clients_.shut_down_client(index);
    return wait_until("all clients have shut down", [&] { return !clients_.has_running_client(); });
  }

  Result<void> read_all_files() {
    cluster_.get_client(0).get_host().get_disk().erase_all();
    clients_.restart_client(0);
    const PendingTask<void> task =
        cluster_.get_client(0).start(read_tree(clients_.find_calls(0), kRootInodeId));
    CAPFS_RETURN_IF_ERROR(
        wait_until("a new client has read all files", [&] { return task.is_complete(); }));
    clients_.shut_down_client(0);
    return {};
  }

  // Reads each range that was ever written, also of files that it has to recover first.
  Task<> read_tree(SystemCalls* calls, InodeId inode_id) {
    const std::optional<proto::Attributes> attributes = co_await calls->stat_inode(inode_id);
    if (attributes && S_ISDIR(attributes->mode())) {
      for (const auto& [name, child_id] : co_await calls->list_directory(inode_id))
        co_await read_tree(calls, child_id);
      co_return;
    }
    const std::optional<Descriptor> descriptor = co_await calls->open_file(inode_id, false);
    if (!descriptor) co_return;
    co_await calls->recover_file(inode_id);
    RangeSet written_ranges;
    bool has_copy = false;
    for (const Operation& operation : recorder_.get_history().operations) {
      if (operation.inode_id != inode_id || operation.kind == OperationKind::kRead) continue;
      has_copy |= operation.kind == OperationKind::kCopy;
      written_ranges.add(operation.offset, operation.offset + operation.data.size());
    }
    // A copy has the ranges of its source.
    authorities_.at(get_shard_id(inode_id))
        .get_state()
        .get_namespace()
        .scan_segments(inode_id, 0, kUnboundedEnd, [&](uint64_t, const proto::ExtentPage& page) {
          for (const proto::Extent& extent : page.extents()) {
            if (has_copy) written_ranges.add(extent.offset(), extent.offset() + extent.length());
          }
          return has_copy;
        });
    for (const proto::ByteRange& range : written_ranges.serialize()) {
      const auto size = static_cast<uint32_t>(range.end() - range.begin() + 1);
      if (co_await calls->read_direct(*descriptor, range.begin(), size)) continue;
      recorder_.report_violation(make_violation("a file is unreadable after the faults",
                                                recorder_.get_history().operations.back()));
    }
    co_await calls->close_file(*descriptor);
  }

  Result<void> check_healing() {
    CAPFS_RETURN_IF_ERROR(wait_until("all sessions, transactions, locks and scans have ended", [&] {
      return std::ranges::all_of(authorities_, [](const AuthorityObserver& authority) {
        const files::FileTables& tables = authority.get_state().get_tables();
        return tables.sessions.get_sessions().empty() &&
               authority.get_state().get_namespace().get_totals().pending_quota_scan_count() == 0 &&
               tables.transactions.get_transactions().empty() &&
               tables.transactions.get_locks().empty();
      });
    }));
    CAPFS_RETURN_IF_ERROR(
        wait_until("the metadata is fully replicated", [&] { return is_metadata_replicated(); }));
    CAPFS_RETURN_IF_ERROR(
        wait_until("the data is fully replicated", [&] { return is_data_replicated(); }));
    const auto live_bytes =
        static_cast<double>(count_live_bytes() * cluster_.get_config().data_replica_count);
    CAPFS_RETURN_IF_ERROR(wait_until("the data servers store exactly the live chunks", [&] {
      return cluster_.sum_data_metric("capfs_data_stored_bytes") +
                 cluster_.sum_data_metric("capfs_data_saved_bytes") ==
             live_bytes;
    }));
    // The comparison below reads the stores outside a job, so they must be idle.
    advance_time(kMaxStoreMissDelay + 1s);
    if (cluster_.sum_metadata_metric("capfs_replica_blocking_store_accesses_total") > 0) {
      return make_error(ErrorCode::kCorrupt, "a replica accessed its store outside a job");
    }
    Result<void> comparison;
    std::ignore = wait_until("the replicas are identical", [&] {
      comparison = {};
      const ClusterConfig config = cluster_.get_current_config();
      for (ShardId shard_id = 0; shard_id < authorities_.size(); ++shard_id) {
        for (const uint32_t index : get_shard_placement(config, shard_id).server_indices) {
          const size_t host_index =
              cluster_.get_metadata_host_index(config.metadata_servers[index].name);
          comparison =
              authorities_[shard_id].compare_state(*cluster_.find_file_state(host_index, shard_id));
          if (!comparison) return false;
        }
      }
      return true;
    });
    return comparison;
  }

  bool is_metadata_replicated() const {
    const ClusterConfig config = cluster_.get_current_config();
    for (ShardId shard_id = 0; shard_id < config.shard_count; ++shard_id) {
      bool is_replicated = false;
      for (const uint32_t index : get_shard_placement(config, shard_id).server_indices) {
        const Replica* replica = cluster_.find_replica(
            cluster_.get_metadata_host_index(config.metadata_servers[index].name), shard_id);
        if (replica == nullptr) return false;
        is_replicated |= replica->get_status().is_fully_replicated();
      }
      if (!is_replicated) return false;
    }
    return true;
  }

  bool is_data_replicated() {
    const ClusterConfig config = cluster_.get_current_config();
    LeaderClient root_shard(endpoint_, config, kRootShardId);
    const auto reply = world_.run_task(
        administrator_,
        root_shard.call<proto::GetDataStatusResponse>(proto::GetDataStatusRequest()));
    return reply && reply->body.is_fully_replicated();
  }

  uint64_t count_live_bytes() const {
    std::map<std::string, uint64_t> chunk_sizes;
    for (const auto& [inode_id, inode] : recorder_.get_history().inodes) {
      const files::NamespaceStore& store =
          authorities_.at(get_shard_id(inode_id)).get_state().get_namespace();
      store.scan_segments(inode_id, 0, kUnboundedEnd, [&](uint64_t, const proto::ExtentPage& page) {
        for (const proto::Extent& extent : page.extents()) {
          const proto::ChunkReference& chunk = extent.chunk();
          chunk_sizes[chunk.id().SerializeAsString()] = chunk.size();
        }
        return true;
      });
    }
    uint64_t byte_count = 0;
    for (const auto& [chunk_id, size] : chunk_sizes) byte_count += size;
    return byte_count;
  }

  void count_final_probes() {
    recorder_.count_probe("operations", get_operation_count());
    recorder_.count_probe("faults", faults_.get_fault_count());
    recorder_.count_probe("simulated seconds", world_.get_time() / 1s);
    recorder_.count_probe("simulated events", world_.get_event_count());
    for (const AuthorityObserver& authority : authorities_) {
      recorder_.count_probe("evictions",
                            authority.get_state().get_tables().totals.eviction_count());
    }
    for (const char* name : kProbedMetadataMetrics) {
      recorder_.count_probe(name, static_cast<uint64_t>(cluster_.sum_metadata_metric(name)));
    }
    for (const char* name : kProbedDataMetrics) {
      recorder_.count_probe(name, static_cast<uint64_t>(cluster_.sum_data_metric(name)));
    }
    for (const Operation& operation : recorder_.get_history().operations) {
      if (operation.is_from_kernel_cache) recorder_.count_probe("operations served by the kernel");
      if (operation.is_interrupted) recorder_.count_probe("operations interrupted by an exit");
      if (!operation.error) continue;
      if (operation.error->code == ErrorCode::kLostWrite)
        recorder_.count_probe("errors: lost write");
      if (operation.error->code == ErrorCode::kLostLock) recorder_.count_probe("errors: lost lock");
      if (operation.error->code == ErrorCode::kWouldBlock) recorder_.count_probe("refused locks");
      if (operation.error->code == ErrorCode::kNoSpace) recorder_.count_probe("errors: no space");
      if (operation.error->code == ErrorCode::kQuotaExceeded)
        recorder_.count_probe("errors: quota exceeded");
      if (operation.error->code == ErrorCode::kStaleInode)
        recorder_.count_probe("errors: stale inode");
      if (operation.error->code == ErrorCode::kSessionFenced)
        recorder_.count_probe("errors: unknown outcome");
    }
  }

  Recorder recorder_;
  std::deque<AuthorityObserver> authorities_;  // By shard.
  QuotaRefusalChecker quota_refusals_;
  const ClusterOptions options_;
  SimulatedCluster cluster_;
  World& world_;
  SimulatedProcess& administrator_;
  RpcEndpoint endpoint_;
  std::unique_ptr<Reconfigurer> reconfigurer_;
  std::unique_ptr<QuotaAdministrator> quotas_;
  Workload workload_;
  ClientPool clients_;
  FaultInjector faults_;
};

}  // namespace

SimulationResult run_simulation(uint64_t seed, uint32_t shard_count, bool is_reconfigured) {
  return Simulation(seed, shard_count, is_reconfigured).run_phases();
}

}  // namespace capfs::sim
