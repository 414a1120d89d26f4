#include "client/use_reporter.h"

#include "client/client_records.h"
#include "protocol/file_use.pb.h"

namespace capfs {
namespace {

// Keeps the report behind the transfer that the first use starts.
constexpr Duration kFirstReportDelay = 250ms;
// The kernel serves some reads of an open file without a request.
constexpr Duration kOpenFileInterval = 60s;
constexpr Duration kFlushTimeout = 1s;
constexpr size_t kMaxPendingUseCount = 262144;
constexpr int kMaxReportedUseCount = 2048;

}  // namespace

void UseReporter::start_reports() {
  if (!is_enabled_) return;
  if (records_ != nullptr) {
    const size_t use_count = std::min(records_->use_count.load(), records_->uses.size());
    for (const auto& use : std::span(records_->uses).first(use_count))
      add_use(use.inode_id, use.time);
  }
  tasks_.spawn(record_open_files());
}

void UseReporter::record_use(InodeId inode_id) {
  if (!is_enabled_) return;
  const TimePoint now = loop_.get_time();
  const TimePoint previous_time = add_use(inode_id, now);
  // A series of reads takes one element for each second.
  if (records_ == nullptr || previous_time.time_since_epoch() / 1s == now.time_since_epoch() / 1s)
    return;
  records_->uses[records_->use_count % records_->uses.size()] = {inode_id, now};
  ++records_->use_count;
}

TimePoint UseReporter::add_use(InodeId inode_id, TimePoint time) {
  const auto [position, is_new] = pending_uses_.try_emplace(get_shard_id(inode_id));
  TimePoint previous_time = TimePoint::min();
  if (position->second.size() < kMaxPendingUseCount) {
    TimePoint& use_time = position->second.try_emplace(inode_id, previous_time).first->second;
    previous_time = std::exchange(use_time, std::max(use_time, time));
  }
  if (is_new) tasks_.spawn(send_reports(position->first));
  return previous_time;
}

Task<> UseReporter::flush_reports() {
  is_flushing_ = true;
  changed_.notify_all();
  const TimePoint deadline = loop_.get_time() + kFlushTimeout;
  while (!pending_uses_.empty() && loop_.get_time() < deadline) {
    co_await changed_.wait_for(deadline - loop_.get_time());
  }
}

Task<> UseReporter::record_open_files() {
  while (true) {
    for (const auto& [handle, file] : open_files_) record_use(file->inode->id);
    co_await sleep_for(loop_, kOpenFileInterval);
  }
}

Task<> UseReporter::send_reports(ShardId shard_id) {
  Session& session = sessions_.get_session(shard_id);
  Uses& uses = pending_uses_.at(shard_id);
  co_await wait_unless_flushing(kFirstReportDelay);
  while (!uses.empty()) {
    if (!co_await session.wait_for_lease()) break;
    proto::ReportUsesRequest request;
    Uses sent_uses;
    while (!uses.empty() && request.uses_size() < kMaxReportedUseCount) {
      const auto [inode_id, time] = *sent_uses.insert(uses.extract(uses.begin())).position;
      proto::ReportUsesRequest::Use& use = *request.add_uses();
      use.set_inode_id(inode_id);
      use.set_age_ms((loop_.get_time() - time) / 1ms);
    }
    const auto response = co_await session.query<proto::ReportUsesResponse>(std::move(request));
    if (has_error(response, ErrorCode::kSessionFenced)) uses.merge(sent_uses);
    if (!response) {
      co_await sleep_for(loop_, kFirstReportDelay);
    } else if (sent_uses.size() < kMaxReportedUseCount) {
      co_await wait_unless_flushing(response->interval_ms() * 1ms);
    }
  }
  pending_uses_.erase(shard_id);
  if (records_ != nullptr && pending_uses_.empty()) records_->use_count = 0;
  changed_.notify_all();
}

Task<> UseReporter::wait_unless_flushing(Duration duration) {
  const TimePoint deadline = loop_.get_time() + duration;
  while (!is_flushing_ && loop_.get_time() < deadline) {
    co_await changed_.wait_for(deadline - loop_.get_time());
  }
}

}  // namespace capfs
