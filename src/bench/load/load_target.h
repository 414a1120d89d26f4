#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/metrics.h"
#include "client/client.h"

namespace capfs {

// The file system calls of a load, on a mount or directly on a Client. Paths start at the root of
// the file system, with "/". Owned by one event loop; calls may overlap.
class LoadTarget {
 public:
  virtual ~LoadTarget() = default;

  // Fails with kNotFound if `path` is absent.
  virtual Task<Result<void>> look_up_path(std::string path) = 0;
  virtual Task<Result<void>> create_directory(std::string path) = 0;
  virtual Task<Result<std::vector<std::string>>> list_directory(std::string path) = 0;
  virtual Task<Result<void>> remove_path(std::string path, bool is_directory) = 0;
  virtual Task<Result<void>> rename_path(std::string source, std::string destination) = 0;

  // A writable open creates the file.
  virtual Task<Result<FileHandle>> open_file(std::string path, bool is_writable) = 0;
  // Shorter than `size` only at the end of file.
  virtual Task<Result<std::string>> read_range(FileHandle handle, uint64_t offset,
                                               uint64_t size) = 0;
  virtual Task<Result<void>> write_range(FileHandle handle, uint64_t offset, std::string data) = 0;
  virtual Task<Result<void>> sync_file(FileHandle handle) = 0;
  virtual Task<> close_file(FileHandle handle) = 0;

  // Returns Metrics::get_value() of the client.
  virtual Task<Result<double>> read_metric(std::string name, Metrics::Labels labels) = 0;
};

// The arguments must outlive the target.
std::unique_ptr<LoadTarget> create_client_target(Client& client, const Metrics& metrics);
std::unique_ptr<LoadTarget> create_mount_target(EventLoop& loop, std::filesystem::path mount_point);

}  // namespace capfs
