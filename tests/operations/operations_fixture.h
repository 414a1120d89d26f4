#pragma once

#include "client/sharded_fixture.h"
#include "metadata/administration/administrator.h"
#include "metadata/fsck/file_system_check.h"
#include "rpc/topology/topology.h"

namespace capfs::sim {

// A simulated cluster with an administrator, and a load in which no operation may fail.
class OperationsFixture : public ShardedFixture {
 protected:
  using Change = proto::ChangeTopologyRequest;

  void SetUp() override {}
  void TearDown() override { get_world().crash_all_processes(); }

  // The clients have no caches, so every read reaches a data server.
  void start_administered_cluster(ClusterOptions options) {
    options.client_options.memory_cache_bytes = options.client_options.disk_cache_bytes = 0;
    start_cluster(std::move(options));
    start_administrator();
  }

  void stop_administrator() {
    if (process_ != nullptr) std::exchange(process_, nullptr)->crash();
    administrator.reset();
    endpoint_.reset();
  }

  // Starts with the original cluster.toml.
  void start_administrator() {
    stop_administrator();
    process_ = &get_world().get_host("administrator").start_process(Role::kAdministrator);
    config_ = cluster->get_config();
    endpoint_.emplace(process_->get_loop(), process_->get_transport());
    administrator.emplace(process_->get_loop(), *endpoint_, config_, 30s);
    ASSERT_OK(run(administrator->refresh_topology()));
  }

  RpcEndpoint& get_endpoint() { return endpoint_.value(); }

  template <typename T>
  T run(Task<T> task) {
    return get_world().run_task(*process_, std::move(task));
  }
  template <typename T>
  PendingTask<T> start(Task<T> task) {
    return process_->start_task(std::move(task));
  }

  Result<void> change_servers(Change::ServerNames* (Change::*select_change)(),
                              const std::vector<std::string>& names) {
    Change request;
    (request.*select_change)()->mutable_names()->Assign(names.begin(), names.end());
    return run(administrator->change_topology(request));
  }
  Result<void> drain_servers(const std::vector<std::string>& names) {
    return change_servers(&Change::mutable_drain_servers, names);
  }
  Result<void> remove_servers(const std::vector<std::string>& names) {
    return change_servers(&Change::mutable_remove_servers, names);
  }
  Result<void> set_shard_count(uint32_t shard_count) {
    Change request;
    request.mutable_set_shards()->set_shard_count(shard_count);
    return run(administrator->change_topology(request));
  }

  void add_server(bool is_metadata_server) {
    Change request;
    request.mutable_add_server()->set_is_metadata_server(is_metadata_server);
    *request.mutable_add_server()->mutable_server() = encode_server(
        is_metadata_server ? cluster->declare_metadata_server() : cluster->declare_data_server());
    ASSERT_OK(run(administrator->change_topology(request)));
    if (is_metadata_server) {
      cluster->start_metadata_server(cluster->list_metadata_hosts().size() - 1);
    } else {
      cluster->start_data_server(cluster->list_data_hosts().size() - 1);
    }
  }

  proto::GetDataStatusResponse get_data_status() {
    const auto status = run(administrator->call_shard<proto::GetDataStatusResponse>(
        kRootShardId, proto::GetDataStatusRequest()));
    EXPECT_OK(status);
    return status.value_or(proto::GetDataStatusResponse());
  }

  Result<FileSystemReport> check_files() {
    return run(check_file_system(&process_->get_loop(), &*endpoint_, &config_, 10s));
  }

  // Client 0 writes a file in a new directory. Client 1 reads it, and an earlier file.
  void hand_off_file() {
    const std::string directory = fmt::format("/directory-{}", next_directory_index_++);
    const Result<InodeId> inode_id =
        get_writer().run(get_writer().create_path(directory, S_IFDIR | 0755));
    ASSERT_OK(inode_id);
    used_shard_ids.insert(get_shard_id(*inode_id));
    files.emplace_back(directory + "/file", generate_bytes(20 * kKiB));
    save_file(get_writer(), files.back().first, files.back().second);
    for (const auto& [path, content] :
         {files.back(), files[get_world().get_random().generate_below(files.size())]}) {
      EXPECT_TRUE(has_content(read_file(get_reader(), path), content)) << path;
    }
  }

  void hand_off_files(int file_count) {
    for (int index = 0; index < file_count; ++index) hand_off_file();
  }

  void hand_off_until(const std::function<bool()>& is_done) {
    for (const Duration deadline = get_world().get_time() + 120s; !is_done();) {
      ASSERT_LT(get_world().get_time(), deadline);
      hand_off_file();
      get_world().advance_time(100ms);
    }
  }

  bool has_finished_changes() {
    const Result<ChangeProgress> progress = run(administrator->get_progress());
    return progress && progress->is_finished();
  }
  void finish_changes() {
    hand_off_until([this] { return has_finished_changes(); });
  }

  void expect_all_files(SimulatedClient& client) {
    for (const auto& [path, content] : files)
      EXPECT_TRUE(has_content(read_file(client, path), content)) << path;
  }
  void expect_no_lost_session() {
    for (SimulatedClient* client : {&get_writer(), &get_reader()}) {
      EXPECT_EQ(client->get_metric("capfs_client_lost_sessions_total"), 0);
    }
  }

  std::optional<Administrator> administrator;
  std::vector<std::pair<std::string, std::string>> files;  // Paths and contents.
  std::set<ShardId> used_shard_ids;

 private:
  SimulatedProcess* process_ = nullptr;
  std::optional<RpcEndpoint> endpoint_;
  ClusterConfig config_;
  size_t next_directory_index_ = 0;
};

}  // namespace capfs::sim
