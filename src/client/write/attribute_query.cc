#include "client/write/attribute_query.h"

#include "client/chunk_io/transfer_window.h"
#include "client/write/commit.h"
#include "client/write/write_once.h"

namespace capfs {
namespace {

// With more left to upload, readers gain more from an early Acquire, with which they stage the
// file.
constexpr uint64_t kMaxAwaitedUploadBytes = 2 * kMiB;
constexpr Duration kMaxAnswerDelay = 50ms;

}  // namespace

void answer_attribute_query(const InodePointer& inode, uint64_t event_sequence) {
  send_attribute_change(inode);
  proto::SessionRequest request;
  proto::AttributeQueryAnswer& answer = *request.mutable_answer_attribute_query();
  answer.set_inode_id(inode->id);
  answer.set_attribute_query_event_sequence(event_sequence);
  const WriteState& writes = inode->writes;
  answer.set_dirty_bytes(writes.count_uncommitted_bytes());
  if (!writes.dirty_data.empty()) {
    // The answer follows that truncation in the stream, so the authority has the later size.
    if (!writes.has_unanswered_truncation) answer.set_size(inode->get_size());
    if (writes.modification_time) *answer.mutable_modification_time() = *writes.modification_time;
  }
  add_untracked_writes(*inode, answer);
  inode->session.post(std::move(request));
}

bool is_release_imminent(const CachedInode& inode) {
  if (!inode.is_finishing_writes || inode.get_size() > kMaxSmallFileSize) return false;
  uint64_t byte_count = 0;
  for (const auto& [begin, end, piece] : inode.writes.dirty_data.find_pieces(0, kUnboundedEnd)) {
    if (!piece.chunk || !piece.chunk->is_ready_to_commit()) byte_count += end - begin;
  }
  return byte_count <= kMaxAwaitedUploadBytes;
}

Task<> answer_after_release(EventLoop* loop, InodePointer inode, uint64_t event_sequence) {
  const uint64_t generation = inode->session.get_generation();
  const TimePoint deadline = loop->get_time() + kMaxAnswerDelay;
  while (inode->is_finishing_writes && loop->get_time() < deadline) {
    co_await inode->changed.wait_for(deadline - loop->get_time());
  }
  if (generation == inode->session.get_generation()) answer_attribute_query(inode, event_sequence);
}

}  // namespace capfs
