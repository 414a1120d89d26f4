#pragma once

#include <atomic>
#include <cstddef>

namespace capfs::fuse {

// Counts the threads that receive a request or send a reply. If the process exits during such a
// call, the kernel can fail that request, or pass it to the dying thread. Thread-safe.
class DeviceAccess {
 public:
  // Covers one system call. Its constructor blocks during a suspension.
  class Scope {
   public:
    explicit Scope(DeviceAccess& access);
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { --access_.scope_count_; }

   private:
    DeviceAccess& access_;
  };

  // Returns once no Scope exists.
  void suspend_calls();
  void resume_calls() { is_suspended_ = false; }

 private:
  std::atomic<size_t> scope_count_ = 0;
  std::atomic<bool> is_suspended_ = false;
};

}  // namespace capfs::fuse
