#include "fuse/handlers/mount_restorer.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "fuse/nodes/program_guard.h"

namespace capfs::fuse {
namespace {

RestoredHandle convert_record(FileHandle handle, const HandleRecord& record,
                              std::vector<LockOwner> lock_owners) {
  std::optional<proto::LinkHint> hint;
  if (record.hint_parent_id != 0) {
    hint.emplace().set_inode_id(record.inode_id);
    hint->set_parent_id(record.hint_parent_id);
    hint->set_name(record.hint_name.get_text());
  }
  return {.handle = handle,
          .inode_id = record.inode_id,
          .is_writable = (record.flags & O_ACCMODE) != O_RDONLY,
          .is_program = (record.flags & kExecutionFlag) != 0,
          .has_lost_writes = record.has_lost_writes || record.is_write_refused,
          .has_lost_lock = record.may_have_lock && lock_owners.empty(),
          .link_hint = std::move(hint),
          .data_version = record.image_version,
          .lock_owners = std::move(lock_owners)};
}

// A write depends on the file's attributes. A plain reader need not wait.
bool needs_shard(const HandleRecord& record) {
  return record.is_image || record.may_have_lock || (record.flags & O_ACCMODE) != O_RDONLY;
}

}  // namespace

void MountRestorer::start_restoration(RestartState* state, NodeRecorder* nodes,
                                      const MountClone* clone) {
  std::unordered_map<uint64_t, bool> requests;
  // A later daemon must not take a request for unexecuted that this one has received.
  const size_t request_count = state->inherited_request_count.exchange(0);
  for (size_t index = 0; index < request_count; ++index) {
    const RestartState::InheritedRequest& request = state->inherited_requests[index];
    requests.emplace(request.number, request.is_executable);
  }
  auto lock_owners = context_.recorder.take_inherited_lock_owners();
  Handles handles;
  for (const auto& [handle, record] : context_.recorder.take_inherited_handles()) {
    const NodePointer node = context_.nodes.find_node(record.node_id);
    if (!node || requests.contains(record.open_request_number) ||
        !context_.client.restore_handle(convert_record(handle, record, lock_owners[handle]))) {
      context_.recorder.remove_handle(handle);
      continue;
    }
    handles_.restore_handle(*node, handle, record);
    if (record.is_image) images_.pin_version(node->id, handle, record.is_file_backed_mount);
    if (node->is_writable()) context_.pinned_pages.restore_node(node);
    if (state->has_unfinished_readers && node->handles.readable_count > 0) {
      // The next extension and the opening of the gate then run the ReaderBarrier.
      node->size_state.unrequested_page_offset = 0;
      node->size_state.needs_copy_barrier = true;
    }
    if (needs_shard(record)) ++pending_handle_counts_[record.inode_id];
    handles.emplace_back(handle, record);
  }
  context_.connection.inherit_requests(std::move(requests));
  is_kernel_restored_ = false;
  tasks_.spawn(restore_kernel_state(state, nodes, clone, std::move(handles)));
}

Task<> MountRestorer::wait_until_finished() {
  while (!is_finished()) co_await progressed_.wait();
}

Task<> MountRestorer::wait_until_restored(InodeId inode_id) {
  while (!is_restored(inode_id)) co_await progressed_.wait();
}

Task<> MountRestorer::restore_kernel_state(RestartState* state, NodeRecorder* nodes,
                                           const MountClone* clone, Handles handles) {
  do {
    co_await sleep_for(context_.loop, 1ms);
  } while (clone->is_opening());
  std::vector<Task<>> steps;
  std::set<NodeId> open_node_ids;
  for (const auto& [handle, record] : handles) {
    const NodePointer node = context_.nodes.find_node(record.node_id);
    if (node && open_node_ids.insert(node->id).second) {
      steps.push_back(context_.sizes.restore_node(node));
    }
    tasks_.spawn(reopen_file(handle, record));
  }
  nodes->expire_inherited_entries();
  if (!steps.empty()) co_await wait_for_all(context_.loop, std::move(steps));
  co_await context_.kernel.reopen_all_read_gates();
  state->has_unfinished_readers = false;
  state->restored_generation = state->generation.load();
  // No move of a working directory is announced to this daemon before it has looked its path up.
  context_.follower.schedule_process_scan();
  is_kernel_restored_ = true;
  progressed_.notify_all();
  co_await wait_until_finished();
  spdlog::info("restored the mount with handle_count={}", handles.size());
}

// Also pins the inode if the earlier session has ended, so that a later removal keeps its data.
Task<> MountRestorer::reopen_file(FileHandle handle, HandleRecord record) {
  co_await context_.client.wait_for_inheritance(record.inode_id);
  if (record.may_have_lock) context_.recorder.record_lock(handle);
  if ((record.flags & kExecutionFlag) != 0) {
    // Only a holder of the bits can refuse another client's write to a running program.
    std::ignore = co_await context_.client.hold_capability(record.inode_id, kSharedBits);
  } else {
    std::ignore = co_await context_.client.get_attributes(record.inode_id);
  }
  if (!needs_shard(record) || --pending_handle_counts_.at(record.inode_id) > 0) co_return;
  pending_handle_counts_.erase(record.inode_id);
  if (is_kernel_restored_) progressed_.notify_all();
}

}  // namespace capfs::fuse
