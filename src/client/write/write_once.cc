#include "client/write/write_once.h"

#include "client/write/commit.h"
#include "protocol/file_time.h"
#include "protocol/write_once.h"

namespace capfs {
namespace {

bool is_announced_as_open(const CachedInode& inode) {
  return inode.attributes.write_once_state() == proto::Attributes::OPEN &&
         inode.write_once.creator_generation == inode.session.get_generation() &&
         !inode.write_once.is_close_sent;
}

Task<Result<void>> acquire_write_bits(const OpenFile* file, OperationProtection* protection) {
  CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_writes());
  CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(file->inode, kExclusiveBits, protection));
  co_return file->check_for_lost_writes();
}

bool is_same_time(const proto::FileTime& left, const proto::FileTime& right) {
  return !is_earlier(left, right) && !is_earlier(right, left);
}

// Reports the time that another client has set, until the next write.
struct RetimedWrites final : UntrackedWrites {
  Status get_status() const override {
    Status status = writes->get_status();
    if (is_same_time(status.modification_time, last_write_time)) status.modification_time = time;
    return status;
  }

  std::shared_ptr<const UntrackedWrites> writes;
  proto::FileTime last_write_time;
  proto::FileTime time;
};

// Returns a copy of `writes` if that is a RetimedWrites, and else a wrapper that reports `time`.
std::shared_ptr<RetimedWrites> make_retimed_writes(
    const std::shared_ptr<const UntrackedWrites>& writes, const proto::FileTime& time) {
  const auto* earlier = dynamic_cast<const RetimedWrites*>(writes.get());
  auto retimed = std::make_shared<RetimedWrites>();
  retimed->writes = earlier != nullptr ? earlier->writes : writes;
  retimed->last_write_time = earlier != nullptr ? earlier->last_write_time : time;
  retimed->time = earlier != nullptr ? earlier->time : time;
  return retimed;
}

}  // namespace

Task<Result<void>> announce_writable_open(NamespaceOperations* names, InodePointer inode) {
  if (inode->attributes.inode_id() == 0) {
    CAPFS_CO_RETURN_IF_ERROR(co_await names->get_attributes(inode->id));
  }
  while (is_write_once(inode->attributes) && !is_announced_as_open(*inode)) {
    proto::SessionRequest request;
    request.mutable_acquire()->set_inode_id(inode->id);
    request.mutable_acquire()->set_is_exclusive(true);
    request.mutable_acquire()->set_reopens_file(true);
    const auto reply = co_await inode->session.execute_request(
        std::move(request), [inode](const proto::OperationReply& answer) {
          if (answer.error_code() == 0) inode->write_once.is_close_sent = false;
        });
    if (has_error(reply, ErrorCode::kNotPermitted)) {
      CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult current,
                                co_await names->get_attributes(inode->id));
      if (!current.attributes.incomplete_ranges().empty()) break;
    }
    if (!has_error(reply, ErrorCode::kSessionFenced)) CAPFS_CO_RETURN_IF_ERROR(reply);
  }
  co_return Result<void>();
}

void announce_writer_close(const InodePointer& pointer) {
  CachedInode& inode = *pointer;
  if (!is_announced_as_open(inode) || inode.writable_handle_count > 0 ||
      inode.write_once.opening_writer_count > 0 || inode.write_once.has_refused_change) {
    return;
  }
  inode.write_once.is_close_sent = true;
  proto::SessionRequest request;
  request.mutable_report_close()->set_inode_id(inode.id);
  request.mutable_report_close()->set_needs_reply(true);
  ++inode.write_once.unanswered_close_count;
  std::ignore = inode.session.submit(std::move(request), [pointer](const proto::OperationReply&) {
    --pointer->write_once.unanswered_close_count;
  });
}

bool end_creator_role(CachedInode& inode) {
  WriteOnceCreatorState& state = inode.write_once;
  const bool has_unanswered_close = std::exchange(state.unanswered_close_count, 0) > 0;
  return has_unanswered_close ||
         (inode.attributes.write_once_state() == proto::Attributes::OPEN &&
          state.creator_generation == inode.session.get_generation() - 1 && !state.is_close_sent);
}

Task<Result<bool>> request_creator_flush(NamespaceOperations* names, InodePointer inode) {
  CAPFS_CO_ASSIGN_OR_RETURN(AttributesResult file, co_await names->get_attributes(inode->id));
  if (!is_write_once(file.attributes) || is_sealed(file.attributes) ||
      inode->write_once.creator_generation == inode->session.get_generation()) {
    co_return false;
  }
  proto::SessionRequest request;
  request.mutable_get_attributes()->set_inode_id(inode->id);
  request.mutable_get_attributes()->set_revokes_writer(true);
  CAPFS_CO_RETURN_IF_ERROR(co_await inode->session.execute_request(std::move(request)));
  CAPFS_CO_ASSIGN_OR_RETURN(file, co_await names->get_attributes(inode->id));
  if (!file.attributes.incomplete_ranges().empty()) {
    co_return make_error(ErrorCode::kLostWrite, "inode_id={} is incomplete", inode->id);
  }
  if (file.attributes.has_untracked_writes()) {
    co_return make_error(ErrorCode::kBusy, "another mount is spooling inode_id={}", inode->id);
  }
  co_return true;
}

Task<Result<void>> announce_untracked_writes(std::shared_ptr<OpenFile> file,
                                             std::shared_ptr<const UntrackedWrites> copy) {
  const InodePointer& inode = file->inode;
  OperationProtection protection;
  CAPFS_CO_RETURN_IF_ERROR(co_await acquire_write_bits(file.get(), &protection));
  const proto::Attributes attributes = inode->get_attributes();
  if (!is_write_once(attributes) || attributes.allocated_bytes() > 0 ||
      !attributes.incomplete_ranges().empty() || attributes.size() != copy->get_status().size) {
    co_return make_error(ErrorCode::kNotSupported,
                         "inode_id={} is not a complete write-once file without data", inode->id);
  }
  inode->write_once.untracked_writes = std::move(copy);
  proto::CommitOperation commit;
  commit.set_has_untracked_writes(true);
  CAPFS_CO_RETURN_IF_ERROR(
      co_await submit_commit(inode, std::move(commit), inode->writes.sent_intent));
  co_return file->check_for_lost_writes();
}

Task<Result<void>> withdraw_untracked_writes(InodeTable* inodes, std::shared_ptr<OpenFile> file,
                                             bool is_lost) {
  const InodePointer& inode = file->inode;
  // The end of the session has already withdrawn them.
  if (!inode->write_once.untracked_writes) co_return file->check_for_lost_writes();
  OperationProtection protection;
  CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, kExclusiveBits, &protection));
  const auto copy = std::exchange(inode->write_once.untracked_writes, nullptr);
  if (!copy) co_return file->check_for_lost_writes();
  proto::CommitOperation commit;
  commit.set_has_untracked_writes(false);
  if (is_lost) commit.add_lost_ranges()->set_end(kUnboundedEnd);
  WriteState& writes = inode->writes;
  writes.modification_time = copy->get_status().modification_time;
  writes.is_modification_time_sent = false;
  writes.add_unsent_modification_time(commit);
  CAPFS_CO_RETURN_IF_ERROR(co_await submit_commit(inode, std::move(commit), writes.sent_intent,
                                                  [=](const proto::OperationReply&) {
                                                    inode->writes.forget_sent_modification_time();
                                                    if (is_lost) inodes->record_loss(*inode);
                                                  }));
  co_return file->check_for_lost_writes();
}

void send_untracked_write_time(const InodePointer& inode) {
  std::shared_ptr<const UntrackedWrites>& writes = inode->write_once.untracked_writes;
  if (!writes) return;
  // Records the last write that precedes the release, and so each change by another client.
  auto retimed = make_retimed_writes(writes, writes->get_status().modification_time);
  const proto::FileTime write_time = retimed->writes->get_status().modification_time;
  if (!is_same_time(write_time, retimed->last_write_time)) {
    retimed->last_write_time = write_time;
    retimed->time = write_time;
  }
  inode->writes.modification_time = retimed->time;
  writes = std::move(retimed);
  inode->writes.is_modification_time_sent = false;
  send_modification_time(inode);
}

// The old attributes can have the time of a commit that precedes send_untracked_write_time(), so
// they give `last_write_time` only if discard_reported_time() has removed the recorded one.
void observe_reported_time(CachedInode& inode, const proto::FileTime& time) {
  std::shared_ptr<const UntrackedWrites>& writes = inode.write_once.untracked_writes;
  const proto::FileTime& old_time = inode.attributes.modification_time();
  if (!writes || has_bits(inode.held_bits, kBuffer) || is_same_time(old_time, time)) return;
  auto retimed = make_retimed_writes(writes, old_time);
  retimed->time = time;
  writes = std::move(retimed);
}

void discard_reported_time(CachedInode& inode) {
  std::shared_ptr<const UntrackedWrites>& writes = inode.write_once.untracked_writes;
  if (const auto retimed = std::dynamic_pointer_cast<const RetimedWrites>(writes)) {
    writes = retimed->writes;
  }
}

void add_untracked_writes(const CachedInode& inode, AttributesResult& result) {
  if (!inode.write_once.untracked_writes) return;
  const UntrackedWrites::Status status = inode.write_once.untracked_writes->get_status();
  result.attributes.set_size(status.size);
  result.attributes.set_allocated_bytes(status.allocated_bytes);
  set_write_time(status.modification_time, result.attributes);
  result.cache_timeout = 0s;
}

void add_untracked_writes(const CachedInode& inode, proto::AttributeQueryAnswer& answer) {
  if (!inode.write_once.untracked_writes) return;
  const UntrackedWrites::Status status = inode.write_once.untracked_writes->get_status();
  answer.set_size(status.size);
  answer.set_dirty_bytes(status.allocated_bytes -
                         std::min(status.allocated_bytes, inode.attributes.allocated_bytes()));
  *answer.mutable_modification_time() = status.modification_time;
}

}  // namespace capfs
