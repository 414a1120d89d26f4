#include <atomic>
#include <thread>

#include "base/config_file.h"
#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// The procedures of docs/operations.md, with real processes and mounts.
class OperationsTest : public DevClusterTest {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start({"--shards=2", "--cache-size=0", "--memory-cache-size=1MiB"}));
  }
  void TearDown() override { stop_load(); }

  ProgramResult run_command(std::vector<std::string> arguments) const {
    arguments.insert(arguments.end(), {"--cluster", cluster.get_cluster_file()});
    return run_capfs(std::move(arguments));
  }
  std::string get_output(std::vector<std::string> arguments) const {
    const ProgramResult result = run_command(std::move(arguments));
    EXPECT_OK(result.check_success());
    return result.output;
  }

  // The ports follow those of the cluster, whose loopback address is its own.
  void add_server(const std::string& role) {
    const ClusterConfig config = read_cluster_config(cluster.get_cluster_file()).value();
    Address address = config.data_servers.back().address;
    address.port += role == "data" ? 1 : 2;
    get_output({"server", "add", role + "-3", "--role", role, "--address", address.format()});
    ASSERT_OK(cluster.start_process(role + "-3"));
  }

  static std::string make_content(int index) {
    return std::string(200 * kKiB, 'x') + std::to_string(index);
  }
  fs::path get_file_path(size_t client_index, int index) const {
    return cluster.get_mount_path(client_index) / std::to_string(index) / "file";
  }
  void expect_file(int index) const {
    EXPECT_TRUE(read_text(get_file_path(1, index)) == make_content(index)) << index;
  }

  void start_load() {
    load_thread_ = std::jthread([this](const std::stop_token& stop) {
      for (int index = file_count; !stop.stop_requested(); file_count = ++index) {
        std::error_code error;
        EXPECT_TRUE(fs::create_directory(get_file_path(0, index).parent_path(), error)) << error;
        write_text(get_file_path(0, index), make_content(index));
        expect_file(index);
        expect_file(index / 2);
        std::this_thread::sleep_for(20ms);  // Bounds the disk use.
      }
    });
    wait_for_files(20);
  }
  void wait_for_files(int count) {
    const int expected_count = file_count + count;
    ASSERT_TRUE(wait_until([&] { return file_count >= expected_count; }, 200s));
  }
  void stop_load() { load_thread_ = {}; }

  std::atomic<int> file_count = 0;

 private:
  std::jthread load_thread_;
};

TEST_F(OperationsTest, ServersAndShardsChangeUnderLoad) {
  start_load();
  EXPECT_TRUE(has_failed_with(run_command({"server", "drain", "data-0"}), kFailureStatus,
                              "only 2 data servers would remain"));
  add_server("data");
  add_server("metadata");
  get_output({"set-shards", "--count=5", "--wait"});
  EXPECT_TRUE(has_failed_with(run_command({"server", "remove", "data-0"}), kFailureStatus,
                              "is in service"));
  EXPECT_THAT(get_output({"server", "drain", "data-0", "metadata-0", "--wait"}),
              HasSubstr("No change is in progress."));
  get_output({"server", "remove", "data-0", "metadata-0"});
  for (const char* name : {"data-0", "metadata-0"}) ASSERT_OK(cluster.kill_process(name));
  wait_for_files(20);
  stop_load();

  ASSERT_OK(cluster.wait_until_healthy());
  EXPECT_EQ(cluster.get_status().at("shards").size(), 5);
  EXPECT_EQ(nlohmann::json::parse(get_output({"server", "list", "--json"})).size(), 6);
  EXPECT_EQ(parse_cluster_config(get_output({"config"}), "output").value().data_servers.back().name,
            "data-3");
  get_output({"fsck"});
  for (const char* name : {"data-1", "data-2"}) ASSERT_OK(cluster.kill_process(name));
  for (int index = 0; index < file_count; ++index) expect_file(index);
}

TEST_F(OperationsTest, RollingRestartFailsNoOperation) {
  start_load();
  EXPECT_TRUE(has_failed_with(run_command({"server", "ok-to-stop", "data-0", "data-1"}),
                              kFailureStatus, "not safe"));
  for (const char* name :
       {"metadata-0", "metadata-1", "metadata-2", "data-0", "data-1", "data-2"}) {
    get_output({"server", "ok-to-stop", name, "--wait"});
    ASSERT_OK(cluster.terminate_process(name));
    wait_for_files(2);
    ASSERT_OK(cluster.start_process(name));
  }
  ASSERT_OK(cluster.wait_until_healthy());
}

TEST_F(OperationsTest, EvictedClientOpensANewSession) {
  write_text(cluster.get_mount_path(0) / "file", "content");
  ASSERT_EQ(read_text(cluster.get_mount_path(1) / "file"), "content");
  EXPECT_THAT(get_output({"client", "list"}), HasSubstr("client-1"));
  EXPECT_THAT(get_output({"client", "evict", "client-1"}), HasSubstr("Evicted"));
  EXPECT_EQ(read_text(cluster.get_mount_path(1) / "file"), "content");
  EXPECT_GE(cluster.get_client_metric(1, "capfs_client_lost_sessions_total"), 1);
}

TEST_F(OperationsTest, BackupUnderLoadRestoresLostMetadata) {
  start_load();
  const int saved_file_count = file_count;
  const std::string backup = cluster.get_temporary_directory() / "backup";
  get_output({"backup", "create", backup});
  stop_load();
  ASSERT_OK(run_capfs({"backup", "verify", backup}).check_success());
  ASSERT_OK(cluster.stop());
  const std::array names{"metadata-0", "metadata-1", "metadata-2"};
  for (const char* name : names) fs::remove_all(cluster.get_state_directory(name));
  for (const char* name : names) ASSERT_OK(cluster.start_process(name));
  get_output({"backup", "restore", backup});
  ASSERT_OK(cluster.start());
  for (int index = 0; index < saved_file_count; ++index) expect_file(index);
  get_output({"fsck"});
  get_output({"collection", "resume"});
}

}  // namespace
}  // namespace capfs
