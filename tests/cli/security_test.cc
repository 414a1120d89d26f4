#include <fcntl.h>
#include <sys/stat.h>

#include <csignal>

#include "base/config_file.h"
#include "cli/cli_test_helpers.h"
#include "dev/loopback_addresses.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// Returns the errno of an attempt to open `path`, or 0.
int get_open_error(const fs::path& path, int flags) {
  const FileDescriptor descriptor(open(path.c_str(), flags | O_CLOEXEC, 0644));
  return descriptor.is_open() ? 0 : errno;
}

class SecurityTest : public DevClusterTest {
 public:
  void SetUp() override { ASSERT_OK(cluster.start({"--mounts=1", "--shards=2", "--lease=5s"})); }
  void TearDown() override {
    for (const Process& mount : mounts) mount.send_signal(SIGTERM);
    for (const Process& mount : mounts) EXPECT_TRUE(mount.wait_for_exit(120s));
  }

  ProgramResult run_certificate(std::vector<std::string> arguments) const {
    arguments.insert(arguments.begin(), "certificate");
    arguments.insert(arguments.end(), {"--cluster", cluster.get_cluster_file()});
    return run_capfs(std::move(arguments));
  }
  fs::path get_credentials_file(const std::string& name) const {
    return cluster.get_directory() / "credentials" / (name + ".pem");
  }
  fs::path get_mount_path(const std::string& name) const {
    return cluster.get_temporary_directory() / name;
  }
  std::vector<std::string> make_mount_arguments(const std::string& name,
                                                const std::string& option) const {
    const std::string path = get_mount_path(name);
    fs::create_directory(path);
    return add_namespace_option({"mount", path, "--cluster", cluster.get_cluster_file(),
                                 "--cache-directory", path + ".cache", "--credentials",
                                 get_credentials_file(name), option});
  }
  fs::path start_mount(const std::string& name, const std::string& option = "--name=test") {
    const fs::path path = get_mount_path(name);
    std::vector<std::string> arguments = make_mount_arguments(name, option);
    // `timeout` passes SIGTERM on, and ends the mount if this test is killed.
    arguments.insert(arguments.begin(), {"timeout", "--foreground", "500", get_capfs_path()});
    mounts.push_back(
        Process::spawn({.arguments = arguments, .output_file = path.native() + ".log"}).value());
    EXPECT_TRUE(wait_until([&] { return count_mounts(path) == 1; }))
        << read_text(path.native() + ".log");
    return path;
  }

  const fs::path root = cluster.get_mount_path(0);
  std::vector<Process> mounts;
};

TEST_F(SecurityTest, SubtreeAndReadOnlyCertificatesMountTheirDirectory) {
  fs::create_directories(root / "teams/a/out");
  write_text(root / "teams/secret", "secret");
  ASSERT_OK(run_certificate({"issue", "team", "--subtree=/teams/a/"}).check_success());
  ASSERT_OK(run_certificate({"issue", "viewer", "--read-only"}).check_success());
  EXPECT_TRUE(has_failed_with(run_capfs(make_mount_arguments("team", "--subdirectory=/teams")),
                              kFailureStatus, "outside the certificate's subtree /teams/a"));
  EXPECT_TRUE(has_failed_with(run_capfs(make_mount_arguments("team", "--subdirectory=/teams/a/b")),
                              kFailureStatus, "does not exist"));

  const fs::path team = start_mount("team");
  const std::string content(3 * kMiB, 'x');
  for (int index = 0; index < 8; ++index) {
    const fs::path directory = team / std::to_string(index);
    fs::create_directory(directory);
    for (const char* name : {"first", "second", "third"}) write_text(directory / name, name);
    fs::permissions(directory / "third", fs::perms::all | fs::perms::sticky_bit);
    fs::create_hard_link(directory / "third", team / "out" / std::to_string(index));
    write_text(directory / "image", content);
    fs::rename(directory / "image", team / "out/image");
    EXPECT_EQ(fs::remove_all(directory), 4);
  }
  EXPECT_EQ(read_text(root / "teams/a/out/7"), "third");

  const fs::path viewer = start_mount("viewer", "--subdirectory=/teams/a/out");
  EXPECT_TRUE(read_text(viewer / "image") == content);
  EXPECT_EQ(get_open_error(viewer / "image", O_WRONLY), EROFS);
  EXPECT_EQ(get_open_error(viewer / "new", O_WRONLY | O_CREAT), EROFS);
}

TEST_F(SecurityTest, RevokedWorkerIsRefusedAndOthersContinue) {
  ASSERT_OK(run_certificate({"issue", "lost"}).check_success());
  const fs::path lost = start_mount("lost");
  write_text(root / "file", "before");
  EXPECT_EQ(read_text(lost / "file"), "before");

  const ProgramResult revocation = run_certificate({"revoke", "lost", "--timeout=120s"});
  ASSERT_OK(revocation.check_success());
  EXPECT_THAT(revocation.output, HasSubstr("Every shard and data server enforces it"));
  write_text(root / "file", "after");
  EXPECT_TRUE(wait_until([&] { return get_open_error(lost / "file", O_RDONLY) == EACCES; }));
  EXPECT_EQ(read_text(root / "file"), "after");
  EXPECT_THAT(run_certificate({"list"}).output, testing::ContainsRegex("lost +worker +revoked"));
  EXPECT_TRUE(
      has_failed_with(run_certificate({"revoke", "data-0"}), kFailureStatus, "is a server"));
}

TEST_F(SecurityTest, LateRenewalRestoresARefusedMount) {
  ASSERT_OK(run_certificate({"issue", "late"}).check_success());
  const fs::path copy = get_credentials_file("copy");
  fs::copy(get_credentials_file("late"), copy);
  const fs::path mount = start_mount("copy");
  write_text(root / "file", "content");
  ASSERT_OK(run_certificate({"renew", "late"}).check_success());
  ASSERT_OK(run_certificate({"revoke", "late", "--superseded", "--timeout=120s"}).check_success());
  EXPECT_TRUE(wait_until([&] { return get_open_error(mount / "file", O_RDONLY) == EACCES; }));
  fs::copy(get_credentials_file("late"), copy, fs::copy_options::overwrite_existing);
  EXPECT_TRUE(wait_until([&] { return read_text(mount / "file") == "content"; }));
}

TEST_F(SecurityTest, EveryRoleIsRenewedWithoutARestart) {
  std::ofstream open_file(root / "open");
  open_file << "before" << std::flush;
  const std::vector<std::string> server_names{"metadata-0", "metadata-1", "metadata-2",
                                              "data-0",     "data-1",     "data-2"};
  const fs::path old_file = cluster.get_temporary_directory() / "old.pem";
  fs::copy(get_credentials_file("administrator"), old_file);
  std::vector<std::string> names = server_names;
  names.insert(names.end(), {"worker", "administrator"});
  for (const std::string& name : names) ASSERT_OK(run_certificate({"renew", name}).check_success());
  std::vector<std::string> process_names = server_names;
  process_names.emplace_back("client-0");
  for (const std::string& name : process_names) {
    ASSERT_TRUE(wait_until([&] {
      return cluster.read_log(name).find("using the renewed certificate") != std::string::npos;
    })) << name;
  }
  for (const std::string& name : names) {
    ASSERT_OK(run_certificate({"revoke", name, "--superseded", "--timeout=120s"}).check_success());
  }

  const std::string content(2 * kMiB, 'x');
  open_file << content;
  open_file.close();
  EXPECT_FALSE(open_file.fail());
  EXPECT_OK(run_capfs({"flush", root}).check_success());
  EXPECT_TRUE(read_text(root / "open") == "before" + content);
  EXPECT_OK(cluster.wait_until_healthy());
  EXPECT_TRUE(has_failed_with(run_certificate({"list", "--credentials", old_file}), kFailureStatus,
                              "is revoked"));
}

TEST_F(SecurityTest, KeysCachesAndStateAreReadableByTheirOwnerOnly) {
  write_text(root / "file", std::string(2 * kMiB, 'x'));
  ASSERT_OK(run_certificate({"issue", "extra"}).check_success());
  // An existing directory keeps its mode, so what is inside it must be private.
  fs::create_directory(get_mount_path("extra").native() + ".cache");
  EXPECT_EQ(read_text(start_mount("extra") / "file").size(), 2 * kMiB);
  std::vector<fs::path> paths{cluster.get_directory() / "authority.pem"};
  for (const fs::path& directory :
       {cluster.get_directory() / "credentials", cluster.get_state_directory("metadata-0"),
        cluster.get_state_directory("data-0"),
        fs::path(get_mount_path("extra").native() + ".cache")}) {
    EXPECT_FALSE(fs::is_empty(directory));
    std::ranges::copy(fs::directory_iterator(directory), std::back_inserter(paths));
  }
  for (const fs::path& path : paths) {
    if (struct stat status{}; stat(path.c_str(), &status) == 0) {
      EXPECT_EQ(status.st_mode & (S_IRWXG | S_IRWXO), 0) << path;
    }
  }
}

using CertificateCommandTest = DevClusterTest;

TEST_F(CertificateCommandTest, InvalidRequestsNameTheCause) {
  const fs::path directory = cluster.get_directory();
  ASSERT_OK(
      run_capfs({"init", directory, "--metadata-servers=a", "--data-servers=a"}).check_success());
  const auto expect_failure = [&](std::vector<std::string> arguments, const std::string& text) {
    arguments.insert(arguments.begin(), "certificate");
    arguments.insert(arguments.end(), {"--cluster", cluster.get_cluster_file()});
    EXPECT_TRUE(has_failed_with(run_capfs(arguments), kFailureStatus, text));
  };
  expect_failure({"issue", "worker"}, "already exists");
  expect_failure({"issue", "../escape"}, "../escape");
  expect_failure({"issue", "new", "--subtree=relative"}, "must start with");
  expect_failure({"issue", "new", "--subtree=/a/../b"}, "\"..\"");
  expect_failure({"issue", "new", "--role=server", "--read-only"}, "only a worker");
  expect_failure({"issue", "new", "--valid-for=0s"}, "validity");
  expect_failure({"renew", "absent"}, "absent.pem");
  EXPECT_FALSE(fs::exists(directory / "credentials/new.pem"));
}

TEST_F(CertificateCommandTest, ServersRunAsAnUnprivilegedUser) {
  // The user may not be able to reach the build directory, so it runs a copy of the program.
  const fs::path directory = cluster.get_temporary_directory() / "unprivileged";
  ClusterConfig addresses{.metadata_servers = {{}}, .data_servers = {{}}};
  ASSERT_OK(assign_loopback_addresses(addresses));
  ASSERT_OK(run_capfs({"init", directory, "--metadata-servers",
                       addresses.metadata_servers[0].address.format(), "--data-servers",
                       addresses.data_servers[0].address.format()})
                .check_success());
  fs::copy(get_capfs_path(), directory / "capfs");
  std::vector<std::string> prefix{"timeout", "300", "env", "--chdir", directory};
  if (geteuid() == 0) {
    ASSERT_OK(run_program({"chown", "-R", "65534:65534", directory}).check_success());
    prefix.insert(prefix.end(), {"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups",
                                 "--no-new-privs"});
  }
  std::vector<Process> servers;
  for (const std::string kind : {"metadata", "data"}) {
    std::vector<std::string> arguments = prefix;
    arguments.insert(arguments.end(), {"./capfs", kind + "-server", "--cluster=cluster.toml",
                                       "--name", kind + "-0", "--state-directory", kind});
    servers.push_back(
        Process::spawn({.arguments = arguments, .output_file = directory / "log"}).value());
  }
  const fs::path cluster_file = directory / "cluster.toml";
  ASSERT_TRUE(wait_until([&] {
    return run_capfs({"status", "--cluster", cluster_file}).exit_status == 0;
  })) << read_text(directory / "log");
  EXPECT_OK(run_capfs(add_namespace_option({"bench", "handoff", "--cluster", cluster_file,
                                            "--size=3MB", "--rounds=1"}))
                .check_success());
  for (Process& server : servers) {
    server.send_signal(SIGTERM);
    EXPECT_TRUE(server.wait_for_exit(60s));
    EXPECT_EQ(server.get_exit_status(), 0);
  }
  struct stat status{};
  ASSERT_EQ(stat((directory / "data").c_str(), &status), 0);
  EXPECT_NE(status.st_uid, 0);
}

}  // namespace
}  // namespace capfs
