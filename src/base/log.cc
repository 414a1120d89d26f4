#include "base/log.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>
#include <mutex>

#include "base/thread_pool.h"
#include "base/thread_start.h"

namespace capfs {
namespace {

using Clock = std::chrono::steady_clock;

constexpr size_t kMaxBacklogBytes = kMiB;
constexpr Duration kMaxWriteWait = 50ms;
constexpr int kElapsedTimePerWaitTime = 100;
constexpr Duration kFlushTimeout = 1s;

void write_to_stderr(std::string_view text) {
  while (!text.empty()) {
    const ssize_t size = write(STDERR_FILENO, text.data(), text.size());
    if (size < 0 && errno != EINTR) return;
    text.remove_prefix(std::max<ssize_t>(size, 0));
  }
}

// The lines that are not written yet. Thread-safe.
class LogBacklog {
 public:
  // Returns false if the backlog is full.
  bool add_line(std::string line) {
    const std::lock_guard lock(mutex_);
    if (byte_count_ >= kMaxBacklogBytes) return false;
    byte_count_ += line.size();
    lines_.push_back(std::move(line));
    changed_.notify_all();
    return true;
  }

  void wait_until_written(Duration timeout) {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, timeout, [this] { return lines_.empty(); });
  }

  // Makes write_lines() return, if it is idle.
  bool stop_writing() {
    const std::lock_guard lock(mutex_);
    should_stop_ = lines_.empty();
    changed_.notify_all();
    return should_stop_;
  }

  void write_lines() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return should_stop_ || !lines_.empty(); });
      if (std::exchange(should_stop_, false)) return;
      const std::string& line = lines_.front();
      lock.unlock();
      write_to_stderr(line);
      lock.lock();
      byte_count_ -= line.size();
      lines_.pop_front();
      changed_.notify_all();
    }
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> lines_;
  size_t byte_count_ = 0;
  bool should_stop_ = false;
};

// spdlog's asynchronous logger would block the exit, and lose the lines before a crash.
class NonBlockingSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  NonBlockingSink() { start_thread(); }
  ~NonBlockingSink() override {
    if (thread_.joinable()) thread_.detach();
  }

  void start_thread() {
    if (thread_.joinable()) return;
    thread_ = start_thread_without_signals([backlog = backlog_] {
      set_thread_name("log");
      backlog->write_lines();
    });
  }

  void try_stop_thread() {
    flush();
    if (backlog_->stop_writing()) thread_.join();
  }

 protected:
  void sink_it_(const spdlog::details::log_msg& message) override {
    report_dropped_lines();
    if (!add_message(message)) ++dropped_line_count_;
    const Clock::time_point start_time = Clock::now();
    wait_budget_ = std::min(
        kMaxWriteWait, wait_budget_ + ((start_time - last_wait_time_) / kElapsedTimePerWaitTime));
    if (wait_budget_ > 0s) backlog_->wait_until_written(wait_budget_);
    last_wait_time_ = Clock::now();
    wait_budget_ = std::max(wait_budget_ - (last_wait_time_ - start_time), -kMaxWriteWait);
  }

  void flush_() override {
    report_dropped_lines();
    backlog_->wait_until_written(kFlushTimeout);
  }

 private:
  bool add_message(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return backlog_->add_line(fmt::to_string(line));
  }

  void report_dropped_lines() {
    if (dropped_line_count_ == 0) return;
    const std::string text =
        fmt::format("dropped {} log lines, because stderr was blocked", dropped_line_count_);
    if (add_message({"", spdlog::level::warn, text})) dropped_line_count_ = 0;
  }

  const std::shared_ptr<LogBacklog> backlog_ = std::make_shared<LogBacklog>();
  std::thread thread_;
  uint64_t dropped_line_count_ = 0;
  Duration wait_budget_ = kMaxWriteWait;
  Clock::time_point last_wait_time_ = Clock::now();
};

}  // namespace

void initialize_log() {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("capfs", std::make_shared<NonBlockingSink>()));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  spdlog::cfg::load_env_levels();
  std::ignore = std::atexit(flush_log);
}

pid_t fork_without_log_thread() {
  const auto sink =
      std::dynamic_pointer_cast<NonBlockingSink>(spdlog::default_logger_raw()->sinks().front());
  if (sink) sink->try_stop_thread();
  const pid_t process_id = fork();
  const int error_number = errno;
  if (sink && process_id != 0) sink->start_thread();
  errno = error_number;
  return process_id;
}

void flush_log() { spdlog::default_logger_raw()->flush(); }

}  // namespace capfs
