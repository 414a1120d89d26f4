#include "sim/workload/kernel_model.h"

namespace capfs::sim {

KernelModel::Inode& KernelModel::get_inode(InodeId inode_id) {
  return inodes_.try_emplace(inode_id, process_.get_loop()).first->second;
}

Task<> KernelModel::invalidate_inode(InodeId inode_id, CapabilityBits lost_bits) {
  Inode& inode = get_inode(inode_id);
  if (std::exchange(inode.invalidating_bits, lost_bits) != 0) {
    recorder_.report_violation(
        make_error(ErrorCode::kCorrupt, "two invalidations of inode_id={} overlap", inode_id));
  }
  co_await sleep_for(process_.get_loop(),
                     world_.get_random().generate_duration(invalidation_delay_));
  drop_cached_state(inode_id, lost_bits);
  co_await wait_for_write_back(&inode);
  inode.invalidating_bits = 0;
}

Task<> KernelModel::invalidate_shard(ShardId shard_id) {
  co_await sleep_for(process_.get_loop(),
                     world_.get_random().generate_duration(invalidation_delay_));
  drop_shard_state(shard_id);
  for (auto& [inode_id, inode] : inodes_) {
    if (get_shard_id(inode_id) == shard_id) co_await wait_for_write_back(&inode);
  }
  lease_deadlines_.erase(shard_id);
}

void KernelModel::set_lease_deadline(ShardId shard_id, TimePoint deadline) {
  suspended_shards_.erase(shard_id);
  lease_deadlines_[shard_id] = std::make_shared<TimePoint>(deadline);
  const SimulatedClock& clock = host_.get_clock();
  // The watchdog is another process, so it runs while the client is paused.
  world_.schedule_callback(
      clock.convert_to_true_duration(deadline - clock.get_time()),
      [this, shard_id, armed_deadline = std::weak_ptr(lease_deadlines_[shard_id])] {
        if (armed_deadline.expired() || !process_.is_running()) return;
        recorder_.count_probe("watchdog invalidations");
        drop_shard_state(shard_id);
      });
}

void KernelModel::drop_cached_state(InodeId inode_id, CapabilityBits bits) {
  Inode& inode = get_inode(inode_id);
  if ((bits & (kCache | kList)) != 0) inode.attributes.reset();
  std::erase_if(inode.pages, [&](const auto& entry) {
    const auto& [page_index, page] = entry;
    if (page.mapping_handle == 0 || (bits & (kCache | kBuffer)) == 0) return has_bits(bits, kCache);
    ++inode.running_write_back_count;
    process_.spawn_task(write_back_page(&inode, page_index, page));
    return true;
  });
  std::erase_if(entries_, [&](const auto& entry) {
    return entry.second.holder_id == inode_id && has_bits(bits, entry.second.bit);
  });
}

void KernelModel::invalidate_entries(ShardId shard_id) {
  std::erase_if(entries_,
                [&](const auto& entry) { return get_shard_id(entry.first.parent_id) == shard_id; });
}

void KernelModel::drop_shard_state(ShardId shard_id) {
  suspended_shards_.insert(shard_id);
  for (const auto& [inode_id, inode] : inodes_) {
    if (get_shard_id(inode_id) == shard_id) drop_cached_state(inode_id, kExclusiveBits);
  }
}

Task<> KernelModel::write_back_page(Inode* inode, uint64_t page_index, Page page) {
  // As in the kernel, no caller learns of a failure.
  const auto result = co_await client_->write({.handle = page.mapping_handle,
                                               .offset = page_index * kPageSize,
                                               .data = Buffer::copy_from(page.bytes),
                                               .is_page_writeback = true});
  recorder_.count_probe(result ? "mapped pages written back" : "mapped pages refused");
  --inode->running_write_back_count;
  inode->page_written.notify_all();
}

Task<> KernelModel::wait_for_write_back(Inode* inode) {
  while (inode->running_write_back_count > 0) co_await inode->page_written.wait();
}

Task<> KernelModel::write_back_pages(InodeId inode_id) {
  drop_cached_state(inode_id, kBuffer);
  return wait_for_write_back(&get_inode(inode_id));
}

const proto::Attributes* KernelModel::find_attributes(InodeId inode_id) {
  const Inode& inode = get_inode(inode_id);
  const bool is_valid =
      inode.attributes && host_.get_clock().get_time() < inode.attributes_deadline;
  return is_valid ? &*inode.attributes : nullptr;
}

void KernelModel::insert_attributes(const AttributesResult& result) {
  Inode& inode = get_inode(result.attributes.inode_id());
  inode.attributes = result.attributes;
  inode.attributes_deadline = host_.get_clock().get_time() + result.cache_timeout;
}

const InodeId* KernelModel::find_entry(const EntryName& entry) const {
  const auto position = entries_.find(entry);
  return position == entries_.end() || !is_usable(position->second) ? nullptr
                                                                    : &position->second.inode_id;
}

void KernelModel::insert_entry(const EntryName& entry, const EntryResult& result) {
  if (!result.is_cacheable || changing_names_.contains(entry)) return;
  entries_[entry] = result.attributes ? Entry{result.attributes->inode_id(), result.name_id, kName}
                                      : Entry{0, entry.parent_id, kList};
}

void KernelModel::begin_name_change(const EntryName& entry) {
  entries_.erase(entry);
  changing_names_.insert(entry);
}

std::map<InodeId, CapabilityBits> KernelModel::list_used_bits() {
  std::map<InodeId, CapabilityBits> bits;
  for (const auto& [inode_id, inode] : inodes_) {
    if (inode.attributes && find_attributes(inode_id) != nullptr) bits[inode_id] |= kCache;
    for (const auto& [page_index, page] : inode.pages) {
      bits[inode_id] |= page.mapping_handle == 0 ? kCache : kCache | kBuffer;
    }
  }
  for (const auto& [name, entry] : entries_) {
    if (is_usable(entry)) bits[entry.holder_id] |= entry.bit;
  }
  return bits;
}

}  // namespace capfs::sim
