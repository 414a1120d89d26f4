#include "metadata/files/leader/queries.h"

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/namespace/operation_plan.h"
#include "metadata/files/state_machine/command_executor.h"
#include "protocol/limits.h"
#include "protocol/trash.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

constexpr int kMaxListedRecordCount = 1024;

Result<void> check_pin(const FileState& state, const proto::SessionHandle& session,
                       InodeId inode_id) {
  if (state.get_tables().capabilities.find_holder(session.session_id(), inode_id)) return {};
  const Result<proto::Attributes> inode = state.get_namespace().get_inode(inode_id);
  if (inode && has_scope(state.get_tables(), session.session_id(), inode->scope_id())) return {};
  return make_error(ErrorCode::kCapabilityNotHeld, "session_id={} has not pinned inode_id={}",
                    session.session_id(), inode_id);
}

template <typename Response>
void add_directory_page(const FileState& state, InodeId directory_id, std::string_view after_name,
                        Response& response) {
  response.set_is_last_page(true);
  state.get_namespace().scan_entries(
      directory_id, after_name, [&](const proto::DirectoryEntry& entry) {
        response.set_is_last_page(response.entries_size() < int{kMaxDirectoryPageEntries});
        if (response.is_last_page()) *response.add_entries() = entry;
        return response.is_last_page();
      });
}

void add_trash_page(const FileState& state, InodeId directory_id, std::string_view after_name,
                    proto::ReadDirectoryResponse& response) {
  response.set_is_last_page(true);
  state.get_namespace().scan_stored_entries(
      directory_id, after_name, [&](const proto::DirectoryEntry& entry) {
        if (!entry.has_trash()) return false;
        response.set_is_last_page(response.entries_size() < kMaxTrashPageEntries);
        if (response.is_last_page()) *response.add_entries() = entry;
        return response.is_last_page();
      });
}

}  // namespace

Result<proto::ReadExtentsResponse> read_extents(const FileState& state,
                                                const proto::ReadExtentsRequest& request,
                                                PageGroupCache& groups) {
  CAPFS_RETURN_IF_ERROR(check_pin(state, request.session(), request.inode_id()));
  CAPFS_ASSIGN_OR_RETURN(const proto::Attributes inode,
                         get_regular_file(state.get_namespace(), request.inode_id()));
  if (request.page_index() >= kMaxFileSize / kExtentPageSpan) {
    return make_error(ErrorCode::kInvalidArgument, "page_index={} is beyond the largest file",
                      request.page_index());
  }
  proto::ReadExtentsResponse response;
  // A client with kRead has then asked an old leader, and the missing data_version makes it retry.
  if (!is_readable_by(inode, request.session().session_id())) return response;
  response.set_data_version(inode.data_version());
  if (request.finds_next_segment()) {
    response.set_next_segment_offset(kMaxFileSize);
    state.get_namespace().scan_segments(
        inode.inode_id(), request.page_index() * (kExtentPageSpan / kSegmentSize),
        kMaxFileSize / kSegmentSize, [&](uint64_t segment_index, const proto::ExtentPage&) {
          response.set_next_segment_offset(segment_index * kSegmentSize);
          return false;
        });
    return response;
  }
  if (request.reads_group()) {
    *response.mutable_group() =
        groups.read_group(state.get_namespace(), inode, request.page_index() / kPagesPerGroup);
    return response;
  }
  *response.mutable_page() =
      read_extent_page(state.get_namespace(), inode, request.page_index(), SIZE_MAX).value();
  return response;
}

Result<proto::ReadDirectoryResponse> read_directory(const FileState& state,
                                                    const proto::ReadDirectoryRequest& request) {
  CAPFS_RETURN_IF_ERROR(check_pin(state, request.session(), request.inode_id()));
  CAPFS_ASSIGN_OR_RETURN(const proto::Attributes directory,
                         get_directory(state.get_namespace(), request.inode_id()));
  proto::ReadDirectoryResponse response;
  response.set_data_version(directory.data_version());
  if (request.reads_attributes()) {
    *response.mutable_attributes() = directory;
  } else if (request.lists_trash()) {
    add_trash_page(state, directory.inode_id(), request.after_name(), response);
  } else {
    add_directory_page(state, directory.inode_id(), request.after_name(), response);
  }
  return response;
}

proto::ListRecordsResponse list_records(const FileState& state,
                                        const proto::ListRecordsRequest& request) {
  proto::ListRecordsResponse response;
  const auto add_entry = [&](InodeId parent_id, const proto::DirectoryEntry& entry) {
    proto::ListRecordsResponse::Entry& record = *response.add_entries();
    record.set_parent_id(parent_id);
    *record.mutable_entry() = entry;
    return response.entries_size() < kMaxListedRecordCount;
  };
  const auto add_inode = [&](const proto::Attributes& inode) {
    proto::Attributes& record = *response.add_inodes();
    record.set_inode_id(inode.inode_id());
    record.set_mode(inode.mode());
    record.set_link_count(inode.link_count());
    record.set_parent_id(inode.parent_id());
    *record.mutable_change_time() = inode.change_time();
    if (inode.has_inherited_quotas()) *record.mutable_inherited_quotas() = inode.inherited_quotas();
    record.set_trashed_link_count(inode.trashed_link_count());
    if (!inode.link_record().last_ancestor_ids().empty()) {
      *record.mutable_link_record() = inode.link_record();
    }
    if (inode.has_directory_quota()) *record.mutable_directory_quota() = inode.directory_quota();
    return response.inodes_size() < kMaxListedRecordCount;
  };
  const NamespaceStore& store = state.get_namespace();
  if (request.lists_entries()) {
    store.scan_all_entries(request.after_inode_id(), request.after_name(), add_entry);
  } else {
    store.scan_inodes(add_inode, request.after_inode_id());
  }
  return response;
}

proto::ListFileChunksResponse list_file_chunks(const NamespaceStore& store,
                                               const proto::ListFileChunksRequest& request) {
  proto::ListFileChunksResponse response;
  int record_count = 0;
  // Returns false, and sets the next request, if the page is full.
  const auto count_record = [&](InodeId inode_id, uint64_t segment_index) {
    if (++record_count <= kMaxListedRecordCount) return true;
    response.mutable_next_request()->set_inode_id(inode_id);
    response.mutable_next_request()->set_segment_index(segment_index);
    return false;
  };
  const auto add_file = [&](const proto::Attributes& inode) {
    const InodeId inode_id = inode.inode_id();
    const uint64_t first_index = inode_id == request.inode_id() ? request.segment_index() : 0;
    if (!count_record(inode_id, first_index)) return false;
    proto::ListFileChunksResponse::File& file = *response.add_files();
    file.set_inode_id(inode_id);
    store.scan_segments(inode_id, first_index, kUnboundedEnd,
                        [&](uint64_t segment_index, const proto::ExtentPage& segment) {
                          if (!count_record(inode_id, segment_index)) return false;
                          for (const proto::Extent& extent : segment.extents()) {
                            if (extent.has_chunk()) *file.add_chunk_ids() = extent.chunk().id();
                          }
                          return true;
                        });
    return !response.has_next_request();
  };
  store.scan_inodes(add_file, std::max<InodeId>(request.inode_id(), 1) - 1);
  return response;
}

proto::ScanDirectoryResponse scan_directory(const FileState& state,
                                            const proto::ScanDirectoryRequest& request) {
  proto::ScanDirectoryResponse response;
  add_directory_page(state, request.directory_id(), request.after_name(), response);
  return response;
}

Result<proto::ReadInodesResponse> read_inodes(const FileState& state,
                                              const proto::ReadInodesRequest& request) {
  if (request.inode_ids_size() > int{kMaxDirectoryPageEntries}) {
    return make_error(ErrorCode::kInvalidArgument, "inode_ids has size={}, above the limit of {}",
                      request.inode_ids_size(), kMaxDirectoryPageEntries);
  }
  proto::ReadInodesResponse response;
  for (const InodeId inode_id : request.inode_ids()) {
    Result<proto::Attributes> inode = state.get_namespace().get_inode(inode_id);
    if (!inode) continue;
    if (state.get_tables().capabilities.has_other_holder(inode_id, 0, kWriteBits | kCreate)) {
      response.add_writable_inode_ids(inode_id);
    }
    inode->clear_symlink_target();
    inode->clear_extended_attributes();
    *response.add_inodes() = *std::move(inode);
  }
  return response;
}

proto::GetShardStatisticsResponse get_statistics(const FileState& state) {
  const FileTables& tables = state.get_tables();
  const proto::NamespaceTotals& namespace_totals = state.get_namespace().get_totals();
  proto::GetShardStatisticsResponse statistics;
  statistics.set_session_count(tables.sessions.get_sessions().size());
  statistics.set_holder_count(tables.capabilities.get_holder_count());
  statistics.set_waiting_request_count(tables.waiters.get_waiters().size());
  statistics.set_inode_count(namespace_totals.inode_count());
  statistics.set_incomplete_file_count(namespace_totals.incomplete_file_count());
  statistics.set_allocated_bytes(namespace_totals.allocated_bytes());
  statistics.set_trash_entry_count(namespace_totals.trash_entry_count());
  statistics.set_trash_bytes(namespace_totals.trash_bytes());
  statistics.set_revoke_count(tables.totals.revoke_count());
  statistics.set_write_revoke_count(tables.totals.write_revoke_count());
  statistics.set_is_collection_paused(tables.totals.administration().is_collection_paused());
  statistics.set_is_restoring(tables.totals.administration().is_restoring());
  statistics.set_eviction_count(tables.totals.eviction_count());
  return statistics;
}

}  // namespace capfs::files
