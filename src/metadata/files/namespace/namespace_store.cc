#include "metadata/files/namespace/namespace_store.h"

#include <sys/stat.h>

#include <algorithm>
#include <limits>

#include "metadata/files/namespace/format_version.h"
#include "metadata/files/namespace/quota_accounting.h"
#include "metadata/files/namespace/record_keys.h"
#include "protocol/quota.h"
#include "protocol/trash.h"

namespace capfs::files {
namespace {

constexpr uint64_t kRootInodeSequence = kRootInodeId;
// Bounds the size of an inode's record.
constexpr int kMaxLostMountCount = 256;
constexpr uint64_t kMaxKeyField = std::numeric_limits<uint64_t>::max();

std::string make_entry_key(InodeId parent_id, std::string_view name) {
  return make_key(Table::kEntries, {parent_id}).append(name);
}

proto::DirectoryEntry parse_entry(std::string_view key, std::string_view value) {
  auto entry = parse_record<proto::DirectoryEntry>(key, value);
  entry.set_name(std::string(key.substr(1 + sizeof(InodeId))));
  return entry;
}

}  // namespace

void NamespaceStore::restore_totals(const proto::NamespaceTotals& totals) {
  totals_ = totals;
  garbage_log_ = {};
  orphan_ids_.clear();
  const std::string prefix = make_key(Table::kOrphans, {});
  store_.scan(prefix, make_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    return orphan_ids_.insert(parse_key_field(key, 0)).second;
  });
}

void NamespaceStore::initialize(const proto::FileTime& time) {
  if (totals_.last_inode_sequence() != 0) return;
  totals_.set_last_inode_sequence(kRootInodeSequence);
  if (shard_id_ != kRootShardId) return;
  proto::Attributes root;
  root.set_inode_id(kRootInodeId);
  root.set_parent_id(kRootInodeId);
  root.set_mode(S_IFDIR | S_ISVTX | ACCESSPERMS);
  root.set_link_count(1);
  *root.mutable_access_time() = time;
  *root.mutable_modification_time() = time;
  *root.mutable_change_time() = time;
  put_inode(root);
}

Result<proto::Attributes> NamespaceStore::get_inode(InodeId inode_id) const {
  if (capfs::get_shard_id(inode_id) != shard_id_) {
    return make_error(ErrorCode::kCrossShard, "inode_id={} does not belong to shard_id={}",
                      inode_id, shard_id_);
  }
  const std::string key = make_key(Table::kInodes, {inode_id});
  const std::optional<std::string> value = store_.get(key);
  if (!value) return make_error(ErrorCode::kStaleInode, "inode_id={} does not exist", inode_id);
  return parse_record<proto::Attributes>(key, *value);
}

InodeId NamespaceStore::get_next_inode_id() const {
  return make_inode_id(shard_id_, totals_.last_inode_sequence() + 1);
}

Result<InodeId> NamespaceStore::get_new_inode_id(ShardId shard_id) const {
  if (shard_id != shard_id_) {
    return make_error(ErrorCode::kCrossShard, "shard_id={} cannot create an inode on shard_id={}",
                      shard_id_, shard_id);
  }
  if (totals_.last_inode_sequence() < kMaxInodeSequence) return get_next_inode_id();
  return make_error(ErrorCode::kNoSpace, "shard_id={} has no inode ID left", shard_id_);
}

InodeId NamespaceStore::reserve_inode_id() {
  return reserve_inode_ids(1).value_or(make_inode_id(shard_id_, kMaxInodeSequence + 1));
}

std::optional<InodeId> NamespaceStore::reserve_inode_ids(uint64_t count) {
  if (totals_.last_inode_sequence() > kMaxInodeSequence - count) return std::nullopt;
  const InodeId first_id = get_next_inode_id();
  totals_.set_last_inode_sequence(totals_.last_inode_sequence() + count);
  return first_id;
}

void NamespaceStore::skip_to_shard_offset() {
  totals_.set_last_inode_sequence(
      std::max(totals_.last_inode_sequence(), get_sequence_offset(shard_id_)));
}

InodeId NamespaceStore::allocate_name_id() {
  totals_.set_last_name_sequence(totals_.last_name_sequence() + 1);
  return make_inode_id(shard_id_, kMaxInodeSequence + totals_.last_name_sequence());
}

void NamespaceStore::put_inode(const proto::Attributes& inode) {
  const uint32_t link_count = has_feature(format_version_, CommandFeature::kTrashedLosses)
                                  ? inode.link_count()
                                  : count_visible_links(inode);
  if (!inode.lost_mount_ids().empty() && (inode.incomplete_ranges().empty() || link_count == 0)) {
    for (const uint64_t mount_id : inode.lost_mount_ids()) {
      store_.erase(make_key(Table::kMountLosses, {mount_id, inode.inode_id()}));
    }
    proto::Attributes cleared = inode;
    cleared.clear_lost_mount_ids();
    return put_inode(cleared);
  }
  for (const uint64_t mount_id : inode.lost_mount_ids()) {
    store_.put(make_key(Table::kMountLosses, {mount_id, inode.inode_id()}), "");
  }
  if (inode.inode_id() == get_next_inode_id()) {
    totals_.set_last_inode_sequence(totals_.last_inode_sequence() + 1);
    replace_totals(nullptr, &inode);
  } else {
    const Result<proto::Attributes> old_inode = get_inode(inode.inode_id());
    replace_totals(old_inode ? &*old_inode : nullptr, &inode);
  }
  store_.put(make_key(Table::kInodes, {inode.inode_id()}), inode.SerializeAsString());
  if (inode.link_count() == 0 && orphan_ids_.insert(inode.inode_id()).second) {
    store_.put(make_key(Table::kOrphans, {inode.inode_id()}), "");
  }
}

void NamespaceStore::record_loss(uint64_t mount_id, InodeId inode_id) {
  if (mount_id == 0) return;
  Result<proto::Attributes> inode = get_inode(inode_id);
  if (!inode || inode->lost_mount_ids_size() >= kMaxLostMountCount ||
      std::ranges::count(inode->lost_mount_ids(), mount_id) > 0) {
    return;
  }
  inode->add_lost_mount_ids(mount_id);
  put_inode(*inode);
}

void NamespaceStore::scan_losses(uint64_t mount_id, InodeId after_inode_id,
                                 const Visitor<InodeId>& visitor) const {
  store_.scan(
      make_key(Table::kMountLosses, {mount_id, after_inode_id}) + '\0',
      make_prefix_end(make_key(Table::kMountLosses, {mount_id})),
      [&](std::string_view key, std::string_view) { return visitor(parse_key_field(key, 1)); });
}

void NamespaceStore::delete_inode(InodeId inode_id) {
  SegmentChange change;
  if (const Result<proto::Attributes> inode = get_inode(inode_id)) {
    if (inode->allocated_bytes() > 0) erase_segments(inode_id, 0, kMaxKeyField, change);
    replace_totals(&*inode, nullptr);
  }
  store_.erase(make_key(Table::kInodes, {inode_id}));
  store_.erase(make_key(Table::kOrphans, {inode_id}));
  orphan_ids_.erase(inode_id);
}

void NamespaceStore::replace_totals(const proto::Attributes* old_inode,
                                    const proto::Attributes* new_inode) {
  // The unsigned arithmetic wraps, so a `factor` of -1 subtracts.
  const auto add_inode = [this](const proto::Attributes& inode, uint64_t factor) {
    totals_.set_inode_count(totals_.inode_count() + factor);
    totals_.set_allocated_bytes(totals_.allocated_bytes() + (factor * inode.allocated_bytes()));
    totals_.set_trash_bytes(totals_.trash_bytes() + (factor * count_trashed_bytes(inode)));
    if (count_visible_links(inode) > 0 && !inode.incomplete_ranges().empty()) {
      totals_.set_incomplete_file_count(totals_.incomplete_file_count() + factor);
    }
  };
  if (old_inode != nullptr) add_inode(*old_inode, -1);
  if (new_inode != nullptr) add_inode(*new_inode, 1);
  replace_quota_usage(old_inode, new_inode, totals_);
  const bool was_listed = old_inode != nullptr && needs_quota_scan(*old_inode);
  if (new_inode != nullptr && needs_quota_scan(*new_inode)) {
    if (new_inode->passes_trash_retention())
      announce_retention(totals_.pending_retention_seconds());
    if (!was_listed) store_.put(make_key(Table::kQuotaScans, {new_inode->inode_id()}), "");
  } else if (was_listed) {
    store_.erase(make_key(Table::kQuotaScans, {old_inode->inode_id()}));
  }
}

void NamespaceStore::scan_quota_scans(InodeId first_inode_id,
                                      const Visitor<InodeId>& visitor) const {
  store_.scan(
      make_key(Table::kQuotaScans, {first_inode_id}),
      make_prefix_end(make_key(Table::kQuotaScans, {})),
      [&](std::string_view key, std::string_view) { return visitor(parse_key_field(key, 0)); });
}

void NamespaceStore::scan_inodes(const Visitor<const proto::Attributes&>& visitor,
                                 InodeId after_inode_id) const {
  store_.scan(make_key(Table::kInodes, {after_inode_id}) + '\0',
              make_prefix_end(make_key(Table::kInodes, {})),
              [&](std::string_view key, std::string_view value) {
                return visitor(parse_record<proto::Attributes>(key, value));
              });
}

std::optional<proto::DirectoryEntry> NamespaceStore::find_entry(InodeId parent_id,
                                                                std::string_view name) const {
  const std::string key = make_entry_key(parent_id, name);
  const std::optional<std::string> value = store_.get(key);
  if (!value) return std::nullopt;
  return parse_entry(key, *value);
}

bool NamespaceStore::has_entries(InodeId directory_id) const {
  bool has_entry = false;
  scan_entries(directory_id, "", [&](const proto::DirectoryEntry&) {
    has_entry = true;
    return false;
  });
  return has_entry;
}

void NamespaceStore::put_entry(InodeId parent_id, const proto::DirectoryEntry& entry) {
  if (is_trash_name(entry.name())) update_trash_index(parent_id, entry);
  const std::string key = make_entry_key(parent_id, entry.name());
  if (entry.inode_id() == 0) {
    store_.erase(key);
    return;
  }
  proto::DirectoryEntry record = entry;
  record.clear_name();
  store_.put(key, record.SerializeAsString());
}

void NamespaceStore::scan_entries(InodeId parent_id, std::string_view after_name,
                                  const Visitor<const proto::DirectoryEntry&>& visitor) const {
  // Sorts after every trash name and before every other name.
  static const std::string kTrashNameEnd = '\0' + std::string(kMaxTrashNameLength, '\xff');
  scan_stored_entries(parent_id, std::max<std::string_view>(after_name, kTrashNameEnd), visitor);
}

void NamespaceStore::scan_stored_entries(
    InodeId parent_id, std::string_view after_name,
    const Visitor<const proto::DirectoryEntry&>& visitor) const {
  store_.scan(make_entry_key(parent_id, after_name) + '\0',
              make_prefix_end(make_entry_key(parent_id, "")),
              [&](std::string_view key, std::string_view value) {
                return visitor(parse_entry(key, value));
              });
}

void NamespaceStore::scan_all_entries(
    InodeId after_parent_id, std::string_view after_name,
    const Visitor<InodeId, const proto::DirectoryEntry&>& visitor) const {
  store_.scan(make_entry_key(after_parent_id, after_name) + '\0',
              make_prefix_end(make_key(Table::kEntries, {})),
              [&](std::string_view key, std::string_view value) {
                return visitor(parse_key_field(key, 0), parse_entry(key, value));
              });
}

uint64_t NamespaceStore::count_records() const {
  uint64_t record_count = 0;
  store_.scan(make_key(Table::kChunks, {}), make_prefix_end(make_key(Table::kTrashExpiries, {})),
              [&](std::string_view, std::string_view) { return ++record_count > 0; });
  return record_count;
}

}  // namespace capfs::files
