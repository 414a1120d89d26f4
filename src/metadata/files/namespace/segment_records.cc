// The part of NamespaceStore that maintains segments, detached ranges and the chunk index.

#include <algorithm>
#include <set>
#include <vector>

#include "metadata/files/namespace/namespace_store.h"
#include "metadata/files/namespace/record_keys.h"

namespace capfs::files {
namespace {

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

// Returns 0 without a record. An empty value means 1, as in the formats without shared chunks.
uint64_t read_reference_count(KeyValueStore& store, const std::string& key) {
  const std::optional<std::string> value = store.get(key);
  if (!value) return 0;
  if (value->empty()) return 1;
  CAPFS_CHECK(value->size() == sizeof(uint64_t),
              "the metadata store has a corrupt reference count at key={}", escape_bytes(key));
  return boost::endian::load_big_u64(reinterpret_cast<const unsigned char*>(value->data()));
}

void write_reference_count(KeyValueStore& store, const std::string& key, uint64_t count) {
  const uint64_t encoded = boost::endian::native_to_big(count);
  store.put(key, {reinterpret_cast<const char*>(&encoded), count == 1 ? 0 : sizeof(encoded)});
}

// The result adds the visited indices to `segment_indices` until `budget` is exhausted, and then
// sets `stop_index` to the next one.
NamespaceStore::SegmentVisitor make_erasure_selector(WorkBudget& budget,
                                                     std::vector<uint64_t>& segment_indices,
                                                     uint64_t& stop_index) {
  return [&](uint64_t segment_index, const proto::ExtentPage& segment) {
    if (budget.is_exhausted()) {
      stop_index = segment_index;
      return false;
    }
    budget.charge_work(get_segment_work(segment));
    segment_indices.push_back(segment_index);
    return true;
  };
}

IndexRange parse_detached_range(std::string_view key, std::string_view value) {
  return {parse_record<proto::DetachedRange>(key, value).begin_index(), parse_key_field(key, 1)};
}

}  // namespace

uint64_t get_segment_work(const proto::ExtentPage& segment) {
  const uint64_t chunk_count = std::ranges::count_if(segment.extents(), &proto::Extent::has_chunk);
  return kRecordWork * (1 + (2 * chunk_count));
}

proto::ExtentPage NamespaceStore::get_segment(InodeId inode_id, uint64_t segment_index) const {
  const std::optional<IndexRange> range = find_detached_range(inode_id, segment_index);
  if (range && range->begin <= segment_index) return {};
  return get_segment_record(inode_id, segment_index);
}

void NamespaceStore::scan_segments(InodeId inode_id, uint64_t begin_index, uint64_t end_index,
                                   const SegmentVisitor& visitor) const {
  while (begin_index < end_index) {
    const IndexRange detached =
        find_detached_range(inode_id, begin_index).value_or(IndexRange{end_index, end_index});
    const IndexRange attached{begin_index, std::min(detached.begin, end_index)};
    if (!scan_segment_records(inode_id, attached, visitor)) return;
    begin_index = detached.end;
  }
}

void NamespaceStore::put_segment(InodeId inode_id, uint64_t segment_index,
                                 const proto::ExtentPage& segment, SegmentChange& change) {
  const std::optional<IndexRange> range = find_detached_range(inode_id, segment_index);
  const uint64_t old_bytes = replace_segment_record(inode_id, segment_index, segment);
  change.added_bytes += sum_lengths(segment);
  change.removed_bytes +=
      range && range->begin <= segment_index
          ? reattach_range(inode_id, *range, {segment_index, segment_index + 1}, old_bytes)
          : old_bytes;
}

void NamespaceStore::erase_segments(InodeId inode_id, uint64_t begin_index, uint64_t end_index,
                                    SegmentChange& change) {
  std::vector<uint64_t> segment_indices;
  IndexRange remainder{end_index, end_index};
  scan_segments(inode_id, begin_index, end_index,
                make_erasure_selector(work_budget_, segment_indices, remainder.begin));
  for (const uint64_t index : segment_indices) {
    change.removed_bytes += replace_segment_record(inode_id, index, {});
  }
  if (remainder.begin < remainder.end) detach_range(inode_id, remainder);
}

void NamespaceStore::limit_allocated_bytes(proto::Attributes& inode, uint64_t max_bytes) {
  proto::DetachedTotals totals = get_detached_totals(inode.inode_id());
  inode.set_has_detached_segments(totals.range_count() > 0);
  if (totals.range_count() == 0 || inode.allocated_bytes() <= max_bytes) return;
  totals.set_uncounted_bytes(totals.uncounted_bytes() + inode.allocated_bytes() - max_bytes);
  put_detached_totals(inode.inode_id(), totals);
  inode.set_allocated_bytes(max_bytes);
}

void NamespaceStore::erase_detached_segments(WorkBudget budget) {
  while (totals_.detached_range_count() > 0 && !budget.is_exhausted()) {
    const InodeId inode_id = advance_erasure_cursor();
    const IndexRange range = find_detached_range(inode_id, 0).value();
    std::vector<uint64_t> segment_indices;
    IndexRange erased = range;
    scan_segment_records(inode_id, range,
                         make_erasure_selector(budget, segment_indices, erased.end));
    uint64_t erased_bytes = 0;
    for (const uint64_t index : segment_indices) {
      erased_bytes += replace_segment_record(inode_id, index, {});
    }
    const uint64_t counted_bytes = reattach_range(inode_id, range, erased, erased_bytes);
    if (Result<proto::Attributes> inode = get_inode(inode_id)) {
      inode->set_has_detached_segments(get_detached_totals(inode_id).range_count() > 0);
      inode->set_allocated_bytes(inode->allocated_bytes() - counted_bytes);
      put_inode(*inode);
    }
    budget.charge_work(3 * kRecordWork);  // The range, its totals and the inode.
  }
}

proto::DetachedTotals NamespaceStore::get_detached_totals(InodeId inode_id) const {
  // A view of a snapshot has no totals.
  if (totals_.last_inode_sequence() != 0 && totals_.detached_range_count() == 0) return {};
  const std::string key = make_key(Table::kDetachedTotals, {inode_id});
  return parse_record<proto::DetachedTotals>(key, store_.get(key).value_or(""));
}

void NamespaceStore::scan_detached_ranges(InodeId first_inode_id,
                                          const Visitor<InodeId, IndexRange>& visitor) const {
  store_.scan(make_key(Table::kDetachedRanges, {first_inode_id}),
              make_prefix_end(make_key(Table::kDetachedRanges, {})),
              [&](std::string_view key, std::string_view value) {
                return visitor(parse_key_field(key, 0), parse_detached_range(key, value));
              });
}

bool NamespaceStore::scan_segment_records(InodeId inode_id, IndexRange range,
                                          const SegmentVisitor& visitor) const {
  if (range.begin >= range.end) return true;
  bool continues = true;
  store_.scan(make_key(Table::kSegments, {inode_id, range.begin}),
              make_key(Table::kSegments, {inode_id, range.end}),
              [&](std::string_view key, std::string_view value) {
                continues =
                    visitor(parse_key_field(key, 1), parse_record<proto::ExtentPage>(key, value));
                return continues;
              });
  return continues;
}

proto::ExtentPage NamespaceStore::get_segment_record(InodeId inode_id,
                                                     uint64_t segment_index) const {
  const std::string key = make_key(Table::kSegments, {inode_id, segment_index});
  return parse_record<proto::ExtentPage>(key, store_.get(key).value_or(""));
}

uint64_t NamespaceStore::replace_segment_record(InodeId inode_id, uint64_t segment_index,
                                                const proto::ExtentPage& segment) {
  const proto::ExtentPage old_segment = get_segment_record(inode_id, segment_index);
  auto dropped_keys = make_chunk_keys(old_segment);
  for (const auto& keys : make_chunk_keys(segment)) {
    if (dropped_keys.erase(keys) > 0) continue;
    const uint64_t reference_count = read_reference_count(store_, keys.first);
    write_reference_count(store_, keys.first, reference_count + 1);
    if (reference_count == 0) store_.put(keys.second, "");
  }
  for (const auto& keys : dropped_keys) {
    if (const uint64_t count = read_reference_count(store_, keys.first); count > 1) {
      write_reference_count(store_, keys.first, count - 1);
      continue;
    }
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
  return sum_lengths(old_segment);
}

std::optional<IndexRange> NamespaceStore::find_detached_range(InodeId inode_id,
                                                              uint64_t segment_index) const {
  std::optional<IndexRange> range;
  if (get_detached_totals(inode_id).range_count() == 0) return range;
  store_.scan(make_key(Table::kDetachedRanges, {inode_id, segment_index}) + '\0',
              make_prefix_end(make_key(Table::kDetachedRanges, {inode_id})),
              [&](std::string_view key, std::string_view value) {
                range = parse_detached_range(key, value);
                return false;
              });
  return range;
}

void NamespaceStore::detach_range(InodeId inode_id, IndexRange range) {
  proto::DetachedTotals totals = get_detached_totals(inode_id);
  for (auto next = find_detached_range(inode_id, range.begin); next && next->begin <= range.end;
       next = find_detached_range(inode_id, next->end)) {
    erase_detached_range(inode_id, *next, totals);
    range = {std::min(range.begin, next->begin), std::max(range.end, next->end)};
  }
  add_detached_range(inode_id, range, totals);
  put_detached_totals(inode_id, totals);
}

uint64_t NamespaceStore::reattach_range(InodeId inode_id, IndexRange detached, IndexRange erased,
                                        uint64_t erased_bytes) {
  proto::DetachedTotals totals = get_detached_totals(inode_id);
  erase_detached_range(inode_id, detached, totals);
  add_detached_range(inode_id, {detached.begin, erased.begin}, totals);
  add_detached_range(inode_id, {erased.end, detached.end}, totals);
  const uint64_t uncounted_bytes = std::min(erased_bytes, totals.uncounted_bytes());
  totals.set_uncounted_bytes(totals.uncounted_bytes() - uncounted_bytes);
  put_detached_totals(inode_id, totals);
  return erased_bytes - uncounted_bytes;
}

void NamespaceStore::add_detached_range(InodeId inode_id, IndexRange range,
                                        proto::DetachedTotals& totals) {
  if (range.begin >= range.end) return;
  proto::DetachedRange record;
  record.set_begin_index(range.begin);
  store_.put(make_key(Table::kDetachedRanges, {inode_id, range.end}), record.SerializeAsString());
  totals.set_range_count(totals.range_count() + 1);
  totals_.set_detached_range_count(totals_.detached_range_count() + 1);
}

void NamespaceStore::erase_detached_range(InodeId inode_id, IndexRange range,
                                          proto::DetachedTotals& totals) {
  store_.erase(make_key(Table::kDetachedRanges, {inode_id, range.end}));
  totals.set_range_count(totals.range_count() - 1);
  totals_.set_detached_range_count(totals_.detached_range_count() - 1);
}

void NamespaceStore::put_detached_totals(InodeId inode_id, const proto::DetachedTotals& totals) {
  const std::string key = make_key(Table::kDetachedTotals, {inode_id});
  if (totals.range_count() > 0) {
    store_.put(key, totals.SerializeAsString());
  } else {
    store_.erase(key);
  }
}

// A scan from the start of the table would pass the tombstones of all finished ranges.
InodeId NamespaceStore::advance_erasure_cursor() {
  InodeId next_id = 0;
  const auto select_first = [&](InodeId inode_id, IndexRange) {
    next_id = inode_id;
    return false;
  };
  scan_detached_ranges(totals_.erasure_inode_id(), select_first);
  if (next_id == 0) scan_detached_ranges(0, select_first);
  CAPFS_CHECK(next_id != 0, "the metadata store has none of detached_range_count={}",
              totals_.detached_range_count());
  totals_.set_erasure_inode_id(next_id);
  return next_id;
}

bool NamespaceStore::is_chunk_live(const proto::ChunkId& chunk_id) const {
  return get_reference_count(chunk_id) > 0;
}

uint64_t NamespaceStore::get_reference_count(const proto::ChunkId& chunk_id) const {
  return read_reference_count(
      store_, make_key(Table::kChunks, {chunk_id.session_id(), chunk_id.sequence()}));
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

}  // namespace capfs::files
