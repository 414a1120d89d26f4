#include "cli/progress_bar.h"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>

#include "base/text.h"
#include "base/units.h"

namespace capfs {
namespace {

constexpr Duration kDrawInterval = 100ms;
constexpr size_t kBarWidth = 30;
constexpr size_t kDefaultColumnCount = 80;

size_t get_column_count() {
  winsize size{};
  return ioctl(STDERR_FILENO, TIOCGWINSZ, &size) == 0 && size.ws_col > 0 ? size.ws_col
                                                                         : kDefaultColumnCount;
}

}  // namespace

ProgressBar::ProgressBar(uint64_t total_bytes)
    : is_visible_(isatty(STDERR_FILENO) != 0), total_bytes_(total_bytes) {
  draw_line();
}

ProgressBar::~ProgressBar() { erase_line(); }

void ProgressBar::add_bytes(uint64_t byte_count) {
  const std::lock_guard lock(mutex_);
  done_bytes_ = std::min(done_bytes_ + byte_count, total_bytes_);
  if (Clock::now() - draw_time_ < kDrawInterval) return;
  draw_time_ = Clock::now();
  draw_line();
}

void ProgressBar::print_line(std::string_view text) {
  const std::lock_guard lock(mutex_);
  erase_line();
  fmt::print(stderr, "{}\n", text);
  draw_line();
}

void ProgressBar::draw_line() const {
  if (!is_visible_) return;
  const auto done_bytes = static_cast<double>(done_bytes_);
  const double fraction = total_bytes_ == 0 ? 1 : done_bytes / static_cast<double>(total_bytes_);
  const std::chrono::duration<double> elapsed = std::max<Duration>(draw_time_ - start_time_, 1ms);
  const std::string line =
      fmt::format("[{:<{}}] {:3.0f}%  {} of {}  {}/s",
                  std::string(static_cast<size_t>(fraction * kBarWidth), '#'), kBarWidth,
                  fraction * 100, format_bytes(done_bytes_), format_bytes(total_bytes_),
                  format_bytes(static_cast<uint64_t>(done_bytes / elapsed.count())));
  // A line that wraps could not be redrawn.
  fmt::print(stderr, "\r{}\x1b[K", line.substr(0, get_column_count() - 1));
}

void ProgressBar::erase_line() const {
  if (is_visible_) fmt::print(stderr, "\r\x1b[K");
}

}  // namespace capfs
