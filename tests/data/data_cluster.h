#pragma once

#include <deque>

#include "client/chunk_io/chunk_io.h"
#include "data/data_server.h"
#include "data/reference_table.h"
#include "metadata/cluster_map/cluster_map_service.h"
#include "metadata/replica/replica.h"
#include "protocol/cluster.pb.h"
#include "rpc/channel_router.h"
#include "rpc/leader_client.h"
#include "sim/world/world.h"
#include "support/result_assertions.h"

namespace capfs {

struct DataClusterOptions {
  uint64_t seed = 1;
  size_t data_server_count = 3;
  size_t failure_domain_count = SIZE_MAX;  // Server K is in domain K modulo this.
  uint32_t replica_count = 3;
  size_t metadata_server_count = 1;
  uint32_t shard_count = 1;
  DataServerOptions server_options;
  ClusterMapOptions map_options{.replacement_delay = 10s};
};

// A chunk that the cluster has acknowledged.
struct WrittenChunk {
  ChunkKey get_key() const { return ChunkKey::create(reference.copyset_id(), reference.id()); }

  proto::ChunkReference reference;
  Buffer data;
};

// Real data servers, metadata replicas with the cluster map, and one client, on a simulated world.
class DataCluster {
 public:
  // Returns once the cluster is fully replicated.
  explicit DataCluster(const DataClusterOptions& options = {});
  ~DataCluster() { world_.crash_all_processes(); }

  sim::World& get_world() { return world_; }
  sim::SimulatedNetwork& get_network() { return world_.get_network(); }
  const ClusterConfig& get_config() const { return config_; }
  sim::SimulatedHost& get_host(size_t server_index);
  sim::SimulatedDisk& get_disk(size_t server_index) { return get_host(server_index).get_disk(); }
  sim::SimulatedHost& get_metadata_host(size_t server_index);
  // Counters accumulate over the server's restarts.
  const Metrics& get_metrics(size_t server_index) { return servers_.at(server_index).metrics; }
  const Metrics& get_client_metrics() const { return client_metrics_; }
  sim::SimulatedProcess& get_client_process() { return *client_process_; }
  ChunkIo& get_chunk_io() { return *chunk_io_; }

  bool is_server_running(size_t server_index) const {
    return servers_.at(server_index).process->is_running();
  }
  // Each first crashes the previous process, if it still runs.
  Result<void> restart_server(size_t server_index);
  void restart_metadata_server(size_t server_index);
  // The new client has no cached map.
  void restart_client();
  // Takes effect in the processes that start afterwards.
  void add_server_to_config();

  // One call of ChunkIo::write_chunk() with random data. The chunk is not committed yet, but does
  // not become garbage.
  Task<Result<WrittenChunk>> write_uncommitted(
      size_t size, proto::TransferClass transfer_class = proto::TRANSFER_CLASS_BULK);
  void commit_chunk(const WrittenChunk& chunk);
  void unreference_chunk(const WrittenChunk& chunk);
  // One call of ChunkIo::read_chunk(). Adds a test failure if it returns wrong bytes.
  Task<Result<void>> read_and_compare(WrittenChunk chunk, std::optional<BlockRange> blocks = {});

  // Blocking forms. The plural ones run concurrently, and add a test failure for each error.
  Result<WrittenChunk> write_chunk(
      size_t size, proto::TransferClass transfer_class = proto::TRANSFER_CLASS_BULK);
  Result<void> read_chunk(const WrittenChunk& chunk, std::optional<BlockRange> blocks = {});
  std::vector<WrittenChunk> write_chunks(size_t count, size_t size);
  void read_chunks(const std::vector<WrittenChunk>& chunks);

  // Calls one data server directly, as a worker.
  template <typename Response, typename Request>
  Result<Reply<Response>> call_server(size_t server_index, Request request, Buffer payload = {}) {
    return world_.run_task(
        *client_process_,
        client_endpoint_->call<Response>(config_.data_servers.at(server_index).address,
                                         std::move(request), {.payload = std::move(payload)}));
  }
  // The running servers that return the exact bytes of `chunk`.
  size_t count_replicas(const WrittenChunk& chunk);
  // Waits for a leader.
  proto::GetDataStatusResponse get_status();
  proto::ClusterMap get_map();
  [[nodiscard]] bool wait_until(const std::function<bool()>& predicate, Duration timeout = 60s);
  [[nodiscard]] bool wait_until_replicated(Duration timeout = 60s);

 private:
  struct ServerInstance {
    Metrics metrics;
    sim::SimulatedProcess* process = nullptr;
    std::unique_ptr<DataServer> server;
  };
  struct MetadataInstance {
    Metrics metrics;
    std::optional<ChannelRouter> router;
    std::vector<std::unique_ptr<Transport>> transports;
    std::vector<std::unique_ptr<Replica>> replicas;
  };

  template <typename Response, typename Request>
  Response call_root_shard();

  sim::World world_;
  DataClusterOptions options_;
  ClusterConfig config_;
  ReferenceTable references_;
  uint64_t next_sequence_ = 1;
  std::deque<MetadataInstance> metadata_servers_;
  std::deque<ServerInstance> servers_;
  Metrics client_metrics_;
  sim::SimulatedProcess* client_process_ = nullptr;
  std::optional<RpcEndpoint> client_endpoint_;
  std::unique_ptr<ChunkIo> chunk_io_;
  sim::SimulatedProcess& administrator_process_;
  RpcEndpoint administrator_endpoint_;
  std::optional<LeaderClient> root_shard_;
};

}  // namespace capfs
