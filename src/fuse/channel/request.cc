#include "fuse/channel/request.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "base/async.h"
#include "base/file_descriptor.h"

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 100ms;
// The signal of a caller outside the daemon's PID namespace cannot be read. It counts as fatal
// after this time, which is longer than the election of a new leader.
constexpr Duration kUnknownSignalTimeout = 3s;
// How long an interrupted caller waits for a shard to drop or finish its change.
constexpr Duration kWithdrawalTimeout = 3s;

constexpr uint64_t make_signal_mask(int signal_number) {
  return uint64_t{1} << (signal_number - 1);
}

// The identifiers differ if /proc belongs to an ancestor of the daemon's PID namespace.
uint32_t convert_to_procfs_id(uint32_t thread_id) {
  constexpr int kThreadFlag = O_EXCL;  // PIDFD_THREAD, which Debian 12's headers lack.
  const FileDescriptor thread(static_cast<int>(syscall(SYS_pidfd_open, thread_id, kThreadFlag)));
  std::ifstream fields(fmt::format("/proc/self/fdinfo/{}", thread.get()));
  for (std::string word; fields >> word;) {
    if (word == "Pid:") fields >> thread_id;
  }
  return thread_id;
}

// False for a thread that is only being stopped, traced or frozen. Reads `status`, because `stat`
// takes a lock that a thread in execve() holds.
bool has_fatal_signal(uint32_t thread_id) {
  std::ifstream status(fmt::format("/proc/{}/status", convert_to_procfs_id(thread_id)));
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
  return (pending_mask & ~survivable_mask & ~handled_mask) != 0;
}

// Many runtimes repeat a call after EINTR, so a request that may still take effect gets EIO.
int get_interruption_errno(uint32_t opcode) {
  constexpr std::array kRepeatableOpcodes{FUSE_LOOKUP,  FUSE_GETATTR,  FUSE_READLINK,  FUSE_STATFS,
                                          FUSE_OPEN,    FUSE_READ,     FUSE_LSEEK,     FUSE_READDIR,
                                          FUSE_GETLK,   FUSE_GETXATTR, FUSE_LISTXATTR, FUSE_FSYNC,
                                          FUSE_FSYNCDIR};
  return std::ranges::count(kRepeatableOpcodes, opcode) > 0 ? EINTR : EIO;
}

}  // namespace

std::string Request::read_caller_name() const {
  std::ifstream file(fmt::format("/proc/{}/comm", convert_to_procfs_id(header_.pid)));
  std::string name;
  std::getline(file, name);
  return name;
}

void Request::reply_error(const Error& error) {
  const int error_number = convert_to_errno(error.code);
  if (error_number == EIO) {
    spdlog::warn("FUSE request failed: opcode={} node_id={}: {}", header_.opcode, header_.nodeid,
                 error.format());
  }
  reply_status(error_number);
}

InterruptMonitor::Registration::Registration(InterruptMonitor& monitor, Request& request,
                                             Cancellation& cancellation, Interruption interruption)
    : monitor_(monitor), entry_id_(get_request_number(request.get_header())) {
  if (interruption == Interruption::kNever) return;
  monitor.entries_.emplace(entry_id_, Entry{&request, &cancellation});
  if (!std::exchange(monitor.is_polling_, true)) monitor.tasks_.spawn(monitor.poll_requests());
}

bool InterruptMonitor::is_waiting(uint64_t request_number) const {
  const auto entry = entries_.find(request_number);
  return entry != entries_.end() && !entry->second.request->is_answered();
}

void InterruptMonitor::interrupt_request(Entry& entry, int error_number) {
  if (std::exchange(entry.error_number, error_number) == 0) {
    entry.withdrawal_deadline = loop_.get_time() + kWithdrawalTimeout;
  }
  entry.cancellation->request_cancellation();
  if (!entry.cancellation->has_pending_change() || loop_.get_time() >= entry.withdrawal_deadline) {
    entry.request->reply_status(error_number);
  }
}

bool InterruptMonitor::cancel_aborted_requests() {
  if (entries_.empty() || is_connected(device_)) return false;
  bool has_pending_change = false;
  for (const auto& [entry_id, entry] : entries_) {
    entry.cancellation->request_cancellation();
    has_pending_change |= entry.cancellation->has_pending_change();
  }
  return has_pending_change;
}

Task<> InterruptMonitor::withdraw_aborted_changes() {
  const TimePoint deadline = loop_.get_time() + kWithdrawalTimeout;
  while (cancel_aborted_requests() && loop_.get_time() < deadline) {
    co_await sleep_for(loop_, kPollInterval);
  }
}

Task<> InterruptMonitor::poll_requests() {
  while (!entries_.empty()) {
    co_await sleep_for(loop_, kPollInterval);
    cancel_aborted_requests();
    for (auto& [entry_id, entry] : entries_) {
      Request& request = *entry.request;
      if (entry.cancellation->is_requested()) entry.cancellation->request_cancellation();
      if (request.is_answered() || ++entry.poll_count == 1) continue;
      if (entry.error_number != 0) {
        interrupt_request(entry, entry.error_number);
        continue;
      }
      if (request.get_header().pid == 0) {
        if (request.is_interrupted()) entry.interrupted_duration += kPollInterval;
        if (entry.interrupted_duration >= kUnknownSignalTimeout) {
          interrupt_request(entry, get_interruption_errno(request.get_header().opcode));
        }
        continue;
      }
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
  const bool is_killed = co_await run_offloaded(
      loop_, WorkKind::kCompute, [thread_id] { return has_fatal_signal(thread_id); });
  const auto entry = entries_.find(entry_id);
  if (entry == entries_.end()) co_return;
  entry->second.is_checking_caller = false;
  if (is_killed) interrupt_request(entry->second, EINTR);
}

}  // namespace capfs::fuse
