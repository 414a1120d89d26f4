#include "cli/bench/handoff_reader.h"

#include <thread>

#include "cli/bench/benchmark_mounts.h"
#include "cli/bench/handoff_coordinator.h"
#include "cli/bench/handoff_file.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kHeartbeatInterval = 1s;
constexpr Duration kRetryDelay = 100ms;

Result<proto::PollHandoffResponse> poll_writer(RpcCaller& caller, const Address& address,
                                               const proto::PollHandoffRequest& request,
                                               Duration timeout) {
  const TimePoint deadline = Clock::now() + timeout;
  while (true) {
    auto response = caller.call<proto::PollHandoffResponse>(address, request);
    if (!has_error(response, ErrorCode::kUnavailable) &&
        !has_error(response, ErrorCode::kTimeout)) {
      return response;
    }
    if (Clock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "the writer at {} does not answer: {}",
                        address.format(), response.error().message);
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// The thread is detached so that the reader can exit while a read is blocked.
std::future<proto::HandoffOutcome> start_read(const std::filesystem::path& mount_point,
                                              const proto::HandoffRead& read, uint64_t reader_id) {
  std::packaged_task task(
      [=] { return verify_handoff_file(mount_point, read, reader_id + read.read_number()); });
  std::future<proto::HandoffOutcome> outcome = task.get_future();
  std::thread(std::move(task)).detach();
  return outcome;
}

}  // namespace

Result<void> run_handoff_reader(const HandoffReaderOptions& options) {
  CAPFS_RETURN_IF_ERROR(check_directory(options.mount_point));
  CAPFS_ASSIGN_OR_RETURN(
      const std::unique_ptr<RpcCaller> caller,
      RpcCaller::create(options.access, Role::kWorker, /*listener_role=*/Role::kWorker));
  proto::PollHandoffRequest request;
  request.set_format_version(kHandoffFormatVersion);
  request.set_reader_id(caller->get_loop().generate_random());
  request.set_reader_name(get_host_name() + ":" + options.mount_point.native());

  Result<void> result;
  std::future<proto::HandoffOutcome> outcome;
  for (Duration timeout = options.join_timeout;; timeout = kHandoffSilenceTimeout) {
    CAPFS_ASSIGN_OR_RETURN(const proto::PollHandoffResponse response,
                           poll_writer(*caller, *options.writer_address, request, timeout));
    if (response.is_finished()) break;
    if (response.has_read() && !outcome.valid()) {
      request.set_read_number(response.read().read_number());
      request.clear_outcome();
      outcome = start_read(options.mount_point, response.read(), request.reader_id());
    }
    if (outcome.valid() && outcome.wait_for(kHeartbeatInterval) == std::future_status::ready) {
      *request.mutable_outcome() = outcome.get();
      if (request.outcome().kind() == proto::HandoffOutcome::KIND_VERIFIED) continue;
      result = make_error(ErrorCode::kIoError, "read {}: {}", request.read_number(),
                          request.outcome().message());
    }
  }

  request.set_is_leaving(true);
  // The writer may exit before it replies.
  std::ignore =
      caller->call<proto::PollHandoffResponse>(*options.writer_address, request, {.timeout = 1s});
  if (!outcome.valid()) return result;
  return make_error(ErrorCode::kTimeout, "read {} was still running when the writer gave it up",
                    request.read_number());
}

}  // namespace capfs
