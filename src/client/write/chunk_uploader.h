#pragma once

#include <memory>

#include "client/chunk_io/chunk_io.h"
#include "client/delta/piece_cache.h"
#include "client/write/chunk_compressor.h"
#include "client/write/dirty_data.h"

namespace capfs {

// Hashes sealed chunks and makes them durable, while the application is still writing. Chunks that
// wait for an upload spill to the cache disk once they hold half of the dirty memory.
class ChunkUploader {
 public:
  ChunkUploader(EventLoop& loop, ChunkIo& chunk_io, Cache& cache, PieceCache& pieces,
                DirtyMemory& memory, Metrics& metrics, CompressionMode compression_mode);

  // Retries until `chunk` has a reference, is lost, has no other owner, or the session ends.
  void start_upload(Session& session, std::shared_ptr<DirtyChunk> chunk, uint64_t file_size);
  // While the result exists, a compaction fetches the content of an upload.
  [[nodiscard]] std::shared_ptr<void> track_compaction_fetch();
  // Resumes when an upload has ended or failed, or after a short time.
  Task<bool> wait_for_progress();

  // True while the data servers refuse a chunk for lack of space.
  bool is_out_of_space() const { return refused_chunk_count_ > 0; }
  // True if uploads wait for this machine or its network, and not for the data servers or for
  // the only copy of a chunk on the cache disk.
  bool is_stalled() const;
  // True if compaction fetches wait for this machine's network, and not for the data servers.
  bool is_fetch_stalled() const;
  // The memory of chunks that are being uploaded, which needs no flush to be freed.
  uint64_t get_memory_bytes() const { return memory_bytes_; }

 private:
  struct Upload {
    bool is_needed() const {
      return chunk.use_count() > 1 && !chunk->is_lost && session.get_generation() == generation;
    }
    ChunkIo::ChunkIdAllocator make_id_allocator() const;
    // Also releases the sequences of the other attempts, whose copies then become garbage.
    void finish_write(const Result<proto::ChunkReference>& reference) const;

    Session& session;
    uint64_t generation;
    std::shared_ptr<DirtyChunk> chunk;
    proto::TransferClass transfer_class;
  };

  // True if the root shard calls a copyset writable, but no member of any answers this client
  // or exchanges chunk bytes with it.
  bool is_isolated() const;
  void probe_data_servers();
  Task<> monitor_isolation();
  Task<> run_upload(Upload upload);
  Task<> upload_chunk(const Upload* upload);
  // Frees the memory of `chunk` and of its `slice` if the cache disk takes it.
  Task<> spill_chunk(DirtyChunk* chunk, ChunkSlice* slice);
  // Reads a spilled chunk. Releases `*slot`, a permit of `slots`, while the disk is slow, and
  // returns with one.
  Task<Result<ChunkSlice>> restore_chunk(SpilledChunk* chunk, Semaphore* slots,
                                         Semaphore::Permit* slot);
  Task<> release_slot_after_delay(Semaphore::Permit* slot);
  // Sends a recipe if stored chunks have enough pieces of `slice`, and another one if some of those
  // chunks were collected. Returns the recipe that made the chunk durable.
  Task<std::optional<proto::ChunkRecipe>> transfer_recipe(const Upload* upload,
                                                          const ChunkSlice* slice);
  // Returns false if the payload of `slice` does not decode to the bytes of its digest.
  Task<bool> transfer_chunk(const Upload* upload, ChunkSlice slice);
  void adapt_concurrency(Duration upload_duration);
  void release_memory(DirtyChunk& chunk);

  EventLoop& loop_;
  ChunkIo& chunk_io_;
  Cache& cache_;
  PieceCache& pieces_;
  DirtyMemory& memory_;
  ChunkCompressor compressor_;
  Counter& uploaded_byte_count_;
  Counter& spilled_byte_count_;
  // Separate, so that the fsync of a small file does not queue behind an image.
  Semaphore large_chunk_slots_;
  Semaphore small_chunk_slots_;
  uint64_t large_chunk_slot_count_;
  Condition progress_;
  Condition slow_restores_ended_;
  uint64_t memory_bytes_ = 0;
  uint32_t transfer_count_ = 0;
  uint32_t restore_count_ = 0;
  // The reads of spilled chunks that have released their slot, and not yet acquired another one.
  uint32_t slow_restore_count_ = 0;
  uint32_t refused_chunk_count_ = 0;
  TimePoint last_progress_time_;
  std::optional<TimePoint> isolation_start_time_;
  // Owned by all overlapping compaction fetches. The start of the first one.
  std::weak_ptr<TimePoint> fetch_start_time_;
  std::optional<TimePoint> fetch_isolation_start_time_;
  TaskScope tasks_;
  TaskScope monitor_;
};

}  // namespace capfs
