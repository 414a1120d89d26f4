#include <gmock/gmock.h>

#include <unordered_set>

#include "base/units.h"
#include "base/whole_file.h"
#include "check/history.h"
#include "support/result_assertions.h"
#include "support/temporary_directory.h"

namespace capfs::check {
namespace {

using testing::ElementsAre;

TEST(CheckContentTest, IdentifiesWriteOffsetAndRun) {
  constexpr uint64_t kRunId = 99;
  std::vector<uint64_t> words(8);
  generate_content(kRunId, /*write_id=*/5, /*offset=*/64, std::span(words).first(6));
  words[2] ^= uint64_t{1} << 3;
  EXPECT_THAT(decode_content(kRunId, 64, words, 61),
              ElementsAre(ContentRun{5, 16}, ContentRun{kCorruptBytes, 8}, ContentRun{5, 24},
                          ContentRun{kZeros, 8}, ContentRun{kCorruptBytes, 5}));
  EXPECT_THAT(decode_content(kRunId, 72, words, 16), ElementsAre(ContentRun{kCorruptBytes, 16}));
  EXPECT_THAT(decode_content(kRunId + 1, 64, words, 8), ElementsAre(ContentRun{kCorruptBytes, 8}));
}

std::vector<uint64_t> generate_chunk(uint32_t write_id, uint64_t offset) {
  std::vector<uint64_t> words(kMiB / kWordSize);
  generate_content(/*run_id=*/1, write_id, offset, words);
  return words;
}

TEST(CheckContentTest, EveryKindOfContentIdentifiesItsWriteOnlyAtItsOffset) {
  for (const uint32_t write_id : {1, 2, 3, 4, 524'286, 524'288, 90'000'002}) {
    const std::vector<uint64_t> words = generate_chunk(write_id, (3 * kMiB) + 64);
    EXPECT_THAT(decode_content(1, (3 * kMiB) + 64, words, kMiB),
                ElementsAre(ContentRun{write_id, kMiB}));
    for (const uint64_t offset : {(3 * kMiB) + 72, (7 * kMiB) + 64}) {
      for (const ContentRun& run : decode_content(1, offset, words, kMiB)) {
        EXPECT_NE(run.write_id, write_id);
      }
    }
  }
}

TEST(CheckContentTest, ShiftedWritesShareMostWords) {
  const std::vector<uint64_t> words = generate_chunk(2, kMiB);
  std::unordered_set<uint64_t> distinct_words(words.begin(), words.end());
  for (const uint64_t word : generate_chunk(100, kMiB)) distinct_words.insert(word);
  EXPECT_LT(distinct_words.size(), words.size() * 3 / 2);
}

class HistoryFileTest : public testing::Test {
 public:
  void append_record(const std::function<void(proto::CheckRecord&)>& set_body) {
    proto::CheckRecord record;
    record.set_delay_microseconds(1);
    set_body(record);
    writer->append_record(record);
  }

  void SetUp() override {
    append_record([](auto& record) { record.mutable_join()->set_worker_name("worker"); });
    append_record([](auto& record) { record.mutable_invocation()->set_name(1); });
    append_record([](auto& record) { record.mutable_invocation()->set_descriptor_id(1); });
    append_record([](auto& record) { record.mutable_completion()->set_operation_id(1); });
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / "history";
  std::unique_ptr<HistoryWriter> writer = HistoryWriter::create(path).value();
};

TEST_F(HistoryFileTest, ReadsFlushedRecordsOfUnfinishedFile) {
  ASSERT_OK(writer->flush());
  const Result<History> history = read_history(path);
  ASSERT_OK(history);
  ASSERT_EQ(history->operations.size(), 2);
  EXPECT_TRUE(history->get_operation(1).is_successful());
  EXPECT_FALSE(history->get_operation(2).is_complete());
  EXPECT_EQ(history->get_operation(2).descriptor, 1);
  EXPECT_FALSE(history->is_finished);
}

TEST_F(HistoryFileTest, RejectsCompletionOfUnknownOperation) {
  append_record([](auto& record) { record.mutable_completion()->set_operation_id(9); });
  ASSERT_OK(writer->close());
  EXPECT_ERROR(read_history(path), ErrorCode::kCorrupt);
}

TEST_F(HistoryFileTest, RejectsReadWithoutDescriptor) {
  append_record([](auto& record) { record.mutable_invocation()->set_kind(Invocation::READ); });
  ASSERT_OK(writer->close());
  EXPECT_ERROR(read_history(path), ErrorCode::kCorrupt);
}

TEST_F(HistoryFileTest, RejectsWrongChecksumAndOtherFile) {
  ASSERT_OK(writer->close());
  std::string content = read_whole_file(path).value();
  content[content.size() - 5] ^= 1;
  for (const std::string& damaged_content : {content, std::string("text")}) {
    ASSERT_OK(write_whole_file(path, damaged_content, 0600));
    EXPECT_ERROR(read_history(path), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace capfs::check
