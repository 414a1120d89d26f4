#include "bench/handoff_coordinator.h"

#include <algorithm>

#include "base/text.h"
#include "bench/handoff_link.h"
#include "bench/interruption.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kPollTimeout = 1s;
constexpr Duration kCheckInterval = 100ms;
constexpr Duration kDismissalTimeout = 3s;
constexpr size_t kMaxTextLength = 512;

}  // namespace

Result<std::unique_ptr<HandoffCoordinator>> HandoffCoordinator::create(const ClusterAccess& access,
                                                                       const Address& address,
                                                                       size_t reader_count) {
  CAPFS_ASSIGN_OR_RETURN(std::unique_ptr<RpcCaller> new_caller,
                         RpcCaller::create(access, Role::kWorker));
  auto coordinator = std::make_unique<HandoffCoordinator>(std::move(new_caller), reader_count);
  CAPFS_ASSIGN_OR_RETURN(
      coordinator->address_,
      coordinator->caller_->serve_workers<proto::PollHandoffRequest, proto::PollHandoffResponse>(
          address, std::bind_front(&HandoffCoordinator::handle_poll, coordinator.get())));
  return coordinator;
}

HandoffCoordinator::HandoffCoordinator(std::unique_ptr<RpcCaller> caller, size_t reader_count)
    : caller_(std::move(caller)),
      reader_count_(reader_count),
      next_read_condition_(caller_->get_loop()),
      report_condition_(caller_->get_loop()) {}

HandoffCoordinator::~HandoffCoordinator() {
  run_task_and_wait(caller_->get_loop(), dismiss_readers());
  caller_->get_loop().stop();
  caller_->get_endpoint().cancel_handlers();
}

size_t HandoffCoordinator::count_joined_readers() {
  size_t reader_count = 0;
  caller_->get_loop().run_and_wait([&] { reader_count = readers_.size(); });
  return reader_count;
}

Result<std::vector<ReadSample>> HandoffCoordinator::run_read(const proto::HandoffRead& read,
                                                             Duration timeout) {
  caller_->get_loop().run_and_wait([&] {
    read_ = read;
    sample_count_ = 0;
    for (auto& [reader_id, reader] : readers_) reader.sample.reset();
    next_read_condition_.notify_all();
  });
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    auto samples = run_task_and_wait(caller_->get_loop(), collect_samples(deadline));
    CAPFS_RETURN_IF_ERROR(check_interruption());
    if (samples) return std::move(*samples);
  }
}

Task<Result<Reply<proto::PollHandoffResponse>>> HandoffCoordinator::handle_poll(
    proto::PollHandoffRequest request) {
  if (request.format_version() != kHandoffFormatVersion) {
    co_return make_error(ErrorCode::kNotSupported,
                         "the reader has the format version {}, but the writer has {}",
                         request.format_version(), kHandoffFormatVersion);
  }
  if (!readers_.contains(request.reader_id()) && readers_.size() == reader_count_) {
    co_return make_error(ErrorCode::kBusy, "the writer already has its {} readers", reader_count_);
  }
  Reader& reader = readers_[request.reader_id()];
  reader.name = escape_bytes(request.reader_name().substr(0, kMaxTextLength));
  reader.last_message_time = Clock::now();
  reader.link_test_address = request.link_test_address();
  reader.has_left |= request.is_leaving();

  const bool is_current = request.read_number() == read_.read_number();
  if (is_current && request.has_outcome() && !reader.sample) {
    reader.sample = {reader.name, request.outcome(), reader.last_message_time};
    reader.sample->outcome.set_message(
        escape_bytes(request.outcome().message().substr(0, kMaxTextLength)));
    if (++sample_count_ == readers_.size()) report_condition_.notify_all();
  }
  const bool is_idle = request.has_outcome() || request.read_number() == 0;
  if (is_current && is_idle && !is_finished_) co_await next_read_condition_.wait_for(kPollTimeout);

  Reply<proto::PollHandoffResponse> reply;
  if (is_finished_ || !reader.loss_cause.empty()) {
    reply.body.set_is_finished(true);
  } else if (request.read_number() != read_.read_number()) {
    *reply.body.mutable_read() = read_;
    if (read_.has_link_test()) {
      add_link_sources(request.reader_id(), *reply.body.mutable_read()->mutable_link_test());
    }
  }
  co_return reply;
}

// The readers form a ring, so each is the source of as many connections as it opens.
void HandoffCoordinator::add_link_sources(uint64_t reader_id, proto::LinkTest& test) const {
  auto source = readers_.find(reader_id);
  while (std::cmp_less(test.sources_size(), kLinkTestConnectionCount)) {
    if (++source == readers_.end()) source = readers_.begin();
    if (source->first != reader_id || readers_.size() == 1)
      *test.add_sources() = source->second.link_test_address;
  }
}

void HandoffCoordinator::fail_lost_readers(TimePoint deadline) {
  const TimePoint now = Clock::now();
  for (auto& [reader_id, reader] : readers_) {
    if (reader.sample) continue;
    if (reader.loss_cause.empty()) {
      if (now >= deadline) reader.loss_cause = "the reader exceeded --timeout";
      if (now - reader.last_message_time >= kHandoffSilenceTimeout) {
        reader.loss_cause = "the reader stopped sending messages";
      }
      if (reader.loss_cause.empty()) continue;
    }
    reader.sample = {.reader_name = reader.name, .end_time = now};
    reader.sample->outcome.set_message(reader.loss_cause);
    ++sample_count_;
  }
}

Task<std::optional<std::vector<ReadSample>>> HandoffCoordinator::collect_samples(
    TimePoint deadline) {
  fail_lost_readers(deadline);
  if (sample_count_ < readers_.size()) co_await report_condition_.wait_for(kCheckInterval);
  if (sample_count_ < readers_.size()) co_return std::nullopt;

  std::vector<ReadSample> samples;
  samples.reserve(readers_.size());
  for (const auto& [reader_id, reader] : readers_) samples.push_back(*reader.sample);
  co_return samples;
}

Task<> HandoffCoordinator::dismiss_readers() {
  is_finished_ = true;
  next_read_condition_.notify_all();
  const auto is_present = [](const auto& entry) {
    return !entry.second.has_left && entry.second.loss_cause.empty();
  };
  const TimePoint deadline = Clock::now() + kDismissalTimeout;
  while (std::ranges::any_of(readers_, is_present) && Clock::now() < deadline) {
    co_await sleep_for(caller_->get_loop(), 5ms);
  }
}

}  // namespace capfs
