#include "bench/content_pattern.h"

#include <algorithm>
#include <random>

namespace capfs {

ContentPattern::ContentPattern(uint64_t seed) {
  std::mt19937_64 random(seed);
  std::ranges::generate(base_page_, std::ref(random));
  page_seed_ = random();
}

std::string_view ContentPattern::generate_piece(uint64_t offset, size_t size, Page& storage) const {
  // The multiplier is odd, so each page of a file has its own key.
  const uint64_t page_key = (page_seed_ + (offset / sizeof(Page))) * 0x9e3779b97f4a7c15;
  std::ranges::transform(base_page_, storage.begin(),
                         [page_key](uint64_t word) { return word + page_key; });
  return std::string_view(reinterpret_cast<const char*>(storage.data()), sizeof(Page))
      .substr(offset % sizeof(Page), size);
}

void ContentPattern::fill_bytes(uint64_t offset, std::span<char> bytes) const {
  Page storage;
  for (size_t index = 0; index < bytes.size();) {
    const std::string_view piece = generate_piece(offset + index, bytes.size() - index, storage);
    index += piece.copy(&bytes[index], piece.size());
  }
}

std::optional<uint64_t> ContentPattern::find_mismatch(uint64_t offset,
                                                      std::string_view bytes) const {
  Page storage;
  while (!bytes.empty()) {
    const std::string_view expected = generate_piece(offset, bytes.size(), storage);
    if (!bytes.starts_with(expected)) {
      return offset + (std::ranges::mismatch(expected, bytes).in1 - expected.begin());
    }
    offset += expected.size();
    bytes.remove_prefix(expected.size());
  }
  return std::nullopt;
}

}  // namespace capfs
