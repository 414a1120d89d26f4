#include "cli/monitoring/status_page.h"

#include <sys/stat.h>

#include <thread>

#include "monitoring/monitoring_helpers.h"

namespace capfs {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::StartsWith;

// How a browser serializes kEscapedName as a text node.
constexpr std::string_view kSerializedName =
    R"(&lt;img src=x&gt;\x22'&amp;amp;\x0a&lt;/td&gt;\xff\x5c)";

class StatusPageTest : public DevClusterTest {
 public:
  void SetUp() override {
    ASSERT_OK(cluster.start({"--mounts=1", "--shards=2"}));
    server.emplace(std::vector<std::string>{get_capfs_path(), "status-page", "--listen=127.0.0.1:0",
                                            "--cluster", cluster.get_cluster_file()},
                   cluster.get_temporary_directory() / "page.log");
    address = server->wait_for_address().value();
  }

  // Returns the document as Chromium has parsed it. Its sandbox does not start as root.
  std::string load_page() const {
    return run_program(
               {"chromium", "--headless", "--no-sandbox", "--disable-gpu",
                "--disable-background-networking", "--no-proxy-server",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
                "--user-data-dir=" + cluster.get_temporary_directory().native() + "/browser",
                "--dump-dom", fmt::format("http://{}/", address.format())})
        .output;
  }

  // Returns the first page that matches, or the last one.
  std::string wait_for_page(const testing::Matcher<const std::string&>& matcher) const {
    std::string page;
    wait_until([&] { return matcher.Matches(page = load_page()); }, 180s);
    EXPECT_THAT(page, matcher);
    return page;
  }

  std::optional<BackgroundProgram> server;
  Address address;
};

TEST_F(StatusPageTest, BrowserShowsHostileNamesAsText) {
  const BackgroundProgram mount(make_hostile_mount_command(cluster, {"127.0.0.1", 0}),
                                cluster.get_temporary_directory() / "mount.log");
  const std::filesystem::path mount_point = cluster.get_temporary_directory() / "hostile";
  ASSERT_TRUE(wait_until([&] { return count_mounts(mount_point) == 1; }));
  const std::filesystem::path path = mount_point / kHostileName;
  std::filesystem::create_directory(path.parent_path());
  write_text(path, "content");
  // Two clients alternate, so that each change is a request.
  const std::jthread activity([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      ::chmod(path.c_str(), 0600);
      ::chmod((cluster.get_mount_path(0) / kHostileName).c_str(), 0644);
      std::this_thread::sleep_for(20ms);
    }
  });

  const std::string page = wait_for_page(
      AllOf(HasSubstr("<title>capfs: healthy</title>"), HasSubstr(">data-2</td>"),
            HasSubstr(fmt::format(R"(>{}</td><td class="">worker</td>)", kSerializedName)),
            HasSubstr(fmt::format(R"(>{}</td><td class="number">)", kSerializedName)),
            HasSubstr(fmt::format(">/{}</td>", kSerializedName))));
  EXPECT_THAT(page, AllOf(Not(HasSubstr("<img")), Not(HasSubstr("<script"))));
  EXPECT_TRUE(wait_until([&] {
    const auto clients = nlohmann::json::parse(fetch_http_body(address, "/status.json"))["clients"];
    return !clients.empty() && clients[0]["name"] == kEscapedName;
  }));
}

TEST_F(StatusPageTest, BrowserShowsFailures) {
  ASSERT_OK(cluster.kill_process("data-0"));
  wait_for_page(AllOf(HasSubstr("degraded, but accepts writes"),
                      HasSubstr(R"(>data-0</td><td class="bad">down<)")));

  for (const char* name : {"metadata-0", "metadata-1", "metadata-2"}) {
    ASSERT_OK(cluster.kill_process(name));
  }
  wait_for_page(AllOf(HasSubstr("not writable"), HasSubstr(">unreachable</td>")));
  EXPECT_OK(cluster.start());
}

TEST_F(StatusPageTest, RefusesForeignHostsAndChanges) {
  EXPECT_THAT(exchange_http_bytes(address, "GET / HTTP/1.1\r\nHost: site.invalid\r\n\r\n"),
              StartsWith("HTTP/1.1 403"));
  EXPECT_THAT(exchange_http_bytes(address, "POST / HTTP/1.1\r\nHost: localhost\r\n\r\n"),
              StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(fetch_http_body(address, "/../cluster.toml"), StartsWith("the paths are"));
  EXPECT_EQ(server->stop_process(), 0);
}

TEST(StatusPageRenderingTest, EscapesProblemsAndLimitsRows) {
  auto report = nlohmann::ordered_json::parse(R"({"time": "", "top": null, "status": {
      "cluster_id": "", "is_healthy": false, "is_writable": false, "problems": ["<b>"],
      "incomplete_file_count": null, "shards": [], "data": null}})");
  for (int index = 0; index < 3000; ++index) report["clients"].push_back({{"name", index}});
  EXPECT_THAT(render_status_page(report),
              AllOf(HasSubstr("<li>&lt;b&gt;</li>"), HasSubstr("The first 200 of 3000"),
                    HasSubstr(">199<"), Not(HasSubstr(">200<"))));
}

}  // namespace
}  // namespace capfs
