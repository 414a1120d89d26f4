#include "fuse/repeated_read_detector.h"

#include <sys/syscall.h>

#include <algorithm>

#include "base/async.h"
#include "fuse/process_inspection.h"

namespace capfs::fuse {
namespace {

constexpr size_t kMaxKeysPerMap = 4096;

// io_uring can run its request on a worker, or at the end of any system call of the submitter.
bool may_be_io_uring(uint32_t thread_id, uint64_t size) {
  constexpr std::array kOtherReadNumbers{SYS_readv,          SYS_preadv, SYS_preadv2,
                                         SYS_io_submit,      SYS_splice, SYS_sendfile,
                                         SYS_copy_file_range};
  const std::optional<SystemCall> call = read_system_call(thread_id, /*timeout=*/5s);
  if (!call) return true;
  if (call->number == SYS_read || call->number == SYS_pread64) return call->arguments[2] != size;
  return std::ranges::count(kOtherReadNumbers, call->number) == 0;
}

}  // namespace

void RepeatedReadDetector::record_reply(const ReadRequest& read, uint64_t file_size) {
  const uint64_t end_offset = read.offset + read.size;
  if (file_size <= read.offset || file_size >= end_offset) return;
  auto& [recent_counts, older_counts] = expected_counts_;
  if (recent_counts.size() == kMaxKeysPerMap) older_counts = std::exchange(recent_counts, {});
  ++recent_counts[{read.handle, read.offset, end_offset - file_size}];
}

Task<bool> RepeatedReadDetector::is_repetition(ReadRequest read, uint32_t thread_id) {
  for (auto& counts : expected_counts_) {
    const auto entry = counts.find({read.handle, read.offset, read.size});
    if (entry == counts.end()) continue;
    if (--entry->second == 0) counts.erase(entry);
    co_return co_await run_offloaded(loop_, WorkKind::kDisk,
                                     std::bind_front(may_be_io_uring, thread_id, read.size));
  }
  co_return false;
}

}  // namespace capfs::fuse
