#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "base/disk.h"
#include "base/event_loop.h"
#include "base/metrics.h"
#include "client/cache/cache.h"
#include "client/client_options.h"
#include "client/kernel_cache.h"
#include "client/peer/peer_network.h"
#include "client/write/untracked_writes.h"
#include "protocol/range_set.h"
#include "protocol/session.pb.h"
#include "rpc/transport.h"

namespace capfs {

namespace proto {
class QuotaReport;
class Subscriber;
}  // namespace proto

// Never 0 and never reused.
using FileHandle = uint64_t;

struct AttributesResult {
  proto::Attributes attributes;  // Size, times and allocated_bytes include buffered writes.
  // How long a KernelCache may retain them, unless it is invalidated first.
  Duration cache_timeout{0};
};

struct EntryResult {
  // nullopt if the name is absent. A lookup does not wait for another client's writes, so only
  // inode_id and the type are certain unless `has_current_attributes`.
  std::optional<proto::Attributes> attributes;
  bool has_current_attributes = false;
  // A KernelCache may retain the entry until `name_id` loses kName or, if the name is absent, until
  // the directory loses kList.
  bool is_cacheable = false;
  // The inode or, if that is on another shard than the directory, the entry's name ID.
  InodeId name_id = 0;
};

// The caller of Client::open(). The functions are optional, and are called only if it has to wait.
struct Opener {
  std::function<std::string()> get_program_name;
  std::function<bool()> is_cancelled;
  // The handle belongs to a running program. Writes of other clients fail with kProgramRunning.
  bool is_execution = false;
};

struct OpenResult {
  FileHandle handle = 0;
  proto::Attributes attributes;  // Current at some moment of the call.
  bool is_staged = false;        // The call has waited for a flush, and fetched during it.
};

// See proto::FileLock.
struct LockOwner {
  uint64_t id = 0;
  bool is_flock = false;
};

// A handle of an earlier client of the same mount.
struct RestoredHandle {
  FileHandle handle = 0;
  InodeId inode_id = 0;
  bool is_writable = false;
  bool is_program = false;
  bool has_lost_writes = false;
  bool has_lost_lock = false;
  std::optional<proto::LinkHint> link_hint;  // From Client::find_link_hint().
  std::optional<uint64_t> data_version{};    // From Client::get_pinned_version().
  // From Client::list_lock_owners(). Their locks are lost if the earlier session has ended.
  std::vector<LockOwner> lock_owners;
};

struct ReadRequest {
  FileHandle handle = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
  // For pages that a writable mapping may change without a request.
  bool needs_exclusive_access = false;
  // No KernelCache retains the result. In the mixed state it is then valid at some moment of the
  // call, and not necessarily when the caller resumes.
  bool is_uncached = false;
};

struct ReadResult {
  std::vector<Buffer> parts;  // Shorter than the request only at the end of file.
  uint64_t file_size = 0;
};

struct WriteRequest {
  FileHandle handle = 0;
  uint64_t offset = 0;
  // Retained until it is uploaded, and accounted by its size: it must not be a small slice of a
  // large allocation.
  Buffer data;
  bool is_append = false;  // Writes at the end of file and ignores `offset`.
  // Accepted during a revoke or a lapsed lease. Never extends the file, and never waits for a
  // capability: it fails with kLostWrite if the session has lost kBuffer.
  bool is_page_writeback = false;
  // Optional, for a page write-back. Runs after the last wait. If it returns false, the write
  // succeeds without any effect.
  std::function<bool()> is_current = nullptr;
  // Takes the capability even in the mixed state.
  bool needs_exclusive_access = false;
  // The write fails with kBusy unless the file has this size. Implies `needs_exclusive_access`.
  std::optional<uint64_t> required_file_size = std::nullopt;
  // The caller reports the error of a following sync() as that of the write. At the end of the
  // file, `data` is then uploaded before it is buffered, so that kNoSpace has no effect.
  bool is_synchronous = false;
  // Clears the set-ID bits that the file has after such an upload, before `data` takes effect.
  bool should_clear_set_id_bits = false;
  // An earlier part of the same system call has taken effect, so no quota refuses this one.
  bool continues_call = false;
};

struct WriteResult {
  uint64_t offset = 0;
  uint64_t file_size = 0;
};

// As fallocate(). No space is reserved, so a request with neither flag only extends the file.
struct AllocateRequest {
  FileHandle handle = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
  bool should_punch_hole = false;
  bool should_keep_size = false;
};

// As copy_file_range().
struct CopyRequest {
  FileHandle source_handle = 0;
  uint64_t source_offset = 0;
  FileHandle handle = 0;
  uint64_t offset = 0;
  uint64_t size = 0;
};

enum class SeekTarget : uint8_t { kData, kHole };

struct LockRequest {
  FileHandle handle = 0;
  proto::FileLock lock;
  bool should_wait = false;
  // Polled during a wait. Once it returns true, the request is granted or fails with kInterrupted.
  std::function<bool()> is_interrupted;
};

struct RecoveryRequest {
  InodeId inode_id = 0;
  // Turns no lost range into zeros that no sync is known to have saved. Ends the file at the first
  // one if nothing synced follows, and otherwise leaves the file incomplete.
  bool requires_synced_size = false;
};

struct RecoveryResult {
  RangeSet lost_ranges;  // Empty if the file was complete.
  uint64_t saved_size = 0;
  bool is_removed = false;  // Only the marker of lost creates is removed.
  bool is_refused = false;  // See RecoveryRequest::requires_synced_size.
};

struct DirectoryPage {
  std::vector<proto::DirectoryEntry> entries;  // In byte order, without "." and "..".
  bool is_last_page = false;
};

// One client of the file system: sessions, capabilities, caches and write-back, without any FUSE
// type. Owned by one event loop. It does not check Unix permissions.
//
// An operation waits, without a timeout, for leases, capabilities and servers. Its result is valid
// at the moment when it resumes its caller: any KernelCache invalidation that the result is subject
// to starts later. A caller must not destroy a running operation, except together with the client.
// An operation on a removed inode that is not open may fail with kStaleInode.
class Client {
 public:
  // Blocks while it loads the cache index. `disk` is the cache directory.
  Client(EventLoop& loop, Transport& transport, Disk& disk, Metrics& metrics,
         KernelCache& kernel_cache, ClusterConfig config, ClientOptions options,
         const PeerNetwork& peer_network = {});
  ~Client();

  // Commits all buffered writes, invalidates the KernelCache, closes the sessions and flushes the
  // disk cache. Fails if a write was lost. Later operations fail.
  Task<Result<void>> shut_down();
  // Ends the sessions as an eviction would, so that every write intent becomes an incomplete range.
  // For a KernelCache that has lost dirty pages; it may call this during an invalidation.
  void abandon_sessions(std::string_view reason);

  Task<Result<EntryResult>> look_up(InodeId parent_id, std::string name);
  // Also returns the target of a symbolic link. Never forces another client to flush.
  // The times of a directory that other clients are changing cost a round trip. Without
  // `needs_directory_times` they may be old, and the result then has no cache timeout.
  Task<Result<AttributesResult>> get_attributes(InodeId inode_id,
                                                bool needs_directory_times = true);
  // Counts as a use for `capfs expire`, as open(), read() and close() do.
  void record_use(InodeId inode_id);
  Task<Result<AttributesResult>> set_attributes(proto::SetAttributesOperation operation);
  // Returns the entries after `after_name`, which is empty for the first page.
  Task<Result<DirectoryPage>> read_directory(InodeId inode_id, std::string after_name);
  // In a burst, the create of a regular file may return before it is logged; see CreateBatcher.
  Task<Result<EntryResult>> create(proto::CreateOperation operation);
  // Call if no writable open follows the creation of `inode_id`. Readers of a write-once file would
  // otherwise wait for the write-back delay.
  void finish_creation(InodeId inode_id);
  // If the next create of `name` in `parent_id` makes a directory, it does so on `shard_id`.
  void set_placement_hint(InodeId parent_id, std::string name, ShardId shard_id);
  Task<Result<EntryResult>> link(proto::LinkOperation operation);
  Task<Result<void>> remove(proto::RemoveOperation operation);
  // First commits the source's buffered writes or, for a directory, this client's writes below it.
  Task<Result<void>> rename(proto::RenameOperation operation);
  // As read_directory(), for the trash entries. See TrashManager for the permissions of both.
  Task<Result<DirectoryPage>> read_trash(InodeId directory_id, std::string after_name);
  Task<Result<void>> change_trash(proto::TrashOperation operation);
  // Asks the shard, because a scan raises a trash retention without a revoke.
  Task<Result<proto::DirectoryPolicy>> read_policy(InodeId directory_id);
  // Call after the rename of a directory. Resumes after KernelCache::follow_move() of its holders.
  Task<> announce_move(InodeId directory_id, std::string name);
  // Call from KernelCache::observe_name_revoke(), to be such a holder again right after the change.
  void request_move_announcement(InodeId directory_id);

  // Opens a regular file. Waits for another client's buffered writes to be committed.
  Task<Result<OpenResult>> open(InodeId inode_id, bool is_writable, Opener opener = {});
  // Makes open() return only handles above `last_handle`. Call it before the first open.
  void skip_handles(FileHandle last_handle);
  // Adds a skipped handle, whose pin the client takes from the earlier client's session. Call it
  // before the loop starts.
  Result<void> restore_handle(const RestoredHandle& restored);
  // Resumes when the restored handles of that inode's shard have their pins and locks, or have lost
  // them, and the earlier client's session is closed.
  Task<> wait_for_inheritance(InodeId inode_id);
  // Commits the writes so far. Unlike sync_all(), it leaves a loss unreported.
  Task<Result<void>> flush_written_files();
  // Commits all writes and creates, and resumes when the shards have taken back the write bits.
  Task<Result<void>> release_write_bits();
  // Fails unless a successor would lose nothing if this process ended at this moment.
  Result<void> check_inheritable() const;
  Task<Result<ReadResult>> read(ReadRequest request);
  // Writes all of the data or none. After kSessionFenced, it is unknown which.
  Task<Result<WriteResult>> write(WriteRequest request);
  // `handle` is the one that the caller truncates through, or 0.
  Task<Result<AttributesResult>> truncate(InodeId inode_id, uint64_t size, FileHandle handle = 0);
  // Committed when it returns. Returns the size of the file.
  Task<Result<uint64_t>> allocate(AllocateRequest request);
  // Copies a nonempty prefix of the range on the servers, commits it, and returns its length. Fails
  // with kNotSupported, without an effect, if the caller must read and write the bytes instead.
  Task<Result<uint64_t>> copy_range(CopyRequest request);
  // As lseek(), in blocks of 4 KiB, with nullopt for ENXIO. Buffered writes and the pages of
  // writable mappings are data. An incomplete file has no holes.
  Task<Result<std::optional<uint64_t>>> seek(FileHandle handle, uint64_t offset, SeekTarget target);
  // Returns the size of a file if operations can use `bits` at this moment.
  std::optional<uint64_t> get_cached_size(InodeId inode_id, CapabilityBits bits) const;
  // Waits for kSharedBits or kExclusiveBits. The result delays revokes of the file, each for at
  // most a second. Destroy it before the client.
  Task<Result<std::shared_ptr<void>>> hold_capability(InodeId inode_id, CapabilityBits bits);
  // Fails with kNoSpace if a read with `needs_exclusive_access` would, without waiting for the
  // bits.
  Result<void> check_mapped_write_memory(InodeId inode_id) const;
  // True if the file was in the mixed state at the last report.
  bool is_mixed(InodeId inode_id) const;
  // True if a subtree's shard may report the file as removed until one of its names is looked up.
  bool has_dropped_link_hints(InodeId inode_id) const;
  // Returns the latest name by which a subtree's shard can verify the file, or null.
  const proto::LinkHint* find_link_hint(InodeId inode_id) const;
  // By the last known attributes, which are current if get_cached_size() returns a value.
  bool is_incomplete(InodeId inode_id) const;
  // True if the end of the session could lose a write that the client has accepted.
  bool has_unsaved_writes(InodeId inode_id) const;
  // Returns once all earlier writes to the file are committed.
  Task<Result<void>> sync(FileHandle handle);
  // Makes the creator of an unsealed write-once file commit its buffered writes, without the seal
  // that an open would cause. Returns false, without an effect, for any other file and for one of
  // this session. Fails with kBusy while the creator has untracked writes.
  Task<Result<bool>> flush_unsealed_file(InodeId inode_id);
  // Declares that applications write to `copy`, which the caller copies through the writable
  // `handle`. Until end_untracked_writes(), the attributes are those of `copy`, a truncation
  // without a handle fails with kBusy, and the end of the session makes the whole file incomplete.
  // Fails with kNotSupported unless the file is write-once, complete, and has no data.
  Task<Result<void>> begin_untracked_writes(FileHandle handle,
                                            std::shared_ptr<const UntrackedWrites> copy);
  // Call once the copy can no longer change, and either was passed to write() or `is_lost`.
  Task<Result<void>> end_untracked_writes(FileHandle handle, bool is_lost);
  // Returns once all earlier creates in the directory are logged. Fails if it is incomplete.
  Task<Result<void>> sync_directory(InodeId inode_id);
  // Commits every buffered write and batched create, without a call of the KernelCache. Fails with
  // kNoSpace, or with kLostWrite if any was lost since the previous report or is not yet recovered.
  // `may_discard_result` is awaited only for such a loss; if it returns true, the loss stays
  // unreported.
  Task<Result<void>> sync_all(std::function<Task<bool>()> may_discard_result = nullptr);
  // Call before a write fails because of a restart. If this client creates the write-once file, it
  // becomes incomplete, because the close of the failed job must not finish it.
  Task<> record_failed_write(InodeId inode_id);
  // For a mount that the kernel has destroyed, possibly without sending each RELEASE.
  void close_all_handles();
  // The files whose pages a writable mapping may have changed.
  std::vector<InodeId> list_mapped_inodes() const;
  // Call when the KernelCache has no page of the file. The next commit drops the pages' intent.
  void release_mapped_ranges(InodeId inode_id);
  // A page write-back that waits for no memory. Without kBuffer, the file's handles report the
  // loss.
  void buffer_pages(InodeId inode_id, uint64_t offset, const Buffer& data);
  // Call when the KernelCache has discarded dirty pages of the file, also during an invalidation.
  // All its mapped ranges fail from now on, and become incomplete with the next commit.
  void record_lost_pages(InodeId inode_id);
  // Fails with kLostWrite, for good, once writes were lost while this writable handle was open.
  Result<void> check_handle(FileHandle handle) const;
  // From now on, reads, writes and check_version() through `handle` fail with kIoError, for good,
  // once another client has changed the file's data since the open. In the mixed state, a write
  // through another handle of this client can count as such a change.
  void pin_version(FileHandle handle);
  // Returns the data version that `handle` has seen, or nullopt if check_version() fails.
  std::optional<uint64_t> get_pinned_version(FileHandle handle) const;
  // `observer` runs when the client learns a new data version of an open file, before any operation
  // can use it. `is_external` is true for a change that fails the pinned handles. It must not
  // block.
  void set_version_observer(std::function<void(InodeId, bool is_external)> observer);
  // By the last known attributes.
  Result<void> check_version(FileHandle handle) const;
  // Fails with kLostLock, for good, once a lock of `handle` has ended with its session.
  Result<void> check_locks(FileHandle handle) const;
  // After the last writable handle, starts the write-back and does not wait for it. Operations
  // that are still running on the handle complete normally.
  void close(FileHandle handle);
  // Commits the earlier writes, then makes `ranges` incomplete. For the copy of an incomplete file:
  // no handle or sync of this client reports a loss.
  Task<Result<void>> add_incomplete_ranges(FileHandle handle, RangeSet ranges);
  // Accepts the last committed version of an incomplete file, or removes its name. Always removes
  // the marker of a directory's lost creates. Fails with kBusy if the file changes before a
  // removal.
  Task<Result<RecoveryResult>> recover(RecoveryRequest request);

  // An owner's locks end when every handle through which it has locked is closed. If they end with
  // the session, those handles fail with kLostLock for good, except for unlocking.
  Task<Result<void>> set_lock(LockRequest request);
  // Returns a lock that conflicts with `lock`.
  Task<Result<std::optional<proto::FileLock>>> test_lock(FileHandle handle, proto::FileLock lock);
  // True if an owner on this client has a lock on the file, or a cancelled request for one.
  bool has_locks(InodeId inode_id) const;
  // The owners that have locked through `handle`, and may still have a lock.
  std::vector<LockOwner> list_lock_owners(FileHandle handle) const;

  // Fetches the files at or below the inode while other clients write them, until the result is
  // destroyed. Leaves out those that `subscriber`, unless it is null, may not read.
  Result<std::shared_ptr<void>> subscribe(InodeId inode_id, bool is_directory,
                                          const proto::Subscriber* subscriber = nullptr);

  Task<Result<DiskSpace>> get_space();
  // Returns the quotas that apply to the inode, the outermost first. Fails instead of waiting for a
  // leader if the call `is_optional`.
  Task<Result<proto::QuotaReport>> get_quotas(InodeId inode_id, bool is_optional = false);
  Cache& get_cache();
  // The bits that operations may rely on at this moment, by ascending inode.
  std::vector<std::pair<InodeId, CapabilityBits>> list_usable_bits() const;
  // The extents that kStage permits this client to fetch.
  std::vector<proto::Extent> list_staged_extents(InodeId inode_id) const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace capfs
