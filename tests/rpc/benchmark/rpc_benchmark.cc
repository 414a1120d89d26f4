// Measures calls between two endpoints over loopback TLS. Both are in this process, each with its
// own event loop and network threads. The size and checksum of every reply are verified.

#include <google/protobuf/wrappers.pb.h>

#include <algorithm>
#include <ctime>
#include <future>

#include "base/checksum.h"
#include "rpc/endpoint.h"
#include "rpc/tls_process.h"

namespace capfs {
namespace {

using Number = google::protobuf::UInt64Value;

constexpr Duration kRunDuration = 2s;
constexpr size_t kNetworkThreadCount = 4;

struct Workload {
  std::string_view name;
  size_t payload_size;
  uint32_t caller_count;
  uint32_t connection_count = 1;
  // Times small kHigh calls on the first connection instead of the workload's own calls.
  bool has_priority_caller = false;
};

struct Measurement {
  uint64_t call_count = 0;
  std::vector<Duration> latencies;
};

class Benchmark {
 public:
  Benchmark() {
    for (size_t index = 0; index < content_.size(); ++index) {
      content_.get_mutable_data()[index] = static_cast<char>(index % 251);
    }
    server_endpoint_.register_call_handler<Number, Number>(
        kAllRoles, [this](RequestContext /*context*/, Number size) { return serve_call(size); });
    address_ = server_.listen_on_loopback();
  }
  Benchmark(const Benchmark&) = delete;
  Benchmark& operator=(const Benchmark&) = delete;
  ~Benchmark() {
    client_.loop.stop();
    server_.loop.stop();
  }

  void run_workload(const Workload& workload) {
    std::promise<Measurement> promise;
    const std::clock_t initial_cpu_time = std::clock();
    const TimePoint start_time = client_.loop.get_time();
    std::future<Measurement> future = promise.get_future();
    client_.loop.post([&] { tasks_.spawn(run_callers(workload, &promise)); });
    Measurement measurement = future.get();
    const double seconds = (client_.loop.get_time() - start_time) / 1.0s;
    const double calls_per_second = static_cast<double>(measurement.call_count) / seconds;
    std::vector<Duration>& latencies = measurement.latencies;
    std::ranges::sort(latencies);
    fmt::print("{:<36} {:>8.0f} calls/s {:>5.2f} GB/s  p50 {:>6} us  p99 {:>6} us  {:.1f} cores\n",
               workload.name, calls_per_second,
               calls_per_second * static_cast<double>(workload.payload_size) / 1e9,
               latencies[latencies.size() / 2] / 1us, latencies[latencies.size() * 99 / 100] / 1us,
               static_cast<double>(std::clock() - initial_cpu_time) / CLOCKS_PER_SEC / seconds);
  }

 private:
  Task<Result<Reply<Number>>> serve_call(Number size) {
    co_return Reply<Number>{size, content_.slice(0, size.value())};
  }

  Task<> run_caller(size_t payload_size, CallOptions options, Measurement* measurement) {
    Number request;
    request.set_value(payload_size);
    const uint32_t expected_checksum = compute_crc32c(content_.get_view().substr(0, payload_size));
    const TimePoint deadline = client_.loop.get_time() + kRunDuration;
    for (TimePoint now = client_.loop.get_time(); now < deadline; now = client_.loop.get_time()) {
      const Buffer payload =
          get_checked_value(co_await client_endpoint_.call<Number>(address_, request, options))
              .payload;
      CAPFS_CHECK(
          payload.size() == payload_size && compute_crc32c(payload.get_view()) == expected_checksum,
          "wrong reply of size={}", payload.size());
      measurement->latencies.push_back(client_.loop.get_time() - now);
      ++measurement->call_count;
    }
  }

  Task<> run_callers(Workload workload, std::promise<Measurement>* promise) {
    Measurement measurement;
    Measurement priority_measurement;
    std::vector<Task<>> callers;
    callers.reserve(workload.caller_count + 1);
    for (uint32_t index = 0; index < workload.caller_count; ++index) {
      callers.push_back(run_caller(workload.payload_size,
                                   {.connection_index = index % workload.connection_count},
                                   &measurement));
    }
    if (workload.has_priority_caller) {
      callers.push_back(run_caller(0, {.priority = Priority::kHigh}, &priority_measurement));
    }
    co_await wait_for_all(client_.loop, std::move(callers));
    if (workload.has_priority_caller) measurement.latencies = priority_measurement.latencies;
    std::promise(std::move(*promise)).set_value(std::move(measurement));
  }

  Buffer content_ = Buffer::allocate(kMiB);
  TlsProcess server_{issue_test_credentials(Role::kServer, "server"), {}, kNetworkThreadCount};
  TlsProcess client_{issue_test_credentials(Role::kWorker, "client"), {}, kNetworkThreadCount};
  RpcEndpoint server_endpoint_{server_.loop, *server_.transport};
  RpcEndpoint client_endpoint_{client_.loop, *client_.transport};
  Address address_;
  TaskScope tasks_;
};

}  // namespace
}  // namespace capfs

int main() {
  using capfs::kKiB;
  using capfs::kMiB;
  capfs::Benchmark benchmark;
  benchmark.run_workload({"empty, 1 caller", 0, 1});
  benchmark.run_workload({"empty, 128 callers", 0, 128});
  benchmark.run_workload({"64 KiB, 1 caller", 64 * kKiB, 1});
  benchmark.run_workload({"1 MiB, 16 callers", kMiB, 16});
  benchmark.run_workload({"1 MiB, 32 callers, 4 connections", kMiB, 32, 4});
  benchmark.run_workload({"1 MiB, 48 callers, kHigh latency", kMiB, 48, 1, true});
}
