#include "client/delta/piece_index.h"

#include <algorithm>
#include <map>

namespace capfs {
namespace {

// Any run of this many pieces leads to its chunk, whose list then locates all the others.
constexpr size_t kSamplingInterval = 4;
// The string and its allocation.
constexpr uint64_t kRecordOverheadBytes = 96;
// A slot of 9 bytes, at the lowest load factor.
constexpr uint64_t kBytesPerKey = 21;

proto::PieceSource parse_record(std::string_view record) {
  proto::PieceSource source;
  if (!source.ParseFromArray(record.data(), static_cast<int>(record.size()))) source.Clear();
  return source;
}

std::vector<uint32_t> sample_keys(std::string_view record) {
  const proto::PieceSource source = parse_record(record);
  if (!parse_digest(source.chunk().digest())) return {};
  std::vector<Piece> pieces = parse_piece_list(source.piece_list(), source.chunk().size());
  std::erase_if(pieces, [](const Piece& piece) { return piece.hash == kZeroPieceHash; });
  std::vector<uint32_t> keys;
  // The first piece starts at the chunk's boundary, so it does not occur in shifted data.
  for (size_t index = pieces.size() > 1 ? 1 : 0; index < pieces.size();
       index += kSamplingInterval) {
    keys.push_back(static_cast<uint32_t>(pieces[index].hash));
  }
  return keys;
}

uint64_t compute_charged_bytes(std::string_view record, size_t key_count) {
  return record.size() + kRecordOverheadBytes + (key_count * kBytesPerKey);
}

}  // namespace

bool PieceIndex::add_source(std::string_view record) {
  const std::vector<uint32_t> keys = sample_keys(record);
  const bool is_redundant = std::ranges::all_of(keys, [&](uint32_t key) {
    const auto entry = record_ids_.find(key);
    return entry != record_ids_.end() && records_[entry->second - first_record_id_] == record;
  });
  if (is_redundant) return false;
  const auto record_id = static_cast<RecordId>(first_record_id_ + records_.size());
  records_.emplace_back(record);
  for (const uint32_t key : keys) record_ids_[key] = record_id;
  used_bytes_ += compute_charged_bytes(record, keys.size());
  while (used_bytes_ > capacity_bytes_) evict_oldest_source();
  return true;
}

void PieceIndex::evict_oldest_source() {
  const std::vector<uint32_t> keys = sample_keys(records_.front());
  for (const uint32_t key : keys) {
    const auto entry = record_ids_.find(key);
    if (entry != record_ids_.end() && entry->second == first_record_id_) record_ids_.erase(entry);
  }
  used_bytes_ -= compute_charged_bytes(records_.front(), keys.size());
  records_.pop_front();
  ++first_record_id_;
}

std::vector<proto::PieceSource> PieceIndex::find_sources(std::span<const Piece> pieces) const {
  std::map<size_t, size_t> hit_counts;  // By index in records_.
  for (const Piece& piece : pieces) {
    const auto entry = record_ids_.find(static_cast<uint32_t>(piece.hash));
    if (entry != record_ids_.end()) ++hit_counts[entry->second - first_record_id_];
  }
  std::vector<std::pair<size_t, size_t>> ranking(hit_counts.begin(), hit_counts.end());
  std::ranges::sort(ranking, std::greater(),
                    [](const auto& entry) { return std::pair(entry.second, entry.first); });
  ranking.resize(std::min(ranking.size(), kMaxSourceCount));
  std::ranges::sort(ranking, std::greater());
  std::vector<proto::PieceSource> sources;
  sources.reserve(ranking.size());
  for (const auto& [index, hit_count] : ranking) sources.push_back(parse_record(records_[index]));
  return sources;
}

size_t PieceIndex::estimate_piece_count(std::span<const Piece> pieces) const {
  return kSamplingInterval * std::ranges::count_if(pieces, [&](const Piece& piece) {
           return record_ids_.contains(static_cast<uint32_t>(piece.hash));
         });
}

}  // namespace capfs
