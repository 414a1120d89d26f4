#include "client/read/sibling_prefetcher.h"

#include <cmath>

#include "client/read/remote_lookup.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

// A grant in a shared reply costs the shard and the client about a sixteenth of a round trip.
constexpr PrefetchBudget::Parameters kGrantBudget{.initial_credit = 2048,
                                                  .confident_credit = 3072,
                                                  .max_credit = 8192,
                                                  .hit_reward = 16,
                                                  .miss_reward = 1.0 / 8};
// A prefetched file costs as much as one that is read, so half of them must be used.
constexpr PrefetchBudget::Parameters kDataBudget{.initial_credit = 32,
                                                 .confident_credit = 64,
                                                 .max_credit = 128,
                                                 .hit_reward = 2,
                                                 .miss_reward = 1.0 / 32};
// A fetch at the lookup saves only a part of a round trip, so four in five must be used.
constexpr PrefetchBudget::Parameters kLookupFetchBudget{
    .initial_credit = 4, .max_credit = 32, .hit_reward = 1.25, .miss_reward = 1.0 / 8};

// A miss within this period of a listing or another miss in its directory is a sign of locality.
constexpr Duration kLocalityPeriod = 10s;
// A reply with siblings is up to 100 times as large as one without. So none is requested while an
// earlier one is slow, nor, unless prefetching has been useful, for a multiple of its duration.
constexpr Duration kSlowLookupDuration = 50ms;
constexpr int kPauseFactor = 64;
constexpr Duration kMaxPause = 60s;
// A client with fewer than about 50 misses per second hardly waits for them, so it risks only this
// many unused grants. See journal/peak-load.md.
constexpr double kMaxDeficitAtLowMissRate = 256;
constexpr double kMinRecentMissCount = 8;
constexpr std::chrono::duration<double> kRecentMissHalfLife = 100ms;
constexpr uint32_t kMaxUnopenedCount = 64;
constexpr uint32_t kMaxUnopenedFetchCount = 8;
constexpr uint64_t kMaxFetchedFileSize = 256 * kKiB;
constexpr size_t kFollowingFileCount = 8;
constexpr uint64_t kMaxConcurrentFetches = 32;

Task<> fetch_remote_grant(InodePointer inode, [[maybe_unused]] Semaphore::Permit permit) {
  // A later lookup repeats a request that has failed.
  std::ignore = co_await complete_remote_lookup(std::move(inode));
}

}  // namespace

SiblingPrefetcher::SiblingPrefetcher(EventLoop& loop, InodeTable& inodes, FileReader& reader,
                                     Metrics& metrics, const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      reader_(reader),
      options_(options),
      granted_count_(add_prefetch_counter(metrics, "capability")),
      used_grant_count_(add_prefetch_hit_counter(metrics, "capability")),
      fetched_count_(add_prefetch_counter(metrics, "data")),
      used_fetch_count_(add_prefetch_hit_counter(metrics, "data")),
      grant_budget_(kGrantBudget),
      data_budget_(kDataBudget),
      lookup_fetch_budget_(kLookupFetchBudget),
      remote_grant_slots_(loop, kMaxConcurrentFetches),
      fetch_slots_(loop, kMaxConcurrentFetches) {
  // A client that has opened nothing fetches nothing.
  lookup_fetch_budget_.charge_items(static_cast<size_t>(kLookupFetchBudget.initial_credit) + 1);
}

// ---- Capabilities ----

void SiblingPrefetcher::handle_listing(CachedInode& directory) {
  directory.directory.locality_deadline = loop_.get_time() + kLocalityPeriod;
}

std::shared_ptr<void> SiblingPrefetcher::request_siblings(CachedInode& parent,
                                                          proto::LookupOperation& lookup) {
  DirectoryState& directory = parent.directory;
  const TimePoint now = loop_.get_time();
  const bool has_locality = std::exchange(directory.locality_deadline, now + kLocalityPeriod) > now;
  recent_miss_count_ *=
      std::exp2(-((now - std::exchange(last_miss_time_, now)) / kRecentMissHalfLife));
  ++recent_miss_count_;
  if (options_.sibling_count == 0 || !grant_budget_.can_prefetch(has_locality) ||
      (recent_miss_count_ < kMinRecentMissCount &&
       grant_budget_.get_deficit() > kMaxDeficitAtLowMissRate)) {
    return nullptr;
  }
  auto& start_times = lookup_times_->running_start_times;
  if ((!start_times.empty() && now - *start_times.begin() > kSlowLookupDuration) ||
      (now < lookup_times_->pause_end_time && grant_budget_.has_deficit())) {
    return nullptr;
  }
  proto::LookupOperation::Siblings& siblings = *lookup.mutable_siblings() = make_sibling_request();
  // A program that has listed a large directory usually continues in that order.
  siblings.set_follow_name(directory.listing.size() > options_.sibling_count ||
                           (!directory.is_listing_complete && !directory.listing.empty()));
  return {nullptr,
          [times = lookup_times_, position = start_times.insert(now), &loop = loop_](void*) {
            const Duration duration = loop.get_time() - *position;
            times->running_start_times.erase(position);
            if (duration <= kSlowLookupDuration) return;
            times->pause_end_time = loop.get_time() + std::min(kPauseFactor * duration, kMaxPause);
          }};
}

void SiblingPrefetcher::apply_siblings(CachedInode& parent, const proto::LookupOperation& lookup,
                                       const proto::OperationReply& reply) {
  grant_budget_.record_miss();
  if (const InodePointer child = inodes_.find_inode(reply.inode_id())) handle_first_lookup(child);
  for (const proto::DirectoryEntry* entry :
       apply_entries(parent, lookup.siblings().follow_name() ? lookup.name() : "", reply)) {
    grant_budget_.charge_items(1);
    if (entry->name_id() != 0) start_remote_grant(entry->inode_id());
  }
}

proto::LookupOperation::Siblings SiblingPrefetcher::make_sibling_request() const {
  proto::LookupOperation::Siblings siblings;
  siblings.set_max_count(options_.sibling_count);
  siblings.set_include_first_pages(unopened_count_ < kMaxUnopenedCount);
  return siblings;
}

std::vector<const proto::DirectoryEntry*> SiblingPrefetcher::apply_entries(
    CachedInode& parent, const std::string& after_name, const proto::OperationReply& reply) {
  std::vector<const proto::DirectoryEntry*> granted_entries;
  if (reply.siblings().empty() && !reply.has_last_sibling()) return granted_entries;
  for (const proto::DirectoryEntry& entry : reply.siblings()) {
    const InodePointer child =
        inodes_.find_inode(entry.name_id() != 0 ? entry.name_id() : entry.inode_id());
    if (!child || !has_bits(child->held_bits, kName) ||
        parent.directory.present_names.contains(entry.name())) {
      continue;
    }
    inodes_.record_entry(parent, entry.name(), child->id);
    child->is_grant_unused = true;
    granted_entries.push_back(&entry);
  }
  granted_count_.Increment(static_cast<double>(granted_entries.size()));
  if (has_bits(parent.held_bits, kList)) {
    inodes_.extend_listing(parent, after_name, reply.siblings(), reply.has_last_sibling());
  }
  return granted_entries;
}

void SiblingPrefetcher::start_remote_grant(InodeId inode_id) {
  Result<InodePointer> inode = inodes_.get_inode(inode_id);
  if (!inode || (*inode)->is_pinned || !(*inode)->session.has_lease()) return;
  if (Semaphore::Permit permit = remote_grant_slots_.try_acquire()) {
    tasks_.spawn(fetch_remote_grant(*std::move(inode), std::move(permit)));
  }
}

void SiblingPrefetcher::handle_lookup_hit(const InodePointer& child) {
  if (!std::exchange(child->is_grant_unused, false)) return;
  grant_budget_.record_hit();
  used_grant_count_.Increment();
  handle_first_lookup(child);
}

// ---- Data ----

// The kernel sends two more requests before the first read, which hide most of the fetch.
void SiblingPrefetcher::handle_first_lookup(const InodePointer& inode) {
  if (!S_ISREG(inode->attributes.mode())) return;
  ++file_lookup_count_;
  if (++unopened_count_ > kMaxUnopenedFetchCount || inode->reads.data_use != PrefetchUse::kNone ||
      !lookup_fetch_budget_.can_prefetch(/*has_locality=*/true) || !start_fetch(inode)) {
    return;
  }
  inode->reads.data_use = PrefetchUse::kFetchedAtLookup;
  lookup_fetch_budget_.charge_items(1);
}

void SiblingPrefetcher::handle_open(const InodePointer& inode) {
  const PrefetchUse previous_use = std::exchange(inode->reads.data_use, PrefetchUse::kUsed);
  if (previous_use == PrefetchUse::kUsed || options_.sibling_count == 0) return;
  unopened_count_ = 0;
  if (previous_use == PrefetchUse::kPrefetched) {
    data_budget_.record_hit();
    used_fetch_count_.Increment();
  } else if (previous_use == PrefetchUse::kFetchedAtLookup) {
    lookup_fetch_budget_.record_hit();
    data_budget_.record_miss();
  } else if (start_fetch(inode)) {
    lookup_fetch_budget_.record_miss();
    data_budget_.record_miss();
  } else {
    return;
  }
  prefetch_following_files(*inode, previous_use == PrefetchUse::kPrefetched);
}

void SiblingPrefetcher::prefetch_following_files(const CachedInode& inode, bool was_prefetched) {
  if (inode.cached_links.empty()) return;
  const auto& [parent_id, name] = *inode.cached_links.begin();
  const InodePointer parent = inodes_.find_inode(parent_id);
  if (!parent) return;
  const auto& names = parent->directory.present_names;
  auto next = names.find(name);
  if (next == names.end()) return;
  const InodeId previous_id = std::exchange(parent->directory.last_opened_id, inode.id);
  const bool is_sequential =
      was_prefetched || (next != names.begin() && std::prev(next)->second == previous_id);
  for (size_t count = 0; count < kFollowingFileCount && ++next != names.end() &&
                         data_budget_.can_prefetch(is_sequential);
       ++count) {
    const InodePointer sibling = inodes_.find_inode(next->second);
    if (!sibling || sibling->reads.data_use != PrefetchUse::kNone || !start_fetch(sibling))
      continue;
    sibling->reads.data_use = PrefetchUse::kPrefetched;
    data_budget_.charge_items(1);
    fetched_count_.Increment();
  }
}

bool SiblingPrefetcher::start_fetch(const InodePointer& inode) {
  if (!S_ISREG(inode->attributes.mode()) || inode->attributes.size() > kMaxFetchedFileSize ||
      !inode->can_use(kSharedBits)) {
    return false;
  }
  // The content is inline in the extents that the client has.
  if (inode->reads.extent_bytes > inode->attributes.size()) return true;
  Semaphore::Permit permit = fetch_slots_.try_acquire();
  if (!permit) return false;
  tasks_.spawn(fetch_file(FillToken::issue(inode, kSharedBits).value(), std::move(permit)));
  return true;
}

Task<> SiblingPrefetcher::fetch_file(FillToken token, [[maybe_unused]] Semaphore::Permit permit) {
  // The request that caused the fetch is answered first.
  co_await yield_to_loop(loop_);
  const auto size =
      static_cast<uint32_t>(std::min(token.get_inode().attributes.size(), kMaxFetchedFileSize));
  // A later read repeats a fetch that has failed, and reports the error.
  std::ignore = co_await reader_.read(token, 0, size);
}

}  // namespace capfs
