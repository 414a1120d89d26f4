#pragma once

#include <memory>

#include "base/cluster_config.h"
#include "base/disk.h"
#include "base/event_loop.h"
#include "base/metrics.h"
#include "data/data_server_options.h"
#include "rpc/transport.h"

namespace capfs {

// One data server: stores, replicates, repairs, scrubs and collects chunks. Owned by one event
// loop. Stop the loop before destroying the server.
class DataServer {
 public:
  // Formats an empty `disk` or loads an existing one, blocking meanwhile, and listens on the
  // address of config.data_servers[server_index]. Call it on `loop`, or before `loop` starts. The
  // arguments must outlive the server, except `config` and `options`, which are copied. Fails with
  // kInvalidArgument if the disk belongs to another cluster or to another server.
  static Result<std::unique_ptr<DataServer>> create(EventLoop& loop, Transport& transport,
                                                    Disk& disk, Metrics& metrics,
                                                    const ClusterConfig& config,
                                                    size_t server_index,
                                                    const DataServerOptions& options = {});
  virtual ~DataServer() = default;
};

}  // namespace capfs
