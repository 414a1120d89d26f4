#pragma once

#include <deque>

#include "rpc/data_plane/cluster_map.h"
#include "rpc/data_plane/connection_selector.h"
#include "rpc/endpoint.h"

namespace capfs {

// How often a waiting operation looks for a silent server, a new map or an expired delay.
inline constexpr Duration kDataPollInterval = 25ms;
inline constexpr Duration kDataCallTimeout = 60s;

// Sends calls to the data servers of a cluster map over parallel connections, and tells a slow
// server from a failed one. While a call waits, the server is pinged on a connection that carries
// no data. A server is *silent* if it answers nothing at all, and is then reported to the root
// shard. Owned by the endpoint's event loop, and must outlive its calls.
class DataServerCaller {
 public:
  // `reporter_name` is the name of this data server, and empty in a client. `config` must outlive
  // the caller.
  DataServerCaller(EventLoop& loop, RpcEndpoint& endpoint, const ClusterConfig& config,
                   std::string reporter_name);

  // Never null. Has version 0 and no entries until a map is installed.
  const ClusterMapPointer& get_map() const { return map_; }
  // Ignores a map that is not newer. Fails if `map` is invalid or of another file system.
  Result<void> install_map(proto::ClusterMap map);

  // Fails with the server's error, with kUnavailable if the connection fails or the server stays
  // silent for `silence_timeout`, or with kTimeout after `timeout`. A kHigh call, which must be
  // small, uses the connection of the pings. With `avoids_handshake`, the call opens no additional
  // connection.
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call(ServerIndex server_index, Request request, Buffer payload,
                                     Duration silence_timeout, Duration timeout = kDataCallTimeout,
                                     Priority priority = Priority::kNormal,
                                     bool avoids_handshake = false) {
    Server& server = servers_.at(server_index);
    const uint32_t connection_index = avoids_handshake ? server.connections.select_used_connection()
                                                       : server.connections.select_connection();
    using enum ConnectionSelector::CallKind;
    const auto transfer_kind = avoids_handshake ? kShort : kBulk;
    const auto tracked_call = server.connections.track_call(
        connection_index, priority == Priority::kHigh ? kControl : transfer_kind);

    const TimePoint start_time = loop_.get_time();
    const Promise<Result<Reply<Response>>> reply(loop_);
    TaskScope scope;
    scope.spawn(complete_call(
        server_index, reply,
        endpoint_.call<Response>(
            get_address(server_index), std::move(request),
            {.timeout = timeout,
             .priority = priority,
             .connection_index = priority == Priority::kHigh ? ConnectionSelector::kConnectionCount
                                                             : connection_index,
             .payload = std::move(payload)})));
    while (true) {
      if (auto result = co_await reply.wait_for(kDataPollInterval)) co_return std::move(*result);
      CAPFS_CO_RETURN_IF_ERROR(check_waiting_call(server_index, start_time, silence_timeout));
    }
  }

  bool is_silent(ServerIndex server_index) const { return get_silence(server_index) > 0ns; }
  // True if the server's pending calls should be repeated elsewhere. That follows from its silence,
  // except after recent congestion: then the map must confirm it, or the silence must be long.
  bool has_failed(ServerIndex server_index) const;
  // True if a chunk is on its way to or from the server, which may delay every reply.
  bool is_transferring(ServerIndex server_index, Duration max_idle_time) const {
    return endpoint_.is_transferring(get_address(server_index), max_idle_time);
  }
  // True if transfers with the server and with another one are advancing. If they are slow, the
  // cause is probably the caller's own link, on which a second attempt would only add load.
  bool is_sharing_link(ServerIndex server_index) const;
  // Pings the server, and reports it if it is silent; both are rate-limited. A caller that avoids a
  // silent server must call this, so that the server's return is noticed.
  void probe_server(ServerIndex server_index);
  // For an operation that has waited for the server since `start_time`: probes the server if
  // necessary, and fails with kUnavailable once it has been silent for `silence_timeout`, unless
  // is_sharing_link().
  Result<void> check_waiting_call(ServerIndex server_index, TimePoint start_time,
                                  Duration silence_timeout);
  // Asks the root shard's leader to test the server. Rate-limited.
  void report_server(ServerIndex server_index);
  // Sends a ReportLaggingMember. Rate-limited.
  void report_lag(ServerIndex server_index, uint64_t quorum_rate);
  // Opens the connections that the first calls to the server use, unless they exist.
  void prepare_connections(ServerIndex server_index);
  // The unfinished calls to the server.
  uint32_t count_calls(ServerIndex server_index) const;
  // True if a call with `avoids_handshake` would wait behind a call without it.
  bool is_blocked_by_bulk(ServerIndex server_index) const {
    return servers_.at(server_index).connections.is_blocked_by_bulk();
  }

 private:
  struct Server {
    ConnectionSelector connections;
    TimePoint reply_time = TimePoint::min();
    // The time of the first ping or connection failure since the last reply.
    std::optional<TimePoint> unanswered_since;
    bool has_connection_failed = false;
    TimePoint late_reply_time = TimePoint::min();
    // Extends the ping timeout, and decays from `congestion_time` on.
    Duration congestion_delay{};
    TimePoint congestion_time;
    TimePoint next_ping_time = TimePoint::min();
    TimePoint next_report_time = TimePoint::min();
    TimePoint next_lag_report_time = TimePoint::min();
    TimePoint next_connection_test_time = TimePoint::min();
  };

  template <typename T>
  Task<> complete_call(ServerIndex server_index, Promise<Result<T>> reply, Task<Result<T>> task) {
    Result<T> result = co_await task;
    record_outcome(server_index, result ? std::nullopt : std::optional(result.error().code));
    reply.set_value(std::move(result));
  }

  Address get_address(ServerIndex server_index) const;
  void send_report(const google::protobuf::MessageLite& report);
  Duration get_silence(ServerIndex server_index) const;
  Duration get_congestion_delay(const Server& server) const;
  Duration get_ping_timeout(const Server& server) const;
  void record_outcome(ServerIndex server_index, std::optional<ErrorCode> error_code);
  Task<> send_ping(ServerIndex server_index, uint32_t connection_index);
  void record_reply_delay(Server& server);
  void record_congestion(Server& server, Duration delay);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  const ClusterConfig& config_;
  std::string reporter_name_;
  ClusterMapPointer map_ = std::make_shared<proto::ClusterMap>();
  std::deque<Server> servers_;  // A deque, because suspended calls refer to its elements.

  TaskScope tasks_;
};

}  // namespace capfs
