#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <unordered_set>
#include <vector>

#include "base/buffer.h"
#include "base/file_descriptor.h"
#include "fuse/channel/device.h"

namespace capfs::fuse {

// The data of one page WRITE.
struct SpooledPages {
  NodeId node_id = 0;
  uint64_t offset = 0;
  Buffer data;
};

// A queue of the page WRITEs that the watchdog has answered in place of the daemon. It is a sparse
// memory file, whose consumed part is deallocated. Neither process waits for the other.
//
// The kernel sends the next WRITE of a page only after the reply to the previous one, and the
// watchdog appends before it replies. So the queue has each page's versions in ascending order.
class PageSpool {
 public:
  // In memory that both processes share. Initially zero.
  struct SharedState {
    std::atomic<uint64_t> begin_offset;
    std::atomic<uint64_t> end_offset;
    // True from before the watchdog reads a request until it has handled that request.
    std::atomic<bool> is_receiving;
  };

  // Call before the fork. `state` must outlive the spool.
  static Result<std::unique_ptr<PageSpool>> create(SharedState* state, uint64_t capacity_bytes);

  int get_descriptor() const { return file_.get(); }

  // For the watchdog. `message` is a page WRITE. Stores it after the end of the queue, and returns
  // the new end offset, or nullopt if the capacity or the memory is exhausted.
  std::optional<uint64_t> stage_write(std::string_view message) const;
  // Appends the WRITE of the last call of stage_write().
  void publish_write(uint64_t end_offset) const { state_.end_offset = end_offset; }
  // For the watchdog of a daemon that has ended. Returns the nodes of the unreleased WRITEs.
  std::set<NodeId> list_unreleased_nodes() const;

  // For the daemon's event loop. Returns each WRITE once, the oldest first.
  std::vector<SpooledPages> take_pages();
  // Call once after each take_pages(), when a crash would report the loss of those WRITEs. The
  // pairs of calls may be nested.
  void release_pages();
  // Call when the kernel has taken the daemon's reply to a resent WRITE. The watchdog may hold
  // another copy of that request, and append it after the daemon has received a newer version.
  void ignore_request(uint64_t request_number) { ignored_numbers_.insert(request_number); }

 private:
  PageSpool(SharedState* state, uint64_t capacity_bytes, FileDescriptor file)
      : state_(*state), capacity_bytes_(capacity_bytes), file_(std::move(file)) {}

  SharedState& state_;
  const uint64_t capacity_bytes_;
  const FileDescriptor file_;
  uint64_t taken_offset_ = 0;
  size_t missing_release_count_ = 0;
  std::unordered_set<uint64_t> ignored_numbers_;
};

}  // namespace capfs::fuse
