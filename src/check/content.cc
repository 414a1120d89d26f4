#include "check/content.h"

namespace capfs::check {
namespace {

uint64_t compute_word(uint64_t run_id, uint32_t write_id, uint64_t offset) {
  uint64_t hash = (run_id ^ (uint64_t{write_id} << 32) ^ offset) * 0x9e3779b97f4a7c15;
  hash = (hash ^ (hash >> 32)) * 0xbf58476d1ce4e5b9;
  return (hash & 0xffffffff00000000) | write_id;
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
  for (const uint64_t word : words.first(length / kWordSize)) {
    const auto write_id = static_cast<uint32_t>(word);
    const bool is_valid = word == (write_id == kZeros ? 0 : compute_word(run_id, write_id, offset));
    append_run(runs, is_valid ? write_id : kCorruptBytes, kWordSize);
    offset += kWordSize;
  }
  if (length % kWordSize != 0) append_run(runs, kCorruptBytes, length % kWordSize);
  return runs;
}

}  // namespace capfs::check
