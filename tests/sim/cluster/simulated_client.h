#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/async.h"
#include "client/client.h"
#include "sim/world/world.h"

namespace capfs::sim {

// A KernelCache that caches nothing and records the calls.
class RecordingKernelCache final : public KernelCache {
 public:
  explicit RecordingKernelCache(EventLoop& loop) : loop_(loop) {}

  Task<> invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) override {
    invalidations.emplace_back(inode_id, lost_bits);
    return sleep_for(loop_, invalidation_delay);
  }
  Task<> invalidate_shard(ShardId /*shard_id*/) override {
    ++shard_invalidation_count;
    return sleep_for(loop_, invalidation_delay);
  }
  void invalidate_attributes(InodeId /*inode_id*/) override {}
  void set_lease_deadline(ShardId /*shard_id*/, TimePoint /*deadline*/) override {}

  Duration invalidation_delay = 100us;
  std::vector<std::pair<InodeId, CapabilityBits>> invalidations;
  size_t shard_invalidation_count = 0;

 private:
  EventLoop& loop_;
};

// One run of a client process, with operations on absolute paths in the manner of system calls.
// The process must crash before this object is destroyed.
class SimulatedClient {
 public:
  // Returns the kernel cache for a new process.
  using KernelCacheFactory =
      std::function<std::unique_ptr<KernelCache>(World&, SimulatedHost&, SimulatedProcess&)>;

  // Without `create_kernel_cache`, the client has a RecordingKernelCache.
  SimulatedClient(World& world, SimulatedHost& host, const ClusterConfig& config,
                  const ClientOptions& options, const KernelCacheFactory& create_kernel_cache);

  SimulatedHost& get_host() { return host_; }
  SimulatedProcess& get_process() { return process_; }
  template <typename Cache = RecordingKernelCache>
  Cache& get_kernel_cache() {
    return dynamic_cast<Cache&>(*kernel_cache_);
  }
  Client& get_client() { return client_; }
  double get_metric(const std::string& name, const Metrics::Labels& labels = {}) const {
    return metrics_.get_value(name, labels);
  }

  template <typename T>
  PendingTask<T> start(Task<T> task) {
    return process_.start_task(std::move(task));
  }
  // Advances the world until `task` returns.
  template <typename T>
  T run(Task<T> task) {
    return world_.run_task(process_, std::move(task));
  }

  Task<Result<InodeId>> resolve_path(std::string path);
  Task<Result<proto::Attributes>> stat_path(std::string path);
  Task<Result<InodeId>> create_path(std::string path, uint32_t mode);
  Task<Result<void>> remove_path(std::string path, bool is_directory = false);
  Task<Result<void>> rename_path(std::string source, std::string destination);
  Task<Result<void>> truncate_path(std::string path, uint64_t size);
  Task<Result<std::vector<std::string>>> list_directory(std::string path);
  // A writable open creates a missing file.
  Task<Result<FileHandle>> open_path(std::string path, bool is_writable);

  // These two make one request for each mebibyte, like the kernel.
  Task<Result<std::string>> read_range(FileHandle handle, uint64_t offset, uint64_t size);
  Task<Result<void>> write_range(FileHandle handle, uint64_t offset, std::string data);

  // Opens, reads to the end of file and closes.
  Task<Result<std::string>> read_file(std::string path);
  // Opens, writes at offset 0, syncs and closes.
  Task<Result<void>> save_file(std::string path, std::string data);

 private:
  Task<Result<std::pair<InodeId, std::string>>> resolve_parent(std::string path);

  World& world_;
  SimulatedHost& host_;
  SimulatedProcess& process_;
  Metrics metrics_;
  std::unique_ptr<KernelCache> kernel_cache_;
  Client client_;
};

}  // namespace capfs::sim
