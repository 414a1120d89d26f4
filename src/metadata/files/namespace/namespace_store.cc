#include "metadata/files/namespace/namespace_store.h"

#include <sys/stat.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <limits>
#include <set>
#include <vector>

#include "base/check.h"
#include "base/text.h"

namespace capfs::files {
namespace {

enum class Table : char {
  kChunks = 'c',
  kEntries = 'e',
  kInodes = 'i',
  kCopysetChunks = 'l',
  kMountLosses = 'm',
  kOrphans = 'o',
  kSegments = 's',
};

constexpr uint64_t kRootInodeSequence = kRootInodeId;
// Bounds the size of an inode's record.
constexpr int kMaxLostMountCount = 256;
constexpr uint64_t kMaxKeyField = std::numeric_limits<uint64_t>::max();

// Returns the table's byte followed by the big-endian `fields`.
std::string make_key(Table table, std::initializer_list<uint64_t> fields) {
  std::string key(1, static_cast<char>(table));
  for (const uint64_t field : fields) {
    const uint64_t encoded = boost::endian::native_to_big(field);
    key.append(reinterpret_cast<const char*>(&encoded), sizeof(encoded));
  }
  return key;
}

uint64_t parse_key_field(std::string_view key, size_t field_index) {
  const size_t offset = 1 + (field_index * sizeof(uint64_t));
  CAPFS_CHECK(key.size() >= offset + sizeof(uint64_t), "short key={}", escape_bytes(key));
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(key.data()) + offset);
}

// Returns the lowest key above all keys that start with `prefix`.
std::string make_prefix_end(std::string prefix) {
  while (prefix.back() == '\xff') prefix.pop_back();
  prefix.back() = static_cast<char>(static_cast<unsigned char>(prefix.back()) + 1);
  return prefix;
}

std::string make_entry_key(InodeId parent_id, std::string_view name) {
  return make_key(Table::kEntries, {parent_id}).append(name);
}

template <typename Record>
Record parse_record(std::string_view key, std::string_view value) {
  Record record;
  CAPFS_CHECK(record.ParseFromArray(value.data(), static_cast<int>(value.size())),
              "the metadata store has a corrupt record at key={}", escape_bytes(key));
  return record;
}

proto::DirectoryEntry parse_entry(std::string_view key, std::string_view value) {
  auto entry = parse_record<proto::DirectoryEntry>(key, value);
  entry.set_name(std::string(key.substr(1 + sizeof(InodeId))));
  return entry;
}

// Returns the keys of both chunk tables for each chunk of `segment`.
std::set<std::pair<std::string, std::string>> make_chunk_keys(const proto::ExtentPage& segment) {
  std::set<std::pair<std::string, std::string>> keys;
  for (const proto::Extent& extent : segment.extents()) {
    if (!extent.has_chunk()) continue;
    const proto::ChunkId& id = extent.chunk().id();
    keys.emplace(make_key(Table::kChunks, {id.session_id(), id.sequence()}),
                 make_key(Table::kCopysetChunks,
                          {extent.chunk().copyset_id(), id.session_id(), id.sequence()}));
  }
  return keys;
}

uint64_t sum_lengths(const proto::ExtentPage& segment) {
  uint64_t length = 0;
  for (const proto::Extent& extent : segment.extents()) length += extent.length();
  return length;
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
  if (!inode.lost_mount_ids().empty() &&
      (inode.incomplete_ranges().empty() || inode.link_count() == 0)) {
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
    if (inode.link_count() > 0 && !inode.incomplete_ranges().empty()) {
      totals_.set_incomplete_file_count(totals_.incomplete_file_count() + factor);
    }
  };
  if (old_inode != nullptr) add_inode(*old_inode, -1);
  if (new_inode != nullptr) add_inode(*new_inode, 1);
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

proto::ExtentPage NamespaceStore::get_segment(InodeId inode_id, uint64_t segment_index) const {
  const std::string key = make_key(Table::kSegments, {inode_id, segment_index});
  return parse_record<proto::ExtentPage>(key, store_.get(key).value_or(""));
}

void NamespaceStore::scan_segments(
    InodeId inode_id, uint64_t begin_index, uint64_t end_index,
    const Visitor<uint64_t, const proto::ExtentPage&>& visitor) const {
  store_.scan(make_key(Table::kSegments, {inode_id, begin_index}),
              make_key(Table::kSegments, {inode_id, end_index}),
              [&](std::string_view key, std::string_view value) {
                return visitor(parse_key_field(key, 1),
                               parse_record<proto::ExtentPage>(key, value));
              });
}

void NamespaceStore::put_segment(InodeId inode_id, uint64_t segment_index,
                                 const proto::ExtentPage& segment, SegmentChange& change) {
  const proto::ExtentPage old_segment = get_segment(inode_id, segment_index);
  change.removed_bytes += sum_lengths(old_segment);
  change.added_bytes += sum_lengths(segment);

  auto dropped_keys = make_chunk_keys(old_segment);
  for (const auto& keys : make_chunk_keys(segment)) {
    if (dropped_keys.erase(keys) > 0) continue;
    store_.put(keys.first, "");
    store_.put(keys.second, "");
  }
  for (const auto& keys : dropped_keys) {
    store_.erase(keys.first);
    store_.erase(keys.second);
    const uint64_t sequence = parse_key_field(keys.first, 1);
    garbage_log_.add_range(parse_key_field(keys.first, 0), sequence, sequence + 1);
  }

  const std::string key = make_key(Table::kSegments, {inode_id, segment_index});
  if (!segment.extents().empty()) {
    store_.put(key, segment.SerializeAsString());
  } else if (!old_segment.extents().empty()) {
    store_.erase(key);
  }
}

void NamespaceStore::erase_segments(InodeId inode_id, uint64_t begin_index, uint64_t end_index,
                                    SegmentChange& change) {
  if (begin_index >= end_index) return;
  std::vector<uint64_t> segment_indices;
  scan_segments(inode_id, begin_index, end_index, [&](uint64_t index, const proto::ExtentPage&) {
    segment_indices.push_back(index);
    return true;
  });
  for (const uint64_t index : segment_indices) put_segment(inode_id, index, {}, change);
}

bool NamespaceStore::is_chunk_live(const proto::ChunkId& chunk_id) const {
  return store_.get(make_key(Table::kChunks, {chunk_id.session_id(), chunk_id.sequence()}))
      .has_value();
}

uint64_t NamespaceStore::count_live_chunks(SessionId session_id, uint64_t begin_sequence,
                                           uint64_t end_sequence) const {
  uint64_t chunk_count = 0;
  store_.scan(make_key(Table::kChunks, {session_id, begin_sequence}),
              make_key(Table::kChunks, {session_id, end_sequence}),
              [&](std::string_view, std::string_view) { return ++chunk_count > 0; });
  return chunk_count;
}

void NamespaceStore::scan_copyset_chunks(CopysetId copyset_id,
                                         const std::optional<proto::ChunkId>& after_id,
                                         const Visitor<const proto::ChunkId&>& visitor) const {
  const std::string prefix = make_key(Table::kCopysetChunks, {copyset_id});
  std::string begin = prefix;
  if (after_id && after_id->shard_id() > shard_id_) return;
  if (after_id && after_id->shard_id() == shard_id_) {
    begin = make_key(Table::kCopysetChunks,
                     {copyset_id, after_id->session_id(), after_id->sequence()}) +
            '\0';
  }
  store_.scan(begin, make_prefix_end(prefix), [&](std::string_view key, std::string_view) {
    proto::ChunkId chunk_id;
    chunk_id.set_shard_id(shard_id_);
    chunk_id.set_session_id(parse_key_field(key, 1));
    chunk_id.set_sequence(parse_key_field(key, 2));
    return visitor(chunk_id);
  });
}

uint64_t NamespaceStore::count_records() const {
  uint64_t record_count = 0;
  store_.scan(make_key(Table::kChunks, {}), make_prefix_end(make_key(Table::kSegments, {})),
              [&](std::string_view, std::string_view) { return ++record_count > 0; });
  return record_count;
}

}  // namespace capfs::files
