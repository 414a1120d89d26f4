#include "data/scattered_payloads.h"

namespace capfs {
namespace {

constexpr size_t kMaxPayloadCount = 128;
constexpr size_t kMaxRangeCount = 32;
constexpr Duration kRangeTimeout = 100ms;
constexpr Duration kPayloadLifetime = 1s;

Counter& add_payload_counter(Metrics& metrics, const std::string& result) {
  return metrics.add_counter("capfs_data_scattered_payloads_total",
                             "Chunks whose bytes were to arrive in ranges", {{"result", result}});
}

}  // namespace

ScatteredPayloads::ScatteredPayloads(ServerContext& context)
    : context_(context),
      range_added_(context.loop),
      complete_count_(add_payload_counter(context.metrics, "complete")),
      incomplete_count_(add_payload_counter(context.metrics, "incomplete")) {}

Result<void> ScatteredPayloads::add_range(const ChunkKey& key,
                                          const proto::ScatterRangeRequest& request, Buffer bytes) {
  if (context_.find_own_membership(key.copyset_id) == nullptr) {
    return make_error(ErrorCode::kStaleEpoch,
                      "this server is not an active member of copyset_id={}", key.copyset_id);
  }
  if (payloads_.size() >= kMaxPayloadCount && !payloads_.contains(key)) {
    return make_error(ErrorCode::kOverloaded, "payload_count={} is reached", kMaxPayloadCount);
  }
  Payload& payload =
      payloads_.try_emplace(key, Payload{.total_size = request.total_size()}).first->second;
  if (expiry_.get_task_count() == 0) expiry_.spawn(remove_expired_payloads());
  const uint64_t end = request.offset() + bytes.size();
  const auto next = payload.ranges.lower_bound(request.offset());
  const uint64_t free_begin =
      next == payload.ranges.begin() ? 0 : std::prev(next)->first + std::prev(next)->second.size();
  const uint64_t free_end = next == payload.ranges.end() ? payload.total_size : next->first;
  if (bytes.empty() || request.total_size() != payload.total_size ||
      payload.total_size > kMaxChunkSize || request.offset() < free_begin || end > free_end ||
      payload.ranges.size() >= kMaxRangeCount) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "range=[{},{}) of total_size={} is empty, overlaps another or exceeds a limit",
        request.offset(), end, request.total_size());
  }
  payload.received_bytes += bytes.size();
  payload.expiry_time = context_.loop.get_time() + kPayloadLifetime;
  payload.ranges.emplace(request.offset(), std::move(bytes));
  range_added_.notify_all();
  return {};
}

Task<> ScatteredPayloads::forward_range(proto::ScatterRangeRequest request, Buffer bytes) {
  request.clear_session_key();
  std::vector<Task<>> calls;
  for (const ServerIndex index : context_.list_active_peers(request.copyset_id())) {
    calls.push_back(send_range(index, request, bytes));
  }
  co_await wait_for_all(context_.loop, std::move(calls));
}

Task<> ScatteredPayloads::send_range(ServerIndex server_index, proto::ScatterRangeRequest request,
                                     Buffer bytes) {
  std::ignore = co_await context_.caller.call<proto::ScatterRangeResponse>(
      server_index, std::move(request), std::move(bytes), kPayloadLifetime, kDataCallTimeout,
      Priority::kNormal, /*avoids_handshake=*/true);
}

Task<std::optional<Buffer>> ScatteredPayloads::take_payload(ChunkKey key) {
  uint32_t received_bytes = 0;
  for (TimePoint deadline = context_.loop.get_time() + kRangeTimeout;;) {
    const auto entry = payloads_.find(key);
    if (entry != payloads_.end() && entry->second.received_bytes > received_bytes) {
      received_bytes = entry->second.received_bytes;
      if (received_bytes == entry->second.total_size) break;
      deadline = context_.loop.get_time() + kRangeTimeout;
    }
    if (context_.loop.get_time() >= deadline) {
      incomplete_count_.Increment();
      co_return std::nullopt;
    }
    co_await range_added_.wait_for(deadline - context_.loop.get_time());
  }
  complete_count_.Increment();
  std::vector<Buffer> parts;
  for (const auto node = payloads_.extract(key);
       const auto& [offset, bytes] : node.mapped().ranges) {
    parts.push_back(bytes);
  }
  co_return co_await run_computation(&context_.loop, received_bytes, [parts = std::move(parts)] {
    return Buffer::concatenate(parts);
  });
}

Task<> ScatteredPayloads::remove_expired_payloads() {
  while (!payloads_.empty()) {
    co_await sleep_for(context_.loop, kPayloadLifetime);
    std::erase_if(payloads_, [this](const auto& entry) {
      return entry.second.expiry_time <= context_.loop.get_time();
    });
  }
}

}  // namespace capfs
