#include "client/sharded_fixture.h"
#include "protocol/limits.h"

namespace capfs::sim {
namespace {

class BoundedStepsTest : public ShardedFixture {
 protected:
  using PendingResults = std::vector<PendingTask<Result<void>>>;

  void TearDown() override { check_shards(); }

  const files::FileTables& get_leader_tables(ShardId shard_id) {
    const std::vector<std::string> hosts = cluster->list_metadata_hosts();
    const auto host = std::ranges::find(hosts, cluster->find_leader_host(shard_id)->get_name());
    return cluster->find_file_state(host - hosts.begin(), shard_id)->get_tables();
  }

  // Returns the most locks that `shard_id` has had waiting until all of `results` have succeeded.
  size_t wait_for_results(PendingResults& results, ShardId shard_id) {
    const files::FileTables& tables = get_leader_tables(shard_id);
    size_t max_waiter_count = 0;
    for (auto& result : results) {
      EXPECT_TRUE(get_world().run_until([&] {
        const size_t waiter_count =
            std::ranges::count_if(tables.transactions.get_locks(), [](const auto& entry) {
              return entry.second.state() == proto::SavedTransactionLock::WAITING;
            });
        max_waiter_count = std::max(max_waiter_count, waiter_count);
        return result.is_complete();
      }));
      EXPECT_OK(result.get_result());
    }
    return max_waiter_count;
  }

  // Returns the deepest of `depth` nested directories, which are on all shards.
  InodeId add_nested_directories(InodeId parent_id, uint32_t depth) {
    for (uint32_t level = 0; level < depth; ++level) {
      parent_id = add_child(parent_id, "nested", level % kShardCount);
    }
    return parent_id;
  }

  InodeId add_child(InodeId parent_id, const std::string& name, ShardId shard_id) {
    proto::CreateOperation operation;
    operation.set_parent_id(parent_id);
    operation.set_name(name);
    operation.set_mode(S_IFDIR | 0755);
    operation.set_shard_id(shard_id);
    return get_writer().run(get_writer().get_client().create(operation))->attributes->inode_id();
  }

  PendingTask<Result<void>> start_move(InodeId source_parent_id, const std::string& name,
                                       InodeId destination_parent_id) {
    proto::RenameOperation operation;
    operation.set_source_parent_id(source_parent_id);
    operation.set_source_name(name);
    operation.set_destination_parent_id(destination_parent_id);
    operation.set_destination_name(name);
    return get_writer().start(get_writer().get_client().rename(operation));
  }
};

TEST_F(BoundedStepsTest, SimultaneousMovesQueueInTheirCoordinator) {
  const InodeId source_id = get_inode_id("/1");
  const InodeId destination_id = get_inode_id("/2");
  std::vector<std::string> names(100);
  for (size_t index = 0; index < names.size(); ++index) {
    add_child(source_id, names[index] = std::to_string(index), 1);
  }
  PendingResults moves;
  moves.reserve(names.size());
  for (const std::string& name : names)
    moves.push_back(start_move(source_id, name, destination_id));
  EXPECT_LE(wait_for_results(moves, kRootShardId), 4);
}

TEST_F(BoundedStepsTest, SimultaneousLinksOfOneFileQueueInTheirCoordinator) {
  add_file("/2/file", 2);
  std::vector<Task<Result<void>>> operations;
  while (operations.size() < 100) {
    operations.push_back(
        link_path(get_writer(), "/2/file", fmt::format("/1/{}", operations.size())));
  }
  PendingResults links;
  links.reserve(operations.size());
  for (auto& operation : operations) links.push_back(get_writer().start(std::move(operation)));
  EXPECT_LE(wait_for_results(links, 2), 4);
}

TEST_F(BoundedStepsTest, DeepMoveReadsItsAncestorsConcurrentlyUnderTheMoveLock) {
  const InodeId parent_id = add_nested_directories(get_inode_id("/1"), 500);
  const InodeId destination_id = add_child(parent_id, "destination", 1);
  add_child(parent_id, "moved", 2);
  const files::TransactionTable& table = get_leader_tables(kRootShardId).transactions;

  const Duration start_time = get_world().get_time();
  auto move = start_move(parent_id, "moved", destination_id);
  ASSERT_TRUE(get_world().run_until([&] { return table.is_locked(files::kMoveLockId); }));
  const Duration lock_time = get_world().get_time();
  ASSERT_TRUE(get_world().run_until([&] { return !table.is_locked(files::kMoveLockId); }));
  EXPECT_LT(get_world().get_time() - lock_time, (lock_time - start_time) / 3);
  ASSERT_TRUE(get_world().run_until_complete(move));
  EXPECT_OK(move.get_result());

  auto cyclic_move = start_move(get_inode_id("/1"), "nested", destination_id);
  ASSERT_TRUE(get_world().run_until_complete(cyclic_move));
  EXPECT_ERROR(cyclic_move.get_result(), ErrorCode::kInvalidArgument);
}

TEST_F(BoundedStepsTest, SyncOfScatteredWritesIsSplitIntoCommits) {
  constexpr uint64_t kSegmentCount = 3000;
  SimulatedClient& writer = get_writer();
  const FileHandle handle = open_file(writer, "/sparse", true);
  for (uint64_t index = 0; index < kSegmentCount; ++index) {
    write_range(writer, handle, index * kSegmentSize, "x");
  }
  ASSERT_OK(sync_file(writer, handle));
  const Result<proto::Attributes> file = get_reader().run(get_reader().stat_path("/sparse"));
  ASSERT_OK(file);
  EXPECT_EQ(file->allocated_bytes(), kSegmentCount);
  EXPECT_GE(file->data_version(), 3);
}

}  // namespace
}  // namespace capfs::sim
