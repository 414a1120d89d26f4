#include "rpc/endpoint.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <deque>
#include <optional>
#include <set>

#include "base/check.h"
#include "rpc/frame_codec.h"
#include "rpc/memory_budget.h"

namespace capfs {
namespace {

// Charged for each request in addition to its bytes, so that empty requests are bounded too.
constexpr size_t kRequestOverheadBytes = 512;
// A larger reply is discarded if it must wait while its host's memory budget is exhausted.
constexpr size_t kMaxUnchargedReplyBytes = kKiB;
constexpr Duration kBackoffFailureDelay = 1ms;
constexpr Duration kProbeTimeout = 3s;
// Before its first frame, a connection may be waiting for its handshake at a busy server.
constexpr Duration kFirstProbeTimeout = 20s;
constexpr Duration kMaxTimeoutExtension = 10min;
constexpr Duration kMinReplyRetryDelay = 1ms;
constexpr Duration kMaxReplyRetryDelay = 32ms;
constexpr Duration kReplyStallTimeout = 60s;
constexpr Duration kRefusedConnectionLifetime = 1s;
// For each connection. A forgotten cancellation only costs the work of its call.
constexpr size_t kMaxCancelledCallCount = 256;

Frame make_request(Envelope envelope, const google::protobuf::MessageLite& body,
                   CallOptions& options) {
  envelope.priority = options.priority;
  envelope.method_id = compute_method_id(body.GetTypeName());
  return {write_envelope(envelope, serialize_body(body)), std::move(options.payload)};
}

}  // namespace

struct RpcEndpoint::IncomingCall {
  size_t get_charged_bytes() const {
    return kRequestOverheadBytes + body.size() + context.payload.size();
  }

  Envelope envelope;
  Buffer body;
  RequestContext context;
  std::shared_ptr<const MemoryCharge> charge{};
};

// Shared with suspended calls and handlers, which may outlive the connection.
struct RpcEndpoint::Connection {
  // The serving state for one value of get_queue_index().
  struct CallQueue {
    std::deque<IncomingCall> queued_calls;
    std::deque<Frame> unsent_replies;
    size_t handler_count = 0;
    bool is_starting_calls = false;
  };

  struct PendingCall {
    ChannelId channel;
    Promise<Result<Frame>> reply;  // The envelope is removed from its header.
  };

  CallQueue& get_queue(Priority priority) { return queues.at(get_queue_index(priority)); }

  bool has_handlers() const {
    return std::ranges::any_of(queues, [](const CallQueue& queue) {
      return queue.handler_count > 0 || !queue.queued_calls.empty();
    });
  }

  void record_cancellation(uint64_t call_id) {
    if (!has_handlers()) return cancelled_call_ids.clear();
    if (cancelled_call_ids.size() == kMaxCancelledCallCount) {
      cancelled_call_ids.erase(cancelled_call_ids.begin());
    }
    cancelled_call_ids.insert(call_id);
  }

  void mark_closed(const Error& error) {
    is_closed = true;
    for (CallQueue& queue : queues) queue.queued_calls.clear();
    for (const auto& [call_id, call] : pending_calls) {
      call.reply.set_value(make_error(ErrorCode::kUnavailable, "{}", error.message));
    }
  }

  ConnectionId id = 0;
  TimePoint connect_time;
  std::optional<std::pair<Address, uint32_t>> outgoing_key;
  std::optional<PeerIdentity> peer;  // Set by the first frame, like `refusal`.
  std::optional<Error> refusal;
  std::set<ChannelId> used_channels;  // Of an outgoing connection.
  std::map<uint64_t, PendingCall> pending_calls;
  std::array<CallQueue, kQueueCount> queues;
  std::set<uint64_t> cancelled_call_ids;  // Of incoming calls. Some may have ended.
  size_t request_bytes = 0;
  uint64_t received_frame_count = 0;
  bool is_receiving = true;
  bool is_probing = false;
  bool is_closed = false;
};

RpcEndpoint::RpcEndpoint(EventLoop& loop, Transport& transport, RpcLimits limits)
    : loop_(loop), transport_(transport), limits_(limits) {
  transport_.set_handler(*this);
}

RpcEndpoint::~RpcEndpoint() {
  handler_tasks_.cancel_all();
  background_tasks_.cancel_all();
  for (const auto& [connection_id, connection] : connections_) {
    transport_.release(connection_id);
    connection->mark_closed({ErrorCode::kUnavailable, "the endpoint was destroyed"});
  }
}

Result<void> RpcEndpoint::listen(const Address& address) {
  listen_channel_ = address.channel;
  return transport_.listen(address);
}

Task<Result<Buffer>> RpcEndpoint::call_untyped(Address address,
                                               const google::protobuf::MessageLite* request,
                                               google::protobuf::MessageLite* response,
                                               CallOptions options) {
  const Result<ConnectionPointer> opened = open_connection(address, options.connection_index);
  // Like a refused connection, the failure takes time, so that no retry loop spins.
  if (!opened) co_await sleep_for(loop_, kBackoffFailureDelay);
  CAPFS_CO_RETURN_IF_ERROR(opened);
  const ConnectionPointer& connection = *opened;
  const uint64_t call_id = next_call_id_++;
  const Envelope envelope{
      .kind = EnvelopeKind::kRequest, .channel = address.channel, .call_id = call_id};
  Frame request_frame = make_request(envelope, *request, options);
  if (options.is_cancellable) request_frame.is_claimed = std::make_shared<std::atomic<bool>>(false);
  const auto is_claimed = request_frame.is_claimed;
  CAPFS_CO_RETURN_IF_ERROR(
      transport_.send(connection->id, std::move(request_frame), options.priority));

  const Promise<Result<Frame>> promise(loop_);
  connection->pending_calls.emplace(call_id, Connection::PendingCall{address.channel, promise});
  const absl::Cleanup end_call = [&] {
    connection->pending_calls.erase(call_id);
    // A closed connection has set the promise, so the endpoint still exists below.
    if (is_claimed && !promise.is_set() && is_claimed->exchange(true) &&
        options.priority == Priority::kNormal) {
      send_control_frame(
          connection->id, EnvelopeKind::kCancel,
          {.priority = Priority::kDeferred, .channel = address.channel, .call_id = call_id});
    }
  };
  const uint64_t initial_frame_count = connection->received_frame_count;
  std::optional<Result<Frame>> reply = co_await promise.wait_for(options.timeout);
  // A repeated call would add to the transfer that delays this one.
  const TimePoint max_deadline = loop_.get_time() + kMaxTimeoutExtension;
  while (!reply && options.priority == Priority::kNormal && loop_.get_time() < max_deadline &&
         transport_.is_transferring(connection->id, std::min(options.timeout, kProbeTimeout))) {
    reply = co_await promise.wait_for(options.timeout);
  }
  if (!reply) {
    if (connection->received_frame_count == initial_frame_count && !connection->is_probing &&
        !connection->is_closed) {
      background_tasks_.spawn(probe_connection(connection, address.channel, options.timeout));
    }
    co_return make_error(ErrorCode::kTimeout, "no reply to {} from {} within timeout={}ms",
                         request->GetTypeName(), address.format(), options.timeout / 1ms);
  }
  CAPFS_CO_ASSIGN_OR_RETURN(Frame frame, std::move(*reply));
  CAPFS_CO_RETURN_IF_ERROR(parse_body(frame.header, *response));
  co_return std::move(frame.payload);
}

bool RpcEndpoint::send(const Address& address, const google::protobuf::MessageLite& message,
                       CallOptions options) {
  const auto connection = open_connection(address, options.connection_index);
  return connection &&
         send_message((*connection)->id, address.channel, message, std::move(options));
}

bool RpcEndpoint::send(ConnectionId connection_id, const google::protobuf::MessageLite& message,
                       CallOptions options) {
  return send_message(connection_id, listen_channel_, message, std::move(options));
}

bool RpcEndpoint::send(const RequestContext& context,
                       const google::protobuf::MessageLite& message) {
  return send_message(context.connection_id, context.channel, message, {});
}

bool RpcEndpoint::send_message(ConnectionId connection_id, ChannelId channel,
                               const google::protobuf::MessageLite& message, CallOptions options) {
  Frame frame =
      make_request({.kind = EnvelopeKind::kMessage, .channel = channel}, message, options);
  return transport_.send(connection_id, std::move(frame), options.priority).has_value();
}

void RpcEndpoint::disconnect(const Address& address) {
  const Address socket_address = address.get_socket_address();
  while (true) {
    const auto entry = outgoing_connections_.lower_bound({socket_address, 0});
    if (entry == outgoing_connections_.end() || entry->first.first != socket_address) return;
    abort_connection(entry->second->id, {ErrorCode::kUnavailable, "the caller has disconnected"});
  }
}

void RpcEndpoint::prepare_connection(const Address& address) {
  const auto entry = outgoing_connections_.find({address.get_socket_address(), 0});
  if (entry != outgoing_connections_.end() &&
      entry->second->used_channels.contains(address.channel)) {
    return;
  }
  const auto connection = open_connection(address, 0);
  if (!connection) return;
  send_control_frame((*connection)->id, EnvelopeKind::kPing,
                     {.priority = Priority::kDeferred, .channel = address.channel});
}

ConnectionState RpcEndpoint::get_connection_state(const Address& address,
                                                  uint32_t connection_index) const {
  const auto entry = outgoing_connections_.find({address.get_socket_address(), connection_index});
  if (entry == outgoing_connections_.end()) return ConnectionState::kClosed;
  return entry->second->received_frame_count == 0 ? ConnectionState::kOpening
                                                  : ConnectionState::kOpen;
}

bool RpcEndpoint::is_abandoned(const RequestContext& context) const {
  const auto entry = connections_.find(context.connection_id);
  return entry == connections_.end() || entry->second->cancelled_call_ids.contains(context.call_id);
}

bool RpcEndpoint::is_transferring(const Address& address, Duration max_idle_time) const {
  const Address socket_address = address.get_socket_address();
  return std::any_of(outgoing_connections_.lower_bound({socket_address, 0}),
                     outgoing_connections_.upper_bound({socket_address, UINT32_MAX}),
                     [&](const auto& entry) {
                       return transport_.is_transferring(entry.second->id, max_idle_time);
                     });
}

std::optional<Address> RpcEndpoint::find_sender_address(const RequestContext& context) const {
  const auto entry = connections_.find(context.connection_id);
  if (entry == connections_.end() || !entry->second->outgoing_key) return std::nullopt;
  Address address = entry->second->outgoing_key->first;
  address.channel = context.channel;
  return address;
}

std::vector<ConnectionId> RpcEndpoint::list_client_connections() const {
  std::vector<ConnectionId> connection_ids;
  for (const auto& [connection_id, connection] : connections_) {
    if (connection->peer && connection->peer->role != Role::kServer) {
      connection_ids.push_back(connection_id);
    }
  }
  return connection_ids;
}

void RpcEndpoint::add_disconnect_handler(std::function<void(const Address& address)> handler) {
  disconnect_handlers_.push_back(std::move(handler));
}

void RpcEndpoint::set_peer_filter(std::function<Result<void>(const PeerIdentity&)> filter) {
  peer_filter_ = std::move(filter);
  for (const auto& [connection_id, connection] : std::map(connections_)) {
    const Result<void> result = connection->peer ? peer_filter_(*connection->peer) : Result<void>();
    if (!result) abort_connection(connection_id, result.error());
  }
}

// An admitted connection is closed without an error reply, because its peer may have a renewed
// certificate for the next one.
bool RpcEndpoint::admit_frame(Connection& connection, const PeerIdentity& peer,
                              const Envelope& envelope) {
  if (peer.expiry_time_ns != 0 && peer.expiry_time_ns < loop_.get_wall_time_ns()) {
    abort_connection(connection.id,
                     {ErrorCode::kUnavailable, "the peer's certificate has expired"});
    return false;
  }
  if (!connection.peer) {
    connection.peer = peer;
    if (const Result<void> result = peer_filter_ ? peer_filter_(peer) : Result<void>(); !result) {
      connection.refusal = result.error();
      background_tasks_.spawn(close_refused_connection(connection.id, result.error()));
    }
  }
  if (connection.refusal && envelope.kind == EnvelopeKind::kRequest) {
    std::ignore = transport_.send(connection.id, make_error_reply(envelope, *connection.refusal),
                                  envelope.priority);
  }
  return !connection.refusal;
}

Task<> RpcEndpoint::close_refused_connection(ConnectionId connection_id, Error refusal) {
  co_await sleep_for(loop_, kRefusedConnectionLifetime);
  abort_connection(connection_id, refusal);
}

void RpcEndpoint::cancel_handlers() {
  handler_tasks_.cancel_all();
  for (const auto& [connection_id, connection] : connections_) {
    for (Connection::CallQueue& queue : connection->queues) {
      queue.queued_calls.clear();
      queue.handler_count = 0;
    }
    connection->request_bytes = 0;
    update_receiving(*connection);
  }
}

void RpcEndpoint::handle_frame(ConnectionId connection_id, const PeerIdentity& peer, Frame frame) {
  const Result<Envelope> envelope = parse_envelope(frame.header.get_view());
  if (!envelope) {
    invalid_frame_log_->log_warning(
        fmt::format("closing the connection to {}: {}", peer.name, envelope.error().message));
    abort_connection(connection_id, envelope.error());
    return;
  }
  const ConnectionPointer connection = add_connection(connection_id);
  if (!admit_frame(*connection, peer, *envelope)) return;
  if (connection->received_frame_count++ == 0 && connection->outgoing_key) {
    reconnect_backoff_.record_success(connection->outgoing_key->first);
  }
  Buffer body = frame.header.slice(kEnvelopeSize, frame.header.size() - kEnvelopeSize);

  switch (envelope->kind) {
    case EnvelopeKind::kRequest: {
      IncomingCall call{
          *envelope,
          std::move(body),
          {connection_id, peer, std::move(frame.payload), envelope->channel, envelope->call_id},
          std::move(frame.charge)};
      connection->request_bytes += call.get_charged_bytes();
      connection->get_queue(envelope->priority).queued_calls.push_back(std::move(call));
      start_queued_calls(connection, envelope->priority);
      return;
    }
    case EnvelopeKind::kMessage:
      deliver_message({*envelope,
                       std::move(body),
                       {connection_id, peer, std::move(frame.payload), envelope->channel}});
      return;
    case EnvelopeKind::kReply:
    case EnvelopeKind::kErrorReply: {
      const auto pending_call = connection->pending_calls.find(envelope->call_id);
      if (pending_call == connection->pending_calls.end()) return;
      if (envelope->kind == EnvelopeKind::kReply) {
        pending_call->second.reply.set_value(Frame{std::move(body), std::move(frame.payload)});
      } else {
        pending_call->second.reply.set_value(make_error(
            envelope->error_code, "{}", body.get_view().substr(0, kMaxErrorMessageSize)));
      }
      return;
    }
    case EnvelopeKind::kPing:
      send_control_frame(connection_id, EnvelopeKind::kPong, *envelope);
      return;
    case EnvelopeKind::kPong:
      return;
    case EnvelopeKind::kChannelClosed:
      close_channel(*connection, envelope->channel);
      return;
    case EnvelopeKind::kCancel:
      connection->record_cancellation(envelope->call_id);
      return;
  }
}

void RpcEndpoint::handle_close(ConnectionId connection_id, const Error& error) {
  const auto node = connections_.extract(connection_id);
  if (!node) return;
  Connection& connection = *node.mapped();
  connection.mark_closed(error);
  if (!connection.outgoing_key) return;
  outgoing_connections_.erase(*connection.outgoing_key);
  if (connection.received_frame_count == 0) {
    reconnect_backoff_.record_failure(connection.outgoing_key->first, connection.connect_time,
                                      error);
  }
  for (const ChannelId channel : connection.used_channels) {
    report_disconnect(connection.outgoing_key->first, channel);
  }
}

void RpcEndpoint::close_channel(Connection& connection, ChannelId channel) {
  if (!connection.outgoing_key || connection.used_channels.erase(channel) == 0) return;
  const Address& address = connection.outgoing_key->first;
  for (const auto& [call_id, call] : connection.pending_calls) {
    if (call.channel != channel) continue;
    call.reply.set_value(make_error(ErrorCode::kUnavailable, "nothing listens on channel={} of {}",
                                    channel, address.format()));
  }
  report_disconnect(address, channel);
}

void RpcEndpoint::report_disconnect(Address address, ChannelId channel) {
  address.channel = channel;
  for (const auto& handler : disconnect_handlers_) handler(address);
}

void RpcEndpoint::add_method(std::string type_name, Method method) {
  std::shared_ptr<const Method>& entry = methods_[compute_method_id(type_name)];
  CAPFS_CHECK(!entry || entry->type_name == type_name, "{} and {} have the same method ID",
              type_name, entry->type_name);
  method.type_name = std::move(type_name);
  entry = std::make_shared<const Method>(std::move(method));
}

Result<std::shared_ptr<const RpcEndpoint::Method>> RpcEndpoint::find_method(
    const Envelope& envelope, const PeerIdentity& peer) const {
  const auto entry = methods_.find(envelope.method_id);
  const bool is_call = envelope.kind == EnvelopeKind::kRequest;
  if (entry == methods_.end() || static_cast<bool>(entry->second->call_handler) != is_call) {
    return make_error(ErrorCode::kNotSupported, "no handler for method_id={:#010x}",
                      envelope.method_id);
  }
  const Method& method = *entry->second;
  if (std::ranges::find(method.roles, peer.role) == method.roles.end()) {
    return make_error(ErrorCode::kPermissionDenied, "peer={} with role={} may not send {}",
                      peer.name, get_role_name(peer.role), method.type_name);
  }
  return entry->second;
}

Result<RpcEndpoint::ConnectionPointer> RpcEndpoint::open_connection(const Address& address,
                                                                    uint32_t connection_index) {
  const std::pair key(address.get_socket_address(), connection_index);
  auto entry = outgoing_connections_.find(key);
  if (entry == outgoing_connections_.end()) {
    CAPFS_RETURN_IF_ERROR(reconnect_backoff_.check_attempt(key.first));
    entry = outgoing_connections_.emplace(key, add_connection(transport_.connect(key.first))).first;
    entry->second->outgoing_key = key;
    entry->second->connect_time = loop_.get_time();
  }
  entry->second->used_channels.insert(address.channel);
  return entry->second;
}

RpcEndpoint::ConnectionPointer RpcEndpoint::add_connection(ConnectionId connection_id) {
  ConnectionPointer& connection = connections_[connection_id];
  if (!connection) {
    connection = std::make_shared<Connection>();
    connection->id = connection_id;
  }
  return connection;
}

void RpcEndpoint::abort_connection(ConnectionId connection_id, const Error& error) {
  transport_.close(connection_id);
  handle_close(connection_id, error);
}

// A timeout alone does not show a dead connection, because a handler may block for long.
Task<> RpcEndpoint::probe_connection(ConnectionPointer connection, ChannelId channel,
                                     Duration call_timeout) {
  // A ping or its reply would wait behind the transfer, which a new connection would have to
  // repeat.
  if (transport_.is_transferring(connection->id, kProbeTimeout)) co_return;
  connection->is_probing = true;
  const uint64_t initial_frame_count = connection->received_frame_count;
  send_control_frame(connection->id, EnvelopeKind::kPing,
                     {.priority = Priority::kHigh, .channel = channel});
  const Duration timeout = initial_frame_count == 0 ? kFirstProbeTimeout : kProbeTimeout;
  co_await sleep_for(loop_, timeout);
  connection->is_probing = false;
  if (connection->is_closed || connection->received_frame_count != initial_frame_count) co_return;
  if (transport_.is_transferring(connection->id, call_timeout + timeout)) co_return;
  abort_connection(connection->id,
                   {ErrorCode::kUnavailable,
                    fmt::format("no reply to a ping within timeout={}ms", timeout / 1ms)});
}

void RpcEndpoint::send_control_frame(ConnectionId connection_id, EnvelopeKind kind,
                                     const Envelope& envelope) {
  std::ignore =
      transport_.send(connection_id, make_control_frame(kind, envelope), envelope.priority);
}

void RpcEndpoint::deliver_message(const IncomingCall& message) const {
  const auto method = find_method(message.envelope, message.context.peer);
  const Result<void> result = method ? (*method)->message_handler(message.context, message.body)
                                     : tl::unexpected(method.error());
  if (!result) {
    spdlog::debug("dropped a message from {}: {}", message.context.peer.name,
                  result.error().message);
  }
}

void RpcEndpoint::start_queued_calls(const ConnectionPointer& connection, Priority priority) {
  Connection::CallQueue& queue = connection->get_queue(priority);
  // A handler that does not suspend calls this function from within the loop below.
  if (std::exchange(queue.is_starting_calls, true)) return;
  while (!queue.queued_calls.empty() && queue.unsent_replies.empty() &&
         queue.handler_count < limits_.max_handler_count) {
    IncomingCall call = std::move(queue.queued_calls.front());
    queue.queued_calls.pop_front();
    ++queue.handler_count;
    handler_tasks_.spawn(serve_call(connection, std::move(call)));
  }
  queue.is_starting_calls = false;
  update_receiving(*connection);
}

Task<> RpcEndpoint::serve_call(ConnectionPointer connection, IncomingCall call) {
  const size_t charged_bytes = call.get_charged_bytes();
  const auto method = find_method(call.envelope, call.context.peer);
  send_reply(connection, call,
             method
                 ? co_await (*method)->call_handler(std::move(call.context), std::move(call.body))
                 : tl::unexpected(method.error()));
  connection->request_bytes -= charged_bytes;
  --connection->get_queue(call.envelope.priority).handler_count;
  start_queued_calls(connection, call.envelope.priority);
}

void RpcEndpoint::send_reply(const ConnectionPointer& connection, const IncomingCall& call,
                             Result<Frame> reply) {
  if (connection->is_closed || connection->cancelled_call_ids.erase(call.envelope.call_id) != 0) {
    return;
  }
  if (reply) {
    const Result<void> size_check = check_frame_size(reply->header.size(), reply->payload.size());
    if (!size_check) reply = tl::unexpected(size_check.error());
  }
  Envelope envelope = call.envelope;
  envelope.kind = EnvelopeKind::kReply;
  Frame frame =
      reply ? Frame{write_envelope(envelope, std::move(reply->header)), std::move(reply->payload)}
            : make_error_reply(envelope, reply.error());

  std::deque<Frame>& unsent_replies = connection->get_queue(envelope.priority).unsent_replies;
  const bool is_first = unsent_replies.empty();
  if (is_first && !has_error(transport_.send(connection->id, frame, envelope.priority),
                             ErrorCode::kOverloaded)) {
    return;
  }
  if (const size_t size = get_frame_footprint(frame);
      call.charge && size > kMaxUnchargedReplyBytes) {
    if (call.charge->get_account()->can_charge(size)) {
      frame.charge = std::make_shared<MemoryCharge>(call.charge->get_account(), size);
    } else {
      frame = make_error_reply(
          envelope, {ErrorCode::kOverloaded, "the caller's host has too many unread replies"});
    }
  }
  if (!frame.charge) frame.charge = call.charge;
  unsent_replies.push_back(std::move(frame));
  if (is_first) background_tasks_.spawn(retry_replies(connection, envelope.priority));
}

// Polls, because a full send queue holds more bytes than a link sends in kMinReplyRetryDelay.
Task<> RpcEndpoint::retry_replies(ConnectionPointer connection, Priority priority) {
  std::deque<Frame>& unsent_replies = connection->get_queue(priority).unsent_replies;
  Duration delay = kMinReplyRetryDelay;
  TimePoint progress_time = loop_.get_time();
  while (!unsent_replies.empty()) {
    co_await sleep_for(loop_, delay);
    if (connection->is_closed) co_return;
    delay = std::min(2 * delay, kMaxReplyRetryDelay);
    while (!unsent_replies.empty() &&
           !has_error(transport_.send(connection->id, unsent_replies.front(), priority),
                      ErrorCode::kOverloaded)) {
      unsent_replies.pop_front();
      delay = kMinReplyRetryDelay;
      progress_time = loop_.get_time();
    }
    if (loop_.get_time() - progress_time > kReplyStallTimeout) {
      abort_connection(connection->id, {ErrorCode::kUnavailable,
                                        fmt::format("the peer read no reply within timeout={}s",
                                                    kReplyStallTimeout / 1s)});
      co_return;
    }
  }
  start_queued_calls(connection, priority);
}

void RpcEndpoint::update_receiving(Connection& connection) {
  const bool is_receiving = connection.request_bytes <= limits_.max_request_bytes;
  if (connection.is_closed || is_receiving == connection.is_receiving) return;
  connection.is_receiving = is_receiving;
  transport_.set_receiving(connection.id, is_receiving);
}

}  // namespace capfs
