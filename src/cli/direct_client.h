#pragma once

#include <filesystem>
#include <memory>

#include "base/posix_disk.h"
#include "cli/process_runtime.h"
#include "client/client.h"

namespace capfs {

// A Client without a mount, with its own sessions, connections and cache.
class DirectClient {
 public:
  // `network` belongs to `runtime`. Stop its loop before the client is destroyed.
  static Result<std::unique_ptr<DirectClient>> create(ProcessRuntime& runtime,
                                                      const NetworkLoop& network,
                                                      const std::filesystem::path& cache_directory,
                                                      ClientOptions options);

  Client& get_client() { return *client_; }
  const Metrics& get_metrics() const { return metrics_; }

 private:
  Metrics metrics_;
  std::unique_ptr<KernelCache> kernel_cache_;
  std::unique_ptr<PosixDisk> disk_;
  std::unique_ptr<Client> client_;
};

}  // namespace capfs
