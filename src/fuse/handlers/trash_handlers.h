#pragma once

#include <map>
#include <string>

#include "fuse/control_messages.h"
#include "fuse/handlers/mount_context.h"

namespace capfs::fuse {

// Serves proto::TrashCommand. A removal is announced here and then made by unlink() or rmdir(), so
// that the kernel checks its permissions.
class TrashHandlers {
 public:
  explicit TrashHandlers(const MountContext& context) : context_(context) {}

  HandlerTask run_command(Request* request, InodeId directory_id, uint64_t handle,
                          TrashMessage message);
  // Makes `operation` use the trash if the caller of `request` has announced it.
  void apply_announcement(const Request& request, proto::RemoveOperation& operation) const;
  void release_directory(uint64_t handle) { announcements_.erase(handle); }

 private:
  struct Announcement {
    uint32_t thread_id = 0;
    InodeId directory_id = 0;
    std::string name;
    proto::Remover remover;
  };

  const MountContext context_;
  std::map<uint64_t, Announcement> announcements_;  // By directory handle.
};

}  // namespace capfs::fuse
