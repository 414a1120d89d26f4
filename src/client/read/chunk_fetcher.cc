#include "client/read/chunk_fetcher.h"

#include "client/chunk_io/transfer_window.h"

namespace capfs {
namespace {

constexpr uint64_t kMaxConcurrentTransfers = 32;
// Of one SplitFetch. The replies of several servers would overflow the queue of the client's link.
constexpr uint32_t kMaxConcurrentServerRanges = 4;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kRelayPollInterval = 20ms;
// A smaller fetch has mostly bytes that the application has not read yet.
constexpr size_t kMinReleasedBytes = 3 * size_t{kBlockSize};
constexpr uint64_t kMaxFirstWindowBytes = 64 * kMiB;

Counter& add_fetch_counter(Metrics& metrics, const std::string& source) {
  return metrics.add_counter("capfs_client_fetched_bytes_total",
                             "Bytes of chunks fetched, read-ahead included", {{"source", source}});
}

void record_scan(CachedInode& inode, const proto::Extent& extent) {
  if (inode.is_staging() && !inode.stage.has_scanning_reader()) return;
  ReadState& reads = inode.reads;
  // After the grant, the application starts at offset 0 while the FileStager continues its scan.
  const bool is_catching_up = inode.is_staging() && !has_bits(inode.held_bits, kStage);
  // The first read() of a scan follows its own read-ahead.
  const bool follows_read_ahead =
      reads.scan_offset <= kMaxFirstWindowBytes && 2 * reads.scanned_bytes >= reads.scan_offset;
  if (extent.offset() == 0 && !is_catching_up && !follows_read_ahead) {
    reads.scanned_bytes = reads.scan_offset = 0;
  }
  if (extent.offset() < reads.scan_offset) return;
  reads.scanned_bytes += extent.length();
  reads.scan_offset = extent.offset() + extent.length();
}

}  // namespace

ChunkFetcher::ChunkFetcher(EventLoop& loop, ChunkIo& chunk_io, Cache& cache, DeltaReader& delta,
                           PeerTransfer* peers, Metrics& metrics)
    : loop_(loop),
      chunk_io_(chunk_io),
      cache_(cache),
      delta_(delta),
      peers_(peers),
      discarded_fill_count_(add_discarded_fill_counter(metrics)),
      cache_byte_count_(add_fetch_counter(metrics, "cache")),
      piece_byte_count_(add_fetch_counter(metrics, "pieces")),
      peer_byte_count_(add_fetch_counter(metrics, "peer")),
      server_byte_count_(add_fetch_counter(metrics, "server")),
      demand_slots_(loop, kMaxConcurrentTransfers),
      read_ahead_slots_(loop, kMaxConcurrentTransfers) {}

Task<Result<Buffer>> ChunkFetcher::fetch_extent(FillToken token, proto::Extent extent,
                                                FetchPurpose purpose) {
  CAPFS_CO_RETURN_IF_ERROR(token.check());
  if (!extent.has_chunk()) co_return Buffer::copy_from(extent.inline_data());
  CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(extent.chunk().digest()));
  const BlockRange blocks = get_extent_blocks(extent);
  if (purpose != FetchPurpose::kImagePrefetch) record_scan(token.get_inode(), extent);
  while (true) {
    std::shared_ptr<Transfer> transfer = find_transfer(digest, blocks);
    const bool is_own_transfer = !transfer;
    if (is_own_transfer) {
      transfer = start_transfer({token, extent, digest, blocks, Condition(loop_)}, purpose);
    }
    while (!transfer->result) co_await transfer->changed.wait();
    CAPFS_CO_RETURN_IF_ERROR(token.check());
    const Result<ChunkSlice>& result = *transfer->result;
    if (result) {
      co_return result->data.slice(extent.chunk_offset() - transfer->blocks.get_byte_offset(),
                                   extent.length());
    }
    // Another caller's transfer may have had another token, or another chunk with this digest.
    if (is_own_transfer) co_return tl::unexpected(result.error());
  }
}

std::vector<proto::Extent> ChunkFetcher::split_extent(const proto::Extent& extent) const {
  if (!extent.has_chunk()) return {extent};
  const Result<Digest> digest = parse_digest(extent.chunk().digest());
  const BlockRange blocks = get_extent_blocks(extent);
  if (!digest || blocks.get_byte_count(extent.chunk().size()) == extent.chunk().size()) {
    return {extent};
  }
  const auto find_source = [&](uint32_t block_index) {
    const BlockRange block{block_index, block_index + 1};
    return std::pair(cache_.contains_blocks(*digest, block), find_transfer(*digest, block));
  };
  std::vector<proto::Extent> parts;
  uint32_t begin = 0;
  for (uint32_t index = blocks.begin + 1; index <= blocks.end; ++index) {
    if (index < blocks.end && find_source(index) == find_source(index - 1)) continue;
    const uint32_t end = std::min(extent.length(), (index * kBlockSize) - extent.chunk_offset());
    parts.push_back(slice_extent(extent, begin, end - begin));
    begin = end;
  }
  return parts;
}

Task<Result<ChunkSlice>> ChunkFetcher::fetch_for_peer(FillToken token, proto::Extent extent,
                                                      BlockRange blocks, FetchRank requester_rank,
                                                      TimePoint deadline) {
  CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(extent.chunk().digest()));
  if (blocks.begin >= blocks.end || blocks.end > get_block_count(extent.chunk().size())) {
    co_return make_error(ErrorCode::kNotFound, "chunk_size={} has no blocks=[{},{})",
                         extent.chunk().size(), blocks.begin, blocks.end);
  }
  peers_->stripes->record_request(token.get_inode(), extent.offset());
  std::shared_ptr<Transfer> transfer = find_transfer(digest, blocks);
  for (;
       !transfer && !cache_.contains_blocks(digest, blocks) &&
       peers_->swarms->should_defer_relay(token.get_inode(), extent) && loop_.get_time() < deadline;
       transfer = find_transfer(digest, blocks)) {
    co_await sleep_for(loop_, kRelayPollInterval);
  }
  if (!transfer) {
    Transfer relay{token, extent, digest, blocks, Condition(loop_)};
    if (!cache_.contains_blocks(digest, blocks)) {
      relay.stripe_route = peers_->stripes->find_relay_route(token.get_inode(), extent);
    }
    if (relay.stripe_route) relay.blocks = {0, get_block_count(extent.chunk().size())};
    transfer = start_transfer(std::move(relay), FetchPurpose::kRelay);
  }
  while (!transfer->result) {
    if (const ChunkSlice* range = transfer->split_fetch.find_range(blocks)) {
      CAPFS_CO_RETURN_IF_ERROR(token.check());
      co_return *range;
    }
    if (transfer->rank && *transfer->rank >= requester_rank) {
      co_return make_error(ErrorCode::kNotFound, "the fetch has rank={}, expected less than {}",
                           *transfer->rank, requester_rank);
    }
    if (!co_await transfer->changed.wait_for(
            std::max<Duration>(0ns, deadline - loop_.get_time()))) {
      co_return make_error(ErrorCode::kTimeout, "the fetch at offset={} continues",
                           extent.offset());
    }
  }
  CAPFS_CO_RETURN_IF_ERROR(token.check());
  co_return *transfer->result;
}

std::vector<uint64_t> ChunkFetcher::list_early_offsets(const CachedInode& inode) const {
  return peers_ == nullptr ? std::vector<uint64_t>() : peers_->swarms->list_early_offsets(inode);
}

void ChunkFetcher::start_relay(FillToken token, proto::Extent extent) {
  const Result<Digest> digest = parse_digest(extent.chunk().digest());
  const BlockRange blocks = get_extent_blocks(extent);
  // Peers exchange only whole chunks.
  if (!digest || blocks.get_byte_count(extent.chunk().size()) != extent.chunk().size() ||
      is_cached(extent) || find_transfer(*digest, blocks)) {
    return;
  }
  start_transfer({std::move(token), std::move(extent), *digest, blocks, Condition(loop_)},
                 FetchPurpose::kRelay);
}

std::shared_ptr<ChunkFetcher::Transfer> ChunkFetcher::find_transfer(const Digest& digest,
                                                                    BlockRange blocks) const {
  for (auto [next, end] = transfers_.equal_range(digest); next != end; ++next) {
    const std::shared_ptr<Transfer>& transfer = next->second;
    if (transfer->blocks.contains(blocks) && !transfer->token.is_stale()) return transfer;
  }
  return nullptr;
}

std::shared_ptr<ChunkFetcher::Transfer> ChunkFetcher::start_transfer(Transfer transfer,
                                                                     FetchPurpose purpose) {
  auto shared_transfer = std::make_shared<Transfer>(std::move(transfer));
  tasks_.spawn(run_transfer(shared_transfer, purpose));
  return shared_transfer;
}

Task<> ChunkFetcher::run_transfer(std::shared_ptr<Transfer> transfer, FetchPurpose purpose) {
  const auto position = transfers_.emplace(transfer->digest, transfer);
  transfer->start_time = loop_.get_time();
  transfer->result = co_await read_blocks(transfer.get(), purpose);
  if (transfer->stripe_route && *transfer->result) {
    const size_t byte_count = (*transfer->result)->data.size();
    peers_->stripes->record_fetch(transfer->token.get_inode(), transfer->rank.value_or(kServerRank),
                                  byte_count, loop_.get_time() - transfer->start_time);
    // No peer will ask for these blocks, and fresh memory for the next ones costs more than the
    // disk.
    if (transfer->rank == kLeafRank && purpose == FetchPurpose::kDemand &&
        byte_count >= kMinReleasedBytes) {
      cache_.release_memory(transfer->digest);
    }
  }
  transfers_.erase(position);
  transfer->changed.notify_all();
}

Task<Result<ChunkSlice>> ChunkFetcher::read_blocks(Transfer* transfer, FetchPurpose purpose) {
  const proto::Extent& extent = transfer->extent;
  const uint32_t chunk_size = extent.chunk().size();
  if (std::optional<ChunkSlice> slice =
          co_await cache_.read_blocks(transfer->digest, chunk_size, transfer->blocks)) {
    if (purpose != FetchPurpose::kRelay) {
      cache_byte_count_.Increment(static_cast<double>(slice->data.size()));
    }
    co_return *std::move(slice);
  }
  const bool is_whole_chunk = transfer->blocks.get_byte_count(chunk_size) == chunk_size;
  if (is_whole_chunk) {
    transfer->assembly =
        delta_.start_assembly(extent.chunk(), transfer->token.get_inode().get_content_attributes());
  }
  if (peers_ == nullptr) co_return co_await read_from_servers(transfer, purpose);

  CachedInode& inode = transfer->token.get_inode();
  // The start of a large file that is still being written does not count.
  if (inode.get_content_attributes().size() <= kMaxSmallFileSize && !inode.is_staging()) {
    peers_->reader.record_small_fetch();
  }
  if (purpose != FetchPurpose::kRelay) {
    transfer->stripe_route = peers_->stripes->find_route(inode, extent);
  }
  SwarmTable::Membership membership;
  if (transfer->stripe_route) {
    membership.route = *transfer->stripe_route;
  } else if (purpose == FetchPurpose::kRelay) {
    CAPFS_CO_ASSIGN_OR_RETURN(membership, peers_->swarms->find_relay_route(inode, extent));
  } else if (is_whole_chunk && purpose != FetchPurpose::kImagePrefetch) {
    membership = co_await peers_->swarms->find_route(&inode, &extent);
  }
  transfer->rank = membership.route.get_rank();
  transfer->changed.notify_all();
  // A probe for cached pieces would make each level of the swarm wait for the whole chunk.
  if (membership.route.should_split_chunk() &&
      !(transfer->assembly && delta_.has_found_similar_chunk())) {
    transfer->assembly.reset();
    Result<ChunkSlice> chunk = co_await transfer->split_fetch.read_chunk(
        &loop_, chunk_size,
        std::bind_front(&ChunkFetcher::read_range, this, transfer, membership.route, purpose),
        &transfer->changed,
        membership.route.is_server_reader() ? kMaxConcurrentServerRanges : UINT32_MAX);
    // complete_fill() counts and discards the bytes that have arrived.
    const ChunkSlice* first_range = transfer->split_fetch.find_range({0, 1});
    if (!chunk && first_range != nullptr && transfer->token.is_stale()) chunk = *first_range;
    CAPFS_CO_RETURN_IF_ERROR(chunk);
    co_return complete_fill(*transfer, *std::move(chunk), server_byte_count_);
  }
  if (membership.route.get_rank() != kServerRank) {
    CAPFS_CO_RETURN_IF_ERROR(transfer->token.check());
    const auto request = make_peer_request(inode.id, extent, transfer->blocks);
    if (auto chunk = co_await peers_->reader.read_chunk(
            membership.route, request, std::bind_front(&decode_peer_reply, request, chunk_size),
            transfer->assembly)) {
      co_return complete_fill(*transfer, *std::move(chunk), peer_byte_count_);
    }
    transfer->rank = kServerRank;
    co_return co_await peers_->reader.measure_server_read(read_from_servers(transfer, purpose));
  }
  co_return co_await read_from_servers(transfer, purpose);
}

Task<Result<ChunkSlice>> ChunkFetcher::read_range(Transfer* transfer, PeerRoute route,
                                                  FetchPurpose purpose, BlockRange blocks) {
  CAPFS_CO_RETURN_IF_ERROR(transfer->token.check());
  if (!route.is_server_reader()) {
    const proto::Extent& extent = transfer->extent;
    const auto request = make_peer_request(transfer->token.get_inode().id, extent, blocks);
    if (auto range = co_await peers_->reader.read_chunk(
            std::move(route), request,
            std::bind_front(&decode_peer_reply, request, extent.chunk().size()))) {
      transfer->peer_range_bytes += range->data.size();
      co_return *std::move(range);
    }
  }
  co_return co_await request_from_servers(transfer, blocks, purpose);
}

Task<Result<ChunkSlice>> ChunkFetcher::read_from_servers(const Transfer* transfer,
                                                         FetchPurpose purpose) {
  CAPFS_CO_ASSIGN_OR_RETURN(ChunkSlice slice,
                            co_await request_from_servers(transfer, transfer->blocks, purpose));
  co_return complete_fill(*transfer, std::move(slice), server_byte_count_);
}

Task<Result<ChunkSlice>> ChunkFetcher::request_from_servers(const Transfer* transfer,
                                                            BlockRange blocks,
                                                            FetchPurpose purpose) {
  const CachedInode& inode = transfer->token.get_inode();
  proto::TransferClass transfer_class =
      classify_transfer(inode.get_content_attributes().size(),
                        transfer->blocks.get_byte_count(transfer->extent.chunk().size()));
  // Other readers wait for the owner of a stripe, and a demand read must pass read-ahead.
  if (transfer->stripe_route ||
      (purpose == FetchPurpose::kDemand && transfer_class == proto::TRANSFER_CLASS_BULK)) {
    transfer_class = proto::TRANSFER_CLASS_UNLIMITED;
  }
  Semaphore& slots =
      purpose == FetchPurpose::kDemand || transfer_class == proto::TRANSFER_CLASS_SHORT
          ? demand_slots_
          : read_ahead_slots_;
  while (true) {
    auto permit = co_await slots.acquire();
    CAPFS_CO_RETURN_IF_ERROR(transfer->token.check());
    Result<ChunkSlice> slice = co_await chunk_io_.read_chunk(
        transfer->extent.chunk(), blocks, transfer->assembly.get(), transfer_class);
    if (slice) co_return slice;
    CAPFS_CO_RETURN_IF_ERROR(transfer->token.check());
    if (!has_error(slice, ErrorCode::kUnavailable)) co_return tl::unexpected(slice.error());
    permit.reset();
    co_await sleep_for(loop_, kRetryDelay);
    // The servers that are up may have collected the chunk. The caller finds the current one.
    if (transfer->token.may_cover_garbage()) {
      co_return make_error(ErrorCode::kStaleFill, "inode_id={} may have changed during a fetch: {}",
                           inode.id, slice.error().message);
    }
  }
}

Result<ChunkSlice> ChunkFetcher::complete_fill(const Transfer& transfer, ChunkSlice slice,
                                               Counter& byte_count) {
  if (transfer.token.is_stale()) {
    discarded_fill_count_.Increment();
    ++transfer.token.get_inode().discarded_chunk_count;
  }
  CAPFS_RETURN_IF_ERROR(transfer.token.check());
  const uint32_t reused_bytes = transfer.assembly ? transfer.assembly->get_reused_bytes() : 0;
  byte_count.Increment(
      static_cast<double>(slice.data.size() - reused_bytes - transfer.peer_range_bytes));
  peer_byte_count_.Increment(transfer.peer_range_bytes);
  piece_byte_count_.Increment(reused_bytes);
  delta_.record_fill(transfer.extent.chunk(), slice);
  if (transfer.assembly && transfer.assembly->get_derivation()) {
    cache_.insert_derived_chunk(slice, *transfer.assembly->get_derivation());
  } else {
    delta_.record_transfer(slice, loop_.get_time() - transfer.start_time);
    cache_.insert_blocks(slice);
  }
  if (peers_ != nullptr && slice.data.size() == slice.chunk_size) {
    peers_->swarms->record_fetch(transfer.token.get_inode(), transfer.extent.offset());
  }
  return slice;
}

}  // namespace capfs
