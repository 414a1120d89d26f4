#pragma once

// Requests from any process to the client behind a mount, through ioctl(). `path` is a regular file
// or a directory on the mount that the caller may read. Each function blocks, and fails with
// kInvalidArgument if `path` is not on a capfs mount.

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "base/metrics.h"
#include "base/result.h"
#include "client/client.h"
#include "protocol/trash.pb.h"

namespace capfs {

// Returns Metrics::format_text() of the client.
Result<std::string> read_mount_metrics(const std::filesystem::path& path);

// Returns Metrics::get_value() of the client.
Result<double> read_mount_metric(const std::filesystem::path& path, const std::string& name,
                                 const Metrics::Labels& labels = {});

// Accepts the last committed version of the regular file `path`, which the caller must be permitted
// to write. See RecoveryRequest for `requires_synced_size`.
Result<RecoveryResult> recover_file(const std::filesystem::path& path,
                                    bool requires_synced_size = false);

// Commits the writes that any client has buffered for the regular file `path`. Fails if the file is
// incomplete. Seals no write-once file in a directory that the caller may read.
Result<void> flush_file(const std::filesystem::path& path);

// Like flush_file(), also for a directory. The result increases with each later change to the
// file's content or to the directory's entries.
Result<uint64_t> get_data_version(const std::filesystem::path& path);

// Makes the next mkdir() of `path` on this mount use the shard of `inode_id`.
Result<void> set_placement_hint(const std::filesystem::path& path, InodeId inode_id);

// A change ignores the fields without a value.
struct DirectoryPolicy {
  std::optional<bool> is_write_once = std::nullopt;
  std::optional<uint32_t> trash_retention_seconds = std::nullopt;  // 0 disables the trash.
};
Result<DirectoryPolicy> get_directory_policy(const std::filesystem::path& path);
// These two use `path` only in messages.
Result<DirectoryPolicy> get_directory_policy(const FileDescriptor& directory,
                                             const std::filesystem::path& path);
// Changes no subdirectory. The caller must own `directory`, or have CAP_FOWNER.
Result<void> set_directory_policy(const FileDescriptor& directory,
                                  const std::filesystem::path& path, DirectoryPolicy policy);

// Returns the quotas that apply to the directory `path`, the outermost first.
Result<proto::QuotaReport> read_directory_quotas(const std::filesystem::path& path);

// `directory` is a readable descriptor of `path`.
Result<proto::TrashCommandResult> send_trash_command(const FileDescriptor& directory,
                                                     const std::filesystem::path& path,
                                                     const proto::TrashCommand& command);

// Makes the client fetch the files at or below `path` while they are being written, and then calls
// `handle_start`. Returns only if that fails or the mount ends. It opens no regular file.
Result<void> follow_path(const std::filesystem::path& path,
                         const std::function<void()>& handle_start);

// Run Cache::verify_entries() and Cache::clear_entries(). The caller must be root or the user of
// the mount's daemon.
Result<CachePassResult> verify_mount_cache(const std::filesystem::path& path);
Result<CachePassResult> clear_mount_cache(const std::filesystem::path& path);

}  // namespace capfs
