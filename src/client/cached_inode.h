#pragma once

#include <sys/stat.h>

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "client/directory_filter.h"
#include "client/period_counter.h"
#include "client/read/stage_state.h"
#include "client/session.h"
#include "client/write/dirty_data.h"
#include "client/write/untracked_writes.h"
#include "protocol/capabilities.h"
#include "protocol/extent_map.h"

namespace capfs {

// Whether a file's data or a directory's entries were requested, and for whom.
enum class PrefetchUse : uint8_t { kNone, kPrefetched, kFetchedAtLookup, kUsed };

// What the client knows about a directory's entries.
struct DirectoryState {
  // The inode of each entry or, if that is on another shard, the entry's name ID. An entry is valid
  // while that ID has kName.
  std::map<std::string, InodeId> present_names;
  // Valid under kList: names known to be absent, the listing from the first name on, and the
  // filter.
  std::set<std::string> absent_names;
  std::map<std::string, proto::DirectoryEntry> listing;
  bool is_listing_complete = false;
  std::unique_ptr<DirectoryFilter> filter;  // Null before the first failed lookup.
  // Names that an unanswered request of this client may have changed. No revoke tells of a later
  // change to them, so they are not served from the cache.
  std::multiset<std::string> changing_names;
  // Until then the shard is unlikely to grant kList, so the times come from unlogged queries.
  TimePoint contention_deadline;
  bool is_list_bit_requested = false;
  bool has_running_attributes_query = false;
  // The result of the next such query, for the callers that arrived during the running one.
  std::shared_ptr<std::optional<Result<proto::Attributes>>> next_queried_attributes;

  std::multiset<std::string> running_lookup_names;

  // This client has made the directory and has had kList ever since.
  bool is_private = false;
  // A batch of creates ends unless the next one comes before this.
  TimePoint batch_deadline;
  uint64_t batched_create_count = 0;
  uint64_t answered_create_count = 0;

  // Hints for the SiblingPrefetcher.
  TimePoint locality_deadline;
  InodeId last_opened_id = 0;

  // For the TreePrefetcher.
  PrefetchUse use = PrefetchUse::kNone;
  bool are_entries_requested = false;  // Lookups and listings wait for that reply.
  uint32_t used_subdirectory_count = 0;

  // For the SubdirectoryPrefetcher, of a parent.
  PeriodCounter cold_subdirectory_lookups;
  std::optional<TimePoint> listing_deadline;  // Set while it reads the listing.
  bool has_prefetched_subdirectories = false;
  // The same, of a subdirectory.
  PeriodCounter listed_lookups;
};

// The committed extent map, valid under kCache, and the reads in progress.
struct ReadState {
  // Collects the local writes that complete while a read waits.
  struct ActiveRead {
    uint64_t begin = 0;
    uint64_t end = 0;
    ByteMap later_writes;
  };

  ExtentMap extents;
  std::set<uint64_t> loaded_pages;
  std::set<uint64_t> loading_pages;
  uint64_t extent_bytes = 0;  // An estimate of the memory of `extents`.
  std::vector<std::weak_ptr<ActiveRead>> active_reads;
  PrefetchUse data_use = PrefetchUse::kNone;
  // The bytes fetched in ascending order since the last fetch at offset 0, and where they end.
  uint64_t scanned_bytes = 0;
  uint64_t scan_offset = 0;
  uint64_t scattered_bytes = 0;  // Fetched outside a scan, and outside a swarm of the StripeTable.
};

// Buffered writes and the write intent, valid under kWrite.
struct WriteState {
  // True if the end of the session would make a range of the file incomplete.
  bool has_intent() const { return !sent_intent.empty() || !dirty_data.empty(); }
  // A create logs this intent.
  void assume_whole_file_intent() {
    sent_intent.add(0, kUnboundedEnd);
    logged_intent = sent_intent;
    is_new_file = true;
    record_change();
  }
  // Call before a change can be acknowledged, and before a loss of pages is recorded.
  void record_change() {
    has_unsynced_change = true;
    synced_mark.reset();
  }
  // An upper bound. Programs take a file without allocated blocks for one hole.
  uint64_t count_uncommitted_bytes() const {
    return dirty_data.get_byte_count() + mapped_ranges.get_byte_count();
  }
  void add_unsent_modification_time(proto::CommitOperation& commit) {
    if (modification_time && !std::exchange(is_modification_time_sent, true)) {
      *commit.mutable_modification_time() = *modification_time;
    }
  }
  // Call when the request that carried or superseded `modification_time` has been answered.
  void forget_sent_modification_time() {
    if (is_modification_time_sent) modification_time.reset();
  }
  // True if the caller of an unanswered truncation or hole may have returned. New operations must
  // wait for the answer, which would otherwise erase their writes or outdate their results.
  bool has_detached_change() const {
    return reported_truncation_size ||
           (change_cancellation != nullptr && change_cancellation->is_requested());
  }

  DirtyData dirty_data;
  // The time of the last write, until the authority has it or a later one.
  std::optional<proto::FileTime> modification_time;
  bool is_modification_time_sent = false;
  bool has_unanswered_truncation = false;
  // The size of that truncation, once it was reported as successful; see Flusher::truncate().
  std::optional<uint64_t> reported_truncation_size;
  // Of the task that waits for the answer to a truncation or hole.
  const Cancellation* change_cancellation = nullptr;
  // No write or truncation can follow before kWrite is given up, so readers may stage the file.
  bool is_content_final = false;
  // The release in progress takes only kWriteBits, and no page write-back can follow. So the commit
  // that empties the intent carries that release, and then sets `is_release_sent`.
  bool may_commit_release = false;
  bool is_release_sent = false;
  // This client has created the file, and has had kWrite ever since.
  bool is_new_file = false;
  // The fields of a buffered change of attributes, until the commit with them is answered.
  std::unique_ptr<proto::CommitOperation> attribute_change;
  bool is_attribute_change_sent = false;
  // The intent in the last commit sent, and the part that the log holds whichever of the
  // unanswered commits have been applied. Only the latter may cover a write.
  RangeSet sent_intent;
  RangeSet logged_intent;
  // Pages that a writable mapping may change without a request. They stay in the intent.
  RangeSet mapped_ranges;
  // From the first compaction that could not read its segment until the next complete flush. After
  // this time, a flush fails instead of repeating it.
  std::optional<TimePoint> compaction_deadline;
  // Set by page write-back, and cleared when a renewal reports it as progress of a revoke.
  bool has_recent_writeback = false;
  // From record_change() until a sync has committed every change.
  bool has_unsynced_change = false;
  // The result of KernelCache::mark_synced().
  std::shared_ptr<void> synced_mark;
};

// What the creator of a write-once file has told the shard about its writable handles.
struct WriteOnceCreatorState {
  std::optional<uint64_t> creator_generation;  // Of the session, if this client is the creator.
  uint32_t opening_writer_count = 0;
  uint32_t unanswered_close_count = 0;
  bool has_refused_change = false;  // By the shutdown. The close then does not finish the file.
  bool is_close_sent = false;       // Since the last reopening.
  std::shared_ptr<const UntrackedWrites> untracked_writes;  // Null unless there can be some.
};

// The client's state for one inode or name ID. The InodeTable creates it, and releases it only
// while nobody else holds a pointer to it.
struct CachedInode {
  CachedInode(EventLoop& loop, InodeId inode_id, Session& shard_session)
      : id(inode_id),
        session(shard_session),
        changed(loop),
        release_lock(loop, 1),
        flush_lock(loop, 1),
        write_back_requested(loop) {}

  // True if an operation may rely on `bits` at this moment.
  bool can_use(CapabilityBits bits) const { return is_serving(bits) && session.has_lease(); }
  // The same, except that it stays true until the session has handled the lapse of its lease.
  bool is_serving(CapabilityBits bits) const {
    return has_bits(held_bits & ~suspended_bits, bits) && session.is_serving();
  }
  // The kernel writes no dirty page back during a truncation, so an invalidation may wait for one.
  bool can_truncate() const {
    return can_use(kExclusiveBits) || ((is_invalidating_kernel || is_waiting_for_space) &&
                                       has_bits(held_bits, kExclusiveBits) && session.has_lease());
  }
  bool is_directory() const { return S_ISDIR(attributes.mode()); }
  // Makes every FillToken stale if `lost_bits` includes one that issues tokens.
  void invalidate_fills(CapabilityBits lost_bits) {
    if ((lost_bits & (is_directory() ? kList : kSharedBits)) == 0) return;
    ++fill_generation;
    held_bits &= ~kStage;
    stage.clear_content();
  }
  bool can_stage() const { return session.has_lease() && stage.has_waiting_open(); }
  // Makes the tokens of kStage stale, unless the shared bits were granted for the staged content.
  void drop_stage_bit();
  // True while the FileStager fetches the file or a stripe, before and after the read grant.
  bool is_staging() const { return stage.attributes != nullptr; }
  // The size and modification time of the content that is being fetched. They are the same under
  // kStage as after the flush.
  const proto::Attributes& get_content_attributes() const {
    return has_bits(held_bits, kStage) ? *stage.attributes : attributes;
  }
  // The size and the attributes, with buffered writes.
  uint64_t get_size() const {
    return std::max(writes.reported_truncation_size.value_or(attributes.size()),
                    writes.dirty_data.get_end_offset());
  }
  proto::Attributes get_attributes() const;
  // The size that callers see; see expose_lost_tail().
  uint64_t get_reported_size() const;
  // The shard accepts them by itself once other clients may read the file.
  bool has_unsynced_holes() const {
    return attributes.has_unsynced_hole_offset() &&
           (has_bits(held_bits, kWrite) ||
            attributes.write_once_state() == proto::Attributes::OPEN);
  }
  // Fails with kLostWrite if writes were lost since `loss_count` had the value `earlier_count`.
  Result<void> check_loss_count(uint64_t earlier_count) const;

  const InodeId id;
  Session& session;
  // From the last report. Current only under kCache.
  proto::Attributes attributes;
  // Never more than the authority has recorded.
  CapabilityBits held_bits = 0;
  // Bits that are being given up. Only write-back may use them.
  CapabilityBits suspended_bits = 0;
  bool is_invalidating_kernel = false;
  // Until then, a revoke that waits for protected operations counts as progressing.
  TimePoint protection_deadline = TimePoint::min();
  // The suspended bits cannot be given up until the data servers have space for the writes, or
  // can read the segment that these must be merged with.
  bool is_waiting_for_space = false;
  // Set between two attempts of a flush that has reported a lack of space to the shard. Reads that
  // need a suspended bit fail with it, as those of other clients do.
  std::optional<Error> flush_error;
  bool is_pinned = false;
  bool is_acquiring = false;
  bool is_grant_requested = false;  // For a lookup whose entry is on another shard.
  bool is_mixed = false;            // From the last report.
  bool has_open_writer = false;     // From the last report.
  // Mixed writes that are giving up the bits. The KernelCache must not wait for their calls.
  uint32_t releasing_write_count = 0;
  TimePoint buffer_grant_time;
  TimePoint quota_report_time;  // When the quotas in `attributes` were last current.
  // The ranges [first, second) of the calls that wait in widen_intent().
  std::list<std::pair<uint64_t, uint64_t>> awaited_intents;
  // Granted as the sibling of another entry, and not looked up since.
  bool is_grant_unused = false;
  // Increases to invalidate every FillToken of this inode.
  uint64_t fill_generation = 0;
  uint64_t discarded_chunk_count = 0;  // Fetches whose bytes arrived after such an increase.
  // Operations that waited for the present grant and have not finished. A revoke waits for them.
  uint32_t protected_operation_count = 0;
  // Running reads whose earlier attempts were too slow for that. A revoke waits longer for them.
  uint32_t starved_read_count = 0;
  // Notified when bits, the intent, a page load or one of the two counts above changes.
  Condition changed;
  Semaphore release_lock;
  // Held while a commit that changes the data is prepared or unanswered.
  Semaphore flush_lock;
  uint32_t unanswered_commit_count = 0;
  uint32_t running_attribute_change_count = 0;

  // A lookup has waited for the authority since the last open.
  bool has_cold_lookup = false;
  uint32_t handle_count = 0;
  uint32_t writable_handle_count = 0;
  uint32_t program_handle_count = 0;
  // It had a writable handle and has none now, so no further write is expected.
  bool is_writer_closed = false;
  // Increases whenever writes are lost. Writable handles that were open then fail for good.
  uint64_t loss_count = 0;
  // Increases whenever the data has changed while this client had no kWrite.
  uint64_t external_change_count = 0;
  bool is_write_back_urgent = false;
  // The write-back of a closed file waits for its uploads, or for the commit with its release.
  bool is_finishing_writes = false;
  Condition write_back_requested;

  // The cached entries that name this inode, as parent and name.
  std::set<std::pair<InodeId, std::string>> cached_links;
  // The entries through which it was found, the latest last. Only with sends_link_hints.
  std::vector<proto::LinkHint> link_hints;
  bool has_dropped_link_hints = false;
  DirectoryState directory;
  ReadState reads;
  StageState stage;
  WriteState writes;
  WriteOnceCreatorState write_once;

  TimePoint last_use_time;
  std::list<InodeId>::iterator recency_position;
  uint64_t accounted_bytes = 0;
};

// If the end of the file may have been lost, adds one byte to the size and reports no hole. That
// byte fails when it is read. With the committed size, sendfile(), tar and rsync would never read
// there, and would copy a short file without an error.
proto::Attributes expose_lost_tail(proto::Attributes attributes);

using InodePointer = std::shared_ptr<CachedInode>;

}  // namespace capfs
