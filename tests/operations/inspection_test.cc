// The shards' side of `capfs top` and `capfs inspect`.

#include <gmock/gmock.h>

#include "metadata/inspection/activity_sample.h"
#include "metadata/inspection/inspection_calls.h"
#include "operations/operations_fixture.h"

namespace capfs::sim {
namespace {

using testing::ElementsAre;
using Wait = proto::WaitDescription;

class InspectionTest : public OperationsFixture {
 protected:
  void SetUp() override {
    ClusterOptions options;
    options.client_options.write_back_delay = 1h;
    start_sharded_cluster(std::move(options));
    start_administrator();
  }

  proto::InspectInodeResponse inspect_file(const std::string& path, uint32_t row_count = 10) {
    const auto response = run(inspect_path(&*administrator, kRootInodeId, path, row_count));
    EXPECT_OK(response);
    return response.value_or(proto::InspectInodeResponse());
  }
  ClusterActivity sample_activity() {
    return run(sample_cluster_activity(&*administrator, 1s, 10));
  }

  static Task<Result<void>> lock_file(SimulatedClient& client, FileHandle handle) {
    proto::FileLock lock;
    lock.set_type(proto::FileLock::EXCLUSIVE);
    lock.set_end(100);
    return client.get_client().set_lock({handle, lock, true, [] { return false; }});
  }
};

TEST_F(InspectionTest, ReportsBufferedWritesAndRevokesNothing) {
  write_range(get_writer(), open_file(get_writer(), "/2/file", true), 0, "buffered");
  const double revoke_count = get_writer().get_metric("capfs_client_revokes_total");
  for (int attempt = 0; attempt < 2; ++attempt) {
    const auto file = inspect_file("/2/file");
    EXPECT_EQ(file.attributes().size(), 0);
    ASSERT_EQ(file.holders_size(), 1);
    EXPECT_EQ(file.holders(0).client_name(), "client-0");
    EXPECT_TRUE(has_bits(file.holders(0).bits(), kExclusiveBits));
    EXPECT_EQ(file.holders(0).report().dirty_bytes(), 8);
    EXPECT_EQ(file.holders(0).report().writable_handle_count(), 1);
  }
  EXPECT_EQ(get_writer().get_metric("capfs_client_revokes_total"), revoke_count);
  EXPECT_ERROR(run(inspect_path(&*administrator, kRootInodeId, "/2/absent", 1)),
               ErrorCode::kNotFound);
  EXPECT_ERROR(run(inspect_path(&*administrator, kRootInodeId, "/2/file/name", 1)),
               ErrorCode::kNotDirectory);
  EXPECT_ERROR(run(inspect_path(&*administrator, kRootInodeId, "/", kMaxInspectionRowCount + 1)),
               ErrorCode::kInvalidArgument);
}

TEST_F(InspectionTest, ReportsFlushProgressWhileReadersWait) {
  const FileHandle handle = open_file(get_writer(), "/1/file", true);
  write_range(get_writer(), handle, 0, generate_bytes(kMiB));
  get_world().advance_time(1s);
  hold_chunks(get_writer());
  write_range(get_writer(), handle, kMiB, generate_bytes(2 * kMiB));
  const auto first_read = get_reader().start(get_reader().read_file("/1/file"));
  get_world().advance_time(2s);
  const auto second_read =
      cluster->get_client(2).start(cluster->get_client(2).read_file("/1/file"));
  get_world().advance_time(1s);

  const auto file = inspect_file("/1/file", 1);
  EXPECT_EQ(file.waiter_count(), 2);
  ASSERT_EQ(file.waiters_size(), 1);
  EXPECT_EQ(file.waiters(0).client_name(), "client-1");
  EXPECT_EQ(file.waiters(0).cause(), Wait::CAPABILITY);
  EXPECT_THAT(file.waiters(0).blocker_names(), ElementsAre("client-0"));
  EXPECT_NEAR(file.waiters(0).wait_ns(), 3e9, 0.4e9);
  EXPECT_EQ(file.holder_count(), 3);
  ASSERT_EQ(file.holders_size(), 1);
  EXPECT_EQ(file.holders(0).revoked_bits(), kWriteBits);
  const proto::CachedInodeReport& report = file.holders(0).report();
  EXPECT_TRUE(report.is_flushing());
  EXPECT_EQ(report.dirty_bytes() - report.uploaded_bytes(), 2 * kMiB);

  const ClusterActivity activity = sample_activity();
  ASSERT_EQ(activity.contended_files.size(), 1);
  EXPECT_EQ(activity.contended_files[0].path, "/1/file");
  EXPECT_EQ(activity.contended_files[0].waiters.waiter_count(), 2);

  release_chunks(get_writer());
  get_world().advance_time(10s);
  const auto flushed_file = inspect_file("/1/file");
  EXPECT_EQ(flushed_file.waiter_count(), 0);
  uint64_t stored_bytes = 0;
  for (const auto& [copyset_id, size] : flushed_file.bytes_by_copyset()) stored_bytes += size;
  EXPECT_EQ(stored_bytes, 3 * kMiB);
}

TEST_F(InspectionTest, ReportsPausedWriterAndThenItsIncompleteRange) {
  write_range(get_writer(), open_file(get_writer(), "/1/file", true), 0, "buffered");
  get_writer().get_process().pause();
  const auto file = inspect_file("/1/file");
  ASSERT_EQ(file.holders_size(), 1);
  EXPECT_TRUE(file.holders(0).is_queried());
  EXPECT_FALSE(file.holders(0).has_report());
  EXPECT_GT(file.holders(0).remaining_lease_ns(), 0);
  get_world().advance_time(15s);
  EXPECT_EQ(inspect_file("/1/file").attributes().incomplete_ranges_size(), 1);
}

TEST_F(InspectionTest, NamesTheFileOfAWaitingRemoval) {
  save_file(get_writer(), "/3/file", "content");
  save_file(get_reader(), "/3/other", "revokes the writer's listing");
  get_writer().get_process().pause();
  const auto removal = get_reader().start(get_reader().remove_path("/3/file"));
  const ClusterActivity activity = sample_activity();
  ASSERT_EQ(activity.contended_files.size(), 1);
  EXPECT_EQ(activity.contended_files[0].path, "/3/file");
}

TEST_F(InspectionTest, LockWaitKeepsItsDurationAcrossFailover) {
  save_file(get_writer(), "/file", "content");
  ASSERT_OK(get_writer().run(lock_file(get_writer(), open_file(get_writer(), "/file", true))));
  const auto waiter =
      get_reader().start(lock_file(get_reader(), open_file(get_reader(), "/file", true)));
  get_world().advance_time(20s);
  cluster->find_leader_host()->cut_power();
  get_world().advance_time(10s);
  const auto file = inspect_file("/file");
  ASSERT_EQ(file.locks_size(), 1);
  EXPECT_EQ(file.locks(0).client_name(), "client-0");
  ASSERT_EQ(file.waiters_size(), 1);
  EXPECT_EQ(file.waiters(0).cause(), Wait::LOCK);
  EXPECT_THAT(file.waiters(0).blocker_names(), ElementsAre("client-0"));
  EXPECT_NEAR(file.waiters(0).wait_ns(), 30e9, 2e9);
  EXPECT_EQ(sample_activity().contended_files.at(0).path, "/file");
}

TEST_F(InspectionTest, CountsUnloggedLookups) {
  // Changes keep the directory contended, so the reader caches no absent name.
  save_file(get_writer(), "/2/first", "content");
  auto sample = start(sample_cluster_activity(&*administrator, 1s, 10));
  get_world().advance_time(50ms);
  for (int index = 0; index < 40; ++index) {
    EXPECT_ERROR(get_reader().run(get_reader().stat_path("/2/absent")), ErrorCode::kNotFound);
  }
  get_world().advance_time(5s);
  EXPECT_GT(cluster->sum_metadata_metric("capfs_shard_unlogged_lookups_total"), 0);
  const ClusterActivity& activity = sample.get_result();
  EXPECT_EQ(activity.clients.at(0).name, "client-1");
  EXPECT_EQ(activity.files.at(0).name, "/2");
  EXPECT_EQ(activity.files.at(1).name, "/2/absent");
  EXPECT_NEAR(activity.files.at(1).requests_per_second, 40, 1);
}

TEST_F(InspectionTest, ListsTheShardsThatDoNotAnswer) {
  EXPECT_THAT(sample_activity().unanswered_shard_ids, ElementsAre());
  for (const char* name : {"metadata-0", "metadata-1"}) get_world().get_host(name).cut_power();
  get_world().advance_time(5s);
  EXPECT_THAT(sample_activity().unanswered_shard_ids, ElementsAre(0, 1, 2, 3));
}

TEST(ActivitySampleTest, FindsABusyFileAmongManyInBoundedMemory) {
  constexpr uint64_t kRequestCount = 200'000;
  files::ActivitySample sample;
  proto::SessionRequest request;
  for (uint64_t index = 0; index < kRequestCount; ++index) {
    request.mutable_get_attributes()->set_inode_id(index % 100 == 0 ? 7 : 100 + index);
    sample.add_request(1, request);
  }
  proto::SampleActivityResponse response;
  sample.summarize(files::SessionTable(), SIZE_MAX, response);
  EXPECT_EQ(response.request_count(), kRequestCount);
  EXPECT_LE(response.files_size(), files::ActivitySample::kMaxFileCount);
  EXPECT_EQ(response.files(0).inode_id(), 7);
  EXPECT_GE(response.files(0).request_count(),
            (kRequestCount / 100) - (kRequestCount / files::ActivitySample::kMaxFileCount));
}

}  // namespace
}  // namespace capfs::sim
