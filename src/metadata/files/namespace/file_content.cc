#include "metadata/files/namespace/file_content.h"

#include <algorithm>
#include <map>
#include <set>

#include "metadata/files/namespace/format_version.h"
#include "protocol/buffered_attributes.h"
#include "protocol/extent_map.h"
#include "protocol/file_time.h"
#include "protocol/limits.h"
#include "protocol/quota.h"
#include "protocol/write_once.h"

namespace capfs::files {
namespace {

// Above the size of any reference without unknown fields, which would be stored with it.
constexpr size_t kMaxChunkReferenceBytes = 96;

Result<void> validate_ranges(std::string_view field_name, const ByteRanges& ranges) {
  if (static_cast<size_t>(ranges.size()) > kMaxIntentRanges) {
    return make_error(ErrorCode::kInvalidArgument, "{} has range_count={}, above the limit of {}",
                      field_name, ranges.size(), kMaxIntentRanges);
  }
  for (const proto::ByteRange& range : ranges) {
    if (range.begin() > range.end()) {
      return make_error(ErrorCode::kInvalidArgument, "{} has a range with begin={} above end={}",
                        field_name, range.begin(), range.end());
    }
  }
  return {};
}

// A client cannot prove that a chunk is still live, so each of its chunks enters one segment, once.
Result<void> validate_chunks(const NamespaceStore& store, SessionId session_id,
                             uint64_t chunk_watermark, const proto::CommitOperation& commit) {
  std::map<uint64_t, const proto::Extent*> first_extents;
  for (const proto::Extent& extent : commit.extents()) {
    if (!extent.has_chunk()) continue;
    const proto::ChunkReference& chunk = extent.chunk();
    const proto::ChunkId& id = chunk.id();
    const auto refuse_chunk = [&](std::string_view reason) {
      return make_error(ErrorCode::kInvalidArgument,
                        "session_id={} with chunk_watermark={} cannot commit the chunk with "
                        "shard_id={} session_id={} sequence={}: {}",
                        session_id, chunk_watermark, id.shard_id(), id.session_id(), id.sequence(),
                        reason);
    };
    if (id.shard_id() != store.get_shard_id() || id.session_id() != session_id) {
      return refuse_chunk("it belongs to another session");
    }
    if (id.sequence() < chunk_watermark) return refuse_chunk("it is below the watermark");
    if (chunk.ByteSizeLong() > kMaxChunkReferenceBytes) {
      return refuse_chunk("its reference has unknown fields");
    }
    const auto [entry, is_first] = first_extents.emplace(id.sequence(), &extent);
    if (is_first && store.is_chunk_live(id)) return refuse_chunk("it is in an earlier commit");
    const proto::Extent& first = *entry->second;
    if (first.offset() / kSegmentSize != extent.offset() / kSegmentSize ||
        first.chunk().digest() != chunk.digest() || first.chunk().size() != chunk.size() ||
        first.chunk().copyset_id() != chunk.copyset_id()) {
      return refuse_chunk("its extents differ in segment or reference");
    }
  }
  return {};
}

Result<void> validate_commit(const proto::CommitOperation& commit) {
  const proto::ByteRange& hole = commit.punched_range();
  if (std::max({commit.truncate_size(), commit.minimum_size(), hole.begin(), hole.end()}) >
      kMaxFileSize) {
    return make_error(ErrorCode::kFileTooLarge,
                      "truncate_size={}, minimum_size={} or punched_range=[{},{}) is above {}",
                      commit.truncate_size(), commit.minimum_size(), hole.begin(), hole.end(),
                      kMaxFileSize);
  }
  for (const proto::Extent& extent : commit.extents()) {
    CAPFS_RETURN_IF_ERROR(validate_extent(extent));
  }
  if (commit.mode() > ACCESSPERMS) {
    return make_error(ErrorCode::kInvalidArgument, "a commit has mode={:#o}, above 0777",
                      commit.mode());
  }
  CAPFS_RETURN_IF_ERROR(validate_time(commit.access_time()));
  CAPFS_RETURN_IF_ERROR(validate_time(commit.change_time()));
  CAPFS_RETURN_IF_ERROR(validate_ranges("lost_ranges", commit.lost_ranges()));
  return validate_ranges("intent", commit.intent());
}

// Returns the new content of the segments that `commit` changes in part, by segment index.
Result<std::map<uint64_t, proto::ExtentPage>> build_segments(const NamespaceStore& store,
                                                             const proto::CommitOperation& commit) {
  std::set<uint64_t> segment_indices;
  for (const proto::Extent& extent : commit.extents()) {
    segment_indices.insert(extent.offset() / kSegmentSize);
  }
  const proto::ByteRange& hole = commit.punched_range();
  for (const uint64_t boundary : {commit.truncate_size(), hole.begin(), hole.end()}) {
    if (boundary % kSegmentSize != 0) segment_indices.insert(boundary / kSegmentSize);
  }

  ExtentMap map;
  for (const uint64_t index : segment_indices) {
    const proto::ExtentPage segment = store.get_segment(commit.inode_id(), index);
    for (const proto::Extent& extent : segment.extents()) map.overlay(extent);
  }
  if (commit.has_truncate_size()) map.truncate(commit.truncate_size());
  map.punch_hole(hole.begin(), hole.end());
  for (const proto::Extent& extent : commit.extents()) map.overlay(extent);

  std::map<uint64_t, proto::ExtentPage> segments;
  for (const uint64_t index : segment_indices) {
    if (!map.is_segment_within_limits(index)) {
      return make_error(
          ErrorCode::kInvalidArgument,
          "segment_index={} of inode_id={} would exceed {} extents or {} inline bytes", index,
          commit.inode_id(), kMaxSegmentExtents, kMaxSegmentInlineBytes);
    }
    proto::ExtentPage& segment = segments[index];
    for (auto& extent : map.find_extents(index * kSegmentSize, (index + 1) * kSegmentSize)) {
      *segment.add_extents() = std::move(extent);
    }
  }
  return segments;
}

// `inode` has the result of `commit`, which has changed the content. `old_size` is the size after
// its truncation, unless that has extended the file.
void track_unsynced_holes(const proto::CommitOperation& commit, uint64_t old_size,
                          proto::Attributes& inode) {
  if (!commit.is_partial_flush()) {
    inode.clear_size_before_flush();
  } else if (!inode.has_size_before_flush()) {
    inode.set_size_before_flush(old_size);
  }
  RangeSet appended_ranges;
  for (const proto::Extent& extent : commit.extents()) {
    appended_ranges.add(extent.offset(), extent.offset() + extent.length());
  }
  const bool is_dense = inode.allocated_bytes() == inode.size() && !inode.has_detached_segments();
  if (is_dense || inode.unsynced_hole_offset() >= old_size) inode.clear_unsynced_hole_offset();
  if (inode.size() <= old_size || appended_ranges.contains(old_size, inode.size())) return;
  if (!inode.has_unsynced_hole_offset()) inode.set_unsynced_hole_offset(old_size);
  inode.clear_is_synced();
}

}  // namespace

void accept_holes(proto::Attributes& inode) {
  if (!inode.has_unsynced_hole_offset() || !inode.incomplete_ranges().empty()) return;
  if (inode.has_size_before_flush()) {
    inode.set_unsynced_hole_offset(
        std::max(inode.unsynced_hole_offset(), inode.size_before_flush()));
  } else {
    inode.clear_unsynced_hole_offset();
  }
}

void record_unfinished_end(proto::Attributes& inode) {
  add_incomplete_ranges(get_unfinished_range(inode), inode);
}

Result<proto::FileTime> validate_time(const proto::FileTime& time) {
  if (!is_valid_time(time)) {
    return make_error(ErrorCode::kInvalidArgument, "a time has nanoseconds={}, not below 10^9",
                      time.nanoseconds());
  }
  return copy_time(time);
}

void record_untracked_loss(proto::Attributes& inode) {
  RangeSet whole_file;
  whole_file.add(0, kUnboundedEnd);
  add_incomplete_ranges(whole_file, inode);
  inode.clear_has_untracked_writes();
  inode.clear_lost_session_id();
}

Result<proto::Attributes> apply_commit(NamespaceStore& store, SessionId session_id,
                                       uint64_t chunk_watermark,
                                       const proto::CommitOperation& commit,
                                       uint32_t format_version) {
  CAPFS_ASSIGN_OR_RETURN(proto::Attributes inode, store.get_inode(commit.inode_id()));
  CAPFS_RETURN_IF_ERROR(validate_time(commit.modification_time()));
  CAPFS_RETURN_IF_ERROR(validate_commit(commit));
  if (commit.has_has_untracked_writes()) {
    if (!is_write_once(inode)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "has_untracked_writes requires a write-once file, but inode_id={} is not",
                        inode.inode_id());
    }
    inode.set_has_untracked_writes(commit.has_untracked_writes());
  }
  CAPFS_RETURN_IF_ERROR(validate_chunks(store, session_id, chunk_watermark, commit));
  return apply_valid_commit(store, std::move(inode), commit, format_version);
}

Result<proto::Attributes> apply_valid_commit(NamespaceStore& store, proto::Attributes inode,
                                             const proto::CommitOperation& commit,
                                             uint32_t format_version) {
  CAPFS_ASSIGN_OR_RETURN(const proto::FileTime time, validate_time(commit.modification_time()));
  CAPFS_ASSIGN_OR_RETURN(const auto segments, build_segments(store, commit));

  const bool truncates_content =
      commit.has_truncate_size() &&
      (commit.truncate_size() != inode.size() || !inode.incomplete_ranges().empty() ||
       !has_feature(format_version, CommandFeature::kIdempotentTruncation));
  const uint64_t old_size =
      commit.has_truncate_size() ? std::min(inode.size(), commit.truncate_size()) : inode.size();
  NamespaceStore::SegmentChange change;
  if (commit.has_truncate_size()) {
    const uint64_t size = commit.truncate_size();
    if (size < inode.size()) {
      store.erase_segments(inode.inode_id(), divide_rounding_up(size, kSegmentSize), kUnboundedEnd,
                           change);
    }
    inode.set_size(size);
    if (size == 0) inode.clear_is_synced();
    RangeSet incomplete_ranges(inode.incomplete_ranges());
    incomplete_ranges.remove(size, kUnboundedEnd);
    *inode.mutable_incomplete_ranges() = incomplete_ranges.serialize();
  }
  const proto::ByteRange& hole = commit.punched_range();
  const uint64_t hole_end = std::min(hole.end(), inode.size());
  uint64_t max_allocated_bytes = inode.size() - (hole_end - std::min(hole.begin(), hole_end));
  inode.set_size(std::max(inode.size(), commit.minimum_size()));
  store.erase_segments(inode.inode_id(), divide_rounding_up(hole.begin(), kSegmentSize),
                       hole.end() / kSegmentSize, change);
  for (const auto& [index, segment] : segments) {
    store.put_segment(inode.inode_id(), index, segment, change);
  }
  for (const proto::Extent& extent : commit.extents()) {
    inode.set_size(std::max(inode.size(), extent.offset() + extent.length()));
    max_allocated_bytes += extent.length();
  }
  inode.set_allocated_bytes(inode.allocated_bytes() + change.added_bytes - change.removed_bytes);
  store.limit_allocated_bytes(inode, std::min(max_allocated_bytes, inode.size()));
  if (truncates_content || commit.minimum_size() > 0 || commit.has_punched_range() ||
      !commit.extents().empty()) {
    inode.set_data_version(inode.data_version() + 1);
    if (has_feature(format_version, CommandFeature::kUnsyncedHoles)) {
      track_unsynced_holes(commit, old_size, inode);
    }
    if (commit.intent().empty() &&
        (inode.allocated_bytes() > 0 || inode.finished_write_count() > 0)) {
      inode.set_finished_write_count(std::min(inode.finished_write_count() + 1, 2U));
    }
  }
  if (!has_feature(format_version, CommandFeature::kRemovedFileQuotas)) {
    if (inode.link_count() == 0 && inode.has_inherited_quotas() && change.added_bytes > 0) {
      inode.set_is_written_after_removal(true);
    }
  } else if (commit.releases_write_bits()) {
    if (!commit.has_writable_handle()) inode.clear_is_written_after_removal();
  } else if (commit.has_writable_handle() && change.added_bytes > 0 &&
             has_applicable_quotas(inode) && is_unreachable(inode)) {
    inode.set_is_written_after_removal(true);
  }
  apply_buffered_attributes(commit, inode);
  if (commit.has_modification_time()) set_write_time(time, inode);
  add_incomplete_ranges(RangeSet(commit.lost_ranges()), inode);
  store.put_inode(inode);
  return inode;
}

void add_incomplete_ranges(const RangeSet& ranges, proto::Attributes& inode) {
  if (ranges.empty()) return;
  inode.clear_lost_session_id();
  RangeSet incomplete_ranges(inode.incomplete_ranges());
  incomplete_ranges.add(ranges);
  incomplete_ranges.coarsen(kMaxIncompleteRanges);
  *inode.mutable_incomplete_ranges() = incomplete_ranges.serialize();
}

std::optional<proto::ExtentPage> read_extent_page(const NamespaceStore& store,
                                                  const proto::Attributes& inode,
                                                  uint64_t page_index, size_t max_bytes) {
  constexpr uint64_t kPageSegmentCount = kExtentPageSpan / kSegmentSize;
  proto::ExtentPage page;
  if (inode.allocated_bytes() == 0) return page;
  // A point read is cached and uses the Bloom filters, and a scan does neither.
  if (page_index == 0 && inode.size() <= kSegmentSize) {
    page = store.get_segment(inode.inode_id(), 0);
    return page.ByteSizeLong() <= max_bytes ? std::optional(std::move(page)) : std::nullopt;
  }
  size_t page_bytes = 0;
  store.scan_segments(inode.inode_id(), page_index * kPageSegmentCount,
                      (page_index + 1) * kPageSegmentCount,
                      [&](uint64_t, const proto::ExtentPage& segment) {
                        page.MergeFrom(segment);
                        page_bytes += segment.ByteSizeLong();
                        return page_bytes <= max_bytes;
                      });
  if (page_bytes > max_bytes) return std::nullopt;
  return page;
}

}  // namespace capfs::files
