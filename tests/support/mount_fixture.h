#pragma once

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <functional>
#include <optional>
#include <string>

#include "base/file_descriptor.h"
#include "support/dev_cluster.h"

namespace tl {

inline void PrintTo(const expected<std::string, int>& outcome, std::ostream* stream) {
  if (outcome) {
    *stream << testing::PrintToString(*outcome);
  } else {
    *stream << "errno=" << outcome.error();
  }
}

}  // namespace tl

namespace capfs {

inline constexpr size_t kPageSize = 4096;
inline constexpr uid_t kOtherUserId = 54321;

// The data that a system call returned, or its errno.
using ReadOutcome = tl::expected<std::string, int>;

// Returns 0 if a system call succeeded, and otherwise errno.
inline int get_errno(ssize_t result) { return result < 0 ? errno : 0; }

FileDescriptor open_file(const std::string& path, int flags, mode_t mode = 0644);
// These fail the test on an error.
void write_at(const FileDescriptor& file, uint64_t offset, std::string_view data);
void write_file(const std::string& path, std::string_view data);
struct stat get_status(const std::string& path);
struct stat get_status(const FileDescriptor& file);

ReadOutcome read_at(const FileDescriptor& file, uint64_t offset, size_t size);
ReadOutcome read_file(const std::string& path);
// Reads through the page cache. `size` is at most 64 KiB.
ReadOutcome send_file_at(const FileDescriptor& file, uint64_t offset, size_t size);
// Returns the result of the request, or the negative errno.
int64_t run_aio_request(iocb request);

// Runs `action` on a thread with kOtherUserId as its file system user and group, and so without
// the privileges of root.
void run_as_other_user(const std::function<void()>& action);

// A shared mapping whose accesses report SIGBUS as the error EFAULT.
class Mapping {
 public:
  Mapping(const FileDescriptor& file, size_t size, int protection = PROT_READ);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping() { munmap(address_, size_); }

  char* get_address() const { return address_; }
  ReadOutcome load(size_t offset, size_t size) const;
  // Returns false after SIGBUS.
  bool store(size_t offset, std::string_view data) const;

 private:
  size_t size_;
  char* address_;
};

// A cluster with mounts, which the SetUp() of a subclass starts with get_cluster_options().
class MountedClusterTest : public DevClusterTest {
 public:
  virtual std::vector<std::string> get_cluster_options() const { return {}; }

  std::string get_path(size_t client_index, const std::string& name = "file") const {
    return cluster.get_mount_path(client_index) / name;
  }
};

// A small cluster with two mounts.
class MountTest : public MountedClusterTest {
 public:
  void SetUp() override;

  // Returns the watchdog of mount 0.
  Result<Process> find_watchdog() const;
  // Starts `capfs mount` on `mount_point` through `prefix`, a command that runs its arguments.
  Result<Process> spawn_mount(const std::filesystem::path& mount_point,
                              std::vector<std::string> prefix = {},
                              const std::vector<std::string>& options = {}) const;
  std::vector<std::string> make_mount_arguments(const std::filesystem::path& mount_point) const;
};

}  // namespace capfs
