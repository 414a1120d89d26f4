// Each kind of transaction, with each kind of crash after each of its log entries.

#include <map>
#include <set>

#include "client/sharded_fixture.h"

namespace capfs::sim {
namespace {

// For each path: the link count, and a file's content or a directory's shard.
using Tree = std::map<std::string, std::string>;

enum class Crash : uint8_t {
  kNone,
  kServer0,
  kServer1,
  kServer2,
  kAllServers,
  kClient,
  kClientAndAllServers
};

class CrossShardCrashTest : public ShardedFixture {
 protected:
  using OperationFactory = std::function<Task<Result<void>>()>;

  void SetUp() override {}

  void check_every_crash(const OperationFactory& make_operation) {
    start_with_files();
    const Tree old_tree = read_tree();
    ASSERT_OK(run_with_crash(make_operation, Crash::kNone, 0).value());
    const size_t command_count = command_count_;
    const Tree new_tree = read_tree();
    ASSERT_NE(old_tree, new_tree);
    ASSERT_GE(command_count, 6);

    std::set<Tree> trees_after_client_crash;
    for (size_t command_index = 0; command_index < command_count; ++command_index) {
      for (const Crash crash : {Crash::kServer0, Crash::kServer1, Crash::kServer2,
                                Crash::kAllServers, Crash::kClient, Crash::kClientAndAllServers}) {
        SCOPED_TRACE(
            fmt::format("command_index={} crash={}", command_index, static_cast<int>(crash)));
        start_with_files();
        ASSERT_EQ(read_tree(), old_tree);
        const std::optional<Result<void>> result =
            run_with_crash(make_operation, crash, command_index);
        check_shards();
        if (result) {
          ASSERT_OK(*result);
          ASSERT_EQ(read_tree(), new_tree);
        } else {
          trees_after_client_crash.insert(read_tree());
        }
      }
    }
    // The transactions of the crashed client have both aborted and completed, and nothing else.
    EXPECT_EQ(trees_after_client_crash, (std::set{old_tree, new_tree}));
  }

 private:
  void start_with_files() {
    applied_indices_.clear();
    crash_ = Crash::kNone;
    start_sharded_cluster(
        {.observe_command = [this](ShardId shard_id, const CommittedCommand& command) {
          if (command.index <= applied_indices_[shard_id]) return;
          applied_indices_[shard_id] = command.index;
          if (command_count_++ != crash_command_index_ || crash_ == Crash::kNone) return;
          get_world().schedule_callback(0s, [this, crash = crash_] { inject_crash(crash); });
        }});
    add_file("/1/file", 3);
    add_file("/2/file", kRootShardId);
    add_directory("/1/directory", 2);
    add_directory("/3/directory", kRootShardId);
  }

  void inject_crash(Crash crash) {
    has_crashed_ = true;
    if (crash == Crash::kClient || crash == Crash::kClientAndAllServers)
      get_writer().get_host().crash_processes();
    const std::vector<std::string> hosts = cluster->list_metadata_hosts();
    for (size_t index = 0; index < hosts.size(); ++index) {
      if (crash != Crash::kAllServers && crash != Crash::kClientAndAllServers &&
          static_cast<size_t>(crash) != static_cast<size_t>(Crash::kServer0) + index) {
        continue;
      }
      get_world().get_host(hosts[index]).cut_power();
      get_world().schedule_callback(2s, [this, index] { cluster->start_metadata_server(index); });
    }
  }

  // Returns nullopt if the client has crashed.
  std::optional<Result<void>> run_with_crash(const OperationFactory& make_operation, Crash crash,
                                             size_t command_index) {
    const auto operation = get_writer().start(make_operation());
    command_count_ = 0;
    crash_command_index_ = command_index;
    crash_ = crash;
    has_crashed_ = false;
    EXPECT_TRUE(get_world().run_until([&] { return crash == Crash::kNone || has_crashed_; }));
    if (crash == Crash::kClient || crash == Crash::kClientAndAllServers) {
      cluster->start_client(0);
      // Lets the old sessions end, and with them a request that is still on its way.
      get_world().advance_time(5s);
      return std::nullopt;
    }
    EXPECT_TRUE(get_world().run_until_complete(operation));
    return operation.get_result();
  }

  // Uses the reader's cache, which must therefore be coherent.
  Tree read_tree() {
    SimulatedClient& reader = get_reader();
    Tree tree;
    for (std::vector<std::string> paths{""}; !paths.empty();) {
      const std::string path = paths.back();
      paths.pop_back();
      const proto::Attributes inode = reader.run(reader.stat_path(path)).value();
      const bool is_directory = S_ISDIR(inode.mode());
      tree[path] = fmt::format("{} {}", inode.link_count(),
                               is_directory ? std::to_string(get_shard_id(inode.inode_id()))
                                            : read_file(reader, path).value());
      if (!is_directory) continue;
      const std::vector<std::string> names = reader.run(reader.list_directory(path)).value();
      for (const std::string& name : names) paths.push_back(fmt::format("{}/{}", path, name));
    }
    return tree;
  }

  std::map<ShardId, uint64_t> applied_indices_;
  size_t command_count_ = 0;
  size_t crash_command_index_ = 0;
  Crash crash_ = Crash::kNone;
  bool has_crashed_ = false;
};

TEST_F(CrossShardCrashTest, MakeDirectory) {
  check_every_crash([this] { return make_directory(get_writer(), "/1/new", 2); });
}

TEST_F(CrossShardCrashTest, RemoveDirectory) {
  check_every_crash([this] { return get_writer().remove_path("/1/directory", true); });
}

TEST_F(CrossShardCrashTest, Link) {
  check_every_crash([this] { return link_path(get_writer(), "/1/file", "/2/link"); });
}

TEST_F(CrossShardCrashTest, Unlink) {
  check_every_crash([this] { return get_writer().remove_path("/1/file"); });
}

TEST_F(CrossShardCrashTest, RenameWithoutReplacement) {
  check_every_crash([this] {
    return rename_path(get_writer(), "/1/file", "/2/new", proto::RenameOperation::NO_REPLACE);
  });
}

TEST_F(CrossShardCrashTest, RenameOnFourShards) {
  check_every_crash([this] { return rename_path(get_writer(), "/1/file", "/2/file"); });
}

TEST_F(CrossShardCrashTest, MoveDirectoryOverAnother) {
  check_every_crash([this] { return rename_path(get_writer(), "/1/directory", "/3/directory"); });
}

TEST_F(CrossShardCrashTest, ExchangeDirectoryAndFile) {
  check_every_crash([this] {
    return rename_path(get_writer(), "/3/directory", "/1/file", proto::RenameOperation::EXCHANGE);
  });
}

}  // namespace
}  // namespace capfs::sim
