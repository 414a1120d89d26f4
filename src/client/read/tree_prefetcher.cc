#include "client/read/tree_prefetcher.h"

#include <ranges>

namespace capfs {
namespace {

// The unit is one grant. A fifth of the directories must be used if each has 32 files.
constexpr PrefetchBudget::Parameters kBudget{
    .initial_credit = 8192, .max_credit = 16384, .hit_reward = 256, .miss_reward = 1};
constexpr size_t kRequestCost = 16;
constexpr Duration kColdUsePeriod = 1s;
// A few cold listings already indicate a recursive scan.
constexpr uint32_t kListingWeight = 8;
constexpr uint32_t kPermittedCountPerUse = 8;
constexpr uint32_t kMaxPermittedCount = 128;
constexpr uint32_t kMaxRunningCount = 8;
constexpr size_t kMaxQueuedCount = 4096;
constexpr Duration kQueueTimeout = 2s;
// Files are granted until this many directories have been used without a lookup of a file.
constexpr uint32_t kFileGrantUseCount = 16;
// A refused or slow request indicates a busy shard.
constexpr Duration kSlowRequestDuration = 250ms;
constexpr Duration kPauseDuration = 30s;

bool has_complete_listing(const CachedInode& directory) {
  return directory.directory.is_listing_complete && directory.can_use(kList);
}

}  // namespace

TreePrefetcher::TreePrefetcher(EventLoop& loop, InodeTable& inodes, SiblingPrefetcher& siblings,
                               Metrics& metrics, const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      siblings_(siblings),
      options_(options),
      prefetched_count_(add_prefetch_counter(metrics, "listing")),
      used_count_(add_prefetch_hit_counter(metrics, "listing")),
      budget_(kBudget) {}

void TreePrefetcher::handle_use(CachedInode& directory, bool is_listing) {
  const PrefetchUse previous_use = std::exchange(directory.directory.use, PrefetchUse::kUsed);
  if (previous_use == PrefetchUse::kUsed || options_.sibling_count == 0) return;
  const TimePoint now = loop_.get_time();
  if (std::exchange(queue_deadline_, now + kQueueTimeout) < now) {
    queued_ids_.clear();
    permitted_count_ = 0;
    max_running_count_ = 1;
  }
  const uint64_t file_lookup_count = siblings_.get_file_lookup_count();
  if (std::exchange(last_file_lookup_count_, file_lookup_count) != file_lookup_count) {
    remaining_file_grant_use_count_ = kFileGrantUseCount;
  } else if (remaining_file_grant_use_count_ > 0) {
    --remaining_file_grant_use_count_;
  }

  if (previous_use == PrefetchUse::kPrefetched) {
    budget_.record_hit();
    used_count_.Increment();
  } else {
    if (has_complete_listing(directory)) return;
    budget_.record_miss();
    queue_sibling_directories(directory);
    if (cold_uses_.count_event(now, kColdUsePeriod, is_listing ? kListingWeight : 1) <
        options_.min_cold_directory_count) {
      return;
    }
  }
  permitted_count_ = std::min(permitted_count_ + kPermittedCountPerUse, kMaxPermittedCount);
  start_requests();
}

void TreePrefetcher::handle_listed_entries(const std::vector<proto::DirectoryEntry>& entries) {
  if (loop_.get_time() > queue_deadline_) return;
  queue_directories(entries, /*is_urgent=*/true);
  start_requests();
}

// The path to a tree passes through one subdirectory of each ancestor, whose others are unrelated.
void TreePrefetcher::queue_sibling_directories(const CachedInode& directory) {
  const InodePointer parent = inodes_.find_inode(directory.attributes.parent_id());
  if (!parent || parent.get() == &directory || ++parent->directory.used_subdirectory_count != 2) {
    return;
  }
  queue_directories(std::views::values(parent->directory.listing), /*is_urgent=*/false);
}

template <typename Entries>
void TreePrefetcher::queue_directories(const Entries& entries, bool is_urgent) {
  std::vector<InodeId> inode_ids;
  for (const proto::DirectoryEntry& entry : entries) {
    if (S_ISDIR(entry.type())) inode_ids.push_back(entry.inode_id());
  }
  queued_ids_.insert(is_urgent ? queued_ids_.begin() : queued_ids_.end(), inode_ids.begin(),
                     inode_ids.end());
  queued_ids_.resize(std::min(queued_ids_.size(), kMaxQueuedCount));
}

void TreePrefetcher::start_requests() {
  while (!queued_ids_.empty() && permitted_count_ > 0 && running_count_ < max_running_count_ &&
         budget_.can_prefetch(/*has_locality=*/true) && loop_.get_time() >= pause_end_time_) {
    const InodePointer directory = inodes_.get_inode(queued_ids_.front()).value_or(nullptr);
    queued_ids_.pop_front();
    if (!directory || directory->directory.use != PrefetchUse::kNone ||
        directory->directory.are_entries_requested || has_complete_listing(*directory)) {
      continue;
    }
    --permitted_count_;
    tasks_.spawn(request_entries(directory));
  }
}

Task<> TreePrefetcher::request_entries(InodePointer directory) {
  ++running_count_;
  directory->directory.use = PrefetchUse::kPrefetched;
  directory->is_grant_requested = directory->directory.are_entries_requested = true;
  budget_.charge_items(kRequestCost);
  prefetched_count_.Increment();
  // The request that caused the prefetch is answered first.
  co_await yield_to_loop(loop_);

  proto::SessionRequest request;
  request.mutable_grant_directories()->add_inode_ids(directory->id);
  auto& entries = *request.mutable_grant_directories()->mutable_entries() =
      siblings_.make_sibling_request();
  entries.set_skip_files(remaining_file_grant_use_count_ == 0);
  const TimePoint start_time = loop_.get_time();
  bool is_admitted = false;
  // A lookup repeats a request that has failed, and reports the error.
  std::ignore = co_await directory->session.execute_request(
      std::move(request),
      [&](const proto::OperationReply& reply) { is_admitted = apply_reply(*directory, reply); });
  if (is_admitted && loop_.get_time() - start_time < kSlowRequestDuration) {
    max_running_count_ = std::min(2 * max_running_count_, kMaxRunningCount);
  } else {
    max_running_count_ = 1;
    pause_end_time_ = loop_.get_time() + kPauseDuration;
  }
  --running_count_;
  directory->is_grant_requested = directory->directory.are_entries_requested = false;
  directory->changed.notify_all();
  start_requests();
}

bool TreePrefetcher::apply_reply(CachedInode& directory, const proto::OperationReply& reply) {
  if (reply.error_code() != 0) return false;
  // Another client is changing the directory, or has removed it.
  if (reply.inodes().empty() || !has_bits(reply.inodes(0).bits(), kList)) return true;
  budget_.charge_items(siblings_.apply_entries(directory, /*after_name=*/"", reply).size());
  queue_directories(reply.siblings(), /*is_urgent=*/false);
  return !reply.siblings().empty() || reply.has_last_sibling();
}

}  // namespace capfs
