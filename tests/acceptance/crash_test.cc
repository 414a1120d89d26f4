#include "acceptance/acceptance_fixture.h"

namespace capfs {
namespace {

constexpr size_t kCachedFileSize = 8 * kMiB;

class ClientRestartTest : public AcceptanceTest {
 public:
  // Leaves `content` in the disk cache of the killed client 1.
  void cache_file_and_kill_client() {
    save_file("file", content);
    EXPECT_TRUE(has_content(read_file(get_path(1)), content));
    EXPECT_TRUE(wait_until([&] { return get_cache_file_bytes(".data") >= kCachedFileSize; }));
    constexpr size_t kIndexSlotSize = 120;
    EXPECT_TRUE(wait_until([&] {
      return get_cache_file_bytes(".index") >= kIndexSlotSize * (kCachedFileSize / kMiB);
    }));
    // The index slot of the last chunk follows its data.
    std::this_thread::sleep_for(500ms);
    EXPECT_OK(cluster.kill_process("client-1"));
  }

  std::vector<std::filesystem::path> list_cache_files(const std::string& extension) const {
    std::vector<std::filesystem::path> paths;
    for (const auto& entry :
         std::filesystem::directory_iterator(cluster.get_state_directory("client-1") / "cache")) {
      if (entry.path().extension() == extension) paths.push_back(entry.path());
    }
    return paths;
  }

  uint64_t get_cache_file_bytes(const std::string& extension) const {
    uint64_t byte_count = 0;
    for (const auto& path : list_cache_files(extension)) byte_count += file_size(path);
    return byte_count;
  }

  // With the data servers stopped, a read on the restarted client must wait for them.
  void expect_read_needs_data_servers(const std::string& expected) {
    control_data_servers(&DevCluster::kill_process);
    ASSERT_OK(cluster.start_process("client-1"));
    auto read = start_thread([&] { return read_file(get_path(1)); });
    EXPECT_TRUE(is_blocked(read, 2s));
    control_data_servers(&DevCluster::start_process);
    EXPECT_TRUE(has_content(read.get(), expected));
  }

  const std::string content = generate_content(kCachedFileSize);
};

TEST_F(ClientRestartTest, ServesUnchangedFileWithoutDataServers) {
  cache_file_and_kill_client();
  control_data_servers(&DevCluster::kill_process);
  ASSERT_OK(cluster.start_process("client-1"));
  EXPECT_TRUE(has_content(read_file(get_path(1)), content));
  EXPECT_EQ(get_fetched_bytes(1, "server"), 0);
}

TEST_F(ClientRestartTest, NeverServesFileReplacedByRename) {
  cache_file_and_kill_client();
  const std::string new_content = generate_content(kCachedFileSize);
  save_file("next", new_content);
  std::filesystem::rename(get_path(0, "next"), get_path(0));
  expect_read_needs_data_servers(new_content);
}

TEST_F(ClientRestartTest, NeverServesFileOverwrittenWithSameSizeAndTime) {
  cache_file_and_kill_client();
  const auto modification_time = std::filesystem::last_write_time(get_path(0));
  const std::string new_content = generate_content(kCachedFileSize);
  const FileDescriptor writer = open_file(get_path(0), O_WRONLY | O_SYNC);
  write_at(writer, 0, new_content);
  std::filesystem::last_write_time(get_path(0), modification_time);
  expect_read_needs_data_servers(new_content);
}

TEST_F(ClientRestartTest, NeverServesDamagedCacheEntry) {
  cache_file_and_kill_client();
  for (const auto& path : list_cache_files(".data")) {
    write_at(open_file(path, O_WRONLY), file_size(path) / 2, std::string(kPageSize, '\0'));
  }
  expect_read_needs_data_servers(content);
  EXPECT_GT(get_fetched_bytes(1, "cache"), 0);
}

class ServerCrashTest : public AcceptanceTest, public testing::WithParamInterface<std::string> {};

TEST_P(ServerCrashTest, HandoffCompletesAndLosesNothing) {
  const std::string saved_content = generate_content(16 * kMiB);
  save_file("saved", saved_content);
  const std::string content = generate_content(96 * kMiB);
  const FileDescriptor writer = open_file(get_path(0), O_WRONLY | O_CREAT);
  const size_t synced_size = content.size() / 3;
  write_at(writer, 0, content.substr(0, synced_size));
  ASSERT_EQ(get_errno(fsync(writer.get())), 0);

  auto write = start_thread([&] { write_at(writer, synced_size, content.substr(synced_size)); });
  EXPECT_TRUE(
      wait_until([&] { return std::cmp_greater(get_status(writer).st_size, synced_size); }));
  EXPECT_OK(cluster.kill_process(GetParam()));
  write.get();
  EXPECT_TRUE(has_content(read_file(get_path(1)), content));
  EXPECT_EQ(get_errno(fsync(writer.get())), 0);

  // A client with an empty cache, and without the writer, sees only what the servers have.
  EXPECT_OK(cluster.kill_process("client-0"));
  std::filesystem::remove_all(cluster.get_state_directory("client-0"));
  ASSERT_OK(cluster.start_process("client-0"));
  EXPECT_TRUE(has_content(read_file(get_path(0, "saved")), saved_content));
  EXPECT_TRUE(has_content(read_file(get_path(0)), content));
  ASSERT_OK(cluster.start_process(GetParam()));
  EXPECT_OK(cluster.wait_until_healthy());
}

INSTANTIATE_TEST_SUITE_P(, ServerCrashTest,
                         testing::Values("metadata-0", "metadata-1", "metadata-2", "data-0",
                                         "data-1", "data-2"),
                         [](const auto& parameter) {
                           std::string name = parameter.param;
                           std::erase(name, '-');
                           return name;
                         });

}  // namespace
}  // namespace capfs
