#include "bench/handoff_file.h"

#include <cmath>
#include <numeric>

#include "bench/content_pattern.h"
#include "bench/handoff_report.h"
#include "bench/source_file.h"
#include "cli/cli_test_helpers.h"

namespace capfs {
namespace {

using Outcome = proto::HandoffOutcome;
using testing::HasSubstr;

TEST(ContentPatternTest, FindsEachWrongByteAtUnalignedOffset) {
  const ContentPattern pattern(1);
  std::string bytes(9000, '\0');
  pattern.fill_bytes(4001, bytes);
  EXPECT_EQ(pattern.find_mismatch(4001, bytes), std::nullopt);
  EXPECT_EQ(pattern.find_mismatch(4101, bytes.substr(100)), std::nullopt);
  for (size_t index = 0; index < bytes.size(); ++index) {
    bytes[index] ^= 1;
    ASSERT_EQ(pattern.find_mismatch(4001, bytes), 4001 + index);
    bytes[index] ^= 1;
  }
}

TEST(ContentPatternTest, RejectsZerosOldVersionAndMisplacedPage) {
  const ContentPattern pattern(1);
  std::string page(4096, '\0');
  EXPECT_TRUE(pattern.find_mismatch(0, page));
  pattern.fill_bytes(0, page);
  EXPECT_TRUE(ContentPattern(2).find_mismatch(0, page));
  EXPECT_TRUE(pattern.find_mismatch(4096, page));
  EXPECT_TRUE(pattern.find_mismatch(4 * kGiB, page));
}

class HandoffFileTest : public DevClusterTest {
 public:
  void SetUp() override {
    read.set_file_size((100 * 64 * kKiB) - 1);
    path = get_handoff_path(cluster.get_temporary_directory(), read);
    std::filesystem::create_directory(path.parent_path());
    file = write_handoff_file(path, read).value();
  }

  Outcome verify_file(uint64_t order_seed = 0) const {
    return verify_handoff_file(cluster.get_temporary_directory(), read, order_seed);
  }

  void damage_byte(uint64_t offset) const {
    const char byte = static_cast<char>(read_text(path).at(offset) ^ 1);
    ASSERT_EQ(::pwrite(file.get(), &byte, 1, static_cast<off_t>(offset)), 1);
  }

  proto::HandoffRead read;
  std::filesystem::path path;
  FileDescriptor file;
};

TEST_F(HandoffFileTest, WrongLastByteIsWrong) {
  EXPECT_EQ(verify_file().kind(), Outcome::KIND_VERIFIED);
  damage_byte(read.file_size() - 1);
  EXPECT_EQ(verify_file().kind(), Outcome::KIND_WRONG);
  EXPECT_THAT(verify_file().message(), HasSubstr(std::to_string(read.file_size() - 1)));
}

TEST_F(HandoffFileTest, WrongByteInCopyOfSourceFileIsWrong) {
  read.set_content_hash(summarize_content(open_source_file(path).value())->hash);
  read.set_content_seed(1);
  EXPECT_EQ(verify_file().kind(), Outcome::KIND_VERIFIED);
  damage_byte(kMiB);
  EXPECT_EQ(verify_file().kind(), Outcome::KIND_WRONG);
}

TEST_F(HandoffFileTest, WrongSizeIsWrongAndMissingFileFails) {
  for (const uint64_t size : {read.file_size() + 1, read.file_size() - 1}) {
    std::filesystem::resize_file(path, size);
    EXPECT_EQ(verify_file().kind(), Outcome::KIND_WRONG);
  }
  std::filesystem::remove(path);
  EXPECT_EQ(verify_file().kind(), Outcome::KIND_FAILED);
}

TEST_F(HandoffFileTest, PartialReadCoversSixPercentAtRandom) {
  read.set_is_partial(true);
  damage_byte(read.file_size() - 1);
  int wrong_count = 0;
  for (uint64_t order_seed = 0; order_seed < 1000; ++order_seed) {
    if (verify_file(order_seed).kind() == Outcome::KIND_WRONG) ++wrong_count;
  }
  EXPECT_NEAR(wrong_count, 60, 25);
}

TEST(HandoffReportTest, PercentileIsNearestRank) {
  std::vector<double> values(200);
  std::iota(values.rbegin(), values.rend(), 1);
  EXPECT_EQ(compute_percentile(values, 50), 100);
  EXPECT_EQ(compute_percentile(values, 99), 198);
  EXPECT_EQ(compute_percentile(values, 100), 200);
  EXPECT_EQ(compute_percentile({1, 2, 3}, 99), 3);
  EXPECT_TRUE(std::isnan(compute_percentile({}, 99)));
}

TEST(HandoffReportTest, TimesExcludeTheStartDelayAndTheTotalIncludesTheWrite) {
  ReadSample sample{.end_time = TimePoint(100ms)};
  sample.outcome.set_kind(Outcome::KIND_VERIFIED);
  sample.outcome.set_start_delay_ms(30);
  HandoffReport report({});
  report.add_times({sample}, {.start_time = TimePoint(5ms), .last_write_time = TimePoint(20ms)});
  report.add_times({sample}, {.start_time = TimePoint(50ms), .last_write_time = TimePoint(60ms)});
  const auto json = nlohmann::json::parse(report.format_json());
  EXPECT_EQ(json.at("round_p99_ms"), nlohmann::json::array({50, 10}));
  EXPECT_EQ(json.at("total_p99_ms"), 65);
}

TEST(HandoffReportTest, FailedReadIsInfiniteAndWrongReadTakesPrecedence) {
  std::vector<ReadSample> samples(3, {.reader_name = "reader", .end_time = TimePoint(15ms)});
  samples[0].outcome.set_kind(Outcome::KIND_VERIFIED);
  samples[1].outcome.set_kind(Outcome::KIND_VERIFIED);
  HandoffReport report({});
  report.add_outcomes(samples);
  report.add_times(samples, {.start_time = TimePoint(4ms),
                             .last_write_time = TimePoint(10ms),
                             .end_time = TimePoint(11ms)});
  const auto json = nlohmann::json::parse(report.format_json());
  EXPECT_EQ(json.at("median_ms"), 5);
  EXPECT_EQ(json.at("writer_max_ms"), 7);
  EXPECT_TRUE(json.at("p99_ms").is_null());
  EXPECT_THAT(report.format_text(), HasSubstr("p99 inf ms"));
  EXPECT_ERROR(report.check_outcomes(), ErrorCode::kIoError);

  samples[0].outcome.set_kind(Outcome::KIND_WRONG);
  report.add_outcomes(samples);
  EXPECT_ERROR(report.check_outcomes(), ErrorCode::kCorrupt);
}

}  // namespace
}  // namespace capfs
