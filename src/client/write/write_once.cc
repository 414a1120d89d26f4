#include "client/write/write_once.h"

#include "protocol/write_once.h"

namespace capfs {
namespace {

bool is_announced_as_open(const CachedInode& inode) {
  return inode.attributes.write_once_state() == proto::Attributes::OPEN &&
         inode.write_once.creator_generation == inode.session.get_generation() &&
         !inode.write_once.is_close_sent;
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

void announce_writer_close(CachedInode& inode) {
  if (!is_announced_as_open(inode) || inode.writable_handle_count > 0 ||
      inode.write_once.opening_writer_count > 0) {
    return;
  }
  inode.write_once.is_close_sent = true;
  proto::SessionRequest request;
  request.mutable_report_close()->set_inode_id(inode.id);
  inode.session.post(std::move(request));
}

}  // namespace capfs
