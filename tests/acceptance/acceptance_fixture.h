#pragma once

#include <sys/mount.h>

#include <future>
#include <random>

#include "support/content_assertions.h"
#include "support/mount_fixture.h"

namespace capfs {

inline std::string generate_content(size_t size) {
  static std::mt19937_64 generator{std::random_device{}()};
  std::vector<uint64_t> words(divide_rounding_up(size, sizeof(uint64_t)));
  for (uint64_t& word : words) word = generator();
  return {reinterpret_cast<const char*>(words.data()), size};
}

inline testing::AssertionResult has_content(const ReadOutcome& actual,
                                            const std::string& expected) {
  if (!actual) return testing::AssertionFailure() << "errno=" << actual.error();
  return has_same_bytes(*actual, expected);
}

// Creates a mount point, and detaches whatever is mounted there when it is destroyed.
class ScopedMountPoint {
 public:
  explicit ScopedMountPoint(std::filesystem::path path) : path_(std::move(path)) {
    std::filesystem::create_directory(path_);
  }
  ScopedMountPoint(const ScopedMountPoint&) = delete;
  ScopedMountPoint& operator=(const ScopedMountPoint&) = delete;
  ~ScopedMountPoint() { umount2(path_.c_str(), MNT_DETACH); }

  const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Three metadata servers, three data servers and real mounts. Mount 0 writes.
class AcceptanceTest : public MountedClusterTest {
 public:
  void SetUp() override { ASSERT_OK(cluster.start(get_cluster_options())); }

  void save_file(const std::string& name, const std::string& content) const {
    const FileDescriptor file = open_file(get_path(0, name), O_WRONLY | O_CREAT | O_TRUNC);
    write_at(file, 0, content);
    EXPECT_EQ(get_errno(fsync(file.get())), 0);
  }

  // Applies a DevCluster method, such as pause_process, to each data server.
  void control_data_servers(Result<void> (DevCluster::*method)(const std::string&)) {
    for (const char* name : {"data-0", "data-1", "data-2"}) EXPECT_OK((cluster.*method)(name));
  }

  double get_fetched_bytes(size_t client_index, const std::string& source) const {
    return cluster.get_client_metric(client_index, "capfs_client_fetched_bytes_total",
                                     {{"source", source}});
  }

  // Returns a local directory whose file "payload" has `content`.
  std::string make_source_directory(const std::string& content) const {
    const std::filesystem::path directory = cluster.get_temporary_directory() / "source";
    std::filesystem::create_directory(directory);
    write_file(directory / "payload", content);
    return directory;
  }
};

template <typename Function>
auto start_thread(Function function) {
  return std::async(std::launch::async, std::move(function));
}

template <typename T>
bool is_blocked(const std::future<T>& future, Duration duration) {
  return future.wait_for(duration) == std::future_status::timeout;
}

}  // namespace capfs
