#pragma once

#include <string>
#include <vector>

#include "bench/handoff_steps.h"

namespace capfs {

// The strings are the values of the command-line options.
struct HandoffWorkload {
  uint64_t file_size = 100'000'000;
  uint32_t reader_count = 0;
  uint32_t round_count = 5;
  std::string publish_mode = "new";
  std::string writer_mode = "close";
  std::string read_mode = "whole";
  std::filesystem::path old_file;
  std::filesystem::path new_file;
  Duration start_spread{};
  Duration link_test_duration{};
  uint32_t allowed_failure_count = 0;
  bool should_print_progress = false;
};

// The writer's part of one round.
struct WriterSample {
  TimePoint start_time;  // Before open().
  TimePoint last_write_time;
  TimePoint end_time;  // After close() and rename().
  uint64_t file_size = 0;
  uint64_t nonzero_bytes = 0;
  double dirty_bytes = 0;
  double sent_bytes = 0;
};

// Returns the smallest of `values` that at least `percent` of them do not exceed, or NaN if there
// is none.
double compute_percentile(std::vector<double> values, uint32_t percent);

class HandoffReport {
 public:
  explicit HandoffReport(HandoffWorkload workload) : workload_(std::move(workload)) {}

  // Counts the failed and wrong reads, of the warm-up too.
  void add_outcomes(const std::vector<ReadSample>& samples);
  // A read that was not verified takes infinitely long.
  void add_times(const std::vector<ReadSample>& samples, const WriterSample& writer);
  void add_link_rates(const std::vector<ReadSample>& samples);

  // Fails after a wrong read, or after more failed reads than the workload allows.
  Result<void> check_outcomes() const;
  std::string format_text() const;
  // An infinite time is null.
  std::string format_json() const;
  // One JSON object for each round and link test, with the times of every reader.
  const std::string& get_timeline() const { return timeline_; }

 private:
  // The 99th percentile of the verified reads, each divided by (dirty bytes + size) / link rate.
  double compute_link_time_ratio() const;
  double compute_server_share() const { return server_bytes_ / (server_bytes_ + peer_bytes_); }

  HandoffWorkload workload_;
  std::string timeline_;
  std::vector<double> link_rates_;
  std::vector<double> dirty_byte_counts_;
  std::vector<double> sent_fractions_;
  std::vector<double> round_p99_times_ms_;
  // These five have one element for each verified read.
  std::vector<double> verified_times_ms_;
  std::vector<double> open_times_ms_;
  std::vector<double> seconds_per_byte_;
  std::vector<double> fetched_fractions_;
  std::vector<double> received_fractions_;
  double server_bytes_ = 0;
  double peer_bytes_ = 0;
  std::vector<double> handoff_times_ms_;
  std::vector<double> total_times_ms_;
  std::vector<double> writer_times_ms_;
  size_t wrong_count_ = 0;
  size_t error_count_ = 0;
  std::string first_wrong_message_;
  std::string first_error_message_;
};

}  // namespace capfs
