#include "client/subscriptions/file_follower.h"

#include "client/read/cached_extent.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr size_t kMaxFileCount = 4096;
// A swarm is planned for the size at which a member joins it, and an open file will grow.
constexpr uint64_t kAssumedOpenFileSize = 256 * kMiB;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kAnnouncementTimeout = 250ms;
// Longer than a failover, after which the writer announces the file again.
constexpr Duration kUnfinishedFileTimeout = 30s;
// A finished file waits this long for cache space. Its announcements get older meanwhile.
constexpr Duration kFinishedFileTimeout = 2s;
constexpr Duration kExpiryInterval = 1s;

std::vector<proto::Extent> find_segment_extents(const ExtentMap& extents, uint64_t segment_index) {
  return extents.find_extents(segment_index * kSegmentSize, (segment_index + 1) * kSegmentSize);
}

bool has_digest(const std::vector<proto::Extent>& extents, const std::string& digest) {
  return std::ranges::any_of(
      extents, [&](const proto::Extent& extent) { return extent.chunk().digest() == digest; });
}

bool contains_chunk(const ExtentMap& extents, const std::pair<uint64_t, std::string>& key) {
  return has_digest(find_segment_extents(extents, key.first), key.second);
}

}  // namespace

FileFollower::FileFollower(EventLoop& loop, InodeTable& inodes, FileReader& reader, Cache& cache,
                           Metrics& metrics, const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      reader_(reader),
      cache_(cache),
      requested_byte_count_(metrics.add_counter(
          "capfs_client_followed_bytes_total", "Bytes of the chunks requested for a subscription")),
      dropped_chunk_count_(
          metrics.add_counter("capfs_client_dropped_followed_chunks_total",
                              "Chunks of a subscription that left the cache without a read")),
      window_bytes_(loop, options.read_ahead_bytes),
      unread_bytes_(loop, compute_max_unread_bytes(options)),
      space_released_(loop) {}

FileFollower::FilePointer FileFollower::find_file(InodeId inode_id) const {
  const auto entry = files_.find(inode_id);
  return entry == files_.end() ? nullptr : entry->second;
}

bool FileFollower::is_following(InodeId inode_id) const {
  const FilePointer file = find_file(inode_id);
  return file && (!file->is_finished || file->has_fetch_loop || file->running_fetch_count > 0);
}

void FileFollower::handle_grant(Session& session, const proto::PollSubscriptionResponse& grant,
                                const std::shared_ptr<WaitingOpen>& subscription) {
  for (const proto::AnnouncedFile& file : grant.files())
    apply_announcement(session, file, subscription);
  for (const InodeId inode_id : grant.active_inode_ids()) {
    if (const FilePointer file = find_file(inode_id)) file->last_use_time = loop_.get_time();
  }
  for (const proto::AnnouncedFile& header : grant.finished_files()) {
    const FilePointer file = find_file(header.inode_id());
    if (!file) continue;
    apply_header(*file, header);
    for (auto& [key, chunk] : file->unread_chunks)
      chunk.is_committed |= contains_chunk(file->inode->stage.extents, key);
    finish_file(*file);
  }
}

void FileFollower::apply_header(FollowedFile& file, const proto::AnnouncedFile& header) {
  file.last_use_time = loop_.get_time();
  if (std::exchange(file.feed_id, header.feed_id()) != header.feed_id())
    file.inode->stage.extents = {};
  file.inode->stage.extents.truncate(header.size());
  drop_chunks(file, divide_rounding_up(header.size(), kSegmentSize), UINT64_MAX);
}

void FileFollower::finish_file(FollowedFile& file) {
  file.is_finished = true;
  drop_chunks(file, 0, UINT64_MAX,
              [](const ChunkKey&, const FetchedChunk& chunk) { return chunk.is_committed; });
}

void FileFollower::apply_announcement(Session& session, const proto::AnnouncedFile& announcement,
                                      const std::shared_ptr<WaitingOpen>& subscription) {
  const InodeId inode_id = announcement.inode_id();
  if (const InodePointer own = inodes_.find_inode(inode_id);
      own && has_bits(own->held_bits, kWrite))
    return;
  if (!files_.contains(inode_id)) {
    if (files_.size() >= kMaxFileCount && !evict_idle_file()) return;
    files_[inode_id] =
        std::make_shared<FollowedFile>(std::make_shared<CachedInode>(loop_, inode_id, session));
  }
  const FilePointer file = files_.at(inode_id);
  file->is_finished = false;
  apply_header(*file, announcement);
  CachedInode& inode = *file->inode;
  inode.held_bits = kStage;
  std::erase_if(inode.stage.opens, [&](const std::weak_ptr<WaitingOpen>& other) {
    return other.expired() || other.lock() == subscription;
  });
  inode.stage.opens.push_back(subscription);
  inode.stage.attributes = std::make_unique<proto::Attributes>();
  proto::Attributes& attributes = *inode.stage.attributes;
  attributes.set_inode_id(inode_id);
  attributes.set_size(
      std::max(announcement.size(), announcement.is_open() ? kAssumedOpenFileSize : 0));
  attributes.set_allocated_bytes(attributes.size());
  *attributes.mutable_modification_time() = announcement.start_time();
  for (const proto::AnnouncedSegment& segment : announcement.segments())
    replace_segment(*file, segment);
  inode.changed.notify_all();
  start_fetch_loop(file);
  if (expiry_task_.get_task_count() == 0) expiry_task_.spawn(run_expiry());
}

void FileFollower::replace_segment(FollowedFile& file, const proto::AnnouncedSegment& segment) {
  const uint64_t index = segment.index();
  ExtentMap& extents = file.inode->stage.extents;
  extents.punch_hole(index * kSegmentSize, (index + 1) * kSegmentSize);
  for (const proto::Extent& extent : segment.extents()) extents.overlay(extent);
  drop_chunks(file, index, index + 1, [&](const ChunkKey& key, const FetchedChunk&) {
    return contains_chunk(extents, key);
  });
  file.pending_indices.insert(index);
}

void FileFollower::drop_chunks(FollowedFile& file, uint64_t begin_index, uint64_t end_index,
                               const ChunkFilter& should_keep) {
  for (auto next = file.unread_chunks.lower_bound({begin_index, ""});
       next != file.unread_chunks.end() && next->first.first < end_index;) {
    const auto& [key, chunk] = *next;
    if (should_keep && should_keep(key, chunk)) {
      ++next;
      continue;
    }
    if (!chunk.reservation->is_read && chunk.reservation.use_count() == 1) {
      reservations_.erase(key.second);
      erase_from_cache(file.inode->id, key);
    }
    // fetch_segment() erases a chunk that arrives later, but it does not see a relayed fetch.
    if (chunk.is_requested_by_peer && file.pending_indices.contains(key.first))
      ++file.inode->fill_generation;
    next = file.unread_chunks.erase(next);
    space_released_.notify_all();
  }
}

void FileFollower::erase_from_cache(InodeId inode_id, const ChunkKey& key) {
  const InodePointer inode = inodes_.find_inode(inode_id);
  if (reservations_.contains(key.second) || (inode && contains_chunk(inode->reads.extents, key)))
    return;
  dropped_chunk_count_.Increment();
  if (const Result<Digest> digest = parse_digest(key.second)) cache_.erase_chunk(*digest);
}

void FileFollower::record_read(const CachedInode& inode, uint64_t offset, uint32_t size) {
  const FilePointer file = find_file(inode.id);
  if (!file) return;
  file->last_use_time = loop_.get_time();
  const uint64_t begin_index = offset / kSegmentSize;
  const uint64_t end_index = divide_rounding_up(offset + size, kSegmentSize);
  file->pending_indices.erase(file->pending_indices.lower_bound(begin_index),
                              file->pending_indices.lower_bound(end_index));
  for (auto next = file->unread_chunks.lower_bound({begin_index, ""});
       next != file->unread_chunks.end() && next->first.first < end_index;) {
    if (!contains_chunk(inode.reads.extents, next->first)) {
      ++next;
      continue;
    }
    if (Reservation& reservation = *next->second.reservation; !reservation.is_read) {
      reservations_.erase(next->first.second);
      reservation = {.is_read = true};
    }
    next = file->unread_chunks.erase(next);
  }
  space_released_.notify_all();
}

bool FileFollower::evict_idle_file() {
  FilePointer oldest_file;
  for (const auto& [inode_id, file] : files_) {
    if (!is_following(inode_id) &&
        (!oldest_file || file->last_use_time < oldest_file->last_use_time)) {
      oldest_file = file;
    }
  }
  if (!oldest_file) return false;
  drop_chunks(*oldest_file, 0, UINT64_MAX);
  files_.erase(oldest_file->inode->id);
  return true;
}

bool FileFollower::reserve_space(FollowedFile& file, const proto::Extent& extent) {
  const std::pair key(extent.offset() / kSegmentSize, extent.chunk().digest());
  if (file.unread_chunks.contains(key)) return true;
  const auto entry = reservations_.find(key.second);
  std::shared_ptr<Reservation> reservation =
      entry == reservations_.end() ? nullptr : entry->second.lock();
  if (!reservation) {
    const uint32_t size = extent.chunk().size();
    Semaphore::Permit space = unread_bytes_.try_acquire(size);
    while (!space && evict_idle_file()) space = unread_bytes_.try_acquire(size);
    if (!space) return false;
    requested_byte_count_.Increment(size);
    reservation = std::make_shared<Reservation>(std::move(space), mark_as_unread(cache_, extent));
    reservations_[key.second] = reservation;
  }
  file.unread_chunks.try_emplace(key, std::move(reservation), file.is_finished);
  return true;
}

void FileFollower::start_fetch_loop(const FilePointer& file) {
  if (!std::exchange(file->has_fetch_loop, true)) tasks_.spawn(run_fetch_loop(file));
}

Task<> FileFollower::run_fetch_loop(FilePointer file) {
  const CachedInode& inode = *file->inode;
  while (!file->pending_indices.empty() && inode.stage.has_waiting_open()) {
    if (!inode.session.has_lease()) {
      co_await sleep_for(loop_, kRetryDelay);
      continue;
    }
    Semaphore::Permit permit = co_await window_bytes_.acquire(kSegmentSize);
    // A chunk that does not reach the disk would have to be fetched again.
    co_await cache_.wait_for_write_capacity();
    if (file->pending_indices.empty()) break;
    const uint64_t index = *file->pending_indices.begin();
    std::vector<proto::Extent> extents = find_segment_extents(inode.stage.extents, index);
    // A chunk that another segment has fetched must stay when that one is dropped.
    for (const proto::Extent& extent : extents) {
      if (reservations_.contains(extent.chunk().digest())) reserve_space(*file, extent);
    }
    std::erase_if(extents, [&](const proto::Extent& extent) { return is_cached(cache_, extent); });
    if (std::ranges::all_of(extents,
                            [&](const auto& extent) { return reserve_space(*file, extent); })) {
      file->pending_indices.erase(index);
      if (!extents.empty())
        tasks_.spawn(fetch_segment(file, index, std::move(extents), std::move(permit)));
    } else if (file->is_finished && loop_.get_time() > file->last_use_time + kFinishedFileTimeout) {
      file->pending_indices.clear();
    } else {
      permit.reset();
      co_await space_released_.wait_for(kRetryDelay);
    }
  }
  file->has_fetch_loop = false;
}

Task<> FileFollower::fetch_segment(FilePointer file, uint64_t segment_index,
                                   std::vector<proto::Extent> extents,
                                   [[maybe_unused]] Semaphore::Permit permit) {
  ++file->running_fetch_count;
  const Result<FillToken> token = FillToken::issue_for_subscription(file->inode);
  Result<void> result;
  if (token) result = co_await reader_.prefetch_extents(*token, extents);
  for (const proto::Extent& extent : extents) {
    const ChunkKey key(segment_index, extent.chunk().digest());
    if (!file->unread_chunks.contains(key)) erase_from_cache(file->inode->id, key);
  }
  // A chunk that is not found has been replaced and collected.
  if (!token || has_error(result, ErrorCode::kStaleFill)) {
    co_await sleep_for(loop_, kRetryDelay);
    file->pending_indices.insert(segment_index);
    start_fetch_loop(file);
  }
  --file->running_fetch_count;
}

Task<> FileFollower::run_expiry() {
  for (bool has_active_file = true; has_active_file;) {
    co_await sleep_for(loop_, kExpiryInterval);
    has_active_file = false;
    for (auto next = files_.begin(); next != files_.end();) {
      FollowedFile& file = *next->second;
      if (!file.is_finished && loop_.get_time() > file.last_use_time + kUnfinishedFileTimeout) {
        finish_file(file);
        file.inode->invalidate_fills(kSharedBits);
        file.pending_indices.clear();
      }
      const bool is_active = is_following(next->first);
      has_active_file |= is_active;
      next = is_active || !file.unread_chunks.empty() ? std::next(next) : files_.erase(next);
    }
  }
}

Task<Result<MetadataFetcher::RelayedExtent>> FileFollower::find_relayed_extent(InodeId inode_id,
                                                                               uint64_t offset,
                                                                               std::string digest) {
  offset = std::min(offset, kMaxFileSize);
  const TimePoint deadline = loop_.get_time() + kAnnouncementTimeout;
  while (const FilePointer file = find_file(inode_id)) {
    const auto extents = file->inode->stage.extents.find_extents(offset, offset + 1);
    if (has_digest(extents, digest)) {
      CAPFS_CO_ASSIGN_OR_RETURN(const FillToken token,
                                FillToken::issue_for_subscription(file->inode));
      const proto::Extent& extent = extents.front();
      if (!is_cached(cache_, extent)) {
        if (!is_following(inode_id) || !reserve_space(*file, extent)) break;
        if (file->pending_indices.contains(offset / kSegmentSize))
          file->unread_chunks.at({offset / kSegmentSize, digest}).is_requested_by_peer = true;
      }
      co_return MetadataFetcher::RelayedExtent{token, extent};
    }
    const InodePointer inode = inodes_.find_inode(inode_id);
    const bool has_other_source =
        inode && (inode->can_use(kSharedBits) ||
                  has_digest(inode->stage.extents.find_extents(offset, offset + 1), digest));
    if (has_other_source || file->is_finished || loop_.get_time() >= deadline) break;
    co_await file->inode->changed.wait_for(deadline - loop_.get_time());
  }
  co_return make_error(ErrorCode::kNotFound, "inode_id={} has no announced chunk at offset={}",
                       inode_id, offset);
}

}  // namespace capfs
