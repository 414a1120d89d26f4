// Backups with data, with real processes and mounts.

#include <sys/xattr.h>

#include <random>
#include <thread>

#include "cli/cli_test_helpers.h"
#include "support/background_program.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::Not;
using Arguments = std::vector<std::string>;

// Prints the content and the preserved attributes of everything below $1.
constexpr const char* kTreeScript = R"(set -e -o pipefail; cd "$1"
find . -printf '%p %y %m %U:%G %n %s %T@ %l\n' | sort
find . -type f -print0 | sort -z | xargs -0 sha256sum
find . -print0 | sort -z | xargs -0 getfattr -h -d)";

class DataBackupTest : public DevClusterTest {
 protected:
  void SetUp() override {
    ASSERT_OK(cluster.start({"--shards=2", "--mounts=1", "--cache-size=0"}));
  }

  Arguments make_command(Arguments arguments) const {
    arguments.insert(arguments.begin(), {get_capfs_path(), "backup"});
    arguments.insert(arguments.begin(), environment.begin(), environment.end());
    arguments.insert(arguments.end(), {"--cluster", cluster.get_cluster_file()});
    return arguments;
  }
  ProgramResult run_backup(Arguments arguments) const {
    return run_program(make_command(std::move(arguments)));
  }
  std::string get_output(Arguments arguments) const {
    const ProgramResult result = run_backup(std::move(arguments));
    EXPECT_OK(result.check_success());
    return result.output;
  }
  void expect_failure(Arguments arguments, const std::string& expected_text) const {
    EXPECT_TRUE(has_failed_with(run_backup(std::move(arguments)), kFailureStatus, expected_text));
  }
  Process start_backup(Arguments arguments) const {
    arguments = make_command(std::move(arguments));
    arguments.insert(arguments.begin(), {"setpriv", "--pdeathsig=KILL"});
    return Process::spawn({.arguments = arguments, .output_file = log_file}).value();
  }
  static void kill_command(Process& command) {
    command.send_signal(SIGKILL);
    ASSERT_TRUE(command.wait_for_exit(60s));
    EXPECT_EQ(command.get_exit_status(), 128 + SIGKILL);
  }
  // Kills the leader of every shard.
  void restart_metadata_servers() {
    for (const char* name : {"metadata-0", "metadata-1", "metadata-2"})
      ASSERT_OK(cluster.kill_process(name));
    for (const char* name : {"metadata-0", "metadata-1", "metadata-2"})
      ASSERT_OK(cluster.start_process(name));
  }

  fs::path get_path(const std::string& name = "") const { return cluster.get_mount_path(0) / name; }
  std::string generate_bytes(size_t size) {
    std::string bytes(size, '\0');
    std::ranges::generate(bytes, [&] { return static_cast<char>(random_()); });
    return bytes;
  }
  void sync_mount() const { ASSERT_OK(run_program({"sync", "-f", get_path()}).check_success()); }

  void create_sample_tree() {
    for (int index = 0; index < 20; ++index) {
      const fs::path directory = get_path(fmt::format("tree/{}", index % 5));
      fs::create_directories(directory);
      write_text(directory / std::to_string(index),
                 generate_bytes(index * index * 8 * kKiB + index));
    }
    write_at(open_file(get_path("tree/sparse"), O_WRONLY | O_CREAT), 5 * kMiB, "end");
    fs::create_hard_link(get_path("tree/4/19"), get_path("link \xff"));
    fs::create_symlink("4/19", get_path("tree/symlink"));
    ASSERT_EQ(chown(get_path("tree/1").c_str(), kOtherUserId, kOtherUserId), 0);
    ASSERT_EQ(setxattr(get_path("tree/2/2").c_str(), "user.name", "value", 5, 0), 0);
    sync_mount();
  }
  std::string describe_tree(const std::string& name = "") const {
    const ProgramResult result = run_program({"bash", "-c", kTreeScript, "bash", get_path(name)});
    EXPECT_OK(result.check_success());
    return result.output;
  }
  void erase_all_disks() {
    ASSERT_OK(cluster.stop());
    fs::remove_all(cluster.get_directory() / "state");
    ASSERT_OK(cluster.start());
    ASSERT_TRUE(fs::is_empty(get_path()));
  }
  static size_t count_entries(const fs::path& directory) {
    std::error_code ignored_error;
    return std::distance(fs::directory_iterator(directory, ignored_error), {});
  }

  // Nothing is inherited that could name another endpoint or a proxy.
  Arguments environment{"env",
                        "--unset=AWS_ENDPOINT_URL_S3",
                        "--unset=AWS_ENDPOINT_URL",
                        "--unset=AWS_ACCESS_KEY_ID",
                        "--unset=AWS_SESSION_TOKEN",
                        "no_proxy=*"};
  const fs::path target = cluster.get_temporary_directory() / "backup";
  const fs::path log_file = cluster.get_temporary_directory() / "backup.log";

 private:
  std::mt19937 random_{std::random_device()()};
};

TEST_F(DataBackupTest, ClusterWithErasedDisksIsRestoredByteForByte) {
  create_sample_tree();
  EXPECT_THAT(get_output({"create", target, "--with-data"}), HasSubstr("This is backup 1."));
  write_text(get_path("tree/later"), generate_bytes(kMiB));
  sync_mount();
  const std::string tree = describe_tree();
  // The hard link crosses the border of this quota, which is exhausted.
  ASSERT_OK(
      run_capfs({"quota", "set", "/tree/4", "--files=2", "--cluster", cluster.get_cluster_file()})
          .check_success());
  ASSERT_OK(
      run_capfs({"quota", "set", "/", "--files=1000", "--cluster", cluster.get_cluster_file()})
          .check_success());
  EXPECT_THAT(get_output({"create", target, "--with-data", "--keep=1"}),
              HasSubstr("Removed 1 older"));
  EXPECT_THAT(get_output({"list", target}), testing::StartsWith("Backup 2: "));
  get_output({"verify", target, "--with-data"});

  const std::string subtree = describe_tree("tree/3");
  expect_failure({"restore", target, "--path=/tree/3"}, "a restore replaces nothing");
  fs::remove_all(get_path("tree/3"));
  get_output({"restore", target, "--path=/tree/3"});
  EXPECT_EQ(describe_tree("tree/3"), subtree);

  erase_all_disks();
  get_output({"restore", target, "--with-data"});
  EXPECT_EQ(describe_tree(), tree);
  EXPECT_TRUE(wait_until([&] {
    const std::string quotas =
        run_capfs({"quota", "get", "/tree/4", "--json", "--cluster", cluster.get_cluster_file()})
            .output;
    const auto list = nlohmann::json::parse(quotas, nullptr, /*allow_exceptions=*/false);
    return list.size() == 2 && list[0].at("path") == "/tree/4" && list[0].at("max_files") == 2 &&
           list[1].at("max_files") == 1000;
  }));
  EXPECT_OK(run_capfs({"fsck", "--cluster", cluster.get_cluster_file()}).check_success());

  expect_failure({"restore", target, "--path=tree"}, "must start with");
  expect_failure({"restore", target, "--path=/absent"}, "the backup has no path \"/absent\"");
  expect_failure({"restore", target, "--backup=1"}, "has no backup 1");
  expect_failure({"create", target}, "add --with-data");
  expect_failure({"verify", target / "absent"}, "No such file");
  expect_failure({"verify", "ftp://127.0.0.1/backup"}, "neither a directory nor");
  expect_failure({"verify", "s3://bucket/prefix"}, "set --s3-endpoint");
  expect_failure({"verify", "s3://bucket/prefix", "--s3-endpoint=http://127.0.0.1:1"},
                 "AWS_ACCESS_KEY_ID");
  fs::resize_file(fs::directory_iterator(target / "packs")->path(), 1);
  expect_failure({"verify", target}, "is damaged");
}

TEST_F(DataBackupTest, BothCommandsResumeAfterTheyAndTheLeadersWereKilled) {
  create_sample_tree();
  const std::string tree = describe_tree("tree");
  fs::create_directory(get_path("load"));
  std::jthread load([&, content = generate_bytes(100 * kKiB)](const std::stop_token& stop) {
    for (int index = 0; !stop.stop_requested(); ++index) {
      write_text(get_path("load/file"), std::to_string(index) + content);
      std::this_thread::sleep_for(50ms);  // Bounds the disk use.
    }
  });
  // At these rates, neither command can finish within 6 minutes.
  Process backup = start_backup({"create", target, "--with-data", "--rate-limit=50KB"});
  ASSERT_TRUE(wait_until([&] { return count_entries(target / "indexes") > 0; }, 200s));
  restart_metadata_servers();
  kill_command(backup);
  expect_failure({"restore", target}, "no finished backup");
  get_output({"create", target, "--with-data", "--timeout=120s"});
  load = {};
  get_output({"verify", target});

  erase_all_disks();
  Process restore = start_backup({"restore", target, "--rate-limit=50KB"});
  ASSERT_TRUE(wait_until(
      [&] {
        const fs::directory_iterator staging(get_path());
        return staging != fs::directory_iterator() &&
               fs::exists(staging->path() / "tree/link \xff");
      },
      200s));
  restart_metadata_servers();
  kill_command(restore);
  EXPECT_FALSE(fs::exists(get_path("tree")));
  get_output({"restore", target, "--timeout=120s"});
  EXPECT_EQ(describe_tree("tree"), tree);
  EXPECT_EQ(count_entries(get_path()), 3);
}

class S3BackupTest : public DataBackupTest {
 protected:
  void SetUp() override {
    // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
    const char* program = std::getenv("CAPFS_TEST_SEAWEEDFS");
    if (program == nullptr)
      GTEST_SKIP() << "set CAPFS_TEST_SEAWEEDFS to the path of SeaweedFS's `weed`";
    DataBackupTest::SetUp();
    start_server(program);
  }

  // The cluster has its own loopback address, and ports below these.
  void start_server(const std::string& program) {
    const fs::path directory = cluster.get_temporary_directory() / "s3";
    fs::create_directory(directory);
    write_text(directory / "identities.json",
               R"({"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
        "credentials": [{"accessKey": "key", "secretKey": "secret"}]}]})");
    const Address address =
        read_cluster_config(cluster.get_cluster_file()).value().data_servers.back().address;
    const auto get_port = [&](int index) { return std::to_string(address.port + index); };
    endpoint = fmt::format("http://{}:{}", address.host, get_port(4));
    server_.emplace(
        Arguments{"env", "no_proxy=*", program, "server", "-dir=" + directory.native(),
                  "-ip=" + address.host, "-master.telemetry=false", "-master.volumeSizeLimitMB=100",
                  "-volume.max=100", "-volume.preStopSeconds=0", "-master.port=" + get_port(1),
                  "-volume.port=" + get_port(2), "-filer.port=" + get_port(3),
                  "-s3.port=" + get_port(4), "-s3.port.iceberg=0", "-s3",
                  "-filer.localSocket=" + (directory / "filer").native(),
                  "-s3.localSocket=" + (directory / "s3").native(),
                  "-s3.config=" + (directory / "identities.json").native()},
        directory / "log");
    environment.insert(environment.end(), {"AWS_ENDPOINT_URL=" + endpoint, "AWS_ACCESS_KEY_ID=key",
                                           "AWS_SECRET_ACCESS_KEY=secret"});
    ASSERT_TRUE(wait_until([&] { return put_empty_objects("bucket").exit_status == 0; }, 200s));
  }

  // `pattern` may have a range in the syntax of curl.
  ProgramResult put_empty_objects(const std::string& pattern) const {
    return run_program({"curl", "--fail", "--silent", "--noproxy", "*", "--request", "PUT",
                        "--aws-sigv4", "aws:amz:us-east-1:s3", "--user", "key:secret", "--header",
                        "x-amz-content-sha256: UNSIGNED-PAYLOAD", endpoint + "/" + pattern});
  }

  std::string endpoint;

 private:
  std::optional<BackgroundProgram> server_;
};

TEST_F(S3BackupTest, ClusterWithErasedDisksIsRestoredByteForByte) {
  const std::string url = "s3://bucket/farm one/+";
  // The backups follow these names, in a second page of the listing.
  ASSERT_OK(put_empty_objects("bucket/farm%20one/%2B/manifests/0[0000-1100]").check_success());
  create_sample_tree();
  get_output({"create", url, "--with-data"});
  for (const char* name : {"tree/1", "tree/2", "tree/3"}) fs::remove_all(get_path(name));
  const std::string tree = describe_tree();
  EXPECT_THAT(get_output({"create", url, "--with-data", "--keep=1"}),
              AllOf(HasSubstr("Removed 1 older"), Not(HasSubstr("backups and 0.0 MB"))));
  get_output({"verify", url});
  get_output({"create", "s3://bucket/metadata"});
  EXPECT_THAT(get_output({"verify", "s3://bucket/metadata"}), HasSubstr("intact"));
  expect_failure({"create", "s3://bucket/metadata"}, "already has a backup");

  erase_all_disks();
  get_output({"restore", url});
  EXPECT_EQ(describe_tree(), tree);

  expect_failure({"verify", "s3://bucket/absent"}, "no finished backup");
  expect_failure({"verify", "s3://absent/prefix"}, "NoSuchBucket");
  environment.emplace_back("AWS_SECRET_ACCESS_KEY=wrong");
  expect_failure({"verify", url}, "SignatureDoesNotMatch");
}

}  // namespace
}  // namespace capfs
