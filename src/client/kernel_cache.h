#pragma once

#include <memory>

#include "base/ids.h"
#include "base/task.h"
#include "base/units.h"
#include "client/synced_file.h"
#include "protocol/capabilities.h"

namespace capfs {

// The caches above the client: the kernel's pages, attributes and directory entries. The client
// calls these methods on its event loop.
class KernelCache {
 public:
  virtual ~KernelCache() = default;

  // Precedes invalidate_inode(), while operations can still use `lost_bits`, so that a system call
  // with several requests can finish. Must resume within a second. The client destroys the result
  // once it has suspended the bits. After a null result, it calls again unless it suspends at once.
  virtual Task<std::shared_ptr<void>> prepare_revoke(InodeId /*inode_id*/,
                                                     CapabilityBits /*lost_bits*/) {
    co_return nullptr;
  }

  // Resumes when nothing that was cached under `lost_bits` can be served any more:
  //   kCache: the inode's pages and attributes.   kName: the entries that name the inode.
  //   kBuffer: pages of writable mappings.        kList: the directory's absent names and times.
  // Dirty mapped pages have then been passed to Client::write() with `is_page_writeback`.
  // From this call until it resumes, no other operation that needs one of `lost_bits` completes,
  // whenever it began, so the implementation must not wait for one. Lookups and truncations do
  // complete, with uncacheable results. Calls for one inode do not overlap.
  virtual Task<> invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) = 0;

  // True if invalidate_inode() can be waiting only for a thread of an application, such as one that
  // holds a page's lock while it waits for a core. Must not block.
  virtual bool is_waiting_for_application(InodeId /*inode_id*/) const { return false; }

  // The same as invalidate_inode() for all bits of all inodes of a shard, when its lease or session
  // ends. Lookups do not complete either. It may overlap invalidate_inode(), and covers what that
  // has not finished. Entries may remain if they are unusable until the lease is extended.
  virtual Task<> invalidate_shard(ShardId shard_id) = 0;

  // The shard has another incarnation, in which a sealed file can have other bytes.
  virtual Task<> invalidate_sealed_files(ShardId /*shard_id*/) { co_return; }

  // The session has ended, so the entries that remain in the shard's directories must never become
  // usable again. Must not block.
  virtual void invalidate_entries(ShardId /*shard_id*/) {}

  // The client is about to acknowledge a revoke of kName, after which a name of the inode changes.
  // Must not block.
  virtual void observe_name_revoke(InodeId /*inode_id*/) {}
  // Another client has moved a directory to `name`, and its rename waits for this. Must resume
  // within a second.
  virtual Task<> follow_move(InodeId /*directory_id*/, const std::string* /*name*/) { co_return; }

  // The kernel reports a file's last close after close() has returned. Resumes when each close of
  // the inode that has returned before this call has been passed to Client::close().
  virtual Task<> wait_for_closes(InodeId /*inode_id*/) { co_return; }

  // An operation of this client, other than a write, has changed the inode's attributes. Called
  // before that operation completes. Must not block.
  virtual void invalidate_attributes(InodeId inode_id) = 0;

  // Until the result is destroyed, only dirty pages of the file can be unsaved in that session. If
  // the daemon dies meanwhile and the file has none, the next client may get it in
  // ClientOptions::synced_files. Called again for each page read. Must not block.
  virtual std::shared_ptr<void> mark_synced(SyncedFile /*file*/) { return nullptr; }

  // If the daemon neither moves `deadline` nor finishes invalidate_shard() by then, for example
  // because it is stopped, a watchdog must invalidate the shard. The authority may grant
  // conflicting capabilities a fifth of the lease duration after `deadline`.
  virtual void set_lease_deadline(ShardId shard_id, TimePoint deadline) = 0;
};

}  // namespace capfs
