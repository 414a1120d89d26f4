#include "client/use_reporter.h"

#include "base/shard_placement.h"
#include "client/client_records.h"

namespace capfs {
namespace {

// Keeps the report behind the transfer that the first use starts.
constexpr Duration kFirstReportDelay = 250ms;
constexpr Duration kRetryDelay = 250ms;
// The kernel serves some reads of an open file without a request.
constexpr Duration kOpenFileInterval = 60s;
constexpr Duration kFlushTimeout = 1s;
constexpr size_t kMaxPendingUseCount = 262144;
constexpr int kMaxReportedUseCount = 2048;

}  // namespace

UseReporter::UseReporter(EventLoop& loop, RpcEndpoint& endpoint, SessionTable& sessions,
                         const RenamePublisher::OpenFiles& open_files, const ClientOptions& options)
    : loop_(loop),
      sessions_(sessions),
      open_files_(open_files),
      is_enabled_(options.reports_uses),
      records_(options.records),
      changed_(loop) {
  endpoint.register_message_handler<proto::UseCollectionNotice>(
      {Role::kServer}, [this](const RequestContext&, const proto::UseCollectionNotice& notice) {
        handle_collection(notice);
      });
}

void UseReporter::start_reports() {
  if (!is_enabled_) return;
  if (records_ != nullptr) {
    const size_t use_count = std::min(records_->use_count.load(), records_->uses.size());
    for (const auto& use : std::span(records_->uses).first(use_count))
      add_use(use.inode_id, use.time);
  }
  tasks_.spawn(record_open_files_periodically());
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

UseReporter::Report& UseReporter::get_pending_report(ShardId shard_id) {
  const auto [position, is_new] = pending_reports_.try_emplace(shard_id);
  if (is_new) tasks_.spawn(send_reports(shard_id));
  return position->second;
}

TimePoint UseReporter::add_use(InodeId inode_id, TimePoint time) {
  Report& report = get_pending_report(get_shard_id(inode_id));
  if (report.uses.size() >= kMaxPendingUseCount && !report.uses.contains(inode_id)) {
    report.has_lost_uses = true;
    return TimePoint::min();
  }
  TimePoint& use_time = report.uses.try_emplace(inode_id, TimePoint::min()).first->second;
  return std::exchange(use_time, std::max(use_time, time));
}

void UseReporter::handle_collection(const proto::UseCollectionNotice& notice) {
  const ShardId shard_id = notice.shard_id();
  if (!is_enabled_ || shard_id >= kMaxShardCount) return;
  // The leader repeats a notice until the session has answered.
  const std::pair round(sessions_.get_session(shard_id).get_id(), notice.round());
  if (std::exchange(last_rounds_[shard_id], round) == round) return;
  record_open_files(shard_id);
  get_pending_report(shard_id).round = notice.round();
  changed_.notify_all();
}

Task<> UseReporter::flush_reports() {
  record_open_files();
  is_flushing_ = true;
  changed_.notify_all();
  const TimePoint deadline = loop_.get_time() + kFlushTimeout;
  while (!pending_reports_.empty() && loop_.get_time() < deadline) {
    co_await changed_.wait_for(deadline - loop_.get_time());
  }
}

void UseReporter::record_open_files(std::optional<ShardId> shard_id) {
  for (const auto& [handle, file] : open_files_) {
    if (!shard_id || get_shard_id(file->inode->id) == shard_id) record_use(file->inode->id);
  }
}

Task<> UseReporter::record_open_files_periodically() {
  while (true) {
    record_open_files();
    co_await sleep_for(loop_, kOpenFileInterval);
  }
}

Task<> UseReporter::send_reports(ShardId shard_id) {
  Session& session = sessions_.get_session(shard_id);
  Report& report = pending_reports_.at(shard_id);
  co_await yield_to_loop(loop_);  // The caller adds to `report`.
  co_await wait_unless_urgent(&report, kFirstReportDelay);
  while (!report.is_empty()) {
    const bool has_backlog = report.uses.size() >= kMaxReportedUseCount;
    const Duration interval = co_await send_report(&session, std::exchange(report, {}));
    if (!has_backlog) co_await wait_unless_urgent(&report, interval);
  }
  pending_reports_.erase(shard_id);
  if (records_ != nullptr && pending_reports_.empty()) records_->use_count = 0;
  changed_.notify_all();
}

Task<Duration> UseReporter::send_report(Session* session, Report report) {
  while (true) {
    if (!co_await session->wait_for_lease()) {
      co_await sleep_for(loop_, kRetryDelay);
      continue;
    }
    proto::ReportUsesRequest request;
    auto end = report.uses.begin();
    for (; end != report.uses.end() && request.uses_size() < kMaxReportedUseCount; ++end) {
      proto::ReportUsesRequest::Use& use = *request.add_uses();
      use.set_inode_id(end->first);
      use.set_age_ms(std::min<int64_t>((loop_.get_time() - end->second) / 1ms, UINT32_MAX));
    }
    if (end == report.uses.end()) {
      request.set_has_lost_uses(report.has_lost_uses);
      request.set_completed_round(report.round);
    }
    const auto response = co_await session->query<proto::ReportUsesResponse>(std::move(request));
    if (!response) {
      co_await sleep_for(loop_, kRetryDelay);
      continue;
    }
    report.uses.erase(report.uses.begin(), end);
    if (report.uses.empty()) co_return response->interval_ms() * 1ms;
  }
}

Task<> UseReporter::wait_unless_urgent(const Report* report, Duration duration) {
  const TimePoint deadline = loop_.get_time() + duration;
  while (!is_flushing_ && report->round == 0 && loop_.get_time() < deadline) {
    co_await changed_.wait_for(deadline - loop_.get_time());
  }
}

}  // namespace capfs
