#pragma once

#include "metadata/access/record_reader.h"
#include "protocol/trash.pb.h"

namespace capfs::files {

// Finds out how long trash entries must stay, and how large they are. The constructor's arguments
// must outlive it. A call fails if a shard whose records it needs is unavailable.
class TrashSurveyor {
 public:
  TrashSurveyor(ReplicaContext& context, const FileState& state,
                TransactionParticipant& participant)
      : context_(context), state_(state), records_(context, participant) {}

  // `entries` are a page of the directory of `request`, which is on this shard.
  Task<Result<proto::TrashSurvey>> survey_page(proto::PurgeDirectoryRequest request,
                                               std::vector<PlannedEntry> entries);
  // Takes a non-directory. An inode of another shard is assumed to share no chunk.
  Task<Result<uint64_t>> measure_file(InodeId inode_id, proto::SurveyOptions::Measure measure);
  // Returns the retention that the directory has, or that is on its way to it.
  Task<Result<uint32_t>> read_eventual_retention(InodeId directory_id);

 private:
  ReplicaContext& context_;
  const FileState& state_;
  RecordReader records_;
};

// Returns the survey of a retention of `seconds` that began at `removal_time_ns`.
proto::TrashSurvey make_retention_survey(uint64_t removal_time_ns, uint32_t seconds);
void merge_survey(const proto::TrashSurvey& part, proto::TrashSurvey& total);

}  // namespace capfs::files
