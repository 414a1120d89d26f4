#include "data/data_server.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "data/chunk_messages.h"
#include "data/client_counter.h"
#include "data/healing/garbage_collector.h"
#include "data/healing/reconciler.h"
#include "data/healing/scrubber.h"
#include "data/healing/stray_chunks.h"
#include "data/load_monitor.h"
#include "data/recipe_assembler.h"
#include "data/scattered_payloads.h"
#include "data/swarm_tracker.h"
#include "data/write_authorizer.h"
#include "data/write_coordinator.h"
#include "protocol/chunk_part.h"
#include "rpc/revocation_follower.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

// More than the store runs at once, so that its queue is never empty, and is short.
constexpr uint64_t kMaxAdmittedReadCount = 32;

template <typename Response>
using HandlerTask = Task<Result<Reply<Response>>>;

// No handler fails with kUnavailable or kTimeout: to the caller, those mean that no reply came.
class DataServerImplementation final : public DataServer {
 public:
  DataServerImplementation(EventLoop& loop, Transport& transport, Disk& disk, Metrics& metrics,
                           ClusterConfig config, std::string name, DataServerOptions options,
                           std::unique_ptr<DiskIdentity> identity,
                           std::unique_ptr<ChunkStore> store)
      : config_(std::move(config)),
        options_(options),
        name_(std::move(name)),
        boot_id_(loop.generate_random() | 1),
        identity_(std::move(identity)),
        store_(std::move(store)),
        endpoint_(loop, transport),
        revocations_(loop, endpoint_, disk, config_),
        write_authorizer_(loop, endpoint_, metrics, config_),
        caller_(loop, endpoint_, config_, name_),
        context_{loop, endpoint_, metrics, config_, options_, *identity_, *store_, caller_, {}},
        coordinator_(context_),
        scattered_payloads_(context_),
        recipes_(context_),
        queries_(context_),
        reconciler_(context_, queries_),
        collector_(context_, queries_),
        tracker_(loop, metrics),
        load_(loop, metrics),
        read_admission_(loop, kMaxAdmittedReadCount),
        abandoned_request_count_(metrics.add_counter(
            "capfs_data_abandoned_requests_total",
            "Reads and writes that were dropped because their caller had stopped waiting")) {
    using Self = DataServerImplementation;
    endpoint_.register_call_handler<proto::PingDataServerRequest, proto::PingDataServerResponse>(
        kAllRoles, std::bind_front(&Self::answer_ping, this));
    endpoint_.register_message_handler<proto::SuspectDataServer>(
        kAllRoles, [this](const RequestContext&, const auto& report) {
          caller_.relay_report(report.server_index());
        });
    add_handler(kAllRoles, &Self::get_map);
    endpoint_.register_call_handler<proto::WriteChunkRequest, proto::WriteChunkResponse>(
        kAllRoles, std::bind_front(&Self::write_chunk, this));
    endpoint_.register_call_handler<proto::ScatterRangeRequest, proto::ScatterRangeResponse>(
        kAllRoles, std::bind_front(&Self::receive_range, this));
    endpoint_.register_call_handler<proto::ReadChunkRequest, proto::ReadChunkResponse>(
        kAllRoles, std::bind_front(&Self::read_chunk, this));
    endpoint_.register_call_handler<proto::JoinSwarmRequest, proto::JoinSwarmResponse>(
        {Role::kWorker}, std::bind_front(&Self::join_swarm, this));
    add_handler({Role::kServer}, &Self::answer_heartbeat);
    add_handler({Role::kServer}, &Self::replicate_chunk);
    add_handler({Role::kServer}, &Self::fetch_chunk);
    add_handler({Role::kServer}, &Self::list_chunks);
    add_handler({Role::kServer, Role::kAdministrator}, &Self::find_missing_chunks);
    tasks_.spawn(follow_topology(&loop, &endpoint_, &config_, [this] { listen_on_new_address(); }));
    tasks_.spawn(run_scrubber(&context_, &disk));
    tasks_.spawn(run_stray_chunk_transfer(&context_, &queries_));
  }

  ~DataServerImplementation() override { endpoint_.cancel_handlers(); }

  Result<void> listen(const Address& address) {
    latest_address_ = address;
    CAPFS_RETURN_IF_ERROR(endpoint_.listen(address));
    listen_addresses_.insert(address);
    return {};
  }

 private:
  // The name was added again with another address, or a proxy forwards that one to the file's.
  void listen_on_new_address() {
    const auto server = std::ranges::find(config_.data_servers, name_, &ServerConfig::name);
    if (server == config_.data_servers.end() || server->is_removed() ||
        server->address == latest_address_ || listen_addresses_.contains(server->address)) {
      return;
    }
    const Result<void> result = listen(server->address);
    spdlog::warn("the cluster uses address={} for server={}: {}", server->address.format(), name_,
                 result ? "listening there too" : result.error().message);
  }

  template <typename Request, typename Response>
  void add_handler(RoleList roles,
                   HandlerTask<Response> (DataServerImplementation::*handler)(Request, Buffer)) {
    endpoint_.register_call_handler<Request, Response>(
        std::move(roles), [this, handler](RequestContext context, Request request) {
          return (this->*handler)(std::move(request), std::move(context.payload));
        });
  }

  uint64_t get_map_version() const { return caller_.get_map()->version(); }

  // A segment that loads late counts as a restart, so that the other members list its chunks.
  uint64_t get_boot_id() const { return boot_id_ + (2 * store_->get_late_segment_count()); }

  Result<void> check_registered() const {
    if (context_.own_index) return {};
    return make_error(ErrorCode::kStaleEpoch, "server={} is not in the cluster map yet", name_);
  }

  void record_request(const RequestContext& sender) {
    if (sender.peer.role != Role::kServer) load_.record_request(sender.connection_id);
  }

  // Call after each wait in a queue.
  Result<void> check_caller_waits(const RequestContext& sender) {
    if (!endpoint_.is_abandoned(sender)) return {};
    abandoned_request_count_.Increment();
    return make_error(ErrorCode::kInterrupted, "call_id={} was abandoned", sender.call_id);
  }

  Result<void> install_map(proto::ClusterMap new_map) {
    CAPFS_RETURN_IF_ERROR(caller_.install_map(std::move(new_map)));
    const auto& servers = caller_.get_map()->servers();
    const auto own_entry = std::ranges::find(servers, name_, &proto::DataServerEntry::name);
    if (!context_.own_index && own_entry != servers.end() &&
        own_entry->boot_id() == get_boot_id()) {
      context_.own_index = own_entry - servers.begin();
      spdlog::info("server={} joined the cluster at map_version={} with chunk_count={}", name_,
                   get_map_version(), store_->get_chunk_count());
    }
    return {};
  }

  Task<Result<void>> accept_heartbeat(proto::HeartbeatRequest request) {
    if (request.server_name() != name_) {
      co_return make_error(ErrorCode::kInvalidArgument, "a heartbeat for server={} reached {}",
                           escape_bytes(request.server_name()), name_);
    }
    if (request.has_restore()) {
      const auto is_other = [&](uint64_t incarnation) {
        return incarnation != 0 && incarnation != request.incarnation();
      };
      if (is_other(config_.root_incarnation) || is_other(caller_.get_map()->incarnation())) {
        co_return make_error(ErrorCode::kInvalidArgument,
                             "the metadata was restored; restart server={}", name_);
      }
      const uint32_t restored_shard_count = request.restore().shard_count();
      CAPFS_CO_RETURN_IF_ERROR(co_await identity_->accept_restore(
          request.restore().origin_incarnation(), request.restore().time_ns(),
          request.incarnation(),
          restored_shard_count != 0 ? restored_shard_count : request.shard_count(),
          store_->get_chunk_count() != 0));
    }
    CAPFS_CO_RETURN_IF_ERROR(co_await identity_->bind_shard(kRootShardId, request.incarnation()));
    if (request.map_version() < identity_->get_fence_map_version()) {
      co_return make_error(ErrorCode::kStaleEpoch, "map_version={} is below this disk's fence={}",
                           request.map_version(), identity_->get_fence_map_version());
    }
    context_.announced_shard_count = request.shard_count();
    co_return request.has_map() ? install_map(std::move(*request.mutable_map())) : Result<void>();
  }

  HandlerTask<proto::HeartbeatResponse> answer_heartbeat(proto::HeartbeatRequest request, Buffer) {
    const uint64_t current_version = request.map_version();
    CAPFS_CO_RETURN_IF_ERROR(co_await accept_heartbeat(std::move(request)));
    if (current_version == get_map_version())
      context_.map_confirmation_time = context_.loop.get_time();
    store_->refresh_space();
    store_->request_disk_probe();
    reconciler_.request_pass();

    const DiskSpace space = store_->get_space(WritePurpose::kNewData);
    proto::HeartbeatResponse response;
    response.set_boot_id(get_boot_id());
    response.set_disk_id(identity_->get_disk_id());
    response.set_map_version(get_map_version());
    response.set_is_disk_failing(store_->is_disk_failing());
    response.set_is_full(space.available_bytes < kMaxChunkSize);
    response.set_total_bytes(space.total_bytes);
    response.set_available_bytes(space.available_bytes);
    response.set_retained_garbage_bytes(collector_.get_retained_bytes());
    response.set_chunk_count(store_->get_chunk_count());
    response.set_stored_bytes(store_->get_stored_bytes());
    response.set_transferred_bytes(store_->get_transferred_bytes());
    response.set_busy_delay_ms(load_.make_credits().busy_delay_ms());
    response.set_has_many_clients(endpoint_.list_client_connections().size() >=
                                  LoadMonitor::kManyConnectionsCount);
    if (context_.last_scrub_time_ns != 0) {
      const Duration age(context_.loop.get_wall_time_ns() - context_.last_scrub_time_ns);
      response.set_scrub_age_seconds(std::max(age, 0ns) / 1s);
    }
    reconciler_.append_reports(response);
    co_return Reply<proto::HeartbeatResponse>{.body = std::move(response)};
  }

  HandlerTask<proto::PingDataServerResponse> answer_ping(RequestContext sender,
                                                         proto::PingDataServerRequest request) {
    if (request.is_probe()) load_.record_probe(sender.connection_id);
    Reply<proto::PingDataServerResponse> reply;
    *reply.body.mutable_credits() = load_.make_credits();
    if (request.includes_file_system()) {
      reply.body.set_root_incarnation(identity_->find_incarnation(kRootShardId).value_or(0));
      for (const ServerConfig& server : config_.metadata_servers) {
        *reply.body.add_metadata_servers() = encode_server(server);
      }
    }
    for (CopysetId copyset_id = 0;
         request.includes_copysets() && store_->find_next_key({copyset_id}); ++copyset_id) {
      reply.body.add_copyset_bytes(store_->get_copyset_bytes(copyset_id));
    }
    co_return reply;
  }

  HandlerTask<proto::GetClusterMapResponse> get_map(proto::GetClusterMapRequest request, Buffer) {
    co_return Reply<proto::GetClusterMapResponse>{
        .body = make_map_response(*caller_.get_map(), request)};
  }

  Result<ChunkKey> parse_key(const proto::ChunkReference& reference) const {
    return parse_chunk_key(reference.copyset_id(), reference.id());
  }

  HandlerTask<proto::ScatterRangeResponse> receive_range(RequestContext sender,
                                                         proto::ScatterRangeRequest request) {
    CAPFS_CO_ASSIGN_OR_RETURN(const ChunkKey key,
                              parse_chunk_key(request.copyset_id(), request.chunk_id()));
    const bool is_forwarded = sender.peer.role == Role::kServer;
    if (!is_forwarded) {
      CAPFS_CO_RETURN_IF_ERROR(co_await write_authorizer_.check_write(
          std::move(sender.peer), request.chunk_id(), request.session_key()));
    }
    CAPFS_CO_RETURN_IF_ERROR(scattered_payloads_.add_range(key, request, sender.payload));
    if (!is_forwarded)
      co_await scattered_payloads_.forward_range(std::move(request), std::move(sender.payload));
    co_return Reply<proto::ScatterRangeResponse>();
  }

  // Sets `*payload` if it was scattered. Returns false if a range is missing.
  Task<bool> restore_payload(bool is_scattered, ChunkKey key, Buffer* payload) {
    if (!is_scattered) co_return true;
    const std::optional<Buffer> bytes = co_await scattered_payloads_.take_payload(key);
    if (bytes) *payload = *bytes;
    co_return bytes.has_value();
  }

  HandlerTask<proto::WriteChunkResponse> write_chunk(RequestContext sender,
                                                     proto::WriteChunkRequest request) {
    const TimePoint start_time = context_.loop.get_time();
    record_request(sender);
    CAPFS_CO_ASSIGN_OR_RETURN(const ChunkKey key, parse_key(request.chunk()));
    CAPFS_CO_RETURN_IF_ERROR(co_await write_authorizer_.check_write(
        sender.peer, request.chunk().id(), request.session_key()));
    Reply<proto::WriteChunkResponse> reply;
    reply.body.set_client_count(writers_.record_request(request.tag(), context_.loop.get_time()));
    std::optional<ChunkSlice> chunk;
    if (!co_await restore_payload(request.is_scattered(), key, &sender.payload)) {
      reply.body.set_lacks_scattered_payload(true);
    } else if (request.has_recipe()) {
      chunk = co_await recipes_.assemble_chunk(&request, std::move(sender.payload), &reply.body);
    } else {
      CAPFS_CO_ASSIGN_OR_RETURN(chunk, assemble_chunk(request, std::move(sender.payload)));
    }
    if (chunk) {
      CAPFS_CO_RETURN_IF_ERROR(check_caller_waits(sender));
      CAPFS_CO_RETURN_IF_ERROR(
          co_await coordinator_.write_chunk(key, *std::move(chunk), request.is_scattered()));
    }
    describe_service(start_time, reply.body);
    co_return reply;
  }

  template <typename Response>
  void describe_service(TimePoint start_time, Response& response) {
    response.set_map_version(get_map_version());
    response.set_service_us((context_.loop.get_time() - start_time) / 1us);
    *response.mutable_credits() = load_.make_credits();
  }

  HandlerTask<proto::ReadChunkResponse> read_chunk(RequestContext sender,
                                                   proto::ReadChunkRequest request) {
    const TimePoint start_time = context_.loop.get_time();
    record_request(sender);
    CAPFS_CO_ASSIGN_OR_RETURN(const ChunkKey key, parse_key(request.chunk()));
    CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(request.chunk().digest()));
    // A server's read is part of a write that has been admitted.
    Semaphore::Permit permit;
    if (sender.peer.role != Role::kServer) permit = co_await read_admission_.acquire();
    CAPFS_CO_RETURN_IF_ERROR(check_caller_waits(sender));
    CAPFS_CO_ASSIGN_OR_RETURN(
        const ChunkSlice slice,
        co_await store_->read_blocks(key, digest, {request.begin_block(), request.end_block()}));
    Reply<proto::ReadChunkResponse> reply;
    if (request.has_part()) {
      CAPFS_CO_ASSIGN_OR_RETURN(
          reply, co_await make_part_reply<decltype(reply)>(context_.loop, slice, request.part()));
    } else {
      reply.payload = pack_slice(slice, reply.body);
    }
    reply.body.set_client_count(readers_.record_request(request.tag(), context_.loop.get_time()));
    describe_service(start_time, reply.body);
    co_return reply;
  }

  HandlerTask<proto::JoinSwarmResponse> join_swarm(RequestContext sender,
                                                   proto::JoinSwarmRequest request) {
    CAPFS_CO_ASSIGN_OR_RETURN(proto::JoinSwarmResponse plan,
                              tracker_.join_swarm(request, sender.peer.scope.subtree));
    plan.set_map_version(get_map_version());
    co_return Reply<proto::JoinSwarmResponse>{.body = std::move(plan)};
  }

  HandlerTask<proto::ReplicateChunkResponse> replicate_chunk(proto::ReplicateChunkRequest request,
                                                             Buffer payload) {
    CAPFS_CO_RETURN_IF_ERROR(check_registered());
    CAPFS_CO_ASSIGN_OR_RETURN(const ChunkKey key, parse_key(request.chunk()));
    Reply<proto::ReplicateChunkResponse> reply;
    if (!co_await restore_payload(request.is_scattered(), key, &payload)) {
      reply.body.set_lacks_scattered_payload(true);
      co_return reply;
    }
    CAPFS_CO_ASSIGN_OR_RETURN(ChunkSlice chunk, assemble_chunk(request, payload));
    CAPFS_CO_RETURN_IF_ERROR(co_await run_computation(
        &context_.loop, payload.size(), [chunk] { return verify_chunk_payload(chunk); }));
    CAPFS_CO_RETURN_IF_ERROR(co_await store_->put_chunk(
        key, std::move(chunk),
        request.is_repair() ? WritePurpose::kRepair : WritePurpose::kNewData));
    // Read after the insertion: a listing that missed the chunk was made in this epoch or earlier.
    reply.body.set_epoch(context_.get_epoch(key.copyset_id));
    co_return reply;
  }

  HandlerTask<proto::FetchChunkResponse> fetch_chunk(proto::FetchChunkRequest request, Buffer) {
    CAPFS_CO_ASSIGN_OR_RETURN(const ChunkSlice chunk,
                              co_await store_->read_whole_chunk(
                                  ChunkKey::create(request.copyset_id(), request.chunk_id())));
    Reply<proto::FetchChunkResponse> reply;
    reply.payload = pack_slice(chunk, reply.body);
    reply.body.set_chunk_size(chunk.chunk_size);
    reply.body.set_payload_crc32c(co_await run_computation(
        &context_.loop, reply.payload.size(),
        [chunk] { return compute_payload_checksum(chunk.get_payload()); }));
    co_return reply;
  }

  HandlerTask<proto::ListChunksResponse> list_chunks(proto::ListChunksRequest request, Buffer) {
    CAPFS_CO_RETURN_IF_ERROR(check_registered());
    if (const uint64_t epoch = context_.get_epoch(request.copyset_id()); epoch < request.epoch()) {
      co_return make_error(ErrorCode::kStaleEpoch, "copyset_id={} has epoch={} here, expected {}",
                           request.copyset_id(), epoch, request.epoch());
    }
    // A full or read-only disk must remain a source. That is safe, because the next process also
    // waits for a map that names its boot ID.
    if (const Result<void> fence = co_await identity_->raise_fence(get_map_version()); !fence) {
      spdlog::warn("cannot persist the fence: {}", fence.error().message);
    }
    const std::vector<ChunkKey> keys = store_->list_keys(
        ChunkKey::create(request.copyset_id(), request.first_id()), kMaxListedChunks);
    Reply<proto::ListChunksResponse> reply;
    append_chunk_ids(keys, *reply.body.mutable_chunk_ids());
    reply.body.set_is_last_page(keys.size() < kMaxListedChunks);
    reply.body.set_has_all_writes(reconciler_.has_all_writes(request.copyset_id()));
    co_return reply;
  }

  HandlerTask<proto::FindMissingChunksResponse> find_missing_chunks(
      proto::FindMissingChunksRequest request, Buffer) {
    const CopysetId copyset_id = request.copyset_id();
    if (!request.accepts_any_server() && (context_.get_epoch(copyset_id) != request.epoch() ||
                                          !reconciler_.is_reconciled(copyset_id))) {
      co_return make_error(ErrorCode::kBusy, "copyset_id={} is not reconciled here in epoch={}",
                           copyset_id, request.epoch());
    }
    Reply<proto::FindMissingChunksResponse> reply;
    for (const proto::ChunkId& id : request.chunk_ids()) {
      if (!store_->has_intact_chunk(ChunkKey::create(copyset_id, id))) {
        *reply.body.add_chunk_ids() = id;
      }
    }
    co_return reply;
  }

  ClusterConfig config_;
  DataServerOptions options_;
  std::string name_;
  uint64_t boot_id_;  // Odd, and so never 0.
  std::unique_ptr<DiskIdentity> identity_;
  std::unique_ptr<ChunkStore> store_;
  RpcEndpoint endpoint_;
  RevocationFollower revocations_;
  WriteAuthorizer write_authorizer_;
  DataServerCaller caller_;
  ServerContext context_;
  WriteCoordinator coordinator_;
  ScatteredPayloads scattered_payloads_;
  RecipeAssembler recipes_;
  ShardQueries queries_;
  Reconciler reconciler_;
  GarbageCollector collector_;
  SwarmTracker tracker_;
  LoadMonitor load_;
  Semaphore read_admission_;
  Counter& abandoned_request_count_;
  ClientCounter writers_;
  ClientCounter readers_;
  Address latest_address_;  // Of the last call of listen(), which may have failed.
  std::set<Address> listen_addresses_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<DataServer>> DataServer::create(EventLoop& loop, Transport& transport,
                                                       Disk& disk, Metrics& metrics,
                                                       const ClusterConfig& config,
                                                       size_t server_index,
                                                       const DataServerOptions& options) {
  const ServerConfig& server_config = config.data_servers.at(server_index);
  CAPFS_ASSIGN_OR_RETURN(auto identity,
                         DiskIdentity::open(loop, disk, config.cluster_id, server_config.name));
  CAPFS_ASSIGN_OR_RETURN(auto store, ChunkStore::open(loop, disk, metrics, options.reserved_bytes));
  auto server = std::make_unique<DataServerImplementation>(loop, transport, disk, metrics, config,
                                                           server_config.name, options,
                                                           std::move(identity), std::move(store));
  CAPFS_RETURN_IF_ERROR(server->listen(server_config.address));
  return std::unique_ptr<DataServer>(std::move(server));
}

}  // namespace capfs
