#include "rpc/congestion_selector.h"

namespace capfs {

CongestionSelector::Action CongestionSelector::record_write(size_t byte_count, TimePoint now) {
  const bool is_large = byte_count >= kMinBurstWriteBytes;
  const bool is_idle = now >= idle_time_;
  if (is_large) idle_time_ = now + kIdleDuration;
  burst_bytes_ = (is_idle ? 0 : burst_bytes_) + byte_count;
  // Under CUBIC, a small write would also reset the window.
  if (is_idle && (is_large || !is_bbr_selected_)) {
    is_bbr_selected_ = true;
    return Action::kStartBbr;
  }
  if (!is_bbr_selected_ || burst_bytes_ <= kMaxBurstBytes) return Action::kNone;
  is_bbr_selected_ = false;
  return Action::kSelectCubic;
}

}  // namespace capfs
