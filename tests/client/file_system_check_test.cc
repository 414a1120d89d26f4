#include "metadata/fsck/file_system_check.h"

#include <fmt/ranges.h>

#include "client/sharded_fixture.h"
#include "protocol/transaction.pb.h"
#include "rpc/leader_client.h"

namespace capfs::sim {
namespace {

class FileSystemCheckTest : public ShardedFixture {
 protected:
  void SetUp() override {
    ShardedFixture::SetUp();
    add_directory("/1/a", 2);
    add_directory("/1/a/b", 3);
    save_file(get_writer(), "/2/file", generate_bytes(100 * kKiB));
    ASSERT_OK(get_writer().run(link_path(get_writer(), "/2/file", "/3/link")));
  }

  void TearDown() override { get_world().crash_all_processes(); }

  std::pair<SimulatedProcess*, RpcEndpoint*> start_caller(Role role) {
    SimulatedProcess& process = get_world().get_host("caller").start_process(role);
    return {&process, &endpoints_.emplace_back(process.get_loop(), process.get_transport())};
  }

  Result<FileSystemReport> run_check() {
    const auto [process, endpoint] = start_caller(Role::kAdministrator);
    return get_world().run_task(
        *process, check_file_system(&process->get_loop(), endpoint, &cluster->get_config(), 10s));
  }

  void expect_one_fault(const std::string& expected_text) {
    const Result<FileSystemReport> report = run_check();
    ASSERT_OK(report);
    ASSERT_EQ(report->faults.size(), 1) << fmt::format("{}", report->faults);
    EXPECT_NE(report->faults[0].find(expected_text), std::string::npos) << report->faults[0];
  }

  // Commits one shard's part of a transaction without the others, as a faulty coordinator would.
  void plant_changes(InodeId inode_id, const proto::ShardChanges& changes) {
    const auto [process, endpoint] = start_caller(Role::kServer);
    LeaderClient shard(*endpoint, cluster->get_config(), get_shard_id(inode_id));
    const auto lock = get_world().run_task(
        *process, shard.call<proto::AcquireLockResponse>(proto::AcquireLockRequest()));
    ASSERT_OK(lock);
    proto::ReleaseLockRequest commit;
    commit.set_ticket(lock->body.ticket());
    *commit.mutable_changes() = changes;
    ASSERT_OK(get_world().run_task(*process, shard.call<proto::LockStateResponse>(commit)));
  }

  void plant_entry(InodeId parent_id, const std::string& name, InodeId inode_id) {
    proto::ShardChanges changes;
    proto::ShardChanges::Entry& change = *changes.add_entries();
    change.set_parent_id(parent_id);
    change.mutable_entry()->set_name(name);
    change.mutable_entry()->set_inode_id(inode_id);
    change.mutable_entry()->set_type(S_IFDIR);
    plant_changes(parent_id, changes);
  }

  void plant_inode(InodeId inode_id, int link_count_change, InodeId parent_id) {
    proto::ShardChanges changes;
    proto::ShardChanges::Inode& change = *changes.add_inodes();
    change.set_inode_id(inode_id);
    change.set_link_count_change(link_count_change);
    change.set_parent_id(parent_id);
    plant_changes(inode_id, changes);
  }

 private:
  std::deque<RpcEndpoint> endpoints_;
};

TEST_F(FileSystemCheckTest, CountsTheRecordsOfAnIntactFileSystem) {
  for (int index = 0; index < 1100; ++index) {
    ASSERT_OK(get_writer().run(get_writer().create_path(fmt::format("/3/{}", index), S_IFIFO)));
  }
  const Result<FileSystemReport> report = run_check();
  ASSERT_OK(report);
  EXPECT_EQ(report->faults, std::vector<std::string>());
  EXPECT_EQ(report->inode_count, 1107);
  EXPECT_EQ(report->entry_count, 1107);
  EXPECT_EQ(report->chunk_count, 1);
}

Task<> change_names_forever(SimulatedClient* client, std::string name, int* round_count) {
  for (;; ++*round_count) {
    EXPECT_OK(co_await client->create_path("/1/" + name, S_IFDIR | 0755));
    EXPECT_OK(co_await client->rename_path("/1/" + name, "/3/" + name));
    EXPECT_OK(co_await client->rename_path("/3/" + name, "/1/" + name));
    EXPECT_OK(co_await client->remove_path("/1/" + name, true));
  }
}

TEST_F(FileSystemCheckTest, ReportsNoFaultWhileClientsChangeNames) {
  int round_count = 0;
  for (int index = 0; index < 8; ++index) {
    get_writer().get_process().spawn_task(
        change_names_forever(&get_writer(), fmt::format("moving-{}", index), &round_count));
  }
  while (round_count < 100) {
    const Result<FileSystemReport> report = run_check();
    ASSERT_OK(report);
    ASSERT_EQ(report->faults, std::vector<std::string>());
  }
}

TEST_F(FileSystemCheckTest, FindsAnOrphan) {
  const InodeId inode_id = get_inode_id("/1/a");
  plant_entry(get_inode_id("/1"), "a", 0);
  expect_one_fault(fmt::format("inode_id={} is an orphan", inode_id));
}

TEST_F(FileSystemCheckTest, FindsACycle) {
  const InodeId outer_id = get_inode_id("/1/a");
  const InodeId inner_id = get_inode_id("/1/a/b");
  plant_entry(get_inode_id("/1"), "a", 0);
  plant_entry(inner_id, "a", outer_id);
  plant_inode(outer_id, 0, inner_id);
  expect_one_fault("is in a cycle");
}

TEST_F(FileSystemCheckTest, FindsAWrongLinkCount) {
  plant_inode(get_inode_id("/2/file"), 1, 0);
  expect_one_fault("link_count=3, expected 2");
}

TEST_F(FileSystemCheckTest, FindsADanglingEntry) {
  plant_entry(get_inode_id("/1"), "dangling", make_inode_id(2, 1000));
  expect_one_fault("is dangling");
}

TEST_F(FileSystemCheckTest, FindsAMissingChunk) {
  crash_data_servers();
  const std::vector<std::string> hosts = cluster->list_data_hosts();
  for (size_t index = 0; index < hosts.size(); ++index) {
    SimulatedDisk& disk = get_world().get_host(hosts[index]).get_disk();
    const std::vector<std::string> names = disk.list_directory("segments").value();
    for (const std::string& name : names) ASSERT_OK(disk.remove("segments/" + name));
    cluster->start_data_server(index);
  }
  expect_one_fault("is missing");
  expect_one_fault(R"(path="/2/file" path="/3/link")");
}

TEST_F(FileSystemCheckTest, FailsIfNoDataServerAnswers) {
  crash_data_servers();
  EXPECT_ERROR(run_check(), ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace capfs::sim
