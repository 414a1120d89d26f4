#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>
#include <string_view>

namespace capfs {

// One line on standard error that shows how many bytes of a total are done. Prints nothing of its
// own unless standard error is a terminal. Thread-safe.
class ProgressBar {
 public:
  explicit ProgressBar(uint64_t total_bytes);
  // Erases the line.
  ~ProgressBar();

  void add_bytes(uint64_t byte_count);
  // Prints a line above the bar, also without a terminal.
  void print_line(std::string_view text);

 private:
  using Clock = std::chrono::steady_clock;

  void draw_line() const;
  void erase_line() const;

  const bool is_visible_;
  const uint64_t total_bytes_;
  const Clock::time_point start_time_ = Clock::now();
  std::mutex mutex_;
  uint64_t done_bytes_ = 0;
  Clock::time_point draw_time_ = start_time_;
};

}  // namespace capfs
