#include "client/write/commit.h"

#include "protocol/limits.h"

namespace capfs {
namespace {

// A writer that needs more separate ranges than this gets an intent for the whole file.
constexpr size_t kMaxRequestedRanges = 4;

}  // namespace

std::pair<uint64_t, uint64_t> get_affected_range(uint64_t begin, uint64_t end, uint64_t file_size) {
  if (end <= file_size) return {begin, end};
  return {std::min(begin, file_size), kUnboundedEnd};
}

Task<Result<proto::OperationReply>> submit_commit(const InodePointer& inode,
                                                  proto::CommitOperation commit, RangeSet intent,
                                                  std::function<void()> handle_success) {
  intent.coarsen(kMaxIntentRanges);
  commit.set_inode_id(inode->id);
  *commit.mutable_intent() = intent.serialize();
  proto::SessionRequest request;
  *request.mutable_commit() = std::move(commit);

  inode->writes.logged_intent.intersect(intent);
  inode->writes.sent_intent = std::move(intent);
  ++inode->unanswered_commit_count;
  inode->changed.notify_all();
  return inode->session.submit(
      std::move(request),
      [inode, handle_success = std::move(handle_success)](const proto::OperationReply& reply) {
        if (reply.error_code() != 0) {
          return inode->session.abandon("a commit was refused: " + reply.error_message());
        }
        if (--inode->unanswered_commit_count == 0) {
          inode->writes.logged_intent = inode->writes.sent_intent;
        }
        if (handle_success) handle_success();
        inode->changed.notify_all();
      });
}

bool is_covered_by_intent(const CachedInode& inode, uint64_t begin, uint64_t end) {
  const auto [affected_begin, affected_end] = get_affected_range(begin, end, inode.get_size());
  return inode.writes.logged_intent.contains(affected_begin, affected_end);
}

Task<> widen_intent(InodePointer inode, uint64_t begin, uint64_t end) {
  std::tie(begin, end) = get_affected_range(begin, end, inode->get_size());
  RangeSet intent = inode->writes.sent_intent;
  if (intent.contains(begin, end)) co_return co_await inode->changed.wait();
  const bool is_sequential = begin > 0 && intent.contains(begin - 1, begin);
  intent.add(begin, is_sequential ? kUnboundedEnd : end);
  if (intent.get_range_count() > kMaxRequestedRanges) intent.add(0, kUnboundedEnd);
  // The only failure is the end of the session, which the caller sees as the loss of its bits.
  std::ignore = co_await submit_commit(inode, {}, std::move(intent));
}

}  // namespace capfs
