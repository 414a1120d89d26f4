#include "nodes/model_mount.h"

namespace capfs::fuse {
namespace {

constexpr int kChangeCount = 60;
constexpr int kReadCount = 400;
constexpr uint32_t kReaderCount = 4;
constexpr uint64_t kExclusiveCount = 64;
constexpr Duration kTimeout = 1s;

}  // namespace

ModelMount::Daemon::Daemon(EventLoop& loop, ModelKernel& kernel, const Options& options)
    : access_lock(loop, kExclusiveCount),
      pages(loop, kernel, metrics, {kGiB, options.max_abandoned_call_count, [](Node&) {}}),
      sizes(loop, kernel, pages, metrics, kTimeout) {}

ModelMount::ModelMount(EventLoop& loop, Options options)
    : loop_(loop), options_(options), kernel_(loop, *this, options.defects) {
  start_daemon();
}

void ModelMount::start_daemon() {
  daemon_ = std::make_unique<Daemon>(loop_, kernel_, options_);
  daemon_->node->lookup_count = 1;
  daemon_->node->handles = {.total_count = 2,
                            .readable_count = 1,
                            .append_count = append_handle_count_,
                            .writable_count = 1};
  daemon_->sizes.set_record_handler([this](NodeId, const WriteHistory& history) {
    if (!options_.drops_write_history) recorded_history_ = history;
  });
  daemon_->sizes.set_capabilities({[this](InodeId, CapabilityBits) {
                                     return is_granted_ ? std::optional(file_size_) : std::nullopt;
                                   },
                                   [this](InodeId, CapabilityBits) { return hold_capability(); },
                                   [](InodeId) { return false; }, [](InodeId) { return false; }});
}

ModelMount::~ModelMount() { kernel_.cancel_tasks(); }

Task<Result<RevokeDelay>> ModelMount::hold_capability() {
  if (!is_granted_) {
    const Semaphore::Permit permit = co_await authority_lock_.acquire();
    is_granted_ = true;
  }
  co_return revoke_delay_;
}

Task<uint64_t> ModelMount::fetch_size() {
  if (draw_number(2) == 0) std::ignore = co_await hold_capability();
  const uint64_t size = file_size_;
  if (!is_granted_) co_await kernel_.preempt_thread();
  co_return size;
}

void ModelMount::change_file_size(uint64_t size) {
  ++counts_.size_change_count;
  file_size_ = size;
  visible_size_ = std::min(visible_size_, size);
  for (uint64_t& min_size : min_sizes_) min_size = std::min(min_size, size);
}

Task<> ModelMount::serve_page(uint64_t offset, Reply<PageReply> reply) {
  const uint64_t unique = ++next_unique_;
  const PageRange range = make_page_range(offset, 1);
  daemon_->pages.defer_read(
      *daemon_->node, unique,
      {range, [reply](int error_number) { reply.set_value(PageReply{error_number == 0}); }});
  daemon_->sizes.answer_reads_past_end(*daemon_->node);
  Semaphore::Permit permit;
  RevokeDelay delay;
  while (!reply.is_set()) {
    if (!permit) {
      delay.reset();
      permit = co_await daemon_->access_lock.acquire();
    }
    co_await daemon_->pages.wait_for_page_admission(daemon_->node);
    std::ignore = co_await hold_capability();
    if (reply.is_set()) break;
    const uint64_t size = std::clamp(file_size_, range.begin, range.end) - offset;
    const std::vector parts{Buffer::copy_from(std::string(size, 'x'))};
    const Result<bool> is_admitted = co_await daemon_->sizes.admit_page_reply(
        daemon_->node, unique, range, &parts, file_size_, &delay, &permit);
    if (is_admitted.value_or(true))
      reply.set_value(PageReply{is_admitted.has_value(), file_size_, version_});
  }
  daemon_->node->pages.deferred_reads.erase(unique);
}

Task<uint64_t> ModelMount::serve_getattr(uint32_t thread_id, bool has_handle) {
  daemon_->sizes.observe_request(*daemon_->node, thread_id, /*holds_inode_lock=*/false);
  if (!has_handle && draw_number(2) == 0)
    co_return daemon_->sizes.prepare_entry_reply(*daemon_->node);
  const uint64_t size = co_await fetch_size();
  if (daemon_->sizes.needs_synchronization(*daemon_->node, size) &&
      !co_await daemon_->sizes.synchronize_size(daemon_->node, size, has_handle)) {
    ++counts_.failure_count;
  }
  daemon_->sizes.prepare_attribute_reply(*daemon_->node, size);
  co_return size;
}

Task<bool> ModelMount::serve_gate(uint32_t thread_id, std::optional<uint64_t> copy_offset) {
  const uint64_t size = co_await fetch_size();
  if (!co_await daemon_->sizes.synchronize_size(daemon_->node, size, /*is_exact=*/false))
    ++counts_.failure_count;
  co_return !copy_offset ||
      SizeSynchronizer::admit_copy(*daemon_->node, thread_id, *copy_offset, size);
}

Task<uint64_t> ModelMount::serve_setattr(uint32_t thread_id, bool is_truncation) {
  daemon_->sizes.observe_request(*daemon_->node, thread_id, /*holds_inode_lock=*/true);
  ++daemon_->node->running_change_count;
  RevokeDelay delay;
  const std::function<void()> interrupt;
  std::optional<uint64_t> truncated_size;
  if (is_truncation) {
    daemon_->node->interrupt_truncation = &interrupt;
    delay = co_await daemon_->sizes.prepare_truncation(daemon_->node);
    std::ignore = co_await hold_capability();
    truncated_size = draw_number(file_size_ + 1);
    change_file_size(*truncated_size);
    co_await kernel_.preempt_thread();
  }
  uint64_t reply_size = 0;
  const auto send_reply = [&](uint64_t size) {
    reply_size = size;
    return true;
  };
  if (!co_await daemon_->sizes.answer_setattr(daemon_->node, thread_id, truncated_size,
                                              send_reply)) {
    ++counts_.failure_count;
  }
  daemon_->node->interrupt_truncation = nullptr;
  --daemon_->node->running_change_count;
  co_return reply_size;
}

// As place_write(), for a caller whose flags the daemon cannot see.
Task<bool> ModelMount::serve_append(AppendRequest request) {
  const NodePointer node = daemon_->node;
  SizeSynchronizer& sizes = daemon_->sizes;
  sizes.observe_write(*node, request.thread_id, request.offset);
  ++node->running_change_count;
  co_await sizes.wait_for_lowering(node);
  const Semaphore::Permit permit = co_await daemon_->access_lock.acquire(kExclusiveCount);
  co_await daemon_->pages.invalidate_pages(node, make_page_range(request.offset, request.size));
  std::optional<uint64_t> continued_offset;
  if (const auto& call = node->size_state.answered_call; call && call->is_suspended) {
    continued_offset = call->append_end_offset;
  }
  const bool may_be_append = node->size_state.may_have_loaded(request.offset) || continued_offset;
  std::ignore = co_await hold_capability();
  const bool is_accepted = continued_offset.value_or(file_size_) == file_size_;
  AnsweredCall call{.thread_id = request.thread_id};
  if (is_accepted) {
    if (request.continues_call && file_size_ != last_append_end_) ++counts_.torn_append_count;
    if (!may_be_append && request.offset != file_size_) ++counts_.misplaced_append_count;
    change_file_size(file_size_ + request.size);
    last_append_end_ = file_size_;
    call.write_end_offset = request.offset + request.size;
    if (request.may_be_split) call.append_end_offset = file_size_;
  }
  const uint64_t end_offset = call.write_end_offset.value_or(request.offset);
  if (!co_await sizes.answer_write(node, call, end_offset, is_accepted ? file_size_ : end_offset,
                                   [] { return true; })) {
    ++counts_.failure_count;
  }
  if (auto& answered_call = node->size_state.answered_call; answered_call && !is_accepted) {
    answered_call->final_relation = node->size_state.relation;
  }
  --node->running_change_count;
  co_return is_accepted;
}

Task<bool> ModelMount::serve_revoke() {
  if (!is_granted_) co_return false;
  const NodePointer node = daemon_->node;
  const TimePoint deadline = loop_.get_time() + kTimeout;
  std::shared_ptr<void> preparation = co_await daemon_->sizes.prepare_revoke(node, kExclusiveBits);
  while (revoke_delay_.use_count() > 1 && loop_.get_time() < deadline) {
    co_await sleep_for(loop_, 100us);
    if (!preparation) preparation = co_await daemon_->sizes.prepare_revoke(node, kExclusiveBits);
  }
  is_granted_ = false;
  preparation.reset();
  co_await daemon_->pages.invalidate_pages(node);
  co_await daemon_->sizes.update_gate(node);
  co_return true;
}

Task<> ModelMount::run_reader(uint32_t thread_id) {
  for (int index = 0; index < kReadCount; ++index) {
    if (draw_number(4) == 0) co_await kernel_.stat_file(thread_id, /*has_handle=*/false);
    const uint64_t distance = draw_number(draw_number(2) == 0 ? 4 : 2 * kModelPageSize);
    const uint64_t offset = visible_size_ - std::min(visible_size_, distance);
    const uint64_t min_version = version_;
    const auto min_size = min_sizes_.insert(min_sizes_.end(), visible_size_);
    auto call = options_.uses_copies ? kernel_.copy_range(thread_id, offset)
                                     : kernel_.read_file(thread_id, offset, draw_number(3) > 0);
    const auto outcome = co_await std::move(call);
    if (outcome.has_failed) {
      ++counts_.failure_count;
    } else if (outcome.byte_count == 0) {
      if (offset < *min_size) ++counts_.false_end_count;
    } else if (outcome.has_zeros) {
      ++counts_.zero_read_count;
    } else {
      ++(outcome.version < min_version ? counts_.old_read_count : counts_.data_read_count);
    }
    min_sizes_.erase(min_size);
  }
}

Task<> ModelMount::run_local_writer(uint32_t thread_id) {
  for (int index = 0; index < kChangeCount; ++index) {
    co_await sleep_for(loop_, 1ms * draw_number(draw_number(2) == 0 ? 1 : 100));
    if (draw_number(3) == 0) {
      co_await kernel_.change_attributes(thread_id, /*is_truncation=*/draw_number(2) == 0);
    } else {
      const int request_count = options_.replaces_daemon ? 1 + static_cast<int>(draw_number(3)) : 1;
      co_await kernel_.append_to_file(thread_id, 1 + draw_number(kModelPageSize), request_count);
      visible_size_ = file_size_;
    }
  }
}

Task<> ModelMount::run_remote_writer() {
  for (int index = 0; index < kChangeCount; ++index) {
    co_await sleep_for(loop_, 1ms * (1 + draw_number(options_.uses_copies ? 300 : 50)));
    const Semaphore::Permit permit = co_await authority_lock_.acquire();
    if (is_granted_) co_await request_revoke();
    change_file_size(draw_number(4) == 0 ? draw_number(file_size_ + 1)
                                         : file_size_ + draw_number(kModelPageSize));
    visible_size_ = file_size_;
    ++version_;
  }
}

Task<> ModelMount::run_workload() {
  std::vector<Task<>> threads;
  uint32_t thread_id = 0;
  while (thread_id < kReaderCount) threads.push_back(run_reader(++thread_id));
  const uint64_t local_writer_count = draw_number(3);
  while (thread_id < kReaderCount + local_writer_count) {
    threads.push_back(run_local_writer(++thread_id));
  }
  if (local_writer_count == 0 || draw_number(4) > 0) threads.push_back(run_remote_writer());
  if (options_.replaces_daemon) threads.push_back(run_replacements());
  return wait_for_all(loop_, std::move(threads));
}

}  // namespace capfs::fuse
