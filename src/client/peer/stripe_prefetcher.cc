#include "client/peer/stripe_prefetcher.h"

namespace capfs {
namespace {

// The application's own reads queue behind this many chunks.
constexpr size_t kMaxTaskCount = 2;
constexpr Duration kFetchTimeout = 10s;

}  // namespace

void StripePrefetcher::start_prefetch(InodePointer inode) {
  if (task_count_ == kMaxTaskCount) return;
  ++task_count_;
  tasks_.spawn(fetch_segments(std::move(inode)));
}

Task<> StripePrefetcher::fetch_segments(InodePointer inode) {
  while (const std::optional<uint64_t> offset = stripes_.take_prefetch_offset(*inode)) {
    const auto relayed = co_await metadata_.find_relayed_extent(inode, *offset);
    if (!relayed) continue;
    const BlockRange blocks{0, get_block_count(relayed->extent.chunk().size())};
    if (!co_await chunks_.fetch_for_peer(relayed->token, relayed->extent, blocks, kLeafRank,
                                         loop_.get_time() + kFetchTimeout)) {
      break;
    }
  }
  --task_count_;
}

}  // namespace capfs
