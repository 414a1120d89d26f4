#pragma once

#include <functional>
#include <map>
#include <vector>

#include "base/async.h"
#include "base/ids.h"
#include "base/result.h"
#include "protocol/trash.pb.h"

namespace capfs::files {

// One pass over a tree in the trash, on all shards that have one of its directories. Its memory
// grows with the tree's depth and not with its size.
class TreeWalk {
 public:
  enum class Mode : uint8_t {
    kCheckPermissions,
    // Skips the trash entries inside the tree that have had their own survey.
    kSurvey,
    // Erases all below the root. An entry that is created meanwhile may remain.
    kErase,
  };
  using Caller =
      std::function<Task<Result<proto::PurgeDirectoryResponse>>(proto::PurgeDirectoryRequest)>;

  // `root` is a trash entry. `measure` is for the mode kSurvey.
  TreeWalk(EventLoop& loop, Caller call_shard, Mode mode, const proto::DirectoryEntry& root,
           proto::SurveyOptions::Measure measure = proto::SurveyOptions::NO_BYTES);

  // Fails with kPermissionDenied, only in the mode kCheckPermissions. Fails with kBusy after a
  // failed call, or if a directory has changed between its pages, so that an entry may have been
  // missed.
  Task<Result<void>> visit_directories();
  const proto::TrashSurvey& get_survey() const { return survey_; }

 private:
  struct Directory {
    InodeId parent_id = 0;  // 0 for the root.
    std::string name;
    proto::Remover remover;
    size_t unfinished_count = 0;  // Of its pages and subdirectories.
    uint64_t data_version = 0;    // Of its first page.
    proto::SurveyOptions survey_options;
  };

  void add_directory(InodeId parent_id, const proto::DirectoryEntry& entry);
  void add_page(InodeId directory_id, const std::string& after_name);
  void finish_part(InodeId directory_id);
  Task<> run_step(proto::PurgeDirectoryRequest request);

  Caller call_shard_;
  Mode mode_;
  const proto::SurveyOptions::Measure measure_;
  const bool has_purger_;
  proto::TrashSurvey survey_;
  InodeId changed_directory_id_ = 0;
  std::map<InodeId, Directory> directories_;                 // The unfinished ones.
  std::vector<proto::PurgeDirectoryRequest> pending_steps_;  // A stack.
  size_t running_step_count_ = 0;
  Result<void> result_;
  Condition step_finished_;
  TaskScope tasks_;
};

}  // namespace capfs::files
