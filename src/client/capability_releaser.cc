#include "client/capability_releaser.h"

#include <spdlog/spdlog.h>

#include "client/program_protection.h"
#include "client/write/commit.h"
#include "client/write/write_once.h"
#include "protocol/limits.h"

namespace capfs {
namespace {

constexpr Duration kMaxProtectionDelay = 1s;
constexpr Duration kMaxStarvedReadDelay = 30s;
// After such a read, the kernel has yet to take the reply and to copy its pages.
constexpr Duration kStarvedReplyDelay = 250ms;
constexpr Duration kReleaseInterval = 500ms;
constexpr Duration kSpacePollInterval = 100ms;
// Requests of other clients fail after they have waited at most this long for full data servers.
constexpr Duration kNoSpaceReportInterval = 5s;
constexpr size_t kReleaseBatchSize = 1024;
static_assert(kReleaseBatchSize <= kMaxReleaseItems);

void add_release_item(const CachedInode& inode, proto::SessionRequest& request) {
  proto::ReleaseOperation::Item& item = *request.mutable_release()->add_items();
  item.set_inode_id(inode.id);
  item.set_retained_bits(inode.held_bits | get_handle_bits(inode));
  item.set_retains_pin(inode.is_pinned);
}

// Not positive once a revoke may proceed.
Duration get_remaining_hold_time(const CachedInode& inode, const ClientOptions& options,
                                 TimePoint now) {
  return has_bits(inode.held_bits, kBuffer) ? inode.buffer_grant_time + options.min_hold_time - now
                                            : 0s;
}

}  // namespace

CapabilityReleaser::CapabilityReleaser(EventLoop& loop, InodeTable& inodes, Flusher& flusher,
                                       const ChunkUploader& uploader, KernelCache& kernel_cache,
                                       Metrics& metrics, const ClientOptions& options)
    : loop_(loop),
      inodes_(inodes),
      flusher_(flusher),
      uploader_(uploader),
      kernel_cache_(kernel_cache),
      options_(options),
      revoke_count_(metrics.add_counter("capfs_client_revokes_total", "Revokes received")),
      write_revoke_count_(metrics.add_counter("capfs_client_write_revokes_total",
                                              "Revokes of the right to buffer writes")),
      lost_file_count_(metrics.add_counter("capfs_client_lost_files_total",
                                           "Files with a write intent when a session ended")),
      released_inode_count_(metrics.add_counter("capfs_client_released_inodes_total",
                                                "Unused inodes whose pin was released")) {}

Task<bool> CapabilityReleaser::prepare_release(InodePointer inode, CapabilityBits retained_bits,
                                               bool* is_release_sent) {
  const uint64_t generation = inode->session.get_generation();
  const auto lock = co_await inode->release_lock.acquire();
  // Lets the operations that the latest grant has woken take their protection.
  co_await yield_to_loop(loop_);
  const TimePoint start_time = loop_.get_time();
  const auto has_starved_read = [&] {
    return inode->starved_read_count > 0 && !has_bits(retained_bits, kSharedBits) &&
           inode->can_use(kSharedBits);
  };
  TimePoint deadline = start_time + kMaxProtectionDelay;
  std::shared_ptr<void> preparation;
  while (true) {
    if (has_starved_read() && loop_.get_time() < start_time + kMaxStarvedReadDelay) {
      // The reply may need a size update, which the preparation would keep from running.
      preparation.reset();
      co_await inode->changed.wait_for(start_time + kMaxStarvedReadDelay - loop_.get_time());
      if (!has_starved_read()) co_await sleep_for(loop_, kStarvedReplyDelay);
      deadline = loop_.get_time() + kMaxProtectionDelay;
      continue;
    }
    if (!preparation) {
      preparation =
          co_await kernel_cache_.prepare_revoke(inode->id, inode->held_bits & ~retained_bits);
    }
    if (inode->protected_operation_count == 0 || loop_.get_time() >= deadline) break;
    inode->protection_deadline = deadline;
    co_await inode->changed.wait_for(deadline - loop_.get_time());
  }
  if (generation != inode->session.get_generation()) co_return false;

  // Bits that a reply adds meanwhile are suspended as well, so the kernel never uses them.
  const CapabilityBits released_bits = kAllBits & ~retained_bits;
  const CapabilityBits lost_bits = inode->held_bits & released_bits;
  inode->suspended_bits = released_bits;
  preparation.reset();
  inode->invalidate_fills(released_bits);
  inode->is_invalidating_kernel = true;
  if (lost_bits != 0) co_await kernel_cache_.invalidate_inode(inode->id, lost_bits);
  inode->is_invalidating_kernel = false;
  if (has_bits(inode->held_bits & released_bits, kWrite) &&
      generation == inode->session.get_generation()) {
    inode->writes.may_commit_release =
        (inode->held_bits & released_bits) == kWriteBits && inode->writes.mapped_ranges.empty();
    inode->writes.mapped_ranges = {};
    send_untracked_write_time(inode);
    co_await commit_all_writes(inode);
    if (is_release_sent != nullptr) *is_release_sent = inode->writes.is_release_sent;
  }
  // report_blocked_flush() may have let another client remove or truncate the file.
  const CapabilityBits additional_bits = inode->suspended_bits & retained_bits;
  if (additional_bits != 0) inodes_.drop_bits(*inode, additional_bits);
  inode->suspended_bits = 0;
  inode->changed.notify_all();
  if (generation != inode->session.get_generation()) co_return false;
  inodes_.drop_bits(*inode, released_bits);
  co_return true;
}

Task<> CapabilityReleaser::commit_all_writes(InodePointer inode) {
  const uint64_t generation = inode->session.get_generation();
  TimePoint report_time;
  bool has_reported = false;
  inode->writes.is_content_final = true;
  // The first flush also waits for a commit in progress.
  do {
    const Result<void> result = co_await flusher_.flush(inode);
    if (result || has_error(result, ErrorCode::kLostWrite)) continue;
    // The application may now truncate the file.
    inode->writes.is_content_final = false;
    if (!std::exchange(inode->is_waiting_for_space, true)) {
      spdlog::warn("the buffered writes of inode_id={} wait: {}", inode->id,
                   result.error().message);
      inode->changed.notify_all();
      report_time = loop_.get_time() + kNoSpaceReportInterval;
    } else if (loop_.get_time() >= report_time && revoked_inodes_.contains(inode->id)) {
      co_await report_blocked_flush(inode, has_error(result, ErrorCode::kNoSpace));
      report_time = loop_.get_time() + kNoSpaceReportInterval;
      has_reported = true;
    }
    if (has_reported && has_error(result, ErrorCode::kNoSpace)) {
      inode->flush_error = result.error();
      inode->changed.notify_all();
    }
    co_await sleep_for(loop_, kSpacePollInterval);
    inode->flush_error.reset();
  } while (generation == inode->session.get_generation() &&
           (inode->writes.has_intent() || inode->writes.has_unanswered_truncation));
  inode->is_waiting_for_space = false;
}

Task<bool> CapabilityReleaser::suspend_additional_bits(InodePointer inode, CapabilityBits bits) {
  const uint64_t generation = inode->session.get_generation();
  bits &= ~inode->suspended_bits;
  std::shared_ptr<void> preparation;
  if ((inode->held_bits & bits & kSharedBits) != 0) {
    preparation = co_await kernel_cache_.prepare_revoke(inode->id, inode->held_bits & bits);
  }
  inode->suspended_bits |= bits;
  preparation.reset();
  inode->invalidate_fills(bits);
  if ((inode->held_bits & bits) != 0) {
    co_await kernel_cache_.invalidate_inode(inode->id, inode->held_bits & bits);
  }
  co_return generation == inode->session.get_generation();
}

Task<> CapabilityReleaser::report_blocked_flush(InodePointer inode, bool lacks_space) {
  const uint64_t generation = inode->session.get_generation();
  proto::SessionRequest request;
  proto::NoSpaceReport& report = *request.mutable_report_no_space();
  report.set_inode_id(inode->id);
  report.set_has_unreadable_source(!lacks_space);
  report.set_permits_removal(lacks_space);
  if (!lacks_space) co_return inode->session.post(std::move(request));

  // A removal may wait behind the revoke of a reader, which retains kName.
  if (!co_await suspend_additional_bits(inode, kName)) co_return;
  // `capfs expire` must not take the file for an old one.
  send_modification_time(inode);
  inode->session.post(request);
  // The reply reports the new link count, by which the flush discards unreachable writes.
  if (!co_await query_blocked_change(inode) || generation != inode->session.get_generation() ||
      !co_await suspend_additional_bits(inode, kAllBits)) {
    co_return;
  }
  bool may_have_truncation = inode->program_handle_count == 0;
  while (may_have_truncation) may_have_truncation = co_await serve_truncation(&inodes_, inode);
  report.set_has_suspended_all_bits(true);
  if (generation != inode->session.get_generation()) co_return;
  inode->session.post(std::move(request));
  // Every reply that reports the formerly retained bits must arrive while they are suspended.
  co_await query_blocked_change(inode);
}

void CapabilityReleaser::handle_revoke(uint64_t event_sequence, const proto::Revoke& revoke) {
  Result<InodePointer> inode = inodes_.get_inode(revoke.inode_id());
  if (!inode) return;
  revoke_count_.Increment();
  // A new leader also pins, and revokes, a file for sessions that only might have held it.
  (*inode)->is_pinned = true;
  if (has_bits((*inode)->held_bits & ~revoke.retained_bits(), kBuffer)) {
    write_revoke_count_.Increment();
  }
  if (!has_bits(revoke.retained_bits(), kCache)) replacements_.record_revoke(**inode);
  tasks_.spawn(run_revoke(*inode, event_sequence, revoke));
  if (has_bits(revoke.retained_bits(), kName)) return;
  for (InodePointer& sibling : removals_.predict_removals(**inode)) {
    tasks_.spawn(release_bits(std::move(sibling), kAllBits));
  }
}

Task<> CapabilityReleaser::run_revoke(InodePointer inode, uint64_t event_sequence,
                                      proto::Revoke revoke) {
  const auto position = revoked_inodes_.emplace(inode->id, inode.get());
  const uint64_t generation = inode->session.get_generation();
  const CapabilityBits retained_bits = revoke.retained_bits();
  if (!revoke.announced_name().empty()) {
    co_await kernel_cache_.follow_move(inode->id, &revoke.announced_name());
  }
  const Duration hold_time = get_remaining_hold_time(*inode, options_, loop_.get_time());
  if (hold_time > 0s) co_await sleep_for(loop_, hold_time);
  const bool is_refused = revoke.is_for_write() && co_await is_program_running(&loop_, inode);
  if (revoke.last_execution_ticket() != 0) {
    co_await wait_for_writer_close(&loop_, &kernel_cache_, inode);
  }
  bool has_session = generation == inode->session.get_generation();
  if (has_session && !is_refused) has_session = co_await prepare_release(inode, retained_bits);
  if (has_session) {
    proto::SessionRequest request;
    proto::RevokeAcknowledgement& acknowledgement = *request.mutable_acknowledge_revoke();
    acknowledgement.set_is_running_program(inode->program_handle_count > 0);
    acknowledgement.set_refuses_write(is_refused);
    acknowledgement.set_has_writable_handle(inode->writable_handle_count > 0);
    acknowledgement.set_last_execution_ticket(revoke.last_execution_ticket());
    acknowledgement.set_inode_id(inode->id);
    acknowledgement.set_revoke_event_sequence(event_sequence);
    inode->session.post(std::move(request));
    if (!has_bits(retained_bits, kName)) kernel_cache_.observe_name_revoke(inode->id);
  }
  revoked_inodes_.erase(position);
}

std::vector<InodeId> CapabilityReleaser::find_progressing_revokes(ShardId shard_id) {
  std::vector<InodeId> inode_ids;
  for (const auto& [inode_id, inode] : revoked_inodes_) {
    if (get_shard_id(inode_id) != shard_id) continue;
    const bool is_flushing = inode->flush_lock.get_used_count() > 0 && !uploader_.is_stalled();
    if (std::exchange(inode->writes.has_recent_writeback, false) || is_flushing ||
        inode->is_waiting_for_space || loop_.get_time() < inode->protection_deadline ||
        (inode->starved_read_count > 0 && inode->can_use(kSharedBits)) ||
        // An eviction would not remove the pages any sooner.
        (inode->is_invalidating_kernel && kernel_cache_.is_waiting_for_application(inode_id)) ||
        get_remaining_hold_time(*inode, options_, loop_.get_time()) > 0s) {
      inode_ids.push_back(inode_id);
    }
  }
  return inode_ids;
}

void CapabilityReleaser::handle_session_end(ShardId shard_id) {
  for (const InodePointer& inode : inodes_.list_inodes()) {
    if (get_shard_id(inode->id) != shard_id) continue;
    const auto untracked_writes = std::exchange(inode->write_once.untracked_writes, nullptr);
    const bool is_unfinished = end_creator_role(*inode);
    if (inode->writes.has_intent() || inode->unanswered_commit_count > 0 || untracked_writes ||
        is_unfinished) {
      spdlog::error("inode_id={} has lost its buffered writes: dirty_bytes={}", inode->id,
                    inode->writes.dirty_data.get_byte_count());
      inodes_.record_loss(*inode);
      lost_file_count_.Increment();
    }
    inode->is_pinned = false;
    inode->unanswered_commit_count = 0;
    inodes_.drop_bits(*inode, kAllBits);
  }
}

Task<> CapabilityReleaser::release_bits(InodePointer inode, CapabilityBits bits) {
  if ((inode->held_bits & bits) == 0) co_return;
  bool is_release_sent = false;
  if (!co_await prepare_release(inode, kAllBits & ~bits, &is_release_sent) || is_release_sent)
    co_return;
  proto::SessionRequest request;
  add_release_item(*inode, request);
  inode->session.post(std::move(request));
}

Task<bool> CapabilityReleaser::release_all_write_bits() {
  std::vector<std::pair<InodePointer, uint64_t>> loss_counts;
  std::vector<Task<>> releases;
  for (const InodePointer& inode : inodes_.list_inodes()) {
    loss_counts.emplace_back(inode, inode->loss_count);
    releases.push_back(release_bits(inode, kWriteBits));
  }
  co_await wait_for_all(loop_, std::move(releases));
  co_return std::ranges::all_of(
      loss_counts, [](const auto& entry) { return entry.first->loss_count == entry.second; });
}

void CapabilityReleaser::start_releasing_inodes() { tasks_.spawn(release_inodes_periodically()); }

Task<> CapabilityReleaser::release_inodes_periodically() {
  while (true) {
    for (auto& [inode, bits] : replacements_.take_idle_releases()) {
      tasks_.spawn(release_bits(std::move(inode), bits));
    }
    const std::vector<InodePointer> selected = inodes_.select_for_release(kReleaseBatchSize);
    std::vector<Task<>> releases;
    releases.reserve(selected.size());
    for (const InodePointer& inode : selected) releases.push_back(prepare_full_release(inode));
    co_await wait_for_all(loop_, std::move(releases));
    release_pins(selected);
    if (selected.size() < kReleaseBatchSize) co_await sleep_for(loop_, kReleaseInterval);
  }
}

Task<> CapabilityReleaser::prepare_full_release(InodePointer inode) {
  co_await prepare_release(std::move(inode), 0);
}

void CapabilityReleaser::release_pins(const std::vector<InodePointer>& inodes) {
  std::map<ShardId, std::pair<Session*, proto::SessionRequest>> requests;
  for (const InodePointer& inode : inodes) {
    // One that was used again meanwhile keeps its pin. The authority may then count more bits than
    // the client does, which is safe.
    if (inode->held_bits != 0 || inode.use_count() > 2) {
      inodes_.mark_for_release(inode->id);
      continue;
    }
    if (std::exchange(inode->is_pinned, false)) {
      auto& [session, request] = requests[get_shard_id(inode->id)];
      session = &inode->session;
      add_release_item(*inode, request);
      released_inode_count_.Increment();
    }
    inodes_.erase_inode(*inode);
  }
  for (auto& [shard_id, entry] : requests) entry.first->post(std::move(entry.second));
}

}  // namespace capfs
