#pragma once

#include <absl/container/flat_hash_set.h>

#include <array>

#include "base/event_loop.h"
#include "base/ids.h"
#include "protocol/session.pb.h"

namespace capfs::files {

// Chooses the credits of a shard's sessions during one term, so that excess load waits in the
// clients. The windows bound the leader's queues. The send interval bounds the queues in front of
// the leader, in the network and the kernel, which Raft and the renewals share with the requests.
// See journal/session-credits.md.
class CreditPolicy {
 public:
  explicit CreditPolicy(EventLoop& loop) : loop_(loop), update_time_(loop.get_time()) {}

  // Call for each message of requests.
  void record_demand(SessionId session_id, bool has_backlog);
  // `duration` is that of one confirmation of the leadership.
  void record_confirmation(Duration duration);
  // Call before get_credits(). `queue_wait` is the time that a request spends in the leader's
  // queues.
  void update_credits(Duration queue_wait);

  // Returns false if a lookup must not get its siblings now. Their grants and bytes cost up to 100
  // times as much as the lookup, and many sessions can ask for them before any queue has grown.
  bool admit_sibling_lookup();

  proto::SessionCredits get_credits(SessionId session_id, size_t session_count) const;
  bool is_withholding_credits() const { return pool_size_ < kMaxPoolSize || send_interval_ > 0s; }

 private:
  static constexpr size_t kMaxPoolSize = 65536;

  // The sessions that were added in the current period or in the one before.
  struct RecentSessions {
    void add_session(SessionId session_id) { periods[0].insert(session_id); }
    void start_period() { periods[1] = std::exchange(periods[0], {}); }
    bool has_session(SessionId session_id) const {
      return periods[0].contains(session_id) || periods[1].contains(session_id);
    }
    size_t estimate_count() const { return std::max(periods[0].size(), periods[1].size()); }

    std::array<absl::flat_hash_set<SessionId>, 2> periods;
  };

  EventLoop& loop_;
  TimePoint update_time_;
  uint64_t update_count_ = 0;
  RecentSessions active_sessions_;
  RecentSessions backlogged_sessions_;
  // Divided once among all sessions, and once more among those with a backlog.
  size_t pool_size_ = kMaxPoolSize;
  Duration min_confirmation_duration_ = Duration::max();
  TimePoint last_confirmation_time_;
  Duration last_confirmation_delay_{};
  // The longest since the last update, and the moving average of those maxima.
  Duration recent_delay_{};
  Duration queueing_delay_{};
  Duration send_interval_{};
  TimePoint sibling_refill_time_ = TimePoint::min();
};

}  // namespace capfs::files
