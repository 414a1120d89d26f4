// The kernel of mount 0 retains directory entries; one test for each race in
// docs/kernel-interface.md.

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <csignal>

#include "acceptance/acceptance_fixture.h"
#include "fuse/stress_threads.h"

namespace capfs {
namespace {

int get_lookup_errno(const std::string& path) { return get_errno(access(path.c_str(), F_OK)); }

class EntryCacheTest : public MountTest {
 public:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only a mount by root caches entries";
    MountTest::SetUp();
    std::filesystem::create_directory(get_path(1, "directory"));
  }

  std::string get_entry_path(size_t client_index, const std::string& name) const {
    return get_path(client_index, "directory/" + name);
  }
  double get_metric(const std::string& name, size_t client_index = 0) const {
    return cluster.get_client_metric(client_index, name);
  }

  // Looks `name` up until the kernel answers without the daemon or, if it is absent, the daemon
  // without a server.
  void cache_entry(const std::string& name, size_t client_index = 0) const {
    constexpr int kLookupCount = 100;
    const char* metric_name = get_lookup_errno(get_entry_path(client_index, name)) == 0
                                  ? "capfs_fuse_requests_total"
                                  : "capfs_client_metadata_requests_total";
    ASSERT_TRUE(wait_until([&] {
      const double request_count = get_metric(metric_name, client_index);
      for (int index = 0; index < kLookupCount; ++index) {
        get_lookup_errno(get_entry_path(client_index, name));
      }
      return get_metric(metric_name, client_index) - request_count < kLookupCount;
    }));
  }

  // Returns when the client has sent a request for `change`, which the paused server cannot answer.
  std::future<int> start_change(size_t client_index, const std::function<int()>& change) const {
    const auto count_requests = [&] {
      return get_metric("capfs_client_metadata_requests_total", client_index);
    };
    const double request_count = count_requests();
    std::future<int> result = start_thread([change] { return get_errno(change()); });
    EXPECT_TRUE(wait_until([&] { return count_requests() > request_count; }));
    return result;
  }
};

TEST_F(EntryCacheTest, CachedNamesFollowRemoteChanges) {
  cache_entry("name");
  write_file(get_entry_path(1, "name"), "first");
  EXPECT_EQ(read_file(get_entry_path(0, "name")), "first");
  cache_entry("name");
  write_file(get_path(1), "second");
  std::filesystem::rename(get_path(1), get_entry_path(1, "name"));
  EXPECT_EQ(read_file(get_entry_path(0, "name")), "second");
  cache_entry("name");
  std::filesystem::remove(get_entry_path(1, "name"));
  EXPECT_EQ(get_lookup_errno(get_entry_path(0, "name")), ENOENT);
  cache_entry("name");
  std::filesystem::rename(get_path(1, "directory"), get_path(1, "moved"));
  EXPECT_EQ(get_lookup_errno(get_path(0, "directory")), ENOENT);
}

TEST_F(EntryCacheTest, LocallyRenamedEntryFollowsRemoteRemoval) {
  write_file(get_entry_path(1, "source"), "content");
  cache_entry("source");
  std::filesystem::rename(get_entry_path(0, "source"), get_entry_path(0, "destination"));
  std::filesystem::remove(get_entry_path(1, "destination"));
  EXPECT_EQ(get_lookup_errno(get_entry_path(0, "destination")), ENOENT);
  EXPECT_EQ(get_lookup_errno(get_entry_path(0, "source")), ENOENT);
}

// bind() would not repeat its path walk after ESTALE.
TEST_F(EntryCacheTest, SocketIsBoundToCachedAbsentName) {
  cache_entry("socket");
  const FileDescriptor directory = open_file(get_path(0, "directory"), O_PATH);
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("/proc/self/fd/{}/socket", directory.get())
      .copy(address.sun_path, sizeof(address.sun_path) - 1);
  const FileDescriptor listener(socket(AF_UNIX, SOCK_STREAM, 0));
  EXPECT_EQ(get_errno(bind(listener.get(), reinterpret_cast<sockaddr*>(&address), sizeof(address))),
            0);
  EXPECT_TRUE(S_ISSOCK(get_status(get_entry_path(0, "socket")).st_mode));
}

TEST_F(EntryCacheTest, ChangeThroughOneNodeOfMovedDirectoryReachesTheOther) {
  write_file(get_entry_path(1, "name"), "content");
  cache_entry("name");
  const FileDescriptor old_node = open_file(get_path(0, "directory"), O_RDONLY);
  std::filesystem::create_directory(get_path(1, "parent"));
  std::filesystem::rename(get_path(1, "directory"), get_path(1, "parent/directory"));
  ASSERT_EQ(get_errno(faccessat(old_node.get(), "name", F_OK, 0)), 0);
  std::filesystem::remove(get_path(0, "parent/directory/name"));
  EXPECT_EQ(get_errno(faccessat(old_node.get(), "name", F_OK, 0)), ENOENT);
}

// The destination's shard revokes the absent names while the rename holds the directory's lock.
TEST_F(EntryCacheTest, ConcurrentRenamesAcrossShardsExpireAbsentNames) {
  constexpr int kSourceCount = 12;
  for (int index = 0; index < kSourceCount; ++index) {
    std::filesystem::create_directory(get_path(0, std::to_string(index)));
    write_file(get_path(0, fmt::format("{}/file", index)), "content");
  }
  cache_entry("absent");
  for (int index = 0; index < kSourceCount; ++index) cache_entry(std::to_string(index));
  std::vector<std::future<int>> renames(kSourceCount);
  for (int index = 0; index < kSourceCount; ++index) {
    renames[index] = start_thread([this, index] {
      return get_errno(rename(get_path(0, fmt::format("{}/file", index)).c_str(),
                              get_entry_path(0, std::to_string(index)).c_str()));
    });
  }
  for (int index = 0; index < kSourceCount; ++index) {
    EXPECT_EQ(renames[index].get(), 0);
    EXPECT_EQ(get_lookup_errno(get_entry_path(0, std::to_string(index))), 0);
  }
  write_file(get_entry_path(1, "absent"), "content");
  EXPECT_EQ(read_file(get_entry_path(0, "absent")), "content");
}

// The metadata server can be paused without a lapse of the lease.
class LongLeaseEntryTest : public EntryCacheTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    return {"--lease=120s", "--shards=1"};
  }

  // Without kList the attributes of a directory, and so every path walk, need the server.
  void pause_metadata_server() {
    for (const size_t client_index : {0, 1}) {
      for (const char* name : {"absent", "../absent"}) cache_entry(name, client_index);
    }
    ASSERT_OK(cluster.pause_process("metadata-0"));
  }
};

// The server may have applied the change, and would not revoke the name for the next one.
TEST_F(LongLeaseEntryTest, NameIsNotServedDuringItsLocalChange) {
  ASSERT_EQ(mkfifo(get_entry_path(1, "present").c_str(), 0644), 0);
  const std::vector<std::pair<std::string, int (*)(const char*)>> changes{
      {"present", unlink},
      {"subdirectory", [](const char* path) { return mkdir(path, 0755); }},
      {"fifo", [](const char* path) { return mkfifo(path, 0644); }}};
  for (const auto& [name, change] : changes) {
    const std::string path = get_entry_path(0, name);
    cache_entry(name);
    const int old_errno = get_lookup_errno(path);
    pause_metadata_server();
    std::future<int> changed = start_change(0, [&] { return change(path.c_str()); });
    std::future<int> lookup = start_thread([&] { return get_lookup_errno(path); });
    EXPECT_TRUE(is_blocked(lookup, 200ms)) << name;
    ASSERT_OK(cluster.resume_process("metadata-0"));
    EXPECT_EQ(changed.get(), 0);
    lookup.wait();
    EXPECT_NE(get_lookup_errno(path), old_errno);
  }
}

// Each removal holds its directory's lock while it waits for the other mount's expiry of an entry
// in that directory. The creations wait for that lock.
TEST_F(LongLeaseEntryTest, RevokesCompleteWhileLocalChangesHoldTheDirectoryLock) {
  for (const char* name : {"0", "1"}) ASSERT_EQ(mkfifo(get_entry_path(1, name).c_str(), 0644), 0);
  for (const size_t client_index : {0, 1}) {
    for (const char* name : {"0", "1"}) cache_entry(name, client_index);
  }
  pause_metadata_server();
  std::vector<std::future<int>> changes;
  for (const size_t client_index : {0, 1}) {
    const std::string path = get_entry_path(client_index, std::to_string(client_index));
    changes.push_back(start_change(client_index, [path] { return unlink(path.c_str()); }));
    for (int index = 0; index < 3; ++index) {
      changes.push_back(start_thread([path = fmt::format("{}-{}", path, index)] {
        return get_errno(mkdir(path.c_str(), 0755));
      }));
    }
  }
  EXPECT_TRUE(is_blocked(changes.back(), 200ms));
  ASSERT_OK(cluster.resume_process("metadata-0"));
  EXPECT_EQ(changes[0].get(), 0);
  EXPECT_EQ(get_lookup_errno(get_entry_path(1, "0")), ENOENT);
  for (size_t index = 1; index < changes.size(); ++index) EXPECT_EQ(changes[index].get(), 0);
  EXPECT_EQ(get_lookup_errno(get_entry_path(0, "1")), ENOENT);
  for (const size_t client_index : {0, 1}) {
    EXPECT_GE(get_metric("capfs_fuse_expired_entries_total", client_index), 2);
  }
}

// The removal on mount 0 waits for the paused mount 1, and holds the lock all that time.
TEST_F(LongLeaseEntryTest, LockedDirectoryServesNoRevokedName) {
  const std::filesystem::path third_mount = cluster.get_temporary_directory() / "third";
  Result<Process> third_daemon = spawn_mount(third_mount);
  ASSERT_OK(third_daemon);
  for (const char* name : {"slow", "revoked"}) write_file(third_mount / "directory" / name, "");
  // Mount 1 has a capability on the file, and none on the directory.
  std::filesystem::create_hard_link(third_mount / "directory/slow", third_mount / "link");
  get_status(get_path(1, "link"));
  cache_entry("revoked");
  ASSERT_OK(cluster.pause_process("client-1"));
  std::future<int> removal =
      start_change(0, [&] { return unlink(get_entry_path(0, "slow").c_str()); });
  // The first request may be the lookup of the name.
  EXPECT_TRUE(is_blocked(removal, 200ms));
  EXPECT_EQ(get_errno(unlink((third_mount / "directory/revoked").c_str())), 0);
  std::future<int> lookup =
      start_thread([&] { return get_lookup_errno(get_entry_path(0, "revoked")); });
  lookup.wait_for(200ms);
  ASSERT_OK(cluster.resume_process("client-1"));
  EXPECT_EQ(lookup.get(), ENOENT);
  EXPECT_EQ(removal.get(), 0);
  third_daemon->send_signal(SIGTERM);
  EXPECT_TRUE(third_daemon->wait_for_exit(60s));
}

// A lookup that revalidates an entry holds no lock, so its caller can process the reply after the
// expiry.
TEST_F(EntryCacheTest, LateLookupReplyNeverRevivesExpiredEntry) {
  std::filesystem::create_directory(get_entry_path(1, "old"));
  StressThreads threads;
  threads.add_starved_thread(
      [&] { ASSERT_THAT(get_lookup_errno(get_entry_path(0, "old")), testing::AnyOf(0, ENOENT)); });
  threads.run_steps([&] {
    for (uint64_t index = generate_random(10); index > 0; --index) {
      ASSERT_EQ(get_lookup_errno(get_entry_path(0, "old")), 0);
    }
    threads.run_during_starvation(
        [&] { std::filesystem::rename(get_entry_path(1, "old"), get_entry_path(1, "new")); });
    std::this_thread::sleep_for(1us * generate_random(3000));
    ASSERT_EQ(get_lookup_errno(get_entry_path(0, "old")), ENOENT);
    std::filesystem::rename(get_entry_path(1, "new"), get_entry_path(1, "old"));
  });
}

TEST_F(EntryCacheTest, UnmountSucceedsWithCachedEntriesAndEndsTheDaemon) {
  const std::filesystem::path mount_point = cluster.get_temporary_directory() / "third";
  Result<Process> daemon = spawn_mount(mount_point);
  ASSERT_OK(daemon);
  for (int index = 0; index < 1000; ++index) {
    ASSERT_EQ(get_lookup_errno(mount_point / "directory"), 0);
  }
  ASSERT_EQ(get_errno(umount(mount_point.c_str())), 0);
  EXPECT_TRUE(daemon->wait_for_exit(60s));
}

// Each thread owns one name, changes it through either mount and looks it up through both.
TEST_F(EntryCacheTest, ConcurrentChangesInOneDirectoryAreVisibleOnBothMounts) {
  const auto toggle_name = [&](const std::string& name) {
    const std::string path = get_entry_path(generate_random(2), name);
    const bool was_present = get_lookup_errno(path) == 0;
    ASSERT_EQ(get_errno(was_present ? rmdir(path.c_str()) : mkdir(path.c_str(), 0755)), 0);
    for (uint64_t index = 2 + generate_random(30); index > 0; --index) {
      ASSERT_EQ(get_lookup_errno(get_entry_path(index % 2, name)), was_present ? ENOENT : 0);
    }
  };
  StressThreads threads;
  for (int index = 0; index < 3; ++index) {
    threads.add_thread([&, index] { toggle_name(std::to_string(index)); });
  }
  threads.run_steps([&] { toggle_name("last"); });
  EXPECT_TRUE(wait_until([&] { return get_metric("capfs_fuse_expired_entries_total") > 0; }));
}

// Mount 0 has a file system mounted below a cached directory, and a process could have it as its
// working directory.
class SubmountTest : public EntryCacheTest {
 public:
  std::vector<std::string> get_cluster_options() const override {
    return {"--lease=3s", "--max-cached-inodes=32"};
  }

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "mount() needs root";
    EntryCacheTest::SetUp();
    write_file(get_entry_path(1, "name"), "content");
    mount_point.emplace(get_entry_path(0, "mount"));
    ASSERT_EQ(get_errno(mount("none", mount_point->get_path().c_str(), "tmpfs", 0, nullptr)), 0);
    write_file(get_entry_path(0, "mount/marker"), "");
    directory = open_file(get_path(0, "directory"), O_PATH);
    cache_entry("name");
  }

  void TearDown() override {
    if (!mount_point) return;
    // As getcwd(), this needs the entries of all ancestors.
    EXPECT_EQ(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", directory.get())),
              get_path(0, "directory"));
    EXPECT_EQ(get_lookup_errno(get_entry_path(0, "mount/marker")), 0);
  }

  std::optional<ScopedMountPoint> mount_point;
  FileDescriptor directory;
};

TEST_F(SubmountTest, SurvivesLapsedLeaseDuringWhichNoEntryIsServed) {
  ASSERT_OK(cluster.kill_process("metadata-0"));
  std::future<int> lookup;
  EXPECT_TRUE(wait_until([&] {
    lookup = start_thread([&] { return get_errno(faccessat(directory.get(), "name", F_OK, 0)); });
    return is_blocked(lookup, 3s);
  }));
  ASSERT_OK(cluster.start_process("metadata-0"));
  EXPECT_EQ(lookup.get(), 0);
}

TEST_F(SubmountTest, SurvivesEvictionAfterWhichNoOldEntryIsServed) {
  cache_entry("absent");
  ASSERT_OK(cluster.pause_process("client-0"));
  std::filesystem::rename(get_entry_path(1, "name"), get_entry_path(1, "absent"));
  // O_PATH needs no attributes of the file.
  std::future<int> lookup = start_thread(
      [&] { return get_errno(FileDescriptor(openat(directory.get(), "name", O_PATH)).get()); });
  EXPECT_TRUE(is_blocked(lookup, 200ms));
  ASSERT_OK(cluster.resume_process("client-0"));
  EXPECT_EQ(lookup.get(), ENOENT);
  EXPECT_EQ(read_file(get_entry_path(0, "absent")), "content");
}

TEST_F(SubmountTest, SurvivesReleaseOfItsCapabilityAfterLookupWithoutFurtherRequest) {
  const auto release_entries = [&] {
    EXPECT_TRUE(wait_until([&] {
      write_file(get_path(0, std::to_string(generate_random(UINT64_MAX))), "");
      return get_metric("capfs_fuse_entries") == 0;
    }));
  };
  release_entries();
  // The lookup of the mount point is the last request of this thread, which then sleeps.
  std::promise<void> release;
  std::promise<int> lookup;
  const std::jthread thread([&] {
    lookup.set_value(get_lookup_errno(get_entry_path(0, "mount/marker")));
    release.get_future().wait();
  });
  EXPECT_EQ(lookup.get_future().get(), 0);
  release_entries();
  release.set_value();
}

}  // namespace
}  // namespace capfs
