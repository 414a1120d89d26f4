#pragma once

#include <boost/container/flat_map.hpp>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>

#include "base/event_loop.h"
#include "base/mutex.h"
#include "rpc/envelope.h"
#include "rpc/transport.h"

namespace capfs {

// Shares one listening port, and each incoming connection, among event loops. Every frame goes to
// the loop that listens on the channel in its envelope, directly from the thread that received it.
// A connection is never paused for one channel: while a channel has too many undelivered bytes of
// a connection, its requests fail with kOverloaded and its one-way messages are dropped.
// Thread-safe.
class ChannelRouter final : private TransportHandler {
 public:
  // For each connection, channel and queue; see get_queue_index().
  static constexpr size_t kMaxClientBacklogBytes = 16 * kMiB;
  static constexpr size_t kMaxServerBacklogBytes = 64 * kMiB;

  // `listener` must allow calls from every loop, and must report no event once the router is
  // destroyed.
  explicit ChannelRouter(Transport& listener);

  // Returns a transport for `loop`. Its listen() takes the channel of the address; every channel
  // is served on each host and port that any listen() has named. Its connect() uses `outgoing`. An
  // incoming connection has the same ID in all these transports. The router and the arguments must
  // outlive the result, which must be destroyed after `loop` has stopped.
  std::unique_ptr<Transport> create_transport(EventLoop& loop, Transport& outgoing);

 private:
  class ChannelTransport;
  struct Stream;
  using StreamMap = boost::container::flat_map<ChannelId, std::shared_ptr<Stream>>;

  void handle_frame(ConnectionId connection_id, const PeerIdentity& peer, Frame frame) override;
  void handle_close(ConnectionId connection_id, const Error& error) override;

  Result<void> add_channel(const Address& address, ChannelTransport& transport);
  void remove_channel(ChannelId channel);
  // Returns null if the channel or the connection is closed. Otherwise the stream's transport stays
  // valid until the caller decrements its `dispatch_count`.
  std::shared_ptr<Stream> start_dispatch(ConnectionId connection_id, const PeerIdentity& peer,
                                         ChannelId channel);
  std::shared_ptr<Stream> find_stream(ConnectionId connection_id, ChannelId channel);
  void report_closed_channel(ConnectionId connection_id, ChannelId channel);

  Transport& listener_;
  Mutex mutex_;
  std::set<Address> listen_addresses_ ABSL_GUARDED_BY(mutex_);
  std::map<ChannelId, ChannelTransport*> channels_ ABSL_GUARDED_BY(mutex_);
  std::unordered_map<ConnectionId, StreamMap> connections_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace capfs
