#pragma once

#include "client/chunk_io/chunk_io.h"
#include "client/client.h"
#include "client/open_file.h"
#include "client/write/flusher.h"

namespace capfs {

// Extends a file with a range of another one, without a transfer of chunks to or from this client.
// On one shard the files then share the chunks; otherwise the data servers duplicate them. See
// docs/protocol/clones.md.
class RangeCopier {
 public:
  RangeCopier(EventLoop& loop, Flusher& flusher, ChunkAnnouncer& announcer,
              MetadataFetcher& metadata, ChunkIo& chunk_io, Metrics& metrics,
              const ClientOptions& options);

  // See Client::copy_range().
  Task<Result<uint64_t>> copy_range(std::shared_ptr<OpenFile> source,
                                    std::shared_ptr<OpenFile> destination, CopyRequest request);

 private:
  struct Copy {
    proto::CopyOperation operation;
    // Of the destination's session.
    uint64_t session_generation = 0;
    std::vector<ChunkSequences::Hold> sequence_holds;
  };

  // Has no effect on the content of either file.
  Task<Result<Copy>> prepare_copy(const OpenFile* source, InodePointer destination,
                                  CopyRequest request);
  // Resumes while `inode` can use `bits` and has no buffered write. Fails if others keep writing.
  Task<Result<void>> acquire_clean_inode(InodePointer inode, CapabilityBits bits,
                                         OperationProtection* protection);
  // Replaces the source of the operation with extents of new chunks, and may shorten its range.
  Task<Result<void>> duplicate_chunks(InodePointer source, Session* session, Copy* copy);
  // Gives `extents`, which have the same chunk, a new one. Stores a failure in `result`.
  Task<> duplicate_chunk(Session* session, Copy* copy, std::vector<proto::Extent*> extents,
                         Result<void>* result);
  Task<Result<uint64_t>> submit_copy(const OpenFile* destination, const Copy* copy);
  // Loads the extents of the committed copy to [begin, end), and tells the subscribers.
  Task<> announce_copy(InodePointer inode, uint64_t begin, uint64_t end);

  EventLoop& loop_;
  Flusher& flusher_;
  ChunkAnnouncer& announcer_;
  MetadataFetcher& metadata_;
  ChunkIo& chunk_io_;
  const ClientOptions& options_;
  Counter& shared_byte_count_;
  Counter& duplicated_byte_count_;
  Semaphore recipe_slots_;
  TaskScope announcements_;
};

}  // namespace capfs
