#include "fuse/nodes/page_cache.h"

#include <algorithm>

namespace capfs::fuse {

// The invalidation calls for one node that are still awaited.
struct PageInvalidation {
  explicit PageInvalidation(EventLoop& loop) : start_time(loop.get_time()), completion(loop) {}

  void complete_if_idle() const {
    if (calls.empty()) completion.set_value();
  }

  const TimePoint start_time;
  std::map<uint64_t, PageRange> calls;
  uint64_t next_call_id = 0;
  // Pages past the end of file that were answered meanwhile.
  RangeSet answered_ranges;
  Promise<> completion;
};

namespace {

// The fixed cost of invalidating a node, in the unit of the page budget.
constexpr uint64_t kNodeCostBytes = 256 * kKiB;
// The pages of a writable node must be gone after a tenth of the lease instead of a fifth, because
// the watchdog then starts to fail page reads.
constexpr uint64_t kWritablePageCostFactor = 2;
// The first page READ of a node costs about as much as three direct ones.
constexpr uint32_t kMinOpenCount = 3;
constexpr uint32_t kMinDisplacingOpenCount = 64;
constexpr size_t kMaxRangesPerNode = 256;
constexpr uint64_t kGenerationsPerBudget = 8;
// Each gap between them takes one invalidation call.
constexpr size_t kMaxRangesPerGeneration = 16;
constexpr size_t kMaxConcurrentInvalidations = 16;
constexpr uint64_t kMinPartBytes = 8 * kMiB;
// For a file without descriptors, and so without mappings. More threads only contend for the lock
// of its page index. See journal/page-prefetch.md.
constexpr size_t kMaxUnmappedThreadCount = 2;
constexpr uint64_t kReportIntervalBytes = 16 * kMiB;
constexpr Duration kDirtyPagePollInterval = 5ms;
constexpr Duration kWriteBackInterval = 50ms;
constexpr Duration kWritableSlotTimeout = 10ms;
constexpr Duration kReadOnlySlotTimeout = 200ms;
constexpr Duration kStalledInvalidationTimeout = 1s;

// A write-back can wait for dirty memory, and so for the data servers, and the holder of a page's
// lock for a core. Another node's revoke or lapsed lease cannot wait that long.
Task<> release_after_timeout(EventLoop* loop, std::weak_ptr<Semaphore::Permit> slot,
                             Duration timeout) {
  co_await sleep_for(*loop, timeout);
  if (const auto permit = slot.lock()) permit->reset();
}

Task<> signal_completion(Task<> task, Promise<> completion) {
  co_await task;
  completion.set_value();
}

}  // namespace

std::vector<uint64_t> find_split_offsets(const RangeSet& ranges, size_t max_part_count) {
  const uint64_t byte_count = ranges.get_byte_count();
  const uint64_t part_count = std::min<uint64_t>(max_part_count, byte_count / kMinPartBytes);
  std::vector<uint64_t> offsets;
  if (part_count <= 1) return offsets;
  const uint64_t part_bytes = byte_count / part_count;
  uint64_t distance = part_bytes;  // From the start of `bytes` to the next offset.
  for (const proto::ByteRange& bytes : ranges.serialize()) {
    const uint64_t size = bytes.end() - bytes.begin();
    for (; distance < size; distance += part_bytes) {
      offsets.push_back(make_page_range(bytes.begin() + distance, 1).begin);
      if (offsets.size() + 1 == part_count) return offsets;
    }
    distance -= size;
  }
  return offsets;
}

PageCache::PageCache(EventLoop& loop, NodeKernel& kernel, Metrics& metrics, Options options)
    : loop_(loop),
      kernel_(kernel),
      options_(std::move(options)),
      page_gauge_(metrics.add_gauge("capfs_fuse_page_bytes",
                                    "Upper bound of the kernel's page cache for the mount")),
      invalidation_counter_(metrics.add_counter("capfs_fuse_page_invalidations_total",
                                                "Page invalidations of one kernel inode")),
      split_counter_(metrics.add_counter("capfs_fuse_invalidation_splits_total",
                                         "Invalidation calls restarted around a deferred READ")),
      invalidation_ended_(loop),
      invalidation_slots_(loop, kMaxConcurrentInvalidations),
      writable_invalidation_slots_(loop, kMaxConcurrentInvalidations) {}

Task<> PageCache::invalidate_pages(NodePointer node, PageRange range) {
  PageState& pages = node->pages;
  const auto has_pages = [&] { return pages.ranges.overlaps(range.begin, range.end); };
  while (pages.invalidation && has_pages()) co_await invalidation_ended_.wait();
  if (!has_pages()) co_return;
  pages.open_count = 0;
  const SharedPermit slot = co_await begin_invalidation(node);
  // wait_for_unmapping() requires that no dirty page remains.
  if (node->is_writable()) range = {};
  RangeSet ranges;
  ranges.add(range.begin, range.end);
  co_await run_calls(node, ranges);
  if (node->is_writable()) co_await kernel_.wait_for_write_back(node->id, pages.ranges);
  // A mapping keeps its descriptor open.
  if (node->handles.readable_count > 0) co_await kernel_.wait_for_unmapping(node->id);

  pages.ranges.remove(range.begin, range.end);
  if (node->lookup_count > 0) pages.ranges.add(pages.invalidation->answered_ranges);
  if (!node->has_pages()) pages.newest_ranges = pages.recent_ranges = {};
  end_invalidation(*node);
}

// A read into a mapping pins the pages that it has just faulted in, and would lose its bytes.
Task<bool> PageCache::evict_old_pages(NodePointer node) {
  PageState& pages = node->pages;
  RangeSet kept_ranges = pages.recent_ranges;
  kept_ranges.add(pages.newest_ranges);
  if (!node->is_writable() || pages.invalidation ||
      pages.answered_bytes <= kept_ranges.get_byte_count()) {
    co_return false;
  }
  // A call that covered the next READ would be abandoned, and remove its pages after the reply.
  RangeSet old_ranges = pages.ranges;
  old_ranges.coarsen(kMaxRangesPerGeneration);
  for (const proto::ByteRange& bytes : kept_ranges.serialize())
    old_ranges.remove(bytes.begin(), bytes.end());
  const SharedPermit slot = co_await begin_invalidation(node);
  co_await run_calls(node, old_ranges);
  // `ranges` keeps these pages, so that the next invalidation of one runs the mapping barrier.
  kept_ranges.add(pages.invalidation->answered_ranges);
  pages.answered_bytes = std::min(pages.answered_bytes, kept_ranges.get_byte_count());
  end_invalidation(*node);
  co_return true;
}

Task<PageCache::SharedPermit> PageCache::begin_invalidation(NodePointer node) {
  node->pages.invalidation = std::make_shared<PageInvalidation>(loop_);
  invalidation_counter_.Increment();
  const bool is_writable = node->is_writable();
  Semaphore& slots = is_writable ? writable_invalidation_slots_ : invalidation_slots_;
  const auto slot = std::make_shared<Semaphore::Permit>(co_await slots.acquire());
  tasks_.spawn(release_after_timeout(&loop_, slot,
                                     is_writable ? kWritableSlotTimeout : kReadOnlySlotTimeout));
  co_return slot;
}

Task<> PageCache::run_calls(NodePointer node, RangeSet ranges) {
  const std::shared_ptr<PageInvalidation> invalidation = node->pages.invalidation;
  if (node->is_writable()) co_await kernel_.start_write_back(node->id);
  // The kernel unmaps each page from each process, in the calling thread.
  RangeSet cached_ranges = node->pages.ranges;
  cached_ranges.intersect(ranges);
  const size_t thread_count = node->handles.readable_count > 0
                                  ? options_.thread_count
                                  : std::min(options_.thread_count, kMaxUnmappedThreadCount);
  const std::vector<uint64_t> offsets = find_split_offsets(cached_ranges, thread_count);
  for (const proto::ByteRange& bytes : ranges.serialize()) {
    uint64_t begin = bytes.begin();
    for (const uint64_t offset : offsets) {
      if (begin < offset && offset < bytes.end()) {
        start_calls(*node, {std::exchange(begin, offset), offset});
      }
    }
    start_calls(*node, {begin, bytes.end()});
  }
  invalidation->complete_if_idle();
  // The invalidation itself writes back one page at a time. A job can keep storing to the pages in
  // front of it, until it reaches one that is evicted.
  while (!co_await invalidation->completion.wait_for(kWriteBackInterval)) {
    if (node->is_writable()) co_await kernel_.evict_clean_pages(node->id, /*offset=*/0);
  }
}

void PageCache::end_invalidation(Node& node) {
  update_accounting(node);
  options_.on_pages_removed(node);
  node.pages.invalidation = nullptr;
  invalidation_ended_.notify_all();
}

Task<> PageCache::wait_unless_blocked(NodePointer node, Task<> task) {
  const Promise<> completion(loop_);
  tasks_.spawn(signal_completion(std::move(task), completion));
  while (!co_await completion.wait_for(kDirtyPagePollInterval)) {
    if (node->interrupt_truncation != nullptr && node->is_writable() && node->pages.invalidation &&
        (co_await kernel_.has_dirty_pages(node->id, {}) ||
         co_await kernel_.has_copied_pages(node->id, node->pages.ranges))) {
      break;
    }
  }
}

Task<bool> PageCache::remove_page(NodePointer node, PageRange page) {
  if (!node->pages.ranges.overlaps(page.begin, page.end)) co_return true;
  const Promise<> completion(loop_);
  ++node->pages.running_removal_count;
  const InvalidationThread thread =
      kernel_.invalidate_pages(node->id, page, [completion, weak_node = std::weak_ptr(node)] {
        if (const NodePointer owner = weak_node.lock()) --owner->pages.running_removal_count;
        completion.set_value();
      });
  while (!co_await completion.wait_for(kDirtyPagePollInterval)) {
    if (node->pages.has_deferred_read(page)) break;
    const PageWait wait = co_await kernel_.inspect_invalidation(node->id, page, thread);
    if (wait != PageWait::kNone) co_return wait == PageWait::kHoldsLock;
  }
  co_return true;
}

void PageCache::start_calls(Node& node, PageRange range) {
  RangeSet unlocked_ranges;
  unlocked_ranges.add(range.begin, range.end);
  for (const auto& [unique, read] : node.pages.deferred_reads) {
    unlocked_ranges.remove(read.range.begin, read.range.end);
  }
  const std::shared_ptr<PageInvalidation>& invalidation = node.pages.invalidation;
  for (const proto::ByteRange& bytes : unlocked_ranges.serialize()) {
    const PageRange part{bytes.begin(), bytes.end()};
    const uint64_t call_id = invalidation->next_call_id++;
    invalidation->calls.emplace(call_id, part);
    kernel_.invalidate_pages(node.id, part, [this, call_id, invalidation] {
      if (invalidation->calls.erase(call_id) == 0) --abandoned_call_count_;
      invalidation->complete_if_idle();
    });
  }
}

void PageCache::apply_seal(Node& node, const proto::Attributes& file) {
  const std::optional<SealedVersion> version = find_sealed_version(file);
  if (!version || node.is_sealed() || node.pages.invalidation || node.pages.may_have_stores ||
      node.handles.writable_count > 0) {
    return;
  }
  forget_node(node);
  node.pages.sealed_version = version;
}

Task<> PageCache::remove_seal(NodePointer node) {
  // It stays meanwhile, so that each other caller waits too.
  const std::optional<SealedVersion> old_version = node->pages.sealed_version;
  node->pages.ranges.add(0, kUnboundedEnd);
  co_await invalidate_pages(node);
  if (node->pages.sealed_version != old_version) co_return;
  node->pages.sealed_version.reset();
  options_.on_pages_removed(*node);
}

void PageCache::defer_read(Node& node, uint64_t unique, const DeferredRead& read) {
  const std::shared_ptr<PageInvalidation>& invalidation = node.pages.invalidation;
  std::map<uint64_t, PageRange> blocked_calls;
  if (invalidation) {
    std::ranges::copy_if(invalidation->calls, std::inserter(blocked_calls, blocked_calls.end()),
                         [&](const auto& call) { return call.second.overlaps(read.range); });
  }
  if (abandoned_call_count_ + blocked_calls.size() > options_.max_abandoned_call_count) {
    return read.reply_status(EIO);
  }
  node.pages.deferred_reads.emplace(unique, read);
  if (blocked_calls.empty()) return;
  abandoned_call_count_ += blocked_calls.size();
  split_counter_.Increment(static_cast<double>(blocked_calls.size()));
  for (const auto& [call_id, range] : blocked_calls) {
    invalidation->calls.erase(call_id);
    start_calls(node, range);
  }
  invalidation->complete_if_idle();
}

bool PageCache::admit_small_file(Node& node) const {
  const bool has_capacity = total_page_bytes_ < options_.budget_bytes / 2 &&
                            nodes_with_pages_.size() < options_.max_node_count / 8 * 7;
  return ++node.pages.open_count >=
         (has_capacity || node.has_pages() ? kMinOpenCount : kMinDisplacingOpenCount);
}

Task<> PageCache::wait_for_page_admission(NodePointer node) {
  const auto exceeds_budget = [&] {
    return !node->is_sealed() && (total_page_bytes_ >= options_.budget_bytes ||
                                  nodes_with_pages_.size() > options_.max_node_count);
  };
  while (node->pages.invalidation || exceeds_budget()) {
    const auto oldest = std::ranges::find_if(
        nodes_with_pages_, [this](const auto& entry) { return !is_stalled(*entry.second); });
    if (node->pages.invalidation || oldest == nodes_with_pages_.end()) {
      co_await invalidation_ended_.wait();
      continue;
    }
    const NodePointer victim = oldest->second;
    const Promise<> completion(loop_);
    tasks_.spawn(signal_completion(evict_pages(victim), completion));
    while (!co_await completion.wait_for(kStalledInvalidationTimeout) && !is_stalled(*victim)) {
    }
  }
}

Task<> PageCache::evict_pages(NodePointer node) {
  if (!co_await evict_old_pages(node)) co_await invalidate_pages(node);
}

bool PageCache::is_stalled(const Node& node) const {
  return node.pages.invalidation && !node.is_writable() &&
         loop_.get_time() - node.pages.invalidation->start_time >= kStalledInvalidationTimeout;
}

void PageCache::record_page_reply(Node& node, uint64_t unique, PageRange range) {
  PageState& pages = node.pages;
  // An earlier READ of these pages has been failed by the watchdog or by an interrupt.
  std::erase_if(pages.deferred_reads, [&](const auto& read) {
    return read.first <= unique && read.second.range.overlaps(range);
  });
  if (node.lookup_count == 0) return;
  pages.answered_bytes += range.end - range.begin;
  if (node.is_sealed()) return;
  if (pages.invalidation) pages.invalidation->answered_ranges.add(range.begin, range.end);
  pages.ranges.add(range.begin, range.end);
  if (pages.ranges.get_range_count() > kMaxRangesPerNode) {
    pages.ranges.coarsen(kMaxRangesPerNode / 2);
  }
  if (node.is_writable()) {
    if (pages.newest_ranges.get_byte_count() >= options_.budget_bytes / kGenerationsPerBudget) {
      pages.recent_ranges = std::exchange(pages.newest_ranges, {});
    }
    pages.newest_ranges.add(range.begin, range.end);
    pages.newest_ranges.coarsen(kMaxRangesPerGeneration);
  }
  const uint64_t old_sequence = std::exchange(pages.last_reply_sequence, ++page_reply_count_);
  nodes_with_pages_.emplace(pages.last_reply_sequence, node.shared_from_this());
  nodes_with_pages_.erase(old_sequence);
  update_accounting(node);
  unreported_bytes_ += range.end - range.begin;
  if (unreported_bytes_ < kReportIntervalBytes) return;
  unreported_bytes_ = 0;
  options_.on_pages_added();
}

void PageCache::forget_node(Node& node) {
  node.pages.ranges = {};
  update_accounting(node);
}

void PageCache::update_accounting(Node& node) {
  PageState& pages = node.pages;
  pages.answered_bytes = std::min(pages.answered_bytes, pages.ranges.get_byte_count());
  const uint64_t cost_factor = node.is_writable() ? kWritablePageCostFactor : 1;
  const uint64_t byte_count =
      node.has_pages() ? kNodeCostBytes + cost_factor * pages.answered_bytes : 0;
  total_page_bytes_ += byte_count - std::exchange(pages.accounted_bytes, byte_count);
  page_gauge_.Set(static_cast<double>(total_page_bytes_));
  if (byte_count == 0) nodes_with_pages_.erase(uint64_t{pages.last_reply_sequence});
}

}  // namespace capfs::fuse
