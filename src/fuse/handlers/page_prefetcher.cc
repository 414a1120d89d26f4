#include "fuse/handlers/page_prefetcher.h"

#include <unistd.h>

#include <algorithm>

namespace capfs::fuse {
namespace {

// Marks the kernel's handle of a prefetching descriptor.
constexpr FileHandle kPrefetchBit = FileHandle{1} << 63;
constexpr size_t kMinCoreCount = 4;
// More calls could reorder their READs by more than ReadAheadPlanner accepts within one stream.
constexpr size_t kMaxThreadCount = 4;
constexpr size_t kMaxRunningStreamCount = 16;
constexpr uint64_t kWindowBytes = 32 * kMiB;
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
  if (getenv("X_NOPF")) return 0;
  const size_t core_count = count_usable_cores();
  if (context.is_page_prefetch_disabled || core_count < kMinCoreCount || !context.pages.can_retain_file(4 * kWindowBytes)) return 0;
  return std::min(core_count / 2, kMaxThreadCount);
}

}  // namespace

PagePrefetcher::PagePrefetcher(const MountContext& context, KernelReadAhead& read_ahead)
    : context_(context),
      read_ahead_(read_ahead),
      thread_count_(count_prefetch_threads(context)),
      byte_counter_(context.metrics.add_counter(
          "capfs_fuse_prefetched_page_bytes_total",
          "Bytes of the page cache that the daemon has requested for sequential readers")),
      call_slots_(context.loop, kMaxThreadCount) {}

void PagePrefetcher::add_handle(Node& node, FileHandle handle) {
  if (is_enabled()) streams_.emplace(handle, std::make_shared<Stream>(context_.loop, node, handle));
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

std::optional<FileHandle> PagePrefetcher::release_descriptor(NodeId node_id,
                                                             FileHandle kernel_handle) {
  const auto entry = streams_.find(kernel_handle & ~kPrefetchBit);
  if (entry == streams_.end()) return kernel_handle;
  Stream& stream = *entry->second;
  if (kernel_handle == stream.handle) {
    stream.is_closed = true;
    stream.changed.notify_all();
  } else if (const NodePointer node = context_.nodes.find_node(node_id)) {
    --node->spool.internal_handle_count;
  }
  if (--stream.descriptor_count > 0) return std::nullopt;
  return stream.handle;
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

void PagePrefetcher::reply_open(const std::shared_ptr<Stream>& stream, Request& request) {
  // One readahead() call reads at most the descriptor's read-ahead size.
  read_ahead_.select_size(/*is_large=*/true);
  const fuse_file_info file{
      .keep_cache = 1,
      .noflush = 1,
      .fh = stream->is_closed ? kInternalHandle : stream->handle | kPrefetchBit};
  if (request.reply(fuse_reply_open, &file) && !stream->is_closed) ++stream->descriptor_count;
}

Task<> PagePrefetcher::run_stream(std::shared_ptr<Stream> stream, NodeId node_id) {
  const Promise<SharedDescriptor> opening = context_.kernel.start_open(
      node_id, [this, stream](Request& request) { reply_open(stream, request); });
  const SharedDescriptor descriptor = co_await opening.wait();
  // `is_running` stays set, which prevents further attempts.
  if (!descriptor->is_open()) co_return;
  std::vector<Task<>> workers;
  workers.reserve(thread_count_);
  while (workers.size() < thread_count_) workers.push_back(prefetch_ranges(stream.get(), descriptor));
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
