#include "fuse/nodes/size_synchronizer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "fuse/nodes/spool_file.h"

namespace capfs::fuse {
namespace {

using enum SizeRelation;

constexpr Duration kPollInterval = 1ms;
// Each time that an idle appender follows the size, the other client must flush.
constexpr uint32_t kMaxFollowCount = 4;
constexpr uint32_t kMaxLockRequestCount = 4;
// A page fault in the buffer of a write can wait for the eviction of another client.
constexpr int kLateGrowthTimeoutFactor = 30;
constexpr size_t kMaxCopyThreadCount = 1024;
// A file that is revoked again within this time keeps its gate closed, and needs no barrier.
constexpr Duration kCopyBarrierDelay = 100ms;

// True if an evicted inode may have been created again with the size of an earlier entry reply.
bool may_have_entry_size(const Node& node) {
  const SizeState& state = node.size_state;
  return node.handles.total_count == 0 &&
         (state.has_other_entry_size || state.first_entry_size.value_or(state.size) != state.size);
}

// True if i_size may differ from SizeState::size.
bool is_size_uncertain(const Node& node) {
  const SizeState& state = node.size_state;
  return state.relation != kEqual || state.may_grow_late() || may_have_entry_size(node);
}

// Call before the kernel lowers i_size to `new_size`.
void record_lowering(Node& node, uint64_t new_size) {
  uint64_t& offset = node.size_state.unrequested_page_offset;
  if (node.handles.readable_count > 0) offset = std::min(offset, new_size);
}

void record_growth(SizeState& state, uint64_t old_size) {
  if (!state.is_gate_closed) return;
  state.min_outdated_size = std::min(state.min_outdated_size, old_size);
  for (auto& [thread_id, size] : state.min_copy_sizes) size = std::min(size, old_size);
  state.needs_copy_barrier = true;
}

// Call for a request of an application.
void end_creations(Node& node, uint32_t thread_id) {
  // After only one reply, the creator has made the inode.
  std::erase_if(node.size_state.answered_creations, [&](const AnsweredCreation& creation) {
    return node.lookup_count == 1 || (thread_id != 0 && thread_id == creation.thread_id);
  });
}

bool may_have_hidden_copy(const Node& node) {
  return node.size_state.is_gate_closed && node.handles.hidden_reader_count > 0;
}

// `parts` are the file's bytes from `offset` on.
bool has_nonzero_bytes(PageRange range, uint64_t offset, const std::vector<Buffer>& parts) {
  for (const Buffer& part : parts) {
    const auto get_position = [&](uint64_t file_offset) {
      return part.data() + (std::clamp(file_offset, offset, offset + part.size()) - offset);
    };
    if (std::any_of(get_position(range.begin), get_position(range.end), std::identity())) {
      return true;
    }
    offset += part.size();
  }
  return false;
}

tl::unexpected<Error> make_timeout_error(const Node& node, std::string_view operation) {
  return make_error(ErrorCode::kIoError, "{} of inode_id={} has waited too long for a system call",
                    operation, node.inode_id);
}

Task<> store_delay(Task<Result<RevokeDelay>> task, std::shared_ptr<RevokeDelay> delay) {
  *delay = (co_await task).value_or(nullptr);
}

Task<> keep_revoke_delay(EventLoop* loop, RevokeDelay delay) {
  constexpr Duration kReadGapTimeout = 20ms;
  co_await sleep_for(*loop, kReadGapTimeout);
  delay.reset();
}

Task<> release_after(EventLoop* loop, Duration delay, InodeLock* lock) {
  co_await sleep_for(*loop, delay);
  lock->reset();
}

}  // namespace

SizeSynchronizer::SizeSynchronizer(EventLoop& loop, NodeKernel& kernel, PageCache& pages,
                                   Metrics& metrics, Duration timeout)
    : loop_(loop),
      kernel_(kernel),
      pages_(pages),
      timeout_(timeout),
      resize_counter_(metrics.add_counter("capfs_fuse_size_updates_total",
                                          "Changes of a kernel inode's size by the daemon")),
      barrier_counter_(metrics.add_counter("capfs_fuse_reader_barriers_total",
                                           "Waits for the readers of a file's old last page")),
      barrier_seconds_(metrics.add_counter("capfs_fuse_reader_barrier_seconds_total",
                                           "Time spent in reader barriers")),
      call_ended_(loop) {}

Task<Semaphore::Permit> SizeSynchronizer::acquire_lock(std::unique_ptr<Semaphore>& lock) {
  if (!lock) lock = std::make_unique<Semaphore>(loop_, 1);
  return lock->acquire();
}

bool SizeSynchronizer::needs_synchronization(const Node& node, uint64_t file_size) const {
  if (node.is_spooled()) return false;
  return !has_size(node, file_size) || node.has_unconfirmed_permissions ||
         is_size_uncertain(node) || can_open_gate(node);
}

Task<Result<RevokeDelay>> SizeSynchronizer::synchronize_size(NodePointer node, uint64_t file_size,
                                                             bool is_exact,
                                                             Semaphore::Permit* access_permit) {
  const SizeState& state = node->size_state;
  RevokeDelay delay;
  for (Duration waited_time{0}; waited_time < timeout_;) {
    if (node->is_spooled()) co_return delay;
    // Results without a capability can arrive out of order, so they never lower the size.
    const std::optional<uint64_t> cached_size = get_cached_size(*node, kSharedBits);
    const bool is_shrinking = cached_size.value_or(file_size) < state.size;
    if ((is_shrinking || state.relation == kUnknown) && node->running_change_count > 0) {
      // The kernel refuses the size during a truncation or an allocation, and would zero the bytes
      // of a write.
      if (access_permit != nullptr) access_permit->reset();
      delay.reset();
      co_await poll_running_calls(node);
      continue;
    }
    if (cached_size || (is_exact && is_shrinking)) {
      const CapabilityBits bits =
          is_shrinking && node->is_writable() ? kExclusiveBits : kSharedBits;
      if (!get_cached_size(*node, bits)) delay.reset();
      CAPFS_CO_ASSIGN_OR_RETURN(delay,
                                co_await capabilities_.hold_capability(node->inode_id, bits));
      file_size = get_cached_size(*node).value_or(file_size);
    }
    CAPFS_CO_ASSIGN_OR_RETURN(const bool is_finished,
                              co_await try_synchronization(node, file_size, delay));
    if (is_finished && (!is_exact || state.size == file_size || get_cached_size(*node))) {
      co_await update_gate(node);
      co_return delay;
    }
    if (!is_finished && state.is_waiting_for_copy) {
      if (access_permit != nullptr) access_permit->reset();
      delay.reset();
      co_await poll_running_calls(node);
      continue;
    }
    waited_time += co_await poll_running_calls(node);
  }
  co_return make_timeout_error(*node, "the size update");
}

void SizeSynchronizer::start_synchronization(const NodePointer& node) {
  if (node->size_state.lock_request_count < kMaxLockRequestCount) {
    tasks_.spawn(follow_size(node, lock_inode(node)));
  }
}

Task<> SizeSynchronizer::prepare_repetition(NodePointer node, uint64_t file_size) {
  start_synchronization(node);
  std::ignore = co_await try_synchronization(node, file_size, nullptr);
}

Task<> SizeSynchronizer::install_permissions(NodePointer node) {
  // A concurrent lookup makes the kernel discard the attributes of an attempt.
  constexpr int kMaxAttemptCount = 8;
  for (int count = 0; count < kMaxAttemptCount && node->has_unconfirmed_permissions; ++count) {
    if (!co_await try_synchronization(node, node->size_state.size, nullptr)) break;
  }
}

Task<Result<bool>> SizeSynchronizer::try_synchronization(NodePointer node, uint64_t file_size,
                                                         RevokeDelay delay) {
  SizeState& state = node->size_state;
  const Semaphore::Permit permit = co_await acquire_lock(state.size_lock);
  if (node->is_spooled()) co_return true;
  state.is_waiting_for_copy = false;
  if (std::exchange(state.needs_ring_barrier, false))
    co_await kernel_.wait_for_readers(node->inode_id);
  Result<KernelAttributes> current = KernelAttributes{state.size, node->permissions};
  auto& call = state.answered_call;
  if (call && !call->has_applied_size)
    call->has_applied_size = kernel_.is_caller_asleep(call->thread_id);
  // The call may change i_size after the observation, and then return.
  const bool is_size_pending = call && !call->has_applied_size;
  const uint64_t copy_offset = state.get_copy_offset();
  if (is_size_uncertain(*node) || node->has_unconfirmed_permissions) {
    current = co_await kernel_.get_attributes(node->id);
  }
  const uint64_t size = get_cached_size(*node).value_or(std::max(state.size, file_size));
  const KernelAttributes target{size, node->permissions};
  if (has_error(current, ErrorCode::kStaleInode)) {
    state.size = size;
    state.answered_call.reset();
    set_relation(*node, kUnknown);
    co_return true;
  }
  CAPFS_CO_RETURN_IF_ERROR(current);
  if (may_restore_size(*node, size)) co_return false;
  const uint64_t min_copy_offset = std::min(copy_offset, state.get_copy_offset());
  state.is_waiting_for_copy = current->size <= min_copy_offset && min_copy_offset < size;
  if (state.is_waiting_for_copy) co_return false;
  if (*current != target || state.size != size) {
    // The answered call could undo the change.
    if (is_size_pending && (!call || call->assigns_size || size < state.size)) co_return false;
    if (size < current->size && (delay.use_count() == 0 || node->running_change_count > 0))
      co_return false;
    const bool is_growing = current->size < size;
    if (is_growing) CAPFS_CO_RETURN_IF_ERROR(co_await remove_padding(node, size));
    resize_counter_.Increment();
    state.replaced_sizes.insert({current->size, state.size, size});
    record_history(*node, state.answered_call);
    state.size = size;
    state.relation = current->size <= size ? kAtMost : kUnknown;
    if (state.answered_call) state.answered_call->final_relation = state.relation;
    if (is_growing) {
      record_growth(state, current->size);
      state.is_growing = true;
      co_await kernel_.raise_size(node->id, size);
      if (may_have_hidden_copy(*node)) co_await kernel_.wait_for_hidden_copies();
      state.is_growing = false;
    } else if (size < current->size) {
      co_await lower_size(node, target, std::move(delay));
    } else {
      co_await kernel_.install_attributes(node->id, target, [] {});
    }
    current = co_await kernel_.get_attributes(node->id);
    if (!current || current->size < size) co_return false;
    state.size = current->size;
  }
  node->has_unconfirmed_permissions = current->permissions != node->permissions;
  if (state.answered_call) state.answered_call->final_relation = kEqual;
  set_relation(*node, kEqual);
  if (node->handles.writable_count == 0) state.discard_replaced_sizes();
  record_history(*node, state.answered_call);
  if (state.recorded_history.replaced_sizes.end != 0 && state.lock_request_count == 0)
    lock_inode(node);
  co_return *current == target;
}

bool SizeSynchronizer::may_restore_size(Node& node, uint64_t size) {
  if (node.lookup_count <= 1) return false;
  std::list<AnsweredCreation>& creations = node.size_state.answered_creations;
  // The caller does not sleep between the reply and the assignment.
  std::erase_if(creations, [&](const AnsweredCreation& creation) {
    return creation.size != size &&
           (kernel_.is_caller_asleep(creation.thread_id) || creation.has_assigned_size());
  });
  return std::ranges::any_of(
      creations, [&](const AnsweredCreation& creation) { return creation.size != size; });
}

Task<Result<void>> SizeSynchronizer::wait_for_creators(NodePointer node, uint64_t size) {
  for (Duration waited_time{0}; may_restore_size(*node, size); waited_time += kPollInterval) {
    if (waited_time >= timeout_) co_return make_timeout_error(*node, "the size change");
    co_await sleep_for(loop_, kPollInterval);
  }
  co_return {};
}

// The kernel's truncation waits for the deferred READs, so `delay` keeps their capability usable.
Task<> SizeSynchronizer::lower_size(NodePointer node, KernelAttributes attributes,
                                    RevokeDelay delay) {
  SizeState& state = node->size_state;
  record_lowering(*node, attributes.size);
  ++state.truncation_count;
  record_history(*node, state.answered_call);
  state.truncation_offset = std::min(state.truncation_offset, attributes.size);
  const Promise<> completion(loop_);
  tasks_.spawn(wait_for_truncation(node, completion, std::move(delay)));
  co_await kernel_.install_attributes(node->id, attributes,
                                      [completion] { completion.set_value(); });
}

Task<> SizeSynchronizer::wait_for_truncation(NodePointer node, Promise<> completion,
                                             RevokeDelay /*delay*/) {
  co_await completion.wait();
  SizeState& state = node->size_state;
  if (--state.truncation_count == 0) state.truncation_offset = kUnboundedEnd;
  record_history(*node, state.answered_call);
  call_ended_.notify_all();
}

Task<Result<void>> SizeSynchronizer::remove_padding(NodePointer node, uint64_t new_size) {
  SizeState& state = node->size_state;
  if (state.unrequested_page_offset < new_size) {
    if (node->handles.readable_count > 0) co_await kernel_.wait_for_readers(node->inode_id);
    co_await kernel_.evict_clean_pages(node->id, state.unrequested_page_offset);
    state.unrequested_page_offset = kUnboundedEnd;
  }
  while (state.padding_offset < new_size) {
    const uint64_t reply_count = state.padded_reply_count;
    co_await pages_.wait_unless_blocked(
        node, pages_.invalidate_pages(node, {make_page_range(state.padding_offset, 0).begin}));
    // A reader that still holds a removed page copies zeros, which the hole has during its call.
    if (state.new_hole.begin <= state.padding_offset && new_size <= state.new_hole.end) {
      if (reply_count != state.padded_reply_count) continue;
      const bool has_more_padding =
          new_size < state.padding_end || node->pages.ranges.overlaps(new_size, kUnboundedEnd);
      state.padding_offset = has_more_padding ? new_size : kUnboundedEnd;
      break;
    }
    // RELEASE arrives some time after close() has returned.
    for (Duration waited_time{0}; node->handles.hidden_reader_count > 0;
         waited_time += kPollInterval) {
      if (waited_time >= timeout_) {
        co_return make_error(ErrorCode::kIoError,
                             "inode_id={} cannot grow to size={} while a reader has it open that "
                             "the daemon cannot see in /proc: run the daemon in the reader's PID "
                             "namespace, with CAP_SYS_PTRACE",
                             node->inode_id, new_size);
      }
      co_await sleep_for(loop_, kPollInterval);
    }
    if (node->handles.readable_count > 0) {
      barrier_counter_.Increment();
      const TimePoint start_time = loop_.get_time();
      co_await kernel_.wait_for_readers(node->inode_id);
      barrier_seconds_.Increment(convert_to_seconds(loop_.get_time() - start_time));
    }
    if (reply_count == state.padded_reply_count) {
      const bool has_kept_page = node->pages.ranges.overlaps(new_size, kUnboundedEnd);
      state.padding_offset = has_kept_page ? new_size : kUnboundedEnd;
      if (!has_kept_page) state.padding_end = 0;
    }
  }
  co_return {};
}

void SizeSynchronizer::set_relation(Node& node, SizeRelation relation) {
  node.size_state.relation = relation;
  answer_reads_past_end(node);
}

bool SizeSynchronizer::needs_closed_gate(const Node& node) const {
  if (node.handles.readable_count == 0 || node.is_spooled()) return false;
  const SizeState& state = node.size_state;
  const SizeRelation relation =
      state.answered_call ? state.answered_call->final_relation : state.relation;
  return relation != kEqual || state.may_grow_late() ||
         get_cached_size(node).value_or(kUnboundedEnd) > state.size ||
         capabilities_.is_incomplete(node.inode_id);
}

bool SizeSynchronizer::admit_copy(Node& node, uint32_t thread_id, uint64_t offset,
                                  uint64_t file_size) {
  SizeState& state = node.size_state;
  auto& min_sizes = state.min_copy_sizes;
  if (min_sizes.size() == kMaxCopyThreadCount && !min_sizes.contains(thread_id)) min_sizes.clear();
  const uint64_t min_size = std::exchange(min_sizes[thread_id], std::min(file_size, state.size));
  return offset >= file_size || offset < std::max(state.min_outdated_size, min_size);
}

Task<Result<void>> SizeSynchronizer::hide_end_of_file(NodePointer node, uint64_t file_size) {
  SizeState& state = node->size_state;
  // SEEK_END holds the inode lock from its GETATTR until it has loaded i_size.
  // It may wait for a reader barrier meanwhile, which can outlast `timeout_` on a loaded machine.
  const Promise<InodeLock> future_lock = lock_inode(node);
  const InodeLock lock = co_await future_lock.wait();
  if (!lock) co_return make_error(ErrorCode::kIoError, "cannot lock inode_id={}", node->inode_id);
  const Semaphore::Permit permit = co_await acquire_lock(state.size_lock);
  co_await wait_for_lowering(node);
  CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_creators(node, kUnreachableFileSize));
  CAPFS_CO_RETURN_IF_ERROR(co_await remove_padding(node, kUnreachableFileSize));
  if (node->handles.writable_count > 0 || state.truncation_count > 0) {
    co_return make_error(ErrorCode::kLostWrite,
                         "inode_id={} may have lost a write past size={}, and is being changed",
                         node->inode_id, file_size);
  }
  if (!has_size(*node, kUnreachableFileSize)) {
    if (state.size < file_size) record_growth(state, state.size);
    state.replaced_sizes.insert({state.size, kUnreachableFileSize});
    state.size = kUnreachableFileSize;
    state.relation = kAtMost;
    co_await kernel_.raise_size(node->id, kUnreachableFileSize);
    CAPFS_CO_ASSIGN_OR_RETURN(const KernelAttributes current,
                              co_await kernel_.get_attributes(node->id));
    if (current.size != kUnreachableFileSize) {
      co_return make_error(ErrorCode::kIoError, "cannot raise i_size={} of inode_id={}",
                           current.size, node->inode_id);
    }
    state.relation = kEqual;
  }
  state.needs_ring_barrier = true;
  co_return {};
}

Task<> SizeSynchronizer::run_copy_barrier(NodePointer node) {
  SizeState& state = node->size_state;
  co_await sleep_for(loop_, kCopyBarrierDelay);
  if (node->handles.readable_count > 0 && !needs_closed_gate(*node)) {
    state.needs_copy_barrier = false;
    co_await kernel_.wait_for_readers(node->inode_id);
  }
  state.is_copy_barrier_running = false;
  co_await update_gate(node);
}

// An update can need two reader barriers, each of which scans the machine's threads. Nobody waits
// for these updates, so they run one at a time, with a pause of the same duration after each.
Task<> SizeSynchronizer::apply_polled_size(NodePointer node) {
  const Semaphore::Permit permit = co_await acquire_lock(poll_lock_);
  const Result<uint64_t> size = co_await capabilities_.fetch_size(node->inode_id);
  if (!size || node->handles.readable_count == 0 || node->handles.hidden_reader_count > 0 ||
      !needs_synchronization(*node, *size)) {
    co_return;
  }
  const TimePoint start_time = loop_.get_time();
  std::ignore = co_await synchronize_size(node, *size, /*is_exact=*/false);
  while (node->size_state.is_copy_barrier_running && loop_.get_time() - start_time < timeout_) {
    co_await sleep_for(loop_, kCopyBarrierDelay);
  }
  co_await sleep_for(loop_, std::min(loop_.get_time() - start_time, timeout_));
}

// FIONREAD and a page fault use i_size, and reach neither the daemon nor the gate.
Task<> SizeSynchronizer::poll_size(std::weak_ptr<Node> weak_node) {
  constexpr Duration kSizePollInterval = 5s;
  while (true) {
    co_await sleep_for(loop_, kSizePollInterval);
    const NodePointer node = weak_node.lock();
    if (!node) co_return;
    SizeState& state = node->size_state;
    state.is_size_polled = state.is_gate_closed && node->handles.readable_count > 0;
    if (!state.is_size_polled) co_return;
    // An update would refuse their reads, or wait for them to close the file.
    if (node->handles.hidden_reader_count > 0) continue;
    const Result<uint64_t> size = co_await capabilities_.fetch_size(node->inode_id);
    if (size && needs_synchronization(*node, *size)) co_await apply_polled_size(node);
  }
}

Task<> SizeSynchronizer::update_gate(NodePointer node) {
  SizeState& state = node->size_state;
  if (!state.gate_lock && !needs_closed_gate(*node)) co_return;
  const Semaphore::Permit permit = co_await acquire_lock(state.gate_lock);
  while (state.is_gate_closed != needs_closed_gate(*node)) {
    if (state.is_gate_closed && node->handles.readable_count > 0 &&
        (state.needs_copy_barrier || state.is_copy_barrier_running)) {
      if (!std::exchange(state.is_copy_barrier_running, true)) tasks_.spawn(run_copy_barrier(node));
      break;
    }
    state.min_copy_sizes.clear();
    const Result<void> result = co_await kernel_.set_read_gate(node->id, !state.is_gate_closed);
    if (result || state.is_gate_closed) {
      state.is_gate_closed = !state.is_gate_closed;
      state.has_gate = true;
      if (state.is_gate_closed && capabilities_.fetch_size &&
          !std::exchange(state.is_size_polled, true)) {
        tasks_.spawn(poll_size(node));
      }
    } else if (result.error().code == ErrorCode::kStaleInode && node->lookup_count > 0) {
      // The caller of CREATE has not created the inode yet.
      co_await sleep_for(loop_, kPollInterval);
    } else if (needs_closed_gate(*node)) {
      spdlog::warn("cannot close the read gate of inode_id={}: {}", node->inode_id,
                   result.error().format());
      break;
    }
  }
  if (node->handles.readable_count == 0 && !state.is_gate_closed &&
      std::exchange(state.has_gate, false)) {
    co_await kernel_.remove_read_gate(node->id);
  }
}

uint64_t SizeSynchronizer::prepare_entry_reply(Node& node) {
  SizeState& state = node.size_state;
  if (is_size_uncertain(node) || node.pages.may_have_stores || node.is_spooled()) {
    kernel_.invalidate_attributes(node.id);
  }
  if (node.is_spooled()) return node.spool.file->get_status().size;
  if (!state.first_entry_size) state.first_entry_size = state.size;
  state.has_other_entry_size |= state.first_entry_size != state.size;
  return state.size;
}

// A reader can sleep on such a page while it holds the last page, and so escape the barrier.
void SizeSynchronizer::answer_reads_past_end(Node& node) {
  if (node.size_state.relation == kUnknown || node.size_state.may_grow_late()) return;
  std::map<uint64_t, DeferredRead> reads;
  std::ranges::copy_if(
      node.pages.deferred_reads, std::inserter(reads, reads.end()),
      [&](const auto& read) { return read.second.range.begin >= node.size_state.size; });
  for (const auto& [unique, read] : reads) {
    record_page_reply(node, unique, read.range);
    read.reply_status(0);
  }
}

void SizeSynchronizer::record_page_reply(Node& node, uint64_t unique, PageRange range) {
  pages_.record_page_reply(node, unique, range);
  SizeState& state = node.size_state;
  if (range.end <= state.size) return;
  state.padding_offset = std::min(state.padding_offset, std::max(range.begin, state.size));
  state.padding_end = std::max(state.padding_end, range.end);
  ++state.padded_reply_count;
}

Task<Result<bool>> SizeSynchronizer::admit_page_reply(NodePointer node, uint64_t unique,
                                                      PageRange range,
                                                      const std::vector<Buffer>* parts,
                                                      uint64_t file_size, RevokeDelay* delay,
                                                      Semaphore::Permit* access_permit) {
  const SizeState& state = node->size_state;
  if (node->pages.invalidation) co_return false;
  const auto is_split = [&] {
    return std::ranges::any_of(state.split_pages, std::bind_front(&PageRange::overlaps, range));
  };
  if (is_split()) {
    delay->reset();
    if (access_permit != nullptr) access_permit->reset();
    while (is_split()) co_await poll_running_calls(node);
    co_return false;
  }
  // The update can wait for a truncation that waits for this READ's pages. A READ below both sizes
  // has no padding and is not short, so it need not fail then.
  const bool is_below_sizes = range.end <= std::min(file_size, state.size);
  auto& reads = node->pages.deferred_reads;
  const bool has_failed = reads.contains(unique) && reads.at(unique).has_size_failure;
  if (!has_size(*node, file_size) && !(is_below_sizes && has_failed)) {
    delay->reset();
    Result<RevokeDelay> result =
        co_await synchronize_size(node, file_size, /*is_exact=*/true, access_permit);
    if (has_error(result, ErrorCode::kIoError) && is_below_sizes && reads.contains(unique)) {
      reads.at(unique).has_size_failure = true;
      co_return false;
    }
    CAPFS_CO_ASSIGN_OR_RETURN(*delay, std::move(result));
    co_return false;
  }
  if (range.end > file_size && state.may_grow_late()) {
    delay->reset();
    if (access_permit != nullptr) access_permit->reset();
    CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_late_growth(node));
    co_return false;
  }
  const auto may_be_zeroed = [&] {
    if (const auto& call = state.answered_call; call && call->has_hidden_zeroing &&
                                                node->pages.may_have_stores &&
                                                call->zeroed_bytes.overlaps(range)) {
      return true;
    }
    return state.truncation_offset < std::min(range.end, file_size) ||
           (state.answered_call &&
            has_nonzero_bytes(state.answered_call->zeroed_bytes, range.begin, *parts));
  };
  if (!may_be_zeroed()) {
    record_page_reply(*node, unique, range);
    co_return true;
  }
  // The call may be waiting for this READ's pages, and then only a failure lets it continue.
  for (Duration waited_time{0}; waited_time < timeout_;) {
    waited_time += co_await poll_running_calls(node);
    if (!may_be_zeroed()) co_return false;
  }
  co_return make_timeout_error(*node, "a page read");
}

// The inode lock does not prove the end of the call if its next holder waits for the READ's pages.
Task<Result<void>> SizeSynchronizer::wait_for_late_growth(NodePointer node) {
  const SizeState& state = node->size_state;
  const TimePoint deadline = loop_.get_time() + timeout_ * kLateGrowthTimeoutFactor;
  for (Duration interval = kPollInterval; state.may_grow_late(); interval += interval / 8) {
    if (loop_.get_time() >= deadline) co_return make_timeout_error(*node, "a page read");
    probe_answered_call(node);
    if (co_await call_ended_.wait_for(interval) || !state.may_grow_late()) continue;
    const AnsweredCall call = *state.answered_call;
    if (!co_await kernel_.may_continue_write(call.thread_id) && state.may_grow_late() &&
        state.answered_call->thread_id == call.thread_id &&
        state.answered_call->write_end_offset == call.write_end_offset) {
      end_answered_call(*node);
    }
  }
  co_return {};
}

void SizeSynchronizer::observe_request(Node& node, uint32_t thread_id, bool holds_inode_lock) {
  end_creations(node, thread_id);
  const auto& call = node.size_state.answered_call;
  if (call && (holds_inode_lock || (thread_id != 0 && thread_id == call->thread_id))) {
    end_answered_call(node);
  }
}

void SizeSynchronizer::observe_write(Node& node, uint32_t thread_id, uint64_t offset) {
  end_creations(node, thread_id);
  auto& call = node.size_state.answered_call;
  if (call && call->thread_id == thread_id && call->write_end_offset == offset) {
    call->is_suspended = true;
    call->has_applied_size = true;
  } else {
    end_answered_call(node);
  }
}

void SizeSynchronizer::observe_release(const NodePointer& node) {
  const auto& call = node->size_state.answered_call;
  // Only SETATTR works without a descriptor.
  if (node->handles.total_count == 0 && call && !call->assigns_size) end_answered_call(*node);
  if (node->handles.readable_count == 0) {
    node->size_state.min_outdated_size = kUnboundedEnd;
    node->size_state.needs_copy_barrier = false;
  }
  if (node->size_state.has_gate && !needs_closed_gate(*node)) tasks_.spawn(update_gate(node));
}

void SizeSynchronizer::end_answered_call(Node& node) {
  SizeState& state = node.size_state;
  const bool may_have_grown = state.may_grow_late();
  const auto call = std::exchange(state.answered_call, std::nullopt);
  if (!call) return;
  if (may_have_grown) state.replaced_sizes.insert(*call->write_end_offset);
  record_history(node, std::nullopt);
  set_relation(node, may_have_grown ? kUnknown : call->final_relation);
  if (may_have_grown && node.handles.total_count > 0)
    start_synchronization(node.shared_from_this());
  call_ended_.notify_all();
}

Promise<InodeLock> SizeSynchronizer::lock_inode(const NodePointer& node) {
  const Promise<InodeLock> promise(loop_);
  ++node->size_state.lock_request_count;
  kernel_.lock_inode(node->id, [this, weak_node = std::weak_ptr(node), promise](InodeLock lock) {
    if (const NodePointer locked_node = weak_node.lock()) {
      --locked_node->size_state.lock_request_count;
      if (lock) {
        end_answered_call(*locked_node);
        locked_node->size_state.discard_replaced_sizes();
        record_history(*locked_node, std::nullopt);
      }
    }
    promise.set_value(std::move(lock));
  });
  return promise;
}

void SizeSynchronizer::probe_answered_call(const NodePointer& node) {
  if (node->size_state.answered_call && node->size_state.lock_request_count == 0) lock_inode(node);
}

Task<Duration> SizeSynchronizer::poll_running_calls(NodePointer node) {
  probe_answered_call(node);
  const TimePoint start_time = loop_.get_time();
  co_await call_ended_.wait_for(kPollInterval);
  co_return std::min(loop_.get_time() - start_time, kPollInterval);
}

Task<> SizeSynchronizer::wait_for_lowering(NodePointer node) {
  for (Duration waited_time{0}; waited_time < timeout_ && node->size_state.truncation_count > 0;) {
    waited_time += co_await poll_running_calls(node);
  }
}

Task<Result<void>> SizeSynchronizer::prepare_growth(NodePointer node, uint64_t end_offset) {
  CAPFS_CO_RETURN_IF_ERROR(
      co_await wait_for_creators(node, std::max(node->size_state.size, end_offset)));
  if (end_offset > node->size_state.size && may_have_hidden_copy(*node)) {
    // The change would conceal that another client has made i_size outdated.
    CAPFS_CO_ASSIGN_OR_RETURN(
        RevokeDelay delay, co_await capabilities_.hold_capability(node->inode_id, kExclusiveBits));
    std::ignore = co_await try_synchronization(node, 0, nullptr);
    extend_revoke_delay(std::move(delay));
  }
  const SizeState& state = node->size_state;
  if (end_offset <= std::min(state.padding_offset, state.unrequested_page_offset)) co_return {};
  const Semaphore::Permit permit = co_await acquire_lock(node->size_state.size_lock);
  co_return co_await remove_padding(node, end_offset);
}

Task<Result<void>> SizeSynchronizer::answer_write(NodePointer node, AnsweredCall call,
                                                  uint64_t end_offset, uint64_t file_size,
                                                  std::function<bool()> send_reply) {
  SizeState& state = node->size_state;
  if (file_size > std::max(state.size, end_offset)) {
    std::ignore = co_await try_synchronization(node, file_size, nullptr);
  }
  const Semaphore::Permit permit = co_await acquire_lock(state.size_lock);
  CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_creators(node, std::max(state.size, end_offset)));
  CAPFS_CO_RETURN_IF_ERROR(co_await remove_padding(node, end_offset));
  record_history(*node, call, std::max(state.size, end_offset));
  if (!send_reply()) {
    record_history(*node, state.answered_call);
    start_synchronization(node);
    co_return {};
  }
  call.final_relation = state.answered_call ? state.answered_call->final_relation : state.relation;
  state.answered_call = call;
  state.follow_count = 0;
  // The next write loads i_size after this one has returned.
  if (call.final_relation == kEqual) state.clear_replaced_sizes();
  record_history(*node, call, std::max(state.size, end_offset));
  if (end_offset > state.size) {
    record_growth(state, state.size);
    state.size = end_offset;
    if (state.relation == kEqual) state.relation = kAtMost;
  }
  if (file_size < end_offset || get_cached_size(*node).value_or(state.size) != state.size ||
      state.relation == kUnknown)
    start_synchronization(node);
  co_return {};
}

Task<RevokeDelay> SizeSynchronizer::prepare_truncation(NodePointer node) {
  co_await wait_for_lowering(node);
  const auto delay = std::make_shared<RevokeDelay>();
  co_await pages_.wait_unless_blocked(
      node, store_delay(capabilities_.hold_capability(node->inode_id, kExclusiveBits), delay));
  co_return delay;
}

Task<bool> SizeSynchronizer::remove_split_page(NodePointer node, uint64_t size,
                                               std::function<Task<bool>()> restart_call) {
  const PageRange page = make_page_range(size, 1);
  const SizeState& state = node->size_state;
  if (page.begin == size || (state.relation != kUnknown && size >= state.size)) co_return true;
  if (co_await pages_.remove_page(node, page)) co_return true;
  if (!co_await restart_call()) co_return true;
  // The repeated call should find no page.
  while (node->pages.running_removal_count > 0 && !node->pages.has_deferred_read(page) &&
         state.split_pages.size() == 1) {
    co_await sleep_for(loop_, kPollInterval);
  }
  co_return false;
}

Task<Result<RevokeDelay>> SizeSynchronizer::prepare_creation(NodePointer node) {
  if (!needs_closed_gate(*node)) co_return nullptr;
  CAPFS_CO_ASSIGN_OR_RETURN(RevokeDelay delay,
                            co_await capabilities_.hold_capability(node->inode_id, kSharedBits));
  CAPFS_CO_RETURN_IF_ERROR(co_await try_synchronization(node, 0, delay));
  co_return delay;
}

Task<Result<void>> SizeSynchronizer::answer_setattr(NodePointer node, uint32_t thread_id,
                                                    std::optional<uint64_t> truncated_size,
                                                    std::function<bool(uint64_t)> send_reply) {
  SizeState& state = node->size_state;
  if (node->is_spooled()) {
    send_reply(node->spool.file->get_status().size);
    co_return {};
  }
  // If the reply raised the size, the kernel would zero the new bytes at an unknown later time.
  if (truncated_size > state.size)
    std::ignore = co_await try_synchronization(node, *truncated_size, nullptr);
  Semaphore::Permit permit = co_await acquire_lock(state.size_lock);
  const uint64_t size =
      truncated_size ? get_cached_size(*node).value_or(*truncated_size) : state.size;
  if (truncated_size && !has_size(*node, size)) {
    // The kernel would zero the new last page in place, while a reader copies it.
    const PageRange last_page = make_page_range(size, 1);
    if (last_page.begin != size) co_await pages_.remove_page(node, last_page);
    co_await pages_.wait_unless_blocked(node, pages_.invalidate_pages(node, {last_page.begin}));
    if (node->pages.ranges.overlaps(size, kUnboundedEnd)) {
      state.padding_offset = std::min(state.padding_offset, size);
      state.padding_end = std::max(state.padding_end, last_page.end);
    }
  }
  CAPFS_CO_RETURN_IF_ERROR(co_await wait_for_creators(node, size));
  CAPFS_CO_RETURN_IF_ERROR(co_await remove_padding(node, size));
  AnsweredCall call{.thread_id = thread_id, .assigns_size = true};
  if (!has_size(*node, size)) call.zeroed_bytes = {std::min(state.size, size)};
  record_history(*node, call, size);
  if (!send_reply(size)) {
    record_history(*node, state.answered_call);
    if (truncated_size) start_synchronization(node);
    co_return {};
  }
  state.answered_call = call;
  state.clear_replaced_sizes();
  record_history(*node, call, size);
  if (!has_size(*node, size)) {
    if (size > state.size) record_growth(state, state.size);
    if (size < state.size || state.relation == kUnknown) record_lowering(*node, size);
    state.relation = state.relation != kUnknown && state.size <= size ? kAtMost : kUnknown;
    state.size = size;
  }
  // No revoke will wait for this call.
  if (node->handles.total_count > 0 && !get_cached_size(*node)) probe_answered_call(node);
  co_return {};
}

void SizeSynchronizer::extend_revoke_delay(RevokeDelay delay) {
  tasks_.spawn(keep_revoke_delay(&loop_, std::move(delay)));
}

Task<std::shared_ptr<void>> SizeSynchronizer::prepare_revoke(NodePointer node,
                                                             CapabilityBits lost_bits) {
  if (node->is_spooled()) co_return nullptr;
  SizeState& state = node->size_state;
  const bool should_follow = has_bits(lost_bits, kCache) && node->handles.append_count > 0 &&
                             state.follow_count < kMaxFollowCount &&
                             !capabilities_.is_mixed(node->inode_id);
  const auto is_holder_waiting_for_revoke = [&] {
    return node->running_change_count > 0 && !get_cached_size(*node, kExclusiveBits);
  };
  const bool has_unfinished_call =
      node->handles.total_count > 0 && (state.answered_call || node->running_change_count > 0);
  if ((lost_bits & (kCache | kBuffer)) == 0 || (!should_follow && !has_unfinished_call) ||
      is_holder_waiting_for_revoke()) {
    co_return nullptr;
  }
  const Promise<InodeLock> promise = lock_inode(node);
  const TimePoint deadline = loop_.get_time() + timeout_;
  std::optional<InodeLock> lock;
  while (!lock && loop_.get_time() < deadline && !is_holder_waiting_for_revoke()) {
    lock = co_await promise.wait_for(kPollInterval);
  }
  if (!lock || !*lock || !should_follow) co_return lock.value_or(nullptr);
  ++state.follow_count;
  const Promise<InodeLock> suspension(loop_);
  tasks_.spawn(follow_size(node, suspension));
  co_return std::shared_ptr<void>(
      this, [suspension, held_lock = *std::move(lock)](void*) { suspension.set_value(held_lock); });
}

// An append takes its offset, and the descriptor's new position, from i_size without a request. So
// the inode lock holds appends back until i_size includes the change that caused the revoke.
Task<> SizeSynchronizer::follow_size(NodePointer node, Promise<InodeLock> future_lock) {
  InodeLock lock = co_await future_lock.wait();
  TaskScope scope;
  scope.spawn(release_after(&loop_, timeout_, &lock));
  const Result<RevokeDelay> delay =
      co_await capabilities_.hold_capability(node->inode_id, kSharedBits);
  if (delay) std::ignore = co_await synchronize_size(node, 0, /*is_exact=*/true);
}

}  // namespace capfs::fuse
