#include "client/request_window.h"

namespace capfs {
namespace {

constexpr uint32_t kMinSize = 2;
// The window is halved when an answer takes more than this fraction of the lease, and doubles in
// each round trip while answers take less than a quarter of that.
constexpr int kLeaseDivisor = 20;

}  // namespace

void RequestWindow::set_leader_credits(const proto::SessionCredits& credits) {
  leader_size_ = credits.window_size();
  send_interval_ = credits.send_interval_ms() * 1ms;
  credits_.set_capacity(get_size());
}

void RequestWindow::record_answer(TimePoint submit_time, Duration lease_duration) {
  const TimePoint now = loop_.get_time();
  // A leader that paces its sessions causes this delay itself, and needs large messages.
  const Duration delay = now - submit_time - (2 * send_interval_);
  const Duration max_delay = lease_duration / kLeaseDivisor;
  if (delay > max_delay && submit_time > reduction_time_) {
    local_size_ = std::max(get_size() / 2, kMinSize);
    reduction_time_ = now;
  } else if (delay < max_delay / 4 &&
             local_size_ < (has_backlog() ? std::max(leader_size_, kInitialSize) : kInitialSize)) {
    ++local_size_;
  }
  credits_.set_capacity(get_size());
}

}  // namespace capfs
