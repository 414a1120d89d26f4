#include "client/replacement_predictor.h"

#include <algorithm>

namespace capfs {
namespace {

constexpr Duration kMinIdleDuration = 2s;
constexpr Duration kHistoryLifetime = 1h;
// A removal of a tree also adds its names.
constexpr size_t kMaxNameCount = 256;

}  // namespace

void ReplacementPredictor::record_revoke(const CachedInode& inode) {
  if (inode.is_directory() || has_bits(inode.held_bits, kWrite)) return;
  for (const auto& link : inode.cached_links) {
    histories_[link] = {.expiry_time = loop_.get_time() + kHistoryLifetime};
    if (histories_.size() <= kMaxNameCount) continue;
    histories_.erase(std::ranges::min_element(
        histories_, {}, [](const auto& entry) { return entry.second.expiry_time; }));
  }
}

std::vector<ReplacementPredictor::Release> ReplacementPredictor::take_idle_releases() {
  const TimePoint now = loop_.get_time();
  std::erase_if(histories_, [&](const auto& entry) { return entry.second.expiry_time <= now; });
  std::vector<Release> releases;
  for (auto& [link, history] : histories_) {
    const InodePointer parent = inodes_.find_inode(link.first);
    if (!parent) continue;
    const auto entry = parent->directory.present_names.find(link.second);
    if (entry == parent->directory.present_names.end()) continue;
    InodePointer inode = inodes_.find_inode(entry->second);
    // The table and this function own an unused inode.
    if (!inode || inode.use_count() > 2 || inode->is_directory() || !inode->can_use(kSharedBits) ||
        has_bits(inode->held_bits, kWrite) || now < inode->last_use_time + kMinIdleDuration) {
      continue;
    }
    const std::pair content{inode->id, inode->attributes.data_version()};
    // The last release saved no revoke, so the name is forgotten until the next one.
    if (std::exchange(history.released_content, content) == content) {
      history.expiry_time = now;
      continue;
    }
    history.expiry_time = now + kHistoryLifetime;
    releases.push_back({std::move(inode), kAllBits});
    if (!has_bits(parent->held_bits, kCreate) && now >= parent->last_use_time + kMinIdleDuration) {
      releases.push_back({parent, kList});
    }
  }
  return releases;
}

}  // namespace capfs
