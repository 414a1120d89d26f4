#include "client/write/loss_recovery.h"

#include <spdlog/spdlog.h>

#include "client/write/commit.h"
#include "protocol/entry_name.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// A linker sets the size before it writes. `is_synced` misses some syncs, so this is only a reason
// for a refusal, and never for a removal.
bool has_only_unsynced_size(const proto::Attributes& file) {
  return file.size() > 0 && file.allocated_bytes() == 0 && !file.is_synced() &&
         RangeSet(file.incomplete_ranges()).contains(0, file.size());
}

// Returns the first offset of a lost range that only an unsynced extension has made a hole.
Task<Result<std::optional<uint64_t>>> find_lost_hole(MetadataFetcher* metadata, FillToken token) {
  const proto::Attributes file = token.get_inode().attributes;
  if (!file.has_unsynced_hole_offset()) co_return std::nullopt;
  for (const proto::ByteRange& range : file.incomplete_ranges()) {
    const uint64_t end = std::min(range.end(), file.size());
    for (uint64_t offset = std::max(range.begin(), file.unsynced_hole_offset()); offset < end;) {
      const uint64_t segment_end = std::min(end, ((offset / kSegmentSize) + 1) * kSegmentSize);
      CAPFS_CO_ASSIGN_OR_RETURN(const auto extents,
                                co_await metadata->find_extents(token, offset, segment_end));
      for (const proto::Extent& extent : extents) {
        if (extent.offset() <= offset) offset = extent.offset() + extent.length();
      }
      if (offset < segment_end) co_return offset;
    }
  }
  co_return std::nullopt;
}

proto::RemoveOperation make_removal(InodeId parent_id, std::string_view name) {
  proto::RemoveOperation removal;
  removal.set_parent_id(parent_id);
  removal.set_name(std::string(name));
  return removal;
}

}  // namespace

Task<Result<void>> commit_incomplete_ranges(std::shared_ptr<OpenFile> file, RangeSet ranges) {
  const InodePointer& inode = file->inode;
  for (ByteRanges remaining = ranges.serialize(); !remaining.empty();) {
    OperationProtection protection;
    CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, kExclusiveBits, &protection));
    CAPFS_CO_RETURN_IF_ERROR(file->check_for_lost_writes());
    proto::CommitOperation commit;
    while (!remaining.empty() && std::cmp_less(commit.lost_ranges_size(), kMaxIntentRanges)) {
      commit.mutable_lost_ranges()->AddAllocated(remaining.ReleaseLast());
    }
    CAPFS_CO_RETURN_IF_ERROR(
        co_await submit_commit(inode, std::move(commit), inode->writes.sent_intent));
  }
  co_return file->check_for_lost_writes();
}

Task<Result<RecoveryResult>> LossRecovery::recover_file(RecoveryRequest request) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt_count = 1;; ++attempt_count) {
    Result<RecoveryResult> result = co_await recover_current_version(request);
    if (!has_error(result, ErrorCode::kStaleFill) && !has_error(result, ErrorCode::kBusy))
      co_return result;
    if (attempt_count == kMaxAttemptCount) {
      co_return make_error(ErrorCode::kBusy, "inode_id={} has changed during {} recoveries",
                           request.inode_id, attempt_count);
    }
  }
}

Task<Result<RecoveryResult>> LossRecovery::recover_current_version(RecoveryRequest request) {
  CAPFS_CO_ASSIGN_OR_RETURN(const AttributesResult current,
                            co_await names_.get_attributes(request.inode_id));
  if (current.attributes.incomplete_ranges().empty() || !S_ISREG(current.attributes.mode())) {
    co_return RecoveryResult();
  }
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer inode, inodes_.get_inode(request.inode_id));
  // The kernel may still have pages with writes that this client has lost.
  co_await releaser_.release_bits(inode, kExclusiveBits);
  OperationProtection protection;
  CAPFS_CO_RETURN_IF_ERROR(co_await acquire_bits(inode, kSharedBits, &protection));
  protection.reset();
  const proto::Attributes file = inode->attributes;
  RecoveryResult result{.lost_ranges = RangeSet(file.incomplete_ranges()),
                        .saved_size = file.size()};
  if (result.lost_ranges.empty()) co_return result;

  // Among regular files, only the marker of lost creates and its hard links have a parent.
  if (file.parent_id() != 0 && file.allocated_bytes() == 0 && !inode->writes.has_intent()) {
    const Result<EntryResult> entry =
        co_await names_.look_up(file.parent_id(), std::string(kLostCreatesName));
    if (!has_error(entry, ErrorCode::kStaleInode)) CAPFS_CO_RETURN_IF_ERROR(entry);
    result.is_removed =
        entry && entry->attributes && entry->attributes->inode_id() == file.inode_id();
  }
  if (result.is_removed) {
    CAPFS_CO_RETURN_IF_ERROR(
        co_await remove_unchanged_file(file.parent_id(), std::string(kLostCreatesName), file));
    co_return result;
  }
  result.is_refused = request.requires_synced_size && has_only_unsynced_size(file);
  proto::RecoverOperation operation;
  if (request.requires_synced_size) {
    CAPFS_CO_ASSIGN_OR_RETURN(const FillToken token, FillToken::issue(inode, kSharedBits));
    CAPFS_CO_ASSIGN_OR_RETURN(const auto hole_offset, co_await find_lost_hole(&metadata_, token));
    operation.set_data_version(file.data_version());
    if (hole_offset && file.has_size_before_flush() && *hole_offset >= file.size_before_flush()) {
      operation.set_truncate_size(*hole_offset);
      result.saved_size = *hole_offset;
      result.lost_ranges.add(*hole_offset, kUnboundedEnd);
    } else if (hole_offset) {
      result.is_refused = true;
    }
  }
  if (result.is_refused) co_return result;
  CAPFS_CO_RETURN_IF_ERROR(co_await names_.clear_incomplete_ranges(inode, std::move(operation)));
  co_return result;
}

Task<> LossRecovery::recover_synced_files(SessionTable* sessions, std::vector<SyncedFile> files) {
  const Result<std::set<InodeId>> lost_ids = co_await sessions->list_earlier_losses();
  if (!lost_ids)
    co_return spdlog::warn("cannot list the earlier losses: {}", lost_ids.error().format());
  for (const SyncedFile& file : files) {
    if (!lost_ids->contains(file.inode_id)) continue;
    if (const Result<void> result = co_await recover_synced_file(file); !result) {
      spdlog::warn("cannot recover the synced inode_id={}: {}", file.inode_id,
                   result.error().format());
    }
  }
}

Task<Result<void>> LossRecovery::recover_synced_file(SyncedFile file) {
  CAPFS_CO_ASSIGN_OR_RETURN(const InodePointer inode, inodes_.get_inode(file.inode_id));
  proto::RecoverOperation operation;
  operation.set_synced_session_id(file.session_id);
  co_return co_await names_.clear_incomplete_ranges(inode, std::move(operation));
}

Task<Result<void>> LossRecovery::remove_unchanged_file(InodeId parent_id, std::string name,
                                                       proto::Attributes file) {
  CAPFS_CO_ASSIGN_OR_RETURN(const EntryResult entry, co_await names_.look_up(parent_id, name));
  const InodePointer name_holder =
      inodes_.find_inode(entry.name_id != 0 ? entry.name_id : file.inode_id());
  proto::RemoveOperation removal = make_removal(parent_id, name);
  *removal.mutable_unchanged_inode() = std::move(file);
  CAPFS_CO_RETURN_IF_ERROR(co_await names_.remove(std::move(removal)));
  // The kernel took no part in the removal, and may have the entry.
  if (name_holder) co_await releaser_.release_bits(name_holder, kName);
  co_return Result<void>();
}

Task<bool> LossRecovery::has_only_marker(InodeId directory_id) {
  const auto page = co_await names_.read_directory(directory_id, "");
  co_return page.has_value() && page->entries.size() <= 1;
}

Task<Result<void>> LossRecovery::remove_marker(InodeId directory_id) {
  const Result<void> result = co_await names_.remove(make_removal(directory_id, kLostCreatesName));
  co_return has_error(result, ErrorCode::kNotFound) ? Result<void>() : result;
}

Task<Result<void>> LossRecovery::remove_entry(proto::RemoveOperation operation) {
  const Result<void> result = co_await names_.remove(operation);
  if (!has_error(result, ErrorCode::kDirectoryNotEmpty)) co_return result;

  const auto entry = co_await names_.look_up(operation.parent_id(), operation.name());
  if (!entry || !entry->attributes || entry->attributes->incomplete_ranges().empty())
    co_return result;
  const InodeId directory_id = entry->attributes->inode_id();
  if (!co_await has_only_marker(directory_id)) co_return result;
  CAPFS_CO_RETURN_IF_ERROR(co_await remove_marker(directory_id));
  co_return co_await names_.remove(std::move(operation));
}

}  // namespace capfs
