#pragma once

#include <map>
#include <set>

#include "base/ids.h"
#include "base/units.h"
#include "metadata/files/files.pb.h"

namespace capfs::files {

// The directories whose entries changed recently. A change counts for kContendedDirectoryPeriod,
// or, if several sessions have been changing the directory, for as long as they have done so, up to
// kMaxContendedDirectoryPeriod. Time is the sum of the forward steps of the commands' wall clock,
// so a step in either direction prolongs no entry. Forgetting an entry early is safe: it costs a
// revoke.
class DirectoryChanges {
 public:
  void advance_clock(int64_t wall_time_ns);
  bool is_clock_near(int64_t wall_time_ns, Duration tolerance) const {
    return wall_time_ns_ >= wall_time_ns - tolerance.count() && wall_time_ns_ <= wall_time_ns;
  }
  uint64_t get_elapsed_ns() const { return elapsed_ns_; }
  void record_change(InodeId directory_id, SessionId session_id);
  // Tests for a recent change by a session other than `session_id`.
  bool is_contended(InodeId directory_id, SessionId session_id) const;

  void save(proto::SavedFileState& state) const;
  // Requires a new object.
  void load(const proto::SavedFileState& state);

 private:
  using Directory = proto::SavedDirectoryChanges::Directory;

  void set_directory(const Directory& directory);
  void remove_oldest();

  uint64_t elapsed_ns_ = 0;
  int64_t wall_time_ns_ = 0;
  std::map<InodeId, Directory> directories_;
  std::set<std::pair<uint64_t, InodeId>> expiries_;
};

}  // namespace capfs::files
