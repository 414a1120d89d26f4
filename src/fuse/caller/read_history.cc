#include "fuse/caller/read_history.h"

#include <fmt/format.h>

#include <fstream>

#include "base/units.h"

namespace capfs::fuse {
namespace {

constexpr uint64_t kMinSampleBytes = 4 * kMiB;
// From this size on, a round trip costs less than the pages for its bytes.
constexpr uint64_t kMinLargeReadBytes = 256 * kKiB;
// One name, such as that of an interpreter, can stand for several programs.
constexpr uint32_t kOutweighingFileCount = 4;
constexpr size_t kMaxProgramCount = 1024;

}  // namespace

std::optional<ReadCounters> load_read_counters(uint32_t thread_id) {
  std::ifstream file(fmt::format("/proc/{}/io", thread_id));
  ReadCounters counters;
  std::string label;
  for (uint64_t value = 0; file >> label >> value;) {
    if (label == "rchar:") counters.byte_count = value;
    if (label != "syscr:") continue;
    counters.call_count = value;
    return counters;
  }
  return std::nullopt;
}

void ReadHistory::record_calls(const std::string& program_name, ReadCounters first,
                               ReadCounters last) {
  if (last.byte_count < first.byte_count + kMinSampleBytes || last.call_count <= first.call_count)
    return;
  if (missing_file_counts_.size() >= kMaxProgramCount) missing_file_counts_.clear();
  uint32_t& missing_file_count = missing_file_counts_[program_name];
  const uint64_t mean_bytes =
      (last.byte_count - first.byte_count) / (last.call_count - first.call_count);
  if (mean_bytes < kMinLargeReadBytes) {
    missing_file_count = kOutweighingFileCount;
  } else if (missing_file_count > 0) {
    --missing_file_count;
  }
}

void ReadHistory::record_reuse(const std::string& program_name) {
  const auto entry = missing_file_counts_.find(program_name);
  if (entry != missing_file_counts_.end()) entry->second = kOutweighingFileCount;
}

bool ReadHistory::is_single_pass_bulk_reader(const std::string& program_name) const {
  const auto entry = missing_file_counts_.find(program_name);
  return entry == missing_file_counts_.end() ? is_bulk_reader_by_default_ : entry->second == 0;
}

}  // namespace capfs::fuse
