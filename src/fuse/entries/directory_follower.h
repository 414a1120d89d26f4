#pragma once

#include <set>
#include <unordered_map>

#include "client/client.h"
#include "fuse/entries/directory_locations.h"
#include "fuse/entries/system_dentry_kernel.h"
#include "fuse/nodes/size_synchronizer.h"

namespace capfs::fuse {

// A change of owner is announced like a move to this name. No receiver trusts an announced name.
inline constexpr std::string_view kOwnerAnnouncementName = ".capfs-new-owner";

// Gives a directory's dentry the parent and the name to which another client has moved it. The
// kernel answers ".." and getcwd() from that dentry. Owned by the event loop. See
// journal/moved-directories.md.
class DirectoryFollower {
 public:
  DirectoryFollower(EventLoop& loop, Client& client, SystemDentryKernel& kernel, NodeTable& nodes,
                    DirectoryLocations& locations)
      : loop_(loop), client_(client), kernel_(kernel), nodes_(nodes), locations_(locations) {}

  // `attributes` are the current ones of `node`. False unless it is a directory.
  bool has_old_parent(const Node& node, const proto::Attributes& attributes) const;
  // For the GETATTR of such a node. Resumes when the parent is current, because the next component
  // of a path walk may be "..", or when `request` is answered.
  Task<Result<void>> update_parent(const Request* request, NodePointer node);

  // Follows the nodes of the directory in the background, because getcwd() sends no request.
  void start_following(InodeId inode_id);

  // As in KernelCache.
  void observe_name_revoke(InodeId inode_id);
  Task<> follow_move(InodeId directory_id, std::string name);
  // Gives the kernel the inode's new owner, which it compares in chmod() without a request. Resumes
  // after `timeout` at the latest.
  Task<> follow_owner(InodeId inode_id, SizeSynchronizer* sizes, NodeKernel* node_kernel,
                      Duration timeout);
  // Client::announce_move(), for a RENAME that is still unanswered.
  Task<> announce_move(InodeId directory_id, std::string name);

  // Call when the inode loses kName for any reason, after which no move of it is announced.
  void observe_name_loss(InodeId inode_id);
  // Soon follows every working directory, which also acquires kName along its path.
  void schedule_process_scan();

 private:
  // Makes one attempt, and returns false if it must be repeated. Fails if the directory has no path
  // in this mount, or if finding that takes more than `max_page_count` pages of a listing.
  Task<Result<bool>> follow_node(NodePointer node, size_t max_page_count,
                                 std::string announced_name = "");
  Task<> follow_announced_node(NodePointer node, std::string name, Promise<> completion);
  Task<> install_owner(InodeId inode_id, SizeSynchronizer* sizes, NodeKernel* node_kernel,
                       Promise<> completion);
  Task<> follow_working_directories();
  Task<Result<bool>> has_entry(EntryName name, InodeId directory_id);
  std::vector<NodePointer> list_movable_nodes(InodeId inode_id) const;
  // Returns the inodes from a child of the mount's root down to `directory_id`.
  Task<Result<std::vector<InodeId>>> list_path(InodeId directory_id);
  // Returns an empty name if `parent_id` is no longer the parent.
  Task<Result<std::string>> find_name(InodeId parent_id, InodeId directory_id,
                                      size_t max_page_count);
  Task<Result<bool>> has_current_name(NodePointer node);
  Task<> follow_revoked_node(NodePointer node);

  EventLoop& loop_;
  Client& client_;
  SystemDentryKernel& kernel_;
  NodeTable& nodes_;
  DirectoryLocations& locations_;
  // For each node that is followed in the background: the time of its last revoke.
  std::unordered_map<NodeId, TimePoint> revoke_times_;
  // From observe_name_loss() to observe_name_revoke(), which also runs if kName was not held.
  std::set<InodeId> open_files_without_name_;
  size_t running_announcement_count_ = 0;
  bool needs_process_scan_ = false;
  bool is_scanning_processes_ = false;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
