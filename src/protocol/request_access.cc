#include "protocol/request_access.h"

#include "protocol/limits.h"

namespace capfs {
namespace {

RequestAccess::Entry make_entry(const auto& operation) {
  return {operation.parent_id(), operation.name()};
}

}  // namespace

// The switch has no default, so that a new operation does not compile until it is classified.
std::optional<RequestAccess> get_request_access(const proto::SessionRequest& request) {
  using Request = proto::SessionRequest;
  switch (request.operation_case()) {
    case Request::kLookup:
      return RequestAccess{.entries = {make_entry(request.lookup())}};
    case Request::kGetAttributes:
      return RequestAccess{.inode_ids = {request.get_attributes().inode_id()},
                           .is_write = !request.get_attributes().announced_name().empty()};
    case Request::kGrantDirectories: {
      const auto& inode_ids = request.grant_directories().inode_ids();
      const int inode_count = std::min<int>(inode_ids.size(), kMaxSiblingCount);
      return RequestAccess{.inode_ids = {inode_ids.begin(), inode_ids.begin() + inode_count}};
    }
    case Request::kLock:
      // An unlock affects only what the session holds, and its sender ignores the reply.
      if (request.lock().lock().type() == proto::FileLock::NONE && !request.lock().is_test()) {
        return RequestAccess();
      }
      return RequestAccess{.inode_ids = {request.lock().inode_id()}};
    case Request::kAcquire:
      return RequestAccess{.inode_ids = {request.acquire().inode_id()},
                           .is_write = request.acquire().is_exclusive()};
    case Request::kCommit:  // The state machine requires kWrite on the inode.
      return RequestAccess{.is_write = true};
    case Request::kCopy:  // The state machine requires kWrite on the destination.
      if (!request.copy().has_source()) return RequestAccess{.is_write = true};
      return RequestAccess{.inode_ids = {request.copy().source().inode_id()}, .is_write = true};
    case Request::kSetAttributes:
      return RequestAccess{.inode_ids = {request.set_attributes().inode_id()}, .is_write = true};
    case Request::kRecover:
      return RequestAccess{.inode_ids = {request.recover().inode_id()}, .is_write = true};
    case Request::kCreate:
      // The state machine requires kCreate on the parent.
      if (request.create().batched_inode_id() != 0) return RequestAccess{.is_write = true};
      return RequestAccess{.entries = {make_entry(request.create())}, .is_write = true};
    case Request::kRemove:
      return RequestAccess{.entries = {make_entry(request.remove())}, .is_write = true};
    case Request::kTrash:
      return RequestAccess{.entries = {make_entry(request.trash())}, .is_write = true};
    case Request::kLink:
      return RequestAccess{.inode_ids = {request.link().inode_id()},
                           .entries = {make_entry(request.link())},
                           .is_write = true};
    case Request::kRename: {
      const proto::RenameOperation& rename = request.rename();
      return RequestAccess{.entries = {{rename.source_parent_id(), rename.source_name()},
                                       {rename.destination_parent_id(), rename.destination_name()}},
                           .is_write = true};
    }
    // These affect only what the session already holds.
    case Request::OPERATION_NOT_SET:
    case Request::kAcknowledgeRevoke:
    case Request::kAnswerAttributeQuery:
    case Request::kRelease:
    case Request::kReportNoSpace:
    case Request::kReportClose:
    case Request::kCancelLockWait:
    case Request::kAnswerLockQuery:
    case Request::kCancelChange:
    case Request::kEndCreateBatch:
    case Request::kListLosses:
    case Request::kInherit:  // The state machine requires the key of the predecessor.
      return RequestAccess();
    case Request::kRefusal:
      break;
  }
  return std::nullopt;
}

}  // namespace capfs
