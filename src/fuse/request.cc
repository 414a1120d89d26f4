#include "fuse/request.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <fstream>

#include "base/async.h"

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 100ms;
// Few programs expect EINTR from a file operation, so a short wait ignores signals that are
// handled.
constexpr uint64_t kMinPollsBeforeInterruption = 5;

constexpr uint64_t make_signal_mask(int signal_number) {
  return uint64_t{1} << (signal_number - 1);
}

// Neither is set for a thread that is only being stopped, traced or frozen.
struct PendingSignals {
  bool has_fatal_signal = false;
  bool has_handled_signal = false;
};

// Reads `status`, because `stat` takes a lock that a thread in execve() holds.
PendingSignals read_pending_signals(uint32_t thread_id) {
  // The signal of an invisible thread may be fatal.
  if (thread_id == 0) return {.has_handled_signal = true};
  std::ifstream status(fmt::format("/proc/{}/status", thread_id));
  uint64_t pending_mask = 0;
  uint64_t handled_mask = 0;
  uint64_t survivable_mask = make_signal_mask(SIGCHLD) | make_signal_mask(SIGCONT) |
                             make_signal_mask(SIGSTOP) | make_signal_mask(SIGTSTP) |
                             make_signal_mask(SIGTTIN) | make_signal_mask(SIGTTOU) |
                             make_signal_mask(SIGURG) | make_signal_mask(SIGWINCH);
  for (std::string line; std::getline(status, line);) {
    const auto parse_mask = [&] {
      return std::stoull(line.substr(line.find(':') + 1), nullptr, 16);
    };
    if (line.starts_with("SigPnd:") || line.starts_with("ShdPnd:")) {
      pending_mask |= parse_mask();
    } else if (line.starts_with("SigBlk:") || line.starts_with("SigIgn:")) {
      pending_mask &= ~parse_mask();
    } else if (line.starts_with("SigCgt:")) {
      handled_mask = parse_mask();
    }
  }
  return {.has_fatal_signal = (pending_mask & ~survivable_mask & ~handled_mask) != 0,
          .has_handled_signal = (pending_mask & handled_mask) != 0};
}

}  // namespace

void Request::reply_error(const Error& error) {
  const int error_number = convert_to_errno(error.code);
  if (error_number == EIO) {
    spdlog::warn("FUSE request failed: opcode={} node_id={}: {}", header_.opcode, header_.nodeid,
                 error.format());
  }
  reply_status(error_number);
}

InterruptMonitor::Registration::Registration(InterruptMonitor& monitor, Request& request,
                                             Interruption interruption)
    : monitor_(monitor), entry_id_(monitor.next_entry_id_++) {
  if (interruption == Interruption::kNever) return;
  monitor.entries_.emplace(entry_id_, Entry{&request, interruption});
  if (!std::exchange(monitor.is_polling_, true)) monitor.tasks_.spawn(monitor.poll_requests());
}

Task<> InterruptMonitor::poll_requests() {
  while (!entries_.empty()) {
    co_await sleep_for(loop_, kPollInterval);
    for (auto& [entry_id, entry] : entries_) {
      Request& request = *entry.request;
      if (request.is_answered() || ++entry.poll_count == 1) continue;
      // A killed process sends FLUSH while it exits, and no interrupt follows.
      if ((request.is_interrupted() || request.get_header().opcode == FUSE_FLUSH) &&
          !std::exchange(entry.is_checking_caller, true)) {
        tasks_.spawn(check_caller(entry_id, request.get_header().pid));
      }
    }
  }
  is_polling_ = false;
}

Task<> InterruptMonitor::check_caller(uint64_t entry_id, uint32_t thread_id) {
  const PendingSignals signals = co_await run_offloaded(
      loop_, WorkKind::kCompute, [thread_id] { return read_pending_signals(thread_id); });
  const auto entry = entries_.find(entry_id);
  if (entry == entries_.end()) co_return;
  entry->second.is_checking_caller = false;
  const bool accepts_handled_signal = entry->second.interruption == Interruption::kOnAnySignal &&
                                      entry->second.poll_count >= kMinPollsBeforeInterruption;
  if (signals.has_fatal_signal || (signals.has_handled_signal && accepts_handled_signal)) {
    entry->second.request->reply_status(EINTR);
  }
}

}  // namespace capfs::fuse
