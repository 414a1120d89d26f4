// The data servers' disks: space reclamation, repair, and a full disk.

#include <gmock/gmock.h>

#include <list>

#include "acceptance/acceptance_fixture.h"
#include "base/whole_file.h"

namespace capfs {
namespace {

constexpr std::array kDataServerNames{"data-0", "data-1", "data-2"};
// The slot tables of the remaining segments, and the checksums and padding of each record.
constexpr uint64_t kMaxOverheadBytes = kMiB;

class HealingTest : public AcceptanceTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    // Without caches, each read() reaches the data servers.
    return {"--lease=3s", "--cache-size=0", "--memory-cache-size=0", "--write-back-delay=1h",
            "--garbage-retention=1s"};
  }

  std::vector<std::filesystem::path> list_files(const std::string& server_name) const {
    std::error_code error;
    return {std::filesystem::directory_iterator(
                cluster.get_state_directory(server_name) / "segments", error),
            {}};
  }

  uint64_t measure_disk_use(const std::string& server_name) const {
    uint64_t byte_count = 0;
    for (const std::filesystem::path& path : list_files(server_name)) {
      struct stat status{};
      if (stat(path.c_str(), &status) == 0) byte_count += status.st_blocks * S_BLKSIZE;
    }
    return byte_count;
  }

  // Each of the three servers holds one replica of everything.
  void expect_disk_use(uint64_t data_bytes) const {
    for (const char* name : kDataServerNames) {
      uint64_t used_bytes = 0;
      EXPECT_TRUE(wait_until([&] {
        used_bytes = measure_disk_use(name);
        return used_bytes >= data_bytes && used_bytes <= data_bytes + kMaxOverheadBytes;
      })) << name
          << " uses " << used_bytes << " bytes for data_bytes=" << data_bytes;
    }
  }

  void expect_content_on_first_server(const std::string& name, const std::string& expected) {
    EXPECT_OK(cluster.kill_process("data-1"));
    EXPECT_OK(cluster.kill_process("data-2"));
    EXPECT_TRUE(has_content(read_file(get_path(1, name)), expected));
  }

  const std::string content = generate_content(16 * kMiB);
};

TEST_F(HealingTest, DiskUseReturnsToLiveDataAfterRemovalOverwriteAndTruncation) {
  for (const char* name : {"kept", "removed", "overwritten", "truncated", "replaced"}) {
    save_file(name, content);
  }
  expect_disk_use(5 * content.size());

  const std::string new_content = generate_content(content.size());
  EXPECT_EQ(get_errno(unlink(get_path(1, "removed").c_str())), 0);
  write_at(open_file(get_path(1, "overwritten"), O_WRONLY), 0, new_content);
  EXPECT_EQ(get_errno(truncate(get_path(1, "truncated").c_str(), 4 * kMiB)), 0);
  EXPECT_EQ(get_errno(rename(get_path(1, "kept").c_str(), get_path(1, "replaced").c_str())), 0);

  expect_disk_use((2 * content.size()) + (4 * kMiB));
  EXPECT_TRUE(has_content(read_file(get_path(0, "replaced")), content));
  EXPECT_TRUE(has_content(read_file(get_path(0, "overwritten")), new_content));
  EXPECT_TRUE(has_content(read_file(get_path(0, "truncated")), content.substr(0, 4 * kMiB)));
}

TEST_F(HealingTest, RemovedFileKeepsItsChunksUntilItsLastReaderDies) {
  save_file("open", content);
  save_file("closed", content);
  const FileDescriptor file = open_file(get_path(1, "open"), O_RDONLY);
  for (const char* name : {"open", "closed"}) {
    EXPECT_EQ(get_errno(unlink(get_path(0, name).c_str())), 0);
  }
  expect_disk_use(content.size());
  EXPECT_TRUE(has_content(read_at(file, 0, content.size()), content));

  EXPECT_OK(cluster.kill_process("client-1"));
  expect_disk_use(0);
}

TEST_F(HealingTest, UncommittedChunksOfEvictedWritersAreCollected) {
  save_file("kept", content);
  const FileDescriptor killed_file = open_file(get_path(0, "killed"), O_WRONLY | O_CREAT);
  const FileDescriptor paused_file = open_file(get_path(1, "paused"), O_WRONLY | O_CREAT);
  write_at(killed_file, 0, generate_content(content.size()));
  write_at(paused_file, 0, generate_content(content.size()));
  expect_disk_use(3 * content.size());

  EXPECT_OK(cluster.kill_process("client-0"));
  EXPECT_OK(cluster.pause_process("client-1"));
  expect_disk_use(content.size());

  EXPECT_OK(cluster.resume_process("client-1"));
  EXPECT_EQ(get_errno(fsync(paused_file.get())), EIO);
  EXPECT_EQ(read_file(get_path(1, "killed")), tl::unexpected(EIO));
  EXPECT_TRUE(has_content(read_file(get_path(1, "kept")), content));
  expect_disk_use(content.size());
}

TEST_F(HealingTest, ServerWithEmptyDiskIsRefilledBeforeClusterIsHealthy) {
  save_file("file", content);
  ASSERT_OK(cluster.kill_process("data-0"));
  std::filesystem::remove_all(cluster.get_state_directory("data-0"));
  ASSERT_OK(cluster.start_process("data-0"));
  EXPECT_TRUE(has_content(read_file(get_path(1)), content));

  ASSERT_OK(cluster.wait_until_healthy());
  expect_content_on_first_server("file", content);
}

TEST_F(HealingTest, ServerWithOldDiskGainsNewChunksAndDropsRemovedOnes) {
  const std::filesystem::path state_directory = cluster.get_state_directory("data-0");
  const std::filesystem::path old_copy = cluster.get_temporary_directory() / "old-disk";
  save_file("file", generate_content(2 * content.size()));
  ASSERT_OK(cluster.pause_process("data-0"));
  std::filesystem::copy(state_directory, old_copy, std::filesystem::copy_options::recursive);
  ASSERT_OK(cluster.resume_process("data-0"));
  save_file("file", content);
  expect_disk_use(content.size());

  ASSERT_OK(cluster.kill_process("data-0"));
  std::filesystem::remove_all(state_directory);
  std::filesystem::rename(old_copy, state_directory);
  ASSERT_OK(cluster.start_process("data-0"));
  EXPECT_TRUE(has_content(read_file(get_path(1)), content));

  ASSERT_OK(cluster.wait_until_healthy());
  expect_disk_use(content.size());
  expect_content_on_first_server("file", content);
}

class ScrubTest : public HealingTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    std::vector<std::string> options = HealingTest::get_cluster_options();
    options.emplace_back("--scrub-interval=1s");
    return options;
  }

  // Returns the segment of data-0 that contains `bytes`, and their offset in it.
  std::optional<std::pair<std::filesystem::path, size_t>> find_bytes(std::string_view bytes) const {
    for (const std::filesystem::path& path : list_files("data-0")) {
      const size_t offset = read_whole_file(path, kGiB).value_or("").find(bytes);
      if (offset != std::string::npos) return std::pair(path, offset);
    }
    return std::nullopt;
  }
};

TEST_F(ScrubTest, RepairsFlippedBitsThatNoClientReads) {
  save_file("file", content);
  std::vector<std::string> damaged_ranges;
  for (const size_t file_offset : {uint64_t{0}, (5 * kMiB) + 12345, content.size() - 64}) {
    const std::string& bytes = damaged_ranges.emplace_back(content.substr(file_offset, 64));
    const auto location = find_bytes(bytes);
    if (!location) FAIL() << "data-0 lacks file_offset=" << file_offset;
    write_at(open_file(location->first, O_WRONLY), location->second,
             std::string(1, static_cast<char>(bytes.front() ^ 1)));
  }

  for (const std::string& bytes : damaged_ranges) {
    EXPECT_TRUE(wait_until([&] { return find_bytes(bytes).has_value(); }));
  }
  ASSERT_OK(cluster.wait_until_healthy());
  expect_disk_use(content.size());
  expect_content_on_first_server("file", content);
}

// The parameter is the number of servers with a small disk.
class FullDiskTest : public HealingTest, public testing::WithParamInterface<size_t> {
 public:
  static constexpr uint64_t kDiskSize = 64 * kMiB;

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "mounting a tmpfs requires root";
    std::filesystem::create_directories(cluster.get_directory() / "state");
    for (const char* name : std::span(kDataServerNames).first(GetParam())) {
      const std::filesystem::path& path =
          disks_.emplace_back(cluster.get_state_directory(name)).get_path();
      const std::string options = fmt::format("size={}", kDiskSize);
      ASSERT_EQ(get_errno(mount("tmpfs", path.c_str(), "tmpfs", 0, options.c_str())), 0);
    }
    HealingTest::SetUp();
  }

 private:
  std::list<ScopedMountPoint> disks_;
};

TEST_P(FullDiskTest, FailsWithEnospcDamagesNothingAndRecoversAfterRemoval) {
  save_file("file", content);
  {
    const FileDescriptor file = open_file(get_path(0, "large"), O_WRONLY | O_CREAT);
    int error_number = 0;
    for (uint64_t size = 0; size < 2 * kDiskSize && error_number == 0; size += kMiB) {
      error_number = get_errno(write(file.get(), content.data(), kMiB));
    }
    EXPECT_THAT(error_number, testing::AnyOf(0, ENOSPC));
    EXPECT_EQ(get_errno(fsync(file.get())), ENOSPC);
    EXPECT_TRUE(has_content(read_file(get_path(1)), content));

    ASSERT_OK(cluster.restart_process("data-0"));
    EXPECT_TRUE(has_content(read_file(get_path(1)), content));
  }
  EXPECT_EQ(get_errno(unlink(get_path(0, "large").c_str())), 0);
  expect_disk_use(content.size());

  ASSERT_OK(cluster.wait_until_healthy());
  const std::string new_content = generate_content(content.size());
  save_file("new", new_content);
  EXPECT_TRUE(has_content(read_file(get_path(1, "new")), new_content));
  expect_content_on_first_server("file", content);
}

INSTANTIATE_TEST_SUITE_P(, FullDiskTest, testing::Values(1, 3));

}  // namespace
}  // namespace capfs
