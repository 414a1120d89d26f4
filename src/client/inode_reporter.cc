#include "client/inode_reporter.h"

#include "protocol/inspection.pb.h"

namespace capfs {
namespace {

void describe_inode(const CachedInode& inode, proto::CachedInodeReport& report) {
  if (!inode.cached_links.empty()) {
    const auto& [parent_id, name] = *inode.cached_links.begin();
    report.mutable_link()->set_parent_id(parent_id);
    report.mutable_link()->set_name(name);
  }
  report.set_size(inode.get_size());
  report.set_dirty_bytes(inode.writes.count_uncommitted_bytes());
  report.set_writable_handle_count(inode.writable_handle_count);
  report.set_is_flushing(inode.flush_lock.get_used_count() > 0);
  for (const DirtyData::Piece& piece : inode.writes.dirty_data.find_pieces(0, kUnboundedEnd)) {
    const DirtyChunk* chunk = piece.value.chunk.get();
    if (chunk == nullptr) continue;
    const uint64_t size = piece.end - piece.begin;
    if (chunk->reference) {
      report.set_uploaded_bytes(report.uploaded_bytes() + size);
    } else if (chunk->spilled_chunk) {
      report.set_spilled_bytes(report.spilled_bytes() + size);
    }
  }
}

}  // namespace

void register_inode_reporter(RpcEndpoint& endpoint, const InodeTable& inodes,
                             const ChunkUploader& uploader) {
  endpoint.register_message_handler<proto::QueryCachedInodes>(
      {Role::kServer}, [&](const RequestContext& sender, const proto::QueryCachedInodes& query) {
        proto::CachedInodeReports answer;
        answer.set_nonce(query.nonce());
        for (const InodeId inode_id : query.inode_ids()) {
          proto::CachedInodeReport& report = *answer.add_reports();
          report.mutable_link()->set_inode_id(inode_id);
          report.set_is_out_of_space(uploader.is_out_of_space());
          if (const InodePointer inode = inodes.find_inode(inode_id))
            describe_inode(*inode, report);
        }
        endpoint.send(sender, answer);
      });
}

}  // namespace capfs
