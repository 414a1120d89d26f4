#include "metadata/files/trash/tree_walk.h"

#include "metadata/files/trash/trash_surveyor.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxRunningStepCount = 64;

}  // namespace

TreeWalk::TreeWalk(EventLoop& loop, Caller call_shard, Mode mode, const proto::DirectoryEntry& root,
                   proto::SurveyOptions::Measure measure)
    : call_shard_(std::move(call_shard)),
      mode_(mode),
      measure_(measure),
      has_purger_(root.trash().has_purger()),
      step_finished_(loop) {
  add_directory(/*parent_id=*/0, root);
}

Task<Result<void>> TreeWalk::visit_directories() {
  while (result_ && (!pending_steps_.empty() || running_step_count_ > 0)) {
    if (pending_steps_.empty() || running_step_count_ == kMaxRunningStepCount) {
      co_await step_finished_.wait();
      continue;
    }
    proto::PurgeDirectoryRequest request = std::move(pending_steps_.back());
    pending_steps_.pop_back();
    ++running_step_count_;
    tasks_.spawn(run_step(std::move(request)));
  }
  if (result_ && mode_ != Mode::kErase && changed_directory_id_ != 0) {
    co_return make_error(ErrorCode::kBusy, "inode_id={} has changed during its check",
                         changed_directory_id_);
  }
  co_return result_;
}

void TreeWalk::add_directory(InodeId parent_id, const proto::DirectoryEntry& entry) {
  // Without a purger, a trash entry inside the tree has the permissions of its own removal.
  const proto::Remover& remover = parent_id == 0 ? get_purging_user(entry.trash())
                                  : entry.has_trash() && !has_purger_
                                      ? entry.trash().remover()
                                      : directories_.at(parent_id).remover;
  if (mode_ == Mode::kCheckPermissions && remover.is_privileged() && !remover.squashes_root()) {
    return;
  }
  if (mode_ == Mode::kSurvey && parent_id != 0 &&
      entry.trash().survey_state() == proto::TrashRecord::SURVEY_FINISHED) {
    return;
  }
  // A rename can list a directory twice.
  if (!directories_.try_emplace(entry.inode_id(), parent_id, entry.name(), remover).second) return;
  if (parent_id != 0) ++directories_.at(parent_id).unfinished_count;
  proto::SurveyOptions& options = directories_.at(entry.inode_id()).survey_options;
  if (entry.has_trash()) {
    options.set_removal_time_ns(get_removal_time_ns(entry.name()));
    if (parent_id == 0) options.set_measure(measure_);
  } else {
    options = directories_.at(parent_id).survey_options;
  }
  add_page(entry.inode_id(), "");
}

void TreeWalk::add_page(InodeId directory_id, const std::string& after_name) {
  Directory& directory = directories_.at(directory_id);
  ++directory.unfinished_count;
  proto::PurgeDirectoryRequest& request = pending_steps_.emplace_back();
  request.set_directory_id(directory_id);
  request.set_after_name(after_name);
  if (mode_ == Mode::kSurvey) *request.mutable_survey() = directory.survey_options;
  if (mode_ != Mode::kCheckPermissions) return;
  *request.mutable_checked_remover() = directory.remover;
  request.set_checks_trash_entries(has_purger_);
}

void TreeWalk::finish_part(InodeId directory_id) {
  while (directory_id != 0 && --directories_.at(directory_id).unfinished_count == 0) {
    const Directory directory = std::move(directories_.extract(directory_id).mapped());
    if (mode_ == Mode::kErase && directory.parent_id != 0) {
      proto::PurgeDirectoryRequest& request = pending_steps_.emplace_back();
      request.set_directory_id(directory.parent_id);
      request.set_subdirectory_name(directory.name);
      return;
    }
    directory_id = directory.parent_id;
  }
}

Task<> TreeWalk::run_step(proto::PurgeDirectoryRequest request) {
  const InodeId directory_id = request.directory_id();
  const bool is_first_page = request.after_name().empty();
  const Result<proto::PurgeDirectoryResponse> reply = co_await call_shard_(std::move(request));
  if (!reply) {
    result_ = make_error(ErrorCode::kBusy, "inode_id={}: {}", directory_id, reply.error().message);
    step_finished_.notify_all();
    co_return;
  }
  const proto::PurgeDirectoryResponse& response = *reply;
  merge_survey(response.survey(), survey_);
  uint64_t& data_version = directories_.at(directory_id).data_version;
  if (is_first_page) data_version = response.data_version();
  if (data_version != response.data_version()) changed_directory_id_ = directory_id;
  if (!response.refusal().empty()) {
    result_ = make_error(ErrorCode::kPermissionDenied, "{}", response.refusal());
  }
  if (!response.next_after_name().empty()) add_page(directory_id, response.next_after_name());
  for (const proto::DirectoryEntry& entry : response.subdirectories()) {
    add_directory(directory_id, entry);
  }
  finish_part(directory_id);
  --running_step_count_;
  step_finished_.notify_all();
}

}  // namespace capfs::files
