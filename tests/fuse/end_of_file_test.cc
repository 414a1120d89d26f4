// The calls that take the end of file from the kernel's size, without a request. The parameter is
// the writer's mount; the reader uses mount 0.

#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/eventfd.h>
#include <sys/ptrace.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include "fuse/mount/ring_offset_probe.h"
#include "fuse/stress_threads.h"
#include "support/mount_fixture.h"

namespace capfs {
namespace {

class EndOfFileTest : public MountTest, public testing::WithParamInterface<size_t> {};

ReadOutcome convert_completion(int64_t result, const std::string& data) {
  if (result < 0) return tl::unexpected(static_cast<int>(-result));
  return data.substr(0, result);
}

ReadOutcome read_with_aio(const FileDescriptor& file, uint64_t offset, size_t size) {
  std::string data(size, '\0');
  iocb request{.aio_lio_opcode = IOCB_CMD_PREAD,
               .aio_fildes = static_cast<uint32_t>(file.get()),
               .aio_buf = reinterpret_cast<uintptr_t>(data.data()),
               .aio_nbytes = size,
               .aio_offset = static_cast<int64_t>(offset)};
  return convert_completion(run_aio_request(request), data);
}

// With `is_deferred`, the request follows a timer, and so runs when that interrupts a read().
// With `has_user_memory`, the ring is in anonymous memory.
// Returns nullopt if io_uring is disabled, as in most containers.
std::optional<int> run_io_uring_request(io_uring_sqe request, bool is_deferred,
                                        bool has_user_memory = false) {
  const auto map_region = [](int descriptor, off_t region) {
    const int flags = MAP_SHARED | (descriptor < 0 ? MAP_ANONYMOUS : 0);
    return std::shared_ptr<char>(static_cast<char*>(mmap(nullptr, kPageSize, PROT_READ | PROT_WRITE,
                                                         flags, descriptor, region)),
                                 [](char* address) { munmap(address, kPageSize); });
  };
  auto queues = map_region(-1, 0);
  auto requests = map_region(-1, 0);
  io_uring_params layout{};
  if (has_user_memory) {
    // Debian 12's headers lack IORING_SETUP_NO_MMAP, and `user_addr`, which is the last field.
    layout.flags = 1U << 14;
    const auto set_user_address = [](auto& offsets, const char* memory) {
      const auto address = reinterpret_cast<uint64_t>(memory);
      std::memcpy(reinterpret_cast<char*>(&offsets + 1) - sizeof(address), &address,
                  sizeof(address));
    };
    set_user_address(layout.cq_off, queues.get());
    set_user_address(layout.sq_off, requests.get());
  }
  const FileDescriptor ring(static_cast<int>(syscall(SYS_io_uring_setup, 2, &layout)));
  if (!ring.is_open()) return std::nullopt;
  if (!has_user_memory) {
    queues = map_region(ring.get(), IORING_OFF_SQ_RING);
    requests = map_region(ring.get(), IORING_OFF_SQES);
  }
  const FileDescriptor event(eventfd(0, EFD_CLOEXEC));
  int event_number = event.get();
  syscall(SYS_io_uring_register, ring.get(), IORING_REGISTER_EVENTFD, &event_number, 1);
  const timespec delay{.tv_nsec = Duration(20ms).count()};
  auto* entries = reinterpret_cast<io_uring_sqe*>(requests.get());
  entries[0].opcode = IORING_OP_TIMEOUT;
  entries[0].flags = IOSQE_IO_HARDLINK;
  entries[0].addr = reinterpret_cast<uintptr_t>(&delay);
  entries[0].len = 1;
  const uint32_t count = is_deferred ? 2 : 1;
  entries[count - 1] = request;
  const auto get_field = [&](uint32_t offset) {
    return std::atomic_ref(*reinterpret_cast<uint32_t*>(queues.get() + offset));
  };
  get_field(layout.sq_off.array + sizeof(uint32_t)) = 1;
  get_field(layout.sq_off.tail) = count;
  if (syscall(SYS_io_uring_enter, ring.get(), count, 0, 0, nullptr, 0) != count) return -EINVAL;
  for (eventfd_t value = 0; get_field(layout.cq_off.tail) < count;)
    eventfd_read(event.get(), &value);
  return reinterpret_cast<io_uring_cqe*>(queues.get() + layout.cq_off.cqes)[count - 1].res;
}

io_uring_sqe make_transfer(uint8_t opcode, const FileDescriptor& file, uint64_t offset,
                           std::string& data) {
  io_uring_sqe request{};
  request.opcode = opcode;
  request.fd = file.get();
  request.off = offset;
  request.addr = reinterpret_cast<uintptr_t>(data.data());
  request.len = data.size();
  return request;
}

ReadOutcome read_with_io_uring(bool is_deferred, const FileDescriptor& file, uint64_t offset,
                               size_t size) {
  std::string data(size, '\0');
  const auto result =
      run_io_uring_request(make_transfer(IORING_OP_READ, file, offset, data), is_deferred);
  return result ? convert_completion(*result, data) : read_with_aio(file, offset, size);
}

ReadOutcome splice_at(const FileDescriptor& file, uint64_t offset, size_t size) {
  std::array<int, 2> numbers{};
  EXPECT_EQ(get_errno(pipe2(numbers.data(), O_CLOEXEC)), 0);
  const FileDescriptor read_end(numbers[0]);
  const FileDescriptor write_end(numbers[1]);
  lseek(file.get(), static_cast<off_t>(offset), SEEK_SET);
  const ssize_t count = splice(file.get(), nullptr, write_end.get(), nullptr, size, 0);
  if (count < 0) return tl::unexpected(errno);
  std::string data(count, '\0');
  EXPECT_EQ(read(read_end.get(), data.data(), count), count);
  return data;
}

// `destination` must be on a FUSE mount.
ReadOutcome copy_range_at(const FileDescriptor& destination, const FileDescriptor& file,
                          uint64_t offset, size_t size) {
  auto source_offset = static_cast<off_t>(offset);
  off_t destination_offset = 0;
  const ssize_t count =
      copy_file_range(file.get(), &source_offset, destination.get(), &destination_offset, size, 0);
  if (count < 0) return tl::unexpected(errno);
  return read_at(destination, 0, count);
}

using ReadFunction = std::function<ReadOutcome(const FileDescriptor&, uint64_t, size_t)>;

std::map<std::string, ReadFunction> list_read_functions(const FileDescriptor& copy_destination) {
  return {{"AIO", read_with_aio},
          {"copy_file_range", std::bind_front(copy_range_at, std::cref(copy_destination))},
          {"io_uring", std::bind_front(read_with_io_uring, false)},
          {"io_uring, deferred", std::bind_front(read_with_io_uring, true)},
          {"pread", read_at},
          {"sendfile", send_file_at},
          {"splice", splice_at}};
}

TEST_P(EndOfFileTest, EveryReadFromTheOldEndOfFileSeesAnAppend) {
  const FileDescriptor copy = open_file(get_path(0, "copy"), O_RDWR | O_CREAT);
  // The second size makes a read-only descriptor use the page cache.
  for (const size_t initial_size : {size_t{4}, size_t{kMiB + 4}}) {
    for (const int flags : {O_RDONLY, O_RDONLY | O_DIRECT, O_RDWR}) {
      const std::string name = fmt::format("size-{}-flags-{}", initial_size, flags);
      write_file(get_path(GetParam(), name), std::string(initial_size, 'x'));
      const FileDescriptor reader = open_file(get_path(0, name), flags);
      const FileDescriptor writer = open_file(get_path(GetParam(), name), O_WRONLY);
      uint64_t size = initial_size;
      for (const auto& [call_name, read_file_at] : list_read_functions(copy)) {
        EXPECT_EQ(read_file_at(reader, size - 1, 100), "x") << call_name << " of " << name;
        write_at(writer, size, "1234567x");
        EXPECT_EQ(read_file_at(reader, size + 4, 100), "567x") << call_name << " of " << name;
        size += 8;
      }
    }
  }
}

TEST_P(EndOfFileTest, PreemptedCopiesSeeEveryReturnedAppend) {
  write_file(get_path(0), "x");
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const FileDescriptor writer = open_file(get_path(GetParam()), O_WRONLY);
  const FileDescriptor copy = open_file(get_path(0, "copy"), O_RDWR | O_CREAT);
  std::atomic<uint64_t> size = 1;
  const auto copy_last_byte = [&] { ASSERT_EQ(copy_range_at(copy, reader, size - 1, 1), "x"); };
  StressThreads threads;
  threads.add_thread(copy_last_byte);
  threads.add_starved_thread(copy_last_byte);
  threads.run_steps([&] {
    write_at(writer, size, "x");
    ++size;
    copy_last_byte();
  });
}

TEST_F(MountTest, SendfileSeesAppendDuringWhichTheDaemonHadNoFreeDescriptor) {
  write_file(get_path(1), "old");
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  ASSERT_EQ(read_at(reader, 0, 3), "old");
  // The gate opens after a delay.
  std::this_thread::sleep_for(500ms);
  const pid_t daemon_id = cluster.get_process_id("client-0").value();
  rlimit old_limit{};
  ASSERT_EQ(prlimit(daemon_id, RLIMIT_NOFILE, nullptr, &old_limit), 0);
  const rlimit low_limit{3, old_limit.rlim_max};
  ASSERT_EQ(prlimit(daemon_id, RLIMIT_NOFILE, &low_limit, nullptr), 0);
  {
    const std::jthread appender([&] { write_at(open_file(get_path(1), O_WRONLY), 3, "new"); });
    std::this_thread::sleep_for(500ms);
    ASSERT_EQ(prlimit(daemon_id, RLIMIT_NOFILE, &old_limit, nullptr), 0);
  }
  EXPECT_EQ(send_file_at(reader, 3, 100), "new");
}

TEST_F(MountTest, DeferredAppendOfIoUringOverwritesNothing) {
  const FileDescriptor file = open_file(get_path(0), O_WRONLY | O_CREAT | O_DIRECT);
  write_at(open_file(get_path(1), O_WRONLY), 0, "saved");
  std::string data = "!";
  io_uring_sqe request = make_transfer(IORING_OP_WRITE, file, 0, data);
  request.rw_flags = RWF_APPEND;
  const std::optional<int> result = run_io_uring_request(request, /*is_deferred=*/true);
  if (!result) GTEST_SKIP() << "io_uring is disabled";
  EXPECT_EQ(result, -EBUSY);
  EXPECT_EQ(run_io_uring_request(request, /*is_deferred=*/true), 1);
  EXPECT_EQ(read_file(get_path(1)), "saved!");
}

TEST_F(MountTest, IoUringAtTheCurrentPositionIsExactOrHasNoEffect) {
  const Result<fuse::RingOffsetSupport> support = fuse::probe_ring_offsets();
  if (!support) GTEST_SKIP() << support.error().message;
  const bool is_supported = support->is_correct_without_o_direct;
  const auto check_transfers = [&](uint8_t opcode, int size, bool is_deferred,
                                   bool has_user_memory) {
    SCOPED_TRACE(fmt::format("opcode={} size={} is_deferred={} has_user_memory={}", opcode, size,
                             is_deferred, has_user_memory));
    std::string expected_content = std::string(size, '0') + std::string(size, '1');
    write_file(get_path(0), expected_content);
    const FileDescriptor file = open_file(get_path(0), O_RDWR);
    off_t expected_position = 0;
    char value = 'a';
    for (const int64_t offset : {-1, -1, 0, 0, size, size}) {
      std::string data(size, value++);
      std::string expected_data = data;
      const bool is_refused = offset == -1 && !is_supported;
      if (!is_refused) {
        const off_t start =
            offset == -1 ? std::exchange(expected_position, expected_position + size) : offset;
        if (opcode == IORING_OP_READ) expected_data = expected_content.substr(start, size);
        expected_content.replace(start, size, expected_data);
      }
      ASSERT_EQ(run_io_uring_request(make_transfer(opcode, file, offset, data), is_deferred,
                                     has_user_memory),
                is_refused ? -EOPNOTSUPP : size);
      EXPECT_EQ(lseek(file.get(), 0, SEEK_CUR), expected_position);
      EXPECT_TRUE(data == expected_data);
      EXPECT_TRUE(read_file(get_path(1)) == expected_content);
    }
  };
  for (const bool is_deferred : {false, true}) {
    for (const uint8_t opcode : {IORING_OP_READ, IORING_OP_WRITE}) {
      check_transfers(opcode, 2, is_deferred, /*has_user_memory=*/false);
      // The kernel splits the larger transfer into several requests.
      for (const int size : {2, 3 << 20})
        check_transfers(opcode, size, is_deferred, /*has_user_memory=*/true);
    }
  }
  EXPECT_TRUE(is_supported || wait_until([&] {
                return cluster.read_log("client-0").find("refused call=io_uring") !=
                       std::string::npos;
              }));
}

// The daemon cannot restart the call of a thread that has another tracer.
TEST_F(MountTest, TracedCopyAtOldEndOfFileFailsOnce) {
  write_file(get_path(1), "old");
  const FileDescriptor reader = open_file(get_path(0), O_RDONLY);
  const FileDescriptor copy = open_file(get_path(0, "copy"), O_RDWR | O_CREAT);
  write_at(open_file(get_path(1), O_WRONLY), 3, "new");
  lseek(reader.get(), 3, SEEK_SET);
  const pid_t child_id = fork();
  if (child_id == 0) {
    ptrace(PTRACE_TRACEME, 0, nullptr, nullptr);
    const auto copy_rest = [&] {
      return copy_file_range(reader.get(), nullptr, copy.get(), nullptr, 100, 0);
    };
    _exit(get_errno(copy_rest()) == ETXTBSY && copy_rest() == 3 ? 0 : 1);
  }
  int status = -1;
  waitpid(child_id, &status, 0);
  EXPECT_EQ(status, 0);
  EXPECT_EQ(read_at(copy, 0, 100), "new");
}

TEST_F(MountTest, EveryReadPastLostEndOfFileFails) {
  const FileDescriptor copy = open_file(get_path(0, "copy"), O_RDWR | O_CREAT);
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY | O_CREAT);
  write_at(writer, 0, std::string(kMiB, 'x'));
  ASSERT_EQ(get_errno(fsync(writer.get())), 0);
  const FileDescriptor cached_reader = open_file(get_path(0), O_RDONLY);
  write_at(writer, kMiB, std::string(64 * kKiB, 'y'));
  ASSERT_OK(cluster.restart_process("client-1"));
  constexpr uint64_t kLostOffset = kMiB + (8 * kKiB);
  EXPECT_EQ(read_at(cached_reader, kLostOffset, 1), tl::unexpected(EIO));
  const FileDescriptor direct_reader = open_file(get_path(0), O_RDONLY);
  for (const FileDescriptor* reader : {&cached_reader, &direct_reader}) {
    for (const auto& [call_name, read_file_at] : list_read_functions(copy)) {
      EXPECT_EQ(get_status(*reader).st_size, kMiB + 1);
      EXPECT_EQ(read_file_at(*reader, kMiB + 1, 1), tl::unexpected(EIO)) << call_name;
      EXPECT_EQ(read_file_at(*reader, kLostOffset, 1), tl::unexpected(EIO)) << call_name;
      EXPECT_EQ(lseek(direct_reader.get(), 0, SEEK_END), kMiB + 1) << call_name;
      // The offset of an asynchronous read is unknown, and a cached one sends no READ.
      if (reader == &cached_reader && (call_name == "AIO" || call_name.starts_with("io_uring")))
        continue;
      EXPECT_EQ(read_file_at(*reader, 0, 1), "x") << call_name;
    }
    for (const int whence : {SEEK_DATA, SEEK_HOLE}) {
      EXPECT_EQ(get_errno(lseek(reader->get(), kLostOffset, whence)), EIO);
    }
  }
  ASSERT_OK(run_capfs({"recover", get_path(0)}).check_success());
  for (const auto& [call_name, read_file_at] : list_read_functions(copy)) {
    EXPECT_EQ(read_file_at(direct_reader, kMiB - 1, 1), "x") << call_name;
    EXPECT_EQ(read_file_at(cached_reader, kLostOffset, 1), "") << call_name;
  }
}

TEST_P(EndOfFileTest, FstatSeesReturnedWritesDuringFtruncate) {
  const FileDescriptor file = open_file(get_path(0), O_RDWR | O_CREAT);
  const FileDescriptor writer = open_file(get_path(GetParam()), O_WRONLY);
  // Each truncation is longer than the writes that can precede it.
  std::atomic<off_t> truncated_size = 0;
  std::atomic<off_t> written_size = 0;
  StressThreads threads;
  threads.add_thread([&] {
    const off_t size = truncated_size + 50;
    write_at(writer, size - 1, "x");
    written_size = size;
  });
  for (const FileDescriptor* observer : {&file, &writer}) {
    threads.add_thread([&, observer] {
      const off_t min_size = std::max<off_t>(truncated_size, written_size);
      ASSERT_GE(get_status(*observer).st_size, min_size);
    });
  }
  threads.run_steps([&] {
    ASSERT_EQ(get_errno(ftruncate(file.get(), truncated_size + 100)), 0);
    truncated_size += 100;
  });
}

INSTANTIATE_TEST_SUITE_P(Writer, EndOfFileTest, testing::Values(0, 1),
                         [](const auto& test) { return test.param == 0 ? "Local" : "Remote"; });

}  // namespace
}  // namespace capfs
