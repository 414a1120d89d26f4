// A daemon with the restrictions of a container, and callers outside of it.

#include <csignal>

#include "acceptance/acceptance_fixture.h"
#include "fuse/control.h"
#include "fuse/stress_threads.h"

namespace capfs {
namespace {

struct Restriction {
  std::string name;
  std::vector<std::string> command_prefix;
  bool can_inspect_callers = true;
};

std::ostream& operator<<(std::ostream& stream, const Restriction& restriction) {
  return stream << restriction.name;
}

Restriction make_namespace_restriction() {
  return {"OwnPidNamespace",
          {"unshare", "--pid", "--fork", "--kill-child"},
          /*can_inspect_callers=*/false};
}

class RestrictedDaemonTest : public MountTest, public testing::WithParamInterface<Restriction> {
 public:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "requires root";
    MountTest::SetUp();
    Result<Process> process =
        spawn_mount(mount_point, GetParam().command_prefix, {"--allow-stale-end-of-file"});
    ASSERT_OK(process);
    daemon.emplace(*std::move(process));
  }

  void TearDown() override {
    if (daemon) daemon->send_signal(SIGKILL);
  }

  const std::filesystem::path mount_point = cluster.get_temporary_directory() / "mount";
  const std::string path = mount_point / "file";
  std::optional<Process> daemon;
};

TEST_P(RestrictedDaemonTest, OpenFileFollowsAnotherMount) {
  write_file(get_path(1), "old");
  const FileDescriptor reader = open_file(path, O_RDONLY);
  const Mapping mapping(reader, kPageSize);
  ASSERT_EQ(mapping.load(0, 3), "old");
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY);
  write_at(writer, 0, "new");
  EXPECT_EQ(mapping.load(0, 3), "new");
  write_at(writer, 3, "er");
  if (!GetParam().can_inspect_callers) {
    // A reader could still hold the old last page.
    EXPECT_EQ(send_file_at(reader, 3, 10), tl::unexpected(EIO));
    return;
  }
  EXPECT_EQ(send_file_at(reader, 3, 10), "er");
  EXPECT_EQ(read_at(reader, 0, 10), "newer");
  EXPECT_EQ(mapping.load(0, 5), "newer");
  ASSERT_EQ(get_errno(ftruncate(writer.get(), 1)), 0);
  EXPECT_EQ(read_at(reader, 0, 10), "n");
}

TEST_P(RestrictedDaemonTest, CopyReportsNoOldEndOfFile) {
  write_file(get_path(1), "old");
  const FileDescriptor reader = open_file(path, O_RDONLY);
  const FileDescriptor copy = open_file(mount_point / "copy", O_WRONLY | O_CREAT);
  write_at(open_file(get_path(1), O_WRONLY), 3, "new");
  off_t offset = 3;
  const auto copy_rest = [&] {
    return copy_file_range(reader.get(), &offset, copy.get(), nullptr, 100, 0);
  };
  const int first_error = get_errno(copy_rest());
  if (!GetParam().can_inspect_callers) EXPECT_EQ(first_error, EBUSY);
  EXPECT_EQ(get_errno(copy_rest()), 0);
  EXPECT_EQ(read_file(get_path(1, "copy")), "new");
}

TEST_P(RestrictedDaemonTest, WritesAppendsAndRenames) {
  write_file(path, "1");
  write_at(open_file(get_path(1), O_WRONLY), 1, "2");
  write_at(open_file(path, O_WRONLY | O_APPEND), 0, "3");
  write_at(open_file(path, O_WRONLY), 3, "4");
  std::filesystem::rename(path, mount_point / "renamed");
  EXPECT_EQ(read_file(get_path(1, "renamed")), "1234");
}

INSTANTIATE_TEST_SUITE_P(
    , RestrictedDaemonTest,
    testing::Values(make_namespace_restriction(),
                    Restriction{"FewerCapabilities",
                                {"setpriv", "--bounding-set=-dac_read_search,-sys_ptrace"}}),
    testing::PrintToStringParamName());

class HiddenCallerTest : public RestrictedDaemonTest {
 public:
  double count_refusals() const {
    return read_mount_metric(mount_point, "capfs_fuse_refused_calls_total").value_or(0);
  }
};

TEST_P(HiddenCallerTest, AppendHasTheRightPositionOrFailsOnce) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor remote_file = open_file(get_path(1), O_WRONLY | O_APPEND);
  std::string expected;
  int refusal_count = 0;
  for (int index = 0; index < 40; ++index) {
    ASSERT_EQ(write(remote_file.get(), "r", 1), 1);
    if (get_errno(write(file.get(), "a", 1)) == EBUSY) {
      ++refusal_count;
      ASSERT_EQ(write(file.get(), "a", 1), 1);
    }
    expected += "ra";
    ASSERT_EQ(lseek(file.get(), 0, SEEK_CUR), std::ssize(expected));
  }
  EXPECT_EQ(read_file(get_path(1)), expected);
  EXPECT_EQ(count_refusals(), refusal_count);
}

TEST_P(HiddenCallerTest, NewDescriptorAppendsAfterRemoteAppendOrTruncation) {
  const FileDescriptor remote_file = open_file(get_path(1), O_WRONLY | O_CREAT | O_APPEND);
  for (int index = 0; index < 60; ++index) {
    if (index % 20 == 0) ASSERT_EQ(get_errno(ftruncate(remote_file.get(), 0)), 0);
    ASSERT_EQ(write(remote_file.get(), "r", 1), 1);
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_APPEND);
    ASSERT_EQ(write(file.get(), "a", 1), 1) << "index=" << index;
    ASSERT_EQ(lseek(file.get(), 0, SEEK_CUR), 2 * (index % 20 + 1));
  }
}

TEST_P(HiddenCallerTest, CopyFindsNoOldEndOfFileWhileAnotherThreadUpdatesTheSize) {
  // A cached partial page would keep the size from growing.
  const std::string page(kPageSize, 'x');
  write_file(get_path(1), page);
  const FileDescriptor reader = open_file(path, O_RDONLY);
  const FileDescriptor writer = open_file(get_path(1), O_WRONLY);
  const FileDescriptor copy = open_file(mount_point / "copy", O_WRONLY | O_CREAT);
  std::atomic<off_t> size = kPageSize;
  const auto copy_last_byte = [&] {
    off_t offset = size - 1;
    const ssize_t count = copy_file_range(reader.get(), &offset, copy.get(), nullptr, 1, 0);
    EXPECT_TRUE(count == 1 || get_errno(count) == EBUSY) << "count=" << count << " errno=" << errno;
    return count;
  };
  StressThreads threads;
  threads.add_thread(copy_last_byte);
  threads.add_starved_thread(copy_last_byte);
  const std::string daemon_id =
      read_file(fmt::format("/proc/{0}/task/{0}/children", daemon->get_id())).value();
  threads.run_steps([&] {
    threads.starve_threads(std::stoi(daemon_id), "fuse-read-call");
    threads.run_during_starvation(
        [&] {
          write_at(writer, size, page);
          size += kPageSize;
          std::jthread late_copy(copy_last_byte);
          std::this_thread::sleep_for(2ms);
          EXPECT_EQ(get_status(reader).st_size, size);
        },
        30ms);
    ASSERT_EQ(copy_last_byte(), 1);
  });
}

TEST_P(HiddenCallerTest, TruncationDuringStoresFailsInsteadOfZeroingSplicedPage) {
  const std::string content(3 * kPageSize, 'x');
  const Pipe pipe = create_pipe().value();
  int refusal_count = 0;
  ASSERT_TRUE(wait_until([&] {
    const FileDescriptor file = open_file(path, O_RDWR | O_CREAT);
    write_at(file, 0, content);
    const Mapping mapping(file, content.size(), PROT_READ | PROT_WRITE);
    loff_t offset = 0;
    std::string data(kPageSize, '?');
    EXPECT_EQ(splice(file.get(), &offset, pipe.write_end.get(), nullptr, kPageSize, 0),
              std::ssize(data));
    int error_number = 0;
    {
      StressThreads threads;
      threads.add_thread([&] { mapping.store(0, "x"); });
      threads.add_thread([&] { sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WRITE); });
      std::this_thread::sleep_for(5ms);
      error_number = get_errno(ftruncate(file.get(), 100));
    }
    if (error_number != 0) {
      ++refusal_count;
      EXPECT_EQ(error_number, EINTR);
      EXPECT_EQ(read_file(get_path(1)), content);
      EXPECT_EQ(get_errno(ftruncate(file.get(), 100)), 0);
    }
    EXPECT_EQ(read(pipe.read_end.get(), data.data(), data.size()), std::ssize(data));
    EXPECT_EQ(data.find_first_not_of('x'), std::string::npos);
    std::filesystem::remove(path);
    return refusal_count == 3 || HasFailure();
  }));
  EXPECT_GE(count_refusals(), refusal_count);
}

INSTANTIATE_TEST_SUITE_P(, HiddenCallerTest, testing::Values(make_namespace_restriction()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace capfs
