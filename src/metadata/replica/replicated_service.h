#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/cluster_config.h"
#include "base/metrics.h"
#include "metadata/store/key_value_store.h"
#include "rpc/endpoint.h"

namespace capfs {

namespace proto {
class ClusterTopology;
}

// Tags log entries and snapshot sections. The values are part of the disk format.
enum class ServiceId : uint8_t { kFiles = 1, kClusterMap = 2, kRevocations = 3, kTopology = 4 };

inline constexpr size_t kMaxCommandBytes = 3 * kMiB;
// Each new attempt of an unreachable server to lead stops its shard for most of a lease.
inline constexpr Duration kUnreachableDeclineDuration = 10min;

struct CommittedCommand {
  uint64_t index = 0;
  int64_t wall_time_ns = 0;  // The proposer's clock. Not monotonic.
  std::string_view bytes;
};

// What a shard replica offers to its services. Used on the replica's event loop.
class ReplicaContext {
 public:
  virtual ~ReplicaContext() = default;

  virtual EventLoop& get_loop() = 0;
  virtual RpcEndpoint& get_endpoint() = 0;
  virtual Metrics& get_metrics() = 0;
  virtual const ClusterConfig& get_config() const = 0;
  // Makes get_config() return `topology`, if it is newer. For the service that replicates it.
  virtual void install_topology(const proto::ClusterTopology& /*topology*/) {}
  virtual ShardId get_shard_id() const = 0;
  virtual uint32_t get_server_index() const { return 0; }
  // The same object for the replica's lifetime. Only the file service uses it, and only in apply(),
  // load_state(), start_leading() and the `work` of run_with_store().
  virtual KeyValueStore& get_store() = 0;
  // Runs `work`, which may read the store, between two commands; at once if the store is idle.
  // While an access waits for the disk, the loop runs other callbacks, but no other user of the
  // store and no stop_leading(). Fails with kNotLeader if a storage error has stopped the replica.
  virtual Task<Result<void>> run_with_store(Callback work) {
    work();
    co_return {};
  }
  // Like run_with_store(), for a `query` that returns a Result.
  template <typename Query>
  Task<std::invoke_result_t<Query&>> query_store(Query query) {
    std::optional<std::invoke_result_t<Query&>> result;
    CAPFS_CO_RETURN_IF_ERROR(co_await run_with_store([&] { result.emplace(query()); }));
    co_return std::move(result).value();
  }
  // For reads of many records, which then delay no command. Also fails with kOverloaded.
  virtual Task<Result<void>> query_snapshot(SnapshotQuery query) {
    query(get_store());
    co_return {};
  }
  // A random number chosen when the shard was created. Valid in apply() and while leading.
  virtual uint64_t get_incarnation() const = 0;

  // True from start_leading() until the leadership ends. stop_leading() follows at once, unless
  // the store is busy.
  virtual bool is_leading() const = 0;
  // The Raft term of this leadership. Valid in start_leading().
  virtual uint64_t get_term() const = 0;
  // No earlier leader began a successful confirmation within this time. Valid in start_leading().
  virtual Duration get_time_since_previous_leader() const { return 0s; }
  virtual std::optional<uint32_t> find_leader_server_index() const { return std::nullopt; }
  // True if the leader of another incarnation has lately taken this server for one of its members.
  virtual bool has_foreign_leader() const { return false; }
  // For a leader that cannot serve. Starts a transfer of the leadership, if another replica is
  // ready for it, and declines the leadership for kUnreachableDeclineDuration. The servers in
  // `suitable_indices` are known not to share `cause`, so they are chosen even if they decline.
  virtual void give_up_leadership(std::string_view /*cause*/,
                                  const std::set<uint32_t>& /*suitable_indices*/) {}
  // The cause of the last give_up_leadership() has ended.
  virtual void end_leadership_decline() {}
  // As raft::Node::record_client_message().
  virtual void record_client_message() {}
  // Appends `command` to the log. It is applied in a later callback, in proposal order, unless
  // stop_leading() comes first; it may then still be applied. Fails, without any effect, with
  // kNotLeader, or with kOverloaded if too much of the log is uncommitted.
  virtual Result<void> propose(ServiceId service_id, std::string command) = 0;
  // Succeeds once this replica has confirmed that it was the leader after the call began, and has
  // applied everything that was committed by then. Fails with kNotLeader if stop_leading() comes
  // before the caller resumes. The caller resumes between two commands.
  virtual Task<Result<void>> confirm_leadership() = 0;
  // Like confirm_leadership(), but does not wait for the store: commands of the current term may
  // be committed and not yet applied.
  virtual Task<Result<void>> confirm_quorum() { return confirm_leadership(); }
};

using StateWriter = absl::AnyInvocable<std::string()>;
using StateInstaller = absl::AnyInvocable<Result<void>()>;

// A deterministic state machine on a shard's log, with the handlers that serve it.
class ReplicatedService {
 public:
  virtual ~ReplicatedService() = default;

  // The new state depends only on the old state and `command`.
  virtual void apply(const CommittedCommand& command) = 0;
  // Called inside apply() when a store access must wait or has failed. Other callbacks of the loop
  // then see a partly applied command. Must not use the store.
  virtual void handle_interrupted_command() {}
  // Returns the replicated state that is not in the store.
  virtual std::string save_state() const = 0;
  // Replaces that state, at start-up or with a received snapshot. Never called while leading.
  virtual Result<void> load_state(std::string_view state) = 0;

  // The replica calls these two instead. A service with a large state overrides them, so that the
  // event loop does not wait for it.

  // The result returns what save_state() returns now. It runs once, on any thread.
  virtual StateWriter capture_state() const {
    return [state = save_state()]() mutable { return std::move(state); };
  }
  // Runs on any thread, while the service is in use. The result has the effect of load_state(). It
  // runs at most once, on the event loop, and is destroyed on any thread.
  virtual StateInstaller parse_state(std::string state) {
    return [this, state = std::move(state)] { return load_state(state); };
  }

  // Several heartbeats are missing, so an election may follow. Must not use the store.
  virtual void handle_overdue_leader() {}
  // This replica is the leader and has applied an entry of its own term.
  virtual void start_leading() = 0;
  virtual void stop_leading() = 0;
};

}  // namespace capfs
