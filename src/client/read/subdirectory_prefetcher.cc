#include "client/read/subdirectory_prefetcher.h"

#include "client/read/remote_lookup.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr PrefetchBudget::Parameters kBudget{
    .initial_credit = 2048, .max_credit = 8192, .hit_reward = 8, .miss_reward = 1};
constexpr size_t kListingPageCost = 64;
constexpr size_t kMaxPrefetchCount = 1024;
// The cold lookups that start a prefetch are within this period.
constexpr Duration kColdLookupPeriod = 10s;
// Lookups that the listing may answer wait for it at most this long.
constexpr Duration kListingTimeout = 10s;
constexpr uint32_t kMaxListedLookupCount = 16;
constexpr Duration kListedLookupPeriod = 1s;

bool is_remote_directory(const CachedInode& parent, const proto::DirectoryEntry& entry) {
  return S_ISDIR(entry.type()) && get_shard_id(entry.inode_id()) != get_shard_id(parent.id);
}

// Returns 0 unless the listing is current, and has a directory on another shard at `name`.
InodeId find_listed_directory(const CachedInode& parent, const std::string& name) {
  const DirectoryState& state = parent.directory;
  if (!parent.can_use(kList) || state.changing_names.contains(name)) return 0;
  const auto entry = state.listing.find(name);
  return entry != state.listing.end() && is_remote_directory(parent, entry->second)
             ? entry->second.inode_id()
             : 0;
}

}  // namespace

SubdirectoryPrefetcher::SubdirectoryPrefetcher(EventLoop& loop, InodeTable& inodes,
                                               MetadataFetcher& metadata, Metrics& metrics,
                                               const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      metadata_(metadata),
      options_(options),
      prefetched_count_(add_prefetch_counter(metrics, "directory")),
      used_count_(add_prefetch_hit_counter(metrics, "directory")),
      budget_(kBudget) {}

void SubdirectoryPrefetcher::handle_cold_lookup(const InodePointer& parent) {
  DirectoryState& state = parent->directory;
  const TimePoint now = loop_.get_time();
  budget_.record_miss();
  if (state.cold_subdirectory_lookups.count_event(now, kColdLookupPeriod) <
          options_.min_subdirectory_lookup_count ||
      state.listing_deadline || !parent->can_use(kList) ||
      !budget_.can_prefetch(/*has_locality=*/true)) {
    return;
  }
  state.cold_subdirectory_lookups = {};
  state.has_prefetched_subdirectories = true;
  state.listing_deadline = now + kListingTimeout;
  tasks_.spawn(prefetch_subdirectories(parent));
}

Task<> SubdirectoryPrefetcher::prefetch_subdirectories(InodePointer parent) {
  DirectoryState& state = parent->directory;
  if (!state.is_listing_complete) {
    budget_.charge_items(kListingPageCost);
    // After an error, the lookups go to the shard and report it.
    std::ignore = co_await metadata_.read_directory_page(
        parent, FillToken::issue(parent, kList).value(),
        state.listing.empty() ? "" : state.listing.rbegin()->first);
  }
  state.listing_deadline.reset();
  parent->changed.notify_all();

  std::map<ShardId, std::vector<InodePointer>> batches;
  size_t directory_count = 0;
  for (const auto& [name, entry] : state.listing) {
    if (!is_remote_directory(*parent, entry) || inodes_.find_inode(entry.inode_id())) continue;
    Result<InodePointer> directory = inodes_.get_inode(entry.inode_id());
    if (!directory) continue;
    std::vector<InodePointer>& batch = batches[get_shard_id(entry.inode_id())];
    batch.push_back(*std::move(directory));
    if (batch.size() == kMaxSiblingCount) tasks_.spawn(request_grants(std::exchange(batch, {})));
    if (++directory_count == kMaxPrefetchCount) break;
  }
  for (auto& [shard_id, batch] : batches) {
    if (!batch.empty()) tasks_.spawn(request_grants(std::move(batch)));
  }
}

Task<> SubdirectoryPrefetcher::request_grants(std::vector<InodePointer> directories) {
  budget_.charge_items(directories.size());
  prefetched_count_.Increment(static_cast<double>(directories.size()));
  proto::SessionRequest request;
  for (const InodePointer& directory : directories) {
    request.mutable_grant_directories()->add_inode_ids(directory->id);
    directory->is_grant_unused = directory->is_grant_requested = true;
  }
  // A lookup repeats the request for a directory that was not granted.
  std::ignore = co_await directories.front()->session.execute_request(
      std::move(request), [this](const proto::OperationReply& reply) {
        for (const proto::InodeReport& report : reply.inodes()) {
          const InodePointer directory = inodes_.find_inode(report.attributes().inode_id());
          if (directory) detect_empty_directory(*directory);
        }
      });
  for (const InodePointer& directory : directories) {
    directory->is_grant_requested = false;
    directory->changed.notify_all();
  }
}

Task<InodePointer> SubdirectoryPrefetcher::find_subdirectory(InodePointer parent,
                                                             std::string name) {
  const DirectoryState& state = parent->directory;
  while (state.listing_deadline > loop_.get_time() && parent->can_use(kList) &&
         !state.listing.contains(name)) {
    co_await parent->changed.wait_for(state.listing_deadline.value() - loop_.get_time());
  }
  const InodeId inode_id = find_listed_directory(*parent, name);
  InodePointer directory = inode_id == 0 ? nullptr : inodes_.get_inode(inode_id).value_or(nullptr);
  if (!directory || !admit_listed_lookup(*directory)) co_return nullptr;
  if (directory->can_use(kName)) co_return directory;

  const Result<void> result = co_await complete_remote_lookup(directory);
  if (!result || !directory->can_use(kName)) co_return nullptr;
  co_return find_listed_directory(*parent, name) == inode_id ? directory : nullptr;
}

bool SubdirectoryPrefetcher::admit_listed_lookup(CachedInode& directory) {
  if (std::exchange(directory.is_grant_unused, false)) {
    budget_.record_hit();
    used_count_.Increment();
  }
  return directory.directory.listed_lookups.count_event(loop_.get_time(), kListedLookupPeriod) <=
         kMaxListedLookupCount;
}

}  // namespace capfs
