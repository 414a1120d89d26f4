#pragma once

#include "backup/object_store.h"
#include "cli/operations/administrator_session.h"
#include "metadata/backup/backup.pb.h"

namespace capfs {

struct BackupOptions : AdministratorOptions {
  std::string target;
  std::string s3_endpoint;
  bool has_data = false;
  uint64_t max_bytes_per_second = 0;
  std::optional<uint32_t> kept_count;
  std::optional<uint32_t> backup_number;
  std::string source_path;
  std::string destination_path;
};

// Returns "N inodes in N shards of the cluster ID, as of TIME".
std::string describe_backup(const proto::BackupManifest& manifest);

// The commands for backups with data. `store` is the opened target.
Result<void> run_data_create(const BackupOptions& options, std::shared_ptr<ObjectStore> store);
Result<void> run_data_list(std::shared_ptr<ObjectStore> store);
Result<void> run_data_verify(const BackupOptions& options, std::shared_ptr<ObjectStore> store);
Result<void> run_data_restore(const BackupOptions& options, std::shared_ptr<ObjectStore> store);

}  // namespace capfs
