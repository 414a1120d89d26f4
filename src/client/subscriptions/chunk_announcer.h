#pragma once

#include <deque>
#include <map>
#include <set>

#include "client/inode_table.h"
#include "client/write/chunk_uploader.h"
#include "protocol/subscription.pb.h"

namespace capfs {

// Tells a shard with subscribers which chunks of this client's writes are durable. No write, flush
// or release waits for it. See docs/protocol/subscriptions.md.
class ChunkAnnouncer {
 public:
  ChunkAnnouncer(EventLoop& loop, RpcEndpoint& endpoint, InodeTable& inodes,
                 ChunkUploader& uploader);

  bool has_subscribers(ShardId shard_id) const { return notice_counts_.contains(shard_id); }
  // Call when a chunk has been added to the buffered writes or the loaded extents of a segment.
  void record_segment(const CachedInode& inode, uint64_t segment_index);

 private:
  struct WrittenFile {
    void queue_segment(uint64_t segment_index);
    void queue_all_segments();

    InodePointer inode;
    Condition changed;
    // In the order of the writes, because a swarm expects ascending offsets.
    std::deque<uint64_t> queued_indices{};
    std::set<uint64_t> queued_index_set{};
    // Set by a notice, which ends the pause of a file without subscribers.
    bool is_requested = false;
  };

  void handle_notice(const proto::SubscriberNotice& notice);
  // Starts run_announcements() for a new one.
  WrittenFile& get_file(const InodePointer& inode);
  Task<> run_announcements(WrittenFile* file);
  // Moves the leading queued segments whose chunks are durable to `announcement`.
  static void take_durable_segments(WrittenFile& file, proto::AnnouncedFile& announcement);

  EventLoop& loop_;
  InodeTable& inodes_;
  ChunkUploader& uploader_;
  // The shards with subscribers, and the number of their notices.
  std::map<ShardId, uint64_t> notice_counts_;
  std::map<InodeId, WrittenFile> files_;
  TaskScope tasks_;
};

}  // namespace capfs
