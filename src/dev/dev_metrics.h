#pragma once

// What `capfs dev up --metrics` adds.

#include "dev/daemon_directory.h"

namespace capfs {

// The port depends only on `id`, because each cluster has a loopback address of its own. Fails if
// the index of `id` is too large.
Result<Address> get_metrics_address(const std::string& host, DaemonId id);

// Writes a Prometheus configuration that scrapes the daemons, under the job names of
// packaging/monitoring/prometheus.yml.
Result<void> write_prometheus_config(const std::filesystem::path& path, const std::string& host,
                                     const std::vector<DaemonId>& server_ids,
                                     const std::vector<DaemonId>& client_ids);

}  // namespace capfs
