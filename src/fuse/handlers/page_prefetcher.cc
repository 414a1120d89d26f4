#include "fuse/handlers/page_prefetcher.h"

#include <unistd.h>

#include <algorithm>

#include "fuse/mount/memory_reclaim.h"
#include "fuse/mount/own_cgroups.h"

namespace capfs::fuse {
namespace {

// Marks the kernel's handle of a prefetching descriptor.
constexpr FileHandle kPrefetchBit = FileHandle{1} << 63;
constexpr size_t kMinCoreCount = 4;
// More calls could reorder their READs by more than ReadAheadPlanner accepts within one stream.
constexpr size_t kMaxThreadCount = 4;
constexpr size_t kMaxRunningStreamCount = 16;
constexpr uint64_t kWindowBytes = 32 * kMiB;
// Until the threads are ahead, they and the reader allocate the same ranges, which splits the
// READs.
constexpr uint64_t kMinFileSize = 2 * kWindowBytes;
// The sequential bytes that start a prefetch. The client's read-ahead must be large by then.
constexpr uint64_t kMinBytesFromStart = 8 * kMiB;
constexpr uint64_t kMinBytesAfterSeek = 64 * kMiB;
// Reading a cached page sends no request. So one page in this many bytes is left out, and its READ
// shows the application's position.
constexpr uint64_t kProgressIntervalBytes = 8 * kMiB;
// The kernel's read-ahead sends concurrent READs, which may arrive out of order.
constexpr uint64_t kMaxReorderBytes = 4 * kMiB;
// Keeps the READs within the client's read-ahead, whose transfers respect the link's window.
constexpr uint32_t kMaxUnansweredReadCount = 8;
constexpr Duration kIdleTimeout = 1s;

size_t count_prefetch_threads(const MountContext& context) {
  const size_t core_count = count_usable_cores();
  if (context.is_page_prefetch_disabled || core_count < kMinCoreCount ||
      !context.pages.can_retain_file(4 * kWindowBytes))
    return 0;
  return std::min(core_count / 2, kMaxThreadCount);
}

}  // namespace

PagePrefetcher::PagePrefetcher(const MountContext& context, KernelReadAhead& read_ahead)
    : context_(context),
      read_ahead_(read_ahead),
      thread_count_(count_prefetch_threads(context)),
      cgroups_(find_charged_cgroups()),
      byte_counter_(context.metrics.add_counter(
          "capfs_fuse_prefetched_page_bytes_total",
          "Bytes of the page cache that the daemon has requested for sequential readers")),
      call_slots_(context.loop, kMaxThreadCount) {}

bool PagePrefetcher::is_enabled_for(uint64_t file_size) const {
  return thread_count_ > 0 && file_size >= kMinFileSize && !has_memory_limit();
}

// The pages are charged to the daemon for as long as they are cached, and any job can lock or pin
// any number of them later.
bool PagePrefetcher::has_memory_limit() const {
  return std::ranges::any_of(
      cgroups_, [](const auto& cgroup) { return read_memory_limit(cgroup).has_value(); });
}

void PagePrefetcher::add_handle(Node& node, FileHandle handle) {
  streams_.emplace(handle, std::make_shared<Stream>(context_.loop, node, handle));
}

void PagePrefetcher::remove_handle(FileHandle handle) {
  const auto entry = streams_.extract(handle);
  if (!entry) return;
  entry.mapped()->is_closed = true;
  entry.mapped()->changed.notify_all();
}

std::shared_ptr<void> PagePrefetcher::adopt_read(ReadRequest& read) {
  if ((read.handle & kPrefetchBit) == 0) return nullptr;
  const auto entry = streams_.find(read.handle & ~kPrefetchBit);
  if (entry == streams_.end()) return nullptr;
  read.handle = entry->first;
  ++entry->second->unanswered_read_count;
  return {this, [stream = entry->second](void*) {
            --stream->unanswered_read_count;
            stream->changed.notify_all();
          }};
}

uint64_t PagePrefetcher::observe_read(const ReadRequest& read) {
  const auto entry = streams_.find(read.handle);
  if (entry == streams_.end()) return 0;
  Stream& stream = *entry->second;
  const uint64_t max_offset = std::max(stream.reader_offset, stream.next_offset) + kMaxReorderBytes;
  if (read.offset + kMaxReorderBytes < stream.reader_offset || read.offset > max_offset) {
    stream.begin_offset = stream.reader_offset = stream.next_offset = read.offset;
  }
  const uint64_t passed_bytes = read.offset - std::min(read.offset, stream.reader_offset);
  stream.reader_offset = std::max(stream.reader_offset, read.offset + read.size);
  // The application may be allocating the pages of its next READ.
  stream.next_offset = std::max(
      stream.next_offset,
      (divide_rounding_up(stream.reader_offset, kMaxTransferBytes) + 1) * kMaxTransferBytes);
  if (stream.is_running) {
    stream.changed.notify_all();
  } else if (can_prefetch(stream) && tasks_.get_task_count() < kMaxRunningStreamCount) {
    stream.is_running = true;
    tasks_.spawn(run_stream(entry->second, stream.node.lock()->id));
  }
  return passed_bytes;
}

void PagePrefetcher::release_descriptor(NodeId node_id, FileHandle kernel_handle) {
  if (!kernel_handles_.extract(kernel_handle)) return;
  const NodePointer node = context_.nodes.find_node(node_id);
  if (!node) return;
  --node->spool.internal_handle_count;
  count_descriptor(*node, -1);
  context_.sizes.observe_release(node);
}

// A readahead() can outlast the application's descriptor, and a size change must wait for it.
void PagePrefetcher::count_descriptor(Node& node, int increment) const {
  node.handles.total_count += increment;
  node.handles.readable_count += increment;
  context_.nodes.update_watchdog(node);
}

// A prefetch never asks for a capability, and never includes the padding of the last page.
bool PagePrefetcher::can_prefetch(const Stream& stream) const {
  const uint64_t min_bytes = stream.begin_offset == 0 ? kMinBytesFromStart : kMinBytesAfterSeek;
  const NodePointer node = stream.node.lock();
  return !stream.is_closed && stream.reader_offset - stream.begin_offset >= min_bytes && node &&
         node->handles.writable_count == 0 && !node->pages.invalidation &&
         !node->pages.is_stream_contended &&
         stream.next_offset + kMaxTransferBytes <=
             context_.client.get_cached_size(node->inode_id, kSharedBits).value_or(0);
}

void PagePrefetcher::reply_open(const Stream& stream, Request& request) {
  // One readahead() call reads at most the descriptor's read-ahead size.
  read_ahead_.select_size(/*is_large=*/true);
  const NodePointer node = stream.is_closed ? nullptr : stream.node.lock();
  const fuse_file_info file{
      .keep_cache = 1, .noflush = 1, .fh = node ? stream.handle | kPrefetchBit : kInternalHandle};
  if (!request.reply(fuse_reply_open, &file) || !node) return;
  kernel_handles_.insert(file.fh);
  count_descriptor(*node, 1);
}

Task<> PagePrefetcher::run_stream(std::shared_ptr<Stream> stream, NodeId node_id) {
  const Promise<SharedDescriptor> opening = context_.kernel.start_open(
      node_id, [this, stream](Request& request) { reply_open(*stream, request); });
  const SharedDescriptor descriptor = co_await opening.wait();
  // `is_running` stays set, which prevents further attempts.
  if (!descriptor->is_open()) co_return;
  std::vector<Task<>> workers;
  workers.reserve(thread_count_);
  while (workers.size() < thread_count_)
    workers.push_back(prefetch_ranges(stream.get(), descriptor));
  co_await wait_for_all(context_.loop, std::move(workers));
  context_.kernel.start_close(std::move(*descriptor));
  stream->is_running = false;
}

Task<> PagePrefetcher::prefetch_ranges(Stream* stream, SharedDescriptor descriptor) {
  while (true) {
    Semaphore::Permit slot = co_await call_slots_.acquire();
    if (!can_prefetch(*stream)) co_return;
    if (stream->next_offset >= stream->reader_offset + kWindowBytes ||
        stream->unanswered_read_count >= kMaxUnansweredReadCount) {
      slot.reset();
      if (!co_await stream->changed.wait_for(kIdleTimeout)) co_return;
      continue;
    }
    PageRange range{stream->next_offset, stream->next_offset + kMaxTransferBytes};
    stream->next_offset = range.end;
    if (range.begin % kProgressIntervalBytes == 0) range.begin += getpagesize();
    byte_counter_.Increment(static_cast<double>(range.end - range.begin));
    co_await context_.kernel.read_ahead(descriptor, range);
  }
}

}  // namespace capfs::fuse
