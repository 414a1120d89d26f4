#include "client/subscriptions/chunk_announcer.h"

#include "protocol/file_time.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr Duration kMinInterval = 5ms;
// An idle writer announces this often, so that a new leader learns of its file. A file without
// subscribers pauses this long.
constexpr Duration kIdleInterval = 1s;
constexpr size_t kTargetAnnouncementBytes = 32 * kKiB;

// Returns nullopt while a chunk of the segment is being uploaded.
std::optional<proto::AnnouncedSegment> find_durable_extents(const CachedInode& inode,
                                                            uint64_t segment_index) {
  const uint64_t segment_begin = segment_index * kSegmentSize;
  const uint64_t segment_end = segment_begin + kSegmentSize;
  ExtentMap extents;
  for (const proto::Extent& extent : inode.reads.extents.find_extents(segment_begin, segment_end))
    extents.overlay(extent);
  for (const auto& [begin, end, piece] :
       inode.writes.dirty_data.find_segment_pieces(segment_index)) {
    if (piece.chunk && !piece.chunk->is_ready_to_commit()) return std::nullopt;
    proto::Extent extent;
    extent.set_offset(begin);
    extent.set_length(static_cast<uint32_t>(end - begin));
    if (piece.chunk && piece.chunk->reference) {
      *extent.mutable_chunk() = *piece.chunk->reference;
      extent.set_chunk_offset(piece.chunk_offset);
    }
    extents.overlay(extent);
  }
  proto::AnnouncedSegment segment;
  segment.set_index(segment_index);
  for (proto::Extent& extent : extents.find_extents(segment_begin, segment_end)) {
    if (extent.has_chunk()) *segment.add_extents() = std::move(extent);
  }
  // The commit will compact such a segment into another chunk.
  if (std::cmp_greater(segment.extents_size(), kMaxSegmentExtents)) segment.clear_extents();
  return segment;
}

}  // namespace

ChunkAnnouncer::ChunkAnnouncer(EventLoop& loop, RpcEndpoint& endpoint, InodeTable& inodes,
                               ChunkUploader& uploader)
    : loop_(loop), inodes_(inodes), uploader_(uploader) {
  endpoint.register_message_handler<proto::SubscriberNotice>(
      {Role::kServer}, [this](const RequestContext&, const proto::SubscriberNotice& notice) {
        handle_notice(notice);
      });
}

void ChunkAnnouncer::WrittenFile::queue_segment(uint64_t segment_index) {
  if (queued_index_set.insert(segment_index).second) queued_indices.push_back(segment_index);
  changed.notify_all();
}

void ChunkAnnouncer::WrittenFile::queue_all_segments() {
  for (const uint64_t index : inode->writes.dirty_data.list_segments())
    queued_index_set.insert(index);
  for (const proto::Extent& extent : inode->reads.extents.find_extents(0, kUnboundedEnd))
    queued_index_set.insert(extent.offset() / kSegmentSize);
  queued_indices.assign(queued_index_set.begin(), queued_index_set.end());
}

void ChunkAnnouncer::record_segment(const CachedInode& inode, uint64_t segment_index) {
  if (!has_subscribers(get_shard_id(inode.id))) return;
  const InodePointer pointer = inodes_.find_inode(inode.id);
  if (pointer) get_file(pointer).queue_segment(segment_index);
}

void ChunkAnnouncer::handle_notice(const proto::SubscriberNotice& notice) {
  const bool is_first = ++notice_counts_[notice.shard_id()] == 1;
  for (const InodePointer& inode :
       is_first || notice.requests_all_files()
           ? inodes_.list_inodes()
           : std::vector{inodes_.find_inode(notice.requested_inode_id())}) {
    if (!inode || get_shard_id(inode->id) != notice.shard_id() ||
        !has_bits(inode->held_bits, kWrite) || inode->get_size() == 0) {
      continue;
    }
    WrittenFile& file = get_file(inode);
    file.is_requested = true;
    file.changed.notify_all();
  }
}

ChunkAnnouncer::WrittenFile& ChunkAnnouncer::get_file(const InodePointer& inode) {
  const auto [entry, is_new] = files_.try_emplace(inode->id, inode, Condition(loop_));
  if (is_new) tasks_.spawn(run_announcements(&entry->second));
  return entry->second;
}

void ChunkAnnouncer::take_durable_segments(WrittenFile& file, proto::AnnouncedFile& announcement) {
  for (size_t byte_count = 0; !file.queued_indices.empty() && byte_count < kTargetAnnouncementBytes;
       file.queued_indices.pop_front()) {
    const uint64_t index = file.queued_indices.front();
    std::optional<proto::AnnouncedSegment> segment = find_durable_extents(*file.inode, index);
    if (!segment) return;
    file.queued_index_set.erase(index);
    if (index * kSegmentSize >= announcement.size()) continue;
    byte_count += (*announcement.add_segments() = *std::move(segment)).ByteSizeLong();
  }
}

Task<> ChunkAnnouncer::run_announcements(WrittenFile* file) {
  const CachedInode& inode = *file->inode;
  const ShardId shard_id = get_shard_id(inode.id);
  proto::AnnounceChunksRequest request;
  proto::AnnouncedFile& announcement = *request.mutable_file();
  announcement.set_inode_id(inode.id);
  uint64_t feed_id = 0;
  TimePoint renewal_time = loop_.get_time() + kIdleInterval;
  co_await yield_to_loop(loop_);
  while (notice_counts_.contains(shard_id) && has_bits(inode.held_bits, kRead) &&
         (has_bits(inode.held_bits, kWrite) || !file->queued_indices.empty())) {
    if (!announcement.has_start_time() || inode.get_size() < announcement.size())
      *announcement.mutable_start_time() = make_file_time(loop_.get_wall_time_ns());
    announcement.set_size(inode.get_size());
    announcement.set_is_open(inode.writable_handle_count > 0);
    announcement.clear_segments();
    take_durable_segments(*file, announcement);
    const bool is_requested = std::exchange(file->is_requested, false);
    if (announcement.segments().empty() && !is_requested && loop_.get_time() < renewal_time) {
      co_await (file->queued_indices.empty()
                    ? file->changed.wait_for(renewal_time - loop_.get_time())
                    : uploader_.wait_for_progress());
      continue;
    }
    if (!inode.cached_links.empty()) {
      request.mutable_link()->set_parent_id(inode.cached_links.begin()->first);
      request.mutable_link()->set_name(inode.cached_links.begin()->second);
    }
    const uint64_t notice_count = notice_counts_.at(shard_id);
    const auto response = co_await inode.session.query<proto::AnnounceChunksResponse>(request);
    renewal_time = loop_.get_time() + kIdleInterval;
    // A notice that has crossed the response is newer.
    if (const auto count = notice_counts_.find(shard_id);
        response && !response->has_subscribers() && count != notice_counts_.end() &&
        count->second == notice_count) {
      notice_counts_.erase(count);
    }
    const uint64_t previous_id = std::exchange(feed_id, response ? response->feed_id() : 0);
    if (feed_id != 0) {
      if (feed_id != previous_id) file->queue_all_segments();
      co_await sleep_for(loop_, kMinInterval);
      continue;
    }
    // The next attempt follows a further write or a notice.
    file->queued_indices.clear();
    file->queued_index_set.clear();
    while (!file->is_requested && loop_.get_time() < renewal_time)
      co_await file->changed.wait_for(renewal_time - loop_.get_time());
    if (!file->is_requested && file->queued_indices.empty() && previous_id == 0) break;
  }
  const InodeId inode_id = inode.id;
  files_.erase(inode_id);
}

}  // namespace capfs
