// Threads on four mounts race on a few names, and move directories, in a healthy cluster. A call
// may fail only with an error that a local file system would return for the same race.
// CAPFS_STRESS_OPERATION_COUNT in the environment sets the length of the run.

#include <gmock/gmock.h>

#include <array>

#include "acceptance/acceptance_fixture.h"
#include "fuse/stress_threads.h"

namespace capfs {
namespace {

using testing::AnyOf;

constexpr size_t kMountCount = 4;
constexpr size_t kThreadsPerMount = 3;
constexpr int64_t kDefaultOperationCount = 5000;

std::string select_name(std::string_view letters) {
  return std::string(letters.substr(generate_random(letters.size()), 1));
}

// A published file consists of one repeated byte, whose value determines its size.
std::string make_published_content(char value) {
  std::string content(size_t{100} * value, value);
  return content;
}

class Worker {
 public:
  Worker(const MountedClusterTest& test, size_t worker_index)
      : test_(test),
        mount_index_(worker_index % kMountCount),
        name_(std::to_string(worker_index)) {}

  void run_random_operation() {
    static constexpr auto kWeights = std::to_array<std::pair<uint64_t, void (Worker::*)()>>({
        {49, &Worker::stat_tree_entry},
        {4, &Worker::list_directory},
        {4, &Worker::use_open_directory},
        {3, &Worker::change_directory},
        {1, &Worker::move_directory},
        {4, &Worker::write_tree_file},
        {3, &Worker::change_file_name},
        {1, &Worker::toggle_own_link},
        {10, &Worker::check_own_link},
        {1, &Worker::publish_file},
        {20, &Worker::read_published_file},
    });
    uint64_t value = generate_random(100);
    for (const auto& [weight, operation] : kWeights) {
      if (value < weight) return (this->*operation)();
      value -= weight;
    }
  }

 private:
  std::string get_path(const std::string& name) const { return test_.get_path(mount_index_, name); }
  std::string select_directory() const {
    const std::string path = get_path("tree/" + select_name("abc"));
    return generate_random(2) == 0 ? path : path + "/" + select_name("abc");
  }
  std::string select_file() const { return select_directory() + "/" + select_name("xy"); }

  void stat_tree_entry() {
    struct stat status{};
    const std::string path = generate_random(2) == 0 ? select_directory() : select_file();
    ASSERT_THAT(get_errno(stat(path.c_str(), &status)), AnyOf(0, ENOENT)) << path;
  }

  void list_directory() {
    std::error_code error;
    for (std::filesystem::directory_iterator next(select_directory(), error);
         !error && next != std::filesystem::directory_iterator();) {
      next.increment(error);
    }
    ASSERT_THAT(error.value(), AnyOf(0, ENOENT));
  }

  // Others move and remove the directory while it is open.
  void use_open_directory() {
    if (!directory_.is_open() || generate_random(10) == 0) {
      directory_ = FileDescriptor(open(select_directory().c_str(), O_RDONLY | O_DIRECTORY));
      ASSERT_THAT(get_errno(directory_.get()), AnyOf(0, ENOENT));
      return;
    }
    ASSERT_TRUE(S_ISDIR(get_status(directory_).st_mode));
    ASSERT_THAT(get_errno(faccessat(directory_.get(), "../x", F_OK, 0)), AnyOf(0, ENOENT));
  }

  void change_directory() {
    ASSERT_THAT(get_errno(mkdir(select_directory().c_str(), 0755)), AnyOf(0, ENOENT, EEXIST));
    ASSERT_THAT(get_errno(rmdir(select_directory().c_str())), AnyOf(0, ENOENT, ENOTEMPTY));
  }

  void move_directory() {
    const unsigned flags = generate_random(2) == 0 ? RENAME_EXCHANGE : 0;
    ASSERT_THAT(get_errno(renameat2(AT_FDCWD, select_directory().c_str(), AT_FDCWD,
                                    select_directory().c_str(), flags)),
                AnyOf(0, ENOENT, ENOTEMPTY, EINVAL));
  }

  void write_tree_file() {
    const int flags = O_RDWR | O_CREAT | (generate_random(2) == 0 ? O_TRUNC : 0);
    const FileDescriptor file(open(select_file().c_str(), flags, 0644));
    ASSERT_THAT(get_errno(file.get()), AnyOf(0, ENOENT));
    if (!file.is_open()) return;
    write_at(file, generate_random(2 * kPageSize), "content");
    const ReadOutcome content = read_at(file, 0, kPageSize);
    ASSERT_TRUE(content) << testing::PrintToString(content);
  }

  void change_file_name() {
    const std::string path = select_file();
    if (const uint64_t choice = generate_random(4); choice == 0) {
      ASSERT_THAT(get_errno(link(path.c_str(), select_file().c_str())), AnyOf(0, ENOENT, EEXIST));
    } else if (choice == 1) {
      ASSERT_THAT(get_errno(rename(path.c_str(), select_file().c_str())), AnyOf(0, ENOENT));
    } else {
      ASSERT_THAT(get_errno(unlink(path.c_str())), AnyOf(0, ENOENT));
    }
  }

  // Only this worker changes its link, so every result is known.
  void toggle_own_link() {
    const std::string path = get_path("links/" + name_);
    ASSERT_EQ(get_errno(has_link_ ? unlink(path.c_str())
                                  : link(get_path("source").c_str(), path.c_str())),
              0);
    has_link_ = !has_link_;
    check_own_link();
  }

  void check_own_link() {
    const std::string path = test_.get_path(generate_random(kMountCount), "links/" + name_);
    ASSERT_EQ(get_errno(access(path.c_str(), F_OK)), has_link_ ? 0 : ENOENT) << path;
  }

  void publish_file() {
    const std::string path = get_path("staging/" + name_);
    write_file(path, make_published_content(static_cast<char>(1 + generate_random(100))));
    ASSERT_EQ(get_errno(rename(path.c_str(), get_path("published").c_str())), 0);
  }

  void read_published_file() {
    const ReadOutcome content = read_file(get_path("published"));
    ASSERT_TRUE(content && !content->empty()) << testing::PrintToString(content);
    ASSERT_EQ(content, make_published_content(content->front()));
  }

  const MountedClusterTest& test_;
  const size_t mount_index_;
  const std::string name_;
  FileDescriptor directory_;
  bool has_link_ = false;
};

using NamespaceStressTest = MountedClusterTest;

TEST_F(NamespaceStressTest, ConcurrentChangesFailOnlyAsOnLocalFileSystem) {
  ASSERT_OK(cluster.start(
      {fmt::format("--mounts={}", kMountCount), "--metadata-servers=1", "--data-servers=1"}));
  for (const char* name : {"tree", "links", "staging"}) {
    std::filesystem::create_directory(get_path(0, name));
  }
  write_file(get_path(0, "source"), "");
  write_file(get_path(0, "published"), make_published_content(1));
  const char* count_text = secure_getenv("CAPFS_STRESS_OPERATION_COUNT");
  const int64_t total_count =
      count_text == nullptr ? kDefaultOperationCount : std::stoll(count_text);
  std::atomic<int64_t> started_count = 0;
  std::list<std::jthread> threads;
  for (size_t index = 0; index < kMountCount * kThreadsPerMount; ++index) {
    threads.emplace_back([&, index] {
      Worker worker(*this, index);
      while (!HasFailure() && started_count++ < total_count) worker.run_random_operation();
    });
  }
  threads.clear();
  EXPECT_GE(started_count, total_count);
  EXPECT_GT(cluster.get_client_metric(0, "capfs_fuse_expired_entries_total"), 0);
}

}  // namespace
}  // namespace capfs
