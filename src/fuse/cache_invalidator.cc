#include "fuse/cache_invalidator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "client/client.h"
#include "fuse/connection.h"
#include "fuse/entries/directory_follower.h"
#include "fuse/eviction_descriptors.h"
#include "fuse/nodes/system_node_kernel.h"
#include "fuse/pinned_page_monitor.h"
#include "fuse/watchdog/watchdog_process.h"

namespace capfs::fuse {
namespace {

// The kernel invalidates 4 to 6 GiB per second, and has a fifth of the lease for it.
constexpr uint64_t kPageBytesPerLeaseSecond = 200 * kMiB;
constexpr uint64_t kMinSplitNodeBytes = 16 * kMiB;
// A transfer that is still pinning pages waits for the revoke, which then lasts this long.
constexpr Duration kUnpinTimeout = 100ms;
constexpr Duration kBlockingTruncationTimeout = 250ms;
constexpr Duration kBlockingTruncationPollInterval = 2ms;
constexpr Duration kProgressReportInterval = 10ms;

// An invalidation skips the deferred READs, so only these requests can block it.
bool has_blocking_request(const NodePointer& node) {
  return node->running_write_back_count > 0 ||
         (node->interrupt_truncation != nullptr && node->is_writable());
}

}  // namespace

CacheInvalidator::CacheInvalidator(EventLoop& loop, NodeKernel& kernel, NodeTable& nodes,
                                   EntryCache& entries, Watchdog& watchdog, Metrics& metrics,
                                   Duration lease_duration)
    : loop_(loop),
      kernel_(kernel),
      nodes_(nodes),
      entries_(entries),
      watchdog_(watchdog),
      call_timeout_(get_call_timeout(lease_duration)),
      pages_(loop, kernel, metrics,
             {.budget_bytes =
                  std::max<uint64_t>(lease_duration / 1ms, 100) * kPageBytesPerLeaseSecond / 1000,
              .max_abandoned_call_count = SystemNodeKernel::kMaxAbandonedCallCount,
              .on_pages_removed =
                  [this](Node& node) {
                    replay_spooled_pages();
                    nodes_.update_watchdog(node);
                  },
              .max_node_count = EvictionDescriptors::get_node_limit(),
              .thread_count = count_invalidation_threads(),
              .on_pages_added = [this] { publish_node_parts(); }}),
      sizes_(loop, kernel, pages_, metrics, get_call_timeout(lease_duration)) {}

void CacheInvalidator::publish_node_parts() {
  std::vector<std::pair<NodeId, PageRange>> parts;
  for (const NodePointer& node : pages_.get_nodes_with_pages()) {
    if (node->pages.answered_bytes < kMinSplitNodeBytes) continue;
    uint64_t begin = 0;
    for (const uint64_t end : find_split_offsets(node->pages.ranges, pages_.get_thread_count())) {
      parts.emplace_back(node->id, PageRange{std::exchange(begin, end), end});
    }
    parts.emplace_back(node->id, PageRange{.begin = begin});
  }
  watchdog_.set_node_parts(parts);
}

Task<std::shared_ptr<void>> CacheInvalidator::prepare_revoke(InodeId inode_id,
                                                             CapabilityBits lost_bits) {
  const NodePointer node = nodes_.find_file_node(inode_id);
  if (!node) co_return nullptr;
  co_return co_await sizes_.prepare_revoke(node, lost_bits);
}

Task<> CacheInvalidator::invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) {
  co_await revoke_nodes(nodes_.get_inode_nodes(inode_id), lost_bits);
  if ((lost_bits & (kCache | kBuffer)) != 0)
    co_await pinned_pages_->finish_revoke(inode_id, std::min(kUnpinTimeout, call_timeout_));
  if (!has_bits(lost_bits, kName)) co_return;
  co_await entries_.invalidate_inode(inode_id);
  follower_->observe_name_loss(inode_id);
}

bool CacheInvalidator::is_waiting_for_application(InodeId inode_id) const {
  return std::ranges::any_of(nodes_.get_inode_nodes(inode_id), [](const NodePointer& node) {
    return node->pages.unpinning_wait_count > 0 ||
           (node->pages.invalidation && !has_blocking_request(node));
  });
}

Task<> CacheInvalidator::invalidate_sealed_files(ShardId shard_id) {
  std::vector<Task<>> removals;
  for (const NodePointer& node : nodes_.get_watched_shard_nodes(shard_id)) {
    if (node->is_sealed()) removals.push_back(pages_.remove_seal(node));
  }
  co_await wait_for_all(loop_, std::move(removals));
}

void CacheInvalidator::invalidate_entries(ShardId shard_id) {
  entries_.invalidate_shard(shard_id);
  follower_->schedule_process_scan();
}

Task<> CacheInvalidator::wait_for_closes(InodeId inode_id) {
  const NodePointer node = nodes_.find_file_node(inode_id);
  if (node) co_await connection_->wait_for_queued_requests(&loop_, node->id);
}

void CacheInvalidator::observe_name_revoke(InodeId inode_id) {
  entries_.get_rename_barrier().start_barriers(inode_id);
  follower_->observe_name_revoke(inode_id);
}

Task<> CacheInvalidator::follow_move(InodeId directory_id, const std::string* name) {
  if (*name == kOwnerAnnouncementName) {
    return follower_->follow_owner(directory_id, &sizes_, &kernel_, call_timeout_);
  }
  return follower_->follow_move(directory_id, *name);
}

Task<> CacheInvalidator::invalidate_shard(ShardId shard_id) {
  const TimePoint deadline = watchdog_.get_deadline(shard_id);
  const std::vector<NodePointer> nodes = nodes_.get_watched_shard_nodes(shard_id);
  TaskScope timers;
  for (const NodePointer& node : nodes) {
    if (node->is_writable() && node->has_pages()) timers.spawn(fail_blocking_truncations(node));
  }
  timers.spawn(report_progress(shard_id, nodes));
  co_await revoke_nodes(nodes, kAllBits);
  if (watchdog_.get_deadline(shard_id) == deadline) {
    watchdog_.set_deadline(shard_id, TimePoint::max());
  }
}

void CacheInvalidator::invalidate_attributes(InodeId inode_id) {
  for (const NodePointer& node : nodes_.get_inode_nodes(inode_id)) {
    invalidate_cached_attributes(*node);
  }
}

std::shared_ptr<void> CacheInvalidator::mark_synced(SyncedFile file) {
  // Another node gets pages only after another call.
  const auto& nodes = nodes_.get_inode_nodes(file.inode_id);
  return nodes.size() == 1 ? watchdog_.add_synced_file(nodes.front()->id, file) : nullptr;
}

void CacheInvalidator::set_lease_deadline(ShardId shard_id, TimePoint deadline) {
  watchdog_.set_deadline(shard_id, deadline);
}

void CacheInvalidator::replay_spooled_pages() {
  // Taken first and reported last, so that no older version of a page replaces its loss.
  std::vector<NodeId> lost_node_ids = watchdog_.take_discarded_nodes();
  for (const SpooledPages& pages : watchdog_.get_spool().take_pages()) {
    if (!replay_pages(pages) && std::ranges::count(lost_node_ids, pages.node_id) == 0) {
      lost_node_ids.push_back(pages.node_id);
    }
  }
  for (const NodeId node_id : lost_node_ids) {
    if (const NodePointer node = nodes_.find_node(node_id)) {
      client_->record_lost_pages(node->inode_id);
    } else {
      client_->abandon_sessions("the watchdog has discarded dirty mapped pages");
    }
  }
  watchdog_.get_spool().release_pages();
}

// Returns false if the pages are lost, and the client does not know that yet.
bool CacheInvalidator::replay_pages(const SpooledPages& pages) {
  const NodePointer node = nodes_.find_node(pages.node_id);
  if (node) replay_handler_(node->inode_id);
  // apply_late_zeroing() needs a caller of fallocate() that still waits for the WRITE.
  if (!node || node->size_state.may_be_zeroed({pages.offset, pages.offset + pages.data.size()})) {
    return false;
  }
  client_->buffer_pages(node->inode_id, pages.offset, pages.data);
  invalidate_cached_attributes(*node);
  return true;
}

// A needless invalidation would discard the reply to a waiting GETATTR.
void CacheInvalidator::invalidate_cached_attributes(Node& node) {
  if (!std::exchange(node.has_cached_attributes, false)) return;
  kernel_.invalidate_attributes(node.id);
  nodes_.update_watchdog(node);
}

Task<> CacheInvalidator::revoke_nodes(std::vector<NodePointer> nodes, CapabilityBits lost_bits) {
  std::vector<Task<>> tasks;
  for (const NodePointer& node : nodes) {
    invalidate_cached_attributes(*node);
    node->size_state.new_hole = {0, 0};
    const CapabilityBits required_bits = node->is_writable() ? kCache | kBuffer : kCache;
    if (node->has_pages() && (lost_bits & required_bits) != 0)
      tasks.push_back(pages_.invalidate_pages(node));
    if (node->handles.readable_count > 0 && has_bits(lost_bits, kCache)) {
      tasks.push_back(sizes_.update_gate(node));
    }
  }
  if (!tasks.empty()) co_await wait_for_all(loop_, std::move(tasks));
}

void CacheInvalidator::publish_deferred_reads() {
  std::vector<std::pair<NodeId, PageRange>> reads;
  for (const NodePointer& node : std::views::join(*lapsed_nodes_)) {
    for (const auto& [unique, read] : node->pages.deferred_reads)
      reads.emplace_back(node->id, read.range);
  }
  watchdog_.set_deferred_reads(reads);
}

// Only the watchdog can cancel a reply that a stalled thread has not sent.
Task<> CacheInvalidator::report_progress(ShardId shard_id, std::vector<NodePointer> nodes) {
  std::erase_if(nodes, [](const NodePointer& node) {
    return !node->has_pages() && node->handles.readable_count == 0;
  });
  const auto entry = lapsed_nodes_->insert(lapsed_nodes_->end(), nodes);
  const absl::Cleanup cleanup = [lists = lapsed_nodes_, entry] { lists->erase(entry); };
  while (true) {
    publish_deferred_reads();
    if (page_reply_token_.use_count() == 1 && std::ranges::none_of(nodes, has_blocking_request))
      watchdog_.set_progress_time(shard_id, loop_.get_time());
    co_await sleep_for(loop_, kProgressReportInterval);
  }
}

// Without a lease, the truncation waits for the invalidation, that for the dirty pages, and those
// for the truncation.
Task<> CacheInvalidator::fail_blocking_truncations(NodePointer node) {
  // Each further truncation can block the write-back of another page.
  for (Duration delay = kBlockingTruncationTimeout;; delay = kBlockingTruncationPollInterval) {
    co_await sleep_for(loop_, delay);
    if (node->interrupt_truncation != nullptr && node->has_pages()) (*node->interrupt_truncation)();
  }
}

}  // namespace capfs::fuse
