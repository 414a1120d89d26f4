#pragma once

#include <array>
#include <map>
#include <tuple>

#include "base/event_loop.h"
#include "client/client.h"

namespace capfs::fuse {

// After a short direct read, io_uring asks for the remaining bytes, but FUSE has not advanced the
// offset. An answer with data would repeat the last bytes of the file until the buffer is full. An
// error makes io_uring return the short read. Owned by the event loop.
class RepeatedReadDetector {
 public:
  explicit RepeatedReadDetector(EventLoop& loop) : loop_(loop) {}

  void record_reply(const ReadRequest& read, uint64_t file_size);
  // Returns true if `read` from `thread_id` must fail.
  Task<bool> is_repetition(ReadRequest read, uint32_t thread_id);

 private:
  // The handle, the offset and the size.
  using ReadKey = std::tuple<FileHandle, uint64_t, uint64_t>;

  EventLoop& loop_;
  // The number of possible repetitions of each read. A full first map replaces the second.
  std::array<std::map<ReadKey, uint64_t>, 2> expected_counts_;
};

}  // namespace capfs::fuse
