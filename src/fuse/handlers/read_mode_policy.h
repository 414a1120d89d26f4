#pragma once

#include <memory>
#include <string>
#include <unordered_map>

#include "fuse/caller/read_history.h"
#include "fuse/handlers/image_guard.h"
#include "fuse/handlers/mount_context.h"
#include "fuse/handlers/page_prefetcher.h"
#include "fuse/mount/backing_device.h"

namespace capfs::fuse {

// Decides whether read() on a new descriptor uses the page cache or direct_io. The kernel cannot
// change that later, so the size of the calls is predicted from the program's earlier files. See
// journal/page-cache-for-large-files.md.
class ReadModePolicy {
 public:
  ReadModePolicy(const MountContext& context, const ImageGuard& images)
      : context_(context),
        images_(images),
        read_ahead_(context.connection.get_mount().get_device_number()) {}

  // Call after `node.handles` has counted the descriptor. `flags` are those of open(). Returns true
  // for the page cache.
  bool add_handle(const Request& request, Node& node, const OpenResult& open, int flags,
                  bool is_opener_hidden);
  // Call directly before the reply to OPEN or CREATE.
  void select_read_ahead(uint64_t file_size, bool has_direct_io);
  void observe_direct_read(const ReadRequest& read, uint32_t thread_id) {
    sample_read(read.handle, read.size, thread_id);
  }
  // Call before `read.handle` is used, and keep the result until the reply.
  [[nodiscard]] std::shared_ptr<void> observe_page_read(ReadRequest& read, uint32_t thread_id);
  PagePrefetcher& get_prefetcher() { return prefetcher_; }
  void remove_handle(FileHandle handle) {
    samples_.erase(handle);
    prefetcher_.remove_handle(handle);
  }

 private:
  // The calls of a process while it reads the first bytes through one descriptor.
  struct Sample {
    std::string program_name;
    std::weak_ptr<Node> node;
    uint64_t requested_bytes = 0;
    uint32_t thread_id = 0;
    std::optional<ReadCounters> first_counters;
  };

  bool is_page_cacheable(const Node& node, const proto::Attributes& file, int flags) const;
  bool should_cache_large_file(const Node& node, const OpenResult& open,
                               const std::string& program_name) const;
  void sample_read(FileHandle handle, uint64_t byte_count, uint32_t thread_id);
  Task<> load_counters(std::shared_ptr<Sample> sample, bool is_last);

  const MountContext context_;
  const ImageGuard& images_;
  KernelReadAhead read_ahead_;
  PagePrefetcher prefetcher_{context_, read_ahead_};
  ReadHistory history_;
  std::unordered_map<FileHandle, std::shared_ptr<Sample>> samples_;
  // Such a reader would keep a file with a cached last page from growing.
  bool has_seen_hidden_opener_ = false;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
