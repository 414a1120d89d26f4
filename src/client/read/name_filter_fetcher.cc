#include "client/read/name_filter_fetcher.h"

namespace capfs {
namespace {

constexpr size_t kMaxPendingFetchCount = 1024;
constexpr int kQueryPauseFactor = 8;  // Times the duration of the previous query.
constexpr Duration kMaxQueryPause = 5s;
// After a slower lookup, the query waits a random time: a burst precedes the shard's pacing.
constexpr Duration kSlowLookupDuration = 50ms;
// A loop of lookups would otherwise send hundreds while the shard scans a large directory.
constexpr uint64_t kMissCountBeforeWait = 8;
constexpr Duration kFetchWaitTimeout = 500ms;
constexpr uint64_t kTooLargeRetryFactor = 8;
constexpr uint64_t kRefusalRetryFactor = 2;

}  // namespace

NameFilterFetcher::NameFilterFetcher(EventLoop& loop, InodeTable& inodes, Metrics& metrics,
                                     const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      options_(options),
      query_count_(metrics.add_counter("capfs_client_name_filter_queries_total",
                                       "Requests for the name filter of a directory")),
      discarded_fill_count_(add_discarded_fill_counter(metrics)) {}

uint32_t NameFilterFetcher::get_max_reply_bytes(const CachedInode& directory) const {
  const DirectoryFilter* filter = directory.directory.filter.get();
  return filter != nullptr && filter->has_filter() ? 0 : options_.name_filter_bytes_per_miss;
}

void NameFilterFetcher::install_filter(CachedInode& directory,
                                       const proto::VersionedNameFilter& received) {
  DirectoryState& state = directory.directory;
  // Any other change of this client is in that version, or adds its name with its reply.
  const bool has_unanswered_creates = state.answered_create_count != state.batched_create_count;
  if (!directory.can_use(kList) || get_max_reply_bytes(directory) == 0 ||
      received.filter().empty() || has_unanswered_creates ||
      received.data_version() != directory.attributes.data_version()) {
    return;
  }
  if (!state.filter) state.filter = std::make_unique<DirectoryFilter>();
  state.filter->set_filter(received.filter());
  inodes_.update_memory_use(directory);
}

Task<> NameFilterFetcher::handle_miss(InodePointer directory, Duration lookup_duration) {
  if (options_.name_filter_bytes_per_miss == 0 || !directory->can_use(kList)) co_return;
  std::unique_ptr<DirectoryFilter>& filter = directory->directory.filter;
  if (!filter) filter = std::make_unique<DirectoryFilter>();
  filter->record_miss();
  if (filter->is_fetch_due() && fetches_.get_task_count() < kMaxPendingFetchCount) {
    Duration delay = 0s;
    if (lookup_duration > kSlowLookupDuration) {
      delay = std::min(kQueryPauseFactor * lookup_duration, kMaxQueryPause);
      delay += Duration(loop_.generate_random() % (2 * delay.count()));
    }
    fetches_.spawn(fetch_filter(FillToken::issue(directory, kList).value(), delay));
  } else if (filter->count_misses_during_fetch() == kMissCountBeforeWait) {
    const TimePoint deadline = loop_.get_time() + kFetchWaitTimeout;
    while (filter && filter->count_misses_during_fetch() > 0 && directory->can_use(kList) &&
           co_await directory->changed.wait_for(deadline - loop_.get_time())) {
    }
  }
}

Task<proto::ReadNameFilterResponse> NameFilterFetcher::send_query(
    FillToken token, proto::ReadNameFilterRequest request) {
  QueryThrottle& throttle =
      throttles_.try_emplace(get_shard_id(request.inode_id()), loop_).first->second;
  const Semaphore::Permit permit = co_await throttle.lock.acquire();
  const TimePoint send_time = std::max(throttle.next_query_time, loop_.get_time());
  co_await sleep_for(loop_, send_time - loop_.get_time());
  if (token.is_stale() || token.get_inode().directory.filter->has_filter()) co_return {};
  query_count_.Increment();
  auto response = co_await token.get_inode().session.query<proto::ReadNameFilterResponse>(
      request, /*is_optional=*/true);
  const TimePoint now = loop_.get_time();
  throttle.next_query_time = now + std::min(kQueryPauseFactor * (now - send_time), kMaxQueryPause);
  co_return std::move(response).value_or(proto::ReadNameFilterResponse());
}

Task<> NameFilterFetcher::fetch_filter(FillToken token, Duration delay) {
  CachedInode& directory = token.get_inode();
  DirectoryFilter& filter = *directory.directory.filter;  // Lives until `token` is stale.
  proto::ReadNameFilterRequest request;
  request.set_inode_id(directory.id);
  request.set_min_data_version(directory.attributes.data_version());
  request.set_max_bytes(filter.get_miss_count() * options_.name_filter_bytes_per_miss);
  filter.begin_fetch();
  co_await sleep_for(loop_, delay);
  proto::ReadNameFilterResponse response = co_await send_query(token, request);
  directory.changed.notify_all();
  if (token.is_stale()) {
    discarded_fill_count_.Increment();
    co_return;
  }
  uint64_t retry_factor = kRefusalRetryFactor;
  if (response.is_too_large()) {
    retry_factor = request.max_bytes() < NameFilter::kMaxBytes ? kTooLargeRetryFactor : 0;
  }
  filter.complete_fetch(std::move(*response.mutable_filter()), retry_factor);
  inodes_.update_memory_use(directory);
}

}  // namespace capfs
