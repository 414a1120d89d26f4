// Where appends write. The parameter is the other writer's mount; the appender uses mount 0.

#include <linux/aio_abi.h>
#include <sys/uio.h>

#include <future>
#include <map>
#include <thread>

#include "support/mount_fixture.h"

namespace capfs {
namespace {

constexpr int kNoAppendFlag = 0x20;  // RWF_NOAPPEND, which Debian 12's headers lack.

class AppendTest : public MountTest, public testing::WithParamInterface<size_t> {
 public:
  void append_elsewhere(std::string_view data) const {
    const FileDescriptor file = open_file(get_path(GetParam()), O_WRONLY | O_APPEND);
    ASSERT_EQ(write(file.get(), data.data(), data.size()), std::ssize(data));
  }
};

ssize_t write_with_flags(const FileDescriptor& file, std::string data, off_t offset, int flags) {
  const iovec vector{data.data(), data.size()};
  return pwritev2(file.get(), &vector, 1, offset, flags);
}

TEST_P(AppendTest, FlagsOfTheCallSelectThePosition) {
  const FileDescriptor file = open_file(get_path(0), O_WRONLY | O_CREAT);
  append_elsewhere("..");
  EXPECT_EQ(write_with_flags(file, "a", 0, RWF_APPEND), 1);
  append_elsewhere("..");
  EXPECT_EQ(write_with_flags(file, "b", 3, 0), 1);
  const FileDescriptor appender = open_file(get_path(0), O_WRONLY | O_APPEND);
  append_elsewhere("..");
  EXPECT_EQ(write_with_flags(appender, "c", 5, kNoAppendFlag), 1);
  EXPECT_EQ(write_with_flags(appender, "d", 0, kNoAppendFlag), 1);
  EXPECT_EQ(read_file(get_path(1)), "d.ab.c.");
}

TEST_P(AppendTest, AsynchronousAppendNeitherOverwritesNorTruncates) {
  const FileDescriptor file = open_file(get_path(0), O_WRONLY | O_CREAT);
  append_elsewhere("saved");
  iocb request{.aio_rw_flags = RWF_APPEND,
               .aio_lio_opcode = IOCB_CMD_PWRITE,
               .aio_fildes = static_cast<uint32_t>(file.get()),
               .aio_buf = reinterpret_cast<uintptr_t>("!"),
               .aio_nbytes = 1};
  if (GetParam() != 0) {
    EXPECT_EQ(run_aio_request(request), -EBUSY);
    EXPECT_EQ(read_file(get_path(1)), "saved");
  }
  EXPECT_EQ(run_aio_request(request), 1);
  EXPECT_EQ(read_file(get_path(1)), "saved!");
}

TEST_P(AppendTest, PositionIsTheEndOfTheAppendedBytes) {
  const FileDescriptor file = open_file(get_path(0), O_WRONLY | O_CREAT | O_APPEND);
  append_elsewhere("1234");
  ASSERT_EQ(write(file.get(), "56", 2), 2);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 6);
  std::filesystem::resize_file(get_path(GetParam()), 1);
  ASSERT_EQ(write(file.get(), "2", 1), 1);
  EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), 2);
}

TEST_P(AppendTest, PositionFollowsEachRecordAmongConcurrentAppenders) {
  const auto append_records = [&](size_t client_index, char value) {
    const FileDescriptor file = open_file(get_path(client_index), O_WRONLY | O_CREAT | O_APPEND);
    std::map<off_t, std::string> records_by_end;
    for (int index = 0; index < 150; ++index) {
      const size_t size = index % 50 == 49 ? 2 * kMiB : 1;
      const std::string record = std::string(size, value) + std::to_string(index) + value;
      EXPECT_EQ(index % 2 == 0 ? write_with_flags(file, record, -1, 0)
                               : write(file.get(), record.data(), record.size()),
                std::ssize(record));
      records_by_end[lseek(file.get(), 0, SEEK_CUR)] = record;
    }
    return records_by_end;
  };
  auto other_records = std::async(std::launch::async, append_records, GetParam(), 'b');
  auto records = append_records(0, 'a');
  records.merge(other_records.get());
  const std::string content = read_file(get_path(1)).value();
  size_t offset = 0;
  for (const auto& [end_offset, record] : records) {
    ASSERT_EQ(content.compare(offset, record.size(), record), 0) << "offset=" << offset;
    offset += record.size();
    ASSERT_EQ(static_cast<size_t>(end_offset), offset);
  }
  EXPECT_EQ(offset, content.size());
}

TEST_P(AppendTest, AppendsOfSeveralRequestsStayContiguous) {
  constexpr size_t kRecordCount = 8;
  for (const auto& [vector_size, vector_count] : {std::pair(3 * kMiB, 1), std::pair(7UL, 700)}) {
    const size_t record_size = vector_size * vector_count;
    write_file(get_path(0), "");
    // By the record's byte value. A revoke that cannot wait makes a write short.
    std::array<ssize_t, 2 * kRecordCount> written_sizes{};
    const auto append_records = [&](size_t client_index, size_t first_value) {
      const FileDescriptor file = open_file(get_path(client_index), O_WRONLY | O_APPEND);
      for (size_t value = first_value; value < first_value + kRecordCount; ++value) {
        std::string data(vector_size, static_cast<char>(value));
        const std::vector<iovec> vectors(vector_count, {data.data(), data.size()});
        written_sizes.at(value) = writev(file.get(), vectors.data(), vector_count);
      }
    };
    {
      const std::jthread other_appender(append_records, GetParam(), kRecordCount);
      append_records(0, 0);
    }
    const std::string content = read_file(get_path(1)).value();
    for (size_t value = 0; value < written_sizes.size(); ++value) {
      const auto byte = static_cast<char>(value);
      EXPECT_EQ(std::ranges::count(content, byte), written_sizes.at(value));
      EXPECT_EQ(content.rfind(byte) + 1, content.find(byte) + written_sizes.at(value));
    }
    EXPECT_EQ(std::ranges::max(written_sizes), static_cast<ssize_t>(record_size));
  }
}

INSTANTIATE_TEST_SUITE_P(Writer, AppendTest, testing::Values(0, 1),
                         [](const auto& test) { return test.param == 0 ? "Local" : "Remote"; });

}  // namespace
}  // namespace capfs
