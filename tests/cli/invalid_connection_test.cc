#include <sys/resource.h>

#include <deque>
#include <thread>

#include "base/config_file.h"
#include "cli/cli_test_helpers.h"
#include "rpc/raw_client.h"

namespace capfs {
namespace {

using namespace std::string_view_literals;

// The parameter is the name of the server that receives the connections.
class InvalidConnectionTest : public DevClusterTest,
                              public testing::WithParamInterface<std::string> {
 public:
  void SetUp() override {
    ASSERT_OK(
        cluster.start({"--mounts=1", "--shards=1", "--metadata-servers=1", "--data-servers=1"}));
    const ClusterConfig config = read_cluster_config(cluster.get_cluster_file()).value();
    address = GetParam() == "data-0" ? config.data_servers[0].address
                                     : config.get_replica_address(0, kRootShardId);
    credentials = read_credentials(cluster.get_directory() / "credentials/worker.pem").value();
    process_id = cluster.get_process_id(GetParam()).value();
    initial_peak_bytes = get_peak_memory_bytes();
    rlimit limit{};
    ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
    limit.rlim_cur = descriptor_limit = limit.rlim_max;
    ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  }

  uint64_t get_peak_memory_bytes() const {
    const std::string status = read_text(fmt::format("/proc/{}/status", process_id));
    return std::stoull(status.substr(status.find("VmHWM:") + 6)) * kKiB;
  }

  // New connections of the administrator, and the mount, must work.
  void expect_working_server([[maybe_unused]] uint64_t max_growth_bytes) {
#if !__has_feature(address_sanitizer) && !__has_feature(thread_sanitizer)
    EXPECT_LT(get_peak_memory_bytes() - initial_peak_bytes, max_growth_bytes);
#endif
    EXPECT_OK(cluster.wait_until_healthy());
    write_text(cluster.get_mount_path(0) / "file", std::string(2 * kMiB, 'x'));
    EXPECT_OK(run_capfs({"flush", cluster.get_mount_path(0)}).check_success());
    EXPECT_EQ(cluster.get_process_id(GetParam()).value_or(0), process_id);
  }

  Address address;
  Credentials credentials;
  pid_t process_id = 0;
  uint64_t initial_peak_bytes = 0;
  rlim_t descriptor_limit = 0;
};

TEST_P(InvalidConnectionTest, BadCertificatesAndMessagesAreRefused) {
  constexpr std::string_view kPing = "\x11\0\0\0\0\0\0\0\5\1\0\0\0\0\0\0\0\0\0\0\0\0\0\0\0"sv;
  const auto is_refused = [&](const Credentials& presented, std::string_view bytes,
                              const std::function<void(SSL*)>& configure = nullptr) {
    RawTlsClient client(address, presented, configure);
    client.write_bytes(bytes);
    return client.is_disconnected();
  };
  const ClusterConfig config = read_cluster_config(cluster.get_cluster_file()).value();
  Credentials foreign = issue_credentials(create_certificate_authority(config.cluster_id).value(),
                                          Role::kServer, "data-0")
                            .value();
  foreign.authority_certificate = credentials.authority_certificate;
  EXPECT_TRUE(wait_until([&] { return !is_refused(credentials, kPing); }));
  for (int iteration = 0; iteration < 20; ++iteration) {
    EXPECT_TRUE(is_refused(credentials, kPing, SSL_certs_clear));
    EXPECT_TRUE(is_refused(foreign, kPing));
    EXPECT_TRUE(is_refused(credentials, "\xff\xff\xff\xff\xff\xff\xff\xff"sv));
    EXPECT_TRUE(is_refused(credentials, "\3\0\0\0\0\0\0\0\5\1\0"sv));
    // The largest valid sizes, and then the end of the stream.
    RawTlsClient(address, credentials).write_bytes("\0\0\x80\0\0\0\x40\0truncated"sv);
  }
  expect_working_server(64 * kMiB);
}

TEST_P(InvalidConnectionTest, FloodLeavesDescriptorsForOtherHostsAndForFiles) {
  constexpr rlimit kServerLimit{512, 512};
  ASSERT_EQ(prlimit(process_id, RLIMIT_NOFILE, &kServerLimit, nullptr), 0);
  std::atomic<size_t> connection_count = 0;
  const std::jthread flood([&](const std::stop_token& stop_token) {
    std::deque<FileDescriptor> sockets;
    while (!stop_token.stop_requested()) {
      sockets.push_back(connect_socket(address, "127.0.0.2"));
      if (sockets.size() > 900) sockets.pop_front();
      if (++connection_count > 3000) std::this_thread::sleep_for(1ms);
    }
  });
  ASSERT_TRUE(wait_until([&] { return connection_count > 3000; }, 300s));
  expect_working_server(128 * kMiB);
  EXPECT_THAT(cluster.read_log(GetParam()), testing::HasSubstr("at the limit"));
  EXPECT_THAT(cluster.read_log(GetParam()), testing::Not(testing::HasSubstr("Too many open")));
}

TEST_P(InvalidConnectionTest, TenThousandSimultaneousConnectionsAreAdmitted) {
  constexpr size_t kConnectionCount = 10000;
  if (descriptor_limit < 12000) GTEST_SKIP() << "needs a limit of 12000 descriptors";
  std::vector<FileDescriptor> sockets;
  while (sockets.size() < kConnectionCount) sockets.push_back(connect_socket(address));
  expect_working_server(kConnectionCount * 32 * kKiB);
  EXPECT_THAT(cluster.read_log(GetParam()), testing::Not(testing::HasSubstr("at the limit")));
}

INSTANTIATE_TEST_SUITE_P(Servers, InvalidConnectionTest, testing::Values("data-0", "metadata-0"));

}  // namespace
}  // namespace capfs
