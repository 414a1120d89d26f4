#include "client/read/file_reader.h"

#include "protocol/limits.h"

namespace capfs {
namespace {

// A stream beyond this size releases the memory of what it has read, except for the last bytes.
constexpr uint64_t kMinReleasingStreamBytes = 16 * kMiB;
constexpr uint64_t kRetainedStreamBytes = 4 * kMiB;
constexpr size_t kMaxRelayedChunkCount = 48;
constexpr uint64_t kMaxConcurrentWindows = 2;
constexpr Duration kCommitPollInterval = 10ms;

tl::unexpected<Error> make_lost_write_error(const CachedInode& inode, uint64_t begin,
                                            uint64_t end) {
  return make_error(ErrorCode::kLostWrite, "bytes [{},{}) of inode_id={} may have lost a write",
                    begin, end, inode.id);
}

Result<void> check_complete(const CachedInode& inode, uint64_t begin, uint64_t end) {
  if (!RangeSet(inode.attributes.incomplete_ranges()).overlaps(begin, end)) return {};
  return make_lost_write_error(inode, begin, end);
}

// Returns one extent for each chunk, which spans all of that chunk's bytes in `extents`. Small
// overwrites leave many extents of one chunk, and one request is cheaper than the bytes between
// them. Only the chunk ranges of the result are meaningful.
std::vector<proto::Extent> merge_chunk_extents(const std::vector<proto::Extent>& extents) {
  std::vector<proto::Extent> spans;
  for (const proto::Extent& extent : extents) {
    if (!extent.has_chunk()) continue;
    const auto span = std::ranges::find_if(spans, [&](const proto::Extent& other) {
      return other.chunk().digest() == extent.chunk().digest() &&
             other.chunk_offset() + other.length() <= extent.chunk_offset();
    });
    if (span == spans.end()) {
      spans.push_back(extent);
    } else {
      span->set_length(extent.chunk_offset() + extent.length() - span->chunk_offset());
    }
  }
  return spans;
}

}  // namespace

FileReader::FileReader(EventLoop& loop, ChunkFetcher& chunks, MetadataFetcher& metadata,
                       Cache& cache, const ClientOptions& options)
    : loop_(loop),
      chunks_(chunks),
      metadata_(metadata),
      cache_(cache),
      options_(options),
      read_ahead_bytes_(loop, std::min(kMaxConcurrentWindows * options.read_ahead_bytes,
                                       options.memory_cache_bytes / 2)),
      small_file_read_ahead_bytes_(
          loop, std::min(options.read_ahead_bytes, options.memory_cache_bytes / 8)) {}

Task<Result<ReadResult>> FileReader::read(FillToken token, uint64_t offset, uint32_t size) {
  CachedInode& inode = token.get_inode();
  const uint64_t end = offset + size;
  const auto active_read = std::make_shared<ReadState::ActiveRead>(offset, end);
  std::erase_if(inode.reads.active_reads, [](const auto& other) { return other.expired(); });
  inode.reads.active_reads.push_back(active_read);
  while (true) {
    CAPFS_CO_RETURN_IF_ERROR(check_complete(inode, offset, end));
    const uint64_t data_version = inode.attributes.data_version();
    Result<ByteMap> bytes = co_await read_snapshot(token, offset, end, active_read.get());
    if (has_error(bytes, ErrorCode::kNotFound)) {
      // A commit of this client may have turned the chunk into garbage. Its reply tells.
      while (inode.flush_lock.get_used_count() > 0 && !token.is_stale() &&
             data_version == inode.attributes.data_version()) {
        co_await inode.changed.wait_for(kCommitPollInterval);
      }
    }
    CAPFS_CO_RETURN_IF_ERROR(token.check());
    if (!inode.can_use(kSharedBits)) {
      co_return make_error(ErrorCode::kStaleFill, "the lease for inode_id={} lapsed", inode.id);
    }
    if (has_error(bytes, ErrorCode::kNotFound)) {
      if (data_version != inode.attributes.data_version()) continue;
      co_return make_error(ErrorCode::kIoError, "inode_id={} offset={}: {}", inode.id, offset,
                           bytes.error().message);
    }
    CAPFS_CO_RETURN_IF_ERROR(bytes);
    CAPFS_CO_RETURN_IF_ERROR(check_complete(inode, offset, end));
    bytes->overlay(offset, active_read->later_writes, offset, end);
    co_return ReadResult{bytes->get_parts(offset, std::min(end, inode.get_size())),
                         inode.get_reported_size()};
  }
}

Task<Result<ByteMap>> FileReader::read_snapshot(FillToken token, uint64_t begin, uint64_t end,
                                                ReadState::ActiveRead* active_read) {
  const CachedInode& inode = token.get_inode();
  CAPFS_CO_ASSIGN_OR_RETURN(const auto committed_extents,
                            co_await metadata_.find_extents(token, begin, end));
  // No suspension separates the committed extents from the dirty pieces, so they form one version.
  const std::vector<DirtyData::Piece> pieces = inode.writes.dirty_data.find_pieces(begin, end);
  active_read->later_writes.clear();
  ExtentMap extents;
  for (const proto::Extent& extent : committed_extents) extents.overlay(extent);

  ByteMap bytes;
  for (const auto& [piece_begin, piece_end, piece] : pieces) {
    proto::Extent extent;
    extent.set_offset(piece_begin);
    extent.set_length(static_cast<uint32_t>(piece_end - piece_begin));
    if (!piece.chunk) {
      bytes.assign(piece_begin, piece.data);
    } else if (!piece.chunk->content.empty()) {
      bytes.overlay(piece_begin, piece.chunk->content, piece.chunk_offset,
                    piece.chunk_offset + extent.length());
    } else if (const auto spilled_chunk = piece.chunk->spilled_chunk) {
      const Result<ChunkSlice> slice = co_await spilled_chunk->read();
      if (!slice) co_return make_lost_write_error(inode, piece_begin, piece_end);
      bytes.assign(piece_begin, slice->data.slice(piece.chunk_offset, extent.length()));
    } else if (const auto& reference = piece.chunk->reference) {
      *extent.mutable_chunk() = *reference;
      extent.set_chunk_offset(piece.chunk_offset);
    } else {
      co_return make_lost_write_error(inode, piece_begin, piece_end);
    }
    // Without a source, this hides the committed bytes.
    extents.overlay(extent);
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await fetch_extents(token, extents.find_extents(begin, end), &bytes));
  co_return bytes;
}

Task<Result<void>> FileReader::fetch_extents(FillToken token, std::vector<proto::Extent> extents,
                                             ByteMap* output, FetchPurpose purpose) {
  Result<void> result;
  std::vector<Task<>> fetches;
  fetches.reserve(extents.size());
  for (const proto::Extent& extent : extents) {
    for (proto::Extent& part : chunks_.split_extent(extent)) {
      fetches.push_back(fetch_extent(token, std::move(part), purpose, output, &result));
    }
  }
  co_await wait_for_all(loop_, std::move(fetches));
  CAPFS_CO_RETURN_IF_ERROR(token.check());
  co_return result;
}

Task<> FileReader::fetch_extent(FillToken token, proto::Extent extent, FetchPurpose purpose,
                                ByteMap* output, Result<void>* result) {
  const uint64_t offset = extent.offset();
  Result<Buffer> data = co_await chunks_.fetch_extent(std::move(token), std::move(extent), purpose);
  if (data) {
    output->assign(offset, *std::move(data));
  } else {
    *result = tl::unexpected(data.error());
  }
}

void FileReader::read_ahead(const FillToken& token, OpenFile& file, uint64_t offset,
                            uint32_t size) {
  const CachedInode& inode = token.get_inode();
  // A read at the end of the file, or of all of it, says nothing about the next one.
  if (offset >= inode.attributes.size() || (offset == 0 && size >= inode.attributes.size())) return;
  ReadAheadPlanner::Stream& stream =
      file.read_ahead.record_read(offset, size, inode.fill_generation);
  if (stream.byte_count > kMinReleasingStreamBytes) {
    const uint64_t end =
        (offset - std::min(offset, kRetainedStreamBytes)) / kSegmentSize * kSegmentSize;
    if (stream.released_offset < end) {
      tasks_.spawn(release_range(token, std::exchange(stream.released_offset, end), end));
    }
  }

  // The first range includes this read, which shares its transfer, but not the block that the
  // previous read fetched.
  const uint64_t max_window_bytes =
      std::min(options_.read_ahead_bytes, stream.update_rate_window(size, loop_.get_time()));
  const uint64_t end = std::min(inode.attributes.size(), stream.get_window_end(max_window_bytes));
  stream.fetched_offset =
      std::max(stream.fetched_offset, divide_rounding_up(offset, kBlockSize) * kBlockSize);
  while (stream.fetched_offset < end) {
    const uint64_t begin = stream.fetched_offset;
    const uint64_t range_end = std::min(end, ((begin / kSegmentSize) + 1) * kSegmentSize);
    Semaphore::Permit permit = read_ahead_bytes_.try_acquire(range_end - begin);
    if (!permit && inode.attributes.size() <= kMaxSmallFileSize) {
      permit = small_file_read_ahead_bytes_.try_acquire(range_end - begin);
    }
    if (!permit) return;
    stream.fetched_offset = range_end;
    tasks_.spawn(prefetch_range(token, begin, range_end, std::move(permit)));
    start_early_fetches(token);
  }
}

void FileReader::start_early_fetches(const FillToken& token) {
  for (const uint64_t offset : chunks_.list_early_offsets(token.get_inode())) {
    tasks_.spawn(fetch_early_segment(token, offset));
  }
}

Task<> FileReader::fetch_early_segment(FillToken token, uint64_t offset) {
  const CachedInode& inode = token.get_inode();
  const uint64_t end = offset + kSegmentSize;
  Result<std::vector<proto::Extent>> extents = inode.stage.extents.find_extents(offset, end);
  if (!has_bits(inode.held_bits, kStage))
    extents = co_await metadata_.find_extents(token, offset, end);
  if (extents && extents->size() == 1 && !token.is_stale()) {
    chunks_.start_relay(std::move(token), std::move(extents->front()));
  }
}

Task<> FileReader::release_range(FillToken token, uint64_t begin, uint64_t end) {
  const auto extents = co_await metadata_.find_extents(token, begin, end);
  if (!extents) co_return;
  for (const proto::Extent& extent : *extents) {
    const Result<Digest> digest = parse_digest(extent.chunk().digest());
    if (!digest) continue;
    if (chunks_.is_relayed(token.get_inode(), extent)) {
      relayed_chunks_.push_back(*digest);
    } else {
      cache_.release_memory(*digest);
    }
  }
  for (; relayed_chunks_.size() > kMaxRelayedChunkCount; relayed_chunks_.pop_front()) {
    cache_.release_memory(relayed_chunks_.front());
  }
}

Task<> FileReader::prefetch_range(FillToken token, uint64_t begin, uint64_t end,
                                  [[maybe_unused]] Semaphore::Permit permit) {
  const auto extents = co_await metadata_.find_extents(token, begin, end);
  if (extents) std::ignore = co_await prefetch_extents(token, *extents);
}

Task<Result<void>> FileReader::prefetch_extents(FillToken token, std::vector<proto::Extent> extents,
                                                FetchPurpose purpose) {
  ByteMap unused_bytes;
  co_return co_await fetch_extents(token, merge_chunk_extents(extents), &unused_bytes, purpose);
}

}  // namespace capfs
