#include "client/mixed_access.h"

#include "protocol/limits.h"

namespace capfs {

MixedAccess::MixedAccess(FileReader& reader, CapabilityReleaser& releaser, Metrics& metrics)
    : reader_(reader),
      releaser_(releaser),
      read_count_(metrics.add_counter("capfs_client_mixed_reads_total",
                                      "Reads that a shard answered in the mixed state")),
      write_count_(metrics.add_counter("capfs_client_mixed_writes_total",
                                       "Writes that a shard applied in the mixed state")) {}

Task<MixedAccess::OptionalReply> MixedAccess::submit_access(InodePointer inode,
                                                            proto::AcquireOperation acquire,
                                                            OperationProtection* protection) {
  proto::SessionRequest request;
  acquire.set_inode_id(inode->id);
  *request.mutable_acquire() = std::move(acquire);
  Result<proto::OperationReply> reply =
      co_await inode->session.submit_unless_cancelled(std::move(request));
  if (has_error(reply, ErrorCode::kOverloaded)) co_return std::nullopt;
  CAPFS_CO_RETURN_IF_ERROR(reply);
  if (reply->has_mixed_access() && reply->inodes_size() == 1) co_return *std::move(reply);
  *protection = protect_operation(inode);
  co_return std::nullopt;
}

Task<MixedAccess::OptionalReply> MixedAccess::request_extents(InodePointer inode, uint64_t begin,
                                                              uint64_t end,
                                                              OperationProtection* protection) {
  proto::AcquireOperation acquire;
  acquire.mutable_mixed_read()->set_begin(begin);
  acquire.mutable_mixed_read()->set_end(end);
  while (inode->is_mixed && (inode->held_bits & kExclusiveBits) == 0) {
    protection->reset();
    CAPFS_CO_RETURN_IF_ERROR(co_await inode->session.wait_for_lease());
    OptionalReply reply = co_await submit_access(inode, acquire, protection);
    if (!has_error(reply, ErrorCode::kSessionFenced)) co_return reply;
  }
  co_return std::nullopt;
}

Task<Result<std::optional<proto::Attributes>>> MixedAccess::get_committed_attributes(
    InodePointer inode, OperationProtection* protection) {
  CAPFS_CO_ASSIGN_OR_RETURN(const auto reply, co_await request_extents(inode, 0, 0, protection));
  if (!reply) co_return std::nullopt;
  co_return reply->inodes(0).attributes();
}

Task<Result<std::optional<ReadResult>>> MixedAccess::read(std::shared_ptr<OpenFile> file,
                                                          uint64_t offset, uint32_t size,
                                                          OperationProtection* protection) {
  CAPFS_CO_ASSIGN_OR_RETURN(
      const auto reply, co_await request_extents(file->inode, offset, offset + size, protection));
  if (!reply) co_return std::nullopt;
  const auto& extents = reply->mixed_access().extents();
  ByteMap bytes;
  const Result<void> fetch =
      co_await reader_.fetch_extents(FillToken::issue_for_mixed_read(file->inode, *reply),
                                     {extents.begin(), extents.end()}, &bytes);
  // A later write may have replaced a chunk. Under a capability, that cannot happen again.
  if (!fetch) co_return std::nullopt;
  CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_locks());
  read_count_.Increment();
  const uint64_t file_size = reply->inodes(0).attributes().size();
  co_return ReadResult{bytes.get_parts(offset, std::min(offset + size, file_size)), file_size};
}

Task<Result<std::optional<WriteResult>>> MixedAccess::write(std::shared_ptr<OpenFile> file,
                                                            WriteRequest request,
                                                            OperationProtection* protection) {
  const InodePointer& inode = file->inode;
  protection->reset();
  ++inode->releasing_write_count;
  co_await releaser_.release_bits(inode, kExclusiveBits);
  --inode->releasing_write_count;
  CAPFS_CO_RETURN_IF_ERROR(co_await inode->session.wait_for_lease());
  // No suspension separates this check from the request, so a lost lock fences the write.
  CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_writes());
  proto::AcquireOperation acquire;
  acquire.set_is_exclusive(true);
  acquire.set_fails_if_executed(true);
  proto::MixedWrite& write = *acquire.mutable_mixed_write();
  write.set_offset(request.offset);
  write.set_is_append(request.is_append);
  write.set_data(std::string(request.data.get_view()));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto reply,
                            co_await submit_access(inode, std::move(acquire), protection));
  if (!reply) co_return std::nullopt;
  write_count_.Increment();
  co_return WriteResult{reply->mixed_access().write_offset(), reply->inodes(0).attributes().size()};
}

}  // namespace capfs
