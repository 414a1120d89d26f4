#pragma once

#include <memory>
#include <utility>

namespace capfs {

// A value of which another thread can read a constant version, which takes constant time to obtain.
// The first modification after share() copies the value. Not thread-safe.
template <typename T>
class CopyOnWrite {
 public:
  CopyOnWrite() = default;
  CopyOnWrite(CopyOnWrite&&) noexcept = default;
  CopyOnWrite& operator=(CopyOnWrite&&) noexcept = default;

  // The reference is valid until the next modify().
  const T& get() const { return *value_; }

  T& modify() {
    // use_count() would avoid some copies, but it does not synchronize with the reader.
    if (std::exchange(is_shared_, false)) value_ = std::make_shared<T>(*value_);
    return *value_;
  }

  std::shared_ptr<const T> share() const {
    is_shared_ = true;
    return value_;
  }

 private:
  std::shared_ptr<T> value_ = std::make_shared<T>();
  mutable bool is_shared_ = false;
};

}  // namespace capfs
