#pragma once

// The --metrics-listen option of the daemons; see docs/monitoring.md.

#include "cli/command_line.h"
#include "cli/process_runtime.h"
#include "rpc/http_server.h"

namespace capfs {

struct MonitoredProcess {
  std::string role;  // "metadata", "data" or "mount".
  std::string name;
  std::filesystem::path directory;  // The state or cache directory.
};

void add_metrics_option(Command command, std::optional<Address>& address);

// Serves the metrics of `runtime`, which must outlive the result, on /metrics. Adds those of the
// process itself, which are sampled at each request. Returns null if `address` is not set.
Result<std::unique_ptr<HttpServer>> start_metrics_server(const std::optional<Address>& address,
                                                         ProcessRuntime& runtime,
                                                         MonitoredProcess process);

// Fails if `address` is set and cannot be bound now. Leaves no thread running.
Result<void> check_metrics_address(const std::optional<Address>& address);

}  // namespace capfs
