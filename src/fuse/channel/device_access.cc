#include "fuse/channel/device_access.h"

#include <thread>

namespace capfs::fuse {
namespace {

constexpr std::chrono::microseconds kPollInterval(100);

}  // namespace

DeviceAccess::Scope::Scope(DeviceAccess& access) : access_(access) {
  ++access_.scope_count_;
  while (access_.is_suspended_) {
    --access_.scope_count_;
    while (access_.is_suspended_) std::this_thread::sleep_for(kPollInterval);
    ++access_.scope_count_;
  }
}

void DeviceAccess::suspend_calls() {
  is_suspended_ = true;
  while (scope_count_ > 0) std::this_thread::sleep_for(kPollInterval);
}

}  // namespace capfs::fuse
