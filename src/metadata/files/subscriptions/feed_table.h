#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/ids.h"
#include "base/units.h"
#include "protocol/subscription.pb.h"

namespace capfs::files {

// What decides a user's access to one inode.
struct InodePermissions {
  bool operator==(const InodePermissions&) const = default;

  InodeId inode_id = 0;
  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
};
// A file, followed by its ancestors up to the root directory.
using PermissionChain = std::vector<InodePermissions>;

// True if the file is at or below the inode of `request`, and its subscriber may read it from
// there.
bool is_subscribed(const PermissionChain& chain, const proto::PollSubscriptionRequest& request);

// The announced segments of one file.
struct Feed {
  struct Segment {
    uint64_t sequence = 0;
    proto::AnnouncedSegment content;
  };

  SessionId writer_id = 0;
  PermissionChain chain;
  proto::AnnouncedFile header;  // Without segments.
  std::map<uint64_t, Segment> segments;
  // Not 0 once the writer has ended and the segments have only committed chunks.
  uint64_t finish_sequence = 0;
  // Of the last announcement or, if that is later, of the finish.
  TimePoint change_time;
};

// The feeds of one shard, and the order of their changes. Only the latest state of a segment is
// kept, so a slow subscriber costs no memory.
class FeedTable {
 public:
  // Returns null if the file has no feed.
  const Feed* find_feed(InodeId inode_id) const;
  const std::map<InodeId, Feed>& get_feeds() const { return feeds_; }
  uint64_t get_last_sequence() const { return last_sequence_; }

  // Creates the feed with `new_feed_id` if necessary. Returns its ID, or 0 if the table is full.
  uint64_t add_announcement(proto::AnnouncedFile file, SessionId writer_id, PermissionChain chain,
                            uint64_t new_feed_id, TimePoint now);
  // These three require a feed.
  void replace_segment(InodeId inode_id, proto::AnnouncedSegment content);
  void finish_feed(InodeId inode_id, TimePoint now);
  void erase_feed(InodeId inode_id);

  // Adds the changes of the feeds of `inode_ids` in (`begin_sequence`, `end_sequence`] to
  // `response`, up to a size limit, and sets its sequence.
  void read_changes(const std::vector<InodeId>& inode_ids, uint64_t begin_sequence,
                    uint64_t end_sequence, proto::PollSubscriptionResponse& response) const;

 private:
  struct Change {
    InodeId inode_id;
    uint64_t segment_index;  // Or kFinishIndex.
  };
  static constexpr uint64_t kFinishIndex = UINT64_MAX;

  // Replaces the change with the number `sequence`, which may be 0.
  void record_change(uint64_t& sequence, Change change);

  std::map<InodeId, Feed> feeds_;
  std::map<uint64_t, Change> changes_;
  uint64_t last_sequence_ = 0;
  size_t extent_count_ = 0;
};

}  // namespace capfs::files
