#include "bench/handoff_report.h"

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "bench/report_units.h"

namespace capfs {
namespace {

std::string format_line(const nlohmann::ordered_json& json) {
  return json.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + "\n";
}

// The times of the reads count from the last write().
std::string format_round(const std::vector<ReadSample>& samples, const WriterSample& writer) {
  nlohmann::ordered_json reads = nlohmann::ordered_json::array();
  for (const auto& [reader_name, outcome, end_time] : samples) {
    const double end_ms = convert_to_ms(end_time - writer.last_write_time);
    reads.push_back({{"reader", reader_name},
                     {"is_verified", outcome.kind() == proto::HandoffOutcome::KIND_VERIFIED},
                     {"start_ms", end_ms - outcome.duration_ms()},
                     {"opened_ms", end_ms - outcome.duration_ms() + outcome.open_ms()},
                     {"end_ms", end_ms},
                     {"call_median_ms", outcome.call_median_ms()},
                     {"call_p99_ms", outcome.call_p99_ms()},
                     {"server_bytes", outcome.server_bytes()},
                     {"peer_bytes", outcome.peer_bytes()}});
  }
  const auto last_write_time = std::chrono::system_clock::now().time_since_epoch() -
                               (std::chrono::steady_clock::now() - writer.last_write_time);
  return format_line({{"size_bytes", writer.file_size},
                      {"dirty_bytes", writer.dirty_bytes},
                      {"write_ms", convert_to_ms(writer.last_write_time - writer.start_time)},
                      {"last_write_unix_ms", convert_to_ms(last_write_time)},
                      {"reads", std::move(reads)}});
}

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

void HandoffReport::add_times(const std::vector<ReadSample>& samples, const WriterSample& writer) {
  workload_.file_size = writer.file_size;
  timeline_ += format_round(samples, writer);
  const auto file_size = static_cast<double>(writer.file_size);
  const auto nonzero_bytes = static_cast<double>(std::max<uint64_t>(writer.nonzero_bytes, 1));
  writer_times_ms_.push_back(convert_to_ms(writer.end_time - writer.start_time));
  dirty_byte_counts_.push_back(writer.dirty_bytes);
  sent_fractions_.push_back(writer.sent_bytes / nonzero_bytes);
  std::vector<double> times_ms;
  for (const ReadSample& sample : samples) {
    if (sample.outcome.kind() != proto::HandoffOutcome::KIND_VERIFIED) {
      times_ms.push_back(INFINITY);
      continue;
    }
    const double time_ms =
        convert_to_ms(sample.end_time - writer.last_write_time) - sample.outcome.start_delay_ms();
    times_ms.push_back(time_ms);
    verified_times_ms_.push_back(time_ms);
    open_times_ms_.push_back(sample.outcome.open_ms());
    seconds_per_byte_.push_back(time_ms / 1000 / (writer.dirty_bytes + file_size));
    const auto server_bytes = static_cast<double>(sample.outcome.server_bytes());
    const auto peer_bytes = static_cast<double>(sample.outcome.peer_bytes());
    fetched_fractions_.push_back((server_bytes + peer_bytes) / file_size);
    server_bytes_ += server_bytes;
    peer_bytes_ += peer_bytes;
    received_fractions_.push_back(static_cast<double>(sample.outcome.received_bytes()) /
                                  nonzero_bytes);
  }
  round_p99_times_ms_.push_back(compute_percentile(times_ms, 99));
  for (const double time_ms : times_ms) {
    handoff_times_ms_.push_back(time_ms);
    total_times_ms_.push_back(time_ms + convert_to_ms(writer.last_write_time - writer.start_time));
  }
}

void HandoffReport::add_link_rates(const std::vector<ReadSample>& samples) {
  nlohmann::ordered_json rates = nlohmann::ordered_json::object();
  for (const ReadSample& sample : samples) {
    if (sample.outcome.kind() != proto::HandoffOutcome::KIND_VERIFIED) continue;
    link_rates_.push_back(sample.outcome.link_bytes_per_second());
    rates[sample.reader_name] = link_rates_.back();
  }
  timeline_ += format_line({{"link_bytes_per_second", std::move(rates)}});
}

double HandoffReport::compute_link_time_ratio() const {
  return compute_percentile(seconds_per_byte_, 99) * compute_percentile(link_rates_, 50);
}

Result<void> HandoffReport::check_outcomes() const {
  if (wrong_count_ > 0) {
    return make_error(ErrorCode::kCorrupt, "reads with WRONG DATA: {}. The first: {}", wrong_count_,
                      first_wrong_message_);
  }
  if (error_count_ <= workload_.allowed_failure_count) return {};
  return make_error(ErrorCode::kIoError, "failed reads: {}. The first: {}", error_count_,
                    first_error_message_);
}

std::string HandoffReport::format_text() const {
  std::string text = fmt::format(
      "Handoff: size {:g} MB, readers {}, rounds {}, publish {}, writer {}, read {}\n"
      "  Last write() to last verified byte: p99 {:.1f} ms, median {:.1f} ms, maximum {:.1f} ms\n"
      "  First write() to last verified byte: p99 {:.1f} ms\n"
      "  Writer's own time: median {:.1f} ms, maximum {:.1f} ms\n"
      "  Reads: {} verified, {} wrong, {} failed\n",
      static_cast<double>(workload_.file_size) / 1e6, workload_.reader_count,
      writer_times_ms_.size(), workload_.publish_mode, workload_.writer_mode, workload_.read_mode,
      compute_percentile(handoff_times_ms_, 99), compute_percentile(handoff_times_ms_, 50),
      compute_percentile(handoff_times_ms_, 100), compute_percentile(total_times_ms_, 99),
      compute_percentile(writer_times_ms_, 50), compute_percentile(writer_times_ms_, 100),
      verified_times_ms_.size(), wrong_count_, error_count_);
  if (error_count_ > 0) {
    text += fmt::format("  Verified reads alone: p99 {:.1f} ms\n",
                        compute_percentile(verified_times_ms_, 99));
  }
  if (server_bytes_ + peer_bytes_ > 0) {
    text += fmt::format(
        "  Fetched by a reader: median {:.1f}% of the size, maximum {:.1f}%; from data servers "
        "{:.1f}%\n"
        "  Dirty at the last write(): median {:.1f} MB; a reader's open(): median {:.1f} ms\n",
        100 * compute_percentile(fetched_fractions_, 50),
        100 * compute_percentile(fetched_fractions_, 100), 100 * compute_server_share(),
        compute_percentile(dirty_byte_counts_, 50) / 1e6, compute_percentile(open_times_ms_, 50));
  }
  if (!workload_.new_file.empty()) {
    text += fmt::format(
        "  Of the nonzero bytes: the writer sent {:.1f}%, a reader received at most {:.1f}%\n",
        100 * compute_percentile(sent_fractions_, 100),
        100 * compute_percentile(received_fractions_, 100));
  }
  if (!link_rates_.empty()) {
    text += fmt::format(
        "  Link rate: median {:.1f} MB/s, minimum {:.1f} MB/s; p99 is {:.2f} times (dirty + size) "
        "/ median\n",
        compute_percentile(link_rates_, 50) / 1e6, compute_percentile(link_rates_, 0) / 1e6,
        compute_link_time_ratio());
  }
  return text;
}

std::string HandoffReport::format_json() const {
  const nlohmann::ordered_json json{
      {"size_bytes", workload_.file_size},
      {"reader_count", workload_.reader_count},
      {"round_count", writer_times_ms_.size()},
      {"publish", workload_.publish_mode},
      {"writer", workload_.writer_mode},
      {"read", workload_.read_mode},
      {"p99_ms", compute_percentile(handoff_times_ms_, 99)},
      {"median_ms", compute_percentile(handoff_times_ms_, 50)},
      {"max_ms", compute_percentile(handoff_times_ms_, 100)},
      {"round_p99_ms", round_p99_times_ms_},
      {"total_p99_ms", compute_percentile(total_times_ms_, 99)},
      {"writer_median_ms", compute_percentile(writer_times_ms_, 50)},
      {"writer_max_ms", compute_percentile(writer_times_ms_, 100)},
      {"verified_p99_ms", compute_percentile(verified_times_ms_, 99)},
      {"open_median_ms", compute_percentile(open_times_ms_, 50)},
      {"dirty_bytes", compute_percentile(dirty_byte_counts_, 50)},
      {"link_median_bytes_per_second", compute_percentile(link_rates_, 50)},
      {"link_min_bytes_per_second", compute_percentile(link_rates_, 0)},
      {"link_time_ratio", compute_link_time_ratio()},
      {"server_share", compute_server_share()},
      {"fetched_fraction_median", compute_percentile(fetched_fractions_, 50)},
      {"fetched_fraction_max", compute_percentile(fetched_fractions_, 100)},
      {"received_fraction_median", compute_percentile(received_fractions_, 50)},
      {"received_fraction_max", compute_percentile(received_fractions_, 100)},
      {"sent_fraction_max", compute_percentile(sent_fractions_, 100)},
      {"read_count", handoff_times_ms_.size()},
      {"wrong_count", wrong_count_},
      {"error_count", error_count_}};
  return json.dump(2) + "\n";
}

}  // namespace capfs
