// The actions of Workload on running programs and write-once files. No handle of a write-once file
// outlives its action, so two applications never wait for each other's close.

#include <sys/stat.h>

#include "sim/workload/workload.h"

namespace capfs::sim {

void Workload::add_protected_files() {
  const size_t weight = actions_.size() / 16;
  actions_.insert(actions_.end(), weight, &Workload::run_program);
  actions_.insert(actions_.end(), 2 * weight, &Workload::publish_artifact);
  actions_.insert(actions_.end(), 4 * weight, &Workload::use_artifact);
}

Task<> Workload::run_program(Application* application) {
  const InodeId inode_id = co_await select_file(application);
  if (inode_id == 0) co_return;
  if (random_.generate_bool(0.5)) co_await application->calls.change_mode(inode_id, 0755);
  co_await application->calls.run_program(inode_id, random_.generate_duration(idle_time_));
}

Task<EntryName> Workload::select_artifact(Application* application) {
  SystemCalls& calls = application->calls;
  const EntryName directory{kRootInodeId, "artifacts"};
  InodeId directory_id = co_await calls.look_up(directory);
  if (directory_id == 0) directory_id = co_await calls.create_inode(directory, S_IFDIR | 0755);
  co_return EntryName{directory_id, fmt::format("artifact-{}", random_.generate_below(3))};
}

Task<> Workload::publish_artifact(Application* application) {
  SystemCalls& calls = application->calls;
  const EntryName entry = co_await select_artifact(application);
  if (entry.parent_id == 0) co_return;
  co_await calls.set_write_once_policy(entry.parent_id);
  co_await calls.remove_entry(entry, false);
  const InodeId inode_id = co_await calls.create_inode(entry, S_IFREG | 0644);
  if (inode_id == 0) co_return;
  do {
    const auto descriptor = co_await calls.open_file(inode_id, true);
    if (!descriptor) co_return;
    co_await calls.write_direct(*descriptor, generate_offset(), generate_data(generate_size()));
    co_await sleep_for(calls.get_loop(), random_.generate_duration(idle_time_) / 2);
    if (random_.generate_bool(0.3)) co_await calls.sync_file(*descriptor);
    const uint64_t offset = generate_offset();
    if (random_.generate_bool(0.3)) {
      co_await calls.write_mapped(*descriptor, offset, generate_data(generate_size()));
    } else {
      co_await calls.write_direct(*descriptor, offset, generate_data(generate_size()));
    }
    co_await calls.close_file(*descriptor);
  } while (random_.generate_bool(0.5));
}

Task<> Workload::use_artifact(Application* application) {
  SystemCalls& calls = application->calls;
  const EntryName entry = co_await select_artifact(application);
  const InodeId inode_id = entry.parent_id == 0 ? 0 : co_await calls.look_up(entry);
  if (inode_id == 0) co_return;
  if (random_.generate_bool(0.2)) co_await calls.stat_inode(inode_id);
  if (random_.generate_bool(0.2)) co_await calls.truncate_file(inode_id, generate_offset());
  if (random_.generate_bool(0.2)) co_await calls.recover_file(inode_id);
  if (random_.generate_bool(0.2)) {
    co_await calls.change_mode(inode_id, random_.generate_between(1, ACCESSPERMS));
  }
  const auto descriptor = co_await calls.open_file(inode_id, random_.generate_bool(0.2));
  if (!descriptor) co_return;
  if (descriptor->is_writable) {
    co_await calls.write_direct(*descriptor, generate_offset(), generate_data(generate_size()));
  } else {
    co_await calls.read_page(*descriptor, generate_offset() / kPageSize);
    co_await calls.read_direct(*descriptor, generate_offset(), generate_size());
  }
  co_await calls.close_file(*descriptor);
}

}  // namespace capfs::sim
