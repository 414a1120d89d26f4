#include "cli/cluster_directory.h"

#include <sys/stat.h>

#include <algorithm>
#include <random>

#include "base/text.h"
#include "base/whole_file.h"
#include "cli/process_runtime.h"
#include "metadata/topology/creation_token.h"
#include "rpc/certificates.h"

namespace capfs {
namespace {

std::vector<ServerConfig> make_servers(std::string_view prefix, size_t server_count) {
  std::vector<ServerConfig> servers(server_count);
  for (size_t index = 0; index < server_count; ++index) {
    servers[index].name = fmt::format("{}-{}", prefix, index);
  }
  return servers;
}

}  // namespace

void add_cluster_settings_options(Command command, ClusterSettings& settings,
                                  uint32_t default_shard_count) {
  command.add_count({"--shards", fmt::format("Metadata shards; default: {}", default_shard_count)},
                    settings.shard_count, 1, kMaxShardCount);
  command.add_count(
      {"--metadata-replicas", "Of each shard; default: 5, or one per metadata server"},
      settings.metadata_replica_count, 1, kMaxReplicaCount);
  command.add_count({"--data-replicas", "Copies of each chunk; default: 3, or one per data server"},
                    settings.data_replica_count, 1, kMaxReplicaCount);
  command.add_duration({"--lease", "Duration of a client's lease; default: 10s"},
                       settings.lease_duration);
}

ClusterConfig make_cluster_config(const ClusterSettings& settings, size_t metadata_server_count,
                                  size_t data_server_count) {
  ClusterConfig config;
  std::random_device random;
  config.cluster_id = fmt::format("{:08x}{:08x}{:08x}", random(), random(), random());
  config.shard_count = settings.shard_count.value_or(config.shard_count);
  config.metadata_replica_count = settings.metadata_replica_count;
  config.data_replica_count = settings.data_replica_count.value_or(
      std::min<size_t>(config.data_replica_count, data_server_count));
  config.lease_duration = settings.lease_duration.value_or(config.lease_duration);
  config.metadata_servers = make_servers("metadata", metadata_server_count);
  config.data_servers = make_servers("data", data_server_count);
  return config;
}

Result<void> create_cluster_directory(const std::filesystem::path& directory,
                                      const ClusterConfig& config) {
  const std::filesystem::path cluster_file = directory / kClusterFileName;
  const std::filesystem::path authority_file = directory / kAuthorityFileName;
  const std::filesystem::path credentials_directory =
      get_credentials_path(cluster_file, kWorkerName).parent_path();
  CAPFS_RETURN_IF_ERROR(parse_cluster_config(format_cluster_config(config), kClusterFileName));
  for (const std::filesystem::path& path : {cluster_file, authority_file, credentials_directory}) {
    if (!is_existing_path(path)) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "{} already exists, and a cluster's configuration and keys are never "
                      "overwritten; choose another directory",
                      escape_bytes(path.native()));
  }
  CAPFS_RETURN_IF_ERROR(ensure_directory(directory));
  // Of two concurrent commands, one fails here.
  if (::mkdir(credentials_directory.c_str(), S_IRWXU) != 0) {
    return make_system_error(errno, "create " + escape_bytes(credentials_directory.native()));
  }

  CAPFS_ASSIGN_OR_RETURN(const CertificateAuthority authority,
                         create_certificate_authority(config.cluster_id));
  CAPFS_RETURN_IF_ERROR(write_certificate_authority(authority_file, authority));
  std::vector<PeerIdentity> identities{{Role::kAdministrator, kAdministratorName},
                                       {Role::kWorker, kWorkerName}};
  for (const auto* servers : {&config.metadata_servers, &config.data_servers}) {
    for (const ServerConfig& server : *servers) identities.push_back({Role::kServer, server.name});
  }
  for (const PeerIdentity& identity : identities) {
    CAPFS_ASSIGN_OR_RETURN(const Credentials credentials, issue_credentials(authority, identity));
    CAPFS_RETURN_IF_ERROR(
        write_credentials(get_credentials_path(cluster_file, identity.name), credentials));
  }
  CAPFS_RETURN_IF_ERROR(issue_creation_token(directory));
  return write_cluster_config(cluster_file, config);
}

Result<void> issue_creation_token(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kCreationTokenName;
  if (is_existing_path(path)) return {};
  return write_whole_file(path, "", S_IRUSR | S_IWUSR);
}

Result<void> ensure_directory(const std::filesystem::path& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (!error) return {};
  return make_system_error(error.value(), "create " + escape_bytes(directory.native()));
}

bool is_existing_path(const std::filesystem::path& path) {
  struct stat status{};
  return ::lstat(path.c_str(), &status) == 0;
}

}  // namespace capfs
