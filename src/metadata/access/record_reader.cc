#include "metadata/access/record_reader.h"

namespace capfs::files {
namespace {

constexpr Duration kCallTimeout = 500ms;
constexpr Duration kRetryDelay = 200ms;
constexpr Duration kMaxUnusedProbeDuration = 30s;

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
  const OutageKey shard_key(shard_id, "");
  auto outage = refusal_times_.find(shard_key);
  if (outage == refusal_times_.end() && !refusal_times_.empty()) {
    outage = refusal_times_.find({shard_id, request.SerializeAsString()});
  }
  if (outage != refusal_times_.end()) {
    outage->second = context_.get_loop().get_time();
  } else {
    Result<proto::ReadRecordResponse> record = co_await query_shard(shard_id, request);
    if (record) co_return record;
    const OutageKey key = has_error(record, ErrorCode::kBusy)
                              ? OutageKey(shard_id, request.SerializeAsString())
                              : shard_key;
    const bool has_term_ended =
        shard_id == context_.get_shard_id() && has_error(record, ErrorCode::kNotLeader);
    if (!has_term_ended && refusal_times_.emplace(key, context_.get_loop().get_time()).second) {
      probes_.spawn(probe_outage(key, std::move(request)));
    }
  }
  co_return make_error(ErrorCode::kOverloaded,
                       "the authorization needs a record of shard_id={}, which is unavailable",
                       shard_id);
}

Task<Result<proto::ReadRecordResponse>> RecordReader::query_shard(
    ShardId shard_id, proto::ReadRecordRequest request) {
  if (shard_id == context_.get_shard_id()) {
    const Promise<Result<proto::ReadRecordResponse>> promise(context_.get_loop());
    TaskScope read_task;
    read_task.spawn(forward_record(participant_.read_record(std::move(request)), promise));
    auto record = co_await promise.wait_for(kCallTimeout);
    if (record) co_return *std::move(record);
    co_return make_error(ErrorCode::kTimeout, "the store has not answered within timeout={}ms",
                         kCallTimeout / 1ms);
  }
  ForwardingClient& leader = leaders_.try_emplace(shard_id, context_, shard_id).first->second;
  CAPFS_CO_ASSIGN_OR_RETURN(auto reply, co_await leader.call_hedged<proto::ReadRecordResponse>(
                                            std::move(request), {.timeout = kCallTimeout}));
  co_return std::move(reply.body);
}

Task<> RecordReader::probe_outage(OutageKey key, proto::ReadRecordRequest request) {
  EventLoop& loop = context_.get_loop();
  const bool is_frozen_record = !key.second.empty();
  while (loop.get_time() < refusal_times_.at(key) + kMaxUnusedProbeDuration) {
    co_await sleep_for(loop, kRetryDelay);
    const Result<proto::ReadRecordResponse> record = co_await query_shard(key.first, request);
    if (record || has_error(record, ErrorCode::kBusy) != is_frozen_record) break;
  }
  refusal_times_.erase(key);
}

}  // namespace capfs::files
