#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace capfs {

// Pseudo-random file content that is a function of a seed and the offset, and that is generated at
// the speed of memory. A page of another seed or another offset, or of zeros, differs in every
// word.
class ContentPattern {
 public:
  explicit ContentPattern(uint64_t seed);

  void fill_bytes(uint64_t offset, std::span<char> bytes) const;
  // Returns the file offset of the first wrong byte of `bytes`, which were read at `offset`.
  std::optional<uint64_t> find_mismatch(uint64_t offset, std::string_view bytes) const;

 private:
  using Page = std::array<uint64_t, 512>;

  // Returns the content from `offset` to the end of its page, at most `size` bytes, in `storage`.
  std::string_view generate_piece(uint64_t offset, size_t size, Page& storage) const;

  Page base_page_;
  uint64_t page_seed_;
};

}  // namespace capfs
