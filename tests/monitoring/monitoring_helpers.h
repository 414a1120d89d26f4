#pragma once

#include "base/config_file.h"
#include "cli/cli_test_helpers.h"
#include "rpc/http_client.h"
#include "support/background_program.h"

namespace capfs {

inline constexpr std::string_view kHostileName = "<img src=x>\"'&amp;\n</td>\xff\\";
// The result of escape_bytes().
inline constexpr std::string_view kEscapedName = R"(<img src=x>\x22'&amp;\x0a</td>\xff\x5c)";

// The cluster's own loopback address, on which a test can use any port.
inline std::string get_cluster_host(const DevCluster& cluster) {
  return read_cluster_config(cluster.get_cluster_file()).value().data_servers[0].address.host;
}

// Mounts the cluster on the directory "hostile", as a client with the name kHostileName.
inline std::vector<std::string> make_hostile_mount_command(const DevCluster& cluster,
                                                           const Address& metrics_address) {
  const std::filesystem::path& directory = cluster.get_temporary_directory();
  std::filesystem::create_directory(directory / "hostile");
  return add_namespace_option({get_capfs_path(), "mount", directory / "hostile", "--cluster",
                               cluster.get_cluster_file(), "--cache-directory", directory / "cache",
                               "--name", std::string(kHostileName), "--metrics-listen",
                               metrics_address.format()});
}

}  // namespace capfs
