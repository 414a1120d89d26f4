#pragma once

// The directory that `capfs init` and `capfs dev up` create. No file in it holds a path, so it can
// be moved, and each machine can receive a part of it:
//
//   cluster.toml
//   authority.pem                the key of the certificate authority; no process reads it
//   credentials/NAME.pem         for each server, "administrator" and "worker"
//   new-file-system              the creation token, until the first metadata server takes it

#include <filesystem>
#include <optional>

#include "base/cluster_config.h"
#include "cli/command_line.h"

namespace capfs {

inline constexpr const char* kClusterFileName = "cluster.toml";
inline constexpr const char* kAuthorityFileName = "authority.pem";

// The settings of a new cluster that the user may choose.
struct ClusterSettings {
  std::optional<uint32_t> shard_count;
  std::optional<uint32_t> metadata_replica_count;
  std::optional<uint32_t> data_replica_count;
  std::optional<Duration> lease_duration;
};

void add_cluster_settings_options(Command command, ClusterSettings& settings,
                                  uint32_t default_shard_count = 1);

// Returns a configuration with a random ID, and servers named "metadata-K" and "data-K" that have
// no address yet.
ClusterConfig make_cluster_config(const ClusterSettings& settings, size_t metadata_server_count,
                                  size_t data_server_count);

// Creates `directory` if it is missing. Fails, and changes no file, if `config` is invalid or the
// directory has a configuration or keys. Writes cluster.toml last.
Result<void> create_cluster_directory(const std::filesystem::path& directory,
                                      const ClusterConfig& config);

// Lets the next start of the cluster in `directory` create a file system.
Result<void> issue_creation_token(const std::filesystem::path& directory);

// Like std::filesystem::create_directories().
Result<void> ensure_directory(const std::filesystem::path& directory);
// Does not follow a symbolic link. Returns false after any error.
bool is_existing_path(const std::filesystem::path& path);

}  // namespace capfs
