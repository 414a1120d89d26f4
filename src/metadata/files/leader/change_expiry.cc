#include "metadata/files/leader/change_expiry.h"

#include <algorithm>

#include "base/result.h"
#include "protocol/session_limits.h"

namespace capfs::files {

void refuse_expired_change(const proto::LeaderTime& now, proto::SessionRequest& request) {
  if (!request.has_earliest_send_time()) return;
  const proto::LeaderTime& send_time = request.earliest_send_time();
  const Duration delay(now.time_ns() - std::min(send_time.time_ns(), now.time_ns()));
  if (send_time.term_id() != now.term_id() || delay > kMaxChangeDelay) {
    request.mutable_refusal()->set_error_code(static_cast<uint32_t>(ErrorCode::kOverloaded));
    request.mutable_refusal()->set_error_message(fmt::format(
        "the change was sent in another term, or more than {} ms ago", kMaxChangeDelay / 1ms));
  }
  request.clear_earliest_send_time();
}

}  // namespace capfs::files
