#include "nodes/model_kernel.h"

namespace capfs::fuse {

Task<> ModelKernel::preempt_thread() {
  const uint64_t max_microseconds = loop_.generate_random() % 10 == 0 ? 20000 : 100;
  return sleep_for(loop_, 1us * (loop_.generate_random() % max_microseconds));
}

void ModelKernel::assign_size(uint64_t size) {
  size_ = size;
  ++attribute_version_;
}

Task<> ModelKernel::fill_page(uint64_t offset, std::shared_ptr<Page> page) {
  co_await preempt_thread();
  page->content = co_await daemon_.read_page(offset);
  page->is_locked = false;
  if (!page->content.is_successful) pages_.erase(offset);
  changed_.notify_all();
}

Task<std::shared_ptr<ModelKernel::Page>> ModelKernel::get_page(uint64_t offset) {
  while (true) {
    const auto [entry, is_new] = pages_.emplace(offset, std::make_shared<Page>());
    const std::shared_ptr<Page> page = entry->second;
    if (is_new) tasks_.spawn(fill_page(offset, page));
    if (!page->is_locked) co_return page;
    while (page->is_locked) co_await changed_.wait();
    if (!page->content.is_successful) co_return nullptr;
  }
}

Task<ModelKernel::ReadOutcome> ModelKernel::read_file(uint32_t thread_id, uint64_t offset,
                                                      bool is_splice) {
  if (!is_splice) co_await stat_file(thread_id, /*has_handle=*/true);
  if (is_splice && (is_gate_closed_ || are_all_gates_closed_))
    co_await daemon_.admit_read(thread_id, std::nullopt);
  co_await preempt_thread();
  if (offset >= size_) co_return {};
  const PageRange range = make_page_range(offset, 1);
  co_await preempt_thread();
  const std::shared_ptr<Page> page = co_await get_page(range.begin);
  if (!page) co_return {.has_failed = true};
  const uint64_t read_id = next_read_id_++;
  exposed_read_ids_.insert(read_id);
  co_await preempt_thread();
  exposed_read_ids_.erase(read_id);
  changed_.notify_all();
  if (offset >= size_) co_return {};
  const uint64_t end_offset = std::min(size_, range.end);
  co_return {.byte_count = end_offset - offset,
             .has_zeros = end_offset > page->content.end_offset,
             .version = page->content.version};
}

Task<ModelKernel::ReadOutcome> ModelKernel::copy_range(uint32_t thread_id, uint64_t offset) {
  uint64_t loaded_size = 0;
  for (bool is_admitted = false; !is_admitted;) {
    loaded_size = size_;
    const auto read_id = exposed_read_ids_.insert(next_read_id_++).first;
    co_await preempt_thread();
    // Longer than the delay before the gate opens.
    if (loop_.generate_random() % 20 == 0) co_await sleep_for(loop_, 200ms);
    exposed_read_ids_.erase(read_id);
    changed_.notify_all();
    if (!is_gate_closed_ && !are_all_gates_closed_) break;
    is_admitted = co_await daemon_.admit_read(thread_id, offset);
  }
  if (offset >= loaded_size) co_return {};
  co_return co_await read_file(thread_id, offset, /*is_splice=*/true);
}

Task<> ModelKernel::stat_file(uint32_t thread_id, bool has_handle) {
  const uint64_t version = attribute_version_;
  co_await preempt_thread();
  const uint64_t size = co_await daemon_.get_attributes(thread_id, has_handle);
  co_await preempt_thread();
  if (version != attribute_version_ || is_size_unstable_) co_return;
  const bool is_new_size = size != size_;
  assign_size(size);
  if (is_new_size) co_await truncate_pages(size);
}

Task<> ModelKernel::append_to_file(uint32_t thread_id, uint64_t request_size, int request_count) {
  const Semaphore::Permit permit = co_await inode_lock_.acquire();
  const uint64_t offset = size_;
  const PageRange range = make_page_range(offset, request_size * request_count);
  co_await remove_pages(range);
  size_changer_id_ = thread_id;
  uint64_t end_offset = offset;
  for (int index = 0; index < request_count; ++index) {
    const bool is_written = co_await daemon_.append_bytes(
        {thread_id, end_offset, request_size, request_count > 1, index > 0});
    if (is_written) end_offset += request_size;
    co_await preempt_thread();
    if (!is_written) break;
  }
  assign_size(end_offset > offset ? std::max(size_, end_offset) : size_);
  size_changer_id_ = 0;
  co_await remove_pages(range);
}

Task<> ModelKernel::change_attributes(uint32_t thread_id, bool is_truncation) {
  const Semaphore::Permit permit = co_await inode_lock_.acquire();
  is_size_unstable_ = is_truncation;
  size_changer_id_ = thread_id;
  co_await preempt_thread();
  const std::optional<uint64_t> size = co_await daemon_.set_attributes(thread_id, is_truncation);
  co_await preempt_thread();
  const bool is_new_size = size && size != size_;
  if (size) assign_size(*size);
  size_changer_id_ = 0;
  if (is_new_size) co_await truncate_pages(*size);
  is_size_unstable_ = false;
}

Task<> ModelKernel::prepare_handover() {
  // The locked pages belong to held READs.
  const auto remove_unlocked_pages = [this] {
    ++attribute_version_;
    std::erase_if(pages_, [](const auto& entry) { return !entry.second->is_locked; });
  };
  co_await preempt_thread();
  remove_unlocked_pages();
  co_await preempt_thread();
  are_all_gates_closed_ = true;
  co_await wait_for_readers(0);
  remove_unlocked_pages();
}

Task<> ModelKernel::remove_pages(PageRange range) {
  co_await preempt_thread();
  uint64_t offset = make_page_range(range.begin, 0).begin;
  for (auto entry = pages_.lower_bound(offset); entry != pages_.end() && entry->first < range.end;
       entry = pages_.lower_bound(offset + 1)) {
    offset = entry->first;
    const std::shared_ptr<Page> page = entry->second;
    while (page->is_locked) co_await changed_.wait();
    if (!pages_.contains(offset) || pages_.at(offset) != page) continue;
    if (offset < range.begin) {
      page->content.end_offset = std::min(page->content.end_offset, range.begin);
    } else {
      pages_.erase(offset);
    }
  }
}

Task<> ModelKernel::truncate_pages(uint64_t size) {
  co_await remove_pages({size});
  co_await remove_pages({});
}

Task<> ModelKernel::run_then_call(Task<> task, Callback callback) {
  const uint64_t generation = daemon_generation_;
  ++running_call_count_;
  co_await task;
  --running_call_count_;
  co_await preempt_thread();
  if (generation == daemon_generation_) callback();
}

void ModelKernel::invalidate_attributes(NodeId /*node_id*/) {
  if (!defects_.skips_attribute_invalidation) ++attribute_version_;
}

InvalidationThread ModelKernel::invalidate_pages(NodeId /*node_id*/, PageRange range,
                                                 Callback on_return) {
  ++attribute_version_;
  if (defects_.skips_page_invalidation) range = {0, 0};
  tasks_.spawn(run_then_call(remove_pages(range), std::move(on_return)));
  return nullptr;
}

Task<> ModelKernel::wait_for_readers(InodeId /*inode_id*/) {
  const uint64_t end_id = defects_.skips_reader_barrier ? 0 : next_read_id_;
  while (!exposed_read_ids_.empty() && *exposed_read_ids_.begin() < end_id)
    co_await changed_.wait();
  co_await preempt_thread();
}

Task<Result<KernelAttributes>> ModelKernel::get_attributes(NodeId /*node_id*/) {
  co_await preempt_thread();
  const KernelAttributes attributes{.size = size_};
  co_await preempt_thread();
  co_return attributes;
}

Task<> ModelKernel::raise_size(NodeId /*node_id*/, uint64_t size) {
  co_await preempt_thread();
  if (size > size_) assign_size(size);
  co_await preempt_thread();
}

Task<> ModelKernel::install_attributes(NodeId /*node_id*/, KernelAttributes attributes,
                                       Callback on_return) {
  const uint64_t version = attribute_version_;
  co_await preempt_thread();
  const bool is_accepted = version == attribute_version_ && !is_size_unstable_;
  const bool is_new_size = is_accepted && attributes.size != size_;
  if (is_accepted) assign_size(attributes.size);
  tasks_.spawn(run_then_call(is_new_size ? truncate_pages(attributes.size) : preempt_thread(),
                             std::move(on_return)));
  co_await preempt_thread();
}

Task<> ModelKernel::deliver_lock(absl::AnyInvocable<void(InodeLock)> on_locked) {
  const uint64_t generation = daemon_generation_;
  co_await preempt_thread();
  const auto permit = std::make_shared<Semaphore::Permit>(co_await inode_lock_.acquire());
  co_await preempt_thread();
  if (generation == daemon_generation_) on_locked(permit);
}

void ModelKernel::lock_inode(NodeId /*node_id*/, absl::AnyInvocable<void(InodeLock)> on_locked) {
  tasks_.spawn(deliver_lock(std::move(on_locked)));
}

Task<Result<void>> ModelKernel::set_read_gate(NodeId /*node_id*/, bool is_closed) {
  co_await preempt_thread();
  is_gate_closed_ = is_closed && !defects_.skips_read_gate;
  co_await preempt_thread();
  co_return {};
}

}  // namespace capfs::fuse
