#include "fuse/pinned_page_monitor.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kUnpinPollInterval = 2ms;
// Keeps a series of short-lived mappings from attaching the programs for each one.
constexpr Duration kDetachDelay = 2s;
// The block layer completes an asynchronous read before a worker marks its pages dirty.
constexpr Duration kSyncUnpinTimeout = 1s;
// A pin can be permanent, or belong to a transfer whose device waits for the revoke.
constexpr Duration kTransferTimeout = 10s;
constexpr Duration kTransferPollInterval = 20ms;
constexpr Duration kWaitingWriteDuration = 100ms;

}  // namespace

PinnedPageMonitor::PinnedPageMonitor(EventLoop& loop, Client& client, SystemNodeKernel& kernel,
                                     PageCache& pages, NodeTable& nodes,
                                     std::shared_ptr<PinTracer> tracer)
    : loop_(loop),
      client_(client),
      kernel_(kernel),
      pages_(pages),
      nodes_(nodes),
      tracer_(std::move(tracer)) {
  if (tracer_ && tracer_->has_links()) tasks_.spawn(poll_while_tracking());
}

void PinnedPageMonitor::restore_node(const NodePointer& node) {
  if (tracer_ && tracer_->has_links()) tracked_nodes_.try_emplace(node->id, TrackedNode{node});
}

bool PinnedPageMonitor::needs_tracking(const Node& node) const {
  return tracer_ && !tracked_nodes_.contains(node.id);
}

Task<Result<void>> PinnedPageMonitor::track_node(NodePointer node) {
  const Semaphore::Permit permit = co_await attachment_lock_.acquire(1);
  const bool should_attach = !tracer_->has_links();
  if (should_attach) {
    const auto links = std::make_shared<Result<BpfDescriptors>>();
    co_await kernel_.access_caller(
        [links, tracer = tracer_] { *links = tracer->attach_programs(); });
    if (!*links) co_return tl::unexpected(links->error());
    tracer_->exchange_links(std::move(**links));
  }
  tracked_nodes_.try_emplace(node->id, TrackedNode{node});
  if (should_attach) tasks_.spawn(poll_while_tracking());
  co_return {};
}

bool PinnedPageMonitor::is_tracked(InodeId inode_id) const {
  return std::ranges::any_of(
      tracked_nodes_, [&](const auto& entry) { return entry.second.node->inode_id == inode_id; });
}

std::vector<PinnedPageMonitor::TrackedNode> PinnedPageMonitor::list_damaged_nodes(
    std::optional<InodeId> inode_id) const {
  std::vector<TrackedNode> nodes;
  for (const auto& [node_id, tracked] : tracked_nodes_) {
    if (!tracked.lost_block_indexes.empty() && (!inode_id || tracked.node->inode_id == *inode_id))
      nodes.push_back(tracked);
  }
  return nodes;
}

void PinnedPageMonitor::collect_losses(bool includes_pinned_pages) {
  const PinTracer::Losses losses = tracer_->take_losses(includes_pinned_pages);
  for (const FileBlock& block : losses.blocks) {
    // An earlier daemon may have tracked it.
    if (const NodePointer node = nodes_.find_node(block.node_id)) restore_node(node);
    const auto entry = tracked_nodes_.find(block.node_id);
    if (entry != tracked_nodes_.end()) entry->second.lost_block_indexes.insert(block.index);
  }
  if (!losses.has_overflow) return;
  for (auto& [node_id, tracked] : tracked_nodes_) {
    for (uint64_t index = 0; index * kLostBlockSize < tracked.node->size_state.size; ++index)
      tracked.lost_block_indexes.insert(index);
  }
}

Task<> PinnedPageMonitor::wait_for_unpinning(Duration timeout) {
  const TimePoint deadline = loop_.get_time() + timeout;
  while (tracer_->has_removed_pages() && loop_.get_time() < deadline) {
    co_await sleep_for(loop_, kUnpinPollInterval);
    collect_losses();
  }
  collect_losses();
}

// A transfer that is still pinning pages has a READ that waits for the revoke. A WRITE of any file
// may own the pins, and wait for this revoke or for one that waits for it on another mount.
Task<> PinnedPageMonitor::wait_for_transfers(std::vector<NodePointer> nodes) {
  const auto can_unpin = [&](const NodePointer& node) {
    return node->pages.deferred_reads.empty() && tracer_->has_removed_pages() &&
           tracer_->has_removed_pages(node->id);
  };
  const TimePoint deadline = loop_.get_time() + kTransferTimeout;
  const auto has_waiting_write = [&] {
    return !write_start_times_.empty() &&
           *write_start_times_.begin() + kWaitingWriteDuration <= loop_.get_time();
  };
  while (std::ranges::any_of(nodes, can_unpin) && !has_waiting_write() &&
         loop_.get_time() < deadline) {
    co_await sleep_for(loop_, kTransferPollInterval);
    collect_losses();
  }
  collect_losses();
}

Task<> PinnedPageMonitor::finish_revoke(InodeId inode_id, Duration timeout) {
  if (!is_tracked(inode_id)) co_return;
  const std::vector<NodePointer> nodes = nodes_.get_inode_nodes(inode_id);
  for (const NodePointer& node : nodes) ++node->pages.unpinning_wait_count;
  const absl::Cleanup cleanup = [&] {
    for (const NodePointer& node : nodes) --node->pages.unpinning_wait_count;
  };
  co_await wait_for_unpinning(timeout);
  co_await wait_for_transfers(nodes);
  // mark_blocks_as_lost() would wait for this revoke. The blocks are normally still mapped ranges.
  if (!list_damaged_nodes(inode_id).empty()) client_.record_lost_pages(inode_id);
}

Task<Result<void>> PinnedPageMonitor::prepare_sync(std::optional<InodeId> inode_id) {
  if (inode_id ? !is_tracked(*inode_id) : tracked_nodes_.empty()) co_return {};
  co_await wait_for_unpinning(kSyncUnpinTimeout);
  collect_losses(/*includes_pinned_pages=*/true);
  co_return co_await record_losses(inode_id);
}

Task<Result<void>> PinnedPageMonitor::prepare_close(InodeId inode_id) {
  if (!is_tracked(inode_id)) co_return {};
  collect_losses();
  co_return co_await record_losses(inode_id);
}

Task<Result<void>> PinnedPageMonitor::record_losses(std::optional<InodeId> inode_id) {
  if (list_damaged_nodes(inode_id).empty()) co_return {};
  const Semaphore::Permit permit = co_await recording_lock_.acquire(1);
  Result<void> result;
  for (const TrackedNode& damaged : list_damaged_nodes(inode_id)) {
    const Result<void> marking =
        co_await mark_blocks_as_lost(damaged.node, damaged.lost_block_indexes);
    if (!marking && !has_error(marking, ErrorCode::kStaleInode)) {
      result = marking;
      continue;
    }
    std::erase_if(tracked_nodes_.at(damaged.node->id).lost_block_indexes,
                  [&](uint64_t index) { return damaged.lost_block_indexes.contains(index); });
  }
  co_return result;
}

Task<Result<void>> PinnedPageMonitor::mark_blocks_as_lost(NodePointer node,
                                                          std::set<uint64_t> block_indexes) {
  CAPFS_CO_ASSIGN_OR_RETURN(const OpenResult file,
                            co_await client_.open(node->inode_id, /*is_writable=*/true));
  const absl::Cleanup cleanup = [&] { client_.close(file.handle); };
  // The first pass stops page reads. The write-back of older pages can then replace its marks.
  for (const bool is_first_pass : {true, false}) {
    for (const uint64_t index : block_indexes) {
      // After a revoke, this regains the capability, and makes the block a mapped range again.
      const Result<ReadResult> read = co_await client_.read({.handle = file.handle,
                                                             .offset = index * kLostBlockSize,
                                                             .size = kLostBlockSize,
                                                             .needs_exclusive_access = true});
      if (!read && !has_error(read, ErrorCode::kLostWrite)) co_return tl::unexpected(read.error());
      client_.record_lost_pages(node->inode_id);
    }
    if (is_first_pass) co_await pages_.invalidate_pages(node);
  }
  co_return {};
}

Task<> PinnedPageMonitor::poll_while_tracking() {
  for (TimePoint use_time = loop_.get_time();
       !tracked_nodes_.empty() || loop_.get_time() < use_time + kDetachDelay;) {
    co_await sleep_for(loop_, kPollInterval);
    // A page's loss is reported before it stops counting as removed.
    const bool has_removed_pages = tracer_->has_removed_pages();
    collect_losses();
    if (!tracked_nodes_.empty()) use_time = loop_.get_time();
    std::erase_if(tracked_nodes_, [&](const auto& entry) {
      const TrackedNode& tracked = entry.second;
      return !has_removed_pages && tracked.lost_block_indexes.empty() &&
             !tracked.node->is_writable();
    });
    std::ignore = co_await record_losses(std::nullopt);
    if (list_damaged_nodes(std::nullopt).empty()) tracer_->confirm_losses();
  }
  co_await kernel_.access_caller(
      [links = tracer_->exchange_links({})]() mutable { links.clear(); });
}

}  // namespace capfs::fuse
