#include "client/read/remote_lookup.h"

namespace capfs {

void detect_empty_directory(CachedInode& inode) {
  if (has_bits(inode.held_bits, kList) && inode.attributes.data_version() == 0) {
    inode.directory.is_listing_complete = true;
  }
}

Task<Result<void>> complete_remote_lookup(InodePointer inode) {
  proto::SessionRequest request;
  request.mutable_get_attributes()->set_inode_id(inode->id);
  request.mutable_get_attributes()->set_completes_lookup(true);
  const auto handle_reply = [&inode](const proto::OperationReply&) {
    detect_empty_directory(*inode);
  };
  if (!inode->can_use(kName) && inode->is_grant_requested) co_await inode->changed.wait();
  while (!inode->can_use(kName)) {
    inode->is_grant_requested = true;
    const auto reply = co_await inode->session.execute_request(request, handle_reply);
    inode->is_grant_requested = false;
    inode->changed.notify_all();
    if (has_error(reply, ErrorCode::kSessionFenced)) continue;
    CAPFS_CO_RETURN_IF_ERROR(reply);
    if (inode->session.has_lease()) break;
  }
  co_return Result<void>();
}

}  // namespace capfs
