#include "metadata/replica/forwarding_client.h"

#include "metadata/replica/forwarding.pb.h"

namespace capfs {
namespace {

// While the link stays down, one call fails at the end of each such period.
constexpr Duration kForwardingPeriod = 1min;

}  // namespace

CallOptions ForwardingClient::add_forwarding(CallOptions options) const {
  if (loop_.get_time() >= forwarding_end_time_) return options;
  proto::ForwardingOptions forwarding;
  forwarding.set_timeout_ms(options.timeout / 1ms);
  forwarding.set_has_high_priority(options.priority == Priority::kHigh);
  options.payload = Buffer::copy_from(forwarding.SerializeAsString());
  return options;
}

void ForwardingClient::record_failure(const Error& error) {
  if (error.code == ErrorCode::kTimeout || error.code == ErrorCode::kUnavailable) {
    forwarding_end_time_ = loop_.get_time() + kForwardingPeriod;
  }
}

std::optional<CallOptions> parse_forwarding_options(const RequestContext& caller) {
  proto::ForwardingOptions forwarding;
  if (caller.peer.role != Role::kServer || caller.payload.empty() ||
      !parse_body(caller.payload, forwarding)) {
    return std::nullopt;
  }
  return CallOptions{
      .timeout = forwarding.timeout_ms() * 1ms,
      .priority = forwarding.has_high_priority() ? Priority::kHigh : Priority::kNormal};
}

}  // namespace capfs
