#pragma once

#include <functional>

#include "rpc/leader_client.h"

namespace capfs {

struct LeaderRetryPolicy {
  // No attempt is repeated once this has expired.
  Duration timeout;
  // Applies to each replica in each attempt.
  Duration call_timeout;
  Duration retry_delay;
  // Selects LeaderClient::call_hedged().
  bool is_hedged = false;
  // Returns false for an error that a repetition cannot remove.
  std::function<bool(const Error&)> is_transient = std::not_fn(&LeaderClient::is_from_leader);
  // If set, runs after each `retry_delay`.
  std::function<Task<>()> prepare_retry;
};

// Repeats a call across leader changes, and returns the first success or the last error. `request`
// must be safe to repeat.
template <typename Response, typename Request>
Task<Result<Response>> call_leader_with_retries(EventLoop* loop, LeaderClient* leader,
                                                Request request, LeaderRetryPolicy policy) {
  const TimePoint deadline = loop->get_time() + policy.timeout;
  const CallOptions options{.timeout = policy.call_timeout};
  while (true) {
    auto call = policy.is_hedged ? leader->call_hedged<Response>(loop, request, options)
                                 : leader->call<Response>(request, options);
    auto reply = co_await std::move(call);
    if (reply) co_return std::move(reply->body);
    if (!policy.is_transient(reply.error()) || loop->get_time() >= deadline) {
      co_return tl::unexpected(std::move(reply.error()));
    }
    co_await sleep_for(*loop, policy.retry_delay);
    if (policy.prepare_retry) co_await policy.prepare_retry();
  }
}

}  // namespace capfs
