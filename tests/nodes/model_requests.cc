// The part of ModelMount that passes requests to the current daemon, and replaces that daemon.

#include <absl/cleanup/cleanup.h>

#include "nodes/model_mount.h"

namespace capfs::fuse {
namespace {

constexpr int kReplacementCount = 40;
constexpr Duration kDrainTimeout = 250ms;
constexpr Duration kPollInterval = 1ms;

template <typename Value>
Task<> run_handler(Task<> handler, Promise<std::optional<Value>> reply) {
  const absl::Cleanup report_end = [&reply] { reply.set_value(std::nullopt); };
  co_await handler;
}

}  // namespace

template <typename Value>
Task<std::optional<Value>> ModelMount::send_request(std::function<Task<>(Reply<Value>)> handler,
                                                    const bool* has_started) {
  while (true) {
    while (!is_serving_) {
      if (std::is_same_v<Value, PageReply> && fails_page_reads_) co_return std::nullopt;
      co_await serving_started_.wait();
    }
    // The next daemon sends the error.
    if (has_started != nullptr && *has_started) co_return std::nullopt;
    const Reply<Value> reply(loop_);
    daemon_->tasks.spawn(run_handler(handler(reply), reply));
    const std::optional<Value> value = co_await reply.wait();
    if (value) co_return value;
  }
}

template <typename Value>
Task<Value> ModelMount::send_repeatable_request(std::function<Task<Value>()> handler) {
  const auto serve = [](std::function<Task<Value>()> run, Reply<Value> reply) -> Task<> {
    reply.set_value(co_await run());
  };
  co_return (co_await send_request<Value>(std::bind_front(serve, handler))).value();
}

template <typename Value>
Task<std::optional<Value>> ModelMount::send_change(std::function<Task<Value>()> handler,
                                                   std::optional<AppendRequest> append) {
  const auto serve = [](ModelMount* mount, std::function<Task<Value>()> run,
                        std::optional<AppendRequest> write, bool* is_running,
                        Reply<Value> reply) -> Task<> {
    if (mount->daemon_->is_holding) co_await mount->hold_change(write);
    *is_running = true;
    ++mount->daemon_->running_change_count;
    reply.set_value(co_await run());
    --mount->daemon_->running_change_count;
  };
  bool has_started = false;
  co_return co_await send_request<Value>(
      std::bind_front(serve, this, handler, append, &has_started), &has_started);
}

Task<ModelDaemon::PageReply> ModelMount::read_page(uint64_t offset) {
  co_return (
      co_await send_request<PageReply>(std::bind_front(&ModelMount::serve_page, this, offset)))
      .value_or(PageReply());
}

Task<uint64_t> ModelMount::get_attributes(uint32_t thread_id, bool has_handle) {
  return send_repeatable_request<uint64_t>(
      std::bind_front(&ModelMount::serve_getattr, this, thread_id, has_handle));
}

Task<bool> ModelMount::admit_read(uint32_t thread_id, std::optional<uint64_t> copy_offset) {
  return send_repeatable_request<bool>(
      std::bind_front(&ModelMount::serve_gate, this, thread_id, copy_offset));
}

Task<> ModelMount::request_revoke() {
  co_await send_repeatable_request<bool>(std::bind_front(&ModelMount::serve_revoke, this));
}

Task<std::optional<uint64_t>> ModelMount::set_attributes(uint32_t thread_id, bool is_truncation) {
  return send_change<uint64_t>(
      std::bind_front(&ModelMount::serve_setattr, this, thread_id, is_truncation), std::nullopt);
}

Task<bool> ModelMount::append_bytes(AppendRequest request) {
  co_return (co_await send_change<bool>(std::bind_front(&ModelMount::serve_append, this, request),
                                        request))
      .value_or(false);
}

Task<> ModelMount::hold_change(std::optional<AppendRequest> append) {
  if (append) {
    ++daemon_->running_change_count;
    const bool continues_call = co_await daemon_->sizes.continues_growing_write(
        daemon_->node, append->thread_id, append->offset);
    --daemon_->running_change_count;
    if (continues_call) co_return;
    daemon_->sizes.observe_request(*daemon_->node, append->thread_id, /*holds_inode_lock=*/true);
  }
  while (daemon_->is_holding) co_await sleep_for(loop_, kPollInterval);
}

Task<bool> ModelMount::try_drain() {
  daemon_->is_holding = true;
  const TimePoint deadline = loop_.get_time() + kDrainTimeout;
  // The commit of the last writes.
  co_await sleep_for(loop_, 1ms * draw_number(40));
  const auto is_ready = [this] {
    return daemon_->running_change_count == 0 && daemon_->node->size_state.truncation_count == 0;
  };
  while (!is_ready() && loop_.get_time() < deadline) {
    co_await sleep_for(loop_, kPollInterval);
  }
  daemon_->is_holding = is_ready();
  co_return daemon_->is_holding;
}

Task<> ModelMount::run_replacements() {
  for (int index = 0; index < kReplacementCount; ++index) {
    co_await sleep_for(loop_, 1us * draw_number(draw_number(4) == 0 ? 1000 : 100'000));
    const bool is_takeover = draw_number(2) == 0;
    if (is_takeover && !co_await try_drain()) continue;
    ++(is_takeover ? counts_.takeover_count : counts_.crash_count);
    is_serving_ = false;
    daemon_.reset();
    kernel_.drop_callbacks();
    // As Handover::end_daemon_truncations().
    fails_page_reads_ = recorded_history_.is_lowering;
    serving_started_.notify_all();
    while (fails_page_reads_ && kernel_.has_daemon_calls())
      co_await sleep_for(loop_, kPollInterval);
    fails_page_reads_ = false;
    co_await kernel_.prepare_handover();
    is_granted_ = false;
    start_daemon();
    daemon_->node->assume_unknown_kernel_state();
    daemon_->node->size_state.restore_history(recorded_history_);
    co_await daemon_->sizes.restore_node(daemon_->node);
    kernel_.reopen_all_gates();
    is_serving_ = true;
    serving_started_.notify_all();
  }
}

}  // namespace capfs::fuse
