#include "bench/handoff_link.h"

#include "cli/peer_network.h"
#include "protocol/peer_address.h"

namespace capfs {
namespace {

constexpr size_t kCallsPerConnection = 2;

// The first and the last fifth of the test are not counted, because some readers are idle then.
struct LinkMeasurement {
  TimePoint start_time;
  Duration duration;
  uint64_t byte_count = 0;
  std::string failure_message{};
};

Task<Result<Reply<proto::LinkTestResponse>>> send_payload(Buffer payload) {
  co_return Reply<proto::LinkTestResponse>{.payload = std::move(payload)};
}

Task<> download(RpcCaller* caller, Address source, uint32_t connection_index,
                LinkMeasurement* measurement) {
  const Duration duration = measurement->duration;
  for (Duration elapsed{}; elapsed < duration;) {
    const auto reply = co_await caller->get_endpoint().call<proto::LinkTestResponse>(
        source, proto::LinkTestRequest(), {.timeout = 30s, .connection_index = connection_index});
    if (!reply) {
      measurement->failure_message = "link test: " + reply.error().message;
      co_return;
    }
    elapsed = caller->get_loop().get_time() - measurement->start_time;
    if (elapsed >= duration / 5 && elapsed < duration * 4 / 5) {
      measurement->byte_count += reply->payload.size();
    }
  }
}

}  // namespace

Result<Address> serve_link_tests(RpcCaller& caller, const std::optional<Address>& listen_address) {
  CAPFS_ASSIGN_OR_RETURN(Address address, find_own_address(caller.get_config(), listen_address));
  CAPFS_ASSIGN_OR_RETURN(const Address bound_address,
                         caller.serve_workers<proto::LinkTestRequest, proto::LinkTestResponse>(
                             listen_address.value_or(address),
                             [payload = Buffer::copy_from(std::string(kMiB, 'x'))](
                                 const proto::LinkTestRequest&) { return send_payload(payload); }));
  address.port = bound_address.port;
  return address;
}

proto::HandoffOutcome run_link_test(RpcCaller& caller, const proto::LinkTest& test) {
  SystemEventLoop& loop = caller.get_loop();
  LinkMeasurement measurement{loop.get_time(), test.duration_ms() * 1ms};
  std::vector<Task<>> downloads;
  uint32_t connection_index = 0;
  for (const proto::PeerAddress& source : test.sources()) {
    for (size_t index = 0; index < kCallsPerConnection; ++index) {
      downloads.push_back(
          download(&caller, decode_peer_address(source), connection_index, &measurement));
    }
    ++connection_index;
  }
  run_task_and_wait(loop, wait_for_all(loop, std::move(downloads)));
  proto::HandoffOutcome outcome;
  outcome.set_message(measurement.failure_message);
  if (measurement.failure_message.empty()) outcome.set_kind(proto::HandoffOutcome::KIND_VERIFIED);
  outcome.set_link_bytes_per_second(
      static_cast<double>(measurement.byte_count) /
      std::chrono::duration<double>(measurement.duration * 3 / 5).count());
  return outcome;
}

}  // namespace capfs
