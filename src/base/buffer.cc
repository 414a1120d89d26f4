#include "base/buffer.h"

#include <algorithm>

#include "base/buffer_pool.h"
#include "base/check.h"

namespace capfs {

Buffer Buffer::allocate(size_t size) {
  if (size >= BufferPool::kSlotSize / 8 * 7 && size <= BufferPool::kSlotSize) {
    return {BufferPool::get_instance().allocate_slot(size), size};
  }
  const auto storage = std::make_shared_for_overwrite<char[]>(size);
  return {std::shared_ptr<char>(storage, storage.get()), size};
}

Buffer Buffer::copy_from(std::string_view bytes) {
  Buffer buffer = allocate(bytes.size());
  std::ranges::copy(bytes, buffer.get_mutable_data());
  return buffer;
}

Buffer Buffer::concatenate(std::span<const Buffer> parts) {
  if (parts.size() == 1) return parts.front();
  size_t total_size = 0;
  for (const Buffer& part : parts) total_size += part.size();
  Buffer buffer = allocate(total_size);
  char* output = buffer.get_mutable_data();
  for (const Buffer& part : parts) output = std::copy_n(part.data(), part.size(), output);
  return buffer;
}

Buffer Buffer::slice(size_t offset, size_t size) const {
  CAPFS_CHECK(offset <= size_ && size <= size_ - offset, "offset={} size={} buffer_size={}", offset,
              size, size_);
  Buffer view(std::shared_ptr<char>(data_, data_.get() + offset), storage_size_);
  view.size_ = size;
  return view;
}

}  // namespace capfs
