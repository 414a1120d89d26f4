// The part of CommandExecutor that executes a CopyOperation. See docs/protocol/clones.md.

#include "metadata/files/namespace/file_content.h"
#include "metadata/files/state_machine/chunk_release.h"
#include "metadata/files/state_machine/command_executor.h"
#include "protocol/extent_map.h"
#include "protocol/limits.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

// Bounds the detached ranges that one step can skip.
constexpr uint64_t kMaxStepBytes = 4096 * kSegmentSize;
constexpr uint64_t kBytesPerWork = 256;

Result<void> validate_range(const proto::CopyOperation& copy, const proto::Attributes& file) {
  const proto::ByteRange& range = copy.range();
  const auto is_outside_range = [&](const proto::Extent& extent) {
    return extent.offset() < range.begin() || extent.offset() + extent.length() > range.end();
  };
  if (range.begin() >= file.size() && range.begin() < range.end() && range.end() <= kMaxFileSize &&
      file.incomplete_ranges().empty() && std::ranges::none_of(copy.extents(), is_outside_range)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "range=[{},{}) must contain the extents, and extend the complete inode_id={} "
                    "with size={}",
                    range.begin(), range.end(), file.inode_id(), file.size());
}

Result<void> validate_source(const NamespaceStore& store, SessionId session_id,
                             const proto::CopyOperation& copy) {
  const proto::CopyOperation::Source& source = copy.source();
  CAPFS_ASSIGN_OR_RETURN(const proto::Attributes file, get_regular_file(store, source.inode_id()));
  if (!is_readable_by(file, session_id)) {
    return make_error(ErrorCode::kNotPermitted, "the write-once inode_id={} is not sealed",
                      file.inode_id());
  }
  if (file.data_version() != source.data_version() || !file.incomplete_ranges().empty()) {
    return make_error(ErrorCode::kBusy, "inode_id={} is incomplete or has left data_version={}",
                      file.inode_id(), source.data_version());
  }
  const uint64_t length = copy.range().end() - copy.range().begin();
  if (source.offset() % kSegmentSize != copy.range().begin() % kSegmentSize ||
      length > file.size() || source.offset() > file.size() - length || !copy.extents().empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot share length={} at offset={} of inode_id={} with size={} at "
                      "offset={}, with extent_count={}",
                      length, source.offset(), file.inode_id(), file.size(), copy.range().begin(),
                      copy.extents_size());
  }
  return {};
}

// Returns the end of the prefix of `range` whose detached records, which a copy replaces, fit in
// `budget`. The prefix has at least one segment.
uint64_t limit_by_detached_records(const NamespaceStore& store, const proto::Attributes& file,
                                   const proto::ByteRange& range, WorkBudget budget) {
  uint64_t end = std::min(range.end(), range.begin() + kMaxStepBytes);
  if (!file.has_detached_segments()) return end;
  store.scan_segment_records(file.inode_id(),
                             {range.begin() / kSegmentSize, divide_rounding_up(end, kSegmentSize)},
                             [&](uint64_t segment_index, const proto::ExtentPage& segment) {
                               budget.charge_work(get_segment_work(segment));
                               if (budget.is_exhausted())
                                 end = std::min(end, (segment_index + 1) * kSegmentSize);
                               return !budget.is_exhausted();
                             });
  return end;
}

// Fills `commit` with the source's extents for a prefix of the range that fits in the work budget.
void add_source_extents(NamespaceStore& store, const proto::Attributes& file,
                        const proto::CopyOperation& copy, proto::CommitOperation& commit) {
  WorkBudget& budget = store.get_work_budget();
  const uint64_t source_begin = copy.source().offset();
  // The unsigned arithmetic wraps for a copy to a lower offset.
  const uint64_t shift = copy.range().begin() - source_begin;
  uint64_t source_end = limit_by_detached_records(store, file, copy.range(), budget) - shift;
  ExtentMap map;
  store.scan_segments(
      copy.source().inode_id(), source_begin / kSegmentSize,
      divide_rounding_up(source_end, kSegmentSize),
      [&](uint64_t segment_index, const proto::ExtentPage& segment) {
        for (const proto::Extent& extent : segment.extents()) map.overlay(extent);
        budget.charge_work(get_segment_work(segment) + (segment.ByteSizeLong() / kBytesPerWork));
        if (!budget.is_exhausted()) return true;
        source_end = std::min(source_end, (segment_index + 1) * kSegmentSize);
        return false;
      });
  for (proto::Extent& extent : map.find_extents(source_begin, source_end)) {
    extent.set_offset(extent.offset() + shift);
    *commit.add_extents() = std::move(extent);
  }
  commit.set_minimum_size(source_end + shift);
}

}  // namespace

Result<void> CommandExecutor::execute_copy(const Session& session,
                                           const proto::SessionRequest& request) {
  const proto::CopyOperation& copy = request.copy();
  const Holder holder =
      tables_.capabilities.find_holder(session.id, copy.inode_id()).value_or(Holder{});
  // With a `final_size`, readers may already have staged the file.
  if (!has_bits(holder.bits, kWrite) || (holder.revoke && holder.revoke->final_size != 0)) {
    return make_error(ErrorCode::kCapabilityNotHeld,
                      "session_id={} with bits={:#x} may not extend inode_id={}", session.id,
                      holder.bits, copy.inode_id());
  }
  CAPFS_ASSIGN_OR_RETURN(proto::Attributes file, get_regular_file(store_, copy.inode_id()));
  CAPFS_RETURN_IF_ERROR(validate_range(copy, file));

  proto::CommitOperation commit;
  commit.set_inode_id(copy.inode_id());
  *commit.mutable_modification_time() = copy.modification_time();
  commit.set_has_writable_handle(true);
  // Further steps may follow, so this one must not increase Attributes::finished_write_count.
  *commit.add_intent() = copy.range();
  if (copy.has_source()) {
    CAPFS_RETURN_IF_ERROR(check_authorized_files(store_, request));
    CAPFS_RETURN_IF_ERROR(validate_source(store_, session.id, copy));
    add_source_extents(store_, file, copy, commit);
    CAPFS_ASSIGN_OR_RETURN(file,
                           apply_valid_commit(store_, std::move(file), commit, format_version_));
  } else {
    commit.set_minimum_size(copy.range().end());
    *commit.mutable_extents() = copy.extents();
    CAPFS_RETURN_IF_ERROR(check_unreleased_chunks(session, commit));
    CAPFS_ASSIGN_OR_RETURN(
        file, apply_commit(store_, session.id, session.chunk_watermark, commit, format_version_));
  }
  proto::OperationReply reply;
  reply.set_inode_id(file.inode_id());
  *reply.add_inodes() = arbiter_.report_inode(session, file, 0);
  send_reply(session.id, request.sequence(), std::move(reply));
  return {};
}

}  // namespace capfs::files
