#include "metadata/files/leader/page_group_cache.h"

#include <algorithm>

#include "protocol/limits.h"

namespace capfs::files {
namespace {

constexpr size_t kMaxEntryCount = 16;

proto::ExtentPageGroup collect_pages(const NamespaceStore& store, const proto::Attributes& inode,
                                     uint64_t group_index) {
  proto::ExtentPageGroup group;
  const uint64_t end_index = std::min((group_index + 1) * kPagesPerGroup,
                                      divide_rounding_up(inode.size(), kExtentPageSpan));
  for (uint64_t index = group_index * kPagesPerGroup; index < end_index; ++index) {
    auto page = read_extent_page(store, inode, index, kMaxGroupedPageBytes);
    if (!page) continue;
    proto::ExtentPageGroup::Entry& entry = *group.add_entries();
    entry.set_page_index(index);
    *entry.mutable_page() = *std::move(page);
  }
  return group;
}

}  // namespace

const proto::EncodedPageGroup& PageGroupCache::read_group(const NamespaceStore& store,
                                                          const proto::Attributes& inode,
                                                          uint64_t group_index) {
  const std::tuple key(inode.inode_id(), inode.data_version(), group_index);
  if (const auto entry = std::ranges::find(entries_, key, &Entry::key); entry != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, entry);
  } else {
    if (entries_.size() == kMaxEntryCount) entries_.pop_back();
    entries_.emplace_front(key, encode_page_group(collect_pages(store, inode, group_index)));
  }
  return entries_.front().group;
}

}  // namespace capfs::files
