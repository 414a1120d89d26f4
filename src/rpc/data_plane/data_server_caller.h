#pragma once

#include <deque>

#include "protocol/data.pb.h"
#include "rpc/data_plane/cluster_map.h"
#include "rpc/data_plane/connection_selector.h"
#include "rpc/data_plane/decaying_peak.h"
#include "rpc/data_plane/token_bucket.h"
#include "rpc/endpoint.h"

namespace capfs {

// How often a waiting operation looks for a silent server, a new map or an expired delay.
inline constexpr Duration kDataPollInterval = 25ms;
inline constexpr Duration kDataCallTimeout = 60s;
// The limit on DataServerCredits::busy_delay_ms.
inline constexpr Duration kMaxBusyDelay = 4s;

// Sends calls to the data servers of a cluster map, and tells a slow server from a failed one.
// While a call waits, the server is pinged. A server is *silent* if it answers nothing at all, and
// is then reported to the root shard, by a client through another data server. A client obeys the
// credits of a *busy* server. Owned by the endpoint's event loop, and must outlive its calls.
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
  // connection. `byte_count` is the size of the larger of the two payloads. The server drops a call
  // that ends before it has started the work.
  template <typename Response, typename Request>
  Task<Result<Reply<Response>>> call(ServerIndex server_index, Request request, Buffer payload,
                                     Duration silence_timeout, Duration timeout = kDataCallTimeout,
                                     Priority priority = Priority::kNormal,
                                     bool avoids_handshake = false,
                                     uint32_t byte_count = ConnectionSelector::kMinBulkBytes) {
    Server& server = servers_.at(server_index);
    const uint32_t connection_index = select_connection(server_index, avoids_handshake);
    using enum ConnectionSelector::CallKind;
    const auto transfer_kind = avoids_handshake ? kShort : kBulk;
    const bool is_control = priority == Priority::kHigh;
    const auto tracked_call = server.connections.track_call(
        connection_index, is_control ? kControl : transfer_kind, is_control ? 0 : byte_count);

    const TimePoint start_time = loop_.get_time();
    const Promise<Result<Reply<Response>>> reply(loop_);
    TaskScope scope;
    scope.spawn(
        complete_call(server_index, is_control ? nullptr : &get_window(server_index, byte_count),
                      byte_count < ConnectionSelector::kMinBulkBytes, reply,
                      endpoint_.call<Response>(
                          get_address(server_index), std::move(request),
                          {.timeout = timeout,
                           .priority = priority,
                           .connection_index =
                               is_control ? select_ping_connection(server_index) : connection_index,
                           .payload = std::move(payload),
                           .is_cancellable = true})));
    while (true) {
      if (auto result = co_await reply.wait_for(get_poll_delay(start_time)))
        co_return std::move(*result);
      CAPFS_CO_RETURN_IF_ERROR(check_waiting_call(server_index, start_time, silence_timeout));
    }
  }

  // For an operation that has waited since `start_time`: kDataPollInterval, or more after a long
  // wait and while servers are busy.
  Duration get_poll_delay(TimePoint start_time) const;
  // A server without current credits counts as busy if the last one that answered is.
  bool is_busy(ServerIndex server_index) const {
    return get_busy_delay(servers_.at(server_index)) > 0ns;
  }
  // True if a call needs no handshake.
  bool is_connected(ServerIndex server_index) const {
    return endpoint_.get_connection_state(get_address(server_index), 0) == ConnectionState::kOpen;
  }
  bool is_silent(ServerIndex server_index) const { return get_silence(server_index) > 0ns; }
  // True if the server's pending calls should be repeated elsewhere. That follows from its silence,
  // except after recent congestion, or if many clients may have overloaded all servers: then the
  // map must confirm it, or the silence must be long.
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
  // In a data server: passes on a client's report, within a budget for all clients.
  void relay_report(ServerIndex server_index);
  // Sends a ReportLaggingMember. Rate-limited.
  void report_lag(ServerIndex server_index, uint64_t quorum_rate);
  // Opens the connection that the first calls to the server use, unless it exists.
  void prepare_connections(ServerIndex server_index);
  // The unfinished calls to the server.
  uint32_t count_calls(ServerIndex server_index) const;
  // True if a call with `avoids_handshake` would wait behind a call without it.
  bool is_blocked_by_bulk(ServerIndex server_index) const {
    return servers_.at(server_index).connections.is_blocked_by_bulk();
  }

 private:
  struct BusyDelay {
    Duration value{};
    TimePoint expiry_time = TimePoint::min();
  };

  struct Server {
    explicit Server(EventLoop& loop);
    void set_windows(uint64_t capacity);

    // DataServerCredits::window.
    Semaphore small_call_window;
    Semaphore large_call_window;
    BusyDelay busy_delay;
    ConnectionSelector connections;
    TimePoint reply_time = TimePoint::min();
    // The time of the first ping or connection failure since the last reply.
    std::optional<TimePoint> unanswered_since;
    bool has_connection_failed = false;
    TimePoint late_reply_time = TimePoint::min();
    DecayingPeak congestion_delay;  // Extends the ping timeout.
    TimePoint next_ping_time = TimePoint::min();
    TimePoint next_report_time = TimePoint::min();
    TimePoint next_lag_report_time = TimePoint::min();
    TimePoint next_connection_test_time = TimePoint::min();
  };

  template <typename Response>
  Task<> complete_call(ServerIndex server_index, Semaphore* window, bool is_small,
                       Promise<Result<Reply<Response>>> reply, Task<Result<Reply<Response>>> task) {
    Semaphore::Permit permit;
    if (window != nullptr) permit = co_await window->acquire();
    const TimePoint send_time = loop_.get_time();
    Result<Reply<Response>> result = co_await task;
    record_result(server_index, result, is_small ? loop_.get_time() - send_time : 0ns);
    reply.set_value(std::move(result));
  }

  // `latency` is zero unless the call was small.
  template <typename Response>
  void record_result(ServerIndex server_index, const Result<Reply<Response>>& result,
                     Duration latency) {
    record_outcome(server_index, result ? std::nullopt : std::optional(result.error().code));
    if constexpr (requires { result->body.credits(); }) {
      if (result && is_client())
        record_credits(servers_.at(server_index), result->body.credits(), latency);
    }
  }

  bool is_client() const { return reporter_name_.empty(); }
  Semaphore& get_window(ServerIndex server_index, uint32_t byte_count);
  uint32_t select_connection(ServerIndex server_index, bool avoids_handshake);
  uint32_t select_ping_connection(ServerIndex server_index) const;
  std::optional<ServerIndex> select_relay(ServerIndex suspect_index) const;
  bool has_many_competitors() const { return loop_.get_time() < competition_end_time_; }
  bool is_silence_common(ServerIndex server_index) const;
  Duration draw_repeat_delay(ServerIndex server_index) const;
  Duration get_busy_delay(const Server& server) const;
  void record_credits(Server& server, const proto::DataServerCredits& credits, Duration latency);
  Address get_address(ServerIndex server_index) const;
  void send_report(const google::protobuf::MessageLite& report);
  Duration get_silence(ServerIndex server_index) const;
  Duration get_ping_timeout(const Server& server) const;
  void record_outcome(ServerIndex server_index, std::optional<ErrorCode> error_code);
  Task<> send_ping(ServerIndex server_index, uint32_t connection_index, bool is_probe);
  void record_reply_delay(Server& server);

  EventLoop& loop_;
  RpcEndpoint& endpoint_;
  const ClusterConfig& config_;
  std::string reporter_name_;
  ClusterMapPointer map_ = std::make_shared<proto::ClusterMap>();
  std::deque<Server> servers_;  // A deque, because suspended calls refer to its elements.
  BusyDelay last_busy_delay_;   // Of any server.
  // Until then, this client assumes that many others use the servers.
  TimePoint competition_end_time_ = TimePoint::min();
  TokenBucket relay_budget_;

  TaskScope tasks_;
};

}  // namespace capfs
