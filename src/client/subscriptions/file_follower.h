#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/read/file_reader.h"
#include "protocol/subscription.pb.h"

namespace capfs {

// Fetches announced chunks into a bounded share of the cache, and drops those that their file does
// not keep. Each file has a CachedInode of its own here, which holds only kStage and is not in the
// InodeTable, so no operation can find an announced extent. See docs/protocol/subscriptions.md.
class FileFollower {
 public:
  FileFollower(EventLoop& loop, InodeTable& inodes, FileReader& reader, Cache& cache,
               Metrics& metrics, const ClientOptions& options);

  // Fetches the files of `grant`, which is from the shard of `session`, while `subscription`
  // exists.
  void handle_grant(Session& session, const proto::PollSubscriptionResponse& grant,
                    const std::shared_ptr<WaitingOpen>& subscription);
  // Call after a read. Turns the chunks that the map of `inode` has there into ordinary cache
  // entries.
  void record_read(const CachedInode& inode, uint64_t offset, uint32_t size);
  // True while the file has a writer or an unfetched segment.
  bool is_following(InodeId inode_id) const;
  // For a peer. Waits a short time for the announcement, unless this client can read the file.
  Task<Result<MetadataFetcher::RelayedExtent>> find_relayed_extent(InodeId inode_id,
                                                                   uint64_t offset,
                                                                   std::string digest);

 private:
  // Shared by all followed segments that have one digest.
  struct Reservation {
    Semaphore::Permit cache_space;
    std::shared_ptr<void> unread_mark;
    bool is_read = false;
  };

  struct FetchedChunk {
    std::shared_ptr<Reservation> reservation;
    bool is_committed = false;
    bool is_requested_by_peer = false;  // Before its own fetch.
  };

  using ChunkKey = std::pair<uint64_t, std::string>;  // The segment index and the digest.
  using ChunkFilter = std::function<bool(const ChunkKey&, const FetchedChunk&)>;

  struct FollowedFile {
    InodePointer inode;
    std::set<uint64_t> pending_indices{};
    uint64_t feed_id = 0;
    // The chunks that this class has requested and nobody has read.
    std::map<ChunkKey, FetchedChunk> unread_chunks{};
    bool is_finished = false;
    bool has_fetch_loop = false;
    size_t running_fetch_count = 0;
    // The last grant that has named the file, or the last read.
    TimePoint last_use_time{};
  };
  using FilePointer = std::shared_ptr<FollowedFile>;

  FilePointer find_file(InodeId inode_id) const;
  void apply_announcement(Session& session, const proto::AnnouncedFile& announcement,
                          const std::shared_ptr<WaitingOpen>& subscription);
  void replace_segment(FollowedFile& file, const proto::AnnouncedSegment& segment);
  void apply_header(FollowedFile& file, const proto::AnnouncedFile& header);
  // Drops the unread chunks that are not known to be committed.
  void finish_file(FollowedFile& file);
  // Removes the unread chunks of the segments [begin_index, end_index) from the cache.
  void drop_chunks(FollowedFile& file, uint64_t begin_index, uint64_t end_index,
                   const ChunkFilter& should_keep = {});
  // Has no effect if the chunk is reserved, or the map of a read grant has it.
  void erase_from_cache(InodeId inode_id, const ChunkKey& key);
  // Drops the idle file that was used longest ago. Returns false if there is none.
  bool evict_idle_file();
  // Adds the chunk of `extent` to the unread ones. Returns false if the share of the cache is full.
  bool reserve_space(FollowedFile& file, const proto::Extent& extent);
  void start_fetch_loop(const FilePointer& file);
  Task<> run_fetch_loop(FilePointer file);
  Task<> fetch_segment(FilePointer file, uint64_t segment_index, std::vector<proto::Extent> extents,
                       Semaphore::Permit permit);
  // Ends the files whose writer's result is unknown, because no grant has named them for long.
  Task<> run_expiry();

  EventLoop& loop_;
  InodeTable& inodes_;
  FileReader& reader_;
  Cache& cache_;
  Counter& requested_byte_count_;
  Counter& dropped_chunk_count_;
  Semaphore window_bytes_;
  Semaphore unread_bytes_;
  Condition space_released_;
  // The chunks that nobody has read, by digest.
  std::map<std::string, std::weak_ptr<Reservation>> reservations_;
  std::map<InodeId, FilePointer> files_;
  TaskScope tasks_;
  TaskScope expiry_task_;
};

}  // namespace capfs
