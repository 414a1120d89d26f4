#include "check/content.h"

#include "base/units.h"

namespace capfs::check {
namespace {

// A shifted write repeats a sequence of this many words, from a position that its ID determines.
// This many consecutive IDs share the sequence. It is prime, so no two chunks of a write are equal.
constexpr uint32_t kSequenceLength = 524'287;
// The first region of a file, and every eighth on average, is not taken from the sequence.
constexpr uint64_t kRegionSize = 64 * kKiB;
constexpr uint64_t kCompressibleRunSize = 4 * kKiB;

uint32_t compute_hash(uint64_t run_id, uint32_t id, uint64_t index) {
  uint64_t hash = (run_id ^ (uint64_t{id} << 32) ^ index) * 0x9e3779b97f4a7c15;
  hash = (hash ^ (hash >> 32)) * 0xbf58476d1ce4e5b9;
  return hash >> 32;
}

// Rotates `id` by `distance` among the IDs that share its sequence.
uint32_t rotate_id(uint32_t id, uint64_t distance) {
  return id - (id % kSequenceLength) + ((id + distance) % kSequenceLength);
}

// The result is never 0.
uint64_t make_word(uint32_t check_value, uint32_t encoded_id) {
  return (uint64_t{check_value | 1} << 32) | encoded_id;
}

uint64_t compute_word(uint64_t run_id, uint32_t write_id, uint64_t offset) {
  if (write_id == kZeros) return 0;
  if (write_id % 4 == 3) {
    const uint32_t hash = compute_hash(run_id, write_id, offset / kCompressibleRunSize);
    return make_word(hash + (offset % kCompressibleRunSize / kWordSize * 2), write_id);
  }
  if (write_id % 2 == 0 && offset >= kRegionSize &&
      compute_hash(run_id, write_id, offset / kRegionSize) % 8 != 0) {
    const uint32_t position = rotate_id(write_id, offset / kWordSize);
    return make_word(compute_hash(~run_id, position, 0), position);
  }
  return make_word(compute_hash(run_id, write_id, offset),
                   write_id ^ compute_hash(run_id, 0, offset));
}

uint32_t decode_word(uint64_t run_id, uint64_t word, uint64_t offset) {
  const auto encoded_id = static_cast<uint32_t>(word);
  for (const uint32_t write_id :
       {encoded_id, encoded_id ^ compute_hash(run_id, 0, offset),
        rotate_id(encoded_id, kSequenceLength - (offset / kWordSize % kSequenceLength))}) {
    if (word == compute_word(run_id, write_id, offset)) return write_id;
  }
  return kCorruptBytes;
}

void append_run(std::vector<ContentRun>& runs, uint32_t write_id, uint32_t length) {
  if (runs.empty() || runs.back().write_id != write_id) runs.push_back({write_id, 0});
  runs.back().length += length;
}

}  // namespace

void generate_content(uint64_t run_id, uint32_t write_id, uint64_t offset,
                      std::span<uint64_t> words) {
  for (uint64_t& word : words) {
    word = compute_word(run_id, write_id, offset);
    offset += kWordSize;
  }
}

std::vector<ContentRun> decode_content(uint64_t run_id, uint64_t offset,
                                       std::span<const uint64_t> words, size_t length) {
  std::vector<ContentRun> runs;
  uint32_t write_id = kZeros;
  for (const uint64_t word : words.first(length / kWordSize)) {
    if (word != compute_word(run_id, write_id, offset))
      write_id = decode_word(run_id, word, offset);
    append_run(runs, write_id, kWordSize);
    offset += kWordSize;
  }
  if (length % kWordSize != 0) append_run(runs, kCorruptBytes, length % kWordSize);
  return runs;
}

}  // namespace capfs::check
