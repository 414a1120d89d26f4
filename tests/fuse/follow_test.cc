// `capfs warm --follow` on mount 0, while mount 1 writes.

#include <gmock/gmock.h>

#include "acceptance/acceptance_fixture.h"
#include "support/background_program.h"

namespace capfs {
namespace {

constexpr uint64_t kChunkCount = 4;
constexpr uint64_t kFileSize = kChunkCount * kMiB;

class FollowTest : public AcceptanceTest {
 protected:
  void start_following(const std::string& name) {
    const std::filesystem::path log_file = cluster.get_temporary_directory() / (name + ".log");
    follower.emplace(std::vector<std::string>{std::string(get_capfs_path()), "warm", "--follow",
                                              get_path(0, name)},
                     log_file);
    ASSERT_TRUE(
        wait_until([&] { return read_file(log_file).value_or("").starts_with("Following"); }));
  }
  double get_downloaded_bytes() const {
    return get_fetched_bytes(0, "server") + get_fetched_bytes(0, "peer");
  }
  double get_dropped_count() const {
    return cluster.get_client_metric(0, "capfs_client_dropped_followed_chunks_total");
  }
  // Returns the content once the subscriber has fetched it.
  std::string write_followed_bytes(const FileDescriptor& file, uint64_t offset) const {
    const double expected_bytes = get_downloaded_bytes() + kFileSize;
    const std::string content = generate_content(kFileSize);
    write_at(file, offset, content);
    EXPECT_TRUE(wait_until([&] { return get_downloaded_bytes() >= expected_bytes; }));
    return content;
  }

  std::optional<BackgroundProgram> follower;
};

TEST_F(FollowTest, FetchesAnOpenFileAndDropsWhatItsWriterReplaces) {
  std::filesystem::create_directories(get_path(1, "jobs/1"));
  start_following("jobs");
  std::string content;
  {
    const FileDescriptor file = open_file(get_path(1, "jobs/1/file.tmp"), O_WRONLY | O_CREAT);
    write_followed_bytes(file, 0);
    write_followed_bytes(file, kFileSize);
    content = write_followed_bytes(file, 0);
    ASSERT_EQ(get_errno(ftruncate(file.get(), kFileSize)), 0);
  }
  std::filesystem::rename(get_path(1, "jobs/1/file.tmp"), get_path(1, "jobs/1/file"));
  EXPECT_TRUE(wait_until([&] { return get_dropped_count() >= 2 * kChunkCount; }));
  EXPECT_EQ(cluster.get_client_metric(1, "capfs_client_write_revokes_total"), 0);
  EXPECT_TRUE(has_content(read_file(get_path(0, "jobs/1/file")), content));
  EXPECT_EQ(get_downloaded_bytes(), 3 * kFileSize);
}

TEST_F(FollowTest, KilledWriterLeavesNoUncommittedByte) {
  const FileDescriptor file = open_file(get_path(1, "file"), O_WRONLY | O_CREAT);
  start_following("file");
  const std::string content = write_followed_bytes(file, 0);
  ASSERT_EQ(get_errno(fsync(file.get())), 0);
  const std::string lost_content = write_followed_bytes(file, kFileSize);
  ASSERT_OK(cluster.restart_process("client-1"));
  const ReadOutcome outcome = read_file(get_path(0, "file"));
  // The write-back timer may have committed everything.
  if (outcome) {
    EXPECT_TRUE(has_content(outcome, content + lost_content));
  } else {
    EXPECT_EQ(outcome.error(), EIO);
  }
  const auto size = std::filesystem::file_size(get_path(0, "file"));
  if (size < 2 * kFileSize)
    EXPECT_TRUE(wait_until([&] { return get_dropped_count() >= kChunkCount; }));
}

TEST_F(FollowTest, EndsWithItsProcess) {
  for (const char* name : {"first", "second"}) std::filesystem::create_directory(get_path(1, name));
  start_following("first");
  start_following("second");
  write_file(get_path(1, "first/file"), generate_content(kFileSize));
  write_followed_bytes(open_file(get_path(1, "second/file"), O_WRONLY | O_CREAT), 0);
  EXPECT_EQ(cluster.get_client_metric(0, "capfs_client_followed_bytes_total"), kFileSize);
  EXPECT_THAT(run_capfs({"warm", "--follow", cluster.get_cluster_file()}).error_output,
              testing::HasSubstr("is not on a capfs mount"));
}

}  // namespace
}  // namespace capfs
