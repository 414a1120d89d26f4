#include "cli/bench/handoff_report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace capfs {
namespace {

double convert_to_ms(Duration duration) { return static_cast<double>(duration / 1us) / 1000; }

}  // namespace

double compute_percentile(std::vector<double> values, uint32_t percent) {
  if (values.empty()) return NAN;
  std::ranges::sort(values);
  return values[std::max<size_t>(divide_rounding_up(values.size() * percent, 100), 1) - 1];
}

void HandoffReport::add_outcomes(const std::vector<ReadSample>& samples) {
  for (const ReadSample& sample : samples) {
    if (sample.outcome.kind() == proto::HandoffOutcome::KIND_VERIFIED) continue;
    const bool is_wrong = sample.outcome.kind() == proto::HandoffOutcome::KIND_WRONG;
    if (++(is_wrong ? wrong_count_ : error_count_) > 1) continue;
    (is_wrong ? first_wrong_message_ : first_error_message_) =
        sample.reader_name + ": " + sample.outcome.message();
  }
}

void HandoffReport::add_times(const std::vector<ReadSample>& samples, TimePoint last_write_time,
                              Duration writer_duration) {
  writer_times_ms_.push_back(convert_to_ms(writer_duration));
  for (const ReadSample& sample : samples) {
    handoff_times_ms_.push_back(sample.outcome.kind() == proto::HandoffOutcome::KIND_VERIFIED
                                    ? convert_to_ms(sample.end_time - last_write_time)
                                    : INFINITY);
  }
}

Result<void> HandoffReport::check_outcomes() const {
  if (wrong_count_ > 0) {
    return make_error(ErrorCode::kCorrupt, "reads with WRONG DATA: {}. The first: {}", wrong_count_,
                      first_wrong_message_);
  }
  if (error_count_ == 0) return {};
  return make_error(ErrorCode::kIoError, "failed reads: {}. The first: {}", error_count_,
                    first_error_message_);
}

std::string HandoffReport::format_text() const {
  return fmt::format(
      "Handoff: size {:g} MB, readers {}, rounds {}, publish {}, writer {}, read {}\n"
      "  Last write() to last verified byte: p99 {:.1f} ms, median {:.1f} ms, maximum {:.1f} ms\n"
      "  Writer's own time: median {:.1f} ms, maximum {:.1f} ms\n"
      "  Reads: {} verified, {} wrong, {} failed\n",
      static_cast<double>(workload_.file_size) / 1e6, workload_.reader_count, workload_.round_count,
      workload_.publish_mode, workload_.writer_mode, workload_.read_mode,
      compute_percentile(handoff_times_ms_, 99), compute_percentile(handoff_times_ms_, 50),
      compute_percentile(handoff_times_ms_, 100), compute_percentile(writer_times_ms_, 50),
      compute_percentile(writer_times_ms_, 100),
      std::ranges::count_if(handoff_times_ms_, [](double time) { return std::isfinite(time); }),
      wrong_count_, error_count_);
}

std::string HandoffReport::format_json() const {
  const nlohmann::ordered_json json{{"size_bytes", workload_.file_size},
                                    {"reader_count", workload_.reader_count},
                                    {"round_count", workload_.round_count},
                                    {"publish", workload_.publish_mode},
                                    {"writer", workload_.writer_mode},
                                    {"read", workload_.read_mode},
                                    {"p99_ms", compute_percentile(handoff_times_ms_, 99)},
                                    {"median_ms", compute_percentile(handoff_times_ms_, 50)},
                                    {"max_ms", compute_percentile(handoff_times_ms_, 100)},
                                    {"writer_median_ms", compute_percentile(writer_times_ms_, 50)},
                                    {"writer_max_ms", compute_percentile(writer_times_ms_, 100)},
                                    {"read_count", handoff_times_ms_.size()},
                                    {"wrong_count", wrong_count_},
                                    {"error_count", error_count_}};
  return json.dump(2) + "\n";
}

}  // namespace capfs
