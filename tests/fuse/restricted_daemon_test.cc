// A daemon with the restrictions of a container, and callers outside of it.

#include <csignal>

#include "support/mount_fixture.h"

namespace capfs {
namespace {

struct Restriction {
  std::string name;
  std::vector<std::string> command_prefix;
  std::vector<std::string> options;
  bool can_inspect_callers = true;
};

std::ostream& operator<<(std::ostream& stream, const Restriction& restriction) {
  return stream << restriction.name;
}

class RestrictedDaemonTest : public MountTest, public testing::WithParamInterface<Restriction> {
 public:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "requires root";
    MountTest::SetUp();
    Result<Process> process =
        spawn_mount(mount_point, GetParam().command_prefix, GetParam().options);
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
  if (GetParam().options.empty()) EXPECT_EQ(first_error, EBUSY);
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
    testing::Values(Restriction{"OwnPidNamespace",
                                {"unshare", "--pid", "--fork", "--kill-child"},
                                {},
                                /*can_inspect_callers=*/false},
                    Restriction{"FewerCapabilities",
                                {"setpriv", "--bounding-set=-dac_read_search,-sys_ptrace"},
                                {"--allow-stale-end-of-file"}}),
    testing::PrintToStringParamName());

}  // namespace
}  // namespace capfs
