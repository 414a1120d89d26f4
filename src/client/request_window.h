#pragma once

#include "base/async.h"
#include "protocol/session.pb.h"

namespace capfs {

// Limits a session's outstanding requests to the smaller of two windows. The leader's bounds its
// own queues. The local one bounds the replies that wait in a client that lacks CPU time, ahead of
// the answers to its renewals. See journal/session-credits.md.
class RequestWindow {
 public:
  explicit RequestWindow(EventLoop& loop) : loop_(loop), credits_(loop, 1) {}

  Task<Semaphore::Permit> acquire_credit() { return credits_.acquire(); }
  bool has_backlog() const { return credits_.get_waiter_count() > 0; }
  void set_leader_credits(const proto::SessionCredits& credits);
  // Call when the shard has accepted or answered a request that has a credit.
  void record_answer(TimePoint submit_time, Duration lease_duration);

 private:
  static constexpr uint32_t kInitialSize = 32;

  uint32_t get_size() const { return std::min(leader_size_, local_size_); }

  EventLoop& loop_;
  Semaphore credits_;
  uint32_t leader_size_ = 1;
  Duration send_interval_{};
  uint32_t local_size_ = kInitialSize;
  TimePoint reduction_time_;
};

}  // namespace capfs
