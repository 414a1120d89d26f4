#include "base/check.h"

#include <unistd.h>

#include <cstdio>
#include <cstdlib>

namespace capfs {

void fail_check(const char* file, int line, const char* condition, std::string_view message) {
  // SIGALRM ends the process if stderr is blocked.
  constexpr unsigned kTimeoutSeconds = 5;
  alarm(kTimeoutSeconds);
  fmt::print(stderr, "{}:{}: check failed: {}: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace capfs
