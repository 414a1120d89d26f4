// A lone chunk is sent in ranges to all members of its copyset.

#include "client/chunk_io/scatter_policy.h"
#include "data/data_cluster.h"

namespace capfs {
namespace {

constexpr uint64_t kLinkRate = 100 * kMiB;
constexpr Duration kLinkDuration = Duration(1s) * kMiB / kLinkRate;

class ScatteredWriteTest : public testing::Test {
 protected:
  void SetUp() override {
    set_rates(kLinkRate);
    // The first write measures the network.
    ordinary_duration = measure_write();
  }

  void set_rates(uint64_t bytes_per_second) {
    cluster.get_network().set_host_rate("client", bytes_per_second);
    for (size_t index = 0; index < 3; ++index) {
      cluster.get_network().set_host_rate(get_name(index), bytes_per_second);
    }
  }
  std::string get_name(size_t server_index) { return cluster.get_host(server_index).get_name(); }

  Duration measure_write(size_t size = kMiB) {
    const Duration start_time = cluster.get_world().get_time();
    const Result<WrittenChunk> chunk = cluster.write_chunk(size, proto::TRANSFER_CLASS_SHORT);
    const Duration duration = cluster.get_world().get_time() - start_time;
    EXPECT_OK(chunk);
    if (chunk) EXPECT_EQ(cluster.count_replicas(*chunk), 3);
    return duration;
  }
  double count_payloads(const std::string& result) {
    double count = 0;
    for (size_t index = 0; index < 3; ++index) {
      count += cluster.get_metrics(index).get_value("capfs_data_scattered_payloads_total",
                                                    {{"result", result}});
    }
    return count;
  }
  // Holds the ranges, but no whole chunk.
  void hold_ranges(const std::string& source, const std::string& destination) {
    cluster.get_network().hold_frames(source, destination, [](const Frame& frame) {
      return frame.payload.size() == ScatterPolicy::kRangeSize;
    });
  }

  DataCluster cluster;
  Duration ordinary_duration{};
};

TEST_F(ScatteredWriteTest, OverlapsTheUploadAndTheReplication) {
  EXPECT_EQ(count_payloads("complete"), 0);
  measure_write();
  EXPECT_LT(measure_write(), ordinary_duration - kLinkDuration);
  measure_write(300'001);
  EXPECT_EQ(count_payloads("complete"), 9);
  EXPECT_EQ(count_payloads("incomplete"), 0);
}

TEST_F(ScatteredWriteTest, LostRangeOfTheClientIsSentAgainAndSuspendsScattering) {
  hold_ranges("client", get_name(0));
  measure_write();
  EXPECT_EQ(count_payloads("incomplete"), 1);
  measure_write();
  measure_write();
  EXPECT_EQ(count_payloads("incomplete") + count_payloads("complete"), 1);
}

TEST_F(ScatteredWriteTest, MemberThatLacksARangeGetsTheWholePayload) {
  hold_ranges(get_name(0), get_name(1));
  for (int round = 0; round < 8; ++round) {
    measure_write();
    cluster.get_world().advance_time(6s);
    measure_write();
  }
  EXPECT_GT(count_payloads("incomplete"), 0);
  EXPECT_EQ(cluster.get_client_metrics().get_value("capfs_chunk_hedges_total"), 0);
}

TEST_F(ScatteredWriteTest, CrashOfAMemberLosesNoAcknowledgedChunk) {
  const auto write = cluster.get_client_process().start_task(
      cluster.write_uncommitted(kMiB, proto::TRANSFER_CLASS_SHORT));
  cluster.get_world().advance_time(kLinkDuration / 2);
  cluster.get_host(1).cut_power();
  ASSERT_TRUE(cluster.get_world().run_until_complete(write));
  ASSERT_OK(write.get_result());
  EXPECT_EQ(cluster.count_replicas(*write.get_result()), 2);
}

TEST_F(ScatteredWriteTest, ServerRefusesInvalidRangesAndWrongBytes) {
  const auto send_range = [&](uint32_t offset, const std::string& bytes, uint32_t total_size) {
    proto::ScatterRangeRequest request;
    request.mutable_chunk_id()->set_sequence(total_size);
    request.set_offset(offset);
    request.set_total_size(total_size);
    return cluster.call_server<proto::ScatterRangeResponse>(0, request, Buffer::copy_from(bytes));
  };
  EXPECT_ERROR(send_range(0, "x", kMaxChunkSize + 1), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(send_range(0, "", 7), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(send_range(UINT32_MAX, "xx", 7), ErrorCode::kInvalidArgument);
  EXPECT_OK(send_range(3, "TENT", 7));
  EXPECT_ERROR(send_range(0, "cont", 7), ErrorCode::kInvalidArgument);
  EXPECT_ERROR(send_range(4, "e", 7), ErrorCode::kInvalidArgument);
  EXPECT_OK(send_range(0, "con", 7));

  const ChunkSlice chunk = hash_chunk(Buffer::copy_from("content"));
  proto::WriteChunkRequest write;
  write.mutable_chunk()->mutable_id()->set_sequence(7);
  write.mutable_chunk()->set_digest(std::string(get_view(chunk.digest)));
  write.mutable_chunk()->set_size(chunk.chunk_size);
  write.set_block_hashes(chunk.block_hashes);
  write.set_is_scattered(true);
  EXPECT_ERROR(cluster.call_server<proto::WriteChunkResponse>(0, write), ErrorCode::kCorrupt);
}

TEST_F(ScatteredWriteTest, UnusedRangesAreBoundedAndExpire) {
  const auto send_range = [&](uint64_t sequence) {
    proto::ScatterRangeRequest request;
    request.mutable_chunk_id()->set_sequence(sequence);
    request.set_total_size(2);
    return cluster.call_server<proto::ScatterRangeResponse>(0, request, Buffer::copy_from("x"));
  };
  for (uint64_t sequence = 100; sequence < 228; ++sequence) ASSERT_OK(send_range(sequence));
  EXPECT_ERROR(send_range(228), ErrorCode::kOverloaded);
  cluster.get_world().advance_time(3s);
  EXPECT_OK(send_range(228));
}

TEST_F(ScatteredWriteTest, SlowLinkIsNotScattered) {
  set_rates(kLinkRate / 20);
  measure_write();
  const double count = count_payloads("complete") + count_payloads("incomplete");
  cluster.get_world().advance_time(10s);
  measure_write();
  EXPECT_EQ(count_payloads("complete") + count_payloads("incomplete"), count);
}

}  // namespace
}  // namespace capfs
