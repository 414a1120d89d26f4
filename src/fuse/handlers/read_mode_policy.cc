#include "fuse/handlers/read_mode_policy.h"

#include <fcntl.h>

#include "fuse/handlers/caller_inspection.h"
#include "protocol/file_time.h"

namespace capfs::fuse {
namespace {

// A smaller file saves requests only if it is opened repeatedly.
constexpr uint64_t kMinCachedFileSize = 128 * kKiB;
// A larger file is usually read once, and the page cache adds up to half to the CPU time of large
// calls.
constexpr uint64_t kMaxMediumFileSize = 32 * kMiB;
// The first fault of a mapping would fetch most of a smaller file.
constexpr uint64_t kMinLargeReadAheadFileSize = 8 * kMiB;
// From this age on, a large file is no longer part of a handoff.
constexpr Duration kLargeFileMinPageCacheAge = 30s;
// Without the prefetcher, filling the page cache slows a pass with large calls, which only a further
// pass repays.
constexpr uint64_t kDirectPassCount = 2;
constexpr uint64_t kMinSmallReadCount = 64;
// Several times the kernel's read-ahead, so that the process has received most of these bytes.
constexpr uint64_t kSampleBytes = 16 * kMiB;

bool has_age(const EventLoop& loop, const proto::Attributes& file, Duration age) {
  return age == 0s ||
         is_earlier(file.change_time(), make_file_time(loop.get_wall_time_ns() - age.count()));
}

}  // namespace

bool ReadModePolicy::add_handle(const Request& request, Node& node, const OpenResult& open,
                                int flags, bool is_opener_hidden) {
  const proto::Attributes& file = open.attributes;
  has_seen_hidden_opener_ |= is_opener_hidden;
  if (SizeSynchronizer::has_size(node, file.size())) context_.pages.apply_seal(node, file);
  context_.nodes.update_watchdog(node);
  if (!is_page_cacheable(node, file, flags)) return false;
  if (file.size() < kMinCachedFileSize) {
    return (node.is_sealed() || !has_seen_hidden_opener_) && context_.pages.admit_small_file(node);
  }
  if (file.size() <= kMaxMediumFileSize) return true;
  const std::string program_name = request.read_caller_name();
  if (!is_opener_hidden) {
    samples_.emplace(open.handle, std::make_shared<Sample>(program_name, node.weak_from_this()));
  }
  const bool should_cache = should_cache_large_file(node, open, program_name);
  if (should_cache) prefetcher_.add_handle(node, open.handle);
  // Only the next file gains from this: filling the page cache in a second pass slows that pass.
  if (!node.last_reader_name.empty())
    history_.record_reuse(std::exchange(node.last_reader_name, {}));
  return should_cache;
}

// A file that is likely to change is read directly, because its pages would need a capability.
bool ReadModePolicy::is_page_cacheable(const Node& node, const proto::Attributes& file,
                                       int flags) const {
  return has_age(context_.loop, file, context_.min_page_cache_age) && (flags & O_DIRECT) == 0 &&
         node.handles.total_count == node.handles.readable_count && !node.is_writable() &&
         (node.is_sealed() ||
          (node.handles.hidden_reader_count == 0 && file.finished_write_count() <= 1)) &&
         file.incomplete_ranges().empty() && images_.check_page_fill(node.id);
}

bool ReadModePolicy::should_cache_large_file(const Node& node, const OpenResult& open,
                                             const std::string& program_name) const {
  if (getenv("X_STAGED") && open.is_staged) return false;
  if (!history_.is_single_pass_bulk_reader(program_name) ||
      node.small_direct_read_count >= kMinSmallReadCount) {
    return true;
  }
  if (getenv("X_DIRECT")) return false;
  const proto::Attributes& file = open.attributes;
  if (!node.is_sealed() && !context_.pages.can_retain_file(file.size())) return false;
  if (prefetcher_.is_enabled()) return true;
  // A flush may last longer than kLargeFileMinPageCacheAge.
  return node.pages.answered_bytes >= file.size() / 2 ||
         node.direct_transfer_bytes / kDirectPassCount >= file.size() ||
         (!open.is_staged && has_age(context_.loop, file, kLargeFileMinPageCacheAge));
}

void ReadModePolicy::select_read_ahead(uint64_t file_size, bool has_direct_io) {
  read_ahead_.select_size(/*is_large=*/!has_direct_io && file_size >= kMinLargeReadAheadFileSize);
}

std::shared_ptr<void> ReadModePolicy::observe_page_read(ReadRequest& read, uint32_t thread_id) {
  std::shared_ptr<void> prefetch = prefetcher_.adopt_read(read);
  if (!prefetch) sample_read(read.handle, prefetcher_.observe_read(read) + read.size, thread_id);
  return prefetch;
}

void ReadModePolicy::sample_read(FileHandle handle, uint64_t byte_count, uint32_t thread_id) {
  const auto entry = samples_.find(handle);
  if (entry == samples_.end()) return;
  Sample& sample = *entry->second;
  if (sample.requested_bytes == 0) {
    sample.thread_id = thread_id;
    tasks_.spawn(load_counters(entry->second, /*is_last=*/false));
  }
  sample.requested_bytes += byte_count;
  if (sample.requested_bytes < kSampleBytes) return;
  tasks_.spawn(load_counters(std::move(samples_.extract(entry).mapped()), /*is_last=*/true));
}

Task<> ReadModePolicy::load_counters(std::shared_ptr<Sample> sample, bool is_last) {
  const std::optional<ReadCounters> counters = co_await inspect_caller(
      &context_.kernel, std::bind_front(load_read_counters, sample->thread_id));
  if (!is_last) {
    sample->first_counters = counters;
  } else if (counters && sample->first_counters) {
    history_.record_calls(sample->program_name, *sample->first_counters, *counters);
    if (const NodePointer node = sample->node.lock()) node->last_reader_name = sample->program_name;
  }
}

}  // namespace capfs::fuse
