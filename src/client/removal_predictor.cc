#include "client/removal_predictor.h"

namespace capfs {
namespace {

constexpr Duration kMaxRemovalInterval = 1s;
constexpr size_t kMaxPredictedCount = 256;

}  // namespace

std::vector<InodePointer> RemovalPredictor::predict_removals(const CachedInode& revoked_inode) {
  std::vector<InodePointer> predicted;
  // A revoke that crosses the release of a predicted file predicts nothing again.
  if (revoked_inode.cached_links.size() != 1 || revoked_inode.suspended_bits != 0) return predicted;
  const auto& [parent_id, name] = *revoked_inode.cached_links.begin();
  const auto [last_parent_id, last_name] = std::exchange(last_entry_, {parent_id, name});
  const TimePoint now = loop_.get_time();
  const bool is_recent = std::exchange(last_entry_deadline_, now + kMaxRemovalInterval) > now;
  const InodePointer parent = inodes_.find_inode(parent_id);
  if (!is_recent || !parent || parent_id != last_parent_id) return predicted;

  const auto& names = parent->directory.present_names;
  auto next = names.upper_bound(last_name);
  if (next == names.end() || next->first != name) return predicted;
  for (size_t count = 0; count < kMaxPredictedCount && ++next != names.end(); ++count) {
    InodePointer inode = inodes_.find_inode(next->second);
    // The table and this function own an unused inode.
    if (inode && !inode->is_directory() && inode.use_count() == 2) {
      predicted.push_back(std::move(inode));
    }
  }
  return predicted;
}

}  // namespace capfs
