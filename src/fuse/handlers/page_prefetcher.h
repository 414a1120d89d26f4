#pragma once

#include <filesystem>
#include <memory>
#include <set>
#include <unordered_map>

#include "fuse/handlers/mount_context.h"
#include "fuse/mount/backing_device.h"

namespace capfs::fuse {

// The kernel's read-ahead allocates and zeroes each page in the reading thread, which limits that
// thread. So threads of the daemon call readahead() in front of a sequential reader. They use a
// descriptor of their own that shares the application's handle, and their READs are handled like
// any other. See journal/page-prefetch.md.
class PagePrefetcher {
 public:
  // `read_ahead` must outlive this object.
  PagePrefetcher(const MountContext& context, KernelReadAhead& read_ahead);

  // False for a small file, on a machine with too few cores, with --no-page-prefetch, and under a
  // memory limit.
  bool is_enabled_for(uint64_t file_size) const;
  // Call for a descriptor of such a file that reads through the page cache.
  void add_handle(Node& node, FileHandle handle);
  // The handle closes at once, with its locks. Later READs of its prefetch fail, and cache nothing.
  void remove_handle(FileHandle handle);

  // If `read` is from a prefetching descriptor, gives it the application's handle, and returns an
  // object to keep until the reply. Otherwise returns null.
  std::shared_ptr<void> adopt_read(ReadRequest& read);
  // Call for each other page READ. Returns the number of prefetched bytes that the application has
  // passed since its previous one.
  uint64_t observe_read(const ReadRequest& read);
  // Call for each RELEASE.
  void release_descriptor(NodeId node_id, FileHandle kernel_handle);

  // Closes the descriptors. Call it after the loop has stopped, while requests are still answered.
  void cancel_tasks() { tasks_.cancel_all(); }

 private:
  struct Stream {
    Stream(EventLoop& loop, Node& file_node, FileHandle file_handle)
        : node(file_node.weak_from_this()), handle(file_handle), changed(loop) {}

    const std::weak_ptr<Node> node;
    const FileHandle handle;
    Condition changed;
    // The application has read [begin_offset, reader_offset) sequentially.
    uint64_t begin_offset = 0;
    uint64_t reader_offset = 0;
    // The first byte that neither the application nor a prefetch has requested.
    uint64_t next_offset = 0;
    uint32_t unanswered_read_count = 0;
    bool is_closed = false;
    bool is_running = false;
  };

  bool has_memory_limit() const;
  bool can_prefetch(const Stream& stream) const;
  void count_descriptor(Node& node, int increment) const;
  void reply_open(const Stream& stream, Request& request);
  Task<> run_stream(std::shared_ptr<Stream> stream, NodeId node_id);
  Task<> prefetch_ranges(Stream* stream, SharedDescriptor descriptor);

  const MountContext context_;
  KernelReadAhead& read_ahead_;
  const size_t thread_count_;
  const std::vector<std::filesystem::path> cgroups_;
  Counter& byte_counter_;
  Semaphore call_slots_;
  std::unordered_map<FileHandle, std::shared_ptr<Stream>> streams_;
  // Those of the prefetching descriptors, until their RELEASE.
  std::multiset<FileHandle> kernel_handles_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
