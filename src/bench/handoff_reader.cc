#include "bench/handoff_reader.h"

#include <thread>

#include "bench/benchmark_mounts.h"
#include "bench/handoff_coordinator.h"
#include "bench/handoff_file.h"
#include "bench/handoff_link.h"
#include "fuse/control.h"
#include "protocol/peer_address.h"

namespace capfs {
namespace {

constexpr Duration kHeartbeatInterval = 1s;

// What a mount has fetched. Both are 0 for another file system.
struct FetchedBytes {
  uint64_t server_bytes = 0;
  uint64_t peer_bytes = 0;
};

FetchedBytes read_fetched_bytes(const std::filesystem::path& mount_point) {
  const auto read_counter = [&](const char* source) {
    return static_cast<uint64_t>(
        read_mount_metric(mount_point, "capfs_client_fetched_bytes_total", {{"source", source}})
            .value_or(0));
  };
  return {read_counter("server"), read_counter("peer")};
}

proto::HandoffOutcome run_read(const std::filesystem::path& mount_point,
                               const proto::HandoffRead& read, uint64_t order_seed,
                               const std::shared_ptr<FetchedBytes>& reported) {
  proto::HandoffOutcome outcome = verify_handoff_file(mount_point, read, order_seed);
  if (outcome.kind() != proto::HandoffOutcome::KIND_VERIFIED) return outcome;
  const FetchedBytes previous = std::exchange(*reported, read_fetched_bytes(mount_point));
  // A restart of the mount resets the counters.
  outcome.set_server_bytes(reported->server_bytes -
                           std::min(reported->server_bytes, previous.server_bytes));
  outcome.set_peer_bytes(reported->peer_bytes -
                         std::min(reported->peer_bytes, previous.peer_bytes));
  return outcome;
}

// The thread is detached so that the reader can exit while a read is blocked.
std::future<proto::HandoffOutcome> start_detached(std::function<proto::HandoffOutcome()> work) {
  std::packaged_task task(std::move(work));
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
  CAPFS_ASSIGN_OR_RETURN(const Address link_test_address,
                         serve_link_tests(*caller, options.listen_address));
  *request.mutable_link_test_address() = encode_peer_address(link_test_address);
  const auto reported_bytes =
      std::make_shared<FetchedBytes>(read_fetched_bytes(options.mount_point));

  Result<void> result;
  std::future<proto::HandoffOutcome> outcome;
  for (Duration timeout = options.join_timeout;; timeout = kHandoffSilenceTimeout) {
    CAPFS_ASSIGN_OR_RETURN(const proto::PollHandoffResponse response,
                           caller->call_until_answered<proto::PollHandoffResponse>(
                               *options.writer_address, request, timeout));
    if (response.is_finished()) break;
    if (response.has_read() && !outcome.valid()) {
      request.set_read_number(response.read().read_number());
      request.clear_outcome();
      const proto::HandoffRead& read = response.read();
      // std::async, because the link test must end before `caller` is destroyed.
      outcome =
          read.has_link_test()
              ? std::async(std::launch::async, run_link_test, std::ref(*caller), read.link_test())
              : start_detached(std::bind_front(run_read, options.mount_point, read,
                                               request.reader_id() + read.read_number(),
                                               reported_bytes));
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
