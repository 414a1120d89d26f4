#include "client/session_record.h"

#include <algorithm>

#include "base/check.h"

namespace capfs {
namespace {

constexpr const char* kRecordPath = "sessions";
constexpr uint32_t kRecordMagic = 0x53534643;  // "CFSS"
constexpr uint32_t kRecordFormatVersion = 2;
// Of one shard. Each is from another process, so the lease of an older one has ended.
constexpr ptrdiff_t kMaxUnclosedSessionCount = 16;

proto::CloseSessionRequest make_close_request(const proto::SessionHandle& session, ShardId shard_id,
                                              std::span<const SyncedFile> synced_files) {
  proto::CloseSessionRequest request;
  *request.mutable_session() = session;
  for (const SyncedFile& file : synced_files) {
    if (get_shard_id(file.inode_id) == shard_id && file.session_id == session.session_id()) {
      request.add_synced_inode_ids(file.inode_id);
    }
  }
  return request;
}

bool has_unlisted_session(const proto::SessionFile& record, ShardId shard_id) {
  const SessionId session_id = record.sessions(static_cast<int>(shard_id)).session_id();
  return session_id != 0 &&
         std::ranges::none_of(record.unclosed_sessions(), [&](const proto::UnclosedSession& entry) {
           return entry.shard_id() == shard_id && entry.session().session_id() == session_id;
         });
}

}  // namespace

proto::SessionFile read_session_record(Disk& disk, const std::string& cluster_id,
                                       const std::string& instance_id,
                                       const ClientRecords* records) {
  proto::SessionFile record;
  if (records != nullptr && records->session_change_count > 0) {
    const auto& copy = records->session_files[records->session_change_count % 2];
    if (record.ParseFromArray(copy.bytes.data(), static_cast<int>(copy.size))) return record;
  }
  auto content = read_checked_file(disk, kRecordPath, kRecordMagic, kRecordFormatVersion);
  if (has_error(content, ErrorCode::kNotSupported)) {
    content = read_checked_file(disk, kRecordPath, kRecordMagic, /*format_version=*/1);
  }
  if (!content || !record.ParseFromString(*content) || instance_id.empty() ||
      record.instance_id() != instance_id || record.cluster_id() != cluster_id) {
    record.Clear();
  }
  record.set_cluster_id(cluster_id);
  record.set_instance_id(instance_id);
  return record;
}

void copy_session_record(const proto::SessionFile& record, ClientRecords& records) {
  auto& copy = records.session_files[(records.session_change_count + 1) % 2];
  copy.size = record.ByteSizeLong();
  CAPFS_CHECK(record.SerializeToArray(copy.bytes.data(), static_cast<int>(copy.bytes.size())),
              "size={}", copy.size);
  ++records.session_change_count;
}

Result<void> write_session_record(Disk& disk, const proto::SessionFile& record) {
  const std::string content = record.SerializeAsString();
  Result<void> result = write_checked_file(disk, kRecordPath, kRecordMagic, kRecordFormatVersion,
                                           content, /*should_sync=*/false);
  if (!has_error(result, ErrorCode::kNoSpace) ||
      !overwrite_checked_file(disk, kRecordPath, kRecordMagic, kRecordFormatVersion, content)) {
    return result;
  }
  return {};
}

void retain_session(proto::SessionFile& record, ShardId shard_id) {
  if (!has_unlisted_session(record, shard_id)) return;
  auto& entries = *record.mutable_unclosed_sessions();
  if (std::ranges::count(entries, shard_id, &proto::UnclosedSession::shard_id) >=
      kMaxUnclosedSessionCount) {
    entries.erase(std::ranges::find(entries, shard_id, &proto::UnclosedSession::shard_id));
  }
  proto::UnclosedSession& entry = *entries.Add();
  entry.set_shard_id(shard_id);
  *entry.mutable_session() = record.sessions(static_cast<int>(shard_id));
}

void erase_unclosed_sessions(proto::SessionFile& record, ShardId shard_id) {
  auto& entries = *record.mutable_unclosed_sessions();
  entries.erase(std::ranges::remove(entries, shard_id, &proto::UnclosedSession::shard_id).begin(),
                entries.end());
}

std::vector<proto::CloseSessionRequest> make_close_requests(
    const proto::SessionFile& record, ShardId shard_id, std::span<const SyncedFile> synced_files) {
  std::vector<proto::CloseSessionRequest> requests;
  for (const proto::UnclosedSession& entry : record.unclosed_sessions()) {
    if (entry.shard_id() != shard_id) continue;
    requests.push_back(make_close_request(entry.session(), shard_id, synced_files));
  }
  if (has_unlisted_session(record, shard_id)) {
    requests.push_back(
        make_close_request(record.sessions(static_cast<int>(shard_id)), shard_id, synced_files));
  }
  std::ranges::reverse(requests);
  return requests;
}

}  // namespace capfs
