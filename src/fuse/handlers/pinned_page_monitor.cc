#include "fuse/handlers/pinned_page_monitor.h"

#include "fuse/handlers/caller_inspection.h"

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 100ms;
// Keeps a series of short-lived mappings from attaching the programs for each one.
constexpr int kIdlePollCount = 20;
constexpr Duration kUnpinPollInterval = 5ms;
constexpr Duration kUnpinTimeout = 1s;

}  // namespace

bool PinnedPageMonitor::is_tracking(const Node& node) const {
  return context_.tracepoints == nullptr || tracked_nodes_.contains(node.id);
}

Task<Result<void>> PinnedPageMonitor::track_node(NodePointer node) {
  const Semaphore::Permit permit = co_await attachment_lock_.acquire(1);
  const bool should_attach = links_.empty();
  if (should_attach) {
    CAPFS_CO_ASSIGN_OR_RETURN(
        links_, co_await inspect_caller(
                    &context_.kernel,
                    std::bind_front(&Tracepoints::attach_page_programs, context_.tracepoints)));
  }
  tracked_nodes_.try_emplace(node->id, TrackedNode{node});
  if (should_attach) tasks_.spawn(poll_while_tracking());
  co_return {};
}

Task<> PinnedPageMonitor::poll_while_tracking() {
  for (int idle_count = 0; idle_count < kIdlePollCount;
       idle_count = tracked_nodes_.empty() ? idle_count + 1 : 0) {
    co_await sleep_for(context_.loop, kPollInterval);
    std::ignore = co_await record_reported_losses();
    if (has_unrecorded_losses_ || context_.tracepoints->may_have_losses()) continue;
    std::erase_if(tracked_nodes_,
                  [](const auto& entry) { return !entry.second.node->is_writable(); });
  }
  co_await context_.kernel.access_caller(
      [links = std::exchange(links_, {})]() mutable { links.clear(); });
}

bool PinnedPageMonitor::must_record_losses(uint32_t opcode) const {
  return !links_.empty() &&
         (opcode == FUSE_FSYNC || opcode == FUSE_SYNCFS ||
          (opcode == FUSE_FLUSH && context_.should_wait_on_close)) &&
         (has_unrecorded_losses_ || context_.tracepoints->may_have_losses());
}

Task<Result<void>> PinnedPageMonitor::record_losses() {
  // The block layer completes an asynchronous read before a worker marks its pages dirty.
  const TimePoint deadline = context_.loop.get_time() + kUnpinTimeout;
  while (true) {
    const bool is_final =
        !context_.tracepoints->has_removed_pages() || context_.loop.get_time() >= deadline;
    CAPFS_CO_RETURN_IF_ERROR(co_await record_reported_losses());
    if (is_final) co_return {};
    co_await sleep_for(context_.loop, kUnpinPollInterval);
  }
}

Task<Result<void>> PinnedPageMonitor::record_reported_losses() {
  const Semaphore::Permit permit = co_await recording_lock_.acquire(1);
  const Tracepoints::Losses losses = context_.tracepoints->take_losses();
  if (losses.blocks.empty() && !losses.has_overflow && !has_unrecorded_losses_) co_return {};
  has_unrecorded_losses_ = true;
  for (const FileBlock& block : losses.blocks) {
    const auto entry = tracked_nodes_.find(block.node_id);
    if (entry != tracked_nodes_.end()) entry->second.lost_block_indexes.insert(block.index);
  }
  std::vector<TrackedNode> damaged_nodes;
  for (auto& [node_id, tracked] : tracked_nodes_) {
    const uint64_t unknown_size = losses.has_overflow ? tracked.node->size_state.size : 0;
    for (uint64_t index = 0; index * kLostBlockSize < unknown_size; ++index)
      tracked.lost_block_indexes.insert(index);
    if (!tracked.lost_block_indexes.empty()) damaged_nodes.push_back(tracked);
  }
  for (const TrackedNode& damaged : damaged_nodes) {
    const Result<void> result =
        co_await record_lost_blocks(damaged.node, damaged.lost_block_indexes);
    if (!result && !has_error(result, ErrorCode::kStaleInode)) co_return result;
    tracked_nodes_.at(damaged.node->id).lost_block_indexes.clear();
  }
  has_unrecorded_losses_ = false;
  co_return {};
}

Task<Result<void>> PinnedPageMonitor::record_lost_blocks(NodePointer node,
                                                         std::set<uint64_t> block_indexes) {
  // A later write-back of a page that has been read again would replace the mark.
  co_await context_.pages.invalidate_pages(node);
  CAPFS_CO_ASSIGN_OR_RETURN(const OpenResult file,
                            co_await context_.client.open(node->inode_id, /*is_writable=*/true));
  Result<void> result;
  for (const uint64_t index : block_indexes) {
    // After a revoke, this regains the capability, and makes the block a mapped range again.
    const Result<ReadResult> read = co_await context_.client.read({.handle = file.handle,
                                                                   .offset = index * kLostBlockSize,
                                                                   .size = kLostBlockSize,
                                                                   .needs_exclusive_access = true});
    if (!read && !has_error(read, ErrorCode::kLostWrite)) result = tl::unexpected(read.error());
    context_.client.record_lost_pages(node->inode_id);
  }
  context_.client.close(file.handle);
  co_await context_.pages.invalidate_pages(node);
  co_return result;
}

}  // namespace capfs::fuse
