#include "client/program_protection.h"

#include <sys/stat.h>

namespace capfs {
namespace {

// The kernel closes the handle of a program some time after its exit.
constexpr Duration kProgramCloseTimeout = 100ms;
// For a RELEASE that the kernel has not queued yet, because of its limit on background requests.
constexpr Duration kWriterCloseTimeout = 500ms;

Task<> wait_for_no_handle(EventLoop* loop, InodePointer inode, uint32_t CachedInode::* handle_count,
                          Duration timeout) {
  const TimePoint deadline = loop->get_time() + timeout;
  while ((*inode).*handle_count > 0 && loop->get_time() < deadline) {
    co_await inode->changed.wait_for(deadline - loop->get_time());
  }
}

}  // namespace

CapabilityBits get_handle_bits(const CachedInode& inode) {
  return (inode.program_handle_count > 0 ? kExecute : 0) |
         (inode.writable_handle_count > 0 ? kOpenWriter : 0);
}

bool must_exclude_executions(const CachedInode& inode, uint32_t mode) {
  // The caller refuses a conflict with a local program. An incomplete file is opened to recover it.
  return (mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0 && inode.program_handle_count == 0 &&
         inode.attributes.incomplete_ranges().empty();
}

Task<Result<void>> exclude_open_writers(InodePointer inode, OperationProtection* protection) {
  while (inode->has_open_writer) {
    protection->reset();
    proto::SessionRequest request;
    request.mutable_acquire()->set_inode_id(inode->id);
    request.mutable_acquire()->set_is_for_execution(true);
    const auto reply = co_await inode->session.execute_request(std::move(request));
    if (!has_error(reply, ErrorCode::kSessionFenced)) CAPFS_CO_RETURN_IF_ERROR(reply);
    CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, kSharedBits, protection));
  }
  co_return Result<void>();
}

Task<bool> is_program_running(EventLoop* loop, InodePointer inode) {
  co_await wait_for_no_handle(loop, inode, &CachedInode::program_handle_count,
                              kProgramCloseTimeout);
  co_return inode->program_handle_count > 0;
}

Task<> wait_for_writer_close(EventLoop* loop, KernelCache* kernel_cache, InodePointer inode) {
  co_await wait_for_no_handle(loop, inode, &CachedInode::writable_handle_count,
                              kWriterCloseTimeout);
  if (inode->writable_handle_count > 0) co_await kernel_cache->wait_for_closes(inode->id);
}

}  // namespace capfs
