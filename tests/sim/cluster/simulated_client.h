#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/async.h"
#include "client/path_client.h"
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
  Task<> wait_for_closes(InodeId /*inode_id*/) override {
    co_await sleep_for(loop_, invalidation_delay);
    for (Callback& close : std::exchange(queued_closes, {})) close();
  }
  void invalidate_attributes(InodeId /*inode_id*/) override {}
  void set_lease_deadline(ShardId /*shard_id*/, TimePoint /*deadline*/) override {}
  std::shared_ptr<void> mark_synced(SyncedFile file) override {
    const auto mark = std::make_shared<SyncedFile>(file);
    synced_marks_[file.inode_id] = mark;
    return mark;
  }

  // What the watchdog records if the client dies now, and no page is dirty.
  std::vector<SyncedFile> list_synced_files() const {
    std::vector<SyncedFile> files;
    for (const auto& [inode_id, weak_mark] : synced_marks_) {
      if (const auto mark = weak_mark.lock()) files.push_back(*mark);
    }
    return files;
  }

  Duration invalidation_delay = 100us;
  std::vector<std::pair<InodeId, CapabilityBits>> invalidations;
  size_t shard_invalidation_count = 0;
  // The closes that have returned, and of which the client has not been told.
  std::vector<Callback> queued_closes;

 private:
  EventLoop& loop_;
  std::map<InodeId, std::weak_ptr<SyncedFile>> synced_marks_;
};

// One run of a client process. The process must crash before this object is destroyed.
class SimulatedClient : public PathClient {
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
  const Metrics& get_metrics() const { return metrics_; }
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

 private:
  World& world_;
  SimulatedHost& host_;
  SimulatedProcess& process_;
  Metrics metrics_;
  std::unique_ptr<KernelCache> kernel_cache_;
  Client simulated_client_;
};

}  // namespace capfs::sim
