#pragma once

#include <deque>
#include <map>
#include <set>

#include "client/capability_releaser.h"
#include "client/client.h"
#include "client/mixed_access.h"
#include "client/open_file.h"
#include "client/write/flusher.h"

namespace capfs {

// Buffers writes, and decides when they are uploaded and committed.
class FileWriter {
 public:
  FileWriter(EventLoop& loop, Flusher& flusher, const ChunkUploader& uploader,
             CapabilityReleaser& releaser, MixedAccess& mixed, DirtyMemory& memory,
             const ClientOptions& options)
      : loop_(loop),
        flusher_(flusher),
        uploader_(uploader),
        releaser_(releaser),
        mixed_(mixed),
        memory_(memory),
        options_(options) {}

  Task<Result<WriteResult>> write(std::shared_ptr<OpenFile> file, WriteRequest request);
  // `file` is null unless the caller truncates through a handle.
  Task<Result<void>> truncate(InodePointer inode, uint64_t size, std::shared_ptr<OpenFile> file);
  Task<Result<void>> allocate(std::shared_ptr<OpenFile> file, AllocateRequest request);
  // Waits for the exclusive bits, and for an intent that covers stores to the pages [begin, end).
  Task<Result<void>> prepare_mapped_writes(InodePointer inode, uint64_t begin, uint64_t end,
                                           OperationProtection* protection);
  // Fails with kNoSpace if such stores have exceeded the dirty memory on full data servers.
  Result<void> check_mapped_write_memory(InodeId inode_id) const;

  // Call when the inode gains kWrite. Commits its writes after the write-back delay, or at once if
  // `is_urgent`, and gives up the write bits once it is clean and has no writable handle.
  void schedule_write_back(const InodePointer& inode, bool is_urgent);
  void handle_last_writer_close(const InodePointer& inode);
  // Together, these two include every file with a write intent.
  std::vector<InodePointer> list_mapped_files() const;
  void release_mapped_ranges(const InodePointer& inode);
  std::vector<InodePointer> list_written_files() const;
  // The latest cached files that had no extent when their writes ended. Some may appear twice.
  std::vector<InodePointer> list_recent_empty_files() const;
  // See Client::buffer_pages().
  Result<void> buffer_pages(const InodePointer& inode, uint64_t offset, const Buffer& data);
  // See Client::record_lost_pages().
  void record_lost_pages(const InodePointer& inode);
  // Later writes fail, except page write-back.
  void stop_accepting_writes() { is_accepting_writes_ = false; }
  Result<void> check_accepting_writes() const;
  // The same, and remembers a refusal for the file.
  Result<void> admit_change(CachedInode& inode) const;

 private:
  void record_if_empty(const InodePointer& inode);
  // What has been done for a write to a mixed file before its effect.
  struct Preparation {
    struct Part {
      Buffer data;  // Within one segment.
      std::shared_ptr<DirtyChunk> chunk;
    };

    bool is_current(const CachedInode& inode, uint64_t write_offset) const;

    std::vector<Part> parts;
    uint64_t offset = 0;
    uint64_t session_generation = 0;
    std::optional<uint64_t> data_version;  // Set if every part could be committed at this version.
    int attempt_count = 0;
    std::optional<TimePoint> read_deadline;
  };

  // One attempt. Fails with kNoSpace, or with kIoError if a segment stays unreadable.
  Task<Result<void>> prepare_write(InodePointer inode, uint64_t offset, Buffer data,
                                   Preparation* preparation);
  Task<Result<WriteResult>> write_back_page(std::shared_ptr<OpenFile> file, WriteRequest request);
  // True if page write-back, which cannot wait for full data servers, has exceeded the limit.
  bool is_memory_exhausted() const;
  Task<> stop_mapped_writes(InodePointer inode);
  // Starts commits if too much of the dirty memory waits for one.
  void relieve_memory_pressure(uint64_t byte_count);
  // `chunk` is null, or is the uploaded `data`, which then must be within one segment.
  void buffer_write(const InodePointer& inode, uint64_t offset, const Buffer& data,
                    std::shared_ptr<DirtyChunk> chunk = nullptr);
  // Commits a closed file that this client has created, and releases kWriteBits in that commit.
  Task<> finish_new_file(InodePointer inode);
  Task<> run_write_back(InodePointer inode);

  EventLoop& loop_;
  Flusher& flusher_;
  const ChunkUploader& uploader_;
  CapabilityReleaser& releaser_;
  MixedAccess& mixed_;
  DirtyMemory& memory_;
  const ClientOptions& options_;
  // The files that have a running write-back task.
  std::map<InodeId, InodePointer> written_files_;
  // The files that are open for writing and have had mapped ranges.
  std::map<InodeId, InodePointer> mapped_files_;
  std::set<InodeId> overflowed_inode_ids_;    // Those with a running stop_mapped_writes().
  std::multiset<InodeId> punched_inode_ids_;  // Those with a running Flusher::punch_hole().
  TimePoint next_relief_time_;
  bool is_accepting_writes_ = true;
  std::deque<std::weak_ptr<CachedInode>> recent_empty_files_;
  TaskScope tasks_;
};

}  // namespace capfs
