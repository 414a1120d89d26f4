#include "fuse/handlers/spool_handlers.h"

#include "fuse/handlers/caller_rights.h"
#include "protocol/limits.h"

namespace capfs::fuse {
namespace {

Result<void> check_file_size(uint64_t size) {
  if (size <= kMaxFileSize) return {};
  return make_error(ErrorCode::kFileTooLarge, "size={} exceeds {}", size, kMaxFileSize);
}

}  // namespace

HandlerTask change_spooled_attributes(const MountContext* context, const Request* request,
                                      NodePointer node, struct stat values, int* fields,
                                      bool keeps_set_id_bits) {
  const std::shared_ptr<const SpoolFile> file = node->spool.file;
  const bool is_current_time = (*fields & FUSE_SET_ATTR_MTIME_NOW) != 0;
  if ((*fields & FUSE_SET_ATTR_SIZE) != 0) {
    CAPFS_CO_RETURN_IF_ERROR(check_file_size(values.st_size));
    const CallerRights caller(context->loop, context->client, *request);
    CAPFS_CO_RETURN_IF_ERROR(co_await caller.clear_privileges(node->inode_id, keeps_set_id_bits));
    CAPFS_CO_RETURN_IF_ERROR(co_await run_offloaded(
        context->loop, WorkKind::kDisk, [file, values] { return file->set_size(values.st_size); }));
    *fields &= ~FUSE_SET_ATTR_SIZE;
    if (is_current_time) *fields &= ~(FUSE_SET_ATTR_MTIME | FUSE_SET_ATTR_MTIME_NOW);
  }
  if ((*fields & FUSE_SET_ATTR_MTIME) == 0) co_return {};
  const timespec time = is_current_time ? timespec{.tv_nsec = UTIME_NOW} : values.st_mtim;
  co_return co_await run_offloaded(context->loop, WorkKind::kDisk,
                                   [file, time] { return file->set_modification_time(time); });
}

HandlerTask allocate_spooled_range(const MountContext* context, NodePointer node,
                                   AllocateRequest allocation) {
  const std::shared_ptr<const SpoolFile> file = node->spool.file;
  const uint64_t min_size = allocation.should_keep_size ? 0 : allocation.offset + allocation.size;
  CAPFS_CO_RETURN_IF_ERROR(check_file_size(min_size));
  CAPFS_CO_RETURN_IF_ERROR(context->client.check_handle(allocation.handle));
  co_return co_await run_offloaded(context->loop, WorkKind::kDisk, [=]() -> Result<void> {
    if (allocation.should_punch_hole) {
      CAPFS_RETURN_IF_ERROR(file->punch_hole(allocation.offset, allocation.size));
    }
    return min_size > file->get_status().size ? file->set_size(min_size) : Result<void>();
  });
}

HandlerTask finish_spooled_writes(const MountContext* context, NodePointer node) {
  if (node->is_spooled()) co_return co_await context->spools.save_file(node->inode_id);
  CAPFS_CO_ASSIGN_OR_RETURN(
      const AttributesResult file,
      co_await context->client.get_attributes(node->inode_id, /*needs_directory_times=*/false));
  if (!file.attributes.has_untracked_writes()) co_return {};
  co_return make_error(ErrorCode::kBusy, "another mount is spooling inode_id={}", node->inode_id);
}

Task<Result<ReadResult>> read_spooled_range(const MountContext* context, NodePointer node,
                                            uint64_t offset, uint64_t size) {
  if (node->spool.is_lost) {
    co_return make_error(ErrorCode::kLostWrite, "inode_id={} has lost its spooled writes",
                         node->inode_id);
  }
  const auto read = [file = node->spool.file, offset, size]() -> Result<ReadResult> {
    CAPFS_ASSIGN_OR_RETURN(Buffer data, file->read_range(offset, offset + size));
    ReadResult result{.file_size = file->get_status().size};
    if (!data.empty()) result.parts.push_back(std::move(data));
    return result;
  };
  co_return co_await run_offloaded(context->loop, WorkKind::kDisk, read);
}

Task<Result<std::optional<uint64_t>>> seek_spooled_file(const MountContext* context,
                                                        NodePointer node, uint64_t offset,
                                                        int whence) {
  return run_offloaded(context->loop, WorkKind::kDisk, [file = node->spool.file, offset, whence] {
    return file->seek_offset(offset, whence);
  });
}

}  // namespace capfs::fuse
