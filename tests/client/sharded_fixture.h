#pragma once

#include <sys/stat.h>

#include "client/client_fixture.h"
#include "metadata/files/state_machine/invariants.h"

namespace capfs::sim {

// Four shards, with the directories /1, /2 and /3 on the shards of those numbers.
class ShardedFixture : public ClientFixture {
 protected:
  static constexpr uint32_t kShardCount = 4;
  using RenameMode = proto::RenameOperation::Mode;

  void SetUp() override { start_sharded_cluster({}); }

  void start_sharded_cluster(ClusterOptions options) {
    options.shard_count = kShardCount;
    options.client_count = 3;
    start_cluster(std::move(options));
    for (ShardId shard_id = 1; shard_id < kShardCount; ++shard_id) {
      add_directory(fmt::format("/{}", shard_id), shard_id);
    }
  }

  InodeId get_inode_id(const std::string& path) {
    const Result<InodeId> inode_id = get_writer().run(get_writer().resolve_path(path));
    EXPECT_OK(inode_id);
    return inode_id.value_or(0);
  }
  InodeId get_parent_id(const std::string& path) {
    return get_inode_id(path.substr(0, path.rfind('/')));
  }
  static std::string get_name(const std::string& path) { return path.substr(path.rfind('/') + 1); }

  // These three resolve the paths at once, and return the operation of `client`.
  Task<Result<void>> make_directory(SimulatedClient& client, const std::string& path,
                                    ShardId shard_id) {
    proto::CreateOperation operation;
    operation.set_parent_id(get_parent_id(path));
    operation.set_name(get_name(path));
    operation.set_mode(S_IFDIR | 0755);
    operation.set_shard_id(shard_id);
    return discard_entry(client.get_client().create(operation));
  }
  Task<Result<void>> link_path(SimulatedClient& client, const std::string& source,
                               const std::string& destination) {
    proto::LinkOperation operation;
    operation.set_inode_id(get_inode_id(source));
    operation.set_parent_id(get_parent_id(destination));
    operation.set_name(get_name(destination));
    return discard_entry(client.get_client().link(operation));
  }
  Task<Result<void>> rename_path(SimulatedClient& client, const std::string& source,
                                 const std::string& destination,
                                 RenameMode mode = proto::RenameOperation::REPLACE) {
    proto::RenameOperation operation;
    operation.set_source_parent_id(get_parent_id(source));
    operation.set_source_name(get_name(source));
    operation.set_destination_parent_id(get_parent_id(destination));
    operation.set_destination_name(get_name(destination));
    operation.set_mode(mode);
    return client.get_client().rename(operation);
  }

  void add_directory(const std::string& path, ShardId shard_id) {
    EXPECT_OK(get_writer().run(make_directory(get_writer(), path, shard_id)));
  }
  // Creates a file on `shard_id` whose content is `path`, and moves it to `path`.
  void add_file(const std::string& path, ShardId shard_id) {
    const std::string source = shard_id == kRootShardId ? "/new" : fmt::format("/{}/new", shard_id);
    save_file(get_writer(), source, path);
    EXPECT_OK(get_writer().run(get_writer().rename_path(source, path)));
  }

  // Returns the leaders' states, or fewer while a shard has no leader, a transaction or a lock.
  std::vector<const files::FileState*> find_idle_states() {
    std::vector<const files::FileState*> states;
    const std::vector<std::string> hosts = cluster->list_metadata_hosts();
    for (ShardId shard_id = 0; shard_id < kShardCount; ++shard_id) {
      const SimulatedHost* leader = cluster->find_leader_host(shard_id);
      if (leader == nullptr) break;
      const files::FileState* state = cluster->find_file_state(
          std::ranges::find(hosts, leader->get_name()) - hosts.begin(), shard_id);
      const files::TransactionTable& table = state->get_tables().transactions;
      if (table.get_transactions().empty() && table.get_locks().empty()) states.push_back(state);
    }
    return states;
  }

  // Waits until no transaction or lock is left, and checks the invariants of all shards.
  void check_shards() {
    const Duration deadline = get_world().get_time() + 60s;
    while (find_idle_states().size() < kShardCount) {
      ASSERT_LT(get_world().get_time(), deadline) << "a transaction or a lock has not ended";
      get_world().advance_time(50ms);
    }
    for (const files::FileState* state : find_idle_states())
      EXPECT_OK(files::check_invariants(*state));
    EXPECT_OK(files::check_tree(find_idle_states()));
  }

 private:
  static Task<Result<void>> discard_entry(Task<Result<EntryResult>> operation) {
    CAPFS_CO_RETURN_IF_ERROR(co_await operation);
    co_return Result<void>();
  }
};

}  // namespace capfs::sim
