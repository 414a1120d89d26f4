#include "client/chunk_io/transfer_window.h"

#include <algorithm>

namespace capfs {
namespace {

constexpr uint64_t kMaxWindowBytes = 64 * kMiB;
constexpr uint64_t kInitialWindowBytes = 5 * kMiB;
constexpr uint64_t kMinShortWindowBytes = 5 * kMiB;
constexpr uint64_t kMinBulkWindowBytes = 2 * kMiB;
// What competing clients may have in flight together for each server, whatever the delay.
constexpr uint64_t kSharedBytesPerServer = 4 * kMiB;
constexpr Duration kTargetQueueDelay = 25ms;
constexpr Duration kBaseLatencyLifetime = 10min;
constexpr Duration kPermitTimeout = 500ms;
constexpr Duration kIdleTimeout = 1s;

}  // namespace

proto::TransferClass classify_transfer(uint64_t file_size, uint32_t transfer_size) {
  if (transfer_size <= TransferWindow::kMaxExemptSize) return proto::TRANSFER_CLASS_UNLIMITED;
  return file_size <= kMaxSmallFileSize ? proto::TRANSFER_CLASS_SHORT : proto::TRANSFER_CLASS_BULK;
}

TransferWindow::TransferWindow(EventLoop& loop, proto::TransferClass transfer_class)
    : loop_(loop),
      transfer_class_(transfer_class),
      client_id_(loop.generate_random()),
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

void TransferWindow::record_reply(uint32_t size, Duration latency, uint32_t client_count,
                                  uint32_t server_count) {
  if (is_exempt(size)) return;
  reply_time_ = loop_.get_time();
  if (latency < base_latency_ || reply_time_ >= base_latency_expiry_) {
    base_latency_ = latency;
    base_latency_expiry_ = reply_time_ + kBaseLatencyLifetime;
  }
  const uint64_t min_bytes =
      transfer_class_ == proto::TRANSFER_CLASS_SHORT ? kMinShortWindowBytes : kMinBulkWindowBytes;
  const uint64_t target_share_bytes =
      client_count <= 1 ? kMaxWindowBytes
                        : std::clamp(kSharedBytesPerServer * server_count / client_count, min_bytes,
                                     kMaxWindowBytes);
  // Grows gradually, because the first of several clients that start together is counted alone.
  share_bytes_ = std::min(target_share_bytes, share_bytes_ + (uint64_t{2} * size));
  // The replies of one full window change it by half.
  const uint64_t step_bytes = size / 2;
  delay_limited_bytes_ = latency > base_latency_ + kTargetQueueDelay
                             ? delay_limited_bytes_ - std::min(delay_limited_bytes_, step_bytes)
                             : std::min(kMaxWindowBytes, delay_limited_bytes_ + step_bytes);
  update_capacity();
}

bool TransferWindow::is_exempt(uint32_t size) const {
  return transfer_class_ == proto::TRANSFER_CLASS_UNLIMITED || size <= kMaxExemptSize;
}

void TransferWindow::update_capacity() {
  pending_bytes_.set_capacity(std::max(share_bytes_, delay_limited_bytes_));
}

Task<> TransferWindow::hold_permit(Semaphore::Permit permit) {
  co_await sleep_for(loop_, kPermitTimeout);
  permit.reset();
}

}  // namespace capfs
