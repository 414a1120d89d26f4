// The cases in which the kernel answers without a request; see docs/kernel-interface.md. Each test
// checks the boundary of its case, and accepts the correct answer too.

#include <gmock/gmock.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>

#include "fuse/stress_threads.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

using KernelLimitTest = MountTest;
using testing::AnyOf;

ReadOutcome read_asynchronously(const FileDescriptor& file, int64_t offset, size_t size) {
  std::string data(size, '\0');
  iocb request{.aio_lio_opcode = IOCB_CMD_PREAD,
               .aio_fildes = static_cast<uint32_t>(file.get()),
               .aio_buf = reinterpret_cast<uintptr_t>(data.data()),
               .aio_nbytes = size,
               .aio_offset = offset};
  iocb* request_pointer = &request;
  aio_context_t context = 0;
  io_event completion{};
  EXPECT_EQ(syscall(SYS_io_setup, 1, &context), 0);
  EXPECT_EQ(syscall(SYS_io_submit, context, 1, &request_pointer), 1);
  EXPECT_EQ(syscall(SYS_io_getevents, context, 1, 1, &completion, nullptr), 1);
  syscall(SYS_io_destroy, context);
  if (completion.res < 0) return tl::unexpected(static_cast<int>(-completion.res));
  return data.substr(0, completion.res);
}

TEST_F(KernelLimitTest, OnlySendfileFromTheOldEndOfFileMissesAnAppend) {
  write_file(get_path(1), "1234");
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  EXPECT_EQ(send_file_at(reader, 0, 100), "1234");
  write_at(open_file(get_path(1), O_WRONLY), 4, "5678");
  const ReadOutcome tail = send_file_at(reader, 4, 100);
  RecordProperty("outcome", testing::PrintToString(tail));
  EXPECT_THAT(tail, AnyOf("", tl::unexpected(ESTALE)));
  EXPECT_EQ(send_file_at(reader, 3, 100), tl::unexpected(ESTALE));
  EXPECT_EQ(send_file_at(open_file(get_path(0), O_RDONLY), 4, 100), "5678");
}

TEST_F(KernelLimitTest, OnlyAsynchronousReadFromTheOldEndOfFileMissesAnAppend) {
  write_file(get_path(1), "1234");
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY | O_DIRECT);
  write_at(open_file(get_path(1), O_WRONLY), 4, "5678");
  const ReadOutcome tail = read_asynchronously(reader, 4, 100);
  RecordProperty("outcome", testing::PrintToString(tail));
  EXPECT_THAT(tail, AnyOf("", "5678"));
  EXPECT_EQ(read_asynchronously(reader, 3, 100), "45678");
  EXPECT_EQ(get_status(reader).st_size, 8);
  EXPECT_EQ(read_asynchronously(reader, 4, 100), "5678");
}

TEST_F(KernelLimitTest, SendfileHasZerosOnlyForConcurrentAppendsThroughItsOwnDescriptor) {
  const FileDescriptor file = open_file(get_path(0), O_RDWR | O_CREAT);
  write_at(file, 0, "x");
  std::atomic<uint64_t> written_size = 1;
  std::atomic<int> zero_count = 0;
  StressThreads threads;
  for (int index = 0; index < 4; ++index) {
    threads.add_starved_thread([&] {
      const uint64_t offset = written_size - 1;
      const ReadOutcome data = send_file_at(file, offset, kPageSize);
      ASSERT_TRUE(data && data->starts_with('x')) << testing::PrintToString(data);
      if (data->find('\0') != std::string::npos) ++zero_count;
    });
  }
  threads.run_steps([&] {
    write_at(file, written_size, "xxx");
    written_size += 3;
    std::this_thread::sleep_for(1us * generate_random(500));
  });
  RecordProperty("zero_count", zero_count);
}

TEST_F(KernelLimitTest, FstatLagsOnlyUntilFtruncateReturns) {
  const FileDescriptor writer = open_file(get_path(0), O_RDWR | O_CREAT);
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const FileDescriptor remote_reader = open_file(get_path(1), O_RDONLY);
  std::atomic<off_t> returned_size = 0;
  StressThreads threads;
  for (const FileDescriptor* file : {&writer, &reader, &remote_reader}) {
    threads.add_thread([&returned_size, file] {
      const off_t min_size = returned_size;
      ASSERT_GE(get_status(*file).st_size, min_size);
    });
  }
  threads.run_steps([&] {
    ASSERT_EQ(get_errno(ftruncate(writer.get(), returned_size + 100)), 0);
    returned_size += 100;
  });
}

}  // namespace
}  // namespace capfs
