#include "client/read/chunk_fetcher.h"

namespace capfs {
namespace {

constexpr uint64_t kMaxConcurrentTransfers = 32;
constexpr Duration kRetryDelay = 100ms;

Counter& add_fetch_counter(Metrics& metrics, const std::string& source) {
  return metrics.add_counter("capfs_client_fetched_bytes_total",
                             "Bytes of chunks fetched, read-ahead included", {{"source", source}});
}

}  // namespace

ChunkFetcher::ChunkFetcher(EventLoop& loop, ChunkIo& chunk_io, Cache& cache, Metrics& metrics)
    : loop_(loop),
      chunk_io_(chunk_io),
      cache_(cache),
      discarded_fill_count_(add_discarded_fill_counter(metrics)),
      cache_byte_count_(add_fetch_counter(metrics, "cache")),
      server_byte_count_(add_fetch_counter(metrics, "server")),
      demand_slots_(loop, kMaxConcurrentTransfers),
      read_ahead_slots_(loop, kMaxConcurrentTransfers) {}

Task<Result<Buffer>> ChunkFetcher::fetch_extent(FillToken token, proto::Extent extent,
                                                FetchPurpose purpose) {
  CAPFS_CO_RETURN_IF_ERROR(token.check());
  if (!extent.has_chunk()) co_return Buffer::copy_from(extent.inline_data());
  CAPFS_CO_ASSIGN_OR_RETURN(const Digest digest, parse_digest(extent.chunk().digest()));
  const BlockRange blocks{extent.chunk_offset() / kBlockSize,
                          get_block_count(extent.chunk_offset() + extent.length())};
  while (true) {
    std::shared_ptr<Transfer> transfer = find_transfer(digest, blocks);
    const bool is_own_transfer = !transfer;
    if (is_own_transfer) {
      transfer =
          std::make_shared<Transfer>(token, extent.chunk(), digest, blocks, Condition(loop_));
      tasks_.spawn(run_transfer(transfer, purpose));
    }
    while (!transfer->result) co_await transfer->finished.wait();
    CAPFS_CO_RETURN_IF_ERROR(token.check());
    const Result<Buffer>& result = *transfer->result;
    if (result) {
      co_return result->slice(extent.chunk_offset() - transfer->blocks.get_byte_offset(),
                              extent.length());
    }
    // Another caller's transfer may have had another token, or another chunk with this digest.
    if (is_own_transfer) co_return result;
  }
}

std::shared_ptr<ChunkFetcher::Transfer> ChunkFetcher::find_transfer(const Digest& digest,
                                                                    BlockRange blocks) const {
  for (auto [next, end] = transfers_.equal_range(digest); next != end; ++next) {
    const std::shared_ptr<Transfer>& transfer = next->second;
    if (transfer->blocks.contains(blocks) && !transfer->token.is_stale()) return transfer;
  }
  return nullptr;
}

Task<> ChunkFetcher::run_transfer(std::shared_ptr<Transfer> transfer, FetchPurpose purpose) {
  const auto position = transfers_.emplace(transfer->digest, transfer);
  transfer->result = co_await read_blocks(transfer.get(), purpose);
  transfers_.erase(position);
  transfer->finished.notify_all();
}

Task<Result<Buffer>> ChunkFetcher::read_blocks(const Transfer* transfer, FetchPurpose purpose) {
  if (std::optional<Buffer> data =
          co_await cache_.read_blocks(transfer->digest, transfer->chunk.size(), transfer->blocks)) {
    cache_byte_count_.Increment(static_cast<double>(data->size()));
    co_return *std::move(data);
  }
  Semaphore& slots = purpose == FetchPurpose::kDemand ? demand_slots_ : read_ahead_slots_;
  while (true) {
    auto permit = co_await slots.acquire();
    co_await cache_.wait_for_write_capacity();
    CAPFS_CO_RETURN_IF_ERROR(transfer->token.check());
    Result<ChunkSlice> slice = co_await chunk_io_.read_chunk(transfer->chunk, transfer->blocks);
    if (slice && transfer->token.is_stale()) discarded_fill_count_.Increment();
    CAPFS_CO_RETURN_IF_ERROR(transfer->token.check());
    if (slice) {
      Buffer data = slice->data;
      server_byte_count_.Increment(static_cast<double>(data.size()));
      cache_.insert_blocks(*std::move(slice));
      co_return data;
    }
    if (!has_error(slice, ErrorCode::kUnavailable)) co_return tl::unexpected(slice.error());
    permit.reset();
    co_await sleep_for(loop_, kRetryDelay);
  }
}

}  // namespace capfs
