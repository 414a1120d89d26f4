#include "client/chunk_io/transfer_window.h"

#include <algorithm>

#include "protocol/block_codec.h"

#include "base/x_knob.h"

namespace capfs {
namespace {

X_KNOB(uint64_t, kMaxWindowBytes, 64 * kMiB);
X_KNOB(uint64_t, kInitialWindowBytes, 5 * kMiB);
X_KNOB(uint64_t, kMinShortWindowBytes, 5 * kMiB);
X_KNOB(uint64_t, kMinBulkWindowBytes, 2 * kMiB);
// What competing clients may have in flight together for each server, whatever the delay.
X_KNOB(uint64_t, kSharedBytesPerServer, 4 * kMiB);
X_KNOB(Duration, kTargetQueueDelay, 25ms);
X_KNOB(Duration, kBaseLatencyLifetime, 10min);
// Keeps a link busy while one transfer is being verified and another one requested.
X_KNOB(uint64_t, kMinLinkWindowBytes, 3 * kMiB);
X_KNOB(Duration, kMaxPermitTimeout, 500ms);
X_KNOB(Duration, kPermitPollInterval, 25ms);
X_KNOB(Duration, kIdleTimeout, 1s);

}  // namespace

proto::TransferClass classify_transfer(uint64_t file_size, uint32_t transfer_size) {
  if (transfer_size <= TransferWindow::kMaxExemptSize) return proto::TRANSFER_CLASS_UNLIMITED;
  return file_size <= kMaxSmallFileSize ? proto::TRANSFER_CLASS_SHORT : proto::TRANSFER_CLASS_BULK;
}

TransferWindow::TransferWindow(EventLoop& loop, proto::TransferClass transfer_class)
    : loop_(loop),
      transfer_class_(transfer_class),
      client_id_(loop.generate_random()),
      link_limited_bytes_(kInitialWindowBytes),
      share_bytes_(kInitialWindowBytes),
      pending_bytes_(loop, share_bytes_),
      reply_time_(loop.get_time()) {}

Task<> TransferWindow::admit_transfer(uint32_t size, TaskScope* scope) {
  if (is_exempt(size)) co_return;
  if (pending_bytes_.get_used_count() == 0 && loop_.get_time() - reply_time_ > kIdleTimeout) {
    delay_limited_bytes_ = 0;
    update_capacity();
  }
  scope->spawn(hold_permit(co_await pending_bytes_.acquire(size)));
}

proto::TransferTag TransferWindow::make_tag(uint32_t size) const {
  proto::TransferTag tag;
  if (is_exempt(size)) return tag;
  tag.set_transfer_class(transfer_class_);
  tag.set_client_id(client_id_);
  return tag;
}

Duration TransferWindow::BaseLatency::record_sample(Duration latency, TimePoint now) {
  if (latency < value || now >= expiry_time) *this = {latency, now + kBaseLatencyLifetime};
  return value;
}

void TransferWindow::record_reply(const ReplySample& reply) {
  if (is_exempt(reply.size)) return;
  reply_time_ = loop_.get_time();
  update_server_limit(reply);
  if (!reply.is_small_part) {
    mean_latency_ = ((3 * mean_latency_.value_or(reply.latency)) + reply.latency) / 4;
    update_link_limit(reply);
  }
  update_capacity();
}

void TransferWindow::record_reused_bytes(uint32_t size) {
  raise_link_limit(size / 2);
  update_capacity();
}

void TransferWindow::update_server_limit(const ReplySample& reply) {
  const Duration base_latency = base_latency_.record_sample(reply.latency, reply_time_);
  const uint64_t min_bytes =
      transfer_class_ == proto::TRANSFER_CLASS_SHORT ? kMinShortWindowBytes : kMinBulkWindowBytes;
  const uint64_t target_share_bytes =
      reply.client_count <= 1
          ? kMaxWindowBytes
          : std::clamp(kSharedBytesPerServer * reply.server_count / reply.client_count, min_bytes,
                       kMaxWindowBytes);
  // Grows gradually, because the first of several clients that start together is counted alone.
  share_bytes_ = std::min(target_share_bytes, share_bytes_ + (uint64_t{2} * reply.size));
  // The replies of one full window change it by half.
  const uint64_t step_bytes = reply.size / 2;
  delay_limited_bytes_ = reply.latency > base_latency + kTargetQueueDelay
                             ? delay_limited_bytes_ - std::min(delay_limited_bytes_, step_bytes)
                             : std::min(kMaxWindowBytes, delay_limited_bytes_ + step_bytes);
}

// The network holds about twice the bandwidth-delay product, plus kTargetQueueDelay.
void TransferWindow::update_link_limit(const ReplySample& reply) {
  const Duration latency = reply.latency - std::min(reply.latency, reply.service_time);
  // Transfers that share a link end together, so more are needed to fill it during their service.
  const Duration max_latency = (2 * base_network_latency_.record_sample(latency, reply_time_)) +
                               kTargetQueueDelay + std::min(reply.service_time, kTargetQueueDelay);
  if (latency > max_latency) {
    link_limited_bytes_ = std::max(kMinLinkWindowBytes, link_limited_bytes_ - (reply.size / 2));
  } else {
    raise_link_limit(2 * latency < max_latency ? reply.size : reply.size / 4);
  }
}

// Only a full window shows that the link can take more.
void TransferWindow::raise_link_limit(uint32_t step_bytes) {
  if (pending_bytes_.get_used_count() + kMaxChunkSize <= link_limited_bytes_) return;
  link_limited_bytes_ = std::min(kMaxWindowBytes, link_limited_bytes_ + step_bytes);
}

Duration TransferWindow::get_permit_timeout() const {
  return std::min(kMaxPermitTimeout,
                  (3 * mean_latency_.value_or(kMaxPermitTimeout)) + kTargetQueueDelay);
}

bool TransferWindow::is_exempt(uint32_t size) const {
  return transfer_class_ == proto::TRANSFER_CLASS_UNLIMITED || size <= kMaxExemptSize;
}

void TransferWindow::update_capacity() {
  pending_bytes_.set_capacity(
      std::min(link_limited_bytes_, std::max(share_bytes_, delay_limited_bytes_)));
}

Task<> TransferWindow::hold_permit(Semaphore::Permit permit) {
  const TimePoint start_time = loop_.get_time();
  while (loop_.get_time() - start_time < get_permit_timeout()) {
    co_await sleep_for(loop_, kPermitPollInterval);
  }
  permit.reset();
}

}  // namespace capfs
