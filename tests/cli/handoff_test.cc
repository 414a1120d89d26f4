#include <csignal>
#include <fstream>
#include <future>

#include "base/config_file.h"
#include "bench/handoff_steps.h"
#include "bench/pattern_file.h"
#include "cli/cli_test_helpers.h"
#include "dev/loopback_addresses.h"

namespace capfs {
namespace {

namespace fs = std::filesystem;

class HandoffTest : public DevClusterTest {
 public:
  void SetUp() override {
    ASSERT_OK(cluster.start({"--mounts=3"}));
    fs::create_directory(bench_directory);
    ClusterConfig addresses{.data_servers = {{}}};
    ASSERT_OK(assign_loopback_addresses(addresses));
    writer_address = addresses.data_servers[0].address.format();
  }

  std::vector<std::string> build_arguments(const std::string& command,
                                           std::vector<std::string> options) const {
    options.insert(options.begin(), {"env", "TMPDIR=" + bench_directory.native(), get_capfs_path(),
                                     "bench", command, "--cluster", cluster.get_cluster_file()});
    return command == "handoff" ? add_namespace_option(options) : options;
  }

  ProgramResult run_handoff(std::vector<std::string> options) const {
    options.insert(options.end(), {"--json", "--size=2500001", "--rounds=2"});
    return run_program(build_arguments("handoff", std::move(options)));
  }

  std::vector<std::string> build_reader_arguments(const fs::path& mount_point) const {
    return build_arguments("handoff-reader", {"--mount", mount_point, "--writer", writer_address});
  }

  std::future<ProgramResult> start_reader(const fs::path& mount_point) const {
    return std::async(std::launch::async,
                      [=, this] { return run_program(build_reader_arguments(mount_point)); });
  }

  void expect_success(const ProgramResult& result, int expected_reader_count) const {
    ASSERT_OK(result.check_success());
    const auto report = nlohmann::json::parse(result.output);
    EXPECT_EQ(report.at("read_count"), 2 * expected_reader_count);
    EXPECT_EQ(report.at("wrong_count"), 0);
    EXPECT_EQ(report.at("error_count"), 0);
    EXPECT_GT(report.at("median_ms"), 0);
    EXPECT_GE(report.at("p99_ms"), report.at("median_ms"));
    expect_no_leftovers();
  }

  void expect_no_leftovers() const {
    EXPECT_TRUE(fs::is_empty(cluster.get_mount_path(0)));
    EXPECT_TRUE(fs::is_empty(bench_directory));
    expect_nothing_running(bench_directory);
  }

  fs::path bench_directory = cluster.get_temporary_directory() / "bench";
  std::string writer_address;
};

TEST_F(HandoffTest, VerifiesEveryVariantOnDevMounts) {
  for (const char* publish_mode : {"new", "rename", "overwrite"}) {
    for (const char* writer_mode : {"close", "stay-open"}) {
      for (const char* read_mode : {"whole", "partial"}) {
        SCOPED_TRACE(fmt::format("{} {} {}", publish_mode, writer_mode, read_mode));
        expect_success(
            run_handoff({"--publish", publish_mode, "--writer", writer_mode, "--read", read_mode}),
            2);
      }
    }
  }
}

TEST_F(HandoffTest, HandsOffCopiesOfGivenFiles) {
  const fs::path old_file = cluster.get_temporary_directory() / "old";
  const fs::path new_file = cluster.get_temporary_directory() / "new";
  uint64_t content_seed = 0;
  for (const char* publish_mode : {"new", "rename", "overwrite"}) {
    SCOPED_TRACE(publish_mode);
    ASSERT_OK(save_pattern_file(old_file, ++content_seed, 3'000'000));
    ASSERT_OK(save_pattern_file(new_file, ++content_seed, 2'000'001));
    const ProgramResult result =
        run_handoff({"--publish", publish_mode, "--old-file", old_file, "--new-file", new_file});
    ASSERT_OK(result.check_success());
    const auto report = nlohmann::json::parse(result.output);
    EXPECT_EQ(report.at("size_bytes"), 2'000'001);
    EXPECT_EQ(report.at("read_count"), 2);
    EXPECT_GE(report.at("received_fraction_median"), 1);
    EXPECT_GE(report.at("sent_fraction_max"), 1);
    expect_no_leftovers();
  }
  EXPECT_TRUE(has_failed_with(run_handoff({"--old-file", old_file}), kFailureStatus,
                              "--old-file requires --new-file"));
  EXPECT_TRUE(has_failed_with(run_handoff({"--new-file", bench_directory / "absent"}),
                              kFailureStatus, "No such file"));
}

TEST_F(HandoffTest, RebuildFetchesOnlyTheChangedChunks) {
  const ProgramResult result =
      run_program(build_arguments("handoff", {"--json", "--size=25MiB", "--rounds=1",
                                              "--publish=rebuild", "--link-test=200ms"}));
  ASSERT_OK(result.check_success());
  const auto report = nlohmann::json::parse(result.output);
  EXPECT_GT(report.at("fetched_fraction_max"), 0);
  EXPECT_LT(report.at("fetched_fraction_max"), 0.5);
  EXPECT_TRUE(report.at("link_median_bytes_per_second").is_number());
}

TEST_F(HandoffTest, TimelineOrdersThePhasesOfEveryReader) {
  const fs::path timeline_file = cluster.get_cluster_file().parent_path() / "timeline.jsonl";
  expect_success(run_handoff({"--timeline", timeline_file}), 2);
  std::ifstream timeline(timeline_file);
  int read_count = 0;
  for (std::string line; std::getline(timeline, line);) {
    const auto round = nlohmann::json::parse(line);
    for (const auto& read : round.at("reads")) {
      ++read_count;
      EXPECT_LT(read.at("start_ms"), read.at("opened_ms"));
      EXPECT_LT(read.at("opened_ms"), read.at("end_ms"));
      EXPECT_GT(read.at("call_p99_ms"), 0);
    }
  }
  EXPECT_EQ(read_count, 4);
}

TEST_F(HandoffTest, TemporaryMountsFetchFromTheirPeers) {
  const auto arguments = build_arguments(
      "handoff", {"--json", "--size=20MB", "--rounds=2", "--readers=6", "--peers=on"});
  // Readers that cannot reach the tracker in time use the data servers alone.
  EXPECT_TRUE(wait_until([&] {
    const ProgramResult result = run_program(arguments);
    EXPECT_OK(result.check_success());
    return !result.check_success() || nlohmann::json::parse(result.output).at("server_share") < 1;
  }));
}

TEST_F(HandoffTest, ReadersMountAnImage) {
  if (geteuid() != 0) GTEST_SKIP() << "loop mounts need root";
  const ProgramResult result =
      run_program(build_arguments("handoff", {"--size=32MB", "--rounds=1", "--read=mount"}));
  EXPECT_OK(result.check_success());
  EXPECT_TRUE(fs::is_empty(bench_directory));
}

TEST_F(HandoffTest, AddsTemporaryMounts) { expect_success(run_handoff({"--readers=4"}), 4); }

TEST_F(HandoffTest, CoordinatesReadersThatTheUserStarted) {
  auto first_reader = start_reader(cluster.get_mount_path(1));
  auto second_reader = start_reader(cluster.get_mount_path(2));
  expect_success(run_handoff({"--readers=2", "--listen", writer_address, "--mount",
                              cluster.get_mount_path(0)}),
                 2);
  EXPECT_OK(first_reader.get().check_success());
  EXPECT_OK(second_reader.get().check_success());
}

TEST_F(HandoffTest, AllowedFailuresKeepTheExitStatus) {
  auto reader = start_reader(cluster.get_temporary_directory());
  EXPECT_OK(run_handoff({"--readers=1", "--listen", writer_address, "--allow-failures=2"})
                .check_success());
  EXPECT_EQ(reader.get().exit_status, kFailureStatus);
}

TEST_F(HandoffTest, FailedReadIsInfiniteAndFailsTheRun) {
  auto reader = start_reader(cluster.get_temporary_directory());
  const ProgramResult result = run_handoff({"--readers=1", "--listen", writer_address});
  EXPECT_TRUE(has_failed_with(result, kFailureStatus, "failed reads: 2"));
  EXPECT_TRUE(nlohmann::json::parse(result.output).at("p99_ms").is_null());
  EXPECT_TRUE(has_failed_with(reader.get(), kFailureStatus, "No such file or directory"));
}

// The test plays the reader.
class HandoffProtocolTest : public HandoffTest {
 public:
  // Returns once the reader has received the first read.
  void start_writer(const std::string& timeout) {
    writer = std::async(std::launch::async, [=, this] {
      return run_handoff(
          {"--readers=1", "--listen", writer_address, "--timeout", timeout, "--start-spread=7ms"});
    });
    caller = RpcCaller::create({cluster.get_cluster_file()}, Role::kWorker, Role::kWorker).value();
    request.set_format(std::string(kHandoffProtocol.format));
    request.mutable_worker()->set_name("test");
    request.mutable_worker()->set_client_count(1);
    ASSERT_TRUE(wait_until([&] { return poll_writer().value_or(Response()).has_step(); }));
    proto::HandoffRead read;
    EXPECT_TRUE(read.ParseFromString(poll_writer().value().step()));
    EXPECT_EQ(read.start_spread_ms(), 7U);
    request.set_step_number(1);
  }

  using Response = proto::PollCoordinatorResponse;
  Result<Response> poll_writer() const {
    return caller->call<Response>(parse_address(writer_address).value(), request);
  }

  std::future<ProgramResult> writer;
  std::unique_ptr<RpcCaller> caller;
  proto::PollCoordinatorRequest request;
};

TEST_F(HandoffProtocolTest, WrongByteFailsTheRun) {
  start_writer("5m");
  proto::HandoffOutcome outcome;
  outcome.set_kind(proto::HandoffOutcome::KIND_WRONG);
  outcome.set_message("wrong\xff");
  request.set_result(outcome.SerializeAsString());
  ASSERT_TRUE(wait_until([&] { return poll_writer().value().has_step(); }));
  request.set_step_number(2);
  outcome.set_kind(proto::HandoffOutcome::KIND_VERIFIED);
  request.set_result(outcome.SerializeAsString());
  ASSERT_OK(poll_writer());
  const ProgramResult result = writer.get();
  EXPECT_TRUE(
      has_failed_with(result, kFailureStatus, "WRONG DATA: 1. The first: test: wrong\\xff"));
  EXPECT_EQ(nlohmann::json::parse(result.output).at("wrong_count"), 1);
}

TEST_F(HandoffProtocolTest, SilentReaderFailsItsRemainingReads) {
  start_writer("5m");
  request.mutable_worker()->set_id(1);
  EXPECT_ERROR(poll_writer(), ErrorCode::kBusy);
  request.set_format("handoff/0");
  EXPECT_ERROR(poll_writer(), ErrorCode::kNotSupported);
  EXPECT_TRUE(
      has_failed_with(writer.get(), kFailureStatus,
                      "failed reads: 2. The first: test: the reader stopped sending messages"));
}

TEST_F(HandoffProtocolTest, BlockedReaderTimesOut) {
  start_writer("5s");
  EXPECT_TRUE(wait_until([&] {
    const Result<Response> response = poll_writer();
    return !response || response->is_finished();
  }));
  EXPECT_TRUE(has_failed_with(writer.get(), kFailureStatus, "the reader exceeded --timeout"));
}

TEST_F(HandoffTest, ReportsMissingReadersAndInvalidOptions) {
  EXPECT_TRUE(
      has_failed_with(run_handoff({"--readers=1", "--listen", writer_address, "--timeout=1s"}),
                      kFailureStatus, "only 0 of 1 readers joined"));
  EXPECT_TRUE(has_failed_with(run_handoff({"--listen", writer_address}), kFailureStatus,
                              "--listen requires --readers"));
  EXPECT_TRUE(has_failed_with(run_handoff({"--mount", bench_directory / "absent"}), kFailureStatus,
                              "absent: No such file"));
  expect_no_leftovers();
}

TEST_F(HandoffTest, InterruptionRemovesFilesAndTemporaryMounts) {
  Process benchmark =
      Process::spawn({.arguments = build_arguments(
                          "handoff", {"--readers=3", "--size=1MB", "--rounds=100000"})})
          .value();
  EXPECT_TRUE(wait_until([&] { return !fs::is_empty(cluster.get_mount_path(0)); }));
  benchmark.send_signal(SIGINT);
  ASSERT_TRUE(benchmark.wait_for_exit(120s));
  EXPECT_EQ(benchmark.get_exit_status(), kFailureStatus);
  expect_no_leftovers();
}

}  // namespace
}  // namespace capfs
