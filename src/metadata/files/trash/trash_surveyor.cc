#include "metadata/files/trash/trash_surveyor.h"

#include <sys/stat.h>

#include <algorithm>

#include "metadata/files/namespace/retention_inheritance.h"
#include "metadata/files/namespace/trash_plan.h"

namespace capfs::files {
namespace {

using proto::SurveyOptions;

// Extrapolates from the first segments which part of `file` is in chunks that no copy shares.
uint64_t estimate_exclusive_bytes(const NamespaceStore& store, const proto::Attributes& file) {
  constexpr int kMaxSegmentCount = 16;
  uint64_t sampled_bytes = 0;
  uint64_t exclusive_bytes = 0;
  int segment_count = 0;
  store.scan_segments(file.inode_id(), 0, UINT64_MAX, [&](uint64_t, const auto& segment) {
    for (const proto::Extent& extent : segment.extents()) {
      sampled_bytes += extent.length();
      if (extent.has_chunk() && store.get_reference_count(extent.chunk().id()) == 1) {
        exclusive_bytes += extent.length();
      }
    }
    return ++segment_count < kMaxSegmentCount;
  });
  if (exclusive_bytes == 0) return 0;
  return static_cast<uint64_t>(static_cast<double>(exclusive_bytes) /
                               static_cast<double>(sampled_bytes) *
                               static_cast<double>(file.allocated_bytes()));
}

proto::TrashSurvey survey_nested_entry(const proto::TrashRecord& record) {
  proto::TrashSurvey survey;
  const uint64_t end_ns = record.has_purger() ? record.retention_end_ns() : record.expiry_ns();
  if (record.state() == proto::TrashRecord::PURGING || end_ns == kNoTrashExpiry) return survey;
  survey.set_retention_end_ns(end_ns);
  if (!record.permits_early_purge()) survey.set_explicit_retention_end_ns(end_ns);
  return survey;
}

}  // namespace

Task<Result<proto::TrashSurvey>> TrashSurveyor::survey_page(proto::PurgeDirectoryRequest request,
                                                            std::vector<PlannedEntry> entries) {
  const Result<proto::Attributes> directory = co_await records_.read_inode(request.directory_id());
  if (has_error(directory, ErrorCode::kStaleInode)) co_return proto::TrashSurvey();
  CAPFS_CO_RETURN_IF_ERROR(directory);
  proto::TrashSurvey survey = make_retention_survey(request.survey().removal_time_ns(),
                                                    directory->policy().trash_retention_seconds());
  for (const PlannedEntry& listed : entries) {
    if (listed.entry.has_trash()) {
      merge_survey(survey_nested_entry(listed.entry.trash()), survey);
    } else if (S_ISREG(listed.entry.type())) {
      CAPFS_CO_ASSIGN_OR_RETURN(
          const uint64_t byte_count,
          co_await measure_file(listed.entry.inode_id(), request.survey().measure()));
      survey.set_byte_count(survey.byte_count() + byte_count);
    }
  }
  co_return survey;
}

Task<Result<uint64_t>> TrashSurveyor::measure_file(InodeId inode_id,
                                                   SurveyOptions::Measure measure) {
  if (measure == SurveyOptions::NO_BYTES) co_return 0;
  const bool is_local = get_shard_id(inode_id) == context_.get_shard_id();
  const auto measure_inode = [&](const Result<proto::Attributes>& file) -> Result<uint64_t> {
    if (has_error(file, ErrorCode::kStaleInode)) return 0;
    CAPFS_RETURN_IF_ERROR(file);
    if (file->link_count() > 1) return 0;
    if (!is_local || measure == SurveyOptions::ALLOCATED_BYTES) return file->allocated_bytes();
    return estimate_exclusive_bytes(state_.get_namespace(), *file);
  };
  if (!is_local) co_return measure_inode(co_await records_.read_inode(inode_id));
  co_return co_await context_.query_store(
      [&] { return measure_inode(state_.get_namespace().get_inode(inode_id)); });
}

Task<Result<uint32_t>> TrashSurveyor::read_eventual_retention(InodeId directory_id) {
  std::vector<proto::Attributes> path;
  for (InodeId inode_id = directory_id;
       std::ranges::count(path, inode_id, &proto::Attributes::inode_id) == 0;) {
    CAPFS_CO_ASSIGN_OR_RETURN(proto::Attributes directory, co_await records_.read_inode(inode_id));
    inode_id = directory.parent_id();
    path.push_back(std::move(directory));
  }
  if (path.back().inode_id() != kRootInodeId) {
    co_return make_error(ErrorCode::kBusy, "an ancestor of inode_id={} has moved", directory_id);
  }
  // A directory keeps passing a retention until its children do, so only a read from the top down
  // cannot cross the scan.
  std::ranges::reverse(path);
  for (size_t index = 1; index < path.size(); ++index) {
    CAPFS_CO_ASSIGN_OR_RETURN(path[index], co_await records_.read_inode(path[index].inode_id()));
    if (path[index].parent_id() != path[index - 1].inode_id()) {
      co_return make_error(ErrorCode::kBusy, "inode_id={} has moved", path[index].inode_id());
    }
  }
  co_return std::max(compute_passed_retention(path),
                     path.back().policy().trash_retention_seconds());
}

proto::TrashSurvey make_retention_survey(uint64_t removal_time_ns, uint32_t seconds) {
  proto::TrashSurvey survey;
  if (seconds == 0) return survey;
  survey.set_retention_end_ns(removal_time_ns + Duration(std::chrono::seconds(seconds)).count());
  survey.set_explicit_retention_end_ns(survey.retention_end_ns());
  return survey;
}

void merge_survey(const proto::TrashSurvey& part, proto::TrashSurvey& total) {
  total.set_retention_end_ns(std::max(total.retention_end_ns(), part.retention_end_ns()));
  total.set_explicit_retention_end_ns(
      std::max(total.explicit_retention_end_ns(), part.explicit_retention_end_ns()));
  total.set_byte_count(total.byte_count() + part.byte_count());
}

}  // namespace capfs::files
