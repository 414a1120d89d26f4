#include "fuse/handlers/request_router.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/xattr.h>

namespace capfs::fuse {

using enum Interruption;

namespace {

void observe_caller(SizeSynchronizer& sizes, Node& node, const fuse_in_header& header) {
  // These can be a part of the answered call, so their handlers decide.
  if (header.opcode == FUSE_READ || header.opcode == FUSE_WRITE) return;
  constexpr std::array kLockedOpcodes{FUSE_SETATTR, FUSE_FSYNC, FUSE_FALLOCATE, FUSE_LSEEK};
  sizes.observe_request(node, header.pid, std::ranges::count(kLockedOpcodes, header.opcode) > 0);
}

bool may_use_other_files(const fuse_in_header& header) {
  constexpr std::array kOpcodes{FUSE_COPY_FILE_RANGE, FUSE_SYNCFS, FUSE_IOCTL};
  return std::ranges::count(kOpcodes, header.opcode) > 0;
}

}  // namespace

RequestRouter::RequestRouter(const MountContext& context, NodeOpener& opener)
    : context_(context),
      opener_(opener),
      request_counter_(
          context.metrics.add_counter("capfs_fuse_requests_total", "Requests from the kernel")),
      attributes_(context, images_, changes_),
      trash_(context),
      entries_(context, trash_, changes_),
      directories_(context),
      handles_(context, images_, read_modes_),
      data_(context, images_, read_modes_, drainer_),
      copies_(context, images_),
      control_(context, handles_, trash_),
      interrupt_monitor_(context.loop, context.connection.get_device()) {}

template <typename Handlers, typename... Parameters>
Task<> RequestRouter::run_handler(Request request, RequestKind kind, Interruption interruption,
                                  HandlerTask (Handlers::*handler)(Request*, NodePointer,
                                                                   Parameters...),
                                  Parameters... arguments) {
  request_counter_.Increment();
  context_.invalidator.replay_spooled_pages();
  const NodePointer node = context_.nodes.find_node(request.get_header().nodeid);
  if (!node) co_return co_await entries_.answer_unknown_node(&request, request.get_header().nodeid);
  if (context_.dentries.answer_own_request(request, *node, context_.sizes)) co_return;
  if (opener_.answer_own_request(request, *node)) co_return;
  Cancellation cancellation([this, &request] {
    return request.is_answered() || context_.connection.was_resent(request.get_header());
  });
  const InterruptMonitor::Registration registration(interrupt_monitor_, request, cancellation,
                                                    interruption);
  if (!restorer_.is_finished()) {
    if (may_use_other_files(request.get_header())) co_await restorer_.wait_until_finished();
    co_await restorer_.wait_until_restored(node->inode_id);
    // The FLUSH of a killed caller must still release its locks.
    if (request.is_answered() && request.get_header().opcode != FUSE_FLUSH) co_return;
  }
  if (request.get_header().opcode == FUSE_LOOKUP) {
    const Result<void> enabling = co_await context_.kernel.enable_read_gate();
    if (!enabling) co_return request.reply_error(enabling.error());
  }
  observe_caller(context_.sizes, *node, request.get_header());
  context_.connection.observe_caller(request.get_header().pid);
  const bool is_change = kind.type != RequestKind::Type::kRepeatable;
  if (is_change && drainer_.is_holding()) co_await drainer_.hold_change(&request, node, kind);
  if (is_change) drainer_.begin_change();
  const absl::Cleanup end_change = [&] {
    if (is_change) drainer_.end_change();
  };
  const uint32_t opcode = request.get_header().opcode;
  if ((opcode == FUSE_GETATTR || opcode == FUSE_GETXATTR || opcode == FUSE_LISTXATTR) &&
      changes_.has_change(node->id)) {
    co_await changes_.wait_for_changes(node->id);
  }
  const auto attribute_change = opcode == FUSE_SETXATTR || opcode == FUSE_REMOVEXATTR
                                    ? changes_.begin_change(request, node)
                                    : nullptr;
  HandlerTask task =
      (std::get<Handlers*>(handlers_)->*handler)(&request, node, std::move(arguments)...);
  task.set_cancellation(&cancellation);
  // The temporary ends the handler's frame before the reply.
  const Result<void> result = co_await HandlerTask(std::move(task));
  if (has_error(result, ErrorCode::kStaleInode)) entries_.report_removed_inode(request);
  if (!result) request.reply_error(result.error());
  request.reply_status(0);
}

// The next daemon would keep a handle whose RELEASE was answered before its record was erased.
Task<> RequestRouter::release_file(Request request, FileHandle handle) {
  const NodeId node_id = request.get_header().nodeid;
  // A lock that the handle inherited after its close would never end.
  if (const NodePointer node = context_.nodes.find_node(node_id);
      node && restorer_.has_pending_handle(node->inode_id)) {
    co_await restorer_.wait_until_restored(node->inode_id);
  }
  read_modes_.get_prefetcher().release_descriptor(node_id, handle);
  handles_.release_file(node_id, handle);
  data_.release_handle(node_id, handle);
  request.reply_status(0);
}

void RequestRouter::fail_resent_request(const fuse_in_header& header) {
  context_.loop.dispatch([this, header] { tasks_.spawn(fail_after_handler(header)); });
}

Task<> RequestRouter::fail_after_handler(fuse_in_header header) {
  constexpr Duration kPollInterval = 10ms;
  drainer_.begin_change();
  while (interrupt_monitor_.is_waiting(get_request_number(header))) {
    co_await sleep_for(context_.loop, kPollInterval);
  }
  fail_request(context_.connection.get_device(), header, EIO);
  drainer_.end_change();
}

void RequestRouter::fail_inherited_request(const fuse_in_header& header) {
  context_.loop.dispatch([this, header] { tasks_.spawn(fail_after_old_session(header)); });
}

// The change can take effect until the crashed daemon's session has ended, and a decided
// transaction until the shard answers for the inode.
Task<> RequestRouter::fail_after_old_session(fuse_in_header header) {
  drainer_.begin_change();
  if (const NodePointer node = context_.nodes.find_node(header.nodeid)) {
    co_await context_.client.wait_for_inheritance(node->inode_id);
    std::ignore = co_await context_.client.get_attributes(node->inode_id);
    if (header.opcode == FUSE_WRITE || header.opcode == FUSE_FALLOCATE) {
      co_await context_.client.record_failed_write(node->inode_id);
    }
  }
  fail_request(context_.connection.get_device(), header, EIO);
  drainer_.end_change();
}

// An open file needs the MountClone for its read gate and its size.
Task<> RequestRouter::release_nodes(Callback on_released) {
  co_await handles_.stop_opening_files();
  context_.eviction_descriptors.close_all();
  context_.entries.stop_caching(std::move(on_released));
}

// These run on a request thread, and copy what they need from its buffer.
struct RequestRouter::Callbacks {
  // The request's node is the one in its header.
  template <typename Handlers, typename... Parameters>
  static void submit(fuse_req_t handle, Interruption interruption,
                     HandlerTask (Handlers::*handler)(Request*, NodePointer, Parameters...),
                     std::type_identity_t<Parameters>... arguments) {
    auto* router = static_cast<RequestRouter*>(&Connection::get_receiver(handle));
    Request request(handle, get_header(RequestThreads::get_current_message()));
    const RequestKind kind = classify_request(RequestThreads::get_current_message());
    router->context_.loop.dispatch([router, kind, interruption, handler,
                                    request = std::move(request),
                                    ... arguments = std::move(arguments)]() mutable {
      router->tasks_.spawn(router->run_handler(std::move(request), kind, interruption, handler,
                                               std::move(arguments)...));
    });
  }

  // For requests that no caller waits for. `action` takes the router.
  template <typename Action>
  static void submit_action(fuse_req_t handle, Action action) {
    auto* router = static_cast<RequestRouter*>(&Connection::get_receiver(handle));
    router->context_.loop.dispatch([router, action = std::move(action)] { action(*router); });
  }

  // The next daemon would keep a handle whose RELEASE was answered before its record was erased.
  template <typename Action>
  static void submit_release(fuse_req_t handle, Action action) {
    auto* router = static_cast<RequestRouter*>(&Connection::get_receiver(handle));
    Request request(handle, get_header(RequestThreads::get_current_message()));
    router->context_.loop.dispatch(
        [router, action = std::move(action), request = std::move(request)]() mutable {
          action(*router);
          request.reply_status(0);
        });
  }

  static void forget_nodes(fuse_req_t handle, size_t count, fuse_forget_data* items) {
    submit_action(handle, [copies = std::vector(items, items + count)](RequestRouter& router) {
      for (const fuse_forget_data& item : copies)
        router.entries_.forget_node(item.ino, item.nlookup);
    });
    fuse_reply_none(handle);
  }

  static void read_file(fuse_req_t handle, fuse_ino_t, size_t size, off_t offset,
                        fuse_file_info* file) {
    const ReadRequest read{.handle = file->fh,
                           .offset = static_cast<uint64_t>(offset),
                           .size = static_cast<uint32_t>(size),
                           .is_uncached = file->lock_owner != 0};
    if (file->lock_owner == 0)
      return submit(handle, kOnFatalSignal, &DataHandlers::read_pages, read);
    submit(handle, kOnFatalSignal, &DataHandlers::read_direct, read, (file->flags & O_DIRECT) != 0);
  }

  static void write_file(fuse_req_t handle, fuse_ino_t, const char* data, size_t size, off_t offset,
                         fuse_file_info* file) {
    WriteRequest write{.handle = file->fh,
                       .offset = static_cast<uint64_t>(offset),
                       .data = RequestThreads::take_message_data({data, size}),
                       .is_append = file->writepage == 0 && (file->flags & O_APPEND) != 0,
                       .is_page_writeback = file->writepage != 0};
    if (write.is_page_writeback) {
      return submit(handle, kNever, &DataHandlers::write_pages, std::move(write));
    }
    const uint32_t flags =
        get_arguments<fuse_write_in>(RequestThreads::get_current_message()).write_flags;
    submit(handle, kOnFatalSignal, &DataHandlers::write_direct, std::move(write),
           {.should_sync = (file->flags & O_DSYNC) != 0,
            .should_clear_privileges = (flags & FUSE_WRITE_KILL_SUIDGID) != 0,
            .has_o_direct = (file->flags & O_DIRECT) != 0});
  }

  static void add_entry_operations(fuse_lowlevel_ops& operations) {
    operations.lookup = [](fuse_req_t handle, fuse_ino_t, const char* name) {
      submit(handle, kOnFatalSignal, &EntryHandlers::look_up, name);
    };
    operations.forget = [](fuse_req_t handle, fuse_ino_t node_id, uint64_t lookup_count) {
      fuse_forget_data item{node_id, lookup_count};
      forget_nodes(handle, 1, &item);
    };
    operations.forget_multi = forget_nodes;
    operations.mknod = [](fuse_req_t handle, fuse_ino_t, const char* name, mode_t mode,
                          dev_t device) {
      submit(handle, kOnFatalSignal, &EntryHandlers::create_inode, name, mode, device, "");
    };
    operations.mkdir = [](fuse_req_t handle, fuse_ino_t, const char* name, mode_t mode) {
      submit(handle, kOnFatalSignal, &EntryHandlers::create_inode, name, S_IFDIR | mode, 0, "");
    };
    operations.symlink = [](fuse_req_t handle, const char* target, fuse_ino_t, const char* name) {
      submit(handle, kOnFatalSignal, &EntryHandlers::create_inode, name, S_IFLNK | ACCESSPERMS, 0,
             target);
    };
    operations.link = [](fuse_req_t handle, fuse_ino_t source_id, fuse_ino_t, const char* name) {
      submit(handle, kOnFatalSignal, &EntryHandlers::link_inode, name, source_id);
    };
    operations.unlink = [](fuse_req_t handle, fuse_ino_t, const char* name) {
      submit(handle, kOnFatalSignal, &EntryHandlers::remove_entry, name, /*is_directory=*/false);
    };
    operations.rmdir = [](fuse_req_t handle, fuse_ino_t, const char* name) {
      submit(handle, kOnFatalSignal, &EntryHandlers::remove_entry, name, /*is_directory=*/true);
    };
    operations.rename = [](fuse_req_t handle, fuse_ino_t, const char* name,
                           fuse_ino_t new_parent_id, const char* new_name, unsigned flags) {
      submit(handle, kOnFatalSignal, &EntryHandlers::rename_entry, name, new_parent_id, new_name,
             flags);
    };
  }

  static void add_attribute_operations(fuse_lowlevel_ops& operations) {
    operations.getattr = [](fuse_req_t handle, fuse_ino_t, fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &AttributeHandlers::get_attributes, file != nullptr);
    };
    operations.setattr = [](fuse_req_t handle, fuse_ino_t, struct stat* values, int fields,
                            fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &AttributeHandlers::set_attributes, *values, fields,
             file == nullptr ? 0 : file->fh);
    };
    operations.readlink = [](fuse_req_t handle, fuse_ino_t) {
      submit(handle, kOnFatalSignal, &AttributeHandlers::read_link);
    };
    operations.statfs = [](fuse_req_t handle, fuse_ino_t) {
      if (get_header(RequestThreads::get_current_message()).opcode == FUSE_SYNCFS) {
        return submit(handle, kOnFatalSignal, &ControlHandlers::sync_file_system);
      }
      submit(handle, kOnFatalSignal, &AttributeHandlers::get_space);
    };
    operations.ioctl = [](fuse_req_t handle, fuse_ino_t, unsigned command, void*,
                          fuse_file_info* file, unsigned, const void* input, size_t input_size,
                          size_t) {
      submit(handle, kOnFatalSignal, &ControlHandlers::run_command, file->fh, command,
             std::string(std::string_view(static_cast<const char*>(input), input_size)));
    };
  }

  static void add_directory_operations(fuse_lowlevel_ops& operations) {
    operations.opendir = [](fuse_req_t handle, fuse_ino_t, fuse_file_info*) {
      submit(handle, kNever, &DirectoryHandlers::open_directory);
    };
    operations.readdir = [](fuse_req_t handle, fuse_ino_t, size_t size, off_t offset,
                            fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &DirectoryHandlers::read_directory, file->fh, offset, size);
    };
    operations.releasedir = [](fuse_req_t handle, fuse_ino_t, fuse_file_info* file) {
      submit_release(handle, [directory_handle = file->fh](RequestRouter& router) {
        router.directories_.release_directory(directory_handle);
        router.control_.release_directory(directory_handle);
      });
    };
    operations.fsyncdir = [](fuse_req_t handle, fuse_ino_t, int, fuse_file_info*) {
      submit(handle, kOnFatalSignal, &DirectoryHandlers::sync_directory);
    };
  }

  static void add_file_operations(fuse_lowlevel_ops& operations) {
    operations.open = [](fuse_req_t handle, fuse_ino_t, fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &HandleHandlers::open_file, file->flags);
    };
    operations.create = [](fuse_req_t handle, fuse_ino_t, const char* name, mode_t mode,
                           fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &HandleHandlers::create_file, name, mode, file->flags);
    };
    operations.read = read_file;
    operations.write = write_file;
    operations.flush = [](fuse_req_t handle, fuse_ino_t, fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &HandleHandlers::flush_file, file->fh, file->lock_owner);
    };
    operations.fsync = [](fuse_req_t handle, fuse_ino_t, int, fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &HandleHandlers::sync_file, file->fh);
    };
    operations.release = [](fuse_req_t handle, fuse_ino_t, fuse_file_info* file) {
      auto* router = static_cast<RequestRouter*>(&Connection::get_receiver(handle));
      Request request(handle, get_header(RequestThreads::get_current_message()));
      router->context_.loop.dispatch(
          [router, request = std::move(request), file_handle = file->fh]() mutable {
            router->tasks_.spawn(router->release_file(std::move(request), file_handle));
          });
    };
    operations.fallocate = [](fuse_req_t handle, fuse_ino_t, int mode, off_t offset, off_t size,
                              fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &DataHandlers::allocate_range, file->fh, mode, offset, size);
    };
    operations.copy_file_range = [](fuse_req_t handle, fuse_ino_t, off_t source_offset,
                                    fuse_file_info* source, fuse_ino_t destination_id, off_t offset,
                                    fuse_file_info* destination, size_t size, int) {
      submit(handle, kOnFatalSignal, &CopyHandler::copy_range, destination_id,
             {.source_handle = source->fh,
              .source_offset = static_cast<uint64_t>(source_offset),
              .handle = destination->fh,
              .offset = static_cast<uint64_t>(offset),
              .size = size});
    };
    operations.lseek = [](fuse_req_t handle, fuse_ino_t, off_t offset, int whence,
                          fuse_file_info* file) {
      submit(handle, kOnFatalSignal, &DataHandlers::seek_file, file->fh, offset, whence);
    };
  }

  static void add_lock_operations(fuse_lowlevel_ops& operations) {
    operations.getlk = [](fuse_req_t handle, fuse_ino_t, fuse_file_info* file, struct flock* lock) {
      submit(handle, kOnFatalSignal, &LockHandlers::test_lock, file->fh,
             convert_record_lock(*lock, file->lock_owner));
    };
    operations.setlk = [](fuse_req_t handle, fuse_ino_t, fuse_file_info* file, struct flock* lock,
                          int should_wait) {
      submit(handle, kOnFatalSignal, &LockHandlers::set_lock, file->fh,
             convert_record_lock(*lock, file->lock_owner), should_wait != 0);
    };
    operations.flock = [](fuse_req_t handle, fuse_ino_t, fuse_file_info* file, int operation) {
      submit(handle, kOnFatalSignal, &LockHandlers::set_lock, file->fh,
             convert_flock(operation, file->fh, fuse_req_ctx(handle)->pid),
             (operation & LOCK_NB) == 0);
    };
  }

  static void add_extended_attribute_operations(fuse_lowlevel_ops& operations) {
    using Handlers = ExtendedAttributeHandlers;
    operations.getxattr = [](fuse_req_t handle, fuse_ino_t, const char* name, size_t size) {
      submit(handle, kOnFatalSignal, &Handlers::get_value, name, size);
    };
    operations.listxattr = [](fuse_req_t handle, fuse_ino_t, size_t size) {
      submit(handle, kOnFatalSignal, &Handlers::list_names, size);
    };
    operations.setxattr = [](fuse_req_t handle, fuse_ino_t, const char* name, const char* value,
                             size_t size, int flags) {
      if (std::string_view(name) == kWriteTokenAttributeName) {
        submit(handle, kOnFatalSignal, &ControlHandlers::add_write_token, std::string(value, size));
        return;
      }
      submit(handle, kOnFatalSignal, &Handlers::set_value, name, std::string(value, size), flags);
    };
    operations.removexattr = [](fuse_req_t handle, fuse_ino_t, const char* name) {
      submit(handle, kOnFatalSignal, &Handlers::set_value, name, std::nullopt, XATTR_REPLACE);
    };
  }
};

fuse_lowlevel_ops RequestRouter::get_operations() {
  fuse_lowlevel_ops operations{};
  Callbacks::add_entry_operations(operations);
  Callbacks::add_attribute_operations(operations);
  Callbacks::add_directory_operations(operations);
  Callbacks::add_file_operations(operations);
  Callbacks::add_lock_operations(operations);
  Callbacks::add_extended_attribute_operations(operations);
  return operations;
}

}  // namespace capfs::fuse
