#include "sim/world/file_content.h"

#include <algorithm>

namespace capfs::sim {

FileContent::ExtentMap::const_iterator FileContent::find_extent(uint64_t offset) const {
  const auto next = extents_.upper_bound(offset);
  if (next == extents_.begin()) return next;
  const auto previous = std::prev(next);
  return previous->first + previous->second.size() > offset ? previous : next;
}

uint64_t FileContent::count_stored_bytes(uint64_t offset, uint64_t size) const {
  const uint64_t end = offset + size;
  uint64_t byte_count = 0;
  for (auto it = find_extent(offset); it != extents_.end() && it->first < end; ++it) {
    byte_count += std::min(end, it->first + it->second.size()) - std::max(offset, it->first);
  }
  return byte_count;
}

uint64_t FileContent::find_stored_byte(uint64_t index) const {
  auto it = extents_.begin();
  for (; index >= it->second.size(); ++it) index -= it->second.size();
  return it->first + index;
}

Buffer FileContent::read(uint64_t offset, uint64_t size) const {
  if (offset >= size_) return {};
  const uint64_t end = offset + std::min(size, size_ - offset);
  Buffer result = Buffer::allocate(end - offset);
  char* output = result.get_mutable_data();
  uint64_t position = offset;
  for (auto it = find_extent(offset); it != extents_.end() && it->first < end; ++it) {
    const uint64_t begin = std::max(position, it->first);
    output = std::fill_n(output, begin - position, '\0');
    position = std::min(end, it->first + it->second.size());
    output = std::copy_n(it->second.data() + (begin - it->first), position - begin, output);
  }
  std::fill_n(output, end - position, '\0');
  return result;
}

void FileContent::write(uint64_t offset, Buffer data) {
  if (data.empty()) return;
  punch_hole(offset, data.size());
  size_ = std::max(size_, offset + data.size());
  stored_bytes_ += data.size();
  extents_.emplace(offset, std::move(data));
}

void FileContent::punch_hole(uint64_t offset, uint64_t size) {
  if (size == 0 || offset >= size_) return;
  const uint64_t end = offset + std::min(size, size_ - offset);
  stored_bytes_ -= count_stored_bytes(offset, end - offset);
  for (auto it = find_extent(offset); it != extents_.end() && it->first < end;) {
    const auto [begin, data] = *it;
    it = extents_.erase(it);
    if (begin < offset) extents_.emplace(begin, data.slice(0, offset - begin));
    if (begin + data.size() > end) {
      extents_.emplace(end, data.slice(end - begin, begin + data.size() - end));
    }
  }
}

void FileContent::truncate(uint64_t size) {
  if (size < size_) punch_hole(size, size_ - size);
  size_ = size;
}

}  // namespace capfs::sim
