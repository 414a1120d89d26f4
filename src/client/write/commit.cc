#include "client/write/commit.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/file_time.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// A writer that needs more separate ranges than this gets an intent for the whole file.
constexpr size_t kMaxRequestedRanges = 4;

proto::SessionRequest make_pin_query(InodeId inode_id) {
  proto::SessionRequest request;
  request.mutable_get_attributes()->set_inode_id(inode_id);
  request.mutable_get_attributes()->set_reports_other_pins(true);
  return request;
}

}  // namespace

std::pair<uint64_t, uint64_t> get_affected_range(uint64_t begin, uint64_t end, uint64_t file_size) {
  if (end <= file_size) return {begin, end};
  return {std::min(begin, file_size), kUnboundedEnd};
}

Task<Result<proto::OperationReply>> submit_commit(
    const InodePointer& inode, proto::CommitOperation commit, RangeSet intent,
    std::function<void(const proto::OperationReply&)> handle_success) {
  WriteState& writes = inode->writes;
  const bool has_attribute_change =
      writes.attribute_change && !std::exchange(writes.is_attribute_change_sent, true);
  if (has_attribute_change) {
    commit.MergeFrom(*writes.attribute_change);
    writes.add_unsent_modification_time(commit);
  }
  intent.coarsen(kMaxIntentRanges);
  commit.set_inode_id(inode->id);
  if (inode->attributes.is_written_after_removal() && inode->writable_handle_count > 0) {
    commit.set_has_writable_handle(true);
  }
  *commit.mutable_intent() = intent.serialize();
  proto::SessionRequest request;
  *request.mutable_commit() = std::move(commit);

  inode->writes.logged_intent.intersect(intent);
  inode->writes.sent_intent = std::move(intent);
  ++inode->unanswered_commit_count;
  inode->changed.notify_all();
  return inode->session.submit(
      std::move(request), [inode, has_attribute_change, handle_success = std::move(handle_success)](
                              const proto::OperationReply& reply) {
        if (reply.error_code() != 0) {
          return inode->session.abandon_session("a commit was refused: " + reply.error_message());
        }
        if (--inode->unanswered_commit_count == 0) {
          inode->writes.logged_intent = inode->writes.sent_intent;
        }
        if (has_attribute_change) inode->writes.attribute_change.reset();
        if (handle_success) handle_success(reply);
        inode->changed.notify_all();
      });
}

bool buffer_attribute_change(CachedInode& inode, const proto::SetAttributesOperation& operation,
                             const proto::FileTime& now) {
  WriteState& writes = inode.writes;
  const bool is_covered = writes.is_new_file && inode.can_use(kExclusiveBits) &&
                          writes.logged_intent.contains(0, kUnboundedEnd) &&
                          inode.unanswered_commit_count == 0 &&
                          inode.running_attribute_change_count == 0;
  // A commit would raise the change time to a modification time in the future.
  if (!is_covered || operation.has_extended_attribute() || operation.mode() > ACCESSPERMS ||
      (operation.has_caller() && operation.caller().uid() != inode.attributes.uid()) ||
      (operation.clears_set_id_bits() && (inode.attributes.mode() & (S_ISUID | S_ISGID)) != 0) ||
      (operation.has_uid() && operation.uid() != inode.attributes.uid()) ||
      (operation.has_gid() && operation.gid() != inode.attributes.gid()) ||
      !is_valid_time(operation.access_time()) || !is_valid_time(operation.modification_time()) ||
      is_earlier(now, operation.modification_time())) {
    return false;
  }
  writes.record_change();
  if (!writes.attribute_change)
    writes.attribute_change = std::make_unique<proto::CommitOperation>();
  writes.is_attribute_change_sent = false;
  proto::CommitOperation& change = *writes.attribute_change;
  *change.mutable_change_time() = now;
  if (operation.has_mode()) change.set_mode(operation.mode());
  if (operation.has_access_time()) *change.mutable_access_time() = operation.access_time();
  if (operation.has_modification_time()) {
    writes.modification_time = operation.modification_time();
    writes.is_modification_time_sent = false;
  }
  return true;
}

void send_attribute_change(const InodePointer& inode) {
  const WriteState& writes = inode->writes;
  if (!writes.attribute_change || writes.is_attribute_change_sent) return;
  std::ignore = submit_commit(inode, {}, writes.sent_intent);
}

void send_modification_time(const InodePointer& inode) {
  // The time of a directory is that of a batched create, which has been sent.
  if (inode->is_directory()) return;
  proto::CommitOperation commit;
  inode->writes.add_unsent_modification_time(commit);
  if (!commit.has_modification_time()) return;
  std::ignore = submit_commit(inode, std::move(commit), inode->writes.sent_intent);
}

bool is_covered_by_intent(const CachedInode& inode, uint64_t begin, uint64_t end) {
  const auto [affected_begin, affected_end] = get_affected_range(begin, end, inode.get_size());
  return inode.writes.logged_intent.contains(affected_begin, affected_end);
}

Task<> widen_intent(InodePointer inode, uint64_t begin, uint64_t end) {
  std::tie(begin, end) = get_affected_range(begin, end, inode->get_size());
  const auto position = inode->awaited_intents.emplace(inode->awaited_intents.end(), begin, end);
  const absl::Cleanup cleanup = [&] { inode->awaited_intents.erase(position); };
  RangeSet intent = inode->writes.sent_intent;
  if (intent.contains(begin, end)) co_return co_await inode->changed.wait();
  const bool is_sequential = begin > 0 && intent.contains(begin - 1, begin);
  intent.add(begin, is_sequential ? kUnboundedEnd : end);
  if (intent.get_range_count() > kMaxRequestedRanges) intent.add(0, kUnboundedEnd);
  // The only failure is the end of the session, which the caller sees as the loss of its bits.
  std::ignore = co_await submit_commit(inode, {}, std::move(intent));
}

Task<bool> serve_truncation(InodeTable* inodes, InodePointer inode) {
  const auto lock = co_await inode->flush_lock.acquire();
  if (!has_bits(inode->held_bits, kWrite)) co_return false;
  proto::CommitOperation commit;
  commit.set_serves_truncation(true);
  const auto reply = co_await submit_commit(inode, std::move(commit), inode->writes.sent_intent,
                                            [inodes, inode](const proto::OperationReply& answer) {
                                              if (!answer.has_truncated_size()) return;
                                              inodes->record_external_change(*inode);
                                              discard_content(*inode, answer.truncated_size());
                                              inode->writes.is_modification_time_sent = true;
                                              inode->writes.forget_sent_modification_time();
                                            });
  co_return reply && reply->has_truncated_size();
}

void discard_content(CachedInode& inode, uint64_t size) {
  inode.invalidate_fills(kSharedBits);
  inode.reads.extents.truncate(size);
  inode.writes.dirty_data.truncate(size);
}

Task<bool> query_blocked_change(InodePointer inode) {
  const auto reply = co_await inode->session.execute_request(make_pin_query(inode->id));
  co_return reply && reply->has_blocked_change();
}

Task<bool> query_other_pins(InodePointer inode) {
  const auto reply = co_await inode->session.execute_request(make_pin_query(inode->id));
  co_return !reply || reply->has_other_pins();
}

}  // namespace capfs
