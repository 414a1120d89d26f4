#include "client/client_fixture.h"
#include "client/peer/peer_reader.h"

namespace capfs::sim {
namespace {

// Client 1 has read "/file", and the test plays one of its peers.
class PeerProtocolTest : public ClientFixture {
 protected:
  void SetUp() override {
    start_cluster({.client_count = 3, .client_options = {.readers_per_data_server = 0}});
    content = generate_bytes(kMiB);
    save_file(get_writer(), "/file", content);
    get_world().advance_time(1s);
    inode_id = get_reader().run(get_reader().resolve_path("/file")).value();
    ASSERT_TRUE(has_content(read_file(get_reader(), "/file"), content));
  }

  static proto::Extent make_extent(const std::string& data) {
    proto::Extent extent;
    extent.mutable_chunk()->set_size(data.size());
    extent.mutable_chunk()->set_digest(
        std::string(get_view(hash_chunk(Buffer::copy_from(data)).digest)));
    return extent;
  }

  // Asks `host` for the first chunk of the file, under the digest of `data`.
  Result<std::string> request_chunk(const std::string& host, const std::string& data,
                                    Role role = Role::kWorker, FetchRank rank = kLeafRank,
                                    BlockRange blocks = {0, get_block_count(kMiB)}) {
    SimulatedProcess& process = get_world().get_host("caller").start_process(role);
    RpcEndpoint endpoint(process.get_loop(), process.get_peer_transport());
    proto::ReadPeerChunkRequest request = make_peer_request(inode_id, make_extent(data), blocks);
    request.set_rank(rank);
    request.set_is_query(is_query);
    request.set_max_wait_ms(max_wait / 1ms);
    auto reply = get_world().run_task(
        process, endpoint.call<proto::ReadPeerChunkResponse>({host, 7300}, request));
    process.crash();
    CAPFS_RETURN_IF_ERROR(reply);
    if (is_query || reply->body.is_fetching()) return std::string(reply->payload.get_view());
    CAPFS_ASSIGN_OR_RETURN(const ChunkSlice slice, decode_peer_reply(request, data.size(), *reply));
    return std::string(slice.data.get_view());
  }

  // Returns once client 2 waits for the chunk from client 1.
  PendingTask<Result<std::string>> start_held_read() {
    cluster->get_network().hold_frames("client-1", "client-2",
                                       [](const Frame& frame) { return !frame.payload.empty(); });
    auto read = cluster->get_client(2).start(cluster->get_client(2).read_file("/file"));
    EXPECT_TRUE(get_world().run_until(
        [&] { return cluster->get_network().get_held_frame_count("client-1", "client-2") > 0; }));
    return read;
  }

  std::string content;
  InodeId inode_id = 0;
  Duration max_wait{};
  bool is_query = false;
};

TEST_F(PeerProtocolTest, QueryMustNameTheDigestAndReturnsNoData) {
  is_query = true;
  EXPECT_EQ(request_chunk("client-1", content).value(), "");
  EXPECT_ERROR(request_chunk("client-1", generate_bytes(kMiB)), ErrorCode::kNotFound);
}

TEST_F(PeerProtocolTest, RequestMustNameTheDigestAndComeFromAWorker) {
  EXPECT_TRUE(has_content(request_chunk("client-1", content), content));
  EXPECT_ERROR(request_chunk("client-1", "other content"), ErrorCode::kNotFound);
  EXPECT_ERROR(request_chunk("client-1", content, Role::kAdministrator),
               ErrorCode::kPermissionDenied);
}

TEST_F(PeerProtocolTest, BlockRangeIsServedWithTheBlockHashes) {
  const auto request_blocks = [&](BlockRange blocks) {
    return request_chunk("client-1", content, Role::kWorker, kLeafRank, blocks);
  };
  EXPECT_TRUE(has_content(request_blocks({3, 5}), content.substr(192 * kKiB, 128 * kKiB)));
  EXPECT_ERROR(request_blocks({5, 5}), ErrorCode::kNotFound);
  EXPECT_ERROR(request_blocks({15, 17}), ErrorCode::kNotFound);
}

TEST_F(PeerProtocolTest, BufferedWritesAreNotServed) {
  const std::string dirty_content = generate_bytes(kMiB);
  const FileHandle handle = open_file(get_writer(), "/file", true);
  write_range(get_writer(), handle, 0, dirty_content);
  // The chunk is uploaded and cached by now, but not committed.
  get_world().advance_time(1s);
  EXPECT_ERROR(request_chunk("client-0", dirty_content), ErrorCode::kNotFound);
  ASSERT_OK(sync_file(get_writer(), handle));
  EXPECT_TRUE(has_content(request_chunk("client-0", dirty_content), dirty_content));
}

TEST_F(PeerProtocolTest, CachedChunkIsNotServedAfterARevoke) {
  save_file(get_writer(), "/file", "changed");
  EXPECT_ERROR(request_chunk("client-1", content), ErrorCode::kNotFound);
}

TEST_F(PeerProtocolTest, ReplyAfterARevokeIsDiscarded) {
  const auto read = start_held_read();
  const std::string new_content = generate_bytes(kMiB);
  save_file(get_writer(), "/file", new_content);
  cluster->get_network().release_frames("client-1", "client-2");
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), new_content));
  EXPECT_EQ(cluster->get_client(2).get_metric("capfs_client_discarded_fills_total"), 1);
}

TEST_F(PeerProtocolTest, PeerWaitsOnlyForAFetchOfALowerRank) {
  const auto read = start_held_read();
  EXPECT_ERROR(request_chunk("client-2", content, Role::kWorker, /*rank=*/1), ErrorCode::kNotFound);
  EXPECT_FALSE(read.is_complete());
  // Client 2 gives up on its silent peer, and forwards the chunk when a data server has sent it.
  EXPECT_TRUE(has_content(request_chunk("client-2", content), content));
  // One for each range of the chunk.
  EXPECT_EQ(cluster->get_client(2).get_metric("capfs_peer_hedges_total"), 8);
}

TEST_F(PeerProtocolTest, RequestThatOutlastsItsMaximumWaitTransfersNothing) {
  const auto read = start_held_read();
  max_wait = 50ms;
  EXPECT_TRUE(has_content(request_chunk("client-2", content), ""));
  EXPECT_FALSE(read.is_complete());
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_EQ(cluster->get_client(2).get_metric("capfs_peer_uploaded_bytes_total"), 0);
}

TEST_F(PeerProtocolTest, LeastRecentlyUsedConnectionsAreClosed) {
  SimulatedProcess& process = get_world().get_host("caller").start_process(Role::kWorker);
  RpcEndpoint endpoint(process.get_loop(), process.get_peer_transport());
  PeerTable table(process.get_loop(), endpoint);
  std::deque<RpcEndpoint> peers;
  for (size_t index = 0; index < kMaxPeerCount + 36; ++index) {
    const Address address{fmt::format("peer-{}", index), 7300};
    SimulatedProcess& peer = get_world().get_host(address.host).start_process(Role::kWorker);
    ASSERT_OK(peers.emplace_back(peer.get_loop(), peer.get_peer_transport()).listen(address));
    table.connect_peer(address);
    get_world().advance_time(10ms);
  }
  EXPECT_EQ(process.get_peer_transport().get_connection_count(), kMaxPeerCount);
  get_world().crash_all_processes();
}

using NearReplicaTest = ClientFixture;

TEST_F(NearReplicaTest, ReaderUsesTheReplicaInItsRackUntilThatFails) {
  // A simulated server's failure domain is its name.
  start_cluster({.client_failure_domains = {"data-1"}});
  const std::string content = generate_bytes(8 * kMiB);
  save_file(get_writer(), "/first", content);
  save_file(get_writer(), "/second", generate_bytes(kMiB));
  const auto get_crossing_bytes = [&] {
    return get_reader().get_metric("capfs_client_cross_domain_bytes_total", {{"boundary", "rack"}});
  };
  ASSERT_TRUE(has_content(read_file(get_reader(), "/first"), content));
  EXPECT_EQ(get_crossing_bytes(), 0);
  get_world().get_host("data-1").cut_power();
  ASSERT_OK(read_file(get_reader(), "/second"));
  EXPECT_GE(get_crossing_bytes(), kMiB);
}

}  // namespace
}  // namespace capfs::sim
