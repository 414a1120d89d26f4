#pragma once

#include <vector>

#include "client/inode_table.h"
#include "client/read/file_reader.h"
#include "client/subscriptions/chunk_announcer.h"
#include "client/write/chunk_uploader.h"

namespace capfs {

// Turns a file's buffered writes into commits. A flush of up to several gigabytes is one atomic
// commit, except that it proceeds in steps once the content is final, so that readers can stage it,
// or if a repair waits for its chunks while the data servers are full.
class Flusher {
 public:
  Flusher(EventLoop& loop, InodeTable& inodes, ChunkUploader& uploader, ChunkAnnouncer& announcer,
          FileReader& reader, MetadataFetcher& metadata, DirtyMemory& memory, Metrics& metrics,
          const ClientOptions& options);

  // Seals the segment's unsealed writes, if they have at least `min_bytes`, and starts their
  // upload.
  void seal_segment(CachedInode& inode, uint64_t segment_index, uint64_t min_bytes);
  // Call when another client asks for the attributes, as its kernel does before open(). Starts the
  // upload of a small new file's last segment, unless a part of that is sealed or committed.
  void upload_last_segment(CachedInode& inode);

  // Commits the writes that have returned, and reduces the intent to the later ones. It works
  // while the bits are suspended, and waits for unreachable servers. Writes that it has to report
  // as lost increase CachedInode::loss_count. Fails with kLostWrite if the session ends.
  // Keeps the writes buffered, and fails with kNoSpace if the data servers are full, or with
  // kIoError if a segment that needs a compaction has been unreadable for a minute.
  Task<Result<void>> flush(InodePointer inode);
  // Starts the uploads of the writes that have returned, and waits for them without a commit.
  // Returns false as soon as the data servers are full or the session ends.
  Task<bool> upload_writes(InodePointer inode);
  // Flushes the files concurrently. Never fails with kLostWrite; the InodeTable records the losses.
  Task<Result<void>> flush_files(std::vector<InodePointer> files);

  // Commits a new size and discards the buffered writes beyond it. Fails with kCapabilityNotHeld,
  // without any effect, unless CachedInode::can_truncate() holds when its turn comes.
  // After the task's Cancellation, other operations wait for the answer. Stores to mapped pages
  // cannot, so a sent truncation of a file with mapped ranges then succeeds at once. Like a
  // buffered write, it is covered by an intent until it is committed.
  Task<Result<void>> truncate(InodePointer inode, uint64_t size);
  // Commits a hole at [begin, end), which may be empty, and a size of at least `minimum_size`.
  // Fails with kCapabilityNotHeld or kStaleFill, without any effect, if the exclusive bits are
  // lost.
  Task<Result<void>> punch_hole(InodePointer inode, uint64_t begin, uint64_t end,
                                uint64_t minimum_size);
  // Rewrites the committed content of a segment as one chunk, which needs no intent. Has no effect
  // without kWrite or if it fails.
  Task<Result<void>> compact_segment(InodePointer inode, uint64_t segment_index);
  // Does what needs the data servers for a write of `data` at `offset`, within one segment, before
  // that write is buffered. It changes no byte. Sets a null `*chunk` to an uploaded chunk of
  // `data`, unless that can be inline. Returns false if the write needed a compaction; then call it
  // again.
  Task<Result<bool>> prepare_write(InodePointer inode, uint64_t offset, Buffer data,
                                   std::shared_ptr<DirtyChunk>* chunk);

 private:
  // The sealed pieces of one segment when the flush began, and what to commit for them.
  struct SegmentCommit {
    uint64_t segment_index = 0;
    std::vector<DirtyData::Piece> pieces;
    std::vector<proto::Extent> extents;
    std::shared_ptr<DirtyChunk> compacted_chunk;
    RangeSet lost_ranges;
    Result<void> result;
    bool must_compact = false;
  };

  struct Flush {
    Result<void> check_session() const;

    InodePointer inode;
    uint64_t session_generation;
    TimePoint next_step_time{};
    std::optional<TimePoint> first_step_time{};
    mutable size_t remaining_segment_count = 0;  // Those of flush() that are in no commit yet.
    mutable bool is_file_unreachable = false;    // Caches a true check_unreachable().
  };

  bool can_be_inline(size_t size) const;
  // Waits until all of `segments` are durable or a step is due. Moves those to commit to the front,
  // and returns their count.
  Task<size_t> wait_for_step(Flush* flush, std::span<SegmentCommit> segments);
  Task<Result<void>> commit_step(const Flush* flush, std::span<SegmentCommit> segments);
  Task<> prepare_segment(const Flush* flush, SegmentCommit* segment);
  Task<Result<void>> build_extents(const Flush* flush, SegmentCommit* segment);
  // True if the file is removed and no client has it open. Nobody can then open it again.
  static Task<bool> check_unreachable(const Flush* flush);
  Task<Result<void>> wait_for_chunk(const Flush* flush, DirtyChunk* chunk);
  // Replaces the segment's extents with one if the commit would exceed the segment limits.
  Task<Result<void>> compact_if_needed(const Flush* flush, SegmentCommit* segment);
  Task<Result<void>> commit_segments(const Flush* flush, std::span<SegmentCommit> segments);
  void apply_commit(CachedInode& inode, std::span<const SegmentCommit> segments,
                    uint64_t previous_size);
  // The same as submit_commit(), for a truncation or hole whose task has `cancellation`, or null.
  static Task<Result<proto::OperationReply>> submit_change(const InodePointer& inode,
                                                           proto::CommitOperation commit,
                                                           RangeSet intent,
                                                           Cancellation* cancellation,
                                                           std::function<void()> handle_success);

  EventLoop& loop_;
  InodeTable& inodes_;
  ChunkUploader& uploader_;
  ChunkAnnouncer& announcer_;
  FileReader& reader_;
  MetadataFetcher& metadata_;
  DirtyMemory& memory_;
  const ClientOptions& options_;
  Counter& compaction_count_;
  std::map<ShardId, Semaphore> commit_slots_;
  Semaphore compaction_slots_;
  TaskScope tasks_;
};

}  // namespace capfs
