#pragma once

#include "base/async.h"
#include "protocol/data.pb.h"

namespace capfs {

// The transfers of a file up to this size do not queue behind those of larger files.
inline constexpr uint64_t kMaxSmallFileSize = 16 * kMiB;

// The class of a transfer of `transfer_size` bytes of a file that has `file_size` bytes so far.
proto::TransferClass classify_transfer(uint64_t file_size, uint32_t transfer_size);

// Limits the bytes that one client has in flight to or from the data servers in one TransferClass,
// so that the queues of shared servers stay short. The window shrinks while transfers are delayed,
// but never below this client's share of the servers: a client without competitors is not limited.
// See journal/transfer-windows.md. Owned by one event loop.
class TransferWindow {
 public:
  // A transfer up to this size does not wait.
  static constexpr uint32_t kMaxExemptSize = 256 * kKiB;

  TransferWindow(EventLoop& loop, proto::TransferClass transfer_class);

  // Waits for room, and counts `size` bytes until `scope` is destroyed. A transfer that is stuck on
  // a failed server stops counting after a timeout.
  Task<> admit_transfer(uint32_t size, TaskScope* scope);
  // Describes a transfer of `size` bytes to the server.
  proto::TransferTag make_tag(uint32_t size) const;
  // Call for each reply. `client_count` is the reply's, and `server_count` that of the map.
  void record_reply(uint32_t size, Duration latency, uint32_t client_count, uint32_t server_count);

 private:
  bool is_exempt(uint32_t size) const;
  void update_capacity();
  Task<> hold_permit(Semaphore::Permit permit);

  EventLoop& loop_;
  proto::TransferClass transfer_class_;
  uint64_t client_id_;
  // The window is the larger of these. Only the share outlasts a pause.
  uint64_t share_bytes_;
  uint64_t delay_limited_bytes_ = 0;
  Semaphore pending_bytes_;
  TimePoint reply_time_;
  // The lowest recent latency, which is taken to include no queueing.
  Duration base_latency_{};
  TimePoint base_latency_expiry_ = TimePoint::min();
};

}  // namespace capfs
