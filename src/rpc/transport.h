#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "base/buffer.h"
#include "base/cluster_config.h"
#include "base/result.h"
#include "base/units.h"
#include "rpc/access_scope.h"

namespace capfs {

inline constexpr size_t kMaxFrameHeaderSize = 8 * kMiB;
inline constexpr size_t kMaxFramePayloadSize = 4 * kMiB;

// What a certificate entitles its holder to. The values are bits of a RoleMask.
enum class Role : uint8_t { kServer = 1, kAdministrator = 2, kWorker = 4 };

// Returns "server", "administrator" or "worker".
std::string_view get_role_name(Role role);
Result<Role> parse_role(std::string_view role_name);

struct PeerIdentity {
  Role role = Role::kWorker;
  std::string name;
  AccessScope scope{};
  uint64_t serial = 0;         // Higher in each renewal of the certificate.
  int64_t expiry_time_ns = 0;  // Since 1970. 0 if the peer has no certificate, as in a simulation.
};

// A kHigh frame overtakes the queued kNormal frames of its connection. A kDeferred frame is a kHigh
// one that waits for up to kMaxDeferral, to share a packet with later frames of the connection.
enum class Priority : uint8_t { kNormal, kHigh, kDeferred };

// Below the 40 ms after which TCP would acknowledge a request in a packet of its own.
inline constexpr Duration kMaxDeferral = 20ms;

inline constexpr size_t kQueueCount = 2;
constexpr size_t get_queue_index(Priority priority) {
  return priority == Priority::kNormal ? 0 : 1;
}

class MemoryCharge;

struct Frame {
  // For a transport that takes the frame from its send queue. Returns false if it must be dropped.
  bool claim_for_sending() const { return !is_claimed || !is_claimed->exchange(true); }

  Buffer header;   // A serialized control message.
  Buffer payload;  // Raw bytes, in storage of their own.
  // Set if the sender has a memory budget. Keep it as long as the frame causes memory to be held.
  std::shared_ptr<const MemoryCharge> charge{};
  // If set, the sender withdraws a queued frame by setting the flag before the transport does.
  std::shared_ptr<std::atomic<bool>> is_claimed{};
};

// Fails with kInvalidArgument if a size exceeds its limit.
Result<void> check_frame_size(size_t header_size, size_t payload_size);

// Never 0 and never reused within one Transport.
using ConnectionId = uint64_t;

// Receives a transport's events on the event loop, never inside a call to the transport.
class TransportHandler {
 public:
  virtual ~TransportHandler() = default;

  // `peer` is authenticated.
  virtual void handle_frame(ConnectionId connection_id, const PeerIdentity& peer, Frame frame) = 0;
  // The last event of a connection that failed or that the peer closed.
  virtual void handle_close(ConnectionId connection_id, const Error& error) = 0;
};

// Authenticated, framed connections. All calls are made on one event loop. Frames of one priority
// normally arrive in order, but protocols must tolerate loss, delay, reordering and duplication,
// all of which the simulator injects.
class Transport {
 public:
  virtual ~Transport() = default;

  // Call once, before any other method.
  virtual void set_handler(TransportHandler& handler) = 0;
  virtual Result<void> listen(const Address& address) = 0;
  // Connects in the background to a peer that must have Role::kServer. Frames may be sent at once.
  virtual ConnectionId connect(const Address& address) = 0;
  // Queues `frame`. Fails with kUnavailable if the connection is closed, kOverloaded if the queue
  // for `priority` is full, and kInvalidArgument if the frame exceeds a size limit.
  virtual Result<void> send(ConnectionId connection_id, Frame frame, Priority priority) = 0;
  virtual bool is_open(ConnectionId connection_id) = 0;
  // True if the connection is in the middle of a transfer of several packets, in either direction,
  // that has advanced within `max_idle_time` plus two round trips. It delays the frames behind it.
  virtual bool is_transferring(ConnectionId connection_id, Duration max_idle_time) = 0;
  // Stops or resumes reading from the connection, which makes the sender's queue fill. A bounded
  // number of frames that were already read may still be delivered.
  virtual void set_receiving(ConnectionId connection_id, bool is_enabled) = 0;
  // Drops queued frames. The handler receives no further event for the connection.
  virtual void close(ConnectionId connection_id) = 0;
  // Replaces close() when the handler is being destroyed. A shared connection stays open.
  virtual void release(ConnectionId connection_id) { close(connection_id); }
  // True while the listener defers or delays the handshakes of workers, which then cannot be heard.
  virtual bool has_handshake_backlog() { return false; }
};

}  // namespace capfs
