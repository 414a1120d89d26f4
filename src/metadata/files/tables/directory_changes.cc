#include "metadata/files/tables/directory_changes.h"

#include <algorithm>

#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr uint64_t kPeriodNs = kContendedDirectoryPeriod.count();
constexpr uint64_t kMaxPeriodNs = kMaxContendedDirectoryPeriod.count();
constexpr size_t kMaxDirectoryCount = 65536;

}  // namespace

void DirectoryChanges::advance_clock(int64_t wall_time_ns) {
  if (wall_time_ns > wall_time_ns_) {
    const uint64_t step_ns =
        static_cast<uint64_t>(wall_time_ns) - static_cast<uint64_t>(wall_time_ns_);
    elapsed_ns_ += std::min(step_ns, kMaxPeriodNs);
  }
  wall_time_ns_ = wall_time_ns;
  while (!expiries_.empty() && expiries_.begin()->first + kMaxPeriodNs <= elapsed_ns_)
    remove_oldest();
}

void DirectoryChanges::record_change(InodeId directory_id, SessionId session_id) {
  const auto entry = directories_.find(directory_id);
  Directory directory = entry == directories_.end() ? Directory() : entry->second;
  if (entry == directories_.end()) {
    directory.set_first_change_ns(elapsed_ns_);
    directory.set_period_ns(kPeriodNs);
  } else if (directory.session_id() != session_id) {
    // Neither a short burst of many sessions nor a few changes far apart prolong the period.
    directory.set_session_switch_count(
        std::min<uint64_t>(directory.session_switch_count() + 1, kMaxPeriodNs / kPeriodNs));
    directory.set_period_ns(
        std::max(kPeriodNs, std::min(elapsed_ns_ - directory.first_change_ns(),
                                     directory.session_switch_count() * kPeriodNs)));
    directory.set_other_session_expiry_ns(directory.expiry_ns());
  }
  directory.set_inode_id(directory_id);
  directory.set_session_id(session_id);
  directory.set_expiry_ns(elapsed_ns_ + directory.period_ns());
  set_directory(directory);
}

bool DirectoryChanges::is_contended(InodeId directory_id, SessionId session_id) const {
  const auto entry = directories_.find(directory_id);
  if (entry == directories_.end()) return false;
  const Directory& directory = entry->second;
  return elapsed_ns_ < (directory.session_id() == session_id ? directory.other_session_expiry_ns()
                                                             : directory.expiry_ns());
}

void DirectoryChanges::set_directory(const Directory& directory) {
  Directory& stored = directories_[directory.inode_id()];
  expiries_.erase({stored.expiry_ns(), directory.inode_id()});
  stored = directory;
  expiries_.emplace(directory.expiry_ns(), directory.inode_id());
  if (directories_.size() > kMaxDirectoryCount) remove_oldest();
}

void DirectoryChanges::remove_oldest() {
  directories_.erase(expiries_.begin()->second);
  expiries_.erase(expiries_.begin());
}

void DirectoryChanges::save(proto::SavedFileState& state) const {
  proto::SavedDirectoryChanges& saved = *state.mutable_directory_changes();
  saved.set_elapsed_ns(elapsed_ns_);
  saved.set_wall_time_ns(wall_time_ns_);
  for (const auto& entry : directories_) *saved.add_directories() = entry.second;
}

void DirectoryChanges::load(const proto::SavedFileState& state) {
  const proto::SavedDirectoryChanges& saved = state.directory_changes();
  elapsed_ns_ = saved.elapsed_ns();
  wall_time_ns_ = saved.wall_time_ns();
  for (const Directory& directory : saved.directories()) set_directory(directory);
}

}  // namespace capfs::files
