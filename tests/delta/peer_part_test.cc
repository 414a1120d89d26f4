#include "client/client_fixture.h"
#include "client/peer/peer_reader.h"
#include "support/block_content.h"

namespace capfs::sim {
namespace {

proto::ReadPeerChunkRequest make_chunk_request(InodeId inode_id, const ChunkSlice& chunk) {
  proto::Extent extent;
  extent.mutable_chunk()->set_digest(std::string(get_view(chunk.digest)));
  return make_peer_request(inode_id, extent, chunk.blocks);
}

using PeerPartTest = ClientFixture;

TEST_F(PeerPartTest, ListsAndRangesNeedTheDigest) {
  const std::string content = generate_bytes(kMiB);
  save_file(get_writer(), "/file", content);
  ASSERT_TRUE(has_content(read_file(get_reader(), "/file"), content));
  auto request = make_chunk_request(get_reader().run(get_reader().resolve_path("/file")).value(),
                                    hash_chunk(Buffer::copy_from(content)));
  SimulatedProcess& process = get_world().get_host("caller").start_process(Role::kWorker);
  RpcEndpoint endpoint(process.get_loop(), process.get_peer_transport());
  const auto read_part = [&] {
    return get_world().run_task(
        process, endpoint.call<proto::ReadPeerChunkResponse>({"client-1", 7300}, request));
  };
  request.mutable_part()->add_ranges()->set_end(3);
  EXPECT_EQ(read_part().value().payload.get_view(), content.substr(0, 3));
  request.mutable_digest()->back() ^= 1;
  EXPECT_ERROR(read_part(), ErrorCode::kNotFound);
  request.mutable_part()->clear_ranges();
  EXPECT_ERROR(read_part(), ErrorCode::kNotFound);
  process.crash();
}

TEST(PeerReplyTest, MalformedCompressedBlockIsCorrupt) {
  const ChunkSlice chunk = make_encoded_chunk("tt");
  PeerReply reply = encode_peer_reply(chunk, chunk.blocks);
  EXPECT_OK(decode_peer_reply(make_chunk_request(1, chunk), chunk.chunk_size, reply));
  reply.payload.get_mutable_data()[4] ^= 0x7f;
  EXPECT_ERROR(decode_peer_reply(make_chunk_request(1, chunk), chunk.chunk_size, reply),
               ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace capfs::sim
