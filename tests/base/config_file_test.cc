#include "base/config_file.h"

#include <gmock/gmock.h>

#include <boost/algorithm/string/replace.hpp>

#include "support/result_assertions.h"
#include "support/temporary_directory.h"

namespace capfs {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kSample = R"(format_version = 1
cluster_id = "farm"
shard_count = 4
data_replica_count = 1
lease_duration = "1500ms"

[[metadata_servers]]
name = "metadata-0"
address = "host-a:7000"
failure_domain = "rack \"1\""

[[data_servers]]
name = "data-0"
address = "[::1]:7002"
failure_domain = "rack 2"
)";

std::string edit_sample(std::string_view old_text, std::string_view new_text) {
  return boost::replace_all_copy(std::string(kSample), old_text, new_text);
}

TEST(ConfigFileTest, ReadsWhatItWrote) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "cluster.toml";
  ASSERT_OK(write_cluster_config(path, parse_cluster_config(kSample, "sample").value()));
  ClusterConfig config = read_cluster_config(path).value();
  EXPECT_EQ(config.lease_duration, 1500ms);
  EXPECT_EQ(config.get_replica_address(0, 3), (Address{"host-a", 7000, 4}));
  EXPECT_EQ(config.data_servers.at(0).address, (Address{"::1", 7002}));
  EXPECT_EQ(format_cluster_config(config), kSample);

  config.shard_count = 0;
  EXPECT_ERROR(write_cluster_config(path, config), ErrorCode::kInvalidArgument);
  EXPECT_EQ(read_cluster_config(path).value().shard_count, 4);
}

TEST(ConfigFileTest, AcceptsWhatEditorsSave) {
  for (const std::string& text :
       {edit_sample("\n", "\r\n"), "\xEF\xBB\xBF" + std::string(kSample),
        edit_sample("\n", " # comment\n\n\t"), edit_sample("1500ms", "1.5 s")}) {
    const Result<ClusterConfig> config = parse_cluster_config(text, "sample");
    ASSERT_OK(config);
    EXPECT_EQ(format_cluster_config(*config), kSample);
  }
}

TEST(ConfigFileTest, IgnoresReadCapabilities) {
  for (const std::string_view mode : {"logged", "superset"}) {
    const Result<ClusterConfig> config = parse_cluster_config(
        fmt::format("read_capabilities = \"{}\"\n{}", mode, kSample), "sample");
    ASSERT_OK(config);
    EXPECT_EQ(format_cluster_config(*config), kSample);
  }
}

TEST(ConfigFileTest, ErrorNamesFileLineAndCause) {
  struct Case {
    std::string_view old_text;
    std::string_view new_text;
    std::string_view expected_message;
  };
  for (const Case& test_case : std::initializer_list<Case>{
           {"format_version = 1", "format_version = 2\nnew = 1",
            "1: format_version: 2 is not supp"},
           {"cluster_id = \"farm\"", "", "1: cluster_id: required key is missing"},
           {"\"farm\"", "\"farm", "2: Error while parsing string"},
           {"shard_count", "shards", "3: shards: unknown key"},
           {"= 4", "= \"4\"", "3: shard_count: expected an integer"},
           {"= 4", "= 4\nmetadata_replica_count = 9",
            "4: metadata_replica_count: 9 exceeds the number of metadata servers"},
           {"= 4", "= -4", "3: shard_count: -4 is not between 1 and 1024"},
           {"replica_count = 1", "replica_count = 2", "4: data_replica_count: 2 exceeds"},
           {"\"1500ms\"", "10", "5: lease_duration: expected a string"},
           {"1500ms", "10", "5: lease_duration: \"10\" is not a duration"},
           {"1500ms", "2h", "5: lease_duration: 2h is not between 100ms and 1h"},
           {"[[metadata_servers]]", "[metadata_servers]", "7: metadata_servers: expected one [["},
           {"metadata_servers", "data_servers", "1: metadata_servers: at least one server"},
           {"host-a:7000", "host-a:0", "9: address: port 0 is not within"},
           {"name = \"data-0\"", "", "12: name: required key is missing"},
           {"\"data-0\"", "\"metadata-0\"", "13: name: metadata-0 is used twice"},
           {"[::1]:7002", "host-a:7000", "14: address: host-a:7000 is also the address of"},
           {"failure_domain = \"rack 2\"", "rack = 2", "15: rack: unknown key"}}) {
    const auto config =
        parse_cluster_config(edit_sample(test_case.old_text, test_case.new_text), "cluster.toml");
    ASSERT_TRUE(has_error_code(config, ErrorCode::kInvalidArgument)) << test_case.expected_message;
    EXPECT_THAT(config.error().message,
                StartsWith("cluster.toml:" + std::string(test_case.expected_message)));
  }
}

TEST(ConfigFileTest, RejectsDeepNestingWithoutOverflowingTheStack) {
  std::string dotted_key = "a";
  for (int depth = 0; depth < 300'000; ++depth) dotted_key += ".a";
  // The deepest nesting that passes both the limit on dots and the limit of toml++.
  std::string nested_value = "1";
  for (int depth = 0; depth < 127; ++depth) {
    nested_value = fmt::format("{{{} = [\n{}]}}", dotted_key.substr(0, 401), nested_value);
  }
  for (const std::string& text : {"a = " + nested_value, dotted_key + " = 1",
                                  "[" + dotted_key + "]", "a = " + std::string(600'000, '[')}) {
    EXPECT_ERROR(parse_cluster_config(text, "sample"), ErrorCode::kInvalidArgument);
  }
}

TEST(ConfigFileTest, ParsesSizes) {
  EXPECT_EQ(parse_size("4096").value(), 4096);
  EXPECT_EQ(parse_size("200GB").value(), 200'000'000'000);
  EXPECT_EQ(parse_size(" 200 GiB\r\n").value(), 200 * kGiB);
  EXPECT_EQ(parse_size("1.1tb").value(), 1'100'000'000'000);
  EXPECT_THAT(parse_size("200G").error().message, HasSubstr("200GiB"));
  for (const char* text :
       {"", "GB", ".", "-1GB", "1,5GB", "1.2.3GB", "1e3", "9000PiB", "99999999999999999999"}) {
    EXPECT_ERROR(parse_size(text), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(ConfigFileTest, ParsesDurations) {
  EXPECT_EQ(parse_duration("10s").value(), 10s);
  EXPECT_EQ(parse_duration("500 ms").value(), 500ms);
  EXPECT_EQ(parse_duration("0.5min").value(), 30s);
  for (const Duration duration : std::initializer_list<Duration>{0s, 1ns, 90s, 5min, 48h}) {
    EXPECT_EQ(parse_duration(format_duration(duration)).value(), duration);
  }
  for (const char* text : {"", "10", "-1s", "1m30s", "999999d"}) {
    EXPECT_ERROR(parse_duration(text), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(ConfigFileTest, RejectsMalformedAddresses) {
  for (const char* text : {"", "host", "host:", ":1", "host:65536", "::1:80", "a b:1", "[:1"}) {
    EXPECT_ERROR(parse_address(text), ErrorCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace capfs
