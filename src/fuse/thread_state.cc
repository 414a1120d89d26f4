#include "fuse/thread_state.h"

#include <fmt/format.h>

#include <csignal>
#include <cstdlib>

#include "base/whole_file.h"

namespace capfs::fuse {

ThreadState read_thread_state(uint32_t thread_id) {
  const auto read_field = [thread_id](std::string_view name) {
    return read_whole_file(fmt::format("/proc/{}/{}", thread_id, name)).value_or("");
  };
  const std::string wait_channel = read_field("wchan");
  const std::string status = read_field("status");
  return {.has_exited = status.find("\nState:\tZ") != std::string::npos ||
                        (kill(static_cast<pid_t>(thread_id), 0) != 0 && errno == ESRCH),
          .is_blocked = !wait_channel.empty() && wait_channel != "0",
          .is_uninterruptible = status.find("\nState:\tD") != std::string::npos,
          .cpu_time = Duration(std::strtoll(read_field("schedstat").c_str(), nullptr, 10))};
}

}  // namespace capfs::fuse
