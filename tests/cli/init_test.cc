#include <absl/strings/str_replace.h>

#include <csignal>
#include <fstream>

#include "base/config_file.h"
#include "cli/cli_test_helpers.h"
#include "dev/loopback_addresses.h"
#include "rpc/certificates.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class InitTest : public DevClusterTest {
 public:
  ProgramResult run_init(const std::string& metadata_hosts, const std::string& data_hosts,
                         const std::string& option = "--shards=2") const {
    return run_capfs({"init", directory, "--metadata-servers", metadata_hosts, "--data-servers",
                      data_hosts, option});
  }

  // Copies the files of one machine, and returns the path of its cluster.toml.
  fs::path copy_machine_files(const std::string& name) const {
    const fs::path destination = cluster.get_temporary_directory() / name;
    fs::create_directories(destination / "credentials");
    fs::copy(directory / "cluster.toml", destination);
    fs::copy(directory / "credentials" / (name + ".pem"), destination / "credentials");
    return destination / "cluster.toml";
  }

  fs::path directory = cluster.get_temporary_directory() / "created";
};

TEST_F(InitTest, AssignsPortsAndFailureDomains) {
  const ProgramResult result = run_init("a, a,b:9000", "a,a/rack2,[::1]:9100/rack3");
  ASSERT_OK(result.check_success());
  const ClusterConfig config = read_cluster_config(directory / "cluster.toml").value();
  EXPECT_EQ(config.metadata_servers.at(1).address, (Address{"a", 7200}));
  EXPECT_EQ(config.metadata_servers.at(2).address, (Address{"b", 9000}));
  EXPECT_EQ(config.data_servers.at(0).failure_domain, "a");
  EXPECT_EQ(config.data_servers.at(1).address, (Address{"a", 7001}));
  EXPECT_EQ(config.data_servers.at(2).address, (Address{"::1", 9100}));
  EXPECT_EQ(config.data_servers.at(2).failure_domain, "rack3");
  EXPECT_THAT(result.output, HasSubstr("# b: cluster.toml, credentials/metadata-2.pem\n"
                                       "capfs metadata-server --cluster"));
  for (const char* key_file : {"authority.pem", "credentials/worker.pem"}) {
    EXPECT_EQ(fs::status(directory / key_file).permissions(),
              fs::perms::owner_read | fs::perms::owner_write);
  }
}

constexpr std::string_view kHostsFile = R"(shard_count = 2
data_replica_count = 2

[[hosts]]
address = "a"
roles = ["metadata", "data"]

[[hosts]]
address = "::1"
roles = ["data"]
data_port = 9000
failure_domain = "rack 2"

[[workers]]
name = "team"
subtree = "/teams/a/"
read_only = true
)";

class HostsFileTest : public InitTest {
 public:
  ProgramResult run_with_text(const std::string& text) const {
    write_text(hosts_file, text);
    return run_capfs({"init", directory, "--hosts", hosts_file});
  }

  fs::path hosts_file = cluster.get_temporary_directory() / "hosts.toml";
};

TEST_F(HostsFileTest, CreatesServersAndWorkersFromAFileSavedOnWindows) {
  ASSERT_OK(
      run_with_text("\xef\xbb\xbf" + absl::StrReplaceAll(std::string(kHostsFile), {{"\n", "\r\n"}}))
          .check_success());
  const ClusterConfig config = read_cluster_config(directory / "cluster.toml").value();
  EXPECT_EQ(config.shard_count, 2);
  EXPECT_EQ(config.metadata_servers.at(0).address, (Address{"a", 7100}));
  EXPECT_EQ(config.data_servers.at(0).failure_domain, "a");
  EXPECT_EQ(config.data_servers.at(1).address, (Address{"::1", 9000}));
  EXPECT_EQ(config.data_servers.at(1).failure_domain, "rack 2");
  EXPECT_EQ(read_credentials(directory / "credentials/team.pem").value().identity.scope,
            (AccessScope{.subtree = "/teams/a", .is_read_only = true}));
}

TEST_F(HostsFileTest, ErrorsNameTheFileLineAndCause) {
  const std::vector<std::array<std::string, 3>> cases{
      {"shard_count", "shards", ":1: shards: unknown key"},
      {"shard_count = 2", "shard_count = 0", ":1: shard_count: 0 is not between"},
      {"rack 2", "a", ":2: data_replica_count: 2 copies of each chunk need as many failure"},
      {"\"a\"", "\"a:7000\"", ":5: address: must have no port"},
      {"\"a\"", "\"a b\"", ":5: address: \"a b\" is no host name"},
      {"[\"data\"]", "[\"storage\"]", ":10: roles: expected one or more of"},
      {"\"metadata\", ", "", ":4: hosts: no [[hosts]] table has the role \"metadata\""},
      {"data_port", "metadata_port", ":11: metadata_port: roles does not have"},
      {"9000", "90000", ":11: data_port: 90000 is not between"},
      {"\"team\"", "\"worker\"", ":15: name: worker is already in use"},
      {"/teams/a/", "teams", ":16: subtree: path \"teams\" must start with"},
      {"true", "\"yes\"", ":17: read_only: expected true or false"},
      {"read_only", "readonly", ":17: readonly: unknown key"}};
  for (const auto& [original, replacement, message] : cases) {
    EXPECT_TRUE(has_failed_with(
        run_with_text(absl::StrReplaceAll(std::string(kHostsFile), {{original, replacement}})),
        kFailureStatus, hosts_file.native() + message));
  }
  EXPECT_TRUE(has_failed_with(run_capfs({"init", directory, "--hosts", hosts_file, "--shards=2"}),
                              kFailureStatus, "excludes"));
  EXPECT_FALSE(fs::exists(directory));
}

TEST_F(InitTest, NeverOverwritesKeys) {
  ASSERT_OK(run_init("a", "a").check_success());
  const std::string authority = read_text(directory / "authority.pem");
  EXPECT_TRUE(has_failed_with(run_init("b", "b"), kFailureStatus, "cluster.toml already exists"));
  fs::remove(directory / "cluster.toml");
  EXPECT_TRUE(has_failed_with(run_init("b", "b"), kFailureStatus, "authority.pem already exists"));
  EXPECT_TRUE(has_failed_with(run_capfs({"dev", "up", directory}), kFailureStatus, "exists"));
  EXPECT_EQ(read_text(directory / "authority.pem"), authority);
}

TEST_F(InitTest, InvalidClusterCreatesNothing) {
  EXPECT_TRUE(has_failed_with(run_init("a", "a,a,b"), kFailureStatus, "failure domains"));
  EXPECT_TRUE(has_failed_with(run_init("a:7000", "a"), kFailureStatus, "also the address"));
  EXPECT_TRUE(has_failed_with(run_init("a:port", "a"), kFailureStatus, "a:port"));
  EXPECT_TRUE(has_failed_with(run_init("a", "a", "--lease=1ms"), kFailureStatus, "1ms"));
  EXPECT_FALSE(fs::exists(directory));
}

TEST_F(InitTest, ServerRejectsWrongNameAndRole) {
  ASSERT_OK(run_init("a", "a").check_success());
  const auto run_server = [&](const std::string& name, const std::string& credentials_name) {
    return run_capfs({"data-server", "--cluster", directory / "cluster.toml", "--name", name,
                      "--credentials", directory / "credentials" / credentials_name,
                      "--state-directory", directory / "state"});
  };
  EXPECT_TRUE(has_failed_with(run_server("metadata-0", "metadata-0.pem"), kFailureStatus,
                              "\"metadata-0\" is not one of data-0"));
  EXPECT_TRUE(
      has_failed_with(run_server("data-0", "worker.pem"), kFailureStatus, "needs the role server"));
  EXPECT_FALSE(fs::exists(directory / "state"));
}

TEST_F(InitTest, EachMachineNeedsOnlyItsOwnFiles) {
  ClusterConfig addresses{.shard_count = 2, .metadata_servers = {{}}, .data_servers = {{}}};
  ASSERT_OK(assign_loopback_addresses(addresses));
  ASSERT_OK(run_init(addresses.metadata_servers[0].address.format(),
                     addresses.data_servers[0].address.format())
                .check_success());
  std::vector<Process> servers;
  for (const std::string kind : {"metadata", "data"}) {
    const fs::path cluster_file = copy_machine_files(kind + "-0");
    // `timeout` passes SIGTERM on, and ends the server if this test is killed.
    servers.push_back(
        Process::spawn({.arguments = {"timeout", "120", get_capfs_path(), kind + "-server",
                                      "--cluster", cluster_file, "--name", kind + "-0",
                                      "--state-directory", cluster_file.parent_path() / "state"}})
            .value());
  }
  const fs::path administrator_file = copy_machine_files("administrator");
  const fs::path worker_file = copy_machine_files("worker");
  fs::remove_all(directory);

  const auto run_status = [&] { return run_capfs({"status", "--cluster", administrator_file}); };
  EXPECT_TRUE(
      wait_until([&] { return run_status().output.find("creation token") != std::string::npos; }));
  std::ofstream(cluster.get_temporary_directory() / "metadata-0/state/new-file-system").close();
  EXPECT_TRUE(wait_until([&] { return run_status().exit_status == 0; }));
  EXPECT_OK(run_capfs(add_namespace_option({"bench", "handoff", "--cluster", worker_file,
                                            "--size=1MB", "--rounds=1"}))
                .check_success());
  for (Process& server : servers) {
    server.send_signal(SIGTERM);
    EXPECT_TRUE(server.wait_for_exit(60s));
    EXPECT_EQ(server.get_exit_status(), 0);
  }
}

}  // namespace
}  // namespace capfs
