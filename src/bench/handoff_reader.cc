#include "bench/handoff_reader.h"

#include <random>
#include <thread>

#include "bench/benchmark_mounts.h"
#include "bench/handoff_file.h"
#include "bench/handoff_link.h"
#include "bench/handoff_steps.h"
#include "bench/step_runner.h"
#include "fuse/control.h"
#include "protocol/peer_address.h"

namespace capfs {
namespace {

// All are 0 for another file system.
struct MountCounters {
  uint64_t server_bytes = 0;
  uint64_t peer_bytes = 0;
  uint64_t received_bytes = 0;
};

MountCounters read_counters(const std::filesystem::path& mount_point) {
  const auto read_counter = [&](const std::string& name, const Metrics::Labels& labels) {
    return static_cast<uint64_t>(read_mount_metric(mount_point, name, labels).value_or(0));
  };
  return {read_counter("capfs_client_fetched_bytes_total", {{"source", "server"}}),
          read_counter("capfs_client_fetched_bytes_total", {{"source", "peer"}}),
          read_counter("capfs_transport_received_bytes_total", {})};
}

proto::HandoffOutcome run_read(const std::filesystem::path& mount_point,
                               const proto::HandoffRead& read, uint64_t order_seed,
                               const std::shared_ptr<MountCounters>& reported) {
  const uint32_t delay_ms = std::mt19937_64(order_seed)() % (read.start_spread_ms() + 1ULL);
  std::this_thread::sleep_for(delay_ms * 1ms);
  proto::HandoffOutcome outcome = verify_handoff_file(mount_point, read, order_seed);
  outcome.set_start_delay_ms(delay_ms);
  if (outcome.kind() != proto::HandoffOutcome::KIND_VERIFIED) return outcome;
  const MountCounters previous = std::exchange(*reported, read_counters(mount_point));
  // A restart of the mount resets the counters.
  const auto get_increase = [&](uint64_t MountCounters::* counter) {
    return *reported.*counter - std::min(*reported.*counter, previous.*counter);
  };
  outcome.set_server_bytes(get_increase(&MountCounters::server_bytes));
  outcome.set_peer_bytes(get_increase(&MountCounters::peer_bytes));
  outcome.set_received_bytes(get_increase(&MountCounters::received_bytes));
  return outcome;
}

// The thread is detached so that the reader can exit while a read is blocked.
std::future<proto::HandoffOutcome> start_detached(std::function<proto::HandoffOutcome()> work) {
  std::packaged_task task(std::move(work));
  std::future<proto::HandoffOutcome> outcome = task.get_future();
  std::thread(std::move(task)).detach();
  return outcome;
}

class HandoffReader final : public StepRunner {
 public:
  HandoffReader(RpcCaller& caller, const std::filesystem::path& mount_point)
      : caller_(caller),
        mount_point_(mount_point),
        reported_counters_(std::make_shared<MountCounters>(read_counters(mount_point))) {}

  Result<void> start_step(const std::string& step) override {
    CAPFS_ASSIGN_OR_RETURN(const auto read, parse_benchmark_message<proto::HandoffRead>(step));
    read_number_ = read.read_number();
    // std::async, because the link test must end before `caller_` is destroyed.
    outcome_ =
        read.has_link_test()
            ? std::async(std::launch::async, run_link_test, std::ref(caller_), read.link_test())
            : start_detached(std::bind_front(run_read, mount_point_, read, std::random_device()(),
                                             reported_counters_));
    return {};
  }

  std::optional<std::string> wait_for_result(Duration timeout) override {
    if (outcome_.wait_for(timeout) != std::future_status::ready) return std::nullopt;
    const proto::HandoffOutcome outcome = outcome_.get();
    if (outcome.kind() != proto::HandoffOutcome::KIND_VERIFIED) {
      result_ = make_error(ErrorCode::kIoError, "read {}: {}", read_number_, outcome.message());
    }
    return outcome.SerializeAsString();
  }

  // Fails if any read was not verified.
  Result<void> check_reads() const { return result_; }

 private:
  RpcCaller& caller_;
  const std::filesystem::path mount_point_;
  const std::shared_ptr<MountCounters> reported_counters_;
  uint32_t read_number_ = 0;
  std::future<proto::HandoffOutcome> outcome_;
  Result<void> result_;
};

}  // namespace

Result<void> run_handoff_reader(const HandoffReaderOptions& options) {
  CAPFS_RETURN_IF_ERROR(check_directory(options.mount_point));
  CAPFS_ASSIGN_OR_RETURN(
      const std::unique_ptr<RpcCaller> caller,
      RpcCaller::create(options.access, Role::kWorker, /*listener_role=*/Role::kWorker));
  proto::BenchmarkWorker identity;
  identity.set_name(get_host_name() + ":" + options.mount_point.native());
  identity.set_id(caller->get_loop().generate_random());
  identity.set_client_count(1);
  CAPFS_ASSIGN_OR_RETURN(const Address link_test_address,
                         serve_link_tests(*caller, options.listen_address));
  *identity.mutable_address() = encode_peer_address(link_test_address);
  HandoffReader reader(*caller, options.mount_point);
  CAPFS_RETURN_IF_ERROR(run_coordinated_steps(*caller, *options.writer_address, kHandoffProtocol,
                                              std::move(identity), options.join_timeout, reader));
  return reader.check_reads();
}

}  // namespace capfs
