#include "bench/interruption.h"

#include <atomic>
#include <csignal>

namespace capfs {
namespace {

std::atomic<int> received_signal_number = 0;

}  // namespace

void catch_interruption() {
  struct sigaction action{};
  action.sa_handler = [](int signal_number) { received_signal_number = signal_number; };
  action.sa_flags = SA_RESETHAND;
  for (const int signal_number : {SIGINT, SIGTERM}) ::sigaction(signal_number, &action, nullptr);
}

Result<void> check_interruption() {
  if (received_signal_number == 0) return {};
  return make_error(ErrorCode::kUnavailable, "interrupted by signal {}",
                    received_signal_number.load());
}

}  // namespace capfs
