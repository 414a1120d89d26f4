#pragma once

#include <map>
#include <memory>
#include <set>

#include "client/read/file_reader.h"
#include "client/read/stage_policy.h"
#include "client/subscriptions/subscription_table.h"

namespace capfs {

// Fetches a file into the cache under kStage, while its open() waits for the writer's flush. After
// the grant it continues, while the application reads the start of the file from the cache. See
// docs/protocol/staging.md.
class FileStager {
 public:
  // `stripes` may be null.
  FileStager(EventLoop& loop, RpcEndpoint& endpoint, InodeTable& inodes,
             SubscriptionTable& subscriptions, MetadataFetcher& metadata, FileReader& reader,
             Cache& cache, StripeTable* stripes, Metrics& metrics, const ClientOptions& options);

  // Does acquire_bits(kSharedBits) for a read-only open. The handle must keep the result.
  Task<Result<std::shared_ptr<WaitingOpen>>> acquire_for_open(InodePointer inode, Opener opener,
                                                              OperationProtection* protection);
  void record_read(CachedInode& inode, uint64_t offset, uint32_t size);
  void handle_lease_lapse(ShardId shard_id);

 private:
  struct UnreadSegment {
    Semaphore::Permit cache_space;
    std::vector<std::shared_ptr<void>> unread_marks;
    // Set once the segment has been fetched.
    std::optional<proto::Extent> first_extent;
  };

  struct Stage {
    FillToken token;
    Condition changed;
    // Granted, and not yet requested.
    std::set<uint64_t> pending_offsets{};
    // After the read grant: where to look for the next segment that has not been requested.
    uint64_t map_offset = 0;
    uint64_t bytes_after_grant = 0;
    // How far the application has read from the start of the file, and how much.
    uint64_t read_offset = 0;
    uint64_t sequential_bytes = 0;
    TimePoint last_use_time{};
    std::map<uint64_t, UnreadSegment> unread_segments{};
  };

  void handle_grant(const proto::StageGrant& grant);
  Task<> run_stage(std::shared_ptr<Stage> stage);
  // For an open that will read a part of the file. Fetches a few segments, or waits for some.
  Task<> fetch_stripe_segments(std::shared_ptr<Stage> stage);
  bool can_fetch(const Stage& stage) const;
  static std::optional<uint64_t> take_next_offset(Stage& stage);
  Task<std::vector<proto::Extent>> find_missing_extents(FillToken token, uint64_t offset);
  Task<> fetch_segment(std::shared_ptr<Stage> stage, uint64_t offset,
                       std::vector<proto::Extent> extents, Semaphore::Permit permit);

  EventLoop& loop_;
  InodeTable& inodes_;
  SubscriptionTable& subscriptions_;
  MetadataFetcher& metadata_;
  FileReader& reader_;
  Cache& cache_;
  StripeTable* stripes_;
  Counter& staged_file_count_;
  Counter& staged_byte_count_;
  StagePolicy policy_;
  Semaphore window_bytes_;
  Semaphore small_file_window_bytes_;
  const uint64_t max_unread_bytes_;
  Semaphore unread_bytes_;
  std::map<InodeId, std::shared_ptr<Stage>> stages_;
  TaskScope tasks_;
};

}  // namespace capfs
