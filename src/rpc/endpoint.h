#pragma once

#include <google/protobuf/message_lite.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/async.h"
#include "rpc/counted_log.h"
#include "rpc/envelope.h"
#include "rpc/reconnect_backoff.h"
#include "rpc/transport.h"

namespace capfs {

template <typename Body>
struct Reply {
  Body body;
  Buffer payload;
};

struct RequestContext {
  ConnectionId connection_id = 0;
  PeerIdentity peer;
  Buffer payload;
  ChannelId channel = 0;
  uint64_t call_id = 0;
};

struct CallOptions {
  // Ignored by one-way messages. That of a kNormal call restarts, for up to 10 minutes, if it
  // expires during a transfer on its connection.
  Duration timeout = 5s;
  Priority priority = Priority::kNormal;
  // Selects one of several parallel connections to the same host and port.
  uint32_t connection_index = 0;
  Buffer payload;
  // If the call ends without a reply, its request is dropped unless it has been sent. Otherwise the
  // server of a kNormal call is told; see RpcEndpoint::is_abandoned().
  bool is_cancellable = false;
};

enum class ConnectionState : uint8_t {
  kClosed,
  kOpening,  // No frame has arrived yet.
  kOpen,
};

using RoleList = std::vector<Role>;
inline const RoleList kAllRoles{Role::kServer, Role::kAdministrator, Role::kWorker};

// Bounds on the calls that one connection can have in progress at the serving side.
struct RpcLimits {
  // For each priority, so blocked kNormal handlers do not delay kHigh ones. Further requests queue.
  size_t max_handler_count = 1024;
  // Of running and queued requests. Above it, the endpoint stops reading from the connection.
  size_t max_request_bytes = 64 * kMiB;
};

// Typed calls and one-way messages over a Transport. The protobuf type of a request selects its
// handler. Connections are opened on demand and reopened with backoff after a failure, and one that
// transfers nothing while calls time out is replaced. All channels of a port share a connection.
// Nothing is retried, and a handler may see a request twice. Owned by one event loop. `transport`
// must outlive the endpoint.
class RpcEndpoint : private TransportHandler {
 public:
  RpcEndpoint(EventLoop& loop, Transport& transport, RpcLimits limits = {});
  RpcEndpoint(const RpcEndpoint&) = delete;
  RpcEndpoint& operator=(const RpcEndpoint&) = delete;
  ~RpcEndpoint() override;

  Result<void> listen(const Address& address);

  // Fails with the handler's error, or with kUnavailable, kTimeout or kOverloaded.
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call(Address address, Request request, CallOptions options = {}) {
    Reply<Response> reply;
    CAPFS_CO_ASSIGN_OR_RETURN(
        reply.payload,
        co_await call_untyped(std::move(address), &request, &reply.body, std::move(options)));
    co_return reply;
  }

  // Sends a one-way message, on a connection to `address` or on an incoming one. Returns false if
  // it was dropped at once; it may be lost in any case.
  bool send(const Address& address, const google::protobuf::MessageLite& message,
            CallOptions options = {});
  bool send(ConnectionId connection_id, const google::protobuf::MessageLite& message,
            CallOptions options = {});
  // Sends a one-way message to the sender of the request of `context`.
  bool send(const RequestContext& context, const google::protobuf::MessageLite& message);

  // Serves calls from peers that have one of `roles`; others get kPermissionDenied. Handlers start
  // in arrival order and run concurrently, up to a bound on the requests and bytes per connection.
  // The reply has the priority of the request. A handler runs to its end even if the connection
  // closes.
  template <typename Request, typename Response>
  void register_call_handler(
      RoleList roles,
      std::function<Task<Result<Reply<Response>>>(RequestContext, Request)> handler) {
    add_method(Request().GetTypeName(), {.roles = std::move(roles),
                                         .call_handler = [handler = std::move(handler)](
                                                             RequestContext context, Buffer body) {
                                           return invoke_call_handler<Request, Response>(
                                               &handler, std::move(context), std::move(body));
                                         }});
  }

  template <typename Message>
  void register_message_handler(RoleList roles,
                                std::function<void(const RequestContext&, Message)> handler) {
    add_method(
        Message().GetTypeName(),
        {.roles = std::move(roles),
         .message_handler = [handler = std::move(handler)](const RequestContext& context,
                                                           const Buffer& body) -> Result<void> {
           Message message;
           CAPFS_RETURN_IF_ERROR(parse_body(body, message));
           handler(context, std::move(message));
           return {};
         }});
  }

  // Closes the connections that this endpoint has opened to `address`, as if they had failed.
  void disconnect(const Address& address);

  // Connects to `address` unless a connection exists, so that a later call needs no handshake and
  // the endpoint there lists this client.
  void prepare_connection(const Address& address);

  ConnectionState get_connection_state(const Address& address, uint32_t connection_index) const;

  // True if the caller has cancelled the call of `context`, or its connection has closed. It then
  // gets no reply, so the handler may fail instead of doing its work.
  bool is_abandoned(const RequestContext& context) const;

  // Transport::is_transferring() for any connection that this endpoint has opened to `address`.
  bool is_transferring(const Address& address, Duration max_idle_time) const;

  // Returns the address that sent the message of `context`, if this endpoint opened the connection.
  std::optional<Address> find_sender_address(const RequestContext& context) const;

  // Returns the connections that have delivered a frame from a worker or an administrator.
  std::vector<ConnectionId> list_client_connections() const;
  bool has_handshake_backlog() const { return transport_.has_handshake_backlog(); }

  // `handler` runs when a connection to `address`, opened by this endpoint, has failed, once for
  // each channel that was used on it, and when nothing listens on such a channel.
  void add_disconnect_handler(std::function<void(const Address& address)> handler);

  // Closes the connections whose peer fails `filter`. A later connection of such a peer gets the
  // filter's error for each call, reaches no handler, and is closed after a second.
  void set_peer_filter(std::function<Result<void>(const PeerIdentity&)> filter);

  // Destroys the running handlers. The owner of the endpoint calls it before it destroys the
  // objects that those handlers use.
  void cancel_handlers();

 private:
  friend class LeaderClient;
  struct Connection;
  struct IncomingCall;
  using ConnectionPointer = std::shared_ptr<Connection>;

  struct Method {
    RoleList roles;
    // Returns a frame whose header comes from serialize_body().
    std::function<Task<Result<Frame>>(RequestContext, Buffer)> call_handler;
    std::function<Result<void>(const RequestContext&, const Buffer&)> message_handler;
    std::string type_name;
  };

  template <typename Request, typename Response>
  static Task<Result<Frame>> invoke_call_handler(
      const std::function<Task<Result<Reply<Response>>>(RequestContext, Request)>* handler,
      RequestContext context, Buffer body) {
    Request request;
    CAPFS_CO_RETURN_IF_ERROR(parse_body(body, request));
    auto reply = co_await (*handler)(std::move(context), std::move(request));
    if (!reply) co_return tl::unexpected(std::move(reply.error()));
    co_return Frame{serialize_body(reply->body), std::move(reply->payload)};
  }

  // Parses the reply into `response` and returns its payload.
  Task<Result<Buffer>> call_untyped(Address address, const google::protobuf::MessageLite* request,
                                    google::protobuf::MessageLite* response, CallOptions options);

  void handle_frame(ConnectionId connection_id, const PeerIdentity& peer, Frame frame) override;
  void handle_close(ConnectionId connection_id, const Error& error) override;

  void add_method(std::string type_name, Method method);
  Result<std::shared_ptr<const Method>> find_method(const Envelope& envelope,
                                                    const PeerIdentity& peer) const;
  Result<ConnectionPointer> open_connection(const Address& address, uint32_t connection_index);
  ConnectionPointer add_connection(ConnectionId connection_id);
  bool admit_frame(Connection& connection, const PeerIdentity& peer, const Envelope& envelope);
  Task<> close_refused_connection(ConnectionId connection_id, Error refusal);
  void abort_connection(ConnectionId connection_id, const Error& error);
  void close_channel(Connection& connection, ChannelId channel);
  void report_disconnect(Address address, ChannelId channel);
  Task<> probe_connection(ConnectionPointer connection, ChannelId channel, Duration call_timeout);
  bool send_message(ConnectionId connection_id, ChannelId channel,
                    const google::protobuf::MessageLite& message, CallOptions options);
  void send_control_frame(ConnectionId connection_id, EnvelopeKind kind, const Envelope& envelope);
  void deliver_message(const IncomingCall& message) const;
  void start_queued_calls(const ConnectionPointer& connection, Priority priority);
  Task<> serve_call(ConnectionPointer connection, IncomingCall call);
  void send_reply(const ConnectionPointer& connection, const IncomingCall& call,
                  Result<Frame> reply);
  Task<> retry_replies(ConnectionPointer connection, Priority priority);
  void update_receiving(Connection& connection);

  EventLoop& loop_;
  Transport& transport_;
  RpcLimits limits_;
  ReconnectBackoff reconnect_backoff_{loop_};
  const std::shared_ptr<CountedLog> invalid_frame_log_ = std::make_shared<CountedLog>(loop_);
  ChannelId listen_channel_ = 0;
  uint64_t next_call_id_ = 1;
  std::map<uint32_t, std::shared_ptr<const Method>> methods_;
  std::map<ConnectionId, ConnectionPointer> connections_;
  std::map<std::pair<Address, uint32_t>, ConnectionPointer> outgoing_connections_;
  std::vector<std::function<void(const Address&)>> disconnect_handlers_;
  std::function<Result<void>(const PeerIdentity&)> peer_filter_;
  TaskScope background_tasks_;
  TaskScope handler_tasks_;
};

}  // namespace capfs
