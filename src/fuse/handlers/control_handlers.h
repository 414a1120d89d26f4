#pragma once

#include <map>
#include <string>

#include "fuse/control_messages.h"
#include "fuse/handlers/handle_handlers.h"
#include "fuse/handlers/trash_handlers.h"
#include "fuse/handlers/write_tokens.h"

namespace capfs::fuse {

// The commands of control_messages.h. Any user who can open a path on the mount can send them.
class ControlHandlers {
 public:
  ControlHandlers(const MountContext& context, HandleHandlers& handles, TrashHandlers& trash)
      : context_(context), handles_(handles), trash_(trash) {}

  HandlerTask run_command(Request* request, NodePointer node, FileHandle handle, unsigned command,
                          std::string input);
  // Answers the setxattr() of kWriteTokenAttributeName.
  HandlerTask add_write_token(Request* request, NodePointer node, std::string value);
  // Answers syncfs() and sync().
  HandlerTask sync_file_system(Request* request, NodePointer node);
  void release_directory(uint64_t handle) {
    subscriptions_.erase(handle);
    trash_.release_directory(handle);
  }

 private:
  // Answers `request` and returns false unless `value` is a valid token.
  bool admit_change(Request& request, InodeId directory_id, uint64_t value);
  HandlerTask set_placement(Request* request, InodeId directory_id, PlacementMessage message) const;
  HandlerTask subscribe(Request* request, InodeId directory_id, uint64_t handle,
                        SubscribeMessage message);
  HandlerTask get_policy(Request* request, InodeId inode_id) const;
  HandlerTask set_policy(Request* request, InodeId inode_id, PolicyMessage message) const;
  HandlerTask get_quotas(Request* request, InodeId inode_id) const;
  HandlerTask flush_unsealed_file(Request* request, InodeId directory_id,
                                  EntryNameMessage message) const;
  HandlerTask flush_file(Request* request, NodePointer node, FileHandle handle) const;
  HandlerTask get_data_version(Request* request, NodePointer node, FileHandle handle) const;
  HandlerTask recover_file(Request* request, InodeId inode_id, std::string input) const;
  HandlerTask run_cache_pass(Request* request, bool should_clear) const;
  Result<void> read_metrics_text(MetricsTextMessage& message);
  Result<void> read_metric_value(MetricValueMessage& message) const;

  const MountContext context_;
  HandleHandlers& handles_;
  TrashHandlers& trash_;
  WriteTokens write_tokens_;
  std::map<uint64_t, std::shared_ptr<void>> subscriptions_;  // By directory handle.
  uint64_t last_snapshot_id_ = context_.recorder.get_handle_base();
  std::map<uint64_t, std::string> snapshots_;  // Those that are partly read.
};

}  // namespace capfs::fuse
