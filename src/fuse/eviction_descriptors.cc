#include "fuse/eviction_descriptors.h"

#include "fuse/entries/system_dentry_kernel.h"

namespace capfs::fuse {

size_t EvictionDescriptors::get_node_limit() { return SystemDentryKernel::get_pin_limit() / 4; }

Task<> EvictionDescriptors::open_descriptor(NodeId node_id) {
  while (clone_.is_opening()) co_await sleep_for(loop_, 1ms);
  while (descriptors_.contains(node_id)) {
    if (descriptors_.at(node_id).is_open()) co_return;
    co_await opening_ended_.wait();
  }
  if (!clone_.is_open() || descriptors_.size() >= max_descriptor_count_) co_return;
  descriptors_.try_emplace(node_id);
  const SharedDescriptor descriptor = co_await kernel_.start_direct_open(node_id).wait();
  descriptors_.erase(node_id);
  // The next READ repeats a failed attempt.
  if (descriptor->is_open()) descriptors_.emplace(node_id, std::move(*descriptor));
  opening_ended_.notify_all();
}

void EvictionDescriptors::close_if_unused(const Node& node) {
  if (node.cacheable_request_count > 0 || node.has_pages()) return;
  // After an abort, the invalidation that has just returned has removed no page.
  if (descriptors_.contains(node.id) && is_connected(device_)) {
    kernel_.start_close(std::move(descriptors_.extract(node.id).mapped()));
  }
}

void EvictionDescriptors::close_all() {
  for (auto& [node_id, descriptor] : std::exchange(descriptors_, {}))
    kernel_.start_close(std::move(descriptor));
}

}  // namespace capfs::fuse
