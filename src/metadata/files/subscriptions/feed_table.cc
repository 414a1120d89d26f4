#include "metadata/files/subscriptions/feed_table.h"

#include <sys/stat.h>

#include <algorithm>

#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxFeedCount = 1024;
// For the segments of all feeds, and again for their extents.
constexpr size_t kMaxEntryCount = 131072;
constexpr size_t kTargetResponseBytes = 32 * kKiB;

// `bit` is S_IROTH or S_IXOTH.
bool has_permission(const InodePermissions& inode, const proto::Subscriber& user, uint32_t bit) {
  constexpr int kOwnerShift = 6;
  constexpr int kGroupShift = 3;
  if (user.uid() == inode.uid) return (inode.mode & (bit << kOwnerShift)) != 0;
  const bool is_member = std::ranges::count(user.gids(), inode.gid) > 0;
  return (inode.mode & (is_member ? bit << kGroupShift : bit)) != 0;
}

}  // namespace

bool is_subscribed(const PermissionChain& chain, const proto::PollSubscriptionRequest& request) {
  for (const InodePermissions& inode : chain) {
    if (request.has_subscriber() &&
        !has_permission(inode, request.subscriber(), S_ISDIR(inode.mode) ? S_IXOTH : S_IROTH)) {
      return false;
    }
    if (inode.inode_id == request.inode_id()) return true;
  }
  return false;
}

const Feed* FeedTable::find_feed(InodeId inode_id) const {
  const auto entry = feeds_.find(inode_id);
  return entry == feeds_.end() ? nullptr : &entry->second;
}

uint64_t FeedTable::add_announcement(proto::AnnouncedFile file, SessionId writer_id,
                                     PermissionChain chain, uint64_t new_feed_id, TimePoint now) {
  const InodeId inode_id = file.inode_id();
  if (feeds_.size() >= kMaxFeedCount && !feeds_.contains(inode_id)) return 0;
  Feed& feed = feeds_[inode_id];
  file.set_feed_id(feed.header.feed_id() == 0 ? new_feed_id : feed.header.feed_id());
  feed.writer_id = writer_id;
  feed.change_time = now;
  changes_.erase(std::exchange(feed.finish_sequence, 0));
  // Subscribers that did not match the previous chain have skipped the earlier changes.
  if (feed.chain != chain) {
    feed.chain = std::move(chain);
    for (auto& [index, segment] : feed.segments) record_change(segment.sequence, {inode_id, index});
  }
  for (auto next = feed.segments.lower_bound(divide_rounding_up(file.size(), kSegmentSize));
       next != feed.segments.end(); ++next) {
    proto::AnnouncedSegment truncated_segment;
    truncated_segment.set_index(next->first);
    replace_segment(inode_id, std::move(truncated_segment));
  }
  for (proto::AnnouncedSegment& segment : *file.mutable_segments()) {
    if (changes_.size() >= kMaxEntryCount || extent_count_ >= kMaxEntryCount) break;
    replace_segment(inode_id, std::move(segment));
  }
  feed.header = std::move(file);
  feed.header.clear_segments();
  return feed.header.feed_id();
}

void FeedTable::replace_segment(InodeId inode_id, proto::AnnouncedSegment content) {
  Feed::Segment& segment = feeds_.at(inode_id).segments[content.index()];
  if (segment.sequence != 0 && segment.content.SerializeAsString() == content.SerializeAsString())
    return;
  extent_count_ += content.extents_size();
  extent_count_ -= segment.content.extents_size();
  record_change(segment.sequence, {inode_id, content.index()});
  segment.content = std::move(content);
}

void FeedTable::finish_feed(InodeId inode_id, TimePoint now) {
  Feed& feed = feeds_.at(inode_id);
  record_change(feed.finish_sequence, {inode_id, kFinishIndex});
  feed.change_time = now;
}

void FeedTable::erase_feed(InodeId inode_id) {
  const Feed& feed = feeds_.at(inode_id);
  for (const auto& [index, segment] : feed.segments) {
    changes_.erase(segment.sequence);
    extent_count_ -= segment.content.extents_size();
  }
  changes_.erase(feed.finish_sequence);
  feeds_.erase(inode_id);
}

void FeedTable::record_change(uint64_t& sequence, Change change) {
  changes_.erase(std::exchange(sequence, ++last_sequence_));
  changes_.emplace_hint(changes_.end(), sequence, change);
}

void FeedTable::read_changes(const std::vector<InodeId>& inode_ids, uint64_t begin_sequence,
                             uint64_t end_sequence,
                             proto::PollSubscriptionResponse& response) const {
  response.set_sequence(end_sequence);
  if (inode_ids.empty()) return;
  std::map<InodeId, proto::AnnouncedFile*> files;
  for (const InodeId inode_id : inode_ids) files.emplace(inode_id, nullptr);
  size_t byte_count = 0;
  for (auto next = changes_.upper_bound(begin_sequence);
       next != changes_.end() && next->first <= end_sequence; ++next) {
    const auto [inode_id, segment_index] = next->second;
    const auto file = files.find(inode_id);
    if (file == files.end()) continue;
    const Feed& feed = feeds_.at(inode_id);
    if (segment_index == kFinishIndex) {
      *response.add_finished_files() = feed.header;
      continue;
    }
    if (file->second == nullptr) file->second = &(*response.add_files() = feed.header);
    const proto::AnnouncedSegment& segment = feed.segments.at(segment_index).content;
    byte_count += (*file->second->add_segments() = segment).ByteSizeLong();
    if (byte_count >= kTargetResponseBytes) return response.set_sequence(next->first);
  }
}

}  // namespace capfs::files
