#include <arpa/inet.h>
#include <gmock/gmock.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/socket.h>

#include <condition_variable>
#include <cstdlib>
#include <deque>
#include <filesystem>
#include <latch>
#include <thread>

#include "rpc/network_threads.h"
#include "rpc/raw_client.h"
#include "rpc/tls_process.h"
#include "support/result_assertions.h"

namespace capfs {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr Duration kEventTimeout = 60s;

struct ReceivedFrame {
  ConnectionId connection_id;
  PeerIdentity peer;
  Frame frame;
};

// A process that records the events of its transport.
class Recorder final : public TransportHandler {
 public:
  explicit Recorder(const Credentials& credentials, const TlsTransportOptions& options = {})
      : process(credentials, options) {
    process.loop.run_and_wait([&] { process.transport->set_handler(*this); });
  }
  Recorder(const Recorder&) = delete;
  Recorder& operator=(const Recorder&) = delete;
  ~Recorder() override { process.loop.stop(); }

  ConnectionId connect(const Address& address) {
    return process.run_on_loop([&] { return process.transport->connect(address); });
  }
  Result<void> send(ConnectionId connection_id, const std::string& header,
                    const Buffer& payload = {}, Priority priority = Priority::kNormal) {
    return process.run_on_loop([&] {
      return process.transport->send(connection_id, {Buffer::copy_from(header), payload}, priority);
    });
  }
  void set_receiving(ConnectionId connection_id, bool is_enabled) {
    process.loop.run_and_wait([&] { process.transport->set_receiving(connection_id, is_enabled); });
  }

  // Returns all frames so far, once there are at least `count`.
  std::vector<ReceivedFrame> wait_for_frames(size_t count) {
    std::unique_lock lock(mutex_);
    CAPFS_CHECK(changed_.wait_for(lock, kEventTimeout, [&] { return frames_.size() >= count; }),
                "frame_count={}, expected {}", frames_.size(), count);
    return frames_;
  }
  void release_frames() {
    const std::lock_guard lock(mutex_);
    frames_.clear();
  }
  // Returns the message of the next close event.
  std::string wait_for_close() {
    std::unique_lock lock(mutex_);
    CAPFS_CHECK(changed_.wait_for(lock, kEventTimeout, [&] { return !errors_.empty(); }),
                "no connection was closed");
    std::string message = errors_.front().message;
    errors_.pop_front();
    return message;
  }

  void handle_frame(ConnectionId connection_id, const PeerIdentity& peer, Frame frame) override {
    if (frame_action) frame_action(connection_id);
    const std::lock_guard lock(mutex_);
    frames_.push_back({connection_id, peer, std::move(frame)});
    changed_.notify_all();
  }
  void handle_close(ConnectionId /*connection_id*/, const Error& error) override {
    const std::lock_guard lock(mutex_);
    errors_.push_back(error);
    changed_.notify_all();
  }

  TlsProcess process;
  std::function<void(ConnectionId)> frame_action;

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<ReceivedFrame> frames_;
  std::deque<Error> errors_;
};

constexpr std::string_view kEncodedFrame = "\2\0\0\0\3\0\0\0hhppp"sv;

class TlsTransportTest : public testing::Test {
 protected:
  TlsTransportTest() { start_server(server_credentials, {.metrics = &metrics}); }

  void start_server(const Credentials& credentials, const TlsTransportOptions& options = {}) {
    server.emplace(credentials, options);
    address = server->process.listen_on_loopback();
  }
  // Returns the client's ID and the server's ID of a new connection, after one frame.
  std::pair<ConnectionId, ConnectionId> open_connection() {
    const size_t frame_count = server->wait_for_frames(0).size();
    const ConnectionId connection_id = client->connect(address);
    EXPECT_OK(client->send(connection_id, "first"));
    return {connection_id, server->wait_for_frames(frame_count + 1).back().connection_id};
  }
  // Sends numbered frames until the queue stays full, and returns their count.
  size_t fill_send_queue(ConnectionId connection_id) {
    size_t count = 0;
    for (int refusal_count = 0; refusal_count < 10 && count < 1000;) {
      const Result<void> result = client->send(connection_id, std::to_string(count), megabyte);
      if (result) {
        ++count;
        continue;
      }
      EXPECT_ERROR(result, ErrorCode::kOverloaded);
      ++refusal_count;
      std::this_thread::sleep_for(20ms);
    }
    return count;
  }
  std::string get_refusal_message() {
    std::ignore = client->send(client->connect(address), "refused");
    std::string message = client->wait_for_close();
    EXPECT_THAT(server->wait_for_frames(0), IsEmpty());
    return message;
  }

  Metrics metrics;
  Credentials server_credentials = issue_test_credentials(Role::kServer, "data-0");
  Credentials worker_credentials = issue_test_credentials(Role::kWorker, "worker-7");
  std::optional<Recorder> server;
  std::optional<Recorder> client{std::in_place, worker_credentials};
  Address address;
  Buffer megabyte = Buffer::copy_from(std::string(kMiB, 'x'));
};

// Returns the number of this process's sockets that have TCP_CORK set.
int count_corked_sockets() {
  int socket_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    int is_corked = 0;
    socklen_t size = sizeof(is_corked);
    getsockopt(std::stoi(entry.path().filename()), IPPROTO_TCP, TCP_CORK, &is_corked, &size);
    socket_count += is_corked;
  }
  return socket_count;
}

// A socket that stayed corked would delay each small frame by 200 ms.
TEST_F(TlsTransportTest, SocketIsUncorkedAfterALargeFrame) {
  const auto [client_id, server_id] = open_connection();
  size_t frame_count = 0;
  for (const size_t size : {256 * kKiB, 272 * kKiB, 300 * kKiB, kMiB}) {
    ASSERT_OK(client->send(client_id, "large", megabyte.slice(0, size)));
    EXPECT_EQ(server->wait_for_frames(++frame_count + 1).back().frame.payload.size(), size);
    // The sender's network thread receives the reply after it has finished the last batch.
    ASSERT_OK(server->send(server_id, "reply"));
    client->wait_for_frames(frame_count);
    EXPECT_EQ(count_corked_sockets(), 0) << "size=" << size;
  }
}

void run_command(const char* command) {
  // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe): the commands are literals.
  CAPFS_CHECK(std::system(command) == 0, "command={} failed", command);
}

TEST_F(TlsTransportTest, FrameThatTheLocalQueueDropsIsSentBeforeTheProbeTimeout) {
  // Only this thread, and the threads and processes that it starts, enter the new namespace.
  std::jthread([&] {
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "requires CAP_SYS_ADMIN";
    run_command("ip link set lo up");
    // The kernel's probe timeout then exceeds kEventTimeout.
    run_command("ip route replace table local local 127.0.0.1 dev lo rto_min 100s");
    start_server(server_credentials);
    client.emplace(worker_credentials);
    const auto [client_id, server_id] = open_connection();
    // The reply acknowledges all bytes of the client.
    ASSERT_OK(server->send(server_id, "reply"));
    client->wait_for_frames(1);

    run_command("tc qdisc add dev lo root pfifo limit 0");
    ASSERT_OK(client->send(client_id, "dropped"));
    run_command("until tc -s qdisc show dev lo | grep -q 'dropped [1-9]'; do sleep 0.01; done");
    // During a deletion, the device would discard a packet without reporting it to TCP.
    run_command("tc qdisc change dev lo root pfifo limit 1000");
    EXPECT_EQ(server->wait_for_frames(2).back().frame.header.get_view(), "dropped");
  }).join();
}

TEST_F(TlsTransportTest, BothSidesLearnRoleAndName) {
  address.host = "localhost";
  ASSERT_OK(server->send(open_connection().second, "reply"));
  const PeerIdentity worker = server->wait_for_frames(1)[0].peer;
  EXPECT_EQ(std::pair(worker.role, worker.name), std::pair(Role::kWorker, std::string("worker-7")));
  EXPECT_EQ(client->wait_for_frames(1)[0].peer.name, "data-0");
  EXPECT_EQ(metrics.get_value("capfs_transport_received_bytes_total"), 5);
}

TEST_F(TlsTransportTest, FramesOfEverySizeArriveIntactAndInOrder) {
  std::string content(kMaxFrameHeaderSize, 0);
  for (size_t index = 0; index < content.size(); ++index) {
    content[index] = static_cast<char>(index % 251);
  }
  const Buffer buffer = Buffer::copy_from(content);
  std::vector<std::pair<size_t, size_t>> sizes{{kMaxFrameHeaderSize, kMaxFramePayloadSize}};
  for (const size_t header_size : {0, 1, 16'375, 16'376, 16'377, 262'136}) {
    for (const size_t payload_size : {0, 1, 16'384, 300'001}) {
      sizes.emplace_back(header_size, payload_size);
    }
  }
  const ConnectionId connection_id = client->connect(address);
  for (const auto& [header_size, payload_size] : sizes) {
    ASSERT_OK(
        client->send(connection_id, content.substr(0, header_size), buffer.slice(7, payload_size)));
  }
  const std::vector<ReceivedFrame> frames = server->wait_for_frames(sizes.size());
  for (size_t index = 0; index < sizes.size(); ++index) {
    const Frame& frame = frames[index].frame;
    EXPECT_TRUE(frame.header.get_view() == content.substr(0, sizes[index].first)) << index;
    EXPECT_TRUE(frame.payload.get_view() == content.substr(7, sizes[index].second)) << index;
  }
  EXPECT_ERROR(client->send(connection_id, content + "x"), ErrorCode::kInvalidArgument);
}

TEST_F(TlsTransportTest, ClientRefusesAnotherClustersServer) {
  const CertificateAuthority other = create_certificate_authority("other-cluster").value();
  start_server(issue_credentials(other, Role::kServer, "data-0").value());
  EXPECT_THAT(get_refusal_message(), HasSubstr("not valid for this cluster"));
}

TEST_F(TlsTransportTest, ServerRefusesAnotherClustersClient) {
  // The other authority has the same name, and this client trusts the server.
  const CertificateAuthority other = create_certificate_authority("test-cluster").value();
  Credentials credentials = issue_credentials(other, Role::kServer, "data-1").value();
  credentials.authority_certificate = server_credentials.authority_certificate;
  client.emplace(credentials);
  EXPECT_THAT(get_refusal_message(), HasSubstr(address.format()));
}

TEST_F(TlsTransportTest, ClientRequiresTheListenersRole) {
  start_server(worker_credentials);
  EXPECT_THAT(get_refusal_message(), HasSubstr("role=worker, expected server"));
  client.emplace(worker_credentials, TlsTransportOptions{.listener_role = Role::kWorker});
  open_connection();
}

TEST_F(TlsTransportTest, EachSideRequiresItsSubtreeBeforeTheFirstFrame) {
  client.emplace(worker_credentials, TlsTransportOptions{.required_subtree = "/builds"});
  EXPECT_THAT(get_refusal_message(), HasSubstr("has another subtree"));
  start_server(server_credentials, {.required_subtree = "/builds"});
  client.emplace(worker_credentials, TlsTransportOptions{.required_subtree = ""});
  EXPECT_THAT(get_refusal_message(), HasSubstr(address.format()));
  start_server(server_credentials, {.required_subtree = ""});
  open_connection();
}

TEST_F(TlsTransportTest, ServerRequiresCertificateTlsVersionAndProtocol) {
  const std::vector<std::function<void(SSL*)>> defects{
      [](SSL* ssl) { SSL_certs_clear(ssl); },
      [](SSL* ssl) {
        SSL_set_min_proto_version(ssl, TLS1_2_VERSION);
        SSL_set_max_proto_version(ssl, TLS1_2_VERSION);
      },
      [](SSL* ssl) {
        SSL_set_alpn_protos(ssl, reinterpret_cast<const unsigned char*>("\7capfs/1"), 8);
      },
      [](SSL* ssl) { SSL_set_alpn_protos(ssl, nullptr, 0); }};
  for (const auto& defect : defects) {
    RawTlsClient raw_client(address, worker_credentials, defect);
    raw_client.write_bytes(kEncodedFrame);
    EXPECT_TRUE(raw_client.is_disconnected());
  }
  RawTlsClient valid_client(address, worker_credentials);
  for (const char byte : kEncodedFrame) valid_client.write_bytes({&byte, 1});
  const std::vector<ReceivedFrame> frames = server->wait_for_frames(1);
  ASSERT_EQ(frames.size(), 1);
  EXPECT_EQ(frames[0].frame.payload.get_view(), "ppp");
}

TEST_F(TlsTransportTest, OversizedFrameClosesTheConnection) {
  for (const std::string_view prefix : {"\1\0\x80\0\0\0\0\0"sv, "\0\0\0\0\xff\xff\xff\xff"sv}) {
    RawTlsClient raw_client(address, worker_credentials);
    raw_client.write_bytes(prefix);
    EXPECT_THAT(server->wait_for_close(), HasSubstr("frame too large"));
    EXPECT_TRUE(raw_client.is_disconnected());
  }
}

TEST_F(TlsTransportTest, TruncatedFrameIsNotDelivered) {
  for (size_t size = 1; size < kEncodedFrame.size(); ++size) {
    RawTlsClient(address, worker_credentials).write_bytes(kEncodedFrame.substr(0, size));
    EXPECT_THAT(server->wait_for_close(), HasSubstr("within a frame"));
  }
  EXPECT_THAT(server->wait_for_frames(0), IsEmpty());
}

TEST_F(TlsTransportTest, HandshakeTimesOut) {
  start_server(server_credentials, {.handshake_timeout = 50ms});
  EXPECT_TRUE(is_closed_by_peer(connect_socket(address)));
}

TEST_F(TlsTransportTest, ConnectionLimitCountsOnlyOpenConnections) {
  start_server(server_credentials, {.handshake_timeout = 1h, .max_incoming_connection_count = 1});
  const ConnectionId connection_id = open_connection().first;
  EXPECT_TRUE(is_closed_by_peer(connect_socket(address)));
  client->process.loop.run_and_wait([&] { client->process.transport->close(connection_id); });
  server->wait_for_close();
  EXPECT_ERROR(client->send(connection_id, "late"), ErrorCode::kUnavailable);
  open_connection();
}

TEST_F(TlsTransportTest, FloodOfOneHostDisplacesOnlyItsOwnConnections) {
  for (const TlsTransportOptions& options :
       {TlsTransportOptions{.handshake_timeout = 1h, .max_incoming_connection_count = 9},
        TlsTransportOptions{.handshake_timeout = 1h, .max_pending_connection_count = 8}}) {
    start_server(server_credentials, options);
    const ConnectionId connection_id = open_connection().first;
    std::vector<FileDescriptor> sockets;
    while (sockets.size() < 8) sockets.push_back(connect_socket(address, "127.0.0.2"));
    EXPECT_TRUE(is_closed_by_peer(connect_socket(address, "127.0.0.2")));
    open_connection();
    EXPECT_TRUE(is_closed_by_peer(sockets.back()));
    ASSERT_OK(client->send(connection_id, "still open"));
    server->wait_for_frames(3);
  }
}

TEST_F(TlsTransportTest, OneHostGetsAtMostHalfOfTheConnections) {
  start_server(server_credentials, {.handshake_timeout = 1h,
                                    .max_incoming_connection_count = 8,
                                    .max_host_connection_count = 2});
  std::deque<RawTlsClient> raw_clients;
  while (raw_clients.size() < 4) {
    raw_clients.emplace_back(address, worker_credentials, nullptr, "127.0.0.2")
        .write_bytes(kEncodedFrame);
  }
  server->wait_for_frames(4);
  EXPECT_TRUE(is_closed_by_peer(connect_socket(address, "127.0.0.2")));
  open_connection();
}

TEST_F(TlsTransportTest, BusyListenerDefersWorkersAndAdmitsAnAdministrator) {
  HandshakeQueue& queue =
      server->process.threads->get_implementation().select_context().handshake_queues.select_queue(
          /*is_incoming=*/true, /*is_reserved=*/false);
  const auto release = std::make_shared<std::latch>(1);
  while (!queue.admit_step("127.0.0.1", [release] { release->wait(); })) {
  }
  EXPECT_OK(client->send(client->connect(address), "worker"));
  while (metrics.get_value("capfs_transport_deferred_handshakes_total") == 0) {
    std::this_thread::sleep_for(1ms);
  }
  Recorder administrator(issue_test_credentials(Role::kAdministrator, "administrator"));
  EXPECT_OK(administrator.send(administrator.connect(address), "status"));
  EXPECT_EQ(server->wait_for_frames(1).back().frame.header.get_view(), "status");
  release->count_down();
  EXPECT_EQ(server->wait_for_frames(2).back().frame.header.get_view(), "worker");
  EXPECT_EQ(metrics.get_value("capfs_transport_handshake_failures_total"), 0);
}

TEST_F(TlsTransportTest, WorkerThatRequestsReservedCapacityIsRefused) {
  worker_credentials.identity.role = Role::kAdministrator;  // Unlike its certificate.
  client.emplace(worker_credentials);
  EXPECT_THAT(get_refusal_message(), HasSubstr(address.format()));
}

TEST_F(TlsTransportTest, ConnectionsOfOneHostShareAMemoryBudget) {
  // The recorder keeps each frame, as a blocked handler does.
  start_server(server_credentials, {.max_host_memory_bytes = 3 * kMiB});
  for (size_t count = 1; count <= 6; ++count) {
    ASSERT_OK(client->send(client->connect(address), "large", megabyte));
    server->wait_for_frames(std::min<size_t>(count, 3));
  }
  open_connection();
  RawTlsClient other_host(address, worker_credentials, nullptr, "127.0.0.2");
  other_host.write_bytes(std::string("\0\0\0\0\0\0\x10\0"sv) + std::string(kMiB, 'x'));
  server->wait_for_frames(5);
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(server->wait_for_frames(5).size(), 5);
  server->release_frames();
  EXPECT_EQ(server->wait_for_frames(3).back().frame.payload.get_view(), megabyte.get_view());
}

TEST_F(TlsTransportTest, UnreadFramesToOneHostShareAMemoryBudget) {
  start_server(server_credentials, {.max_host_memory_bytes = 3 * kMiB});
  size_t accepted_count = 0;
  std::deque<RawTlsClient> raw_clients;
  while (raw_clients.size() < 4) {
    raw_clients.emplace_back(address, worker_credentials).write_bytes(kEncodedFrame);
    const ConnectionId server_id = server->wait_for_frames(raw_clients.size()).back().connection_id;
    while (server->send(server_id, "", megabyte)) ++accepted_count;
  }
  EXPECT_LT(accepted_count, 32);  // One send queue alone takes 64.
  EXPECT_OK(server->send(open_connection().second, "small"));
}

TEST_F(TlsTransportTest, DeferredFramesArriveInOrderWithoutOtherTraffic) {
  const ConnectionId connection_id = open_connection().first;
  for (size_t count = 3; count <= 7; count += 2) {
    ASSERT_OK(client->send(connection_id, "a", {}, Priority::kDeferred));
    ASSERT_OK(
        client->send(connection_id, "b", {}, count == 5 ? Priority::kHigh : Priority::kDeferred));
    EXPECT_EQ(server->wait_for_frames(count).back().frame.header.get_view(), "b");
  }
}

TEST_F(TlsTransportTest, OldestUnfinishedFrameIsDroppedAtTheMemoryLimit) {
  start_server(server_credentials, {.max_partial_frame_bytes = 5 * kMiB});
  const std::string unfinished_frame =
      std::string("\0\0\0\0\0\0\x40\0"sv) + std::string(3 * kMiB, 'x');
  RawTlsClient first(address, worker_credentials);
  first.write_bytes(kEncodedFrame);
  RawTlsClient second(address, worker_credentials);
  second.write_bytes(kEncodedFrame);
  server->wait_for_frames(2);
  for (RawTlsClient* sender : {&first, &second}) sender->write_bytes(unfinished_frame);
  EXPECT_THAT(server->wait_for_close(), HasSubstr("limit"));
  // Finished frames count for nothing.
  const ConnectionId connection_id = client->connect(address);
  for (int index = 0; index < 20; ++index) ASSERT_OK(client->send(connection_id, "", megabyte));
  server->wait_for_frames(22);
}

TEST_F(TlsTransportTest, LaterConnectionsUseReplacedCredentials) {
  const ConnectionId connection_id = open_connection().first;
  const Credentials renewed = issue_test_credentials(Role::kWorker, "worker-7");
  ASSERT_OK(client->process.transport->replace_credentials(renewed));
  open_connection();
  ASSERT_OK(client->send(connection_id, "old"));
  const std::vector<ReceivedFrame> frames = server->wait_for_frames(3);
  EXPECT_EQ(frames[1].peer.serial, renewed.identity.serial);
  EXPECT_EQ(frames[2].peer.serial, worker_credentials.identity.serial);
}

TEST_F(TlsTransportTest, PausedReceiverFillsTheQueueAndHighPriorityOvertakesIt) {
  const auto [client_id, server_id] = open_connection();
  server->set_receiving(server_id, false);
  const size_t count = fill_send_queue(client_id);
  EXPECT_THAT(count, testing::AllOf(testing::Ge(64), testing::Lt(128)));
  ASSERT_OK(client->send(client_id, "high", {}, Priority::kHigh));
  EXPECT_EQ(server->wait_for_frames(0).size(), 1);

  server->set_receiving(server_id, true);
  const std::vector<ReceivedFrame> frames = server->wait_for_frames(count + 2);
  size_t normal_count = 0;
  for (const ReceivedFrame& received : std::span(frames).subspan(1)) {
    if (received.frame.header.get_view() == "high") {
      EXPECT_GE(count - normal_count, 60);
    } else {
      EXPECT_EQ(received.frame.header.get_view(), std::to_string(normal_count++));
    }
  }
  EXPECT_EQ(normal_count, count);
}

TEST_F(TlsTransportTest, BusyEventLoopCausesBackpressure) {
  const ConnectionId connection_id = open_connection().first;
  std::latch loop_blocked(1);
  std::latch queue_filled(1);
  // A timer runs on the loop's own thread, so the network threads stay free to read.
  server->process.loop.start_timer(0s, [&] {
    loop_blocked.count_down();
    queue_filled.wait();
  });
  loop_blocked.wait();
  const size_t count = fill_send_queue(connection_id);
  queue_filled.count_down();
  EXPECT_LT(count, 128);
  EXPECT_EQ(server->wait_for_frames(count + 1).size(), count + 1);
}

TEST_F(TlsTransportTest, NoFrameIsDeliveredAfterClose) {
  server->process.loop.run_and_wait([&] {
    server->frame_action = [&](ConnectionId id) { server->process.transport->close(id); };
  });
  RawTlsClient raw_client(address, worker_credentials);
  raw_client.write_bytes(std::string(kEncodedFrame) + std::string(kEncodedFrame));
  EXPECT_TRUE(raw_client.is_disconnected());
  server->process.loop.run_and_wait([] {});
  EXPECT_EQ(server->wait_for_frames(0).size(), 1);
}

TEST_F(TlsTransportTest, CloseSendsCloseNotification) {
  server->process.loop.run_and_wait([&] {
    server->frame_action = [&](ConnectionId id) { server->process.transport->close(id); };
  });
  RawTlsClient raw_client(address, worker_credentials);
  raw_client.write_bytes(kEncodedFrame);
  EXPECT_TRUE(raw_client.is_disconnected());
  EXPECT_TRUE(raw_client.has_received_close_notification());
}

TEST_F(TlsTransportTest, HandlerMayDestroyTheTransport) {
  server->process.loop.run_and_wait([&] {
    server->frame_action = [&](ConnectionId /*id*/) { server->process.transport.reset(); };
  });
  open_connection();
  EXPECT_THAT(client->wait_for_close(), HasSubstr(address.format()));
}

TEST_F(TlsTransportTest, PortIsBusyOnlyWhileItsTransportExists) {
  TlsProcess& process = client->process;
  const auto listen_on_same_port = [&] { return process.transport->listen(address); };
  open_connection();
  EXPECT_THAT(process.run_on_loop(listen_on_same_port).error().message, HasSubstr("in use"));
  server.reset();
  EXPECT_OK(process.run_on_loop(listen_on_same_port));
}

TEST_F(TlsTransportTest, RefusedConnectionReportsTheCause) {
  // A bound socket that does not listen keeps other tests from taking the port.
  const FileDescriptor descriptor = connect_socket(address);
  sockaddr_in local{};
  socklen_t size = sizeof(local);
  ASSERT_EQ(getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&local), &size), 0);
  address.port = ntohs(local.sin_port);
  EXPECT_THAT(get_refusal_message(), HasSubstr("Connection refused"));
}

TEST_F(TlsTransportTest, TransportsCanBeDestroyedUnderLoad) {
  for (int iteration = 0; iteration < 10; ++iteration) {
    start_server(server_credentials);
    client.emplace(worker_credentials);
    for (int index = 0; index < 8; ++index) {
      const ConnectionId connection_id = client->connect(address);
      for (int count = 0; count < 4; ++count) ASSERT_OK(client->send(connection_id, "", megabyte));
    }
    server->wait_for_frames(iteration);
    server->process.loop.run_and_wait([&] { server->process.transport.reset(); });
    EXPECT_THAT(client->wait_for_close(), HasSubstr(address.format()));
  }
}

}  // namespace
}  // namespace capfs
