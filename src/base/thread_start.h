#pragma once

// The constructor of std::thread throws at a task limit, such as a cgroup's `pids.max`, which
// another process can exhaust. `function` is copied for each attempt.

#include <csignal>
#include <system_error>
#include <thread>

#include "base/units.h"

namespace capfs {

inline constexpr Duration kThreadStartRetryDelay = 10ms;

// Returns a thread that is not joinable if the start fails.
template <typename Thread = std::thread, typename Function>
Thread try_start_thread(const Function& function) {
  try {
    return Thread(function);
  } catch (const std::system_error&) {
    return {};
  }
}

// Blocks until the start succeeds.
template <typename Thread = std::thread, typename Function>
Thread start_thread_with_retries(const Function& function) {
  while (true) {
    if (Thread thread = try_start_thread<Thread>(function); thread.joinable()) return thread;
    std::this_thread::sleep_for(kThreadStartRetryDelay);
  }
}

// For a thread that runs until the process exits. It may start before a daemon blocks the signals
// that it waits for, and must not receive them.
template <typename Function>
std::thread start_thread_without_signals(const Function& function) {
  sigset_t all_signals;
  sigset_t old_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &old_signals);
  std::thread thread = start_thread_with_retries(function);
  pthread_sigmask(SIG_SETMASK, &old_signals, nullptr);
  return thread;
}

}  // namespace capfs
