#include "client/client_fixture.h"
#include "protocol/session.pb.h"

namespace capfs::sim {
namespace {

bool is_lease_only_renewal(const Frame& frame) {
  proto::RenewSessionRequest request;
  const Result<Envelope> envelope = parse_envelope(frame.header.get_view());
  return envelope && envelope->method_id == compute_method_id(request.GetTypeName()) &&
         parse_body(frame.header.slice(kEnvelopeSize, frame.header.size() - kEnvelopeSize),
                    request) &&
         request.is_lease_only();
}

using RenewalConnectionTest = ClientFixture;

TEST_F(RenewalConnectionTest, CommitThatBlocksItsConnectionCausesNoEviction) {
  const FileHandle handle = open_file(get_writer(), "/file", true);
  std::string data(32 * (64 * kKiB), '\0');
  for (size_t offset = 62 * kKiB; offset < data.size(); offset += 64 * kKiB) {
    data.replace(offset, 2 * kKiB, generate_bytes(2 * kKiB));
    write_range(get_writer(), handle, offset, data.substr(offset, 2 * kKiB));
    ASSERT_OK(sync_file(get_writer(), handle));
  }
  data[0] = 'x';
  write_range(get_writer(), handle, 0, "x");
  const std::string leader = cluster->find_leader_host()->get_name();
  cluster->get_network().hold_frames("client-0", leader, std::not_fn(is_lease_only_renewal));
  const auto read = get_reader().start(get_reader().read_file("/file"));
  get_world().advance_time(12s);
  cluster->get_network().release_frames("client-0", leader);
  ASSERT_TRUE(get_world().run_until_complete(read));
  EXPECT_TRUE(has_content(read.get_result(), data));
  EXPECT_OK(sync_file(get_writer(), handle));
}

TEST_F(RenewalConnectionTest, SlowLeaderGetsNoSecondConnectionFromAnIdleClient) {
  save_file(get_writer(), "/file", "content");
  get_world().advance_time(30s);
  const std::string leader = cluster->find_leader_host()->get_name();
  cluster->get_network().hold_frames(leader, "client-0");
  get_world().advance_time(6s);
  EXPECT_EQ(cluster->get_network().count_connections("client-0", leader), 1);
}

}  // namespace
}  // namespace capfs::sim
