#include "acceptance/acceptance_fixture.h"

namespace capfs {
namespace {

constexpr size_t kReaderMountCount = 4;
constexpr size_t kReadersPerMount = 8;

class StormTest : public AcceptanceTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    return {fmt::format("--mounts={}", kReaderMountCount + 1), "--lease=4s",
            "--dirty-memory-size=40MiB"};
  }

  // Leaves the writer with dirty data that it cannot upload, and the readers waiting for it.
  void start_storm() {
    writer = open_file(get_path(0), O_WRONLY | O_CREAT);
    control_data_servers(&DevCluster::pause_process);
    write_at(writer, 0, content);
    for (size_t index = 0; index < kReaderMountCount * kReadersPerMount; ++index) {
      reads.push_back(start_thread([this, index] {
        const ReadOutcome outcome = read_file(get_path(1 + (index % kReaderMountCount)));
        return outcome.map([this](const std::string& data) { return data == content; });
      }));
    }
    EXPECT_TRUE(wait_until([this] { return get_write_revoke_count() > 0; }));
  }

  double get_write_revoke_count() const {
    return cluster.get_client_metric(0, "capfs_client_write_revokes_total");
  }

  const std::string content = generate_content(64 * kMiB);
  FileDescriptor writer;
  // Whether each reader got the right content, or its errno.
  std::vector<std::future<tl::expected<bool, int>>> reads;
};

TEST_F(StormTest, ReadersWaitForFlushOfSeveralLeasesAndCostOneRevoke) {
  start_storm();
  EXPECT_TRUE(is_blocked(reads.front(), 10s));
  for (const auto& read : reads) EXPECT_TRUE(is_blocked(read, 0s));
  control_data_servers(&DevCluster::resume_process);

  for (auto& read : reads) EXPECT_TRUE(read.get() == true);
  EXPECT_EQ(get_write_revoke_count(), 1);
  EXPECT_GT(cluster.get_client_metric(0, "capfs_client_spilled_bytes_total"), 0);
  EXPECT_EQ(cluster.get_client_metric(0, "capfs_client_lost_sessions_total"), 0);
  EXPECT_EQ(get_errno(fsync(writer.get())), 0);
}

TEST_F(StormTest, ReadersFailIfWriterIsKilledDuringFlush) {
  start_storm();
  EXPECT_OK(cluster.kill_process("client-0"));
  control_data_servers(&DevCluster::resume_process);
  for (auto& read : reads) EXPECT_TRUE(read.get() == tl::unexpected(EIO));

  // These stop at the reported size, and must not copy an empty file.
  EXPECT_EQ(send_file_at(open_file(get_path(1), O_RDONLY), 0, kPageSize), tl::unexpected(EIO));
  const std::string archive = cluster.get_temporary_directory() / "archive.tar";
  EXPECT_GT(run_program({"tar", "--sparse", "-cf", archive, get_path(1)}).exit_status, 0);
}

TEST_F(StormTest, WriterPausedDuringFlushCannotCommitLater) {
  start_storm();
  EXPECT_OK(cluster.pause_process("client-0"));
  control_data_servers(&DevCluster::resume_process);
  for (auto& read : reads) EXPECT_TRUE(read.get() == tl::unexpected(EIO));

  EXPECT_OK(cluster.resume_process("client-0"));
  EXPECT_EQ(get_errno(fsync(writer.get())), EIO);
  EXPECT_EQ(read_file(get_path(0)), tl::unexpected(EIO));
  EXPECT_OK(run_capfs({"recover", get_path(1)}).check_success());
  EXPECT_EQ(read_file(get_path(0)), "");
  EXPECT_EQ(read_file(get_path(1)), "");
}

}  // namespace
}  // namespace capfs
