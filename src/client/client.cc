#include "client/client.h"

#include <absl/cleanup/cleanup.h>

#include <map>

#include "client/file_inheritor.h"
#include "client/file_locks.h"
#include "client/inode_reporter.h"
#include "client/mixed_access.h"
#include "client/namespace_operations.h"
#include "client/peer/peer_server.h"
#include "client/program_protection.h"
#include "client/read/file_stager.h"
#include "client/read/hole_finder.h"
#include "client/read/image_prefetcher.h"
#include "client/use_reporter.h"
#include "client/write/attribute_query.h"
#include "client/write/commit.h"
#include "client/write/file_writer.h"
#include "client/write/loss_recovery.h"
#include "client/write/quota_guard.h"
#include "client/write/range_copier.h"
#include "client/write/rename_publisher.h"
#include "client/write/write_once.h"
#include "protocol/limits.h"
#include "protocol/write_once.h"
#include "rpc/revocation_follower.h"
#include "rpc/topology/topology.h"

namespace capfs {
namespace {

// After this many consecutive attempts of one read whose bytes came too late, revokes wait for its
// fetch.
constexpr int kMaxPreemptedReadAttempts = 2;
constexpr size_t kMaxPlacementHintCount = 4096;

Result<void> check_complete(const proto::Attributes& inode) {
  if (inode.incomplete_ranges().empty()) return {};
  return make_error(ErrorCode::kLostWrite, "inode_id={} is incomplete", inode.inode_id());
}

}  // namespace

// The parts of a client, each declared after those that it uses, and the routing of session events.
struct Client::Components final : SessionListener {
  Components(EventLoop& event_loop, Transport& transport, Disk& disk, Metrics& metrics,
             KernelCache& kernel, ClusterConfig cluster_config, ClientOptions client_options,
             const PeerNetwork& peer_network)
      : loop(event_loop),
        kernel_cache(kernel),
        config(std::move(cluster_config)),
        options(std::move(client_options)),
        endpoint(loop, transport),
        revocations(loop, endpoint, disk, config, Role::kWorker),
        cache(Cache::open(loop, disk, metrics,
                          {config.cluster_id, options.memory_cache_bytes, options.disk_cache_bytes,
                           options.spill_bytes})),
        pieces(loop, disk, *cache, metrics, options.disk_cache_bytes,
               options.uses_pieces_on_fast_links),
        delta(loop, pieces, metrics),
        chunk_io(ChunkIo::create(loop, endpoint, metrics, config,
                                 compute_network_location(options.failure_domain))),
        dirty_memory(loop, options.dirty_memory_bytes),
        sessions(loop, endpoint, disk, metrics, config, options, *this),
        inodes(loop, sessions, options),
        peers(PeerTransfer::create(loop, peer_network, *chunk_io, metrics, options)),
        chunks(loop, *chunk_io, *cache, delta, peers.get(), metrics),
        metadata(loop, inodes, *cache, metrics),
        reader(loop, chunks, metadata, *cache, options),
        follower(loop, inodes, reader, *cache, metrics, options),
        subscriptions(loop, sessions, follower, config),
        stager(loop, endpoint, inodes, subscriptions, metadata, reader, *cache,
               peers ? peers->stripes.get() : nullptr, metrics, options),
        images(loop, metadata, reader, *cache, peers ? peers->stripes.get() : nullptr, metrics,
               options),
        prefetcher(loop, inodes, reader, metrics, options),
        subdirectories(loop, inodes, metadata, metrics, options),
        trees(loop, inodes, prefetcher, metrics, options),
        uploader(loop, *chunk_io, *cache, pieces, dirty_memory, metrics, options.compression_mode),
        announcer(loop, endpoint, inodes, uploader),
        flusher(loop, inodes, uploader, announcer, reader, metadata, dirty_memory, metrics,
                options),
        releaser(loop, inodes, flusher, uploader, kernel_cache, metrics, options),
        mixed(reader, releaser, metrics),
        writer(loop, flusher, uploader, releaser, mixed, dirty_memory, options),
        copier(loop, flusher, announcer, metadata, *chunk_io, metrics, options),
        quotas(loop, inodes, flusher, writer, metrics),
        batcher(loop, inodes, metrics, options),
        filters(loop, inodes, metrics, options),
        names(loop, inodes, metadata, filters, prefetcher, subdirectories, trees, batcher,
              kernel_cache, metrics),
        recovery(inodes, metadata, names, releaser),
        publisher(loop, sessions, open_files, inodes, names, batcher, writer, flusher, releaser,
                  options),
        cold_open_count(
            metrics.add_counter("capfs_client_cold_opens_total",
                                "Opens whose lookup or capability needed the authority")) {
    register_inode_reporter(endpoint, inodes, uploader);
    if (!peers) return;
    revocations.add_endpoint(peers->endpoint);
    peer_server.emplace(loop, *peers, inodes, metadata, follower, chunks, metrics,
                        options.peer_upload_bytes_per_second);
  }

  void handle_report(const proto::InodeReport& report, TimePoint submit_time) override {
    // A commit that reports lost writes may reduce the size.
    if (!report.attributes().incomplete_ranges().empty() && has_bits(report.bits(), kWrite)) {
      kernel_cache.invalidate_attributes(report.attributes().inode_id());
    }
    inodes.apply_report(report, submit_time);
    const InodePointer inode = inodes.find_inode(report.attributes().inode_id());
    if (!inode || !has_bits(report.bits(), kWrite)) return;
    // A rename or removal right after close() crosses the release and reports the bits again.
    writer.schedule_write_back(inode, /*is_urgent=*/inode->is_writer_closed);
  }

  void handle_revoke(uint64_t event_sequence, const proto::Revoke& revoke) override {
    releaser.handle_revoke(event_sequence, revoke);
  }

  void handle_attribute_query(uint64_t event_sequence,
                              const proto::AttributeQuery& attribute_query) override {
    const Result<InodePointer> inode = inodes.get_inode(attribute_query.inode_id());
    if (!inode) return;
    if (is_release_imminent(**inode)) {
      return tasks.spawn(answer_after_release(&loop, *inode, event_sequence));
    }
    answer_attribute_query(*inode, event_sequence);
    flusher.upload_last_segment(**inode);
  }

  void handle_lock_query(ShardId shard_id, const proto::LockQuery& query) override {
    locks.handle_query(sessions.get_session(shard_id), query);
  }

  std::vector<InodeId> find_progressing_revokes(ShardId shard_id) override {
    return releaser.find_progressing_revokes(shard_id);
  }
  void add_link_hints(proto::SessionRequest& request) override { inodes.add_link_hints(request); }
  void handle_session_open(ShardId shard_id, const proto::SessionHandle& handle) override {
    sessions.record_session(shard_id, handle);
    chunk_io->set_session_key(shard_id, handle.key());
  }
  Task<Result<void>> inherit_files(Session* session,
                                   std::vector<proto::SessionHandle> predecessors) override {
    return inheritor.inherit_files(session, std::move(predecessors));
  }
  void handle_session_end(ShardId shard_id) override {
    kernel_cache.invalidate_entries(shard_id);
    locks.handle_session_end(shard_id);
    batcher.handle_session_end(shard_id);
    releaser.handle_session_end(shard_id);
  }
  Task<> invalidate_sealed_files(ShardId shard_id) override {
    return kernel_cache.invalidate_sealed_files(shard_id);
  }
  void handle_lease_extension(ShardId shard_id, TimePoint deadline) override {
    kernel_cache.set_lease_deadline(shard_id, deadline);
  }
  bool reports_uses() const override { return options.reports_uses; }
  bool has_reported_uses(ShardId shard_id) const override {
    return uses.has_reported_uses(shard_id);
  }
  void request_topology() override { topology.request_refresh(); }
  uint64_t get_map_version() const override { return chunk_io->get_caller().get_map()->version(); }
  void request_cluster_map() override { chunk_io->get_map_fetcher().request_refresh(); }
  void handle_exhausted_quotas(ShardId shard_id, std::span<const InodeId> quota_ids) override {
    quotas.handle_exhausted_quotas(shard_id, quota_ids);
  }
  Task<> invalidate_shard(ShardId shard_id) override {
    stager.handle_lease_lapse(shard_id);
    return kernel_cache.invalidate_shard(shard_id);
  }

  void mark_if_synced(CachedInode& inode) {
    if (inode.writes.has_unsynced_change || inode.writes.mapped_ranges.empty()) return;
    inode.writes.synced_mark = kernel_cache.mark_synced({inode.id, inode.session.get_id()});
  }

  Result<std::shared_ptr<OpenFile>> get_file(FileHandle handle) const {
    const auto position = open_files.find(handle);
    if (position != open_files.end()) return position->second;
    return make_error(ErrorCode::kInvalidArgument, "handle={} is not open", handle);
  }

  Result<std::shared_ptr<OpenFile>> get_writable_file(FileHandle handle) const {
    CAPFS_ASSIGN_OR_RETURN(auto file, get_file(handle));
    if (file->is_writable) return file;
    return make_error(ErrorCode::kInvalidArgument, "handle={} is read-only", handle);
  }

  EventLoop& loop;
  KernelCache& kernel_cache;
  ClusterConfig config;
  const ClientOptions options;
  RpcEndpoint endpoint;
  RevocationFollower revocations;
  const std::unique_ptr<Cache> cache;
  PieceCache pieces;
  DeltaReader delta;
  const std::unique_ptr<ChunkIo> chunk_io;
  DirtyMemory dirty_memory;
  SessionTable sessions;
  InodeTable inodes;
  const std::unique_ptr<PeerTransfer> peers;
  ChunkFetcher chunks;
  MetadataFetcher metadata;
  FileReader reader;
  FileFollower follower;
  std::optional<PeerServer> peer_server;
  SubscriptionTable subscriptions;
  FileStager stager;
  ImagePrefetcher images;
  SiblingPrefetcher prefetcher;
  SubdirectoryPrefetcher subdirectories;
  TreePrefetcher trees;
  ChunkUploader uploader;
  ChunkAnnouncer announcer;
  Flusher flusher;
  CapabilityReleaser releaser;
  MixedAccess mixed;
  FileWriter writer;
  RangeCopier copier;
  QuotaGuard quotas;
  CreateBatcher batcher;
  NameFilterFetcher filters;
  NamespaceOperations names;
  LossRecovery recovery;
  RenamePublisher::OpenFiles open_files;
  RenamePublisher publisher;
  UseReporter uses{loop, endpoint, sessions, open_files, options};
  Counter& cold_open_count;
  FileLocks locks{loop, kernel_cache};
  FileInheritor inheritor{inodes, locks};
  FileHandle last_handle = 0;
  // New directories go to the shards in rotation, which balances them better than chance.
  uint64_t next_directory_index = loop.generate_random();
  std::map<std::pair<InodeId, std::string>, ShardId> placement_hints;
  TopologyRefresher topology{loop, endpoint, config};
  TaskScope tasks;
};

Client::Client(EventLoop& loop, Transport& transport, Disk& disk, Metrics& metrics,
               KernelCache& kernel_cache, ClusterConfig config, ClientOptions options,
               const PeerNetwork& peer_network)
    : components_(std::make_unique<Components>(loop, transport, disk, metrics, kernel_cache,
                                               std::move(config), std::move(options),
                                               peer_network)) {
  loop.post([components = components_.get()] {
    components->request_topology();
    components->sessions.start_sessions();
    components->recovery.start_recovery(components->sessions, components->options.synced_files);
    components->releaser.start_releasing_inodes();
    components->uses.start_reports();
  });
}

Client::~Client() { components_->endpoint.cancel_handlers(); }

Task<Result<void>> Client::shut_down() {
  components_->writer.stop_accepting_writes();
  const auto suspension = components_->batcher.suspend_batches();
  Task<> batch_ends = components_->batcher.end_batches();
  const bool is_committed = co_await components_->releaser.release_all_write_bits();
  co_await batch_ends;
  co_await components_->sessions.wait_for_close_reports();
  co_await components_->uses.flush_reports();
  co_await components_->sessions.close_sessions();
  co_await components_->cache->flush();
  if (is_committed) co_return Result<void>();
  co_return make_error(ErrorCode::kLostWrite, "buffered writes were lost during the shutdown");
}

void Client::abandon_sessions(std::string_view reason) {
  components_->sessions.abandon_sessions(reason);
}

Task<Result<EntryResult>> Client::look_up(InodeId parent_id, std::string name) {
  return components_->names.look_up(parent_id, std::move(name));
}

Task<Result<AttributesResult>> Client::get_attributes(InodeId inode_id,
                                                      bool needs_directory_times) {
  CAPFS_CO_ASSIGN_OR_RETURN(AttributesResult result, co_await components_->names.get_attributes(
                                                         inode_id, needs_directory_times));
  if (const InodePointer inode = components_->inodes.find_inode(inode_id)) {
    add_untracked_writes(*inode, result);
  }
  co_return result;
}

void Client::record_use(InodeId inode_id) { components_->uses.record_use(inode_id); }

Task<Result<AttributesResult>> Client::set_attributes(proto::SetAttributesOperation operation) {
  if (const InodePointer inode = components_->inodes.find_inode(operation.inode_id());
      inode && inode->writable_handle_count > 0 &&
      must_exclude_executions(*inode, operation.mode()) &&
      !must_exclude_executions(*inode, inode->get_attributes().mode())) {
    // The next write reports an error.
    std::ignore = co_await hold_capability(inode->id, kExclusiveBits);
  }
  co_return co_await components_->names.set_attributes(std::move(operation));
}

Task<Result<DirectoryPage>> Client::read_directory(InodeId inode_id, std::string after_name) {
  return components_->names.read_directory(inode_id, std::move(after_name));
}

Task<Result<EntryResult>> Client::create(proto::CreateOperation operation) {
  CAPFS_CO_RETURN_IF_ERROR(components_->writer.check_accepting_writes());
  if (const InodePointer parent = components_->inodes.find_inode(operation.parent_id());
      parent && components_->quotas.may_limit(*parent)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await components_->quotas.admit_create(parent));
  }
  const uint32_t shard_count = components_->config.get_placement_shard_count();
  if (S_ISDIR(operation.mode())) {
    const auto hint =
        components_->placement_hints.extract({operation.parent_id(), operation.name()});
    if (hint && hint.mapped() < components_->config.shard_count)
      operation.set_shard_id(hint.mapped());
  }
  if (S_ISDIR(operation.mode()) && !operation.has_shard_id() && shard_count > 1) {
    operation.set_shard_id(static_cast<ShardId>(components_->next_directory_index++ % shard_count));
  }
  co_return co_await components_->names.create(std::move(operation));
}

void Client::finish_creation(InodeId inode_id) {
  if (const InodePointer inode = components_->inodes.find_inode(inode_id))
    announce_writer_close(inode);
}

void Client::set_placement_hint(InodeId parent_id, std::string name, ShardId shard_id) {
  auto& hints = components_->placement_hints;
  if (hints.size() == kMaxPlacementHintCount) hints.erase(hints.begin());
  hints[{parent_id, std::move(name)}] = shard_id;
}

Task<Result<EntryResult>> Client::link(proto::LinkOperation operation) {
  if (const InodePointer inode = components_->inodes.find_inode(operation.inode_id());
      inode && !inode->cached_links.empty()) {
    operation.set_source_parent_id(inode->cached_links.begin()->first);
  }
  return components_->names.link(std::move(operation));
}

Task<Result<void>> Client::remove(proto::RemoveOperation operation) {
  return components_->recovery.remove_entry(std::move(operation));
}

Task<Result<void>> Client::rename(proto::RenameOperation operation) {
  if (const InodePointer parent = components_->inodes.find_inode(operation.destination_parent_id());
      parent && components_->quotas.may_limit(*parent)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await components_->quotas.admit_move(
        operation.source_parent_id(), operation.source_name(), parent));
  }
  if (const InodePointer parent = components_->inodes.find_inode(operation.source_parent_id());
      operation.mode() == proto::RenameOperation::EXCHANGE && parent &&
      components_->quotas.may_limit(*parent)) {
    CAPFS_CO_RETURN_IF_ERROR(co_await components_->quotas.admit_move(
        operation.destination_parent_id(), operation.destination_name(), parent));
  }
  co_return co_await components_->publisher.rename(std::move(operation));
}

Task<Result<DirectoryPage>> Client::read_trash(InodeId directory_id, std::string after_name) {
  return components_->names.read_trash(directory_id, std::move(after_name));
}

Task<Result<proto::DirectoryPolicy>> Client::read_policy(InodeId directory_id) {
  return components_->names.read_policy(directory_id);
}

Task<Result<void>> Client::change_trash(proto::TrashOperation operation) {
  return components_->names.change_trash(std::move(operation));
}

Task<> Client::announce_move(InodeId directory_id, std::string name) {
  return components_->names.announce_move(directory_id, std::move(name));
}

void Client::request_move_announcement(InodeId directory_id) {
  components_->names.request_move_announcement(directory_id);
}

Task<Result<RecoveryResult>> Client::recover(RecoveryRequest request) {
  return components_->recovery.recover_file(request);
}

Task<Result<void>> Client::add_incomplete_ranges(FileHandle handle, RangeSet ranges) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, components_->get_writable_file(handle));
  CAPFS_CO_RETURN_IF_ERROR(co_await components_->flusher.flush(file->inode));
  co_return co_await commit_incomplete_ranges(file, std::move(ranges));
}

Task<Result<OpenResult>> Client::open(InodeId inode_id, bool is_writable, Opener opener) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer inode, components_->inodes.get_inode(inode_id));
  if (std::exchange(inode->has_cold_lookup, false) || !inode->can_use(kSharedBits)) {
    components_->cold_open_count.Increment();
  }
  // Counted while it waits, so that a flush keeps the writes of a file that is removed meanwhile.
  ++inode->handle_count;
  absl::Cleanup uncount_handle = [&inode] { --inode->handle_count; };
  const uint32_t writer_count = is_writable ? 1 : 0;
  inode->write_once.opening_writer_count += writer_count;
  const absl::Cleanup end_opening = [&] { inode->write_once.opening_writer_count -= writer_count; };
  if (is_writable) {
    CAPFS_CO_RETURN_IF_ERROR(co_await announce_writable_open(&components_->names, inode));
  }
  OperationProtection protection;
  CAPFS_CO_ASSIGN_OR_RETURN(
      auto shard_attributes,
      co_await components_->mixed.get_committed_attributes(inode, &protection));
  const bool is_execution = opener.is_execution;
  std::shared_ptr<WaitingOpen> waiting_open;
  if (!shard_attributes && is_writable) {
    const Result<void> grant = co_await acquire_bits(inode, kSharedBits, &protection);
    if (has_error(grant, ErrorCode::kNoSpace)) {
      // The caller may truncate the file, whose writer waits for space.
      CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult current, co_await get_attributes(inode_id));
      shard_attributes = current.attributes;
    } else {
      CAPFS_CO_RETURN_IF_ERROR(grant);
    }
  } else if (!shard_attributes || is_execution) {
    CAPFS_CO_ASSIGN_OR_RETURN(waiting_open, co_await components_->stager.acquire_for_open(
                                                inode, std::move(opener), &protection));
  }
  if (is_execution) {
    CAPFS_CO_RETURN_IF_ERROR(co_await exclude_open_writers(inode, &protection));
  } else if (is_writable && must_exclude_executions(*inode, inode->get_attributes().mode())) {
    // A linker replaces a running program only if open() fails, so the first write would be too
    // late. That write reports any other error.
    protection.reset();
    const auto hold = co_await hold_capability(inode_id, kExclusiveBits);
    if (has_error(hold, ErrorCode::kProgramRunning)) CAPFS_CO_RETURN_IF_ERROR(hold);
    if (hold) shard_attributes.reset();
  }
  std::move(uncount_handle).Cancel();
  components_->uses.record_use(inode_id);
  if (is_writable) {
    ++inode->writable_handle_count;
    inode->is_writer_closed = false;
  } else {
    components_->prefetcher.handle_open(inode);
  }
  const FileHandle handle = ++components_->last_handle;
  const auto file = std::make_shared<OpenFile>(inode, is_writable, inode->loss_count,
                                               inode->external_change_count);
  file->waiting_open = std::move(waiting_open);
  file->is_program = is_execution;
  if (is_execution) ++inode->program_handle_count;
  components_->open_files.emplace(handle, file);
  co_return OpenResult{handle, shard_attributes ? *shard_attributes : inode->get_attributes(),
                       inode->is_staging() && inode->stage.has_scanning_reader()};
}

void Client::skip_handles(FileHandle last_handle) { components_->last_handle = last_handle; }

Result<void> Client::restore_handle(const RestoredHandle& restored) {
  CAPFS_ASSIGN_OR_RETURN(auto file, components_->inheritor.restore_file(restored));
  components_->open_files.emplace(restored.handle, std::move(file));
  return {};
}

Task<> Client::wait_for_inheritance(InodeId inode_id) {
  // After a refusal of the certificate, the caller's next operation fails too.
  std::ignore =
      co_await components_->sessions.get_session(get_shard_id(inode_id)).wait_for_predecessor();
}

Task<Result<void>> Client::flush_written_files() {
  return components_->flusher.flush_files(components_->writer.list_written_files());
}

Task<Result<void>> Client::release_write_bits() {
  const auto suspension = components_->batcher.suspend_batches();
  co_await components_->batcher.end_batches();
  // The handles report a loss.
  std::ignore = co_await components_->releaser.release_all_write_bits();
  co_return co_await components_->sessions.wait_for_posted_requests();
}

Result<void> Client::check_inheritable() const {
  for (const InodePointer& inode : components_->inodes.list_inodes()) {
    if ((inode->held_bits & (kWriteBits | kCreate)) != 0 || has_unsaved_writes(inode->id)) {
      return make_error(ErrorCode::kBusy, "inode_id={} is still being written", inode->id);
    }
  }
  return components_->sessions.check_inheritable();
}

std::vector<LockOwner> Client::list_lock_owners(FileHandle handle) const {
  const auto file = components_->get_file(handle);
  return file ? components_->locks.list_owners(**file) : std::vector<LockOwner>();
}

Task<Result<ReadResult>> Client::read(ReadRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, components_->get_file(request.handle));
  const InodePointer& inode = file->inode;
  components_->uses.record_use(inode->id);
  const uint64_t end = request.offset + request.size;
  OperationProtection protection;
  if (request.is_uncached && inode->is_mixed) {
    CAPFS_CO_ASSIGN_OR_RETURN(auto result, co_await components_->mixed.read(
                                               file, request.offset, request.size, &protection));
    CAPFS_CO_RETURN_IF_ERROR(file->check_version());
    if (result) co_return *std::move(result);
  }
  const CapabilityBits bits = request.needs_exclusive_access ? kExclusiveBits : kSharedBits;
  int preempted_count = 0;
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    CAPFS_CO_RETURN_IF_ERROR(co_await (
        request.needs_exclusive_access
            ? components_->writer.prepare_mapped_writes(inode, request.offset, end, &protection)
            : acquire_bits(inode, bits, &protection)));
    if (request.needs_exclusive_access) components_->mark_if_synced(*inode);
    CAPFS_CO_ASSIGN_OR_RETURN(const FillToken token, FillToken::issue(inode, kSharedBits));
    if (is_first_attempt) {
      components_->stager.record_read(*inode, request.offset, request.size);
      components_->reader.read_ahead(token, *file, request.offset, request.size);
    }
    const uint64_t discarded_count = inode->discarded_chunk_count;
    const uint32_t starved_count = preempted_count >= kMaxPreemptedReadAttempts ? 1 : 0;
    inode->starved_read_count += starved_count;
    const absl::Cleanup end_attempt = [&] {
      inode->starved_read_count -= starved_count;
      if (starved_count > 0) inode->changed.notify_all();
    };
    std::optional<TimePoint> miss_time;
    if (components_->images.is_miss(*file, request.offset, end)) {
      miss_time = components_->loop.get_time();
    }
    Result<ReadResult> result =
        co_await components_->reader.read(token, request.offset, request.size);
    components_->follower.record_read(*inode, request.offset, request.size);
    if (result) components_->images.record_read(token, *file, request.offset, end, miss_time);
    // A fetch that delivers nothing may never end, so no revoke must wait for the next one.
    preempted_count = inode->discarded_chunk_count > discarded_count ? preempted_count + 1 : 0;
    if (has_error(result, ErrorCode::kStaleFill)) continue;
    CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_locks());
    CAPFS_CO_RETURN_IF_ERROR(file->check_version());
    if (!result || !request.needs_exclusive_access) co_return result;
    // A downgrade or a local extension of the file does not make the token stale.
    if (inode->can_use(kExclusiveBits) &&
        inode->writes.mapped_ranges.contains(
            request.offset, std::max(request.offset, std::min(end, result->file_size)))) {
      co_return result;
    }
  }
}

Task<Result<WriteResult>> Client::write(WriteRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(auto file, components_->get_writable_file(request.handle));
  if (components_->quotas.may_limit(*file->inode) && !request.is_page_writeback &&
      !request.continues_call) {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await components_->quotas.admit_write(file->inode, request.data.size()));
  }
  co_return co_await components_->writer.write(std::move(file), std::move(request));
}

Task<Result<AttributesResult>> Client::truncate(InodeId inode_id, uint64_t size,
                                                FileHandle handle) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer inode, components_->inodes.get_inode(inode_id));
  const std::shared_ptr<OpenFile> file = components_->get_file(handle).value_or(nullptr);
  if (!file && inode->write_once.untracked_writes) {
    co_return make_error(ErrorCode::kBusy, "inode_id={} has untracked writes", inode_id);
  }
  // A store through a mapping cannot be refused, so the extension that precedes it is.
  if (components_->quotas.may_limit(*inode) && inode->can_use(kSharedBits) &&
      size > inode->get_size()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await components_->quotas.admit_write(inode, 0));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await components_->writer.truncate(inode, size, file));
  components_->kernel_cache.invalidate_attributes(inode_id);
  co_return AttributesResult{inode->get_attributes()};
}

Task<Result<uint64_t>> Client::allocate(AllocateRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, components_->get_writable_file(request.handle));
  if (components_->quotas.may_limit(*file->inode) && !request.should_punch_hole) {
    CAPFS_CO_RETURN_IF_ERROR(co_await components_->quotas.admit_write(file->inode, 0));
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await components_->writer.allocate(file, request));
  components_->kernel_cache.invalidate_attributes(file->inode->id);
  co_return file->inode->get_reported_size();
}

Task<Result<uint64_t>> Client::copy_range(CopyRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto source, components_->get_file(request.source_handle));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, components_->get_writable_file(request.handle));
  CAPFS_CO_RETURN_IF_ERROR(components_->writer.admit_change(*file->inode));
  if (components_->quotas.may_limit(*file->inode)) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        uint64_t byte_count, co_await components_->quotas.admit_copy(source->inode, file->inode,
                                                                     request.offset, request.size));
    // The segments of a leading hole need no allowance.
    if (byte_count < request.size) {
      const auto data_offset =
          co_await seek(request.source_handle, request.source_offset, SeekTarget::kData);
      const uint64_t hole_end = data_offset ? data_offset->value_or(source->inode->get_size()) : 0;
      const uint64_t hole_bytes = hole_end - std::min(hole_end, request.source_offset);
      byte_count += hole_bytes / kSegmentSize * kSegmentSize;
    }
    request.size = std::min(request.size, byte_count);
  }
  const Result<uint64_t> size = co_await components_->copier.copy_range(source, file, request);
  if (size) components_->kernel_cache.invalidate_attributes(file->inode->id);
  co_return size;
}

Task<Result<std::optional<uint64_t>>> Client::seek(FileHandle handle, uint64_t offset,
                                                   SeekTarget target) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, components_->get_file(handle));
  OperationProtection protection;
  while (true) {
    CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(file->inode, kSharedBits, &protection));
    CAPFS_CO_ASSIGN_OR_RETURN(const FillToken token, FillToken::issue(file->inode, kSharedBits));
    const auto result = co_await find_seek_offset(&components_->metadata, token, offset, target);
    CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_locks());
    if (!has_error(result, ErrorCode::kStaleFill)) co_return result;
  }
}

std::optional<uint64_t> Client::get_cached_size(InodeId inode_id, CapabilityBits bits) const {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  if (!inode || !inode->can_use(bits)) return std::nullopt;
  if (has_bits(bits, kBuffer) && inode->releasing_write_count > 0) return std::nullopt;
  return inode->get_reported_size();
}

Task<Result<std::shared_ptr<void>>> Client::hold_capability(InodeId inode_id, CapabilityBits bits) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer inode, components_->inodes.get_inode(inode_id));
  // Bits that wait for space stay with this client, and the caller's truncation may free that
  // space.
  while (has_bits(bits, kBuffer) && has_bits(inode->suspended_bits, kBuffer)) {
    if (inode->is_waiting_for_space && inode->can_truncate()) co_return protect_operation(inode);
    co_await inode->changed.wait();
  }
  OperationProtection protection;
  CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, bits, &protection));
  co_return protect_operation(inode);
}

Result<void> Client::check_mapped_write_memory(InodeId inode_id) const {
  return components_->writer.check_mapped_write_memory(inode_id);
}

bool Client::is_incomplete(InodeId inode_id) const {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  return inode && !inode->attributes.incomplete_ranges().empty();
}

bool Client::has_unsaved_writes(InodeId inode_id) const {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  if (!inode) return false;
  const WriteState& writes = inode->writes;
  if (!writes.dirty_data.empty() || writes.has_unanswered_truncation) return true;
  // Each change removes the mark, so the commits of such a file only widen its intent.
  if (writes.synced_mark && !writes.mapped_ranges.empty()) return false;
  // Any other intent, such as that of a create or a mapping, makes the file incomplete too.
  return inode->unanswered_commit_count > 0 || writes.has_intent();
}

bool Client::is_mixed(InodeId inode_id) const {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  return inode && inode->is_mixed;
}

bool Client::has_dropped_link_hints(InodeId inode_id) const {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  return inode && inode->has_dropped_link_hints;
}

const proto::LinkHint* Client::find_link_hint(InodeId inode_id) const {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  return inode && !inode->link_hints.empty() ? &inode->link_hints.back() : nullptr;
}

Task<Result<void>> Client::set_lock(LockRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(auto file, components_->get_file(request.handle));
  co_return co_await components_->locks.set_lock(std::move(file), std::move(request));
}

Task<Result<std::optional<proto::FileLock>>> Client::test_lock(FileHandle handle,
                                                               proto::FileLock lock) {
  CAPFS_CO_ASSIGN_OR_RETURN(auto file, components_->get_file(handle));
  co_return co_await components_->locks.test_lock(std::move(file), std::move(lock));
}

bool Client::has_locks(InodeId inode_id) const { return components_->locks.has_locks(inode_id); }

Task<Result<void>> Client::sync(FileHandle handle) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto file, components_->get_file(handle));
  const InodePointer& inode = file->inode;
  CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_writes());
  // Without kWrite, the grant proves that no client buffers a write.
  OperationProtection protection;
  CAPFS_CO_ASSIGN_OR_RETURN(
      const auto mixed_attributes,
      co_await components_->mixed.get_committed_attributes(inode, &protection));
  if (mixed_attributes) co_return file->check_for_lost_writes();
  if (!has_bits(inode->held_bits, kWrite) || !inode->session.has_lease()) {
    CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, kSharedBits, &protection));
  }
  // A crash after this must not make the file's directory incomplete.
  Task<> batch_ends = components_->batcher.end_batches(get_shard_id(inode->id));
  CAPFS_CO_RETURN_IF_ERROR(co_await components_->flusher.flush(inode));
  Result<void> result = file->check_for_lost_writes();
  if (result) result = check_complete(inode->attributes);
  if (result && inode->writes.dirty_data.empty() && !inode->writes.attribute_change &&
      inode->unanswered_commit_count == 0) {
    inode->writes.has_unsynced_change = false;
    components_->mark_if_synced(*inode);
  }
  co_await batch_ends;
  if (result) result = co_await components_->names.record_sync(inode);
  co_return result;
}

Task<Result<bool>> Client::flush_unsealed_file(InodeId inode_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(InodePointer inode, components_->inodes.get_inode(inode_id));
  co_return co_await request_creator_flush(&components_->names, std::move(inode));
}

Task<Result<void>> Client::begin_untracked_writes(FileHandle handle,
                                                  std::shared_ptr<const UntrackedWrites> copy) {
  CAPFS_CO_ASSIGN_OR_RETURN(auto file, components_->get_writable_file(handle));
  co_return co_await announce_untracked_writes(std::move(file), std::move(copy));
}

Task<Result<void>> Client::end_untracked_writes(FileHandle handle, bool is_lost) {
  CAPFS_CO_ASSIGN_OR_RETURN(auto file, components_->get_writable_file(handle));
  co_return co_await withdraw_untracked_writes(&components_->inodes, std::move(file), is_lost);
}

Task<Result<void>> Client::sync_directory(InodeId inode_id) {
  co_await components_->batcher.end_batches(get_shard_id(inode_id));
  CAPFS_CO_RETURN_IF_ERROR(
      co_await components_->publisher.record_syncs(inode_id, /*is_recursive=*/false));
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult current, co_await get_attributes(inode_id));
  co_return check_complete(current.attributes);
}

Task<Result<void>> Client::sync_all(std::function<Task<bool>()> may_discard_result) {
  co_await components_->batcher.end_batches();
  CAPFS_CO_RETURN_IF_ERROR(
      co_await components_->flusher.flush_files(components_->writer.list_written_files()));
  CAPFS_CO_RETURN_IF_ERROR(
      co_await components_->publisher.record_syncs(components_->options.root_inode_id));
  co_await components_->sessions.wait_for_close_reports();
  if (components_->inodes.has_unreported_loss()) {
    if (!may_discard_result || !co_await may_discard_result())
      components_->inodes.take_unreported_loss();
    co_return make_error(ErrorCode::kLostWrite,
                         "buffered writes were lost since the previous sync");
  }
  // The caller that got that error may have been another job than the writer.
  CAPFS_CO_ASSIGN_OR_RETURN(const bool has_loss,
                            co_await components_->publisher.has_remaining_loss());
  if (!has_loss) co_return Result<void>();
  co_return make_error(ErrorCode::kLostWrite, "a file is still incomplete after a lost write");
}

std::vector<InodeId> Client::list_mapped_inodes() const {
  std::vector<InodeId> inode_ids;
  for (const InodePointer& inode : components_->writer.list_mapped_files()) {
    inode_ids.push_back(inode->id);
  }
  return inode_ids;
}

void Client::release_mapped_ranges(InodeId inode_id) {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  if (inode) components_->writer.release_mapped_ranges(inode);
}

void Client::buffer_pages(InodeId inode_id, uint64_t offset, const Buffer& data) {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  if (inode) std::ignore = components_->writer.buffer_pages(inode, offset, data);
}

void Client::record_lost_pages(InodeId inode_id) {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  if (inode) components_->writer.record_lost_pages(inode);
}

Result<void> Client::check_handle(FileHandle handle) const {
  CAPFS_ASSIGN_OR_RETURN(const auto file, components_->get_file(handle));
  return file->check_for_lost_writes();
}

void Client::pin_version(FileHandle handle) {
  if (const auto file = components_->get_file(handle)) (*file)->is_version_pinned = true;
}

std::optional<uint64_t> Client::get_pinned_version(FileHandle handle) const {
  const auto file = components_->get_file(handle);
  if (!file || !(*file)->check_version()) return std::nullopt;
  return (*file)->inode->attributes.data_version();
}

void Client::set_version_observer(std::function<void(InodeId, bool)> observer) {
  components_->inodes.set_version_observer(std::move(observer));
}

Result<void> Client::check_version(FileHandle handle) const {
  CAPFS_ASSIGN_OR_RETURN(const auto file, components_->get_file(handle));
  return file->check_version();
}

Result<void> Client::check_locks(FileHandle handle) const {
  CAPFS_ASSIGN_OR_RETURN(const auto file, components_->get_file(handle));
  return file->check_for_lost_locks();
}

void Client::close(FileHandle handle) {
  const auto node = components_->open_files.extract(handle);
  if (!node) return;
  components_->locks.handle_close(*node.mapped());
  const InodePointer& inode = node.mapped()->inode;
  record_use(inode->id);  // The kernel may have served reads without a request.
  --inode->handle_count;
  if (node.mapped()->is_program && --inode->program_handle_count == 0) inode->changed.notify_all();
  if (!node.mapped()->is_writable) return;
  inode->is_writer_closed = --inode->writable_handle_count == 0;
  if (!inode->is_writer_closed) return;
  components_->writer.handle_last_writer_close(inode);
  components_->quotas.handle_last_writer_close(inode);
  inode->changed.notify_all();
}

Task<> Client::record_failed_write(InodeId inode_id) {
  const auto entry = std::ranges::find_if(components_->open_files, [&](const auto& open_file) {
    return open_file.second->inode->id == inode_id && open_file.second->is_writable;
  });
  if (entry == components_->open_files.end()) co_return;
  const std::shared_ptr<OpenFile> file = entry->second;
  if (file->inode->attributes.write_once_state() != proto::Attributes::OPEN) co_return;
  // It fails only if the file has lost writes, or the session has ended.
  if (co_await add_incomplete_ranges(entry->first, get_unfinished_range(file->inode->attributes)))
    components_->inodes.record_loss(*file->inode);
}

void Client::close_all_handles() {
  while (!components_->open_files.empty()) close(components_->open_files.begin()->first);
}

Result<std::shared_ptr<void>> Client::subscribe(InodeId inode_id, bool is_directory,
                                                const proto::Subscriber* subscriber) {
  CAPFS_RETURN_IF_ERROR(components_->inodes.get_inode(inode_id));
  return components_->subscriptions.subscribe(inode_id, is_directory, subscriber);
}

Cache& Client::get_cache() { return *components_->cache; }

Task<Result<DiskSpace>> Client::get_space() {
  constexpr Duration kRetryDelay = 100ms;
  while (true) {
    Result<DiskSpace> space = co_await components_->chunk_io->get_space();
    if (!has_error(space, ErrorCode::kUnavailable)) co_return space;
    CAPFS_CO_RETURN_IF_ERROR(components_->writer.check_accepting_writes());
    co_await sleep_for(components_->loop, kRetryDelay);
  }
}

Task<Result<proto::QuotaReport>> Client::get_quotas(InodeId inode_id, bool is_optional) {
  CAPFS_CO_ASSIGN_OR_RETURN(InodePointer inode, components_->inodes.get_inode(inode_id));
  co_return co_await query_quotas(std::move(inode), is_optional);
}

std::vector<std::pair<InodeId, CapabilityBits>> Client::list_usable_bits() const {
  std::vector<std::pair<InodeId, CapabilityBits>> entries;
  for (const InodePointer& inode : components_->inodes.list_inodes()) {
    const CapabilityBits bits = inode->held_bits & ~inode->suspended_bits;
    if (bits != 0 && inode->can_use(bits)) entries.emplace_back(inode->id, bits);
  }
  return entries;
}

std::vector<proto::Extent> Client::list_staged_extents(InodeId inode_id) const {
  const InodePointer inode = components_->inodes.find_inode(inode_id);
  if (!inode || !inode->can_use(kStage)) return {};
  return inode->stage.extents.find_extents(0, kUnboundedEnd);
}

}  // namespace capfs
