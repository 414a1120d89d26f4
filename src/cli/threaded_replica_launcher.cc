#include "cli/threaded_replica_launcher.h"

#include "base/thread_pool.h"

namespace capfs {
namespace {

Task<> start_and_report(Replica* replica, EventLoop* caller_loop, Promise<Result<void>> promise) {
  Result<void> result = co_await replica->start();
  caller_loop->post([promise = std::move(promise), result = std::move(result)]() mutable {
    promise.set_value(std::move(result));
  });
}

}  // namespace

ThreadedReplicaLauncher::ThreadedReplicaLauncher(ProcessRuntime& runtime,
                                                 EventLoop& supervisor_loop, ChannelRouter& router,
                                                 PosixDisk& disk,
                                                 const RocksDbOptions& store_options,
                                                 const ClusterMapOptions& map_options)
    : runtime_(runtime),
      supervisor_loop_(supervisor_loop),
      router_(router),
      disk_(disk),
      map_options_(map_options),
      store_factory_(create_rocksdb_store_factory(disk.get_directory(), store_options)) {}

Task<Result<void>> ThreadedReplicaLauncher::start_replica(ClusterConfig config,
                                                          uint32_t server_index, ShardId shard_id) {
  CAPFS_CO_ASSIGN_OR_RETURN(NetworkLoop* const network,
                            runtime_.add_loop(fmt::format("shard-{}", shard_id)));
  HostedReplica& hosted = replicas_[shard_id];
  hosted.network = network;
  hosted.transport = router_.create_transport(*network->loop, *network->transport);
  hosted.replica = create_metadata_replica({.loop = *network->loop,
                                            .transport = *hosted.transport,
                                            .disk = disk_,
                                            .metrics = runtime_.get_metrics()},
                                           {.config = std::move(config),
                                            .server_index = server_index,
                                            .shard_id = shard_id,
                                            .store_factory = store_factory_},
                                           map_options_);
  const Promise<Result<void>> promise(supervisor_loop_);
  network->loop->post([&hosted, promise, caller_loop = &supervisor_loop_] {
    hosted.start_task.spawn(start_and_report(hosted.replica.get(), caller_loop, promise));
  });
  network->loop->start();
  Result<void> result = co_await promise.wait();
  if (!result) stop_replica(shard_id);
  co_return result;
}

void ThreadedReplicaLauncher::install_topology(const proto::ClusterTopology& topology) {
  for (const auto& [shard_id, hosted] : replicas_) {
    hosted.network->loop->post(
        [replica = hosted.replica.get(), topology] { replica->install_topology(topology); });
  }
}

void ThreadedReplicaLauncher::stop_replica(ShardId shard_id) {
  NetworkLoop* const network = replicas_.at(shard_id).network;
  network->loop->stop();
  replicas_.erase(shard_id);
  runtime_.remove_loop(network);
}

void ThreadedReplicaLauncher::transfer_leaderships() {
  // The destructor waits for the transfers.
  ThreadPool transfers("transfer", std::max<size_t>(replicas_.size(), 1));
  for (const auto& [shard_id, hosted] : replicas_) {
    transfers.submit([&hosted] {
      run_task_and_wait(*hosted.network->loop, hosted.replica->transfer_leadership());
    });
  }
}

}  // namespace capfs
