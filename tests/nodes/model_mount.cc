#include "nodes/model_mount.h"

namespace capfs::fuse {
namespace {

constexpr int kChangeCount = 60;
constexpr int kReadCount = 400;
constexpr uint32_t kReaderCount = 4;
constexpr uint64_t kExclusiveCount = 64;
constexpr Duration kTimeout = 1s;

}  // namespace

ModelMount::ModelMount(EventLoop& loop, Options options)
    : loop_(loop),
      uses_copies_(options.uses_copies),
      kernel_(loop, *this, options.defects),
      pages_(loop, kernel_, metrics_, {kGiB, options.max_abandoned_call_count, [](Node&) {}}),
      sizes_(loop, kernel_, pages_, metrics_, kTimeout) {
  node_->lookup_count = 1;
  node_->handles = {.total_count = 2,
                    .readable_count = 1,
                    .append_count = static_cast<int>(draw_number(2)),
                    .writable_count = 1};
  sizes_.set_capabilities({[this](InodeId, CapabilityBits) {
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

Task<ModelDaemon::PageReply> ModelMount::read_page(uint64_t offset) {
  const Promise<PageReply> reply(loop_);
  tasks_.spawn(serve_page(offset, reply));
  return reply.wait();
}

Task<> ModelMount::serve_page(uint64_t offset, Promise<PageReply> reply) {
  const uint64_t unique = ++next_unique_;
  const PageRange range = make_page_range(offset, 1);
  pages_.defer_read(*node_, unique,
                    {range, [reply](int error_number) { reply.set_value({error_number == 0}); }});
  sizes_.answer_reads_past_end(*node_);
  Semaphore::Permit permit;
  RevokeDelay delay;
  while (!reply.is_set()) {
    if (!permit) {
      delay.reset();
      permit = co_await access_lock_.acquire();
    }
    co_await pages_.wait_for_page_admission(node_);
    std::ignore = co_await hold_capability();
    if (reply.is_set()) break;
    const uint64_t size = std::clamp(file_size_, range.begin, range.end) - offset;
    const std::vector parts{Buffer::copy_from(std::string(size, 'x'))};
    const Result<bool> is_admitted =
        co_await sizes_.admit_page_reply(node_, unique, range, &parts, file_size_, &delay, &permit);
    if (is_admitted.value_or(true))
      reply.set_value({is_admitted.has_value(), file_size_, version_});
  }
  node_->pages.deferred_reads.erase(unique);
}

Task<uint64_t> ModelMount::get_attributes(uint32_t thread_id, bool has_handle) {
  sizes_.observe_request(*node_, thread_id, /*holds_inode_lock=*/false);
  if (!has_handle && draw_number(2) == 0) co_return sizes_.prepare_entry_reply(*node_);
  const uint64_t size = co_await fetch_size();
  if (sizes_.needs_synchronization(*node_, size) &&
      !co_await sizes_.synchronize_size(node_, size, has_handle)) {
    ++counts_.failure_count;
  }
  sizes_.prepare_attribute_reply(*node_, size);
  co_return size;
}

Task<bool> ModelMount::admit_read(uint32_t thread_id, std::optional<uint64_t> copy_offset) {
  const uint64_t size = co_await fetch_size();
  if (!co_await sizes_.synchronize_size(node_, size, /*is_exact=*/false)) ++counts_.failure_count;
  co_return !copy_offset || SizeSynchronizer::admit_copy(*node_, thread_id, *copy_offset, size);
}

Task<uint64_t> ModelMount::set_attributes(uint32_t thread_id, bool is_truncation) {
  sizes_.observe_request(*node_, thread_id, /*holds_inode_lock=*/true);
  ++node_->running_change_count;
  RevokeDelay delay;
  const std::function<void()> interrupt;
  std::optional<uint64_t> truncated_size;
  if (is_truncation) {
    node_->interrupt_truncation = &interrupt;
    delay = co_await sizes_.prepare_truncation(node_);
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
  if (!co_await sizes_.answer_setattr(node_, thread_id, truncated_size, send_reply)) {
    ++counts_.failure_count;
  }
  node_->interrupt_truncation = nullptr;
  --node_->running_change_count;
  co_return reply_size;
}

Task<> ModelMount::append_bytes(uint32_t thread_id, uint64_t offset, uint64_t size) {
  sizes_.observe_write(*node_, thread_id, offset);
  ++node_->running_change_count;
  co_await sizes_.wait_for_lowering(node_);
  const Semaphore::Permit permit = co_await access_lock_.acquire(kExclusiveCount);
  co_await pages_.invalidate_pages(node_, make_page_range(offset, size));
  std::ignore = co_await hold_capability();
  change_file_size(file_size_ + size);
  const AnsweredCall call{.thread_id = thread_id, .write_end_offset = offset + size};
  if (!co_await sizes_.answer_write(node_, call, offset + size, file_size_, [] { return true; })) {
    ++counts_.failure_count;
  }
  --node_->running_change_count;
}

Task<> ModelMount::run_reader(uint32_t thread_id) {
  for (int index = 0; index < kReadCount; ++index) {
    if (draw_number(4) == 0) co_await kernel_.stat_file(thread_id, /*has_handle=*/false);
    const uint64_t distance = draw_number(draw_number(2) == 0 ? 4 : 2 * kModelPageSize);
    const uint64_t offset = visible_size_ - std::min(visible_size_, distance);
    const uint64_t min_version = version_;
    const auto min_size = min_sizes_.insert(min_sizes_.end(), visible_size_);
    auto call = uses_copies_ ? kernel_.copy_range(thread_id, offset)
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
      co_await kernel_.append_to_file(thread_id, 1 + draw_number(kModelPageSize));
      visible_size_ = file_size_;
    }
  }
}

Task<> ModelMount::run_remote_writer() {
  for (int index = 0; index < kChangeCount; ++index) {
    co_await sleep_for(loop_, 1ms * (1 + draw_number(uses_copies_ ? 300 : 50)));
    const Semaphore::Permit permit = co_await authority_lock_.acquire();
    if (is_granted_) {
      const TimePoint deadline = loop_.get_time() + kTimeout;
      std::shared_ptr<void> preparation = co_await sizes_.prepare_revoke(node_, kExclusiveBits);
      while (revoke_delay_.use_count() > 1 && loop_.get_time() < deadline) {
        co_await sleep_for(loop_, 100us);
        if (!preparation) preparation = co_await sizes_.prepare_revoke(node_, kExclusiveBits);
      }
      is_granted_ = false;
      preparation.reset();
      co_await pages_.invalidate_pages(node_);
      co_await sizes_.update_gate(node_);
    }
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
  return wait_for_all(loop_, std::move(threads));
}

}  // namespace capfs::fuse
