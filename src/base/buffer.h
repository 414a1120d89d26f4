#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string_view>

namespace capfs {

// A reference-counted view of bytes. Copies and slices share the storage. The bytes must not
// change once a second owner can see them, which makes a Buffer safe to pass between threads.
class Buffer {
 public:
  Buffer() = default;
  // Adopts storage that `data` keeps alive.
  Buffer(std::shared_ptr<char> data, size_t size)
      : data_(std::move(data)), size_(size), storage_size_(size) {}

  // The content is uninitialized. Fill it through get_mutable_data().
  static Buffer allocate(size_t size);
  static Buffer copy_from(std::string_view bytes);
  // Copies only if there is more than one part.
  static Buffer concatenate(std::span<const Buffer> parts);

  const char* data() const { return data_.get(); }
  size_t size() const { return size_; }
  // The size of the storage that this view keeps alive, which exceeds size() for a slice.
  size_t get_storage_size() const { return storage_size_; }
  bool empty() const { return size_ == 0; }
  std::string_view get_view() const { return {data_.get(), size_}; }
  char* get_mutable_data() { return data_.get(); }

  // Requires offset + size <= this->size(). The slice keeps the whole storage alive.
  Buffer slice(size_t offset, size_t size) const;

 private:
  std::shared_ptr<char> data_;
  size_t size_ = 0;
  size_t storage_size_ = 0;
};

}  // namespace capfs
