#include "data/data_cluster.h"

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include "metadata/store/store_factories.h"
#include "protocol/data.pb.h"

namespace capfs {
namespace {

constexpr uint16_t kPort = 7000;
constexpr Duration kOperationTimeout = 300s;

Task<> start_replica(Replica* replica) { EXPECT_OK(co_await replica->start()); }

Task<> refresh_map(ChunkIo* chunk_io) {
  chunk_io->get_map_fetcher().request_refresh();
  co_return;
}

}  // namespace

DataCluster::DataCluster(const DataClusterOptions& options)
    : world_(options.seed),
      options_(options),
      config_{.cluster_id = "test",
              .shard_count = options.shard_count,
              .data_replica_count = options.replica_count},
      metadata_servers_(options.metadata_server_count),
      administrator_process_(world_.get_host("administrator").start_process(Role::kAdministrator)),
      administrator_endpoint_(administrator_process_.get_loop(),
                              administrator_process_.get_transport()) {
  spdlog::set_level(spdlog::level::off);
  spdlog::cfg::load_env_levels();
  references_.require_cluster_map = [this](uint64_t map_version) {
    if (!chunk_io_) return false;
    client_process_->spawn_task(refresh_map(chunk_io_.get()));
    return !references_.reserved_sequences.empty() ||
           chunk_io_->get_caller().get_map()->version() < map_version;
  };
  for (size_t index = 0; index < options.metadata_server_count; ++index) {
    const std::string name = fmt::format("metadata-{}", index);
    config_.metadata_servers.push_back({name, {name, kPort}, name});
  }
  while (servers_.size() < options.data_server_count) add_server_to_config();
  root_shard_.emplace(administrator_endpoint_, config_, kRootShardId);
  for (size_t index = 0; index < metadata_servers_.size(); ++index) restart_metadata_server(index);
  for (size_t index = 0; index < servers_.size(); ++index) EXPECT_OK(restart_server(index));
  EXPECT_TRUE(wait_until_replicated());
  restart_client();
}

sim::SimulatedHost& DataCluster::get_host(size_t server_index) {
  return world_.get_host(config_.data_servers.at(server_index).name);
}

sim::SimulatedHost& DataCluster::get_metadata_host(size_t server_index) {
  return world_.get_host(config_.metadata_servers.at(server_index).name);
}

void DataCluster::add_server_to_config() {
  const std::string name = fmt::format("data-{}", servers_.size());
  config_.data_servers.push_back(
      {name,
       {name, kPort},
       fmt::format("data-{}", servers_.size() % options_.failure_domain_count)});
  servers_.emplace_back();
}

Result<void> DataCluster::restart_server(size_t server_index) {
  sim::SimulatedHost& host = get_host(server_index);
  ServerInstance& instance = servers_.at(server_index);
  host.crash_processes();
  instance.server.reset();
  sim::SimulatedProcess& process = host.start_process();
  instance.process = &process;
  auto server =
      DataServer::create(process.get_loop(), process.get_transport(), host.get_disk(),
                         instance.metrics, config_, server_index, options_.server_options);
  if (!server) {
    host.crash_processes();
    return tl::unexpected(server.error());
  }
  instance.server = std::move(*server);
  return {};
}

void DataCluster::restart_metadata_server(size_t server_index) {
  sim::SimulatedHost& host = get_metadata_host(server_index);
  MetadataInstance& instance = metadata_servers_.at(server_index);
  host.crash_processes();
  instance.replicas.clear();
  instance.transports.clear();
  ChannelRouter& router = instance.router.emplace(host.start_process().get_transport());
  for (ShardId shard_id = 0; shard_id < config_.shard_count; ++shard_id) {
    std::vector<ServiceFactory> factories{{ServiceId::kFiles, [this](ReplicaContext& context) {
                                             return create_reference_service(context, references_);
                                           }}};
    if (shard_id == kRootShardId) {
      factories.push_back({ServiceId::kClusterMap, [this](ReplicaContext& context) {
                             return create_cluster_map_service(context, options_.map_options);
                           }});
    }
    sim::SimulatedProcess& process = host.start_process();
    Transport& transport = *instance.transports.emplace_back(
        router.create_transport(process.get_loop(), process.get_transport()));
    instance.replicas.push_back(
        Replica::create({process.get_loop(), transport, host.get_disk(), instance.metrics},
                        {.config = config_,
                         .server_index = static_cast<uint32_t>(server_index),
                         .shard_id = shard_id,
                         .store_factory = create_memory_store_factory(),
                         .snapshot_threshold_bytes = 4 * kKiB},
                        std::move(factories)));
    process.spawn_task(start_replica(instance.replicas.back().get()));
  }
}

void DataCluster::restart_client() {
  sim::SimulatedHost& host = world_.get_host("client");
  host.crash_processes();
  chunk_io_.reset();
  client_process_ = &host.start_process(Role::kWorker);
  client_endpoint_.emplace(client_process_->get_loop(), client_process_->get_transport());
  chunk_io_ =
      ChunkIo::create(client_process_->get_loop(), *client_endpoint_, client_metrics_, config_);
}

Task<Result<WrittenChunk>> DataCluster::write_uncommitted(size_t size,
                                                          proto::TransferClass transfer_class) {
  const Buffer data = Buffer::copy_from(world_.get_random().generate_bytes(size));
  std::vector<uint64_t> sequences;
  Result<proto::ChunkReference> reference = co_await chunk_io_->write_chunk(
      hash_chunk(data),
      [&] {
        const uint64_t sequence = sequences.emplace_back(next_sequence_++);
        references_.reserved_sequences.insert(sequence);
        const auto shard_id = static_cast<ShardId>(sequence % config_.shard_count);
        return ChunkKey{0, shard_id, 1, sequence}.get_chunk_id();
      },
      transfer_class);
  for (const uint64_t sequence : sequences) {
    if (reference && reference->id().sequence() == sequence) continue;
    references_.reserved_sequences.erase(sequence);
    ++references_.garbage_generation;
  }
  if (!reference) co_return tl::unexpected(reference.error());
  co_return WrittenChunk{*reference, data};
}

void DataCluster::commit_chunk(const WrittenChunk& chunk) {
  references_.reserved_sequences.erase(chunk.get_key().sequence);
  references_.committed_keys.insert(chunk.get_key());
}

void DataCluster::unreference_chunk(const WrittenChunk& chunk) {
  references_.reserved_sequences.erase(chunk.get_key().sequence);
  references_.committed_keys.erase(chunk.get_key());
  ++references_.garbage_generation;
}

Task<Result<void>> DataCluster::read_and_compare(WrittenChunk chunk,
                                                 std::optional<BlockRange> blocks) {
  const uint32_t size = chunk.reference.size();
  const BlockRange range = blocks.value_or(BlockRange{0, get_block_count(size)});
  CAPFS_CO_ASSIGN_OR_RETURN(
      const ChunkSlice slice,
      co_await chunk_io_->read_chunk(chunk.reference, range, nullptr, proto::TRANSFER_CLASS_BULK));
  EXPECT_TRUE(slice.data.get_view() ==
              chunk.data.get_view().substr(range.get_byte_offset(), range.get_byte_count(size)))
      << "wrong bytes in chunk=" << chunk.get_key().format();
  co_return {};
}

Result<WrittenChunk> DataCluster::write_chunk(size_t size, proto::TransferClass transfer_class) {
  auto chunk =
      world_.run_task(*client_process_, write_uncommitted(size, transfer_class), kOperationTimeout);
  if (chunk) commit_chunk(*chunk);
  return chunk;
}

Result<void> DataCluster::read_chunk(const WrittenChunk& chunk, std::optional<BlockRange> blocks) {
  return world_.run_task(*client_process_, read_and_compare(chunk, blocks), kOperationTimeout);
}

std::vector<WrittenChunk> DataCluster::write_chunks(size_t count, size_t size) {
  std::vector<sim::PendingTask<Result<WrittenChunk>>> writes;
  while (writes.size() < count) {
    writes.push_back(client_process_->start_task(write_uncommitted(size)));
  }
  std::vector<WrittenChunk> chunks;
  for (const auto& write : writes) {
    EXPECT_TRUE(world_.run_until_complete(write, kOperationTimeout));
    EXPECT_OK(write.get_result());
    if (write.get_result()) commit_chunk(chunks.emplace_back(*write.get_result()));
  }
  return chunks;
}

void DataCluster::read_chunks(const std::vector<WrittenChunk>& chunks) {
  std::vector<sim::PendingTask<Result<void>>> reads;
  reads.reserve(chunks.size());
  for (const WrittenChunk& chunk : chunks) {
    reads.push_back(client_process_->start_task(read_and_compare(chunk)));
  }
  for (const auto& read : reads) {
    EXPECT_TRUE(world_.run_until_complete(read, kOperationTimeout));
    EXPECT_OK(read.get_result());
  }
}

size_t DataCluster::count_replicas(const WrittenChunk& chunk) {
  proto::ReadChunkRequest request;
  *request.mutable_chunk() = chunk.reference;
  request.set_end_block(get_block_count(chunk.reference.size()));
  size_t count = 0;
  for (size_t index = 0; index < servers_.size(); ++index) {
    if (!is_server_running(index)) continue;
    auto reply = call_server<proto::ReadChunkResponse>(index, request);
    // The first call may find a connection to the server's previous process.
    if (has_error(reply, ErrorCode::kUnavailable)) {
      reply = call_server<proto::ReadChunkResponse>(index, request);
    }
    if (reply && reply->payload.get_view() == chunk.data.get_view()) ++count;
  }
  return count;
}

template <typename Response, typename Request>
Response DataCluster::call_root_shard() {
  Result<Reply<Response>> reply;
  EXPECT_TRUE(wait_until([&] {
    reply = world_.run_task(administrator_process_, root_shard_->call<Response>(Request()));
    return reply.has_value();
  }));
  return reply ? reply->body : Response();
}

proto::GetDataStatusResponse DataCluster::get_status() {
  return call_root_shard<proto::GetDataStatusResponse, proto::GetDataStatusRequest>();
}

proto::ClusterMap DataCluster::get_map() {
  return call_root_shard<proto::GetClusterMapResponse, proto::GetClusterMapRequest>().map();
}

bool DataCluster::wait_until(const std::function<bool()>& predicate, Duration timeout) {
  for (const Duration deadline = world_.get_time() + timeout; !predicate();) {
    if (world_.get_time() >= deadline) return false;
    world_.advance_time(100ms);
  }
  return true;
}

bool DataCluster::wait_until_replicated(Duration timeout) {
  return wait_until([&] { return get_status().is_fully_replicated(); }, timeout);
}

}  // namespace capfs
