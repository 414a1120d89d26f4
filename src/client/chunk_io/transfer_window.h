#pragma once

#include "base/async.h"
#include "protocol/data.pb.h"

namespace capfs {

// The transfers of a file up to this size do not queue behind those of larger files.
inline constexpr uint64_t kMaxSmallFileSize = 16 * kMiB;

// The class of a transfer of `transfer_size` bytes of a file that has `file_size` bytes so far.
proto::TransferClass classify_transfer(uint64_t file_size, uint32_t transfer_size);

// Limits the bytes that one client has in flight to or from the data servers in one TransferClass,
// so that the queues of the network and of shared servers stay short. A delay in the network always
// shrinks the window. A delay within a server does so only down to this client's share of the
// servers, so a slow disk does not limit a client without competitors.
// See journal/transfer-windows.md. Owned by one event loop.
class TransferWindow {
 public:
  // A transfer up to this size does not wait.
  static constexpr uint32_t kMaxExemptSize = 256 * kKiB;

  struct ReplySample {
    uint32_t size = 0;
    bool is_small_part = false;  // Of `size`, too small to measure the network.
    Duration latency{};
    Duration service_time{};    // The part of `latency` that the server has reported.
    uint32_t client_count = 0;  // Of the reply.
    uint32_t server_count = 0;  // Of the cluster map.
  };

  TransferWindow(EventLoop& loop, proto::TransferClass transfer_class);

  // Waits for room, and counts `size` bytes until `scope` is destroyed. A transfer that takes much
  // longer than the recent ones stops counting, because it probably waits for a failed server.
  Task<> admit_transfer(uint32_t size, TaskScope* scope);
  // Describes a transfer of `size` bytes to the server.
  proto::TransferTag make_tag(uint32_t size) const;
  void record_reply(const ReplySample& reply);
  // Call before a transfer ends if `size` of its bytes came from the cache instead.
  void record_reused_bytes(uint32_t size);

 private:
  // The lowest recent value of a latency, which is taken to include no queueing.
  struct BaseLatency {
    // Returns the lowest value, including `latency`.
    Duration record_sample(Duration latency, TimePoint now);

    Duration value{};
    TimePoint expiry_time = TimePoint::min();
  };

  void update_server_limit(const ReplySample& reply);
  void update_link_limit(const ReplySample& reply);
  void raise_link_limit(uint32_t step_bytes);
  Duration get_permit_timeout() const;
  bool is_exempt(uint32_t size) const;
  void update_capacity();
  Task<> hold_permit(Semaphore::Permit permit);

  EventLoop& loop_;
  proto::TransferClass transfer_class_;
  uint64_t client_id_;
  uint64_t link_limited_bytes_;
  // The limit for the servers is the larger of these. Only the share outlasts a pause.
  uint64_t share_bytes_;
  uint64_t delay_limited_bytes_ = 0;
  Semaphore pending_bytes_;
  TimePoint reply_time_;
  BaseLatency base_latency_;
  BaseLatency base_network_latency_;
  std::optional<Duration> mean_latency_;
};

}  // namespace capfs
