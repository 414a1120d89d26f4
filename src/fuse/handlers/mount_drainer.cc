#include "fuse/handlers/mount_drainer.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "fuse/caller/caller_suspension.h"

namespace capfs::fuse {
namespace {

constexpr Duration kPollInterval = 1ms;
constexpr Duration kHoldPollInterval = 20ms;
// For the running changes. It doubles with each attempt.
constexpr Duration kMinChangeTimeout = 250ms;
constexpr Duration kMaxChangeTimeout = 2s;
// Of one attempt, with the commit of the writes since the last flush.
constexpr Duration kAttemptTimeout = 5s;

Task<> store_result(Task<Result<void>> step, Promise<Result<void>> outcome) {
  outcome.set_value(co_await step);
}

}  // namespace

Task<> MountDrainer::wait_for_release() { co_await released_.wait_for(kHoldPollInterval); }

Task<> MountDrainer::hold_change(const Request* request, NodePointer node, RequestKind kind) {
  using enum RequestKind::Type;
  if (kind.type == kPageWriteBack) co_return;
  if (kind.type == kWrite) {
    const uint32_t thread_id = request->get_header().pid;
    // The exit must not come before the answer.
    begin_change();
    const bool continues_call =
        co_await context_.sizes.continues_growing_write(node, thread_id, kind.write_offset);
    end_change();
    if (continues_call) co_return;
    // Otherwise the release of the bits would wait for the inode lock, which this caller has.
    if (!request->is_answered()) {
      context_.sizes.observe_request(*node, thread_id, /*holds_inode_lock=*/true);
    }
  }
  // The kernel writes no dirty page back during a truncation.
  while (is_holding_ && !request->is_answered() &&
         !(kind.type == kTruncation && node->is_writable() && node->has_pages())) {
    co_await wait_for_release();
  }
}

Task<Result<void>> MountDrainer::wait_for_step(Task<Result<void>> step, const char* description,
                                               const Options* options, TimePoint deadline) {
  const Promise<Result<void>> outcome(context_.loop);
  tasks_.spawn(store_result(std::move(step), outcome));
  while (true) {
    if (auto result = co_await outcome.wait_for(kHoldPollInterval)) co_return *std::move(result);
    CAPFS_CO_RETURN_IF_ERROR(options->check_continuation());
    if (context_.loop.get_time() >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "{} has not finished", description);
    }
  }
}

Task<Result<void>> MountDrainer::save_buffers() {
  co_await restorer_.wait_until_finished();
  // The handles report a loss.
  const Result<void> result = co_await context_.client.flush_written_files();
  if (!has_error(result, ErrorCode::kLostWrite)) CAPFS_CO_RETURN_IF_ERROR(result);
  co_await context_.client.get_cache().flush();
  // An unreachable shard thus delays no call.
  co_return co_await context_.client.release_write_bits();
}

// The watchdog would wait for a job that has a page's lock and no CPU time, and nobody would renew
// the sessions meanwhile.
Task<Result<void>> MountDrainer::remove_pages() {
  const auto nodes = context_.pages.get_nodes_with_pages();
  std::vector<Task<>> removals;
  for (const NodePointer& node : std::vector(nodes.begin(), nodes.end())) {
    removals.push_back(context_.pages.invalidate_pages(node));
  }
  co_await wait_for_all(context_.loop, std::move(removals));
  co_return {};
}

Task<Error> MountDrainer::drain_and_exit(Options options) {
  const TimePoint deadline = context_.loop.get_time() + options.timeout;
  for (Duration change_timeout = kMinChangeTimeout;;
       change_timeout = std::min(2 * change_timeout, kMaxChangeTimeout)) {
    const Result<void> flush =
        co_await wait_for_step(save_buffers(), "the flush", &options, deadline);
    if (!flush) co_return flush.error();
    const Error error = co_await run_attempt(&options, change_timeout);
    if (error.code != ErrorCode::kTimeout ||
        context_.loop.get_time() + change_timeout >= deadline) {
      co_return error;
    }
    spdlog::info("repeating the drain for a takeover: {}", error.message);
    co_await sleep_for(context_.loop, change_timeout);
  }
}

Task<Error> MountDrainer::run_attempt(const Options* options, Duration change_timeout) {
  EventLoop& loop = context_.loop;
  const auto set_reads_paused = [this, options](bool is_paused) {
    is_in_last_step_ = is_paused;
    if (options->gate != nullptr) options->gate->set_paused(is_paused);
  };
  is_holding_ = true;
  const absl::Cleanup release_requests = [&] {
    set_reads_paused(false);
    is_holding_ = false;
    released_.notify_all();
  };
  const TimePoint attempt_deadline = loop.get_time() + kAttemptTimeout;
  TimePoint deadline = loop.get_time() + change_timeout;
  // The shards must also have the unlocks and closes that precede the hold.
  bool needs_release = true;
  while (true) {
    if (const Result<void> result = options->check_continuation(); !result)
      co_return result.error();
    context_.invalidator.replay_spooled_pages();
    Result<void> readiness;
    if (running_change_count_ > 0) {
      set_reads_paused(false);
      needs_release = true;
      readiness = make_error(ErrorCode::kTimeout, "change_count={} changes have not finished",
                             running_change_count_);
    } else if (context_.pinned_pages.has_unrecorded_losses() ||
               context_.nodes.has_background_change()) {
      set_reads_paused(false);
      needs_release = true;
      readiness = make_error(ErrorCode::kTimeout, "a change by the daemon itself has not finished");
    } else if (readiness = context_.client.check_inheritable(); !readiness || needs_release) {
      set_reads_paused(false);
      const Result<void> release =
          co_await wait_for_step(context_.client.release_write_bits(),
                                 "the commit of the last writes", options, attempt_deadline);
      if (!release) co_return release.error();
      if (std::exchange(needs_release, false)) {
        deadline = std::min(loop.get_time() + change_timeout, attempt_deadline);
        continue;
      }
    } else if (!context_.pages.get_nodes_with_pages().empty()) {
      set_reads_paused(true);
      const Result<void> removal = co_await wait_for_step(
          remove_pages(), "the removal of the kernel's pages", options, attempt_deadline);
      if (!removal) co_return removal.error();
      deadline = std::min(loop.get_time() + change_timeout, attempt_deadline);
      readiness = make_error(ErrorCode::kTimeout, "the kernel still has pages");
    } else {
      set_reads_paused(true);
      if (options->gate == nullptr || options->gate->is_idle()) {
        if (const auto lock = try_exclude_suspensions()) co_return options->exit_daemon();
      }
      readiness = make_error(ErrorCode::kTimeout, "a caller is still being inspected or traced");
    }
    if (loop.get_time() >= deadline)
      co_return Error{ErrorCode::kTimeout, readiness.error().message};
    co_await sleep_for(loop, kPollInterval);
  }
}

}  // namespace capfs::fuse
