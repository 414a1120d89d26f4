#include "metadata/files/namespace/link_record.h"

#include <sys/stat.h>

#include <algorithm>

#include "base/checksum.h"
#include "protocol/session_limits.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

using proto::LinkRecord;

// Returns null unless `inode_id` is a non-directory that `plan` changes.
proto::Attributes* find_changed_file(OperationPlan& plan, InodeId inode_id) {
  for (PlannedInode& planned : plan.inodes) {
    proto::Attributes& inode = planned.attributes;
    if (planned.is_modified && inode.inode_id() == inode_id && !S_ISDIR(inode.mode()))
      return &inode;
  }
  return nullptr;
}

void add_link(const PlannedEntry& added, LinkRecord& record) {
  auto& links = *record.mutable_links();
  // The first link is the likeliest to outlast the others.
  if (std::cmp_greater_equal(links.size(), kMaxLinkHintCount)) links.erase(links.begin() + 1);
  LinkRecord::Link& link = *links.Add();
  link.set_parent_id(added.parent_id);
  link.set_name_checksum(compute_crc32c(added.entry.name()));
  if (record.last_parent_id() != 0) record.clear_last_ancestor_ids();
  record.clear_last_parent_id();
}

// A collision of checksums can only remove a link that still exists, which refuses more.
void remove_link(const PlannedEntry& removed, LinkRecord& record) {
  auto& links = *record.mutable_links();
  const uint32_t checksum = compute_crc32c(removed.entry.name());
  const auto position = std::ranges::find_if(links, [&](const LinkRecord::Link& link) {
    return link.parent_id() == removed.parent_id && link.name_checksum() == checksum;
  });
  if (position != links.end()) links.erase(position);
}

void record_last_parent(const proto::SessionRequest& request, InodeId parent_id,
                        LinkRecord& record) {
  const auto& ancestor_ids = request.has_rename() ? request.rename().destination_ancestor_ids()
                                                  : request.remove().parent_ancestor_ids();
  const int count = std::min<int>(ancestor_ids.size(), kMaxMovedAncestorCount);
  record.set_last_parent_id(parent_id);
  record.mutable_last_ancestor_ids()->Assign(ancestor_ids.begin(), ancestor_ids.begin() + count);
}

}  // namespace

void update_link_records(const NamespaceView& store, const proto::SessionRequest& request,
                         OperationPlan& plan) {
  for (const PlannedEntry& planned : plan.entries) {
    if (request.has_create() || is_trash_name(planned.entry.name())) continue;
    const auto old_entry = store.find_entry(planned.parent_id, planned.entry.name());
    proto::Attributes* file = old_entry ? find_changed_file(plan, old_entry->inode_id()) : nullptr;
    if (file == nullptr) continue;
    LinkRecord& record = *file->mutable_link_record();
    remove_link(planned, record);
    const bool stays_in_parent = std::ranges::any_of(plan.entries, [&](const PlannedEntry& other) {
      return other.parent_id == planned.parent_id && other.entry.inode_id() == file->inode_id() &&
             !is_trash_name(other.entry.name());
    });
    if (!stays_in_parent) record.set_lost_link_count(record.lost_link_count() + 1);
    if (count_visible_links(*file) == 0) record_last_parent(request, planned.parent_id, record);
  }
  for (const PlannedEntry& planned : plan.entries) {
    proto::Attributes* file = find_changed_file(plan, planned.entry.inode_id());
    if (file == nullptr) continue;
    if (!is_trash_name(planned.entry.name())) add_link(planned, *file->mutable_link_record());
    file->clear_moved_ancestor_ids();
  }
}

}  // namespace capfs::files
