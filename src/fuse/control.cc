#include "fuse/control.h"

#include <fcntl.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <span>
#include <thread>

#include "base/file_descriptor.h"
#include "base/text.h"
#include "fuse/control_messages.h"
#include "protocol/quota.pb.h"

namespace capfs {
namespace {

std::string quote_path(const std::filesystem::path& path) {
  return fmt::format("\"{}\"", escape_bytes(path.native()));
}

Result<int> convert_ioctl_result(int result, const std::string& name) {
  if (result >= 0) return result;
  if (errno == ENOTTY) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not on a capfs mount", name);
  }
  return make_system_error(errno, "ioctl on " + name);
}

Result<int> send_ioctl(const FileDescriptor& file, const std::string& name, unsigned command,
                       void* message) {
  return convert_ioctl_result(ioctl(file.get(), command, message), name);
}

// Sends a command that needs a token of kWriteTokenAttributeName. `set_token` puts it in `message`.
Result<int> send_change(const FileDescriptor& directory, const std::string& name, unsigned command,
                        void* message, const std::function<void(uint64_t)>& set_token) {
  // A takeover or a restart of the daemon discards the token.
  constexpr int kMaxAttemptCount = 16;
  for (int attempt_count = 1;; ++attempt_count) {
    uint64_t token = 0;
    if (getrandom(&token, sizeof(token), 0) < 0) return make_system_error(errno, "getrandom");
    if (fsetxattr(directory.get(), fuse::kWriteTokenAttributeName, &token, sizeof(token), 0) != 0 &&
        errno != EOPNOTSUPP) {
      return make_system_error(errno, "cannot change " + name);
    }
    set_token(token);
    const int result = ioctl(directory.get(), command, message);
    if (result >= 0 || errno != EROFS || attempt_count == kMaxAttemptCount) {
      return convert_ioctl_result(result, name);
    }
  }
}

Result<int> send_command(const std::filesystem::path& path, int access_mode, unsigned command,
                         void* message) {
  const std::string name = quote_path(path);
  std::error_code error;
  if (std::filesystem::is_other(path, error)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is neither a regular file nor a directory",
                      name);
  }
  const FileDescriptor file(open(path.c_str(), access_mode | O_CLOEXEC));
  if (!file.is_open()) return make_system_error(errno, "cannot open " + name);
  return send_ioctl(file, name, command, message);
}

Result<CachePassResult> send_cache_command(const std::filesystem::path& path, unsigned command) {
  CachePassResult result;
  CAPFS_RETURN_IF_ERROR(send_command(path, O_RDONLY, command, &result));
  return result;
}

// An open of another mount's write-once file would seal it. Returns false if `path` is no such
// file, and also if it or its directory is inaccessible: an open then decides.
Result<bool> flush_unsealed_file(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::path target =
      std::filesystem::is_symlink(path, error) ? std::filesystem::canonical(path, error) : path;
  if (error || eaccess(target.c_str(), R_OK) != 0) return false;
  const FileDescriptor directory(
      open((target.parent_path() / ".").c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  fuse::EntryNameMessage message{};
  target.filename().native().copy(message.name.data(), message.name.size() - 1);
  const int result = ioctl(directory.get(), fuse::kFlushUnsealedCommand, &message);
  if (result >= 0 || !directory.is_open() || errno == ENOTTY) return result > 0;
  return make_system_error(errno, fmt::format("ioctl on \"{}\"", escape_bytes(path.native())));
}

}  // namespace

Result<std::string> read_mount_metrics(const std::filesystem::path& path) {
  std::string text;
  fuse::MetricsTextMessage message{};
  do {
    message.offset = text.size();
    CAPFS_RETURN_IF_ERROR(send_command(path, O_RDONLY, fuse::kReadMetricsTextCommand, &message));
    text.append(message.data.data(),
                std::min(message.data.size(), message.total_size - text.size()));
  } while (text.size() < message.total_size);
  return text;
}

Result<double> read_mount_metric(const std::filesystem::path& path, const std::string& name,
                                 const Metrics::Labels& labels) {
  std::string query = name + '\0';
  for (const auto& [label, value] : labels) query += label + '\0' + value + '\0';
  fuse::MetricValueMessage message{.query_size = static_cast<uint32_t>(query.size())};
  if (query.size() > message.query.size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the metric name and labels have {} bytes; the limit is {}", query.size(),
                      message.query.size());
  }
  std::ranges::copy(query, message.query.begin());
  CAPFS_RETURN_IF_ERROR(send_command(path, O_RDONLY, fuse::kReadMetricValueCommand, &message));
  return message.value;
}

Result<RecoveryResult> recover_file(const std::filesystem::path& path, bool requires_synced_size) {
  fuse::RecoverMessage message{};
  message.requires_synced_size = requires_synced_size ? 1 : 0;
  CAPFS_RETURN_IF_ERROR(send_command(path, O_WRONLY, fuse::kRecoverCommand, &message));
  RecoveryResult result{.saved_size = message.saved_size,
                        .is_removed = message.is_removed != 0,
                        .is_refused = message.is_refused != 0};
  for (const auto& [begin, end] : std::span(message.lost_ranges).first(message.lost_range_count)) {
    result.lost_ranges.add(begin, end);
  }
  return result;
}

Result<void> flush_file(const std::filesystem::path& path) {
  CAPFS_ASSIGN_OR_RETURN(const bool is_flushed, flush_unsealed_file(path));
  if (is_flushed) return {};
  CAPFS_RETURN_IF_ERROR(send_command(path, O_RDONLY, fuse::kFlushCommand, nullptr));
  return {};
}

Result<uint64_t> get_data_version(const std::filesystem::path& path) {
  // The wait has a limit, because the writer may be the caller or wait for it.
  constexpr std::chrono::seconds kCloseTimeout = 30s;
  constexpr Duration kMaxPollInterval = 100ms;
  const auto deadline = std::chrono::steady_clock::now() + kCloseTimeout;
  for (Duration interval = 1ms;; interval = std::min(2 * interval, kMaxPollInterval)) {
    uint64_t data_version = 0;
    // The result is 1 for a write-once file that this mount is still writing.
    CAPFS_ASSIGN_OR_RETURN(
        const int result,
        send_command(path, O_RDONLY, fuse::kGetDataVersionCommand, &data_version));
    if (result == 0) return data_version;
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kBusy,
                        "the write-once file {} is still open for writing on this mount after {} s",
                        quote_path(path), kCloseTimeout.count());
    }
    std::this_thread::sleep_for(interval);
  }
}

Result<void> set_placement_hint(const std::filesystem::path& path, InodeId inode_id) {
  fuse::PlacementMessage message{.inode_id = inode_id};
  path.filename().native().copy(message.name.data(), kMaxNameLength);
  CAPFS_RETURN_IF_ERROR(send_command(path.parent_path(), O_RDONLY | O_DIRECTORY,
                                     fuse::kSetPlacementCommand, &message));
  return {};
}

Result<DirectoryPolicy> get_directory_policy(const std::filesystem::path& path) {
  const FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return make_system_error(errno, "cannot open " + quote_path(path));
  return get_directory_policy(directory, path);
}

Result<DirectoryPolicy> get_directory_policy(const FileDescriptor& directory,
                                             const std::filesystem::path& path) {
  fuse::PolicyMessage message{};
  CAPFS_RETURN_IF_ERROR(send_ioctl(directory, quote_path(path), fuse::kGetPolicyCommand, &message));
  return DirectoryPolicy{.is_write_once = message.is_write_once != 0,
                         .trash_retention_seconds = message.trash_retention_seconds};
}

Result<void> set_directory_policy(const FileDescriptor& directory,
                                  const std::filesystem::path& path, DirectoryPolicy policy) {
  fuse::PolicyChangeMessage message{
      .policy = {.is_write_once = fuse::kUnchangedPolicy,
                 .trash_retention_seconds =
                     policy.trash_retention_seconds.value_or(fuse::kUnchangedPolicy)}};
  if (policy.is_write_once) message.policy.is_write_once = *policy.is_write_once ? 1 : 0;
  CAPFS_RETURN_IF_ERROR(send_change(directory, quote_path(path), fuse::kSetPolicyCommand, &message,
                                    [&message](uint64_t token) { message.write_token = token; }));
  return {};
}

Result<proto::QuotaReport> read_directory_quotas(const std::filesystem::path& path) {
  fuse::QuotasMessage message{};
  CAPFS_RETURN_IF_ERROR(
      send_command(path, O_RDONLY | O_DIRECTORY, fuse::kGetQuotasCommand, &message));
  proto::QuotaReport report;
  if (message.size <= message.data.size() &&
      report.ParseFromArray(message.data.data(), static_cast<int>(message.size))) {
    return report;
  }
  return make_error(ErrorCode::kCorrupt, "cannot parse the quotas of size={}", message.size);
}

Result<proto::TrashCommandResult> send_trash_command(const FileDescriptor& directory,
                                                     const std::filesystem::path& path,
                                                     const proto::TrashCommand& command) {
  const std::string name = quote_path(path);
  fuse::TrashMessage message{};
  proto::TrashCommand sent_command = command;
  const auto set_token = [&](uint64_t token) {
    sent_command.set_write_token(token);
    message.size = sent_command.SerializeAsString().copy(message.data.data(), message.data.size());
  };
  // Each token other than 0 has the same size.
  set_token(1);
  if (sent_command.ByteSizeLong() > message.data.size()) {
    return make_error(ErrorCode::kNameTooLong, "a name in {} is too long", name);
  }
  CAPFS_RETURN_IF_ERROR(command.has_restore() || command.has_purge()
                            ? send_change(directory, name, fuse::kTrashCommand, &message, set_token)
                            : send_ioctl(directory, name, fuse::kTrashCommand, &message));
  proto::TrashCommandResult result;
  if (message.size > message.data.size() ||
      !result.ParseFromArray(message.data.data(), static_cast<int>(message.size))) {
    return make_error(ErrorCode::kCorrupt, "the mount of {} has sent an invalid reply", name);
  }
  return result;
}

Result<void> follow_path(const std::filesystem::path& path,
                         const std::function<void()>& handle_start) {
  const std::string name = quote_path(path);
  std::error_code error;
  std::filesystem::path directory_path = std::filesystem::canonical(path, error);
  if (error) return make_system_error(error.value(), "cannot find " + name);
  CAPFS_RETURN_IF_ERROR(check_system_call(eaccess(path.c_str(), R_OK), "read", path));
  fuse::SubscribeMessage message{};
  if (!std::filesystem::is_directory(directory_path, error)) {
    directory_path.filename().native().copy(message.name.data(), message.name.size() - 1);
    directory_path = directory_path.parent_path();
  }
  const FileDescriptor directory(open(directory_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  CAPFS_RETURN_IF_ERROR(check_system_call(directory.get(), "open", directory_path));
  CAPFS_RETURN_IF_ERROR(send_ioctl(directory, name, fuse::kSubscribeCommand, &message));
  handle_start();
  // The repetition detects the end of the daemon.
  while (true) {
    std::this_thread::sleep_for(1s);
    CAPFS_RETURN_IF_ERROR(send_ioctl(directory, name, fuse::kSubscribeCommand, &message));
  }
}

Result<CachePassResult> verify_mount_cache(const std::filesystem::path& path) {
  return send_cache_command(path, fuse::kVerifyCacheCommand);
}

Result<CachePassResult> clear_mount_cache(const std::filesystem::path& path) {
  return send_cache_command(path, fuse::kClearCacheCommand);
}

}  // namespace capfs
