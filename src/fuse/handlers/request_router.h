#pragma once

#include <tuple>

#include "fuse/handlers/attribute_handlers.h"
#include "fuse/handlers/control_handlers.h"
#include "fuse/handlers/copy_handler.h"
#include "fuse/handlers/data_handlers.h"
#include "fuse/handlers/directory_handlers.h"
#include "fuse/handlers/entry_handlers.h"
#include "fuse/handlers/extended_attribute_handlers.h"
#include "fuse/handlers/handle_handlers.h"
#include "fuse/handlers/lock_handlers.h"
#include "fuse/handlers/mount_drainer.h"
#include "fuse/handlers/mount_restorer.h"
#include "fuse/handlers/read_admission.h"

namespace capfs::fuse {

// Passes each request from its libfuse callback to its handler on the event loop. Destroy it after
// the request threads and the loop have stopped.
class RequestRouter final : public RequestReceiver {
 public:
  RequestRouter(const MountContext& context, NodeOpener& opener);

  static fuse_lowlevel_ops get_operations();

  // See ReadGate::Admission.
  Task<Result<void>> admit_read(InodeId inode_id, ReadCall call) {
    co_await restorer_.wait_until_restored(inode_id);
    co_return co_await admit_gated_read(&context_, inode_id, call);
  }

  void fail_resent_request(const fuse_in_header& header) override;
  void fail_inherited_request(const fuse_in_header& header) override;
  MountRestorer& get_restorer() { return restorer_; }
  MountDrainer& get_drainer() { return drainer_; }

  // Call before Client::shut_down(), after which no cancellation reaches a shard.
  Task<> withdraw_aborted_changes() { return interrupt_monitor_.withdraw_aborted_changes(); }
  // Call after the loop has stopped. Later requests fail on their request thread.
  void fail_waiting_requests() {
    restorer_.cancel_tasks();
    drainer_.cancel_tasks();
    tasks_.cancel_all();
    read_modes_.get_prefetcher().cancel_tasks();
  }
  // Runs `on_released` once no file is open and the daemon has closed its descriptors of the nodes.
  void start_unmount(Callback on_released) { tasks_.spawn(release_nodes(std::move(on_released))); }

 private:
  Task<> release_nodes(Callback on_released);
  Task<> release_file(Request request, FileHandle handle);
  Task<> fail_after_handler(fuse_in_header header);
  Task<> fail_after_old_session(fuse_in_header header);
  struct Callbacks;

  template <typename Handlers, typename... Parameters>
  Task<> run_handler(Request request, RequestKind kind, Interruption interruption,
                     HandlerTask (Handlers::*handler)(Request*, NodePointer, Parameters...),
                     Parameters... arguments);

  const MountContext context_;
  NodeOpener& opener_;
  Counter& request_counter_;
  ImageGuard images_{context_};
  ReadModePolicy read_modes_{context_, images_};
  RunningChanges changes_{context_};
  AttributeHandlers attributes_;
  TrashHandlers trash_;
  EntryHandlers entries_;
  DirectoryHandlers directories_;
  HandleHandlers handles_;
  MountRestorer restorer_{context_, handles_, images_};
  MountDrainer drainer_{context_, restorer_};
  DataHandlers data_;
  CopyHandler copies_;
  ControlHandlers control_;
  LockHandlers locks_{context_};
  ExtendedAttributeHandlers extended_attributes_{context_};
  const std::tuple<AttributeHandlers*, EntryHandlers*, DirectoryHandlers*, HandleHandlers*,
                   DataHandlers*, CopyHandler*, ControlHandlers*, LockHandlers*,
                   ExtendedAttributeHandlers*>
      handlers_{&attributes_, &entries_, &directories_,        &handles_, &data_, &copies_,
                &control_,    &locks_,   &extended_attributes_};
  InterruptMonitor interrupt_monitor_;
  TaskScope tasks_;
};

}  // namespace capfs::fuse
