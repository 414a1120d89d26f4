#pragma once

#include "fuse/control_messages.h"
#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// Serves proto::TrashCommand. A removal is announced here and then made by unlink() or rmdir(), so
// that the kernel checks its permissions. An announcement outlasts the daemon.
class TrashHandlers {
 public:
  explicit TrashHandlers(const MountContext& context) : context_(context) {}

  HandlerTask run_command(Request* request, InodeId directory_id, uint64_t handle,
                          TrashMessage message);
  // Names the caller's process in `operation`, and makes it use the trash if that has announced it.
  Task<> apply_announcement(const Request* request, proto::RemoveOperation* operation) const;
  void release_directory(uint64_t handle) { announcements_.erase_record(handle); }

 private:
  // See kUnlistedRemovalBit.
  Task<bool> is_unlisted(uint32_t thread_id, const proto::RemoveOperation* operation) const;

  const MountContext context_;
  RestartState::AnnouncementRecords& announcements_ = context_.recorder.get_announcements();
};

}  // namespace capfs::fuse
