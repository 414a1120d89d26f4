#include "fuse/caller/process_key.h"

#include <fmt/format.h>
#include <unistd.h>

#include <sstream>

#include "base/whole_file.h"
#include "fuse/caller/process_inspection.h"

namespace capfs::fuse {

uint64_t read_process_key(uint32_t thread_id) {
  // Counted from the field after the command name in /proc/PID/stat.
  constexpr int kStartTimeIndex = 19;
  constexpr std::string_view kProcessIdLabel = "\nTgid:";
  static const std::string kBootId =
      read_whole_file("/proc/sys/kernel/random/boot_id").value_or("");
  if (!can_inspect_thread(thread_id, geteuid())) return 0;
  const std::string status = read_thread_file(thread_id, "status");
  const size_t label_offset = status.find(kProcessIdLabel);
  if (label_offset == std::string::npos) return 0;
  uint32_t process_id = 0;
  std::istringstream(status.substr(label_offset + kProcessIdLabel.size())) >> process_id;
  const std::string statistics = read_thread_file(process_id, "stat");
  std::istringstream fields(statistics.substr(statistics.rfind(')') + 1));
  std::string start_time;
  for (int index = 0; index <= kStartTimeIndex; ++index) fields >> start_time;
  if (!fields) return 0;
  return std::hash<std::string>()(fmt::format("{}/{}/{}", kBootId, process_id, start_time));
}

bool is_same_process(uint32_t thread_id, uint32_t other_thread_id) {
  return can_inspect_thread(thread_id, geteuid()) &&
         access(fmt::format("/proc/{}/task/{}", thread_id, other_thread_id).c_str(), F_OK) == 0;
}

}  // namespace capfs::fuse
