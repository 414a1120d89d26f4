#include "metadata/access/record_reader.h"

namespace capfs::files {
namespace {

constexpr Duration kCallTimeout = 500ms;
constexpr Duration kRetryDelay = 200ms;

Task<> forward_record(Task<Result<proto::ReadRecordResponse>> read,
                      Promise<Result<proto::ReadRecordResponse>> promise) {
  promise.set_value(co_await read);
}

}  // namespace

Task<Result<proto::Attributes>> RecordReader::read_inode(InodeId inode_id) {
  proto::ReadRecordRequest request;
  request.set_inode_id(inode_id);
  CAPFS_CO_ASSIGN_OR_RETURN(auto record,
                            co_await read_record(get_shard_id(inode_id), std::move(request)));
  if (record.has_inode()) co_return std::move(*record.mutable_inode());
  co_return make_error(ErrorCode::kStaleInode, "inode_id={} does not exist", inode_id);
}

Task<Result<proto::DirectoryEntry>> RecordReader::read_entry(InodeId parent_id, std::string name) {
  proto::ReadRecordRequest request;
  request.mutable_entry()->set_parent_id(parent_id);
  request.mutable_entry()->set_name(std::move(name));
  CAPFS_CO_ASSIGN_OR_RETURN(const auto record,
                            co_await read_record(get_shard_id(parent_id), std::move(request)));
  co_return record.entry();
}

Task<Result<proto::ReadRecordResponse>> RecordReader::read_record(
    ShardId shard_id, proto::ReadRecordRequest request) {
  if (shard_id >= context_.get_config().shard_count) co_return proto::ReadRecordResponse();
  if (context_.get_loop().get_time() >= retry_times_[shard_id]) {
    if (shard_id == context_.get_shard_id()) {
      const Promise<Result<proto::ReadRecordResponse>> promise(context_.get_loop());
      TaskScope read_task;
      read_task.spawn(forward_record(participant_.read_record(std::move(request)), promise));
      auto record = co_await promise.wait_for(kCallTimeout);
      if (record && *record) co_return *std::move(record);
      if (!record) retry_times_[shard_id] = context_.get_loop().get_time() + kRetryDelay;
    } else {
      LeaderClient& leader =
          leaders_.try_emplace(shard_id, context_.get_endpoint(), context_.get_config(), shard_id)
              .first->second;
      auto reply = co_await leader.call_hedged<proto::ReadRecordResponse>(
          &context_.get_loop(), std::move(request), {.timeout = kCallTimeout});
      if (reply) co_return std::move(reply->body);
      retry_times_[shard_id] = context_.get_loop().get_time() + kRetryDelay;
    }
  }
  co_return make_error(ErrorCode::kOverloaded,
                       "the authorization needs a record of shard_id={}, which is unavailable",
                       shard_id);
}

}  // namespace capfs::files
