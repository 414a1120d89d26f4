#pragma once

// The input of `capfs init --hosts`; see docs/configuration.md.

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "rpc/transport.h"

namespace capfs {

// Gives the servers of one kind that share a host different ports.
class DefaultPorts {
 public:
  static DefaultPorts for_metadata_servers() { return {7100, 100}; }
  static DefaultPorts for_data_servers() { return {7000, 1}; }

  uint32_t allocate_port(const std::string& host) {
    return first_port_ + (port_stride_ * server_counts_[host]++);
  }

 private:
  DefaultPorts(uint32_t first_port, uint32_t port_stride)
      : first_port_(first_port), port_stride_(port_stride) {}

  uint32_t first_port_;
  uint32_t port_stride_;
  std::map<std::string, uint32_t> server_counts_;
};

struct ClusterPlan {
  ClusterConfig config;
  std::vector<PeerIdentity> workers;  // In addition to the default certificate.
};

// An error starts with "`path`:line: ".
Result<ClusterPlan> read_hosts_file(const std::filesystem::path& path);

size_t count_failure_domains(const std::vector<ServerConfig>& servers);

}  // namespace capfs
