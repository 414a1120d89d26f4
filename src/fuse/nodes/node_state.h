#pragma once

// What the daemon knows about the kernel's inode of a regular file.

#include <algorithm>
#include <functional>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "base/async.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {

struct PageInvalidation;
class SpoolFile;

struct Permissions {
  bool operator==(const Permissions&) const = default;

  uint32_t mode = 0;
  uint32_t uid = 0;
  uint32_t gid = 0;
};

// A page READ that is received and not answered. Its pages are locked and hold no data.
struct DeferredRead {
  PageRange range;
  // Answers with an errno or, for 0, with no bytes.
  std::function<void(int error_number)> reply_status;
  // Its update of i_size has failed.
  bool has_size_failure = false;
};

struct SealedVersion {
  bool operator==(const SealedVersion&) const = default;

  uint64_t data_version = 0;
  uint64_t size = 0;
};

// Maintained by the PageCache.
struct PageState {
  bool has_deferred_read(PageRange range) const {
    return std::ranges::any_of(
        deferred_reads, [range](const auto& read) { return read.second.range.overlaps(range); });
  }

  // The pages that the kernel may have.
  RangeSet ranges;
  // An upper bound of their bytes, and what they count against the page budget.
  uint64_t answered_bytes = 0;
  uint64_t accounted_bytes = 0;
  // Set while the pages are those of a sealed file. They are then in no `ranges`, count against no
  // budget, and outlast revokes and leases.
  std::optional<SealedVersion> sealed_version;
  // The two newest generations of answered pages, while the node is writable.
  RangeSet newest_ranges;
  RangeSet recent_ranges;
  // Orders the nodes by their last page reply.
  uint64_t last_reply_sequence = 0;
  // For a small file: the opens that could have used pages, since the last invalidation or lock.
  uint32_t open_count = 0;
  std::map<uint64_t, DeferredRead> deferred_reads;  // By the request's `unique`.
  std::shared_ptr<PageInvalidation> invalidation;
  uint32_t running_removal_count = 0;  // See PageCache::remove_page().
  uint32_t unpinning_wait_count = 0;   // Of PinnedPageMonitor::finish_revoke().

  // Maintained by the MappingTracker.
  bool may_have_stores = false;
  uint32_t last_reader_id = 0;
  Duration idle_check_interval{0};

  // The end of the last READ, and whether a revoke has interrupted its ascending series.
  uint64_t stream_end = 0;
  bool is_stream_contended = false;
};

// The open descriptors of applications, and how many of them have each property.
struct HandleCounts {
  int total_count = 0;
  int readable_count = 0;
  // Readable, and opened by a process that the daemon cannot inspect through /proc.
  int hidden_reader_count = 0;
  // O_RDWR, so a mapping can make pages dirty.
  int read_write_count = 0;
  int append_count = 0;
  int writable_count = 0;
  // Opened by execve().
  int program_count = 0;
};

// Maintained by the SpoolTable.
struct SpoolState {
  // While it is set, each open must use passthrough, and the kernel maintains i_size by itself.
  std::shared_ptr<const SpoolFile> file;
  int32_t backing_id = 0;
  bool is_lost = false;
  uint32_t admission_count = 0;
  // The daemon's own descriptors; see NodeOpener.
  uint32_t internal_handle_count = 0;
};

// How the kernel's i_size relates to SizeState::size.
enum class SizeRelation : uint8_t { kEqual, kAtMost, kUnknown };

// A system call whose request is answered, and which may still hold the inode lock.
struct AnsweredCall {
  bool operator==(const AnsweredCall&) const = default;

  uint32_t thread_id = 0;
  // The relation once the call has returned.
  SizeRelation final_relation = SizeRelation::kEqual;
  // SETATTR assigns i_size. The other calls only raise it.
  bool assigns_size = false;
  // The bytes that the call may still zero in cached pages.
  PageRange zeroed_bytes{0, 0};
  // apply_late_zeroing() cannot observe the call, so no mapping may store to those bytes.
  bool has_hidden_zeroing = false;
  // The file has zeros where a page has a store until the call returns.
  bool has_discarded_store = false;
  // The offset at which the next request of a large write would start. The kernel raises i_size
  // only after the last one.
  std::optional<uint64_t> write_end_offset;
  // For an append that may continue, where its bytes end in the file.
  std::optional<uint64_t> append_end_offset;
  // A WRITE at `write_end_offset` has arrived, so the call has returned or waits for that reply.
  bool is_suspended = false;
  // It changes i_size no more, unless the daemon answers another request, or the call sleeps
  // between two requests; see SizeState::may_grow_late().
  bool has_applied_size = false;
  // A copy_file_range() discards the pages from this offset on, even dirty ones, and then raises
  // i_size.
  uint64_t copy_offset = kUnboundedEnd;
};

// An answered CREATE or MKNOD. Whenever its caller next runs, it assigns `size` to i_size, even if
// a lookup of another name has created the inode first.
struct AnsweredCreation {
  uint32_t thread_id = 0;
  uint64_t size = 0;
  // Poll it for proof that the caller has done so.
  std::function<bool()> has_assigned_size;
};

// The part of a SizeState that describes the running calls. The next daemon inherits it.
struct WriteHistory {
  bool operator==(const WriteHistory&) const = default;

  // Contains each value of SizeState::replaced_sizes.
  PageRange replaced_sizes{0, 0};
  std::optional<AnsweredCall> call{};
  uint64_t final_size = 0;  // SizeState::size, if there is a `call`.
  // A thread of the daemon may still zero pages; see SizeState::truncation_count.
  bool is_lowering = false;
};

// Maintained by the SizeSynchronizer.
struct SizeState {
  // True if the holder of the inode lock may have found `value` in i_size.
  bool may_have_loaded(uint64_t value) const {
    return value == size || replaced_sizes.contains(value) ||
           inherited_sizes.overlaps({value, value + 1});
  }
  // True if the kernel may still zero some of `bytes` for the answered fallocate().
  bool may_be_zeroed(PageRange bytes) const {
    return answered_call && !answered_call->assigns_size &&
           answered_call->zeroed_bytes.overlaps(bytes);
  }
  // True if the kernel may raise i_size above `size` without a request. A write can sleep in a page
  // fault of its buffer after a reply. If that fails, it raises i_size to the end of that request.
  bool may_grow_late() const { return answered_call && answered_call->write_end_offset > size; }
  // Until the kernel raises i_size above it, a copy_file_range() may discard the pages from there.
  uint64_t get_copy_offset() const {
    return std::min(running_copy_offset,
                    answered_call ? answered_call->copy_offset : kUnboundedEnd);
  }
  // Call when no writer has the inode lock, or its holder loads i_size no more.
  void discard_replaced_sizes() {
    if (relation == SizeRelation::kEqual) clear_replaced_sizes();
  }
  // For a node of an earlier daemon, with the relation kUnknown.
  void restore_history(const WriteHistory& history);
  void clear_replaced_sizes() {
    replaced_sizes.clear();
    inherited_sizes = {0, 0};
  }

  // i_size, once the kernel has applied every reply and notification.
  uint64_t size = 0;
  SizeRelation relation = SizeRelation::kEqual;
  std::optional<AnsweredCall> answered_call;
  // That of an unanswered copy_file_range(); see AnsweredCall::copy_offset.
  uint64_t running_copy_offset = kUnboundedEnd;
  // The last size update has failed, because it would have raised i_size above get_copy_offset().
  bool is_waiting_for_copy = false;
  std::list<AnsweredCreation> answered_creations;
  uint32_t lock_request_count = 0;  // The daemon's waiting requests for the inode lock.
  // The values of i_size that the daemon has replaced since it last knew the inode lock's holder.
  // A write loads i_size under that lock, so no later holder can have them.
  std::set<uint64_t> replaced_sizes;
  // Contains those of the earlier daemons.
  PageRange inherited_sizes{0, 0};
  WriteHistory recorded_history;
  // A late entry reply with another size can create the inode again after its eviction.
  std::optional<uint64_t> first_entry_size;
  bool has_other_entry_size = false;

  // From this offset on, a cached page or one that a reader holds may have zero padding.
  uint64_t padding_offset = kUnboundedEnd;
  uint64_t padding_end = 0;  // No such page ends later.
  // The bytes that a running truncation appends, unless a revoke has interrupted it.
  PageRange new_hole{0, 0};
  uint64_t padded_reply_count = 0;
  // From this offset on, a read-ahead that has loaded i_size before a truncation may add pages. The
  // kernel fills them with zeros, and sends no READ.
  uint64_t unrequested_page_offset = kUnboundedEnd;
  // While the daemon's calls that lower the size run, the kernel may zero pages from this offset.
  uint64_t truncation_offset = kUnboundedEnd;
  uint32_t truncation_count = 0;
  // The new last page of each running truncation. Their READs wait.
  std::list<PageRange> split_pages;

  bool is_gate_closed = false;
  bool is_size_polled = false;
  // From the first closing until NodeKernel::remove_read_gate().
  bool has_gate = false;
  // copy_file_range() loads i_size before it reaches the gate. This is the lowest outdated value
  // that it may have found on a descriptor that is still open.
  uint64_t min_outdated_size = kUnboundedEnd;
  // A thread that has loaded such a value may not have reached the gate yet.
  bool needs_copy_barrier = false;
  bool is_copy_barrier_running = false;
  // A read that hide_end_of_file() has admitted may not have loaded i_size yet.
  bool needs_ring_barrier = false;
  // The daemon is raising i_size, or waits for the hidden threads that have loaded the old value.
  bool is_growing = false;
  // By thread: the least value that its next copy can load, known from its last admission.
  std::map<uint32_t, uint64_t> min_copy_sizes;
  // The revokes since the last write after which the daemon has fetched the size for an appender.
  uint32_t follow_count = 0;
  // Each is created at its first use.
  std::unique_ptr<Semaphore> size_lock;
  std::unique_ptr<Semaphore> gate_lock;
};

}  // namespace capfs::fuse
