#pragma once

#include <map>
#include <vector>

#include "client/inode_table.h"
#include "client/kernel_cache.h"
#include "client/removal_predictor.h"
#include "client/replacement_predictor.h"
#include "client/write/flusher.h"

namespace capfs {

// Gives capabilities back: for a revoke, after a writer has finished, to bound the inode table, and
// when a session ends. Every path stops the use of the bits and makes the fill tokens stale, then
// invalidates the kernel's caches, then commits, and only then tells the authority.
class CapabilityReleaser {
 public:
  CapabilityReleaser(EventLoop& loop, InodeTable& inodes, Flusher& flusher,
                     const ChunkUploader& uploader, KernelCache& kernel_cache, Metrics& metrics,
                     const ClientOptions& options);

  void handle_revoke(uint64_t event_sequence, const proto::Revoke& revoke);
  std::vector<InodeId> find_progressing_revokes(ShardId shard_id);
  void handle_session_end(ShardId shard_id);

  // Gives up `bits` without a revoke, so that later conflicting grants need none.
  Task<> release_bits(InodePointer inode, CapabilityBits bits);
  // Releases kWriteBits of every file. Returns false if writes were lost meanwhile.
  Task<bool> release_all_write_bits();
  // Releases unused inodes in the background, until the client is destroyed.
  void start_releasing_inodes();

 private:
  // Returns false if the session ended meanwhile. The caller tells the authority before it
  // suspends. Sets `*is_release_sent` if the last commit has released the bits.
  Task<bool> prepare_release(InodePointer inode, CapabilityBits retained_bits,
                             bool* is_release_sent = nullptr);
  // Resumes when the inode has no write intent, or its session has ended.
  Task<> commit_all_writes(InodePointer inode);
  // Widens the running release. Returns false if the session ended meanwhile.
  Task<bool> suspend_additional_bits(InodePointer inode, CapabilityBits bits);
  // Fails the requests that wait for the file. With `lacks_space`, a removal or a truncation runs
  // instead.
  Task<> report_blocked_flush(InodePointer inode, bool lacks_space);
  Task<> run_revoke(InodePointer inode, uint64_t event_sequence, proto::Revoke revoke);
  Task<> release_inodes_periodically();
  Task<> prepare_full_release(InodePointer inode);
  void release_pins(const std::vector<InodePointer>& inodes);

  EventLoop& loop_;
  InodeTable& inodes_;
  Flusher& flusher_;
  const ChunkUploader& uploader_;
  KernelCache& kernel_cache_;
  const ClientOptions& options_;
  Counter& revoke_count_;
  Counter& write_revoke_count_;
  Counter& lost_file_count_;
  Counter& released_inode_count_;
  std::multimap<InodeId, CachedInode*> revoked_inodes_;
  RemovalPredictor removals_{loop_, inodes_};
  ReplacementPredictor replacements_{loop_, inodes_};
  TaskScope tasks_;
};

}  // namespace capfs
