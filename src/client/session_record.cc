#include "client/session_record.h"

namespace capfs {
namespace {

constexpr const char* kRecordPath = "sessions";
constexpr uint32_t kRecordMagic = 0x53534643;  // "CFSS"
constexpr uint32_t kRecordFormatVersion = 1;

}  // namespace

proto::SessionFile read_session_record(Disk& disk, const std::string& cluster_id,
                                       const std::string& instance_id) {
  proto::SessionFile record;
  const auto content = read_checked_file(disk, kRecordPath, kRecordMagic, kRecordFormatVersion);
  if (!content || !record.ParseFromString(*content) || instance_id.empty() ||
      record.instance_id() != instance_id || record.cluster_id() != cluster_id) {
    record.Clear();
  }
  record.set_cluster_id(cluster_id);
  record.set_instance_id(instance_id);
  return record;
}

Result<void> write_session_record(Disk& disk, const proto::SessionFile& record) {
  return write_checked_file(disk, kRecordPath, kRecordMagic, kRecordFormatVersion,
                            record.SerializeAsString(), /*should_sync=*/false);
}

proto::CloseSessionRequest make_close_request(const proto::SessionFile& record, ShardId shard_id,
                                              std::span<const SyncedFile> synced_files) {
  proto::CloseSessionRequest request;
  *request.mutable_session() = record.sessions(static_cast<int>(shard_id));
  for (const SyncedFile& file : synced_files) {
    if (get_shard_id(file.inode_id) == shard_id &&
        file.session_id == request.session().session_id()) {
      request.add_synced_inode_ids(file.inode_id);
    }
  }
  return request;
}

}  // namespace capfs
