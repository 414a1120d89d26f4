#include "bench/handoff_steps.h"

#include "base/text.h"
#include "bench/handoff_link.h"
#include "bench/step_runner.h"

namespace capfs {
namespace {

constexpr size_t kMaxMessageLength = 512;

// In a link test the readers form a ring, so each is the source of as many connections as it opens.
std::string create_step(proto::HandoffRead read, std::span<const proto::BenchmarkWorker> readers,
                        size_t reader_index) {
  for (size_t index = 0; read.has_link_test() && index < kLinkTestConnectionCount; ++index) {
    const size_t distance = 1 + (index % std::max<size_t>(readers.size() - 1, 1));
    *read.mutable_link_test()->add_sources() =
        readers[(reader_index + distance) % readers.size()].address();
  }
  return read.SerializeAsString();
}

ReadSample convert_to_sample(const StepReport& report) {
  const auto outcome = parse_benchmark_message<proto::HandoffOutcome>(report.result);
  ReadSample sample{report.worker_name, outcome.value_or(proto::HandoffOutcome()), report.end_time};
  sample.outcome.set_message(outcome ? escape_bytes(outcome->message().substr(0, kMaxMessageLength))
                                     : outcome.error().message);
  return sample;
}

}  // namespace

Result<std::vector<ReadSample>> run_handoff_step(Coordinator& coordinator,
                                                 const proto::HandoffRead& read, Duration timeout) {
  CAPFS_ASSIGN_OR_RETURN(const std::vector<StepReport> reports,
                         coordinator.run_step(std::bind_front(create_step, read), timeout));
  std::vector<ReadSample> samples;
  std::ranges::transform(reports, std::back_inserter(samples), convert_to_sample);
  return samples;
}

}  // namespace capfs
