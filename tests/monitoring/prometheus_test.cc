// The files in packaging/monitoring, and --metrics-listen, against Debian's Prometheus.

#include <absl/strings/str_replace.h>

#include <regex>
#include <set>

#include "monitoring/monitoring_helpers.h"

namespace capfs {
namespace {

using Json = nlohmann::json;

constexpr const char* kRulesFile = CAPFS_SOURCE_DIRECTORY "/packaging/monitoring/capfs.rules.yml";
constexpr const char* kConfigFile = CAPFS_SOURCE_DIRECTORY "/packaging/monitoring/prometheus.yml";
constexpr const char* kDashboardFile =
    CAPFS_SOURCE_DIRECTORY "/packaging/monitoring/grafana-dashboard.json";
constexpr const char* kRuleTestFile = CAPFS_SOURCE_DIRECTORY "/tests/monitoring/rules_test.yml";
constexpr const char* kManualFile = CAPFS_SOURCE_DIRECTORY "/docs/monitoring.md";

// Returns the first group of each match.
std::set<std::string> find_matches(const std::string& text, const char* pattern) {
  const std::regex expression(pattern);
  return {std::sregex_token_iterator(text.begin(), text.end(), expression, 1), {}};
}

TEST(PromtoolTest, AcceptsTheConfigurationAndTheRules) {
  EXPECT_OK(run_program({"promtool", "check", "config", kConfigFile}).check_success());
  EXPECT_OK(
      run_program({"promtool", "check", "rules", "--lint-fatal", kRulesFile}).check_success());
}

TEST(PromtoolTest, EveryAlertFiresInItsUnitTestAndIsDocumented) {
  EXPECT_OK(run_program({"promtool", "test", "rules", kRuleTestFile}).check_success());
  const std::set<std::string> alerts = find_matches(read_text(kRulesFile), R"(- alert: (\w+))");
  EXPECT_FALSE(alerts.empty());
  EXPECT_EQ(find_matches(read_text(kRuleTestFile), R"(- alertname: (\w+))"), alerts);
  EXPECT_EQ(find_matches(read_text(kManualFile), R"(`(Capfs\w+)`)"), alerts);
}

class PrometheusTest : public DevClusterTest {
 public:
  void SetUp() override {
    ASSERT_OK(cluster.start({"--metrics", "--shards=2"}));
    address = {get_cluster_host(cluster), 65535};
    std::filesystem::copy(kRulesFile, cluster.get_directory());
  }

  void start_prometheus() {
    const std::string directory = cluster.get_directory();
    prometheus.emplace(
        std::vector<std::string>{"prometheus", "--config.file=" + directory + "/prometheus.yml",
                                 "--storage.tsdb.path=" + directory + "/tsdb",
                                 "--web.listen-address=" + address.format()},
        directory + "/prometheus.log");
  }

  // Returns null until Prometheus is ready, and after an error.
  Json run_query(const std::string& query) const {
    std::string target = "/api/v1/query?query=";
    for (const unsigned char byte : query) target += fmt::format("%{:02X}", byte);
    const Json response = Json::parse(fetch_http_body(address, target), nullptr, false);
    return response.contains("data") ? response["data"]["result"] : Json();
  }

  testing::AssertionResult wait_for_series(const std::string& query) const {
    if (wait_until([&] { return !run_query(query).empty(); })) return testing::AssertionSuccess();
    return testing::AssertionFailure() << "the query is invalid or has no result: " << query;
  }

  Address address;
  std::optional<BackgroundProgram> prometheus;
};

TEST_F(PrometheusTest, ScrapesEveryProcessAndAnswersEveryQuery) {
  start_prometheus();
  // The reader revokes the open writer's capability.
  std::ofstream writer(cluster.get_mount_path(0) / "file");
  ASSERT_TRUE(writer << std::string(kMiB, 'x') << std::flush);
  ASSERT_EQ(read_text(cluster.get_mount_path(1) / "file").size(), kMiB);
  // Only a quota has the capfs_quota_* series.
  const std::filesystem::path limited_directory = cluster.get_mount_path(0) / "limited";
  std::filesystem::create_directory(limited_directory);
  ASSERT_OK(run_capfs({"quota", "set", limited_directory, "--bytes=1GB", "--files=1000",
                       "--cluster", cluster.get_cluster_file()})
                .check_success());
  ASSERT_TRUE(wait_for_series("sum(up) == 8 and count(capfs_process_info) == 8"));
  EXPECT_TRUE(wait_for_series("sum(capfs_shard_revoke_wait_seconds_count) > 0"));
  EXPECT_TRUE(wait_for_series(R"(sum(capfs_client_fetched_bytes_total{source!="cache"}) >= 2^20)"));
  EXPECT_TRUE(wait_for_series("min(capfs_certificate_expiry_timestamp_seconds) > time() + 86400"));
  EXPECT_TRUE(wait_for_series("min(capfs_disk_size_bytes - capfs_disk_available_bytes) >= 0"));

  const std::string dashboard = read_text(kDashboardFile);
  for (const std::string& name :
       find_matches(read_text(kRulesFile) + dashboard + read_text(kManualFile),
                    R"(\b((?:capfs|process)_\w*[a-z])\b)")) {
    ASSERT_TRUE(wait_for_series(fmt::format(R"({{__name__=~"{}(_count)?"}})", name)));
  }
  const Json panels = Json::parse(dashboard).at("panels");
  for (const Json& panel : panels) {
    for (const Json& target : panel.at("targets")) {
      ASSERT_TRUE(
          wait_for_series(absl::StrReplaceAll(target.at("expr").get<std::string>(),
                                              {{"$cluster", "dev"}, {"$__rate_interval", "1m"}})));
    }
  }
  EXPECT_TRUE(run_query("sum(").is_null());
  EXPECT_EQ(run_query("capfs_unknown_total"), Json::array());
}

TEST_F(PrometheusTest, AlertsFollowTheDeathOfServers) {
  start_prometheus();
  ASSERT_TRUE(wait_for_series("max(capfs_cluster_tolerated_disk_losses) == 2"));
  ASSERT_OK(cluster.kill_process("data-0"));
  EXPECT_TRUE(wait_for_series(R"(ALERTS{alertname="CapfsCopysetsDegraded", cluster="dev"})"));
  EXPECT_TRUE(wait_for_series(R"(ALERTS{alertname="CapfsServerDown", instance="data-0"})"));
  EXPECT_TRUE(wait_for_series("max(capfs_cluster_down_data_servers) == 1"));

  ASSERT_OK(cluster.kill_process("metadata-0"));
  ASSERT_OK(cluster.kill_process("metadata-1"));
  EXPECT_TRUE(wait_for_series(R"(count(ALERTS{alertname="CapfsShardWithoutLeader"}) == 2)"));
  EXPECT_TRUE(wait_for_series("absent(capfs_cluster_copysets >= 0)"));
  EXPECT_OK(cluster.start());
}

TEST_F(PrometheusTest, ClientNameStaysOneLabel) {
  const Address metrics_address{address.host, 65534};
  const BackgroundProgram mount(make_hostile_mount_command(cluster, metrics_address),
                                cluster.get_temporary_directory() / "mount.log");
  write_text(cluster.get_directory() / "prometheus.yml",
             fmt::format("{{global: {{scrape_interval: 1s}}, scrape_configs: "
                         "[{{job_name: capfs-mount, static_configs: [{{targets: ['{}']}}]}}]}}",
                         metrics_address.format()));
  start_prometheus();
  const std::string query = "last_over_time(capfs_process_info[1h])";
  ASSERT_TRUE(wait_for_series(query));
  EXPECT_EQ(run_query(query).at(0).at("metric").at("name"), kEscapedName);
}

TEST_F(PrometheusTest, BusyPortFailsTheMount) {
  const Address busy_address =
      read_cluster_config(cluster.get_cluster_file()).value().data_servers[0].address;
  EXPECT_TRUE(has_failed_with(run_program(make_hostile_mount_command(cluster, busy_address)),
                              kFailureStatus, "--metrics-listen: listen on"));
  EXPECT_EQ(count_mounts(cluster.get_temporary_directory() / "hostile"), 0);
}

}  // namespace
}  // namespace capfs
